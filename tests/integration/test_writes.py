from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.client import LATEST, get_error_code

pytestmark = pytest.mark.sanitizer


def test_each_write_gets_a_higher_position(writer, name):
    positions = [
        writer.write("TABLE.CREATE", name),
        writer.write("ROW.PUT", name, "key", "value"),
        writer.write("ROW.CAS", name, "key", "EXPECT", "value", "DEL"),
        writer.write("ROW.DEL", name, "key"),
        writer.write("TABLE.TRUNCATE", name),
        writer.write("TABLE.RENAME", name, name + "2"),
        writer.write("TABLE.DROP", name + "2"),
    ]
    assert positions == sorted(set(positions))
    assert 0 < positions[0] < positions[-1] < 2**53


def test_put_overwrites_and_delete_ignores_missing_keys(writer, reader, table):
    writer.write("ROW.PUT", table, "a", "1", "b", "2", "c", "3", "a", "4")
    writer.write("ROW.PUT", table, "b", "5")
    writer.write("ROW.DEL", table, "c", "missing")
    assert reader.read_latest("ROW.SCAN", table) == [b"a", b"4", b"b", b"5"]


def test_names_keys_and_values_are_binary(writer, reader, name):
    every_byte = bytes(range(256))
    table = name.encode() + b"\x00\r\n\xff /"
    writer.write("TABLE.CREATE", table)
    writer.write("ROW.PUT", table, every_byte, every_byte[::-1], "", "empty key", "empty value", "")
    expected = [b"", b"empty key", every_byte, every_byte[::-1], b"empty value", b""]
    assert reader.read_latest("ROW.SCAN", table) == expected
    assert reader.read_latest("TABLE.LIST", "PREFIX", name) == [table]


def test_create_of_several_tables_is_atomic(writer, table):
    position = writer.write("ROW.PUT", table, "key", "value")
    assert writer.expect_error("EXISTS", "TABLE.CREATE", table + "a", table).position >= position
    writer.expect_error("EXISTS", "TABLE.CREATE", table + "b", table + "b")
    assert writer.read_latest("TABLE.LIST", "PREFIX", table) == [table.encode()]
    assert writer.read_latest("ROW.GET", table, "key") == b"value"


def test_drop_of_several_tables_is_atomic(writer, table):
    writer.write("TABLE.CREATE", table + "a", table + "b")
    writer.expect_error("NOTABLE", "TABLE.DROP", table + "a", table + "missing")
    writer.write("TABLE.DROP", table, table + "b")
    assert writer.read_latest("TABLE.LIST", "PREFIX", table) == [f"{table}a".encode()]


@pytest.mark.parametrize("is_checkpointed", [False, True])
@pytest.mark.parametrize("commands", [["TABLE.TRUNCATE"], ["TABLE.DROP", "TABLE.CREATE"]], ids="+".join)
def test_emptied_table_has_only_later_rows(writer, node, reader, table, commands, is_checkpointed):
    position = writer.write("ROW.PUT", table, "old", "1")
    if is_checkpointed:
        node.wait_for_checkpoint(position)
    assert reader.read_latest("ROW.GET", table, "old") == b"1"
    writer.call_pipelined([command, table] for command in commands)
    position = writer.write("ROW.PUT", table, "new", "2")
    assert reader.read_latest("ROW.SCAN", table) == [b"new", b"2"]
    node.wait_for_checkpoint(position)
    assert reader.read_latest("ROW.SCAN", table) == [b"new", b"2"]


def test_rename_moves_the_rows(writer, reader, table):
    writer.write("ROW.PUT", table, "key", "value")
    writer.write("TABLE.RENAME", table, table + "2")
    assert reader.read_latest("ROW.GET", table + "2", "key") == b"value"
    reader.expect_error("NOTABLE", "ROW.GET", table, "key")


def test_rename_onto_an_existing_name_changes_nothing(writer, table):
    writer.write("TABLE.CREATE", table + "2")
    writer.write("ROW.PUT", table, "key", "value")
    writer.expect_error("EXISTS", "TABLE.RENAME", table, table + "2")
    writer.expect_error("EXISTS", "TABLE.RENAME", table, table)
    assert writer.read_latest("ROW.MGET", 2, table, "key", table + "2", "key") == [b"value", None]


@pytest.mark.parametrize(
    "command",
    ["TABLE.DROP", "TABLE.TRUNCATE", "TABLE.RENAME other", "ROW.PUT k v", "ROW.DEL k", "ROW.CAS k ABSENT PUT v"],
)
def test_write_to_a_dropped_table_is_notable(writer, table, command):
    position = writer.write("TABLE.DROP", table)
    command_name, *arguments = command.split()
    assert writer.expect_error("NOTABLE", command_name, table, *arguments).position >= position


@pytest.mark.parametrize("is_checkpointed", [False, True])
@pytest.mark.parametrize(
    ("initial", "arguments", "is_applied", "expected"),
    [
        (None, ["ABSENT", "PUT", "new"], True, b"new"),
        (None, ["ABSENT", "DEL"], True, None),
        (None, ["EXPECT", "", "PUT", "new"], False, None),
        ("", ["ABSENT", "PUT", "new"], False, b""),
        ("", ["EXPECT", "", "PUT", "new"], True, b"new"),
        ("old", ["expect", "old", "del"], True, None),
        ("old", ["EXPECT", "ol", "DEL"], False, b"old"),
    ],
)
def test_compare_and_set(primary, writer, table, initial, arguments, is_applied, expected, is_checkpointed):
    position = writer.write("ROW.PUT", table, "key", initial or "")
    if initial is None:
        position = writer.write("ROW.DEL", table, "key")
    if is_checkpointed:
        primary.wait_for_checkpoint(position)
    if is_applied:
        assert writer.write("ROW.CAS", table, "key", *arguments) > position
    else:
        assert writer.expect_error("CONFLICT", "ROW.CAS", table, "key", *arguments).position >= position
    assert writer.read_latest("ROW.GET", table, "key") == expected


def test_concurrent_compare_and_set_has_one_winner_per_key(primary, writer, table):
    keys = [f"{index:03}" for index in range(200)]
    clients = [primary.connect() for _ in range(4)]

    def claim_keys(index):
        return clients[index].call_pipelined(["ROW.CAS", table, key, "ABSENT", "PUT", index] for key in keys)

    with ThreadPoolExecutor(len(clients)) as pool:
        replies = list(pool.map(claim_keys, range(len(clients))))
    winners = writer.read_latest("ROW.SCAN", table, "LIMIT", len(keys))[1::2]
    for winner, key_replies in zip(winners, zip(*replies, strict=True), strict=True):
        expected = [None if index == int(winner) else "CONFLICT" for index in range(len(clients))]
        assert [get_error_code(reply) for reply in key_replies] == expected


@pytest.mark.parametrize(
    "command",
    [
        "TABLE.CREATE",
        "TABLE.DROP",
        "TABLE.TRUNCATE",
        "TABLE.RENAME other",
        "ROW.PUT k v",
        "ROW.DEL k",
        "ROW.CAS k ABSENT PUT v",
    ],
)
def test_follower_refuses_writes_and_names_the_primary(primary, follower, table, command):
    command_name, *arguments = command.split()
    with follower.connect() as client:
        error = client.expect_error("READONLY", command_name, table, *arguments)
        assert error.text.split()[1] == f"primary={primary.address}"
        assert client.read("ROW.SCAN", table, *LATEST).result == []
