"""Clients that receive large replies slowly hold client memory for which other large requests wait."""

import socket
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from threading import Event

import pytest

from harness.client import encode_command, get_error_code
from harness.waiting import wait_until

pytestmark = pytest.mark.known_issue("a reply holds its memory until the client has received it", is_long=True)

MIB = 1 << 20
RECEIVED_BYTES_PER_S = MIB  # Enough not to count as stalled.


@contextmanager
def receive_slowly(node, pipelines):
    """Sends each of `pipelines` on its own connection, and discards the replies at RECEIVED_BYTES_PER_S."""
    is_stopped = Event()

    def run_pipeline(commands):
        with node.connect() as client:
            client.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 18)
            client.socket.sendall(b"".join(map(encode_command, commands)))
            client.socket.settimeout(0.1)
            while not is_stopped.is_set():
                with suppress(TimeoutError):
                    time.sleep(len(client.socket.recv(1 << 16)) / RECEIVED_BYTES_PER_S)

    with ThreadPoolExecutor(len(pipelines)) as executor:
        futures = [executor.submit(run_pipeline, commands) for commands in pipelines]
        try:
            yield
        finally:
            is_stopped.set()
    for future in futures:
        future.result()


def test_large_read_passes_the_slow_receivers_of_its_tenant(cluster, has_trigger):
    """There is only one slow receiver in the control."""
    primary = cluster.start_primary(memory_cache="1GiB", client_buffer_limit="128MiB")
    client = primary.connect()
    client.write("TABLE.CREATE", "shop:images")
    for index in range(30):
        client.write("ROW.PUT", "shop:images", index, bytes(MIB))
    with receive_slowly(primary, [[["ROW.SCAN", "shop:images"]]] * (4 if has_trigger else 1)):
        time.sleep(1)
        start_time = time.monotonic()
        client.read("ROW.SCAN", "shop:images", "LIMIT", 10)
        assert time.monotonic() - start_time < 3


def test_large_write_passes_a_slow_receiver_of_old_values(cluster, has_trigger):
    """The receiver gets 64 MiB of old values, or 16 MiB in the control. The writer has another tenant."""
    primary = cluster.start_primary(threads=8, memory_cache="1GiB")
    writer = primary.connect()
    writer.write("TABLE.CREATE", "other:pages")
    writer.write("ROW.PUT", "other:pages", "home", bytes(8 * MIB))
    key_count = 4 if has_trigger else 1
    for key in range(key_count):
        assert writer.call("SET", key, bytes(16 * MIB)) == "OK"
    with receive_slowly(primary, [[["GETDEL", key] for key in range(key_count)]]):
        wait_until(lambda: writer.call("DBSIZE") < key_count, "the first value is deleted")
        time.sleep(1)
        reply = writer.call("ROW.EXPIRE", "other:pages", "home", 3_600_000)
    assert not get_error_code(reply), reply
