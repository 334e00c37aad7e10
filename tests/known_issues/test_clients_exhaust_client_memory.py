"""Clients that receive no replies hold client memory, which delays other requests or closes connections."""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest

from harness.client import encode_command

pytestmark = pytest.mark.known_issue("only taking a client's input shows whether it is stalled", is_long=True)

MIB = 1 << 20


def test_large_read_passes_several_stalled_clients_of_its_tenant(cluster, has_trigger):
    """Only one client is stalled in the control."""
    primary = cluster.start_primary(memory_cache="1GiB", client_buffer_limit="128MiB")
    client = primary.connect()
    client.write("TABLE.CREATE", "shop:images")
    for index in range(30):
        client.write("ROW.PUT", "shop:images", index, bytes(MIB))
    for _ in range(4 if has_trigger else 1):
        primary.connect().send("ROW.SCAN", "shop:images")
    time.sleep(1)
    client.read("ROW.SCAN", "shop:images", "LIMIT", 10)
    assert primary.get_info()["clients_evicted_total"] == 0, "the read has waited for an eviction"


def test_clients_that_send_before_they_read_stay_connected(cluster, has_trigger):
    """All clients have the same tenant in the control."""
    primary = cluster.start_primary(memory_cache="1GiB")
    tables = [f"shop{index * has_trigger}:files{index}" for index in range(16)]
    writer = primary.connect()
    writer.write("TABLE.CREATE", *tables)
    for table in tables:
        writer.write("ROW.PUT", table, "large", bytes(8 * MIB))

    def run_pipeline(table):
        commands = [["ROW.GET", table, "large"]] * 2 + [["ROW.PUT", table, "small", bytes(100_000)]] * 300
        client = primary.connect()
        client.socket.settimeout(120)
        with suppress(ConnectionError):
            client.socket.sendall(b"".join(map(encode_command, commands)))
            for _ in commands:
                client.receive()

    with ThreadPoolExecutor(len(tables)) as executor:
        list(executor.map(run_pipeline, tables))
    assert primary.get_info()["clients_evicted_total"] == 0
