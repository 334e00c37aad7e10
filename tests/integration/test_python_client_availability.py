"""The Python client with routers that drain and nodes that are slow."""

import ctypes
import random
import signal
import socket
import struct
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest

import fstore
from harness.ports import format_address
from harness.proxy import Direction
from harness.router import start_router
from harness.waiting import TIMEOUT_S, wait_until


def test_writes_leave_a_draining_router(cluster):
    cluster.start_primary()
    routers = [start_router(cluster, drain_period="1h") for _ in range(2)]
    with fstore.Client([router.address for router in routers], read_timeout=TIMEOUT_S) as client:
        session = client.create_session()
        session.create_tables("table")
        unused_router, used_router = sorted(routers, key=lambda router: router.get_info()["writes_total"])
        used_router.send_signal(signal.SIGTERM)
        wait_until(
            lambda: session.put("table", "key", "value") and unused_router.get_info()["writes_total"] > 0,
            "the ready router gets a write",
        )
    for router in routers:
        router.kill()


def test_range_read_exceeds_read_timeout_only_on_a_responsive_node(cluster):
    primary = cluster.start_primary()
    with fstore.Client(primary.address, read_timeout=TIMEOUT_S) as client:
        session = client.create_session()
        session.create_tables("table")
        for index in range(40):
            session.put_many("table", {f"{index}-{key}": random.Random(key).randbytes(500) for key in range(2000)})
        primary.wait_for_checkpoint(session.position)
    follower = cluster.start_follower(use_proxies=True, memory_cache="32MiB")
    with fstore.Client(follower.address, wait=0, read_timeout=1.5, retry_timeout=0) as client:
        session = client.create_session(session.token)
        follower.store_proxy.block()
        timer = threading.Timer(2, follower.store_proxy.heal)
        timer.start()
        try:
            assert session.count_rows("table") == 80_000
        finally:
            timer.join()
        follower.pause()
        with pytest.raises(fstore.UnavailableError):
            session.count_rows("table")


def test_range_read_leaves_an_idle_connection_that_the_network_has_dropped(cluster, monkeypatch):
    monkeypatch.setattr(fstore.node, "CHECK_INTERVAL_S", TIMEOUT_S)
    proxy = cluster.start_proxy(cluster.start_primary().port)
    with fstore.Client(format_address(proxy.port)) as client, ThreadPoolExecutor(1) as executor:
        session = client.create_session()
        session.create_tables("table")
        proxy.drop_connections()
        try:
            assert executor.submit(session.count_rows, "table").result(TIMEOUT_S / 3) == 0
        finally:
            proxy.close()


def discard_incoming_packets(connection):
    so_attach_filter, bpf_return = 26, 6
    program = ctypes.create_string_buffer(struct.pack("HBBI", bpf_return, 0, 0, 0))
    connection.setsockopt(socket.SOL_SOCKET, so_attach_filter, struct.pack("HP", 1, ctypes.addressof(program)))


def test_range_read_leaves_a_connection_that_the_network_drops_during_the_read(cluster, monkeypatch):
    primary = cluster.start_primary()
    writer = primary.connect()
    position = writer.write("TABLE.CREATE", "table")
    wait_for_reply = fstore.node.Connection._wait_for_reply

    def drop_connection_and_wait(connection):
        monkeypatch.setattr(fstore.node.Connection, "_wait_for_reply", wait_for_reply)
        discard_incoming_packets(connection._connection._sock)
        writer.write("ROW.PUT", "table", "key", "value")  # The read waits for this position.
        wait_for_reply(connection)
        pytest.fail("the read waited for MAX_LONG_READ_S")

    monkeypatch.setattr(fstore.node.Connection, "_wait_for_reply", drop_connection_and_wait)
    monkeypatch.setattr(fstore.node, "MAX_LONG_READ_S", TIMEOUT_S)
    with fstore.Client(primary.address, wait=2, read_timeout=1, retry_timeout=TIMEOUT_S) as client:
        assert client.create_session(str(position + 1)).count_rows("table") == 1


@pytest.mark.page_store
@pytest.mark.parametrize("fault", ["router_connection_loss", "dropped_idle_connections"])
def test_pooled_connections_fail_no_write_after_an_indeterminate_one(cluster, fault):
    primary = cluster.start_primary()
    proxy = cluster.start_proxy(start_router(cluster).port)
    with fstore.Client(format_address(proxy.port), write_timeout=5) as client, ThreadPoolExecutor(8) as executor:
        session = client.create_session()
        session.create_tables("table")
        cluster.page_store.set_faults({"fault": "stall", "methods": ["PUT"], "key_contains": "log/"})
        writes = [executor.submit(session.put, "table", "key", "old") for _ in range(8)]
        primary.wait_for_info(writes_total=9)
        if fault == "router_connection_loss":
            primary.connect().call("CLIENT", "KILL", "USER", "default")
        cluster.page_store.set_faults()
        for write in writes:
            write.exception()
        if fault == "dropped_idle_connections":
            proxy.drop_connections()
            with suppress(fstore.IndeterminateError):
                session.put("table", "key", "old")
        session.put("table", "key", "new")
        assert session.get("table", "key") == b"new"


@pytest.mark.page_store
def test_first_read_succeeds_on_a_slow_store(cluster):
    primary = cluster.start_primary()
    primary.connect().write("TABLE.CREATE", "t")
    cluster.page_store.set_faults({"fault": "stall", "delay_ms": 400})
    assert fstore.Client(primary.address).create_session().get("t", "key") is None


def test_unsent_writes_leave_a_paused_primary(cluster):
    primary, follower = cluster.start_primary(), cluster.start_follower(promotable=True)
    client = fstore.Client([primary.address, follower.address], write_timeout=40, retry_timeout=30)
    session = client.create_session()
    session.create_tables("t")
    client.close()
    primary.pause()
    session.put("t", "key", "value")
    assert follower.connect().read_latest("ROW.GET", "t", "key") == b"value"


def test_write_in_transit_at_the_exit_of_a_stopped_primary_is_refused(cluster):
    primary, follower = cluster.start_primary(use_proxies=True), cluster.start_follower(promotable=True)
    session = fstore.Client(follower.address, retry_timeout=TIMEOUT_S).create_session()
    session.create_tables("t")
    primary.peer_proxy.block(Direction.REQUESTS)
    with ThreadPoolExecutor() as executor:
        write = executor.submit(session.put, "t", "key", "value")
        primary.send_signal(signal.SIGTERM)
        assert primary.wait_for_exit() == 0
        primary.peer_proxy.heal()
        assert write.result() > 0


def test_write_in_transit_at_the_exit_of_a_stopped_router_is_refused(cluster):
    cluster.start_primary()
    router = start_router(cluster)
    proxy = cluster.start_proxy(router.port)
    client = fstore.Client(format_address(proxy.port), read_timeout=TIMEOUT_S, retry_timeout=0)
    with client, ThreadPoolExecutor() as executor:
        session = client.create_session()
        session.create_tables("t")
        proxy.block(Direction.REQUESTS)
        write = executor.submit(session.put, "t", "key", "value")
        assert router.stop() == 0
        proxy.heal()
        with pytest.raises(fstore.UnavailableError):
            write.result()
