"""Clients of string commands, expiring rows and the change feed. Their record is checked in string_checker.py."""

import itertools
import pickle
import time
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from random import Random

from audit.clients import THINK_TIME_S, Environment, Task
from audit.history import CONNECTION_LOST, Recorder
from audit.string_checker import KEYS, TABLE, FeedReply, StringOperation
from harness.client import Argument, Client, ErrorReply

STAGED_TABLE = b"redis:staged"
FEED_OPTIONS = ("PREFIX", "redis:")
SESSION_COUNT = 6
CONSUMER_COUNT = 2
DURATIONS_MS = [None, 1, 20, 100, 400, 3000]


def get_wall_time_ms() -> float:
    return time.time() * 1000


class StringClient:
    """Reconnects to a random node or router after an error, and now and then."""

    def __init__(self, environment: Environment, name: str) -> None:
        self._environment = environment
        self._name = name
        self._random = Random(f"{environment.seed}/{name}")
        self._values = (f"{name}/{index}".encode() for index in itertools.count())
        self._entries: list[StringOperation | FeedReply] = []
        self._cursor = 0

    def run_connections(self, run_step: Callable[["StringClient", Client], bool]) -> None:
        environment = self._environment
        while environment.is_running():
            port = self._random.choice(environment.ports + environment.router_ports)
            with suppress(OSError), environment.access.connect_client(port) as client:
                while run_step(self, client) and environment.is_running() and self._random.random() > 0.03:
                    time.sleep(THINK_TIME_S)
            time.sleep(THINK_TIME_S)
        (environment.tools.directory / f"strings-{self._name}.pickle").write_bytes(pickle.dumps(self._entries))

    def read_feed(self, client: Client) -> bool:
        reply = client.call("LOG.READ", self._cursor, *FEED_OPTIONS, "LIMIT", self._random.choice([1, 5, 1000]))
        if isinstance(reply, ErrorReply):
            self._entries.append(FeedReply(self._cursor, get_wall_time_ms(), reply.code))
            return False
        self._entries.append(FeedReply(self._cursor, get_wall_time_ms(), "OK", *reply))
        # An earlier cursor may be in the store only.
        self._cursor = reply[0] if self._random.random() > 0.02 else self._random.choice(self._list_recent_cursors())
        return True

    def _list_recent_cursors(self) -> list[int]:
        return [entry.cursor for entry in self._entries[-100:] if isinstance(entry, FeedReply)]

    def run_commands(self, client: Client) -> bool:
        operation, commands = self._make_operation()
        self._entries.append(operation)
        *_, reply = client.call_pipelined(commands)
        operation.reply_time_ms = get_wall_time_ms()
        if isinstance(reply, ErrorReply):
            operation.code = reply.code
            return False
        operation.code = "OK"
        match operation.name:
            case "GET":
                operation.values = dict.fromkeys(operation.values, reply)
            case "MGET":
                operation.values = dict(zip(KEYS, reply, strict=True))
            case "ROW.MGET":
                operation.position, operation.values = reply[0], dict(zip(KEYS, reply[2], strict=True))
            case "SETNX":
                operation.values = dict(zip(KEYS, reply[0], strict=True))
                operation.is_applied = reply[1] == "OK"
            case "GETSET":
                operation.values = dict.fromkeys(operation.values, reply)
        return True

    def _make_operation(self) -> tuple[StringOperation, list[list[Argument]]]:
        weights = {"GET": 20, "MGET": 20, "ROW.MGET": 15, "SET": 10, "GETSET": 10, "SETNX": 10, "RENAME": 1}
        name = self._random.choices(list(weights), list(weights.values()))[0]
        key, value, duration_ms = self._random.choice(KEYS), next(self._values), self._random.choice(DURATIONS_MS)
        put: list[Argument] = ["SET", key, value, "PX", duration_ms] if duration_ms else ["SET", key, value]
        rows = [part for each in KEYS for part in (TABLE, each)]
        commands: dict[str, list[list[Argument]]] = {
            "GET": [["GET", key]],
            "MGET": [["MGET", *KEYS]],
            "ROW.MGET": [["ROW.MGET", len(KEYS), *rows, "BARRIER"]],
            "SET": [put],
            "GETSET": [[*put, "GET"]],
            "SETNX": [["MULTI"], ["MGET", *KEYS], [*put, "NX"], ["EXEC"]],
            "RENAME": [
                ["MULTI"],
                ["TABLE.CREATE", STAGED_TABLE],
                ["ROW.PUT", STAGED_TABLE, key, value],
                ["TABLE.DROP", TABLE],
                ["TABLE.RENAME", STAGED_TABLE, TABLE],
                ["EXEC"],
            ],
        }
        operation = StringOperation(name, get_wall_time_ms(), code=CONNECTION_LOST)
        if name in ("GET", "GETSET"):
            operation.values = {key: None}
        if name in ("SET", "GETSET", "SETNX", "RENAME"):
            operation.key, operation.value = key, value
            operation.duration_ms = duration_ms if name != "RENAME" else None
        return operation, commands[name]


def create_string_tasks(_: Recorder, environment: Environment) -> list[Task]:
    steps = [StringClient.run_commands] * SESSION_COUNT + [StringClient.read_feed] * CONSUMER_COUNT
    return [partial(StringClient(environment, str(index)).run_connections, step) for index, step in enumerate(steps)]


def load_string_entries(environment: Environment) -> list[StringOperation | FeedReply]:
    paths = environment.tools.directory.glob("strings-*.pickle")
    return [entry for path in paths for entry in pickle.loads(path.read_bytes())]
