"""The read option SNAPSHOT has the same effect on a node and on a router."""

import pytest

from harness.client import get_error_code
from harness.router import start_router
from harness.waiting import wait_until

READS = [["ROW.GET", "t", "k"], ["ROW.MGET", 1, "t", "k"], ["ROW.SCAN", "t"], ["ROW.COUNT", "t"], ["TABLE.LIST"]]


@pytest.fixture(params=["node", "router"])
def server(request, cluster):
    primary = cluster.start_primary()
    primary.connect().write("TABLE.CREATE", "t")
    return start_router(cluster) if request.param == "router" else primary


def get_error_codes(client, *options):
    return {get_error_code(reply) for reply in client.call_pipelined([*read, *options] for read in READS)}


def test_read_is_served_only_in_the_snapshot_that_it_names(server):
    client = server.connect()
    position = client.read("SNAPSHOT.BEGIN").position
    server.connect().write("ROW.PUT", "t", "k", "new")
    assert get_error_codes(server.connect(), "SNAPSHOT", position) == {"EXPIRED"}
    assert get_error_codes(client, "SNAPSHOT", position + 1) == {"EXPIRED"}
    assert get_error_codes(client, "SNAPSHOT", "x") == {"ERR"}
    assert get_error_codes(client, "snapshot", position) == get_error_codes(client) == {None}
    assert client.read(*READS[0], "MAXSTALE", 60_000, "SNAPSHOT", position, "WAIT", 5000).result is None
    assert client.call("SNAPSHOT.END") == "OK"
    assert get_error_codes(client, "SNAPSHOT", position) == {"EXPIRED"}
    client.expect_error("ERR", "SNAPSHOT.BEGIN", "SNAPSHOT", position)


def test_announced_library_has_to_name_its_snapshot(server):
    for attribute in [("LIB-NAME", "ioredis"), ("lib-name", "redis-py"), ("LIB-VER", "1.0")]:
        client = server.connect()
        assert client.call("CLIENT", "SETINFO", *attribute) == "OK"
        client.call("HELLO", 2)
        assert get_error_codes(client) == {None}
        position = client.read("SNAPSHOT.BEGIN").position
        assert get_error_codes(client) == {"ERR"}
        assert get_error_codes(client, "SNAPSHOT", position) == {None}


def test_previous_python_client_needs_no_name(server):
    client = server.connect()
    client.call("CLIENT", "SETINFO", "LIB-NAME", "redis-py")
    client.call("CLIENT", "SETINFO", "LIB-VER", "5.0.0")
    client.call("INFO", "server", "snapshot")
    client.read("SNAPSHOT.BEGIN")
    assert get_error_codes(client) == {None}


def test_second_begin_after_the_timeout_does_not_move_a_routed_snapshot(cluster):
    primary = cluster.start_primary(snapshot_timeout="100ms")
    primary.connect().write("TABLE.CREATE", "t")
    client = start_router(cluster).connect()
    position = client.read("SNAPSHOT.BEGIN").position
    primary.connect().write("ROW.PUT", "t", "k", "new")
    wait_until(lambda: get_error_codes(client, "SNAPSHOT", position) == {"EXPIRED"}, "the snapshot times out")
    client.call("SNAPSHOT.BEGIN")
    assert get_error_codes(client, "SNAPSHOT", position) == {"EXPIRED"}
