"""Processes that are killed, paused or stopped."""

import pytest

from harness.client import WAIT, get_error_code
from harness.scenario import MARKER_TABLE, call_until_answered
from harness.waiting import wait_until


@pytest.mark.log_nodes
@pytest.mark.sanitizer
def test_followers_killed(scenario):
    for primary in scenario.run_rounds():
        for follower in scenario.get_other_nodes(primary):
            reported_position = follower.get_info()["applied_position"]
            follower.restart()
            assert call_until_answered(follower, "TABLE.LIST", "AFTER", 0)[0] >= reported_position


@pytest.mark.log_nodes
def test_follower_killed_during_recovery(scenario):
    for primary in scenario.run_rounds():
        follower = scenario.get_other_nodes(primary)[0]
        for _ in range(10):
            follower.restart()
            wait_until(follower.get_info, "the follower listens")


@pytest.mark.log_nodes
@pytest.mark.sanitizer
def test_primary_killed_and_replaced(scenario):
    for primary in scenario.run_rounds():
        primary.kill()
        scenario.write_marker(scenario.get_other_nodes(primary))
        scenario.workload.wait_for_progress()
        primary.restart()


def test_primary_killed_without_a_candidate(scenario):
    for primary in scenario.run_rounds(promotable_count=0):
        primary.kill()
        scenario.hold_fault()
        for follower in scenario.get_other_nodes(primary):
            assert follower.has_info(role="follower")
            scenario.assert_markers_without_stream(follower)
            if scenario.cluster.log_nodes:
                follower.connect().expect_error("STALE", "TABLE.LIST", "MAXSTALE", 1000, "WAIT", 100)
            else:
                call_until_answered(follower, "TABLE.LIST", "MAXSTALE", 1000)
        primary.restart()


@pytest.mark.log_nodes
def test_each_new_primary_killed_at_once(scenario):
    for _ in scenario.run_rounds(promotable_count=2):
        for _ in range(4):
            scenario.find_primary().restart()


@pytest.mark.sanitizer
@pytest.mark.log_nodes
def test_every_node_lost(scenario):
    for _ in scenario.run_rounds():
        scenario.write_marker()
        for node in scenario.nodes:
            node.kill()
        for node in scenario.nodes:
            node.restart()


@pytest.mark.log_nodes
def test_every_node_and_the_store_killed(scenario):
    for _ in scenario.run_rounds():
        scenario.write_marker()
        processes = [scenario.cluster.store, *scenario.nodes]
        for process in processes:
            process.kill()
        for process in reversed(processes):
            process.restart()
        scenario.cluster.store.wait_until_serving()


@pytest.mark.sanitizer
@pytest.mark.log_nodes
def test_sigterm_answers_every_write_that_it_commits(scenario):
    for round_index, primary in enumerate(scenario.run_rounds()):
        table = f"drain-{round_index}"
        client = primary.connect()
        client.write("TABLE.CREATE", table)
        for key in range(200):
            client.send("ROW.PUT", table, f"{key:03}", "value")
        replies = [client.receive()]
        assert primary.stop() == 0
        with pytest.raises(ConnectionError):  # noqa: PT012
            while True:
                replies.append(client.receive())
        primary.restart()

        assert "INDETERMINATE" not in map(get_error_code, replies)
        scenario.write_marker()
        rows = call_until_answered(primary, "ROW.SCAN", table, "LIMIT", 200, "LATEST")[2]
        assert rows[::2] == [b"%03d" % key for key, reply in enumerate(replies) if isinstance(reply, int)]


@pytest.mark.log_nodes
def test_rolling_restart(scenario):
    for _ in scenario.run_rounds():
        for node in reversed(scenario.nodes):
            assert node.stop() == 0
            node.restart()
            node.wait_until_serving()


@pytest.mark.log_nodes
@pytest.mark.sanitizer
@pytest.mark.history(window="2s")
def test_follower_paused_past_the_retention_time(scenario):
    for primary in scenario.run_rounds(promotable_count=0):
        follower = scenario.get_other_nodes(primary)[-1]
        client = follower.connect()
        client.read("TABLE.LIST", *WAIT)
        follower.pause()
        key, _ = scenario.write_marker([primary])
        for _ in range(2):
            scenario.wait_for_log_collection()
        client.send("ROW.GET", MARKER_TABLE, key, "MAXSTALE", 1000, "WAIT", 0)
        follower.resume()
        reply = client.receive()
        assert get_error_code(reply) in ("STALE", "LOADING") or reply[2] == key.encode()


@pytest.mark.log_nodes
def test_candidate_paused_past_the_failover_timeout_does_not_take_over(scenario):
    for primary in scenario.run_rounds():
        candidate = scenario.get_other_nodes(primary)[0]
        candidate.pause()
        scenario.hold_fault()
        candidate.resume()
        scenario.workload.wait_for_progress()
        assert scenario.find_primary() is primary


@pytest.mark.log_nodes
def test_primary_paused_without_a_candidate(scenario):
    for primary in scenario.run_rounds(promotable_count=0):
        primary.pause()
        scenario.hold_fault()
        for follower in scenario.get_other_nodes(primary):
            scenario.assert_markers_without_stream(follower)
        primary.resume()


@pytest.mark.log_nodes
def test_client_that_stops_reading(scenario):
    value = bytes(1 << 20)
    request_count = 1000
    for primary in scenario.run_rounds(promotable_count=0):
        position = call_until_answered(primary, "ROW.PUT", MARKER_TABLE, "large", value)
        for node in scenario.nodes[:2]:
            resident_bytes = node.get_resident_bytes()
            with node.connect() as client:
                for _ in range(request_count):
                    client.send("ROW.GET", MARKER_TABLE, "large", "AFTER", position, *WAIT)
                scenario.workload.wait_for_progress()
                node.wait_for_checkpoint(scenario.write_marker()[1])
                assert node.get_resident_bytes() - resident_bytes < request_count * len(value) / 4
                assert all(client.receive()[2] == value for _ in range(request_count))
