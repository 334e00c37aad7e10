"""A client of the messages of `fstore log-node` that shares no code with the server."""

import io
import struct
from collections.abc import Sequence
from enum import IntEnum
from typing import NamedTuple

from harness.client import Client
from harness.cluster import Node
from harness.envelope import append_checksum
from harness.waiting import wait_until


class MessageType(IntEnum):
    DESCRIBE = 128
    CREATE = 130
    APPEND = 131
    PROBE = 132
    SEAL = 133
    READ = 134
    TRIM = 135
    DELETE = 136


class GenerationState(NamedTuple):
    status: str
    first_index: int
    end_index: int
    batches: list[bytes]


def encode_field(field: int | bytes) -> bytes:
    if isinstance(field, bytes):
        return encode_field(len(field)) + field
    return bytes([field]) if field < 0x80 else bytes([field & 0x7F | 0x80]) + encode_field(field >> 7)


def read_integer(payload: io.BytesIO) -> int:
    byte = payload.read(1)[0]
    return byte if byte < 0x80 else byte & 0x7F | read_integer(payload) << 7


class GenerationClient:
    """Sends the requests for one generation on a connection that has logged in."""

    def __init__(self, client: Client, generation_id: Sequence[int] = (1, 2, 3, 4)) -> None:
        """`generation_id` has the database's id, the term, the nonce and the hash of the member's address."""
        assert client.call("REPLICATE") == "OK"
        self.client = client
        self.generation_id = generation_id

    def send_message(self, message_type: MessageType, *fields: int | bytes) -> None:
        envelope = append_checksum(b"FSTR\1" + bytes([message_type]) + b"".join(map(encode_field, fields)))
        self.client.socket.sendall(struct.pack("<I", len(envelope)) + envelope)

    def receive_payload(self) -> io.BytesIO:
        header = self.client.stream.read(4)
        if not header:
            raise ConnectionResetError("the log node closed the connection")
        return io.BytesIO(self.client.stream.read(struct.unpack("<I", header)[0])[6:-8])

    def receive_state(self) -> GenerationState:
        payload = self.receive_payload()
        *_, status, first_index, end_index, batch_count = [read_integer(payload) for _ in range(9)]
        batches = [payload.read(read_integer(payload)) for _ in range(batch_count)]
        return GenerationState(["unknown", "open", "sealed", "restarted"][status], first_index, end_index, batches)

    def send_request(self, message_type: MessageType, argument: int = 0) -> GenerationState:
        self.send_message(message_type, 1, *self.generation_id, argument)
        return self.receive_state()

    def create_generation(self) -> None:
        self.send_message(MessageType.DESCRIBE, 1)
        payload = self.receive_payload()
        _, process_id = read_integer(payload), read_integer(payload)
        assert self.send_request(MessageType.CREATE, process_id).status == "open"

    def send_batch(self, index: int, batch: bytes) -> None:
        self.send_message(MessageType.APPEND, *self.generation_id, index, batch)

    def append_batch(self, index: int, batch: bytes) -> None:
        self.send_batch(index, batch)
        assert self.receive_state().end_index == index + 1


def get_generation_id(node: Node) -> list[int]:
    """Returns the argument of GenerationClient for the first generation of `node`."""
    state = dict(field.split("=") for field in node.get_info()["generation0"].split(","))
    return [int(state[name], 10 if name == "term" else 16) for name in ("database_id", "term", "nonce", "address_hash")]


def wait_for_log_node(node: Node) -> Node:
    def answers_ping() -> bool:
        node.assert_running()
        with Client(node.port) as client:
            return bool(client.call("PING") == "PONG")

    wait_until(answers_ping, f"{node} answers")
    return node
