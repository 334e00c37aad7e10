import pytest

from harness.client import WAIT, get_error_code

pytestmark = pytest.mark.sanitizer


def test_commands_see_earlier_ones_and_share_one_position(writer, reader, name):
    positions = writer.call_transaction(
        ["TABLE.CREATE", name],
        ["ROW.PUT", name, "truncated", "0"],
        ["TABLE.TRUNCATE", name],
        ["ROW.CAS", name, "truncated", "ABSENT", "DEL"],
        ["ROW.PUT", name, "a", "1", "b", "2"],
        ["TABLE.RENAME", name, name + "2"],
        ["ROW.CAS", name + "2", "a", "EXPECT", "1", "PUT", "3"],
        ["ROW.DEL", name + "2", "b"],
        ["TABLE.CREATE", name, name + "3"],
        ["TABLE.DROP", name + "3"],
    )
    assert positions == [positions[0]] * 10
    assert reader.read("ROW.SCAN", name + "2", "AFTER", positions[0], *WAIT).result == [b"a", b"3"]
    assert reader.read("ROW.SCAN", name).result == []
    assert reader.read("TABLE.LIST", "PREFIX", name).result == [name.encode(), f"{name}2".encode()]


@pytest.mark.parametrize("code", ["CONFLICT", "EXISTS", "NOTABLE"])
def test_failed_command_applies_nothing(writer, table, code):
    failing_commands = {
        "CONFLICT": ["ROW.CAS", table, "key", "ABSENT", "DEL"],
        "EXISTS": ["TABLE.CREATE", table + "2"],
        "NOTABLE": ["ROW.PUT", table + "3", "key", "value"],
    }
    reply = writer.call_transaction(
        ["ROW.PUT", table, "key", "value"],
        ["TABLE.CREATE", table + "2"],
        failing_commands[code],
        ["ROW.PUT", table, "later", "value"],
    )
    assert get_error_code(reply) == code
    writer.write("ROW.CAS", table, "key", "ABSENT", "DEL")
    assert writer.read_latest("ROW.SCAN", table) == []
    assert writer.read_latest("TABLE.LIST", "PREFIX", table) == [table.encode()]


@pytest.mark.parametrize("invalid_command", [["NO.SUCH.COMMAND"], ["ROW.PUT", "table", "key"], ["ROW.GET", "t", "k"]])
def test_command_that_cannot_be_queued_aborts_the_transaction(writer, table, invalid_command):
    replies = writer.call_pipelined([["MULTI"], ["ROW.PUT", table, "key", "value"], invalid_command, ["EXEC"]])
    assert [get_error_code(reply) for reply in replies] == [None, None, "ERR", "EXECABORT"]
    assert writer.read_latest("ROW.SCAN", table) == []


def test_discard_and_disconnection_apply_nothing(primary, writer, table):
    commands = [["MULTI"], ["ROW.PUT", table, "key", "value"]]
    assert writer.call_pipelined([*commands, ["DISCARD"]]) == ["OK", "QUEUED", "OK"]
    with primary.connect() as client:
        assert client.call_pipelined(commands) == ["OK", "QUEUED"]
    writer.write("ROW.CAS", table, "key", "ABSENT", "DEL")
    assert writer.read_latest("ROW.SCAN", table) == []


def test_misplaced_transaction_commands_are_errors(writer):
    writer.expect_error("ERR", "EXEC")
    writer.expect_error("ERR", "DISCARD")
    assert writer.call("MULTI") == "OK"
    writer.expect_error("ERR", "MULTI")
    assert writer.call("DISCARD") == "OK"


def test_empty_transaction_replies_with_an_empty_array(writer):
    assert writer.call_transaction() == []


def test_follower_refuses_a_transaction(follower, table):
    with follower.connect() as client:
        replies = client.call_pipelined([["MULTI"], ["ROW.PUT", table, "key", "value"], ["EXEC"]])
        assert [get_error_code(reply) for reply in replies[1:]] in (["READONLY", "EXECABORT"], [None, "READONLY"])
        assert client.read_latest("ROW.SCAN", table) == []


def test_reader_never_sees_part_of_a_transaction(writer, reader, name):
    tables = [name + "a", name + "b"]
    reader.read("TABLE.LIST", "AFTER", writer.write("TABLE.CREATE", *tables), *WAIT)
    for value in range(200):
        for command in [["MULTI"], *(["ROW.PUT", table, "key", value] for table in tables), ["EXEC"]]:
            writer.send(*command)
        first, second = reader.read("ROW.MGET", 2, tables[0], "key", tables[1], "key").result
        assert first == second
    position = [writer.receive() for _ in range(4 * 200)][-1][0]
    assert reader.read("ROW.GET", tables[1], "key", "AFTER", position, *WAIT).result == b"199"
