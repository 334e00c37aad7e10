"""Concurrent GETDEL replies take a router above twice its buffer limit, so it closes clients that receive steadily."""

import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.client import Client
from harness.router import start_router

pytestmark = pytest.mark.known_issue("a router cannot delay the replies to writes", is_long=True)

CLIENT_COUNT = 16
CHUNK_BYTES = 128 << 10
CHUNK_COUNT = 96


def receive_value(port, command, key):
    """Receives at about 2 MB/s, which is ten times the rate that avoids eviction."""
    with Client(port) as client:
        client.send(command, key)
        try:
            header = client.stream.readline()
            if not header.startswith(b"$"):
                return header.split(b" ")[0].decode() or "closed"
            for _ in range(CHUNK_COUNT):
                if len(client.stream.read(CHUNK_BYTES)) < CHUNK_BYTES:
                    return "closed"
                time.sleep(0.06)
        except ConnectionError:
            return "closed"
        return "received"


def test_every_deleted_value_reaches_its_steady_receiver(cluster, has_trigger):
    """16MiB is one thread's part of the default limit on 16 threads. The control connects to the primary."""
    cluster.uses_log_nodes = False
    primary = cluster.start_primary(memory_cache="1GiB")
    writer, keys = primary.connect(), range(CLIENT_COUNT)
    assert {writer.call("SET", key, bytes(CHUNK_COUNT * CHUNK_BYTES)) for key in keys} == {"OK"}
    port = start_router(cluster, client_buffer_limit="16MiB").port if has_trigger else primary.port

    with ThreadPoolExecutor(CLIENT_COUNT) as executor:
        outcomes = Counter(executor.map(lambda key: receive_value(port, "GETDEL", key), keys))
    deleted_count = CLIENT_COUNT - writer.call("EXISTS", *keys)
    assert outcomes["received"] == deleted_count, outcomes
