"""ROW.INCRBY."""

from concurrent.futures import ThreadPoolExecutor

import pytest

import fstore
from harness.client import Client, get_error_code

pytestmark = pytest.mark.sanitizer


def test_increment_starts_at_zero_and_stores_a_decimal_row(writer, reader, table):
    replies = [writer.call("ROW.INCRBY", table, "key", delta) for delta in (5, -7, 0)]
    assert [value for _, value in replies] == [5, -2, -2]
    assert replies[0][0] < replies[1][0] < replies[2][0]
    assert reader.read_latest("ROW.GET", table, "key") == b"-2"


@pytest.mark.parametrize(
    ("value", "arguments", "code"),
    [
        (1, [-2, "MIN", 0], "CONFLICT"),
        (1, [2, "max", 2, "min", 0], "CONFLICT"),
        (2**63 - 1, [1], "CONFLICT"),
        (-(2**63), [-1], "CONFLICT"),
        *((value, [1], "ERR") for value in ("", "1.5", " 1", "+1", "one", 2**63)),
    ],
)
def test_failed_increment_changes_nothing_and_has_a_position(writer, table, value, arguments, code):
    position = writer.write("ROW.PUT", table, "key", value)
    assert writer.expect_error(code, "ROW.INCRBY", table, "key", *arguments).position >= position
    assert writer.read("ROW.GET", table, "key").result == str(value).encode()


@pytest.mark.parametrize(
    "arguments",
    [[], ["x"], [2**63], [1, "MIN"], [1, "MIN", "x"], [1, "MIN", 0, "MIN", 0], [1, "MIN", 2, "MAX", 1], [1, 1, 1]],
)
def test_invalid_arguments_are_rejected(writer, table, arguments):
    writer.expect_error("ERR", "ROW.INCRBY", table, "key", *arguments)


def test_increments_in_a_transaction_see_earlier_commands_and_fail_together(writer, table):
    increment = ["ROW.INCRBY", table, "stock", -1, "MIN", 0]
    replies = writer.call_transaction(
        ["ROW.PUT", table, "other", 1, "stock", 3],
        increment,
        ["ROW.CAS", table, "stock", "EXPECT", 2, "PUT", 1],
        increment,
    )
    position = replies[0]
    assert replies == [position, [position, 2], position, [position, 0]]
    assert get_error_code(writer.call_transaction(["ROW.PUT", table, "order", ""], increment)) == "CONFLICT"
    assert writer.read("ROW.SCAN", table).result == [b"other", b"1", b"stock", b"0"]


def test_concurrent_decrements_sell_each_unit_once(primary, writer, table):
    writer.write("ROW.PUT", table, "stock", 500)

    def buy_until_sold_out(_):
        values = []
        with Client(primary.port) as client:
            while not get_error_code(reply := client.call("ROW.INCRBY", table, "stock", -1, "MIN", 0)):
                values.append(reply[1])
        assert reply.code == "CONFLICT"
        return values

    with ThreadPoolExecutor(20) as executor:
        results = list(executor.map(buy_until_sold_out, range(20)))
    assert sorted(value for values in results for value in values) == list(range(500))


def test_python_client_returns_the_new_values(primary, table):
    with fstore.Client([primary.address]) as client:
        session = client.create_session()
        assert session.increment(table, "stock", 2) == 2
        position = session.position
        with session.open_transaction() as transaction:
            transaction.increment(table, "stock", -2, minimum=0)
            transaction.put(table, "order", "")
            transaction.increment(table, "sold")
        assert transaction.incremented_values == [0, 1]
        assert session.position > position > 0
        with pytest.raises(fstore.ConflictError):
            session.increment(table, "sold", maximum=1)


def test_leading_zeros_are_parsed_only_up_to_a_limit(writer, table):
    writer.write("ROW.PUT", table, "short", "7".zfill(256), "long", "7".zfill(1 << 20))
    assert writer.call("ROW.INCRBY", table, "short", 1)[1] == 8
    writer.expect_error("ERR", "ROW.INCRBY", table, "long", 1)
