"""One tenant sends every command at its limits. Each process stays within its documented memory, and another tenant's
small reads and writes never fail. With --long it also runs on ten times the data, and with the default memory."""

import random
import re
import resource
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness.client import WAIT
from harness.default_cluster import use_default_options_and_history
from harness.hostile import MAX_VALUE_BYTES, SMALL_ROW_COUNT, build_hostile_requests, run_hostile_connections
from harness.load import MIB, load_rows
from harness.router import start_router
from harness.waiting import wait_until

pytestmark = [pytest.mark.page_store, pytest.mark.heavy]

CONNECTION_COUNT = 48
# The string commands use a table of this tenant too.
SMALL_TABLE, LARGE_TABLE, SCRATCH_TABLE = "redis:small", "redis:large", "redis:scratch"
QUIET_TABLE = "quiet:orders"
CLIENT_BUFFER_BYTES = 256 * MIB
# docs/router.md#memory, for one thread.
ROUTER_BOUND_BYTES = 2 * CLIENT_BUFFER_BYTES + 3 * 64 * MIB + CONNECTION_COUNT * 4 * MIB


def get_node_bound_bytes(memory_cache_bytes, is_primary):
    """See docs/caching.md#memory-limit."""
    return memory_cache_bytes + 256 * MIB + CLIENT_BUFFER_BYTES + (512 * MIB if is_primary else 0)


def make_large_value(index):
    return random.Random(index).randbytes(MIB) * (MAX_VALUE_BYTES // MIB)


def make_small_value(index):
    return random.Random(index).randbytes(200)


def load_database(primary, large_row_count):
    """Returns the last position. The primary has then cached none of the rows."""
    with primary.connect() as writer:
        writer.write("TABLE.CREATE", SMALL_TABLE, LARGE_TABLE, SCRATCH_TABLE, QUIET_TABLE)
        for table in (SMALL_TABLE, QUIET_TABLE):
            load_rows(writer, table, [(index, make_small_value(index)) for index in range(SMALL_ROW_COUNT)])
        for index in range(large_row_count):
            position = load_rows(writer, LARGE_TABLE, [(f"{index:03}", make_large_value(index))])
    primary.wait_for_checkpoint(position)
    primary.restart()
    primary.wait_until_primary()
    return position


def repeat_small_request(server, is_write, is_finished):
    """Returns the latencies in seconds."""
    generator, latencies_s = random.Random(0), []
    with server.connect() as client:
        while not latencies_s or not is_finished.wait(0.005):
            index, start_time = generator.randrange(SMALL_ROW_COUNT), time.monotonic()
            if is_write:
                client.write("ROW.PUT", QUIET_TABLE, index, make_small_value(index))
            else:
                assert client.read("ROW.GET", QUIET_TABLE, index, "AFTER", 0, *WAIT).result == make_small_value(index)
            latencies_s.append(time.monotonic() - start_time)
    return latencies_s


def limit_address_space(process, bound_bytes):
    """An allocation beyond the limit fails, which ends the process. Not all of its address space is resident."""
    mapped_kib = int(re.findall(r"VmData:\s*(\d+)", Path(f"/proc/{process.popen.pid}/status").read_text())[0])
    resource.prlimit(process.popen.pid, resource.RLIMIT_DATA, (mapped_kib * 1024 + 3 * bound_bytes,) * 2)


@pytest.mark.parametrize("role", ["primary", "follower", "router"])
@pytest.mark.parametrize(("memory_cache_mib", "large_row_count"), [(512, 32), (512, 320), (1024, 64)])
def test_every_command_at_its_limits(cluster, pytestconfig, role, memory_cache_mib, large_row_count):
    is_long = pytestconfig.getoption("--long")
    if large_row_count > 32 and not is_long:
        pytest.skip("needs --long")
    use_default_options_and_history(cluster)
    cluster.default_node_options |= {"memory_cache": memory_cache_mib * MIB}
    primary = cluster.start_primary(**({} if is_long else {"write_timeout": "60s"}))
    requests = build_hostile_requests("redis:", large_row_count, load_database(primary, large_row_count))
    bounds = {primary: get_node_bound_bytes(memory_cache_mib * MIB, is_primary=True)}
    server = primary
    if role != "primary":
        server = cluster.start_follower()
        bounds[server] = get_node_bound_bytes(memory_cache_mib * MIB, is_primary=False)
    if role == "router":
        server = start_router(cluster)
        bounds[server] = ROUTER_BOUND_BYTES
    with primary.connect() as client:
        command_names = client.call("COMMAND", "LIST")
    sent_names = {re.match(rb"(\*\d+\s+\$\d+\s+)?(\S*)", request[:100])[2] for request in requests}
    assert [name for name in command_names if name.upper() not in sent_names] == []
    for process, bound_bytes in bounds.items():
        limit_address_space(process, bound_bytes)

    # A follower also has to apply the largest writes, so some connections go to its primary.
    write_server = primary if role == "follower" else server
    ports = [server.port] * CONNECTION_COUNT + [primary.port] * (8 if role == "follower" else 0)
    seed, is_finished = pytestconfig.getoption("--seed"), threading.Event()
    deadline = time.monotonic() + (60 if is_long else 12)
    with ThreadPoolExecutor(len(ports) + 2) as executor:
        reads = executor.submit(repeat_small_request, server, False, is_finished)
        writes = executor.submit(repeat_small_request, write_server, True, is_finished)
        try:
            connections = [
                executor.submit(run_hostile_connections, port, requests, random.Random(f"{seed}/{index}"), deadline)
                for index, port in enumerate(ports)
            ]
            for connection in connections:
                connection.result()
        finally:
            is_finished.set()
    peaks = {process: process.get_peak_resident_bytes() for process in bounds}
    print({str(process): f"{peaks[process] // MIB} of {bounds[process] // MIB} MiB" for process in bounds})
    for name, latencies_s in [("reads", sorted(reads.result())), ("writes", sorted(writes.result()))]:
        p99_s = latencies_s[len(latencies_s) * 99 // 100]
        print(f"{len(latencies_s)} {name}: p99 {1000 * p99_s:.1f} ms, maximum {1000 * latencies_s[-1]:.1f} ms")
    assert [str(process) for process in bounds if peaks[process] > bounds[process]] == []
    wait_until(lambda: server.has_info(connected_clients=1, client_buffer_bytes=0), "all clients are released")
    assert server.connect().read_latest("ROW.GET", LARGE_TABLE, "001") == make_large_value(1)
