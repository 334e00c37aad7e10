"""Large replies that a router has not read yet do not make the primary refuse writes."""

import os
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.client import Client
from harness.router import start_router

CLIENT_COUNT = 12
VALUE_BYTES = 15 << 20


@pytest.mark.heavy
def test_large_reads_and_writes_finish(cluster):
    primary = cluster.start_primary(memory_cache="1GiB")
    for _ in range(2):
        cluster.start_follower(memory_cache="1GiB")
    port = start_router(cluster).port
    primary.connect().write("TABLE.CREATE", "table")
    value = os.urandom(VALUE_BYTES)

    def write_and_read(key):
        with Client(port) as client:
            client.write("ROW.PUT", "table", key, value)
            return client.read("ROW.MGET", 4, *["table", key] * 4).result == [value] * 4

    start_time = time.monotonic()
    with ThreadPoolExecutor(CLIENT_COUNT) as executor:
        assert all(executor.map(write_and_read, range(2 * CLIENT_COUNT)))
    eviction_counts = [node.read_log().count("closing a client connection") for node in cluster.nodes]
    assert not any(eviction_counts), f"{eviction_counts} evictions in {time.monotonic() - start_time:.0f} s"
