"""A read that proves its freshness returns no row that a write at that moment would see as expired."""

import json
import time

import pytest

from harness.client import ErrorReply, get_error_code
from harness.clock import preload_clock_library
from harness.router import start_router
from harness.transfer import run_successfully
from harness.waiting import wait_until

TIME_TO_LIVE_MS = 1500
FRESH_READS = [
    ["ROW.GET", "redis:0", "token", "LATEST"],
    ["ROW.GET", "redis:0", "token", "MAXSTALE", 500],
    ["ROW.MGET", 1, "redis:0", "token", "LATEST"],
    ["ROW.SCAN", "redis:0", "FROM", "token", "LATEST"],
    ["ROW.COUNT", "redis:0", "FROM", "token", "LATEST"],
    ["GET", "token"],
    ["KEYS", "t*"],
]
RESULTS_WITHOUT_TOKEN = [None, None, [None], [], 0, None, []]


def write_token(client):
    """Returns a monotonic time at which the deadline has passed by more than the MAXSTALE of FRESH_READS."""
    replies = client.call_transaction(
        ["SET", "token", "anna", "PX", TIME_TO_LIVE_MS], ["ROW.PUT", "redis:0", "kept", "value"]
    )
    overdue_time = time.monotonic() + TIME_TO_LIVE_MS / 1000 + 0.6
    client.write("LOG.WAIT", replies[1], "WAIT", 30_000)
    return overdue_time


def sleep_until(monotonic_time):
    time.sleep(max(0, monotonic_time - time.monotonic()))


def assert_token_is_not_served(client):
    for read, reply, expected in zip(
        FRESH_READS, client.call_pipelined(FRESH_READS), RESULTS_WITHOUT_TOKEN, strict=True
    ):
        if isinstance(reply, ErrorReply):
            assert reply.code in ("STALE", "LOADING"), (read, reply)
        else:
            assert (reply[2] if read[0].startswith("ROW.") else reply) == expected, read


def test_follower_without_primary_refuses_only_the_overdue_row(cluster):
    cluster.uses_log_nodes = False
    primary, follower = cluster.start_primary(), cluster.start_follower()
    overdue_time = write_token(primary.connect())
    primary.kill()
    sleep_until(overdue_time)
    client = follower.connect()
    assert_token_is_not_served(client)
    assert get_error_code(client.call("SNAPSHOT.BEGIN", "LATEST")) == "STALE"
    assert client.read("ROW.GET", "redis:0", "kept", "LATEST", "WAIT", 30_000).result == b"value"

    primary.restart()
    assert client.read("ROW.GET", "redis:0", "token", "LATEST", "WAIT", 30_000).result is None


def test_restarted_primary_does_not_serve_overdue_row(cluster):
    cluster.uses_log_nodes = False
    primary = cluster.start_primary()
    overdue_time = write_token(primary.connect())
    assert primary.stop() == 0
    sleep_until(overdue_time)
    primary.restart()
    primary.wait_until_serving()
    assert_token_is_not_served(primary.connect())


@pytest.mark.page_store
def test_primary_on_full_store_does_not_serve_overdue_row(cluster):
    cluster.uses_log_nodes = True
    client = cluster.start_primary().connect()
    overdue_time = write_token(client)
    cluster.page_store.set_faults({"fault": "status_507", "methods": ["PUT"]})
    wait_until(lambda: get_error_code(client.call("SET", "other", 1)) == "UNAVAILABLE", "writes are refused")
    sleep_until(overdue_time)
    assert_token_is_not_served(client)


@pytest.mark.parametrize("uses_log_nodes", [False, True])
def test_key_is_absent_for_reads_as_soon_as_for_writes(cluster, uses_log_nodes):
    """Django's cache.incr() is EXISTS and then INCR, which would create a counter without a deadline."""
    cluster.uses_log_nodes = uses_log_nodes
    primary, follower = cluster.start_primary(), cluster.start_follower()
    writer = primary.connect()
    for reader in 3 * [primary.connect(), follower.connect(), start_router(cluster).connect()]:
        assert writer.call("SET", "hits", 5, "PX", 50) == "OK"
        time.sleep(0.055)
        assert reader.call("EXISTS", "hits") == 0


@pytest.mark.parametrize("uses_log_nodes", [False, True])
def test_latest_snapshot_has_no_overdue_row(cluster, uses_log_nodes):
    cluster.uses_log_nodes = uses_log_nodes
    primary, follower = cluster.start_primary(), cluster.start_follower()
    writer = primary.connect()
    readers = [primary.connect(), follower.connect(), start_router(cluster).connect()]
    for reader in 3 * readers:
        assert writer.call("SET", "token", "anna", "PX", 50) == "OK"
        time.sleep(0.055)
        reader.read("SNAPSHOT.BEGIN", "LATEST", "WAIT", 30_000)
        assert reader.read("ROW.GET", "redis:0", "token").result is None
        assert reader.call("SNAPSHOT.END") == "OK"

    writer.write("TABLE.DROP", "redis:0")  # The primary now knows of no deadline.
    for reader in readers:
        time.sleep(0.01)
        reader.read("SNAPSHOT.BEGIN", "LATEST", "WAIT", 30_000)


def test_follower_without_primary_begins_a_snapshot_until_a_row_is_due(cluster):
    """The deadline of a dropped table has passed, and that of another row is an hour away."""
    cluster.uses_log_nodes = False
    primary, follower = cluster.start_primary(), cluster.start_follower()
    writer = primary.connect()
    overdue_time = write_token(writer)
    follower.wait_for_checkpoint(writer.write("TABLE.CREATE", "first"))
    writer.write("TABLE.DROP", "redis:0")
    sleep_until(overdue_time)
    assert writer.call("SET", "token", "anna", "EX", 3600) == "OK"
    follower.wait_for_checkpoint(writer.write("TABLE.CREATE", "second"))
    primary.kill()
    time.sleep(0.6)
    for option in (["LATEST"], ["MAXSTALE", 500]):
        follower.connect().read("SNAPSHOT.BEGIN", *option, "WAIT", 10_000)


@pytest.mark.parametrize("source", ["adoption", "restart", "import"])
def test_snapshot_sees_the_deadlines_of_checkpointed_and_imported_rows(cluster, source):
    cluster.uses_log_nodes = False
    primary = cluster.start_primary(checkpoint_interval="1h" if source == "import" else "50ms")
    follower = cluster.start_follower()
    writer, deadline_s = primary.connect(), time.time() + 4
    if source == "import":
        path = cluster.directory / "rows.jsonl"
        row = {"table": "redis:0", "key": "token", "value": "anna", "encoding": f"expires:{int(deadline_s * 1000)}"}
        path.write_text(json.dumps(row) + "\n")
        run_successfully(cluster, "import", path)
    else:
        assert writer.call("SET", "token", "anna", "PXAT", int(deadline_s * 1000)) == "OK"
        follower.wait_for_checkpoint(writer.write("TABLE.CREATE", "last"))
    primary.kill()
    if source == "restart":
        follower = cluster.start_follower()
    time.sleep(max(0, deadline_s + 2.5 - time.time()))  # The store's clock has a resolution of a second.
    client = follower.connect()
    client.read_latest("TABLE.LIST")
    if get_error_code(client.call("SNAPSHOT.BEGIN", "LATEST")) != "STALE":  # A slow primary has logged the expiry.
        assert client.read("ROW.GET", "redis:0", "token").result is None


@pytest.mark.log_nodes
def test_time_to_live_counts_down_without_writes_except_in_a_snapshot(cluster):
    duration_ms = 3_600_000
    primary, follower = cluster.start_primary(), cluster.start_follower()
    assert primary.connect().call("SET", "cart", "tea", "PX", duration_ms) == "OK"
    time.sleep(0.3)
    for client in (primary.connect(), follower.connect()):
        assert duration_ms / 2 < client.read_latest("ROW.TTL", "redis:0", "cart") <= duration_ms - 290
        assert duration_ms / 2 < client.call("PTTL", "cart") <= duration_ms - 290
        client.read("SNAPSHOT.BEGIN")
        first_reply = client.read("ROW.TTL", "redis:0", "cart")
        time.sleep(0.01)
        assert client.read("ROW.TTL", "redis:0", "cart") == first_reply


def test_follower_with_slow_clock_and_no_primary_refuses_overdue_row(cluster, tmp_path):
    cluster.uses_log_nodes = False
    primary = cluster.start_primary()
    preload_clock_library(cluster, tmp_path)(-60)
    follower = cluster.start_follower()
    overdue_time = write_token(primary.connect())
    primary.kill()
    sleep_until(overdue_time + 1.1)  # The store's clock has whole seconds.
    client = follower.connect()
    assert client.read_latest("ROW.GET", "redis:0", "kept") == b"value"
    assert_token_is_not_served(client)


@pytest.mark.page_store
def test_follower_without_primary_ignores_a_jump_of_the_store_clock(cluster, tmp_path, monkeypatch):
    cluster.uses_log_nodes = False
    set_clock_offset = preload_clock_library(cluster, tmp_path)
    with monkeypatch.context() as patch:
        for name, value in cluster.node_environment.items():
            patch.setenv(name, value)
        cluster.start_store()
    cluster.node_environment = {}
    primary, follower = cluster.start_primary(), cluster.start_follower()
    assert primary.connect().call("SET", "session", "anna", "EX", 1800) == "OK"
    client = follower.connect()
    assert client.read_latest("ROW.GET", "redis:0", "session") == b"anna"
    set_clock_offset(3600)
    primary.kill()
    for _ in range(4):
        time.sleep(0.5)
        client.read_latest("TABLE.LIST")
        assert client.read("ROW.TTL", "redis:0", "session").result > 1_600_000


@pytest.mark.page_store
def test_former_primary_with_a_slow_clock_returns_no_expired_row(cluster, tmp_path):
    cluster.uses_log_nodes = False
    cluster.start_store()
    preload_clock_library(cluster, tmp_path)(-600)
    former = cluster.start_primary(failover_timeout="1h")
    cluster.node_environment = {}
    successor = cluster.start_follower(promotable=True, use_proxies=True)
    former.connect().write("TABLE.CREATE", "orders")
    successor.peer_proxy.block()
    assert successor.connect().call("PROMOTE") == "OK"
    former.wait_for_info(role="follower", term=2)
    overdue_time = write_token(successor.connect())
    successor.kill()
    sleep_until(overdue_time + 1.1)  # The store's clock has whole seconds.
    client = former.connect()
    assert client.read_latest("ROW.GET", "redis:0", "kept") == b"value"
    assert_token_is_not_served(client)
