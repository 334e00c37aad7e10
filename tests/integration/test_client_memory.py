"""No client can take a node's resident memory beyond the bound in docs/caching.md, or stop it from serving others."""

import random
import re
import resource
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path

import pytest

from harness.client import WAIT, Client, encode_command, get_error_code
from harness.hostile import (
    MAX_VALUE_BYTES,
    SMALL_ROW_COUNT,
    UNREACHABLE,
    build_hostile_requests,
    run_hostile_connections,
)
from harness.waiting import wait_until

MIB = 1 << 20
MEMORY_CACHE_BYTES = 512 * MIB
# --memory-cache, the allowance above it, and the default --client-buffer-limit.
BOUND_BYTES = MEMORY_CACHE_BYTES + 256 * MIB + 256 * MIB
# A primary also holds the largest transaction in its log and its overlay.
PRIMARY_BOUND_BYTES = BOUND_BYTES + 512 * MIB


def read_memory_status(process_id, name):
    status = Path(f"/proc/{process_id}/status").read_text()
    return int(status.partition(f"{name}:")[2].split()[0]) * 1024


def make_large_value(index):
    return random.Random(index).randbytes(MIB) * (MAX_VALUE_BYTES // MIB)


def make_small_value(index):
    return random.Random(index).randbytes(200)


def load_database(cluster, large_row_count):
    """Returns a restarted primary, which has cached none of the rows."""
    primary = cluster.start_primary(memory_cache="512MiB", write_timeout="60s")
    with primary.connect() as writer:
        writer.write("TABLE.CREATE", "small", "large", "scratch")
        rows = (part for index in range(SMALL_ROW_COUNT) for part in (index, make_small_value(index)))
        position = writer.write("ROW.PUT", "small", *rows)
        for index in range(large_row_count):
            position = writer.write("ROW.PUT", "large", f"{index:03}", make_large_value(index))
    primary.wait_for_checkpoint(position)
    primary.restart()
    primary.wait_until_primary()
    return primary


@contextmanager
def expect_bounded_memory_and_service(node, bound_bytes=BOUND_BYTES):
    """Checks the node's peak resident memory, and that it answers every small read of another client."""
    process_id = node.get_info()["process_id"]
    is_finished = threading.Event()

    def read_small_rows():
        generator = random.Random(0)
        with Client(node.port) as client:
            read_count = 0
            while not is_finished.wait(0.005):
                index = generator.randrange(SMALL_ROW_COUNT)
                assert client.read("ROW.GET", "small", index, "AFTER", 0, *WAIT).result == make_small_value(index)
                read_count += 1
        return read_count

    with ThreadPoolExecutor(1) as executor:
        reader = executor.submit(read_small_rows)
        try:
            yield
        finally:
            is_finished.set()
            peak_bytes = read_memory_status(process_id, "VmHWM")
            print(f"{node}: peak of {peak_bytes // MIB} MiB")
        assert peak_bytes <= bound_bytes
        assert reader.result() > 0


def wait_until_released(node):
    wait_until(lambda: node.has_info(connected_clients=1, client_buffer_bytes=0), "the node has released all clients")


def test_waiting_reads_are_counted_and_end_with_their_connections(cluster):
    load_database(cluster, 0)
    follower = cluster.start_follower(memory_cache="512MiB")
    row_count = 60 * MIB // 4096
    request = encode_command(["ROW.MGET", row_count, *["small", bytes(4096)] * row_count, *UNREACHABLE])
    clients = [follower.connect() for _ in range(30)]
    with expect_bounded_memory_and_service(follower):
        for client in clients:
            client.socket.sendall(request)
    assert follower.get_info()["client_buffer_bytes"] >= len(request) // 2  # The rest may be in the socket.
    for client in clients:
        client.close()
    wait_until_released(follower)


@pytest.mark.parametrize("pipelined_bytes", [0, 100_000, 20 * MIB])
def test_waiting_read_of_a_half_closed_connection_is_answered_soon(follower, table, pipelined_bytes):
    with Client(follower.port, timeout_s=20) as client:
        client.send("ROW.GET", table, "key", *UNREACHABLE)
        client.socket.sendall(b"PING\r\n" * (pipelined_bytes // 6))
        client.socket.shutdown(socket.SHUT_WR)
        assert get_error_code(client.receive()) == "BEHIND"
        assert client.stream.read() == b"+PONG\r\n" * (pipelined_bytes // 6)


def test_many_small_holders_share_the_limit(cluster):
    load_database(cluster, 0)
    follower = cluster.start_follower(memory_cache="512MiB", client_buffer_limit="128MiB")
    # Each pipeline waits, with prefetched pages and then an incomplete request.
    gets = (encode_command(["ROW.GET", "small", index * 100, *UNREACHABLE]) for index in range(100))
    requests = b"".join(gets) + encode_command(["ECHO", bytes(MIB)])[:240_000]
    with expect_bounded_memory_and_service(follower):
        for _ in range(800):
            with suppress(OSError):
                follower.connect().socket.sendall(requests)
        wait_until(lambda: follower.get_info()["clients_evicted_total"] > 0, "the node closes stalled connections")
        assert follower.get_info()["client_buffer_bytes"] <= 128 * MIB


@pytest.mark.page_store
def test_large_reads_are_served_in_turn(cluster):
    row_count = 32
    load_database(cluster, row_count)
    follower = cluster.start_follower(memory_cache="512MiB")
    values = [make_large_value(index) for index in range(row_count)]
    clients = [follower.connect() for _ in range(128)]

    def receive_row(index):
        time.sleep(1)
        return clients[index].receive()[2] == values[index % row_count]

    with expect_bounded_memory_and_service(follower), ThreadPoolExecutor(len(clients)) as executor:
        for index, client in enumerate(clients):
            client.send("ROW.GET", "large", f"{index % row_count:03}", "AFTER", 0)
        assert all(executor.map(receive_row, range(len(clients))))
    assert follower.get_info()["clients_evicted_total"] == 0


def send_pipelines_at_once(node, connection_count, command, depth=3):
    """Each connection sends all its requests before it receives. Yields the replies."""
    clients = [node.connect() for _ in range(connection_count)]
    requests = encode_command(command) * depth
    barrier = threading.Barrier(connection_count)

    def run_pipeline(client):
        barrier.wait()
        client.socket.sendall(requests)
        return [client.receive() for _ in range(depth)]

    with ThreadPoolExecutor(connection_count) as executor:
        for replies in executor.map(run_pipeline, clients):
            yield from replies


@pytest.mark.page_store
def test_pipelined_large_writes_do_not_wait_for_each_other(cluster):
    primary = cluster.start_primary(memory_cache="1GiB", write_timeout="60s")
    primary.connect().write("TABLE.CREATE", "scratch")
    replies = send_pipelines_at_once(primary, 300, ["ROW.PUT", "scratch", "key", bytes(MIB)])
    assert [reply for reply in replies if get_error_code(reply)] == []
    assert primary.get_info()["clients_evicted_total"] == 0


@pytest.mark.page_store
def test_pipelined_large_reads_do_not_wait_for_each_other(cluster):
    primary = cluster.start_primary(memory_cache="1GiB")
    value, absent_key_count = make_large_value(0)[:400_000], 256
    with primary.connect() as writer:
        writer.write("TABLE.CREATE", "large")
        writer.write("ROW.PUT", "large", "key", value)
    command = ["ROW.MGET", 1 + absent_key_count, "large", "key", *["large", bytes(4096)] * absent_key_count, "AFTER", 0]
    for reply in send_pipelines_at_once(primary, 300, command):
        assert get_error_code(reply) is None
        assert reply[2] == [value, *[None] * absent_key_count]
    assert primary.get_info()["clients_evicted_total"] == 0


@pytest.mark.page_store
def test_primary_keeps_its_overlay_within_the_memory_of_a_small_follower(cluster):
    """The checkpoints stall, and the primary's own overlay limit is 1 GiB."""
    primary = cluster.start_primary(memory_cache="4GiB", write_timeout="2s")
    follower = cluster.start_follower(memory_cache="128MiB")
    writer = primary.connect()
    wait_until(lambda: get_error_code(writer.call("TABLE.CREATE", "images")) == "EXISTS", "the table exists")
    wait_until(lambda: primary.has_info(connected_followers=1), "the follower has subscribed")
    cluster.page_store.set_faults({"fault": "stall", "methods": ["PUT"], "key_contains": "checkpoints/"})
    value = random.Random(0).randbytes(4 * MIB)
    replies = (writer.call("ROW.PUT", "images", index, value) for index in range(100))
    assert "UNAVAILABLE" in map(get_error_code, replies)
    follower.connect().read_latest("TABLE.LIST")
    assert follower.get_peak_resident_bytes() <= (128 + 256) * MIB
    follower.stop()
    wait_until(lambda: isinstance(writer.call("ROW.PUT", "images", "last", value), int), "the limit has risen again")


@pytest.mark.page_store
def test_conditions_on_large_rows_are_read_in_rounds(cluster):
    row_count = 48
    primary = load_database(cluster, row_count)
    client = primary.connect()
    keys = [f"{index:03}" for index in range(row_count)]
    with expect_bounded_memory_and_service(primary):
        wrong = [["ROW.CAS", "large", key, "EXPECT", "wrong", "DEL"] for key in keys]
        assert get_error_code(client.call_transaction(*wrong)) == "CONFLICT"
        # These keys are in the key ranges of the large rows' pages.
        absent = [["ROW.CAS", "large", key + "x", "ABSENT", "PUT", "new"] for key in keys]
        assert get_error_code(client.call_transaction(*absent, wrong[-1])) == "CONFLICT"
        assert get_error_code(client.call_transaction(*absent)) is None
    assert client.read_latest("ROW.GET", "large", keys[-1] + "x") == b"new"


@pytest.mark.page_store
@pytest.mark.parametrize("role", ["follower", "primary"])
def test_hostile_mix_of_every_command(cluster, pytestconfig, role):
    large_row_count = 32  # They fill the cache.
    node = load_database(cluster, large_row_count)
    if role == "follower":
        node = cluster.start_follower(memory_cache="512MiB")
    requests = build_hostile_requests("", large_row_count, node.get_info()["applied_position"])
    with node.connect() as client:
        command_names = client.call("COMMAND", "LIST")
        process_id = client.get_info()["process_id"]
    sent_names = {re.match(rb"(\*\d+\s+\$\d+\s+)?(\S*)", request[:100])[2] for request in requests}
    assert [name for name in command_names if name.upper() not in sent_names] == []

    bound_bytes = PRIMARY_BOUND_BYTES if role == "primary" else BOUND_BYTES
    # An allocation beyond the cap fails, which ends the node. It counts address space, not all of which is resident.
    resource.prlimit(
        process_id, resource.RLIMIT_DATA, (read_memory_status(process_id, "VmData") + 3 * bound_bytes,) * 2
    )
    seed, thread_count = pytestconfig.getoption("--seed"), 48
    deadline = time.monotonic() + (120 if pytestconfig.getoption("--long") else 15)
    with expect_bounded_memory_and_service(node, bound_bytes), ThreadPoolExecutor(thread_count) as executor:
        generators = [random.Random(f"{seed}/{index}") for index in range(thread_count)]
        list(executor.map(lambda each: run_hostile_connections(node.port, requests, each, deadline), generators))
    wait_until_released(node)
    assert node.connect().read_latest("ROW.GET", "large", "001") == make_large_value(1)
