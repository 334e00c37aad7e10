"""Clients that receive large replies slowly delay only the large reads of their tenant."""

import pytest

from harness.waiting import wait_until

pytestmark = pytest.mark.page_store

ROW_COUNT = 40_000
VALUE = bytes(500)


def test_medium_scans_pass_the_slow_receivers_of_their_tenant(cluster):
    node = cluster.start_primary(memory_cache="1GiB", write_timeout="60s")
    client = node.connect()
    client.write("TABLE.CREATE", "shop:orders")
    client.write("ROW.PUT", "shop:orders", *(part for index in range(ROW_COUNT) for part in (f"{index:08}", VALUE)))
    receivers = [node.connect() for _ in range(32)]
    for receiver in receivers:
        receiver.send("ROW.SCAN", "shop:orders", "LIMIT", ROW_COUNT, "AFTER", 0)
    wait_until(lambda: node.get_info()["client_buffer_bytes"] >= 90 << 20, "the replies have filled the memory")
    for _ in range(20):
        assert len(client.read("ROW.SCAN", "shop:orders", "LIMIT", 1000).result) == 2000
    waits = [
        entry[3][-1]
        for entry in client.call("SLOWLOG", "GET", -1)
        if entry[4].endswith(b":%d" % client.socket.getsockname()[1])
    ]
    memory_waits_us = [int(wait.partition(b"memory=")[2].partition(b"us")[0] or 0) for wait in waits]
    # A receiver that has stalled is closed only after 5 s.
    assert max(memory_waits_us, default=0) < 3_000_000
