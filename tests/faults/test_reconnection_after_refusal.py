"""A connection is closed after those refusals from which stock libraries recover only by reconnecting."""

import pytest

from harness.client import get_error_code
from harness.php import run_with_session
from harness.router import spawn_router, start_router
from harness.store import format_store_url
from harness.waiting import wait_until


@pytest.fixture(params=["node", "router"])
def limited_server(request, cluster):
    """The table of the string commands allows two reads a second."""
    tenants_path = cluster.directory / "tenants"
    tenants_path.write_text("redis reads=2\n")
    primary = cluster.start_primary(tenants_file=tenants_path)
    assert primary.connect().call("MSET", "alice", "alice", "bob", "bob", "carol", "carol", "dave", "dave") == "OK"
    return primary if request.param == "node" else start_router(cluster)


@pytest.mark.log_nodes
def test_refused_scan_closes_only_a_connection_without_a_library_name(limited_server):
    named_client, client = limited_server.connect(), limited_server.connect()
    assert named_client.call("CLIENT", "SETINFO", "LIB-NAME", "library") == "OK"
    for connection in (named_client, client):
        wait_until(lambda c=connection: get_error_code(c.call("SCAN", 0)) == "UNAVAILABLE", "the limit refuses SCAN")
    assert named_client.call("PING") == "PONG"
    assert client.stream.read() == b""


@pytest.mark.log_nodes
def test_phpredis_gets_no_reply_to_another_command_after_a_refused_scan(limited_server):
    program = """
        do { $cursor = null; } while ($redis->scan($cursor) !== false);
        foreach (['alice', 'bob', 'carol', 'dave'] as $key) {
            usleep(600000);
            try {
                echo $key . '=' . $redis->get($key) . "\\n";
            } catch (RedisException) {
            }
        }
    """
    pairs = [word.split("=") for word in run_with_session(limited_server.port, program)]
    assert pairs[-1] == ["dave", "dave"]
    assert all(value in (key, "") for key, value in pairs), pairs


@pytest.mark.parametrize("read", [["GET", "session"], ["TABLE.LIST", "LATEST"]], ids=["string", "rows"])
def test_replaced_primary_closes_the_connection_of_a_reader(cluster, read):
    """A Sentinel client then searches for the primary."""
    cluster.uses_log_nodes = False
    cluster.start_store()
    store_proxy = cluster.start_proxy(cluster.store_port)
    first = cluster.start_primary(store=format_store_url(store_proxy.port))
    second = cluster.start_follower(promotable=True)
    first.wait_for_info(connected_followers=1)
    reader, sentinel = first.connect(), first.connect()
    assert not get_error_code(reader.call(*read))
    store_proxy.block()
    assert second.connect().call("PROMOTE") == "OK"
    wait_until(lambda: sentinel.call("SENTINEL", "MASTERS") == [], "the replaced primary names no primary")
    replies = reader.call_pipelined([read] * 3)
    assert list(map(get_error_code, replies)) == ["STALE"] * 3
    assert reader.stream.read() == b""


@pytest.mark.log_nodes
def test_router_reports_the_staleness_of_its_freshest_node(cluster):
    """The Python client moves its feed consumers away from a stale router."""
    primary = cluster.start_primary(use_proxies=True)
    follower = cluster.start_follower(
        store=format_store_url((store_proxy := cluster.start_proxy(cluster.store_port)).port)
    )
    router = spawn_router(cluster, [follower.address])
    router.wait_for_info(has_primary=1, healthy_nodes=2)
    wait_until(lambda: router.get_info()["staleness_ms"] < 1500, "the router is fresh")
    primary.peer_proxy.block()
    store_proxy.block()
    wait_until(lambda: router.get_info()["staleness_ms"] > 1500, "the router is stale")
    assert router.has_info(ready=1)
