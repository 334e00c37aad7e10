"""Partitions between each pair of roles, in both directions and in each one alone."""

import pytest

from harness.client import WAIT, Client, get_error_code
from harness.proxy import Direction
from harness.scenario import MARKER_TABLE, call_until_answered

pytestmark = pytest.mark.parametrize(
    "direction",
    [
        pytest.param(Direction.BOTH, marks=[pytest.mark.sanitizer, pytest.mark.log_nodes]),
        Direction.REQUESTS,
        Direction.REPLIES,
    ],
    ids=lambda direction: direction.name.lower(),
)


def test_followers_cut_off_from_the_primary_stay_fresh_from_the_store(scenario, direction):
    for primary in scenario.run_rounds(promotable_count=0, use_proxies=True):
        primary.peer_proxy.block(direction)
        scenario.hold_fault()
        _, position = scenario.write_marker()
        for follower in scenario.get_other_nodes(primary):
            scenario.assert_markers_without_stream(follower)
            follower.wait_for_checkpoint(position)
        primary.peer_proxy.heal()


def test_candidate_cut_off_from_the_primary(scenario, direction):
    for primary in scenario.run_rounds(use_proxies=True):
        primary.peer_proxy.block(direction)
        scenario.hold_fault()
        scenario.write_marker()
        scenario.assert_markers(scenario.find_primary())
        for node in scenario.nodes:
            scenario.assert_markers_without_stream(node)
        primary.peer_proxy.heal()


def test_primary_cut_off_from_the_store_is_replaced(scenario, direction):
    for primary in scenario.run_rounds(use_proxies=True):
        client = primary.connect()
        primary.store_proxy.block(direction)
        if scenario.cluster.log_nodes:
            scenario.write_marker([primary])
        else:
            assert get_error_code(client.call("ROW.PUT", MARKER_TABLE, "unacknowledged", "value"))
        key, _ = scenario.write_marker(scenario.get_other_nodes(primary))
        reply = client.call("ROW.GET", MARKER_TABLE, key, "LATEST")
        assert get_error_code(reply) in ("STALE", "LOADING", "UNAVAILABLE") or reply[2] == key.encode()
        scenario.workload.wait_for_progress()
        primary.store_proxy.heal()


def test_primary_cut_off_from_the_store_without_a_candidate(scenario, direction):
    for primary in scenario.run_rounds(promotable_count=0, use_proxies=True):
        primary.store_proxy.block(direction)
        scenario.hold_fault()
        for follower in scenario.get_other_nodes(primary):
            scenario.assert_markers(follower)
        primary.store_proxy.heal()


@pytest.mark.history(window="2s")
def test_followers_cut_off_from_the_store(scenario, direction):
    for primary in scenario.run_rounds(use_proxies=True):
        followers = scenario.get_other_nodes(primary)
        for follower in followers:
            follower.store_proxy.block(direction)
        scenario.hold_fault()
        _, position = scenario.write_marker([primary])
        for follower in followers:
            call_until_answered(follower, "TABLE.LIST", "AFTER", position)
        scenario.wait_for_log_collection()
        for follower in followers:
            follower.store_proxy.heal()


def test_follower_cut_off_from_the_primary_and_the_store_goes_stale(scenario, direction):
    for primary in scenario.run_rounds(promotable_count=0, use_proxies=True):
        follower = scenario.get_other_nodes(primary)[0]
        client = follower.connect()
        position = client.read("TABLE.LIST", *WAIT).position
        proxies = [primary.peer_proxy, follower.store_proxy]
        for proxy in proxies:
            proxy.block(direction)
        scenario.hold_fault()
        client.expect_error("STALE", "TABLE.LIST", "MAXSTALE", 1000, "WAIT", 100)
        client.expect_error("STALE", "TABLE.LIST", "LATEST", "WAIT", 100)
        follower.connect().expect_error("STALE", "TABLE.LIST", "WAIT", 100)
        assert client.read("TABLE.LIST").position >= position
        for proxy in proxies:
            proxy.heal()


def test_client_cut_off_from_the_primary(scenario, direction):
    for round_index, primary in enumerate(scenario.run_rounds(promotable_count=0)):
        proxy = scenario.cluster.start_proxy(primary.port)
        with Client(proxy.port) as client:
            assert client.call("PING") == "PONG"
            proxy.block(direction)
            client.send("ROW.CAS", MARKER_TABLE, f"delayed-{round_index}", "ABSENT", "PUT", "value")
            scenario.workload.wait_for_progress()
            proxy.heal()
            assert isinstance(client.receive(), int)
