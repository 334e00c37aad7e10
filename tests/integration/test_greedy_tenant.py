"""One tenant sends every command at its limits. Each process stays within its documented memory, and another tenant's
small reads and writes never fail. With --long it also runs on ten times the data, and with the default memory."""

import random
import re
import resource
import socket
import struct
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import pytest

from harness.client import WAIT, encode_command
from harness.default_cluster import use_default_options_and_history
from harness.load import MIB, load_rows
from harness.router import start_router
from harness.waiting import wait_until

pytestmark = [pytest.mark.page_store, pytest.mark.heavy]

MAX_VALUE_BYTES = 16 * MIB
UNREACHABLE = ("AFTER", 999_999_999_999, "WAIT", 3_600_000)
SMALL_ROW_COUNT = 20_000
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


def encode_repeated_arguments(head, repeated, repeat_count, tail=()):
    def encode_arguments(arguments):
        return encode_command(arguments).partition(b"\r\n")[2]

    header = b"*%d\r\n" % (len(head) + len(repeated) * repeat_count + len(tail))
    return header + encode_arguments(head) + encode_arguments(repeated) * repeat_count + encode_arguments(tail)


def build_hostile_requests(large_row_count, end_position):
    """Returns byte strings that are at or just past the stated limits."""
    value, key, name = bytes(MAX_VALUE_BYTES), bytes(4096), "redis:".ljust(255, "n")
    large_keys = [f"{index:03}" for index in range(large_row_count)]
    large_rows = [part for large_key in large_keys for part in (LARGE_TABLE, large_key)]
    max_pair_count = (1 << 21) - 4
    commands = [
        ["ROW.GET", SMALL_TABLE, key, *UNREACHABLE],
        ["ROW.GET", SMALL_TABLE, 1, "MAXSTALE", 0, "WAIT", 2**64 - 1],
        ["ROW.MGET", 3, *large_rows[:6], "LATEST"],
        ["ROW.MGET", large_row_count, *large_rows],
        ["ROW.SCAN", LARGE_TABLE, "LIMIT", 3, "REV"],
        ["ROW.SCAN", LARGE_TABLE, "LIMIT", 100_000],
        ["ROW.SCAN", SMALL_TABLE, "FROM", key, "LIMIT", 100_000],
        ["TABLE.LIST", "LIMIT", 100_000],
        ["ROW.PUT", SCRATCH_TABLE, key, value],
        ["ROW.PUT", SCRATCH_TABLE, "a", value, "b", value, "c", value, "d", value[:-1000]],
        ["ROW.PUT", SCRATCH_TABLE, "a", value + b"x"],
        ["ROW.CAS", LARGE_TABLE, large_keys[0], "EXPECT", value, "PUT", value],
        ["TABLE.CREATE", name, *(f"{name[:250]}{index}" for index in range(2000))],
        ["TABLE.DROP", *(f"{name[:250]}{index}" for index in range(2000))],
        ["ROW.INCRBY", LARGE_TABLE, large_keys[0], 1],
        ["ROW.COUNT", LARGE_TABLE],
        ["ROW.PUTEX", SCRATCH_TABLE, 1, key, value],
        ["ROW.EXPIRE", LARGE_TABLE, large_keys[0], "NEVER"],
        ["ROW.TTL", LARGE_TABLE, large_keys[0]],
        ["TABLE.RENAME", name, "redis:renamed"],
        ["TABLE.TRUNCATE", SCRATCH_TABLE],
        ["IMPORT.COMMIT", 1, value * 3],
        *([command, "a", value] for command in ("SET", "SETNX", "GETSET", "MSET")),
        *([command, *["a"] * 5] for command in ("MGET", "EXISTS", "UNLINK")),
        ["SCAN", 1, "MATCH", value],
        ["MSET", *(field for index in range(500) for field in (f"{index:a<4096}", "v"))],
        ["KEYS", "*" + "a" * 254 + "b"],
        ["SCAN", 0, "MATCH", f"[{'b' * 8000}]", "COUNT", 10_000],
        *(
            ["LOG.READ", end_position * index // 8, "PREFIX", prefix, "LIMIT", 100_000]
            for index in range(8)
            for prefix in ("redis:", SCRATCH_TABLE)
        ),
        *([command, value * 3] for command in ("ECHO", "PING", "AUTH", "SELECT", "UNKNOWN", "IDENTIFY")),
        ["HELLO", 3, "AUTH", value, value],
        ["CLIENT", "SETNAME", value],
        ["SENTINEL", "MASTER", value],
        *([command, *(f"{index:*>64}" for index in range(32))] for command in ("SUBSCRIBE", "PSUBSCRIBE")),
        *([command, value] for command in ("UNSUBSCRIBE", "PUNSUBSCRIBE")),
        ["COMMAND", "DOCS", *["ROW.GET"] * 1000],
    ]
    short_commands = b"IMPORT.BEGIN LEASE 1,IMPORT.RENEW 1,IMPORT.ABORT 1,EXPORT.BEGIN LEASE 1,EXPORT.RENEW 1,"
    short_commands += b"EXPORT.END 1,SNAPSHOT.BEGIN,SNAPSHOT.END,MULTI,EXEC,DISCARD,PROMOTE,REPLICATE,QUIT,HELLO 3,"
    short_commands += b"LINK 0 0 0,STRING.CALL 0 0 GET a,STRLEN a,TYPE a,KEYS *,DBSIZE,FLUSHDB,GETDEL a,"
    short_commands += b"GETEX a,INCRBY a 1,DECRBY a 1,PSETEX b 1 v,PTTL a,PERSIST a,PEXPIREAT a 1,"
    short_commands += b"GET a,DEL a,TTL a,INCR a,DECR a,SETEX b 1 v,EXPIRE a 99,PEXPIRE a 99000,EXPIREAT b 1,"
    short_commands += b"ROLE,TOPOLOGY,SLOWLOG GET -1,CLIENT LIST,PURGE REWRITE 1 1,LOG.WAIT 1,LOG.READ 0 WAIT 0"
    conditions = b"".join(encode_command(["ROW.CAS", LARGE_TABLE, key + "x", "ABSENT", "DEL"]) for key in large_keys)
    return [
        *(encode_command(command) for command in commands),
        *(command + b"\r\n" for command in short_commands.split(b",")),
        *(encode_command(["ROW.GET", LARGE_TABLE, large_key]) * 4 for large_key in large_keys),
        b"".join(encode_command(["ROW.GET", SMALL_TABLE, index]) for index in range(SMALL_ROW_COUNT)) * 20,
        encode_repeated_arguments(["ROW.MGET", max_pair_count], [SMALL_TABLE, ""], max_pair_count, UNREACHABLE),
        encode_repeated_arguments(["ROW.MGET", 15_000], [SMALL_TABLE, key], 15_000, UNREACHABLE),
        encode_repeated_arguments(["ROW.MGET", 300_000], [SMALL_TABLE, 1], 300_000),
        encode_repeated_arguments(["ROW.DEL", name], ["k"], 1 << 20),
        encode_repeated_arguments(["ROW.DEL", SCRATCH_TABLE], ["k"], (1 << 20) + 1),
        encode_repeated_arguments(["INFO"], [""], (1 << 22) - 1),
        encode_repeated_arguments(["CONFIG", "GET"], [""], 1 << 22),
        encode_repeated_arguments(["ECHO"], [value], 5),
        b"MULTI\r\n" + encode_command(["ROW.PUT", SCRATCH_TABLE, "a", value[:-100]]) * 4,
        b"MULTI\r\n" + b"ROW.DEL redis:scratch k\r\n" * (1 << 20) + b"EXEC\r\n",
        b"MULTI\r\n" + conditions + b"EXEC\r\n",
        conditions * 20,
        encode_command(["SET", "a", value]) + b"SET a b NX GET\r\nGETEX a EX 99\r\n" * 500,
        b"ROW.DEL redis:scratch k\r\nCOMMAND DOCS\r\n" * 10_000,
        b"PING\r\n" * (11 * MIB),
        b"ECHO" + b" a" * 32_000 + b"\r\n",
        b"x" * 70_000,
    ]


def run_hostile_connections(port, requests, generator, deadline):
    """Sends some of `requests` on each connection, and then reads fast or slowly, stalls, shuts down or resets it."""
    while time.monotonic() < deadline:
        with socket.create_connection(("127.0.0.1", port)) as connection, suppress(OSError):
            connection.settimeout(generator.choice([0.2, 1, 3]))
            for request in generator.choices(requests, k=generator.randint(1, 4)):
                is_truncated = generator.random() < 0.1
                connection.sendall(memoryview(request)[: generator.randrange(len(request)) if is_truncated else None])
            ending = generator.choice(["read", "shutdown", "trickle", "stall", "reset"])
            if ending == "shutdown":
                connection.shutdown(socket.SHUT_WR)
            if ending == "stall":
                time.sleep(generator.uniform(0, 2))
            if ending == "reset":
                connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            while ending not in ("stall", "reset") and time.monotonic() < deadline and connection.recv(MIB // 4):
                time.sleep(0.1 if ending == "trickle" else 0)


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
    requests = build_hostile_requests(large_row_count, load_database(primary, large_row_count))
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
