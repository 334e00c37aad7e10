"""Promotion, competing candidates and fencing."""

import pytest

from harness.client import WAIT, get_error_code
from harness.scenario import MARKER_TABLE, call_until_answered
from harness.waiting import wait_until


@pytest.mark.log_nodes
@pytest.mark.sanitizer
def test_promote_deposes_a_healthy_primary(scenario):
    for primary in scenario.run_rounds():
        candidate, observer = scenario.get_other_nodes(primary)
        assert call_until_answered(candidate, "PROMOTE") == "OK"
        assert candidate.has_info(role="primary")
        primary.wait_for_info(role="follower")
        for client in [primary.connect(), observer.connect()]:
            wait_until(
                lambda: candidate.address in client.expect_error("READONLY", "TABLE.CREATE", "refused").text,  # noqa: B023
                "READONLY names the new primary",
            )


@pytest.mark.log_nodes
def test_promote_is_refused_without_the_promotable_option(cluster):
    primary = cluster.start_primary()
    assert "--promotable" in cluster.start_follower().connect().expect_error("ERR", "PROMOTE").text
    primary.connect().write("TABLE.CREATE", "table")


@pytest.mark.sanitizer
@pytest.mark.log_nodes
def test_two_candidates_promoted_at_once(scenario):
    for _ in scenario.run_rounds(promotable_count=2):
        for _ in range(3):
            clients = [node.connect() for node in scenario.get_other_nodes(scenario.find_primary())]
            for client in clients:
                client.send("PROMOTE")
            assert "OK" in [client.receive() for client in clients]
            scenario.write_marker()


@pytest.mark.log_nodes
def test_two_candidates_after_the_primary_is_killed(scenario):
    for primary in scenario.run_rounds(promotable_count=2):
        primary.kill()
        scenario.write_marker(scenario.get_other_nodes(primary))
        scenario.workload.wait_for_progress()
        primary.restart()


def test_primaries_racing_to_initialize_a_prefix(cluster):
    cluster.start_store("s3")
    nodes = [cluster.spawn_node("primary") for _ in range(4)]
    for node in nodes:
        node.wait_until_serving()
    wait_until(lambda: sum(node.has_info(role="primary") for node in nodes) == 1, "one node is the primary")
    replies = [node.connect().call("TABLE.CREATE", f"table{index}") for index, node in enumerate(nodes)]
    expected_tables = [b"table%d" % index for index, reply in enumerate(replies) if isinstance(reply, int)]
    assert len(expected_tables) == 1, replies
    assert [node.connect().read_latest("TABLE.LIST") for node in nodes] == [expected_tables] * len(nodes)


@pytest.mark.sanitizer
@pytest.mark.history(window="2s")
@pytest.mark.log_nodes
def test_paused_primary_resumes_after_its_successor_checkpointed_and_collected(scenario):
    for primary in scenario.run_rounds():
        writer, latest_reader, bounded_reader, new_reader = (primary.connect() for _ in range(4))
        for reader in [latest_reader, bounded_reader]:
            reader.read("TABLE.LIST", *WAIT)
        primary.pause()
        others = scenario.get_other_nodes(primary)
        key, position = scenario.write_marker(others)
        for node in others:
            node.wait_for_checkpoint(position)
        scenario.wait_for_log_collection()

        # These requests are the first thing that the deposed primary sees.
        writer.send("ROW.PUT", MARKER_TABLE, "from the deposed primary", "value")
        latest_reader.send("ROW.GET", MARKER_TABLE, key, "LATEST")
        bounded_reader.send("ROW.GET", MARKER_TABLE, key, "MAXSTALE", 1000)
        new_reader.send("ROW.GET", MARKER_TABLE, key)
        primary.resume()

        assert get_error_code(writer.receive()) in ("READONLY", "INDETERMINATE", "UNAVAILABLE")
        for reader in [latest_reader, bounded_reader, new_reader]:
            reply = reader.receive()
            assert get_error_code(reply) in ("STALE", "LOADING") or reply[2] == key.encode()
        primary.wait_for_info(role="follower", state="serving")
        assert call_until_answered(primary, "ROW.GET", MARKER_TABLE, "from the deposed primary", "LATEST")[2] is None


@pytest.mark.page_store
def test_takeover_with_a_hole_among_log_segments(scenario):
    """One segment is delayed while later ones land, and arrives only after the successor has sealed the term."""
    for primary in scenario.run_rounds():
        store = scenario.cluster.page_store
        term = list(store.list_log_keys())[-1]
        rule = {"methods": ["PUT"], "key_contains": f"log/{term}/", "hang": True}
        store.set_faults({**rule, "fault": "late_put", "delay_ms": 4000, "count": 1})
        store.wait_for_injections(1)
        primary.kill()
        scenario.write_marker(scenario.get_other_nodes(primary))
        scenario.hold_fault()
        store.set_faults()
        primary.restart()
