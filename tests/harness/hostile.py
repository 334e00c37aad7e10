"""Requests of every kind at their limits, and connections that mistreat their replies."""

import random
import socket
import struct
import time
from collections.abc import Sequence
from contextlib import suppress
from typing import Any

from harness.client import Argument, encode_command
from harness.load import MIB

Arguments = Sequence[Argument]

MAX_VALUE_BYTES = 16 * MIB
UNREACHABLE: Arguments = ("AFTER", 999_999_999_999, "WAIT", 3_600_000)
SMALL_ROW_COUNT = 20_000


def encode_repeated_arguments(head: Arguments, repeated: Arguments, repeat_count: int, tail: Arguments = ()) -> bytes:
    def encode_arguments(arguments: Arguments) -> bytes:
        return encode_command(arguments).partition(b"\r\n")[2]

    header = b"*%d\r\n" % (len(head) + len(repeated) * repeat_count + len(tail))
    return header + encode_arguments(head) + encode_arguments(repeated) * repeat_count + encode_arguments(tail)


def build_hostile_requests(prefix: str, large_row_count: int, end_position: int) -> list[bytes]:
    """Returns byte strings that are at or just past the stated limits. The names of all tables start with `prefix`."""
    small_table, large_table, scratch_table = (prefix + name for name in ("small", "large", "scratch"))
    inline_deletion = f"ROW.DEL {scratch_table} k\r\n".encode()
    value, key, name = bytes(MAX_VALUE_BYTES), bytes(4096), prefix.ljust(255, "n")
    large_keys = [f"{index:03}" for index in range(large_row_count)]
    large_rows = [part for large_key in large_keys for part in (large_table, large_key)]
    max_pair_count = (1 << 21) - 4
    commands: list[Any] = [
        ["ROW.GET", small_table, key, *UNREACHABLE],
        ["ROW.GET", small_table, 1, "MAXSTALE", 0, "WAIT", 2**64 - 1],
        ["ROW.MGET", 3, *large_rows[:6], "LATEST"],
        ["ROW.MGET", large_row_count, *large_rows],
        ["ROW.SCAN", large_table, "LIMIT", 3, "REV"],
        ["ROW.SCAN", large_table, "LIMIT", 100_000],
        ["ROW.SCAN", small_table, "FROM", key, "LIMIT", 100_000],
        ["TABLE.LIST", "LIMIT", 100_000],
        ["ROW.PUT", scratch_table, key, value],
        ["ROW.PUT", scratch_table, "a", value, "b", value, "c", value, "d", value[:-1000]],
        ["ROW.PUT", scratch_table, "a", value + b"x"],
        ["ROW.CAS", large_table, large_keys[0], "EXPECT", value, "PUT", value],
        ["TABLE.CREATE", name, *(f"{name[:250]}{index}" for index in range(2000))],
        ["TABLE.DROP", *(f"{name[:250]}{index}" for index in range(2000))],
        ["ROW.INCRBY", large_table, large_keys[0], 1],
        ["ROW.COUNT", large_table],
        ["ROW.PUTEX", scratch_table, 1, key, value],
        ["ROW.EXPIRE", large_table, large_keys[0], "NEVER"],
        ["ROW.TTL", large_table, large_keys[0]],
        ["TABLE.RENAME", name, prefix + "renamed"],
        ["TABLE.TRUNCATE", scratch_table],
        ["IMPORT.COMMIT", 1, value * 3],
        *([command, "a", value] for command in ("SET", "SETNX", "GETSET", "MSET")),
        *([command, *["a"] * 5] for command in ("MGET", "EXISTS", "UNLINK")),
        ["SCAN", 1, "MATCH", value],
        ["MSET", *(field for index in range(500) for field in (f"{index:a<4096}", "v"))],
        ["KEYS", "*" + "a" * 254 + "b"],
        ["SCAN", 0, "MATCH", f"[{'b' * 8000}]", "COUNT", 10_000],
        *(
            ["LOG.READ", end_position * index // 8, "PREFIX", feed_prefix, "LIMIT", 100_000]
            for index in range(8)
            for feed_prefix in (prefix, scratch_table)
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
    conditions = b"".join(encode_command(["ROW.CAS", large_table, key + "x", "ABSENT", "DEL"]) for key in large_keys)
    return [
        *(encode_command(command) for command in commands),
        *(command + b"\r\n" for command in short_commands.split(b",")),
        *(encode_command(["ROW.GET", large_table, large_key]) * 4 for large_key in large_keys),
        b"".join(encode_command(["ROW.GET", small_table, index]) for index in range(SMALL_ROW_COUNT)) * 20,
        encode_repeated_arguments(["ROW.MGET", max_pair_count], [small_table, ""], max_pair_count, UNREACHABLE),
        encode_repeated_arguments(["ROW.MGET", 15_000], [small_table, key], 15_000, UNREACHABLE),
        encode_repeated_arguments(["ROW.MGET", 300_000], [small_table, 1], 300_000),
        encode_repeated_arguments(["ROW.DEL", name], ["k"], 1 << 20),
        encode_repeated_arguments(["ROW.DEL", scratch_table], ["k"], (1 << 20) + 1),
        encode_repeated_arguments(["INFO"], [""], (1 << 22) - 1),
        encode_repeated_arguments(["CONFIG", "GET"], [""], 1 << 22),
        encode_repeated_arguments(["ECHO"], [value], 5),
        b"MULTI\r\n" + encode_command(["ROW.PUT", scratch_table, "a", value[:-100]]) * 4,
        b"MULTI\r\n" + inline_deletion * (1 << 20) + b"EXEC\r\n",
        b"MULTI\r\n" + conditions + b"EXEC\r\n",
        conditions * 20,
        encode_command(["SET", "a", value]) + b"SET a b NX GET\r\nGETEX a EX 99\r\n" * 500,
        (inline_deletion + b"COMMAND DOCS\r\n") * 10_000,
        b"PING\r\n" * (11 * MIB),
        b"ECHO" + b" a" * 32_000 + b"\r\n",
        b"x" * 70_000,
    ]


def run_hostile_connections(port: int, requests: list[bytes], generator: random.Random, deadline: float) -> None:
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
