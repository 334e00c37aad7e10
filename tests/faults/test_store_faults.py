"""A store that fails, is slow or is down."""

from urllib.parse import urlsplit

import pytest

from harness.client import WAIT, get_error_code
from harness.scenario import MARKER_TABLE, RETENTION_S, call_until_answered
from harness.store import format_store_url
from harness.values import generate_value
from harness.waiting import wait_until

FAULT_RULES = {
    "status_503": {"fault": "status_503"},
    "status_409": {"fault": "status_409", "methods": ["PUT"]},
    "reset": {"fault": "reset"},
    "lose_reply": {"fault": "lose_reply"},
    "lose_root_reply": {"fault": "lose_reply", "methods": ["PUT"], "key_contains": "/root", "probability": 0.5},
    "hang_after_put": {"fault": "lose_reply", "methods": ["PUT"], "hang": True, "probability": 0.05},
    # Lands after the retry succeeded and garbage collection deleted the object.
    "late_put": {"fault": "late_put", "delay_ms": 2000 * RETENTION_S},
    "stall": {"fault": "stall", "delay_ms": 1000, "probability": 0.05},
    "truncate_body": {"fault": "truncate_body"},
    "corrupt_body": {"fault": "corrupt_body"},
}


def inject_faults_during_takeover(scenario, rules):
    """Keeps `rules` active during normal operation, a takeover and a recovery."""
    for round_index, _ in enumerate(scenario.run_rounds()):
        store = scenario.cluster.page_store
        store.set_faults(*rules, seed=round_index)
        store.wait_for_injections(2)
        scenario.write_marker()
        primary = scenario.find_primary()
        primary.kill()
        scenario.write_marker(scenario.get_other_nodes(primary))
        primary.restart()
        scenario.assert_markers(primary)
        scenario.hold_fault()
        store.set_faults()


@pytest.mark.log_nodes
@pytest.mark.page_store
@pytest.mark.parametrize("name", FAULT_RULES)
def test_store_fault(scenario, name):
    inject_faults_during_takeover(scenario, [{"probability": 0.15} | FAULT_RULES[name]])


@pytest.mark.page_store
@pytest.mark.sanitizer
@pytest.mark.log_nodes
def test_all_store_faults_together(scenario):
    rules = [rule | {"probability": 0.02} for name, rule in FAULT_RULES.items() if name != "lose_root_reply"]
    inject_faults_during_takeover(scenario, rules)


@pytest.mark.page_store
@pytest.mark.parametrize("delay_ms", [700, 2500])
def test_slow_store_causes_no_repeated_takeovers(scenario, delay_ms):
    for _ in scenario.run_rounds(promotable_count=2):
        store = scenario.cluster.page_store
        terms = store.list_log_keys().keys()
        store.set_faults({"fault": "stall", "delay_ms": delay_ms})
        for _ in range(5):
            scenario.hold_fault()
        store.set_faults()
        scenario.write_marker()
        new_terms = store.list_log_keys().keys() - terms
        assert len(new_terms) <= 1


@pytest.mark.log_nodes
@pytest.mark.page_store
def test_primary_that_cannot_checkpoint_loses_nothing(scenario):
    for primary in scenario.run_rounds():
        store = scenario.cluster.page_store
        store.set_faults({"fault": "status_503", "methods": ["PUT"], "key_contains": "/packs/"})
        store.wait_for_injections(2)
        scenario.hold_fault()
        scenario.write_marker()
        primary.restart()
        scenario.assert_markers(primary)
        store.set_faults()


@pytest.mark.parametrize("failure", ["paused", pytest.param("killed", marks=pytest.mark.sanitizer)])
@pytest.mark.log_nodes
def test_store_outage(scenario, failure):
    for _ in scenario.run_rounds(memory_cache="1GiB"):
        store = scenario.cluster.store
        key, position = scenario.write_marker()
        clients = [node.connect() for node in scenario.nodes]
        for node, client in zip(scenario.nodes, clients, strict=True):
            node.wait_for_checkpoint(position)
            client.read("ROW.GET", MARKER_TABLE, key, "AFTER", position, *WAIT)
        writer = scenario.find_primary().connect()

        store.pause() if failure == "paused" else store.kill()
        reply = writer.call("ROW.PUT", MARKER_TABLE, "during the outage", "value")
        has_log_nodes = bool(scenario.cluster.log_nodes)
        expected_codes = [None] if has_log_nodes else ["INDETERMINATE", "UNAVAILABLE", "READONLY"]
        assert get_error_code(reply) in expected_codes
        for _ in range(4 if scenario.is_long else 1):
            scenario.hold_fault()
            for client in clients:
                assert client.read("ROW.GET", MARKER_TABLE, key).result == key.encode()
                if has_log_nodes:
                    assert client.read_latest("ROW.GET", MARKER_TABLE, "during the outage") == b"value"
                else:
                    client.expect_error("STALE", "ROW.GET", MARKER_TABLE, key, "MAXSTALE", 1000, "WAIT", 100)
            scenario.workload.wait_for_progress(needs_writes=False)
        store.resume() if failure == "paused" else store.restart()
        store.wait_until_serving()


def test_writes_during_a_store_outage_use_bounded_memory(cluster):
    primary = cluster.start_primary(write_timeout="200ms")
    primary.connect().write("TABLE.CREATE", "table")
    resident_bytes = primary.get_resident_bytes()
    cluster.store.pause()
    clients = [primary.connect() for _ in range(32)]
    value, batch_count = bytes(4 << 20), 16
    expected_codes = {"INDETERMINATE", "UNAVAILABLE", "READONLY", *([None] if cluster.log_nodes else [])}
    for batch_index in range(batch_count):
        for client in clients:
            client.send("ROW.PUT", "table", batch_index, value)
        assert {get_error_code(client.receive()) for client in clients} <= expected_codes
    assert primary.get_resident_bytes() - resident_bytes < len(value) * len(clients) * batch_count / 2
    cluster.store.resume()
    assert call_until_answered(primary, "TABLE.TRUNCATE", "table") > 0


@pytest.mark.log_nodes
@pytest.mark.page_store
def test_silently_dropped_store_connections_are_replaced_together(cluster):
    primary = cluster.start_primary()
    keys = [f"{index:05}" for index in range(10_000)]
    writer = primary.connect()
    writer.write("TABLE.CREATE", "table")
    position = writer.write("ROW.PUT", "table", *(part for key in keys for part in (key, generate_value(1000, key))))
    primary.wait_for_checkpoint(position)
    follower = cluster.start_follower(use_proxies=True, memory_cache="1MiB")
    client = follower.connect()
    # Concurrent misses on a slow store fill the connection pools.
    cluster.page_store.set_faults({"fault": "stall", "delay_ms": 500})
    client.call_pipelined(["ROW.GET", "table", key, "AFTER", position, *WAIT] for key in keys[:5000:40])
    cluster.page_store.set_faults()

    follower.store_proxy.drop_connections()
    replies = [client.call("ROW.GET", "table", key) for key in keys[5000::1000]]
    # Each of the first two attempts can still get a dropped connection.
    assert [get_error_code(reply) for reply in replies[2:]] == [None] * 3


@pytest.mark.log_nodes
def test_primary_that_can_only_read_the_store_is_replaced(scenario):
    for primary in scenario.run_rounds(use_proxies=True):
        primary.store_proxy.reject_requests("PUT")
        scenario.write_marker(scenario.get_other_nodes(primary))
        scenario.assert_markers_without_stream(primary)  # It cannot write the challenge for its successor.
        primary.store_proxy.heal()


@pytest.mark.log_nodes
def test_primary_that_cannot_write_packs_is_replaced(scenario):
    for primary in scenario.run_rounds(use_proxies=True):
        primary.store_proxy.reject_requests("PUT", urlsplit(format_store_url(0)).path + "/packs/")
        _, position = scenario.write_marker()
        scenario.find_primary(scenario.get_other_nodes(primary)).wait_for_checkpoint(position)
        scenario.assert_markers(primary)
        primary.store_proxy.heal()


@pytest.mark.page_store
@pytest.mark.history(window="2s")
def test_full_store_refuses_writes_and_is_collected_without_a_primary(scenario):
    for primary in scenario.run_rounds():
        store, client = scenario.cluster.page_store, primary.connect()
        full_store = {"fault": "status_507", "methods": ["PUT"]}
        # The injections take about one retention period, after which the primary would leave no garbage.
        store.set_faults(full_store, {"fault": "stall", "methods": ["DELETE"], "key_contains": "/log/"})
        wait_until(lambda: store.list_injection_counts()[0] >= 20, "20 PUTs are refused")  # noqa: B023
        assert "the store is full" in client.expect_error("UNAVAILABLE", "TABLE.CREATE", "refused").text
        primary.kill()
        oldest_segment_key = min(list(store.list_log_keys().values())[-1])
        store.set_faults(full_store)
        wait_until(lambda: oldest_segment_key not in store.list_objects("log/"), "the log is collected")  # noqa: B023
        store.set_faults()
        primary.restart()


@pytest.mark.log_nodes
@pytest.mark.page_store
def test_unreadable_pack_does_not_postpone_adoption_past_the_retention(cluster):
    primary = cluster.start_primary(retention="4s", snapshot_timeout="3s")
    writer, store = primary.connect(), cluster.page_store
    writer.write("TABLE.CREATE", "rewritten", "other")

    def fill_table(table, version):
        rows = (part for key in range(2000) for part in (key, generate_value(500, key, version)))
        position = writer.write("ROW.PUT", table, *rows)
        primary.wait_for_checkpoint(position)
        return position

    fill_table("other", "a")
    other_packs = set(store.list_objects("packs/"))
    fill_table("rewritten", "a")
    old_packs = set(store.list_objects("packs/"))
    # The follower has neither the old pages nor the primary's --retention.
    store.set_faults({"fault": "status_503", "methods": ["GET"], "key_contains": "/packs/"})
    follower = cluster.start_follower(snapshot_timeout="3s")
    client = follower.connect()
    fill_table("rewritten", "b")
    unreadable_packs = set(store.list_objects("packs/")) - other_packs
    store.set_faults(*({"fault": "status_503", "methods": ["GET"], "key_contains": key} for key in unreadable_packs))
    writer.write("TABLE.TRUNCATE", "other")
    position = fill_table("other", "b")

    wait_until(lambda: not old_packs & set(store.list_objects("packs/")), "the replaced packs are deleted")
    assert int(follower.get_info()["checkpoint_position"]) >= position
    assert client.read("ROW.GET", "other", 7, "AFTER", position, *WAIT).result == generate_value(500, 7, "b")
