"""Clients that receive large replies slowly do not block other clients' requests of 1 MB.

Eight clients of one tenant each receive a scan of 45 MiB at 400 KiB/s. Another tenant then reads and writes one row of
1 MB. The trigger sends all requests through a router with the default memory limit, and the control to the nodes.
"""

import contextlib
import os
import threading
import time

import pytest

from harness.client import Client
from harness.cluster import Cluster
from harness.load import call_with_timeout
from harness.router import start_router

pytestmark = pytest.mark.known_issue("the router's turn for large replies is not shared by tenant", is_long=True)

MIB = 1 << 20
SLOW_CLIENT_COUNT = 8
TIMEOUT_S = 15


def test_other_tenant_is_served(cluster: Cluster, has_trigger: bool) -> None:
    cluster.default_node_options = {"threads": 2}
    primary = cluster.start_primary()
    follower = cluster.start_follower()
    router = start_router(cluster)
    loader = primary.connect()
    loader.write("TABLE.CREATE", "slow:files", "other:pages")
    for key in range(3):
        loader.write("ROW.PUT", "slow:files", key, os.urandom(15 * MIB))
    value = b"x" * 1_000_000
    position = loader.write("ROW.PUT", "other:pages", "key", value)
    follower.connect().read("ROW.SCAN", "slow:files", "AFTER", position, "WAIT", 10_000)
    reader, writer = (router, router) if has_trigger else (follower, primary)
    is_finished = threading.Event()

    def receive_slowly(client: Client) -> None:
        while not is_finished.wait(0.25):
            with contextlib.suppress(TimeoutError):
                client.socket.recv(100 << 10)

    slow_clients = [reader.connect() for _ in range(SLOW_CLIENT_COUNT)]
    for client in slow_clients:
        client.socket.settimeout(0.5)
        client.send("ROW.SCAN", "slow:files", "AFTER", position)
    threads = [threading.Thread(target=receive_slowly, args=[client]) for client in slow_clients]
    for thread in threads:
        thread.start()
    try:
        time.sleep(3)
        for _ in range(5):
            read_reply, read_s = call_with_timeout(reader.connect(), TIMEOUT_S, "ROW.GET", "other:pages", "key")
            write_reply, write_s = call_with_timeout(
                writer.connect(), TIMEOUT_S, "ROW.PUT", "other:pages", "key", value
            )
            if read_s + write_s >= TIMEOUT_S:
                break
    finally:
        is_finished.set()
        for thread in threads:
            thread.join()
    is_served = isinstance(read_reply, list) and isinstance(write_reply, int) and read_s + write_s < TIMEOUT_S
    assert is_served, (
        f"expected both requests to be served within {TIMEOUT_S} s; the read got {read_reply!r:.40} "
        f"after {read_s:.1f} s, "
        f"and the write {write_reply!r} after {write_s:.1f} s"
    )
