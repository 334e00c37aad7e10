import random
import socket
from contextlib import suppress

import pytest

from harness.client import LATEST, WAIT, encode_command, get_error_code

pytestmark = pytest.mark.sanitizer


def test_ping_echo_and_quit(reader):
    assert reader.call("PING") == "PONG"
    assert reader.call("ping", "text") == b"text"
    assert reader.call("ECHO", b"\x00\r\n") == b"\x00\r\n"
    assert reader.call("QUIT") == "OK"
    assert reader.stream.read() == b""


def test_quit_follows_the_replies_to_earlier_commands(writer, table):
    position, reply = writer.call_pipelined([["ROW.PUT", table, "key", "value"], ["QUIT"]])
    assert isinstance(position, int)
    assert reply == "OK"


def test_hello_switches_between_resp2_and_resp3(reader, table):
    def get_encoded_nil():
        reader.send("ROW.GET", table, "missing", *LATEST)
        return [reader.stream.readline() for _ in range(4)][-1]

    assert get_encoded_nil() == b"$-1\r\n"
    greeting = reader.call("HELLO", 3, "SETNAME", "test")
    assert greeting[b"proto"] == 3
    assert {b"server", b"version"} <= greeting.keys()
    assert get_encoded_nil() == b"_\r\n"
    assert reader.get_info()["state"] == "serving"
    reader.expect_error("NOPROTO", "HELLO", 4)
    assert isinstance(reader.call("HELLO", 2), list)
    assert get_encoded_nil() == b"$-1\r\n"


def test_handshake_commands_of_stock_clients(reader):
    assert reader.call("CLIENT", "SETINFO", "LIB-NAME", "test") == "OK"
    assert reader.call("CLIENT", "SETNAME", "test") == "OK"
    assert isinstance(reader.call("COMMAND"), list)
    assert isinstance(reader.call("COMMAND", "DOCS"), list)
    reader.call("CLIENT", "MAINT_NOTIFICATIONS", "ON")  # May be rejected.
    reader.call("AUTH", "password")  # May be rejected, since no users are configured.
    assert reader.call("PING") == "PONG"


@pytest.mark.parametrize(
    "command",
    [
        "NO.SUCH.COMMAND",
        "ECHO",
        "TABLE.CREATE",
        "TABLE.DROP",
        "TABLE.RENAME {table}",
        "TABLE.TRUNCATE {table} extra",
        "ROW.PUT {table} key",
        "ROW.PUT {table} key value key",
        "ROW.DEL {table}",
        "ROW.CAS {table} key ABSENT",
        "ROW.CAS {table} key EXPECT PUT value",
        "ROW.CAS {table} key ABSENT PUT",
        "ROW.CAS {table} key ABSENT DEL extra",
        "ROW.GET {table}",
        "ROW.GET {table} key UNKNOWN",
        "ROW.GET {table} key LIMIT 1",
        "ROW.GET {table} key AFTER",
        "ROW.GET {table} key AFTER -1",
        "ROW.GET {table} key AFTER 99999999999999999999",
        "ROW.GET {table} key MAXSTALE 1.5",
        "ROW.GET {table} key WAIT soon",
        "ROW.MGET 2 {table} key",
        "ROW.MGET -1 {table} key",
        "ROW.MGET 9223372036854775808 {table} key",
        "ROW.MGET {table} key",
        "ROW.SCAN",
        "ROW.SCAN {table} FROM",
        "ROW.SCAN {table} LIMIT -1",
        "TABLE.LIST PREFIX",
        "SNAPSHOT.BEGIN UNKNOWN",
    ],
)
def test_invalid_command_is_an_error_that_changes_nothing(writer, table, command):
    writer.expect_error("ERR", *command.format(table=table).split())
    assert writer.read_latest("ROW.SCAN", table) == []


@pytest.mark.parametrize("option", ["MAXSTALE", "WAIT"])
def test_huge_duration_does_not_overflow(reader, table, option):
    reader.read_latest("ROW.GET", table, "key")
    assert get_error_code(reader.call("ROW.GET", table, "key", option, 2**63 - 1)) in (None, "ERR")


def test_user_text_in_an_error_stays_on_one_line(reader):
    text = b"a\r\n+INJECTED\r\n"
    replies = reader.call_pipelined([[text], ["ROW.GET", text, "key"], ["TABLE.LIST", text], ["PING"]])
    assert [get_error_code(reply) for reply in replies] == ["ERR", "NOTABLE", "ERR", None]
    assert replies[-1] == "PONG"


def test_request_may_arrive_one_byte_at_a_time(writer, table):
    for byte in encode_command(["ROW.PUT", table, "key", "value"]) + encode_command(["ROW.GET", table, "key", *WAIT]):
        writer.socket.sendall(bytes([byte]))
    assert writer.receive() <= writer.receive()[0]


def test_pipelined_reads_see_the_earlier_writes_of_their_connection(writer, table):
    pairs = ([["ROW.PUT", table, "key", value], ["ROW.GET", table, "key", *WAIT]] for value in range(100))
    replies = writer.call_pipelined(command for pair in pairs for command in pair)
    positions, reads = replies[::2], replies[1::2]
    assert positions == sorted(set(positions))
    assert [read[0] for read in reads] == sorted(read[0] for read in reads)
    for position, (read_position, _, value) in zip(positions, reads, strict=True):
        assert read_position >= position
        assert int(value) == max(index for index, written in enumerate(positions) if written <= read_position)


def test_pipelined_writes_are_validated_against_earlier_ones(writer, name):
    put = ["ROW.CAS", name, "key", "ABSENT", "PUT", "value"]
    commands = [["TABLE.CREATE", name], put, put, ["TABLE.DROP", name], put, ["TABLE.CREATE", name], put]
    codes = [get_error_code(reply) for reply in writer.call_pipelined(commands)]
    assert codes == [None, None, "CONFLICT", None, "NOTABLE", None, None]


def test_pipelined_reads_behind_a_waiting_read_do_not_go_backward(writer, reader, table):
    position = writer.write("ROW.PUT", table, "key", "old")
    reader.read_latest("ROW.GET", table, "key")
    reader.send("ROW.GET", table, "key", "AFTER", position + 1, *WAIT)
    for _ in range(50):
        reader.send("ROW.GET", table, "key")
    reader.send("PING")
    writer.write("ROW.PUT", table, "key", "new")
    assert [reader.receive()[2] for _ in range(51)] == [b"new"] * 51
    assert reader.receive() == "PONG"


def test_half_closed_connection_gets_its_replies(writer, table):
    writer.send("ROW.PUT", table, "key", "value")
    writer.socket.shutdown(socket.SHUT_WR)
    assert isinstance(writer.receive(), int)


@pytest.mark.parametrize(
    "request_bytes",
    [
        b"*x\r\n",
        b"*1\r\n:1\r\n",
        b"*1\r\n$-5\r\n",
        b"*1\r\n$4\r\nPINGxx\r\n",
        b"*1\r\n*1\r\n$4\r\nPING\r\n",
        b"*99999999999999999999\r\n",
        b"*1\r\n$99999999999999999999\r\n",
        pytest.param(b"*" + b"1" * 100_000, id="unterminated-header"),
    ],
)
def test_malformed_request_gets_an_error_after_earlier_replies(primary, writer, request_bytes):
    with primary.connect() as client:
        client.socket.sendall(encode_command(["PING"]) + request_bytes)
        assert client.receive() == "PONG"
        assert get_error_code(client.receive()) == "ERR"
    assert writer.call("PING") == "PONG"


def test_truncated_write_is_not_applied(primary, writer, table):
    with primary.connect() as client:
        client.socket.sendall(encode_command(["ROW.PUT", table, "key", "value"])[:-3])
        client.socket.shutdown(socket.SHUT_WR)
        client.stream.read()
    writer.write("ROW.CAS", table, "key", "ABSENT", "DEL")


def test_node_survives_mutated_requests(node, reader, table):
    generator = random.Random(0)
    request = encode_command(["ROW.MGET", 1, table, "key", "AFTER", 0]) + encode_command(["ROW.SCAN", table, "REV"])
    for _ in range(200):
        mutated = bytearray(request)
        for _ in range(generator.randint(1, 4)):
            mutated[generator.randrange(len(mutated))] = generator.choice(b"*$-09\r\n\x00\xff")
        with node.connect() as client, suppress(ConnectionError):
            client.socket.sendall(mutated)
    assert reader.read_latest("ROW.SCAN", table) == []
