"""Input far beyond each limit is refused by a node whose memory the kernel caps below the size of that input."""

import re
import resource
from contextlib import suppress
from pathlib import Path

import pytest

from harness.client import LATEST, encode_command, get_error_code
from harness.security import format_user_line

MIB = 1 << 20
# Over what the idle node has mapped. An allocation beyond it fails, which ends the node.
HEADROOM_BYTES = 640 * MIB
VALUE = bytes(15 * MIB)
EXCESSIVE_VALUE_COUNT = 50


@pytest.fixture
def node(secure):
    secure.user_lines["slow"] = format_user_line("slow", "read=*", log2_cost=15)
    secure.write_users_file()
    primary = secure.start_primary(client_buffer_limit="128MiB", auth_timeout="1h")
    client = secure.connect(primary.port, "admin")
    client.write("TABLE.CREATE", "table")
    client.write("ROW.PUT", "table", "key", "value")
    process_id = client.get_info()["process_id"]
    mapped_kib = int(re.search(r"VmData:\s*(\d+)", Path(f"/proc/{process_id}/status").read_text())[1])
    resource.prlimit(process_id, resource.RLIMIT_DATA, (mapped_kib * 1024 + HEADROOM_BYTES,) * 2)
    yield primary
    assert client.read_latest("TABLE.LIST") == [b"table"]
    assert client.read_latest("ROW.SCAN", "table") == [b"key", b"value"]


def send_repeatedly(client, chunk, repeat_count):
    with suppress(OSError):  # The node may reply and close first.
        for _ in range(repeat_count):
            client.socket.sendall(chunk)


def assert_refused(client, code, cause):
    reply = client.receive()
    assert get_error_code(reply) == code
    assert cause in reply.text


def test_limits_of_one_request(secure, node):
    client = secure.connect(node.port, "admin")
    for command, cause in [
        (["TABLE.CREATE", VALUE], "255"),
        (["ROW.PUT", "table", VALUE, "value"], "4096"),
        (["ROW.PUT", "table", "key", VALUE * 4], str(16 * MIB)),
        (["ROW.SCAN", "table", "LIMIT", 1 << 40], "100000"),
        (["ROW.DEL", "table", *["k"] * ((1 << 20) + 1)], "operations"),
    ]:
        assert cause in client.expect_error("ERR", *command).text

    client.socket.sendall(
        b"*4\r\n$7\r\nROW.PUT\r\n$5\r\ntable\r\n$3\r\nkey\r\n$%d\r\n" % (len(VALUE) * EXCESSIVE_VALUE_COUNT)
    )
    send_repeatedly(client, VALUE, EXCESSIVE_VALUE_COUNT)
    client.socket.sendall(b"\r\n")
    assert_refused(client, "ERR", "64 MiB")
    client.socket.sendall(b"*%d\r\n" % (1 << 40))
    send_repeatedly(client, b"$0\r\n\r\n" * MIB, 5)
    assert_refused(client, "ERR", "arguments")

    client = secure.connect(node.port, "admin")
    send_repeatedly(client, b"x" * MIB, 1)
    assert_refused(client, "ERR", "64 KiB")


def test_limits_of_a_transaction_and_a_reply(secure, node):
    client = secure.connect(node.port, "admin")
    client.send("MULTI")
    send_repeatedly(client, encode_command(["ROW.PUT", "table", "key", VALUE]), EXCESSIVE_VALUE_COUNT)
    client.send("EXEC")
    codes = [get_error_code(client.receive()) for _ in range(EXCESSIVE_VALUE_COUNT + 2)]
    assert (codes.count("ERR"), codes[-1]) == (1, "EXECABORT")

    client.write("ROW.PUT", "table", "large", VALUE)
    assert "64 MiB" in client.expect_error("ERR", "ROW.MGET", 1000, *["table", "large"] * 1000, *LATEST).text
    client.write("ROW.DEL", "table", "large")


def test_limit_of_all_client_buffers(secure, node):
    for _ in range(EXCESSIVE_VALUE_COUNT):
        send_repeatedly(secure.connect(node.port, "admin"), b"*2\r\n$4\r\nECHO\r\n$%d\r\n" % (16 * MIB) + VALUE, 1)
    assert secure.get_info(node)["clients_evicted_total"] > 0


def test_limits_before_authentication(secure, node):
    for request in [b"*2\r\n$4\r\nAUTH\r\n$%d\r\n" % (60 * MIB), b"*4000000\r\n" + b"$0\r\n\r\n" * 9000, b"AUTH "]:
        client = secure.connect(node.port)
        send_repeatedly(client, request + bytes(100_000), 1)
        assert_refused(client, "NOAUTH", "16 KiB")

    # Each of these attempts would take 32 MiB if they were hashed at once.
    clients = [secure.connect(node.port) for _ in range(30)]
    for index, client in enumerate(clients):
        client.send("AUTH", "slow", f"wrong-{index}")
    for client in clients:
        assert_refused(client, "WRONGPASS", "invalid")
