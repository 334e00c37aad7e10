"""Sends the same seeded string commands to fstore and to Valkey, and compares the replies."""

import random
import time
from contextlib import closing

import pytest

from harness.client import Client, ErrorReply
from harness.ports import LOOPBACK, is_listening
from harness.process import Process
from harness.requirements import require_program
from harness.router import start_router
from harness.waiting import wait_until

KEYS = [b"a", b"b", b"counter", b"", b"user:1", b"user:22", b"us*r", b"[x]", b"\x00\r\n\\"]
INTEGERS = [0, 1, -1, 7, -40, 2**63 - 1, -(2**63), 2**63 - 2]
NON_INTEGERS = ["", "x", "007", "-0", "+1", " 1", "1.5", 2**63]
PATTERN_PARTS = ["*", "*", "?", "user", "us", ":", "a", "r", "1", "[a-c]", "[^u]", "[2-1]", "\\*", "\\[", "[", "\\"]
# The deadlines of a run are at least this far apart, so that no reply depends on when a command executes.
DEADLINE_INTERVAL_S = 1000


class CommandGenerator:
    def __init__(self, seed):
        self.random = random.Random(seed)
        self._durations_s = [DEADLINE_INTERVAL_S * factor for factor in self.random.sample(range(1, 100_000), 50_000)]
        self._start_time_s = int(time.time())

    def choose(self, *choices):
        return self.random.choice(choices)

    def generate_integer(self):
        return self.choose(*INTEGERS, *INTEGERS, *NON_INTEGERS)

    def generate_value(self):
        return self.choose(self.generate_integer(), 5, self.random.randbytes(self.choose(1, 30, 3000)))

    def generate_keys(self):
        return self.random.choices(KEYS, k=self.random.randint(1, 4))

    def generate_pattern(self):
        # Valkey matches the empty key only with the pattern "*", not with "**".
        return "".join(self.random.choices(PATTERN_PARTS, k=self.random.randint(0, 4))).replace("**", "*?")

    def generate_time(self, unit):
        """`unit` is EX, PX, EXAT or PXAT."""
        if self.random.random() < 0.25:
            # Both 1 and the limits of int64 are safe: the first is in the past, and the others overflow.
            return self.choose(
                0, -1, "x", -(2**63), 1 if unit.endswith("AT") else -5, 2**63 - 1 if unit != "PXAT" else 0
            )
        seconds = self._durations_s.pop() + (self._start_time_s if unit.endswith("AT") else 0)
        return seconds * (1000 if unit.startswith("P") else 1)

    def generate_options(self, *names):
        options = []
        for name in self.random.choices(names, k=self.choose(0, 1, 1, 1, 2, 2, 3)):
            options.append(self.choose(name, name.lower()))
            if name in ("EX", "PX", "EXAT", "PXAT") and self.random.random() < 0.98:
                options.append(self.generate_time(name))
        return options if self.random.random() < 0.98 else [*options, "UNKNOWN"]

    def generate_expiry_command(self, key):
        units = ("EX", "PX", "EXAT", "PXAT")
        name, unit = self.choose(*zip(("EXPIRE", "PEXPIRE", "EXPIREAT", "PEXPIREAT"), units, strict=True))
        return self.choose(
            [self.choose("TTL", "PTTL"), key],
            [self.choose("TTL", "PTTL", "PERSIST"), key],
            ["SET", key, self.generate_value(), *self.generate_options("NX", "XX", "GET", "KEEPTTL", *units)],
            self.choose(["SETEX", key, self.generate_time("EX"), 1], ["PSETEX", key, self.generate_time("PX"), "v"]),
            ["GETEX", key, *self.generate_options("PERSIST", *units)],
            [name, key, self.generate_time(unit), *self.generate_options("NX", "XX", "GT", "LT")],
        )

    def generate_keyed_command(self):
        key = self.choose(*KEYS)
        if self.random.random() < 0.5:
            return self.generate_expiry_command(key)
        pairs = [argument for key in self.generate_keys() for argument in (key, self.generate_value())]
        command = self.choose(
            [self.choose("GET", "STRLEN", "TYPE", "get"), key],
            [self.choose("MGET", "EXISTS"), *self.generate_keys()],
            ["SET", key, self.generate_value(), *self.generate_options("NX", "XX", "GET")],
            [self.choose("SETNX", "GETSET"), key, self.generate_value()],
            ["MSET", *pairs],
            self.choose(["GETDEL", key], [self.choose("DEL", "UNLINK"), *self.generate_keys()]),
            self.choose(
                [self.choose("INCR", "DECR"), key], [self.choose("INCRBY", "DECRBY"), key, self.generate_integer()]
            ),
        )
        if self.random.random() < 0.02:
            return ["FLUSHDB", *self.generate_options("SYNC", "ASYNC")]
        return command[:-1] if self.random.random() < 0.02 else command

    def generate_commands(self):
        """Returns one command, or those of a transaction."""
        draw = self.random.random()
        if draw < 0.15:
            commands = [self.generate_keyed_command() for _ in range(self.random.randint(0, 8))]
            return [["MULTI"], *commands, [self.choose("EXEC", "EXEC", "EXEC", "DISCARD")]]
        if draw > 0.3:
            return [self.generate_keyed_command()]
        scan_options = [
            *self.choose([], ["MATCH", self.generate_pattern()]),
            *self.choose([], [], ["TYPE", self.choose("string", "STRING", "hash", "unknown")]),
            *self.choose(*[["COUNT", 1000]] * 8, ["COUNT", 0], ["COUNT", "x"], ["COUNT"]),
        ]
        return [
            self.choose(
                ["DBSIZE"],
                ["KEYS", self.generate_pattern()],
                ["SCAN", self.choose(*[0] * 9, "x"), *scan_options],
                ["SELECT", self.choose(0, 0, 0, 1, 15, 16, -1, "x")],
            )
        ]


def normalize_reply(command, reply):
    name = command[0].upper()
    if name in ("TTL", "PTTL") and isinstance(reply, int) and reply >= 0:
        return ("intervals", round(reply / DEADLINE_INTERVAL_S / (1000 if name == "PTTL" else 1)))
    if isinstance(reply, ErrorReply):
        return reply
    return sorted(reply) if name == "KEYS" else [reply[0], sorted(reply[1])] if name == "SCAN" else reply


def normalize_replies(commands, replies):
    """Returns a pair of a command and its reply for each command, and for each one that an EXEC has executed."""
    pairs, queued_commands = [], []
    for command, reply in zip(commands, replies, strict=True):
        if command == ["EXEC"] and isinstance(reply, list):
            pairs += normalize_replies(queued_commands, reply)
        else:
            pairs.append((command, normalize_reply(command, reply)))
        queued_commands = [*queued_commands, command] if reply == "QUEUED" else []
    return pairs


@pytest.fixture
def valkey(cluster):
    require_program("valkey-server")
    port = cluster.reserve_ports()
    arguments = ["valkey-server", "--bind", LOOPBACK, "--port", port, "--save", "", "--dir", cluster.directory]
    with closing(Process(arguments, cluster.directory / "valkey.log")):
        wait_until(lambda: is_listening(port), "Valkey listens")
        with Client(port) as client:
            yield client


@pytest.mark.parametrize(("target", "protocol"), [("primary", 2), ("primary", 3), ("router", 2), ("router", 3)])
def test_replies_equal_those_of_valkey(cluster, valkey, pytestconfig, target, protocol):
    server = cluster.start_primary()
    if target == "router":
        cluster.start_follower()
        cluster.start_follower()
        server = start_router(cluster)
    generator = CommandGenerator(f"{pytestconfig.getoption('--seed')} {target} {protocol}")
    client = server.connect()
    for connection in (client, valkey):
        assert not isinstance(connection.call("HELLO", protocol), ErrorReply)
    for _ in range(100):
        commands = [command for _ in range(generator.choose(1, 3, 30)) for command in generator.generate_commands()]
        expected = normalize_replies(commands, valkey.call_pipelined(commands))
        actual = normalize_replies(commands, client.call_pipelined(commands))
        for actual_pair, expected_pair in zip(actual, expected, strict=True):
            assert actual_pair == expected_pair
