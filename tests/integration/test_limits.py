import random
from contextlib import suppress

import pytest

from harness.client import LATEST, get_error_code

MIB = 1 << 20


def test_table_name_has_at_most_255_bytes(writer, table):
    longest = table.ljust(255, "x")
    writer.write("TABLE.CREATE", longest)
    assert "255" in writer.expect_error("ERR", "TABLE.CREATE", longest + "y").text
    writer.expect_error("ERR", "TABLE.RENAME", table, longest + "y")
    writer.expect_error("ERR", "ROW.GET", longest + "y", "key")
    assert writer.read_latest("TABLE.LIST", "PREFIX", table) == [table.encode(), longest.encode()]


@pytest.mark.sanitizer
def test_key_has_at_most_4_kib(writer, node, reader, table):
    keys = [b"%04096d" % index for index in range(200)]
    node.wait_for_checkpoint(writer.write("ROW.PUT", table, *(part for key in keys for part in (key, "value"))))
    too_long = keys[0] + b"x"
    assert "key" in writer.expect_error("ERR", "ROW.PUT", table, "short", "value", too_long, "value").text
    writer.expect_error("ERR", "ROW.DEL", table, keys[0], too_long)
    writer.expect_error("ERR", "ROW.CAS", table, too_long, "ABSENT", "PUT", "value")
    reader.expect_error("ERR", "ROW.GET", table, too_long)
    assert reader.read_latest("ROW.SCAN", table, "LIMIT", 1000)[::2] == keys


def test_value_has_at_most_16_mib(writer, node, reader, table):
    value = random.Random(0).randbytes(16 * MIB)
    position = writer.write("ROW.PUT", table, "key", value)
    assert reader.read_latest("ROW.GET", table, "key") == value
    assert "value" in writer.expect_error("ERR", "ROW.PUT", table, "key", value + b"x").text
    writer.expect_error("ERR", "ROW.CAS", table, "other", "ABSENT", "PUT", value + b"x")
    node.wait_for_checkpoint(position)
    assert reader.read_latest("ROW.SCAN", table) == [b"key", value]


def test_limit_is_at_most_100000(writer, reader, table):
    keys = [b"%06d" % index for index in range(100_001)]
    writer.write("ROW.PUT", table, *(part for key in keys for part in (key, "")))
    assert reader.read_latest("ROW.SCAN", table, "LIMIT", 100_000)[::2] == keys[:-1]
    assert "LIMIT" in reader.expect_error("ERR", "ROW.SCAN", table, "LIMIT", 100_001).text
    reader.expect_error("ERR", "TABLE.LIST", "LIMIT", 100_001)


def test_reply_over_64_mib_is_an_error_and_not_shortened(writer, reader, table):
    for key in range(5):
        writer.write("ROW.PUT", table, key, bytes(14 * MIB))
    reader.expect_error("ERR", "ROW.SCAN", table, *LATEST)
    reader.expect_error("ERR", "ROW.MGET", 5, *[table, "0"] * 5)
    assert [len(value) for value in reader.read_latest("ROW.SCAN", table, "LIMIT", 4)[1::2]] == [14 * MIB] * 4
    writer.write("TABLE.DROP", table)


def test_request_over_64_mib_is_an_error(primary, writer, table):
    with primary.connect() as client:
        with suppress(ConnectionError):  # The server may reply and close before the request ends.
            client.send("ROW.PUT", table, *[b"key", bytes(14 * MIB)] * 5)
        assert get_error_code(client.receive()) == "ERR"
    assert writer.read_latest("ROW.SCAN", table) == []


def test_transaction_over_64_mib_applies_nothing(writer, table):
    puts = [["ROW.PUT", table, key, bytes(14 * MIB)] for key in range(5)]
    codes = [get_error_code(reply) for reply in writer.call_pipelined([["MULTI"], *puts, ["EXEC"]])]
    assert "ERR" in codes
    assert codes[-1] in ("ERR", "EXECABORT")
    assert writer.read_latest("ROW.SCAN", table) == []
