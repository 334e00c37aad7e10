"""Records each request with its reply, as the client saw them."""

import hashlib
import itertools
import os
import time
from collections.abc import Sequence
from dataclasses import dataclass, field, replace
from typing import Any, Literal, NamedTuple, Protocol

from audit.access import ADMINISTRATOR, Access
from harness.client import ErrorReply, encode_command

Command = tuple[Any, ...]  # Keywords are str, numbers int, and names, keys and values bytes.
Kind = Literal["read", "write", "info", "end", "auth", "import", "verify"]

MAX_KEY_BYTES = 4096
MAX_VALUE_BYTES = 16 << 20
CONNECTION_LOST = "CONNECTION_LOST"
ANY_NODE = 0  # The port of an operation whose client or tool selects the node itself.
MIN_TERM_GAP = 10_000  # Terms with writes begin more than 10 ms apart.
REJECTION_CODES = ("NOTABLE", "EXISTS", "CONFLICT")
KIND_BY_COMMAND: dict[str, Kind] = {
    **dict.fromkeys(["ROW.GET", "ROW.MGET", "ROW.SCAN", "ROW.COUNT", "TABLE.LIST", "SNAPSHOT.BEGIN", "EXPORT"], "read"),
    "SNAPSHOT.END": "end",
    "INFO": "info",
    "AUTH": "auth",
    "IMPORT": "import",
    **dict.fromkeys(["VERIFY", "CHANGES", "PURGE", "SEARCH"], "verify"),
}


class PastState(NamedTuple):
    """The state at `time`, or at `position`, which was the newest one at that time or later."""

    time: float
    position: int | None = None


@dataclass(slots=True)
class Request:
    """One command, or the commands of a transaction. `options` are a read's AFTER, MAXSTALE, LATEST and WAIT.

    IMPORT, EXPORT, RESTORE, CHANGES, PURGE and VERIFY stand for runs of the tools. SEARCH looks for purged bytes.
    """

    commands: list[Command]
    options: dict[str, int | None] = field(default_factory=dict)
    is_transaction: bool = False
    is_interactive: bool = False  # If it is the first of its pipeline, the client waits for each QUEUED.
    is_invalid: bool = False  # It exceeds a limit.
    is_forbidden: bool = False  # The connection's user lacks a right that it needs.
    past_state: PastState | None = None  # What a tool reads from the database's history.

    @property
    def kind(self) -> Kind:
        return KIND_BY_COMMAND.get(self.commands[0][0], "write")

    def get_tenants(self) -> set[bytes]:
        """Returns the tenants of the tables that the commands name."""
        tables: list[bytes] = []
        for name, *arguments in self.commands:
            if name == "ROW.MGET":
                tables += arguments[1::2]
            elif name.startswith("ROW."):
                tables += arguments[:1]
            elif name.startswith("TABLE.") and name != "TABLE.LIST":
                tables += arguments
        return {table.partition(b":")[0] for table in tables}

    def encode_commands(self) -> list[bytes]:
        if self.is_transaction:
            return [encode_command(command) for command in [("MULTI",), *self.commands, ("EXEC",)]]
        options = [part for option in self.options.items() for part in option if part is not None]
        return [encode_command([*self.commands[0], *options])]


@dataclass(slots=True)
class Operation:
    """Times are CLOCK_MONOTONIC, which all processes share. `send_time` precedes the first byte of the pipeline.

    The `result` of a committed write is the list of the values that its increments returned, or None without any.
    """

    request: Request
    group: bytes | None  # The prefix of the tables that it uses; None if the model does not cover them.
    node_port: int
    connection_id: str
    send_time: float
    reply_time: float
    code: str  # "OK", an error's first word, or CONNECTION_LOST.
    position: int | None = None
    checkpoint_id: int | None = None
    result: Any = None
    has_refused_command: bool = False  # A command of an interactive transaction got an error instead of QUEUED.

    @property
    def is_committed(self) -> bool:
        return self.request.kind == "write" and self.code == "OK"

    @property
    def is_indeterminate(self) -> bool:
        return self.request.kind == "write" and self.code in ("INDETERMINATE", CONNECTION_LOST)

    def __str__(self) -> str:
        return (
            f"{self.request.commands!r:.400} {self.request.options} on {self.connection_id} to port {self.node_port} "
            f"from {self.send_time:.3f} to {self.reply_time:.3f}: {self.code} position={self.position} "
            f"checkpoint_id={self.checkpoint_id} {self.result!r:.400}"
        )


class Recorder:
    def __init__(self) -> None:
        self.operations: list[Operation] = []
        self._connection_indices = itertools.count()
        self._interned: dict[bytes, bytes] = {}

    def allocate_connection_id(self) -> str:
        return f"{os.getpid()}-{next(self._connection_indices)}"

    def record_operation(self, operation: Operation) -> None:
        request = replace(operation.request, commands=self._compact_value(operation.request.commands))
        self.operations.append(replace(operation, request=request, result=self._compact_value(operation.result)))

    def _compact_value(self, value: Any) -> Any:
        """Shares equal strings, and replaces those too long to be a key with their digest."""
        if isinstance(value, list | tuple):
            return type(value)(map(self._compact_value, value))
        if not isinstance(value, bytes):
            return value
        if len(value) > MAX_KEY_BYTES:
            value = b"%d bytes:%b" % (len(value), hashlib.sha256(value).digest())
        return self._interned.setdefault(value, value)


class Connection:
    """A recorded connection. After a socket error `is_open` is false, and unanswered requests are CONNECTION_LOST."""

    def __init__(
        self,
        recorder: Recorder,
        access: Access,
        port: int,
        group: bytes | None,
        user: str = ADMINISTRATOR,
        protocol: int = 2,
    ) -> None:
        self.is_open = True
        self.user = user
        self._recorder = recorder
        self._port = port
        self._group = group
        self._id = recorder.allocate_connection_id()
        self._client = access.connect_client(port, user)
        if protocol == 3:
            self._client.call("HELLO", 3)

    def close(self) -> None:
        self.is_open = False
        self._client.close()

    def execute_request(self, request: Request, is_modelled: bool = True) -> Operation:
        return self.execute_pipeline([request], is_modelled)[0]

    def execute_pipeline(self, requests: Sequence[Request], is_modelled: bool = True) -> list[Operation]:
        if not self.is_open:
            raise ConnectionResetError(f"connection {self._id} is closed")
        encoded = [request.encode_commands() for request in requests]
        group = self._group if is_modelled else None
        send_time = time.monotonic()
        operations = [Operation(each, group, self._port, self._id, send_time, 0, CONNECTION_LOST) for each in requests]
        try:
            if requests[0].is_interactive:
                while len(encoded[0]) > 1:
                    self._client.socket.sendall(encoded[0].pop(0))
                    operations[0].has_refused_command |= isinstance(self._client.receive(), ErrorReply)
                # The replay orders a connection's writes by this time, and the later requests are sent with EXEC.
                send_time = time.monotonic()
                operations = [replace(operation, send_time=send_time) for operation in operations]
            self._client.socket.sendall(b"".join(itertools.chain.from_iterable(encoded)))
            for operation, commands in zip(operations, encoded, strict=True):
                replies = [self._client.receive() for _ in commands]
                operation.reply_time = time.monotonic()
                parse_reply(operation, replies[-1])
        except OSError:
            self.close()
        self._record_operations(operations)
        return operations

    def _record_operations(self, operations: list[Operation]) -> None:
        """A router that reaches no node refuses AUTH, after which `is_forbidden` refers to the wrong user."""
        user = requested_user = self.user
        for operation in operations:
            operation.reply_time = operation.reply_time or time.monotonic()
            if operation.request.kind == "auth":
                requested_user = operation.request.commands[0][1]
                user = user if operation.code == "UNAVAILABLE" else requested_user
            elif user == self.user != requested_user:
                operation.request = replace(operation.request, is_forbidden=False)
            elif user != requested_user:
                continue  # That user has no right to write, so the replay detects any effect.
            self._recorder.record_operation(operation)
        if user != self.user:
            self.close()


class Executor(Protocol):
    def execute_request(self, request: Request, is_modelled: bool = True) -> Operation: ...


def parse_reply(operation: Operation, reply: Any) -> None:
    request = operation.request
    operation.code = "OK"
    if isinstance(reply, ErrorReply):
        operation.code, operation.result = reply.code, reply.text
        operation.position = reply.position if reply.code in REJECTION_CODES else None
    elif request.kind == "read":
        operation.position, operation.checkpoint_id, operation.result = reply
    elif request.kind == "info":
        fields = dict(line.split(":", 1) for line in reply.decode().splitlines() if ":" in line)
        if "applied_position" in fields:
            operation.position, operation.checkpoint_id = int(fields["applied_position"]), int(fields["checkpoint_id"])
            operation.result = int(fields["checkpoint_position"]) if "checkpoint_position" in fields else None
    elif request.kind == "write":
        replies = zip(request.commands, reply if request.is_transaction else [reply], strict=True)
        pairs = [each if command[0] == "ROW.INCRBY" else (each, None) for command, each in replies]
        operation.position = pairs[0][0]
        operation.result = [value for _, value in pairs if value is not None] or None
        assert isinstance(operation.position, int), f"{operation} replied {reply!r}"
        assert all(position == operation.position for position, _ in pairs), f"EXEC replied {reply!r}"
