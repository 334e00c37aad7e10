"""A strict RESP2 and RESP3 client that shares no code with the server."""

import re
import socket
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from typing import Any, NamedTuple, Self

from harness.ports import LOOPBACK
from harness.waiting import TIMEOUT_S

Argument = bytes | str | int


@dataclass(frozen=True)
class ErrorReply:
    text: str

    @property
    def code(self) -> str:
        return self.text.partition(" ")[0]

    @property
    def position(self) -> int:
        match = re.match(r"\w+ position=(\d+)", self.text)
        assert match, f"no position in {self.text!r}"
        return int(match[1])


class ReadReply(NamedTuple):
    position: int
    checkpoint_id: int
    result: Any


def encode_command(arguments: Sequence[Argument]) -> bytes:
    values = [argument if isinstance(argument, bytes) else str(argument).encode() for argument in arguments]
    return b"*%d\r\n" % len(values) + b"".join(b"$%d\r\n%b\r\n" % (len(value), value) for value in values)


def get_error_code(reply: Any) -> str | None:
    return reply.code if isinstance(reply, ErrorReply) else None


class Client:
    """Simple strings become str, bulk strings bytes, and errors ErrorReply values."""

    def __init__(self, port: int, timeout_s: float = TIMEOUT_S) -> None:
        self.socket = socket.create_connection((LOOPBACK, port), timeout_s)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.stream = self.socket.makefile("rb")

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        self.stream.close()
        self.socket.close()

    def send(self, *arguments: Argument) -> None:
        self.socket.sendall(encode_command(arguments))

    def receive(self) -> Any:
        line = self.stream.readline()
        if not line.endswith(b"\r\n"):
            raise ConnectionResetError(f"the connection closed after {line!r}")
        kind, text = line[:1], line[1:-2].decode(errors="replace")
        match kind:
            case b"+":
                return text
            case b"-":
                return ErrorReply(text)
            case b":":
                return int(text)
            case b"_":
                return None
            case b"$" | b"*" if text == "-1":
                return None
            case b"$" | b"=":
                body = self.stream.read(int(text) + 2)
                if len(body) < int(text) + 2:
                    raise ConnectionResetError(f"the connection closed within a string of {text} bytes")
                assert body.endswith(b"\r\n"), f"a string of {text} bytes ends with {body[-2:]!r}"
                return body[4 if kind == b"=" else 0 : -2]
            case b"*" | b"~":
                return [self.receive() for _ in range(int(text))]
            case b"%":
                return {self.receive(): self.receive() for _ in range(int(text))}
        raise AssertionError(f"invalid reply {line!r}")

    def call(self, *arguments: Argument) -> Any:
        self.send(*arguments)
        return self.receive()

    def call_pipelined(self, commands: Iterable[Sequence[Argument]]) -> list[Any]:
        requests = [encode_command(command) for command in commands]
        self.socket.sendall(b"".join(requests))
        return [self.receive() for _ in requests]

    def call_transaction(self, *commands: Sequence[Argument]) -> Any:
        """Returns the reply to EXEC."""
        *acknowledgements, reply = self.call_pipelined([["MULTI"], *commands, ["EXEC"]])
        assert acknowledgements == ["OK"] + ["QUEUED"] * len(commands), acknowledgements
        return reply

    def write_to_store(self, *arguments: Argument) -> int:
        """Also waits until the store has the write, so that the next one is in another segment even with log nodes."""
        position = self.write(*arguments)
        self.write("LOG.WAIT", position, "WAIT", 30_000)
        return position

    def write(self, *arguments: Argument) -> int:
        """Returns the position of a write that must succeed."""
        reply = self.call(*arguments)
        assert isinstance(reply, int), f"{arguments[0]!r} replied {reply!r}"
        return reply

    def read(self, *arguments: Argument) -> ReadReply:
        """Returns the reply to a read that must succeed."""
        reply = self.call(*arguments)
        assert isinstance(reply, list), f"{arguments[0]!r} replied {reply!r}"
        return ReadReply(*reply)

    def read_latest(self, *arguments: Argument) -> Any:
        """Returns the result of a read that contains every acknowledged write."""
        return self.read(*arguments, *LATEST).result

    def expect_error(self, code: str, *arguments: Argument) -> ErrorReply:
        reply = self.call(*arguments)
        assert isinstance(reply, ErrorReply), f"expected {code}, got {reply!r:.200}"
        assert reply.code == code, f"expected {code}, got {reply.text!r}"
        return reply

    def get_info(self) -> dict[str, Any]:
        """Returns the fields of INFO, with integers converted."""
        fields = re.findall(r"^(\w+):(.*)\r$", self.call("INFO").decode(), re.MULTILINE)
        return {name: int(value) if value.isdigit() else value for name, value in fields}


# Read options that wait as long as a loaded machine may need.
WAIT: tuple[Argument, ...] = ("WAIT", 30_000)
LATEST: tuple[Argument, ...] = ("LATEST", *WAIT)
