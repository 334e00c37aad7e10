"""Stores that differ from S3: a node works on them, or refuses to become the primary and says why."""

import time

import pytest

from harness.client import WAIT
from harness.scenario import call_until_answered
from harness.waiting import wait_until

CHECK_PREFIX = "checkpoints/0000000000/"
UNSAFE_STORES = {
    "no_conditions": ([{"fault": "ignore_if_none_match"}, {"fault": "ignore_if_match"}], "ignores If-None-Match"),
    "no_if_none_match": ([{"fault": "ignore_if_none_match"}], "ignores If-None-Match"),
    "no_if_match": ([{"fault": "ignore_if_match"}], "ignores If-Match"),
    "non_atomic": ([{"fault": "non_atomic_put", "delay_ms": 200}], "not atomic"),
    "no_read_after_write": (
        [{"fault": "status", "status": 404, "code": "NoSuchKey", "methods": ["GET"], "key_contains": "/checkpoints/"}],
        "did not find the object",
    ),
}


def wait_for_exit(node):
    wait_until(lambda: not node.is_running() or "primary of term" in node.read_log(), f"{node} exits or takes over")
    assert "primary of term" not in node.read_log()
    return node.wait_for_exit()


def wait_for_store_error(node, text):
    wait_until(lambda: text in node.get_info().get("last_store_error", ""), f"{node} reports {text!r}", timeout_s=10)
    assert node.get_info()["store_failing"] == 1
    wait_until(lambda: text in node.read_log(), f"{node} logs {text!r}")


@pytest.mark.log_nodes
def test_check_passes_and_deletes_its_objects(cluster):
    primary = cluster.start_primary()
    follower = cluster.start_follower(promotable=True)
    assert follower.connect().call("PROMOTE") == "OK"
    wait_until(lambda: not cluster.store.list_objects(CHECK_PREFIX), "the objects of the check are deleted", 10)
    assert [node.get_info()["store_failing"] for node in (primary, follower)] == [0, 0]


@pytest.mark.page_store
@pytest.mark.parametrize("name", UNSAFE_STORES)
def test_primary_does_not_start_on_an_unsafe_store(cluster, name):
    rules, cause = UNSAFE_STORES[name]
    cluster.start_store()
    cluster.page_store.set_faults(*rules)
    primary = cluster.spawn_node("primary")
    assert wait_for_exit(primary) == 1
    assert cause in primary.read_log()
    assert list(cluster.store.list_objects()) == ["root"]


@pytest.mark.page_store
def test_refusal_on_a_slow_store_leaves_no_object_of_a_repeated_put(cluster):
    (missing_object,), cause = UNSAFE_STORES["no_read_after_write"]
    cluster.start_store()
    late_put = {"fault": "late_put", "key_contains": CHECK_PREFIX, "count": 8, "delay_ms": 1200}
    cluster.page_store.set_faults(missing_object | {"delay_ms": 700}, late_put)
    primary = cluster.spawn_node("primary")
    assert wait_for_exit(primary) == 1
    assert cause in primary.read_log()
    time.sleep(late_put["delay_ms"] / 1000)
    assert list(cluster.store.list_objects()) == ["root"]

    cluster.page_store.set_faults()
    primary.restart()
    primary.wait_until_primary()


@pytest.mark.page_store
def test_primary_does_not_start_on_a_store_without_ranges(cluster):
    cluster.start_store()
    cluster.page_store.set_faults({"fault": "ignore_range"})
    primary = cluster.spawn_node("primary")
    assert wait_for_exit(primary) == 1
    assert "ignored the Range header" in primary.read_log()


@pytest.mark.log_nodes
@pytest.mark.page_store
@pytest.mark.parametrize("name", ["no_conditions", "non_atomic"])
def test_follower_serves_reads_but_never_takes_over_on_an_unsafe_store(cluster, name):
    rules, cause = UNSAFE_STORES[name]
    primary = cluster.start_primary()
    writer = primary.connect()
    writer.write("TABLE.CREATE", "table")
    cluster.page_store.set_faults(*rules)
    follower = cluster.start_follower(promotable=True, failover_timeout="100ms")
    client = follower.connect()
    assert cause in client.expect_error("ERR", "PROMOTE").text
    wait_for_store_error(follower, cause)

    position = writer.write("ROW.PUT", "table", "key", "value")
    primary.kill()
    # The read lasts for ten failover timeouts.
    client.expect_error("BEHIND", "ROW.GET", "table", "key", "AFTER", position + 1, "WAIT", 1000)
    assert client.read("ROW.GET", "table", "key", "AFTER", position, *WAIT).result == b"value"
    assert follower.has_info(role="follower", term=1)


@pytest.mark.page_store
def test_store_that_refuses_quoted_etags_works(cluster):
    cluster.start_store()
    cluster.page_store.set_faults({"fault": "reject_quoted_etag"})
    primary = cluster.spawn_node("primary")
    wait_until(lambda: primary.has_info(role="primary"), f"{primary} takes over", timeout_s=10)
    primary.wait_for_checkpoint(call_until_answered(primary, "TABLE.CREATE", "first"))
    follower = cluster.start_follower(promotable=True)
    assert follower.connect().call("PROMOTE") == "OK"
    follower.wait_for_checkpoint(follower.connect().write("TABLE.CREATE", "second"))
    assert [node.get_info()["store_failing"] for node in (primary, follower)] == [0, 0]


@pytest.mark.page_store
@pytest.mark.parametrize(
    ("key", "has_database"), [("/root", False), ("/root", True), ("/checkpoints/", False), ("/log/", True)]
)
def test_endless_412_is_reported(cluster, key, has_database):
    if has_database:
        cluster.start_primary().kill()
    else:
        cluster.start_store()
    cluster.page_store.set_faults({"fault": "status", "status": 412, "methods": ["PUT"], "key_contains": key})
    primary = cluster.spawn_node("primary")
    wait_for_store_error(primary, "found it free" if key == "/log/" else "HTTP 412")
    cluster.page_store.set_faults()
    primary.wait_until_primary()


@pytest.mark.page_store
def test_one_unexpected_status_ends_no_node(cluster):
    primary = cluster.start_primary(retention="300ms", snapshot_timeout="100ms")
    follower = cluster.start_follower()
    client = primary.connect()
    client.write("TABLE.CREATE", "table")
    targets = [("GET", "/root"), ("PUT", "/root"), ("PUT", "/log/"), ("PUT", "/packs/"), ("LIST", ""), ("DELETE", "")]
    statuses = [(501, ""), (200, ""), (301, ""), (400, ""), (403, ""), (405, ""), (412, ""), (416, "")]
    for status, code in [*statuses, (404, ""), (404, "NoSuchKey"), (404, "NoSuchBucket")]:
        rule = {"fault": "status", "status": status, "code": code, "count": 1}
        cluster.page_store.set_faults(*(rule | {"methods": [method], "key_contains": key} for method, key in targets))
        position = client.write("ROW.PUT", "table", status, code)
        primary.wait_for_checkpoint(position)
        cluster.page_store.wait_for_injections(1)
        assert follower.connect().read("ROW.GET", "table", status, "LATEST", *WAIT).result == code.encode()
    assert primary.has_info(role="primary", term=1)
