import itertools
import random

import pytest

from harness.client import LATEST, WAIT, get_error_code

pytestmark = pytest.mark.sanitizer


def flatten(pairs):
    return list(itertools.chain.from_iterable(pairs))


def test_get_replies_with_position_checkpoint_and_value(writer, node, reader, table):
    position = writer.write("ROW.PUT", table, "key", "value")
    before = reader.read("ROW.GET", table, "key", "AFTER", position, *WAIT)
    assert before.position >= position
    assert before.result == b"value"
    assert reader.read("row.get", table, "missing").result is None

    node.wait_for_checkpoint(writer.write("ROW.PUT", table, "other", "value"))
    after = reader.read("ROW.GET", table, "key", *LATEST)
    assert after.position > before.position
    assert after.checkpoint_id > before.checkpoint_id
    assert after.result == b"value"


def test_mget_spans_tables_and_keeps_the_order(writer, reader, table):
    writer.write("TABLE.CREATE", table + "2")
    writer.write("ROW.PUT", table, "LATEST", "1")
    writer.write("ROW.PUT", table + "2", "key", "2")
    pairs = [(table + "2", "key"), (table, "key"), (table, "LATEST"), (table + "2", "key")]
    assert reader.read_latest("ROW.MGET", 4, *flatten(pairs)) == [b"2", None, b"1", b"2"]
    reader.expect_error("NOTABLE", "ROW.MGET", 2, table, "LATEST", table + "3", "key")


@pytest.mark.parametrize("is_checkpointed", [False, True])
def test_scan_with_every_combination_of_options(writer, node, reader, table, is_checkpointed):
    keys = [b"", b"a", b"a\x00", b"ab", b"a\xff", b"a\xff\xff", b"b", b"\x80", b"\xff", b"\xff\xff"]
    position = writer.write("ROW.PUT", table, *flatten((key, b"=" + key) for key in reversed(keys)))
    if is_checkpointed:
        node.wait_for_checkpoint(position)
    reader.read_latest("ROW.GET", table, "a")

    bounds = [None, b"", b"a", b"aa", b"a\xff", b"b", b"\xff"]
    for lower, upper, prefix, limit, is_reversed in itertools.product(bounds, bounds, bounds, [None, 2], [False, True]):
        options = {"FROM": lower, "TO": upper, "PREFIX": prefix, "LIMIT": limit}
        arguments = flatten(option for option in options.items() if option[1] is not None) + ["REV"] * is_reversed
        in_range = (key for key in keys if key >= (lower or b"") and (upper is None or key < upper))
        expected = sorted((key for key in in_range if key.startswith(prefix or b"")), reverse=is_reversed)[:limit]
        assert reader.read("ROW.SCAN", table, *arguments).result == flatten((k, b"=" + k) for k in expected), arguments


def test_scan_returns_100_rows_by_default(writer, reader, table):
    keys = [b"%03d" % index for index in range(150)]
    writer.write("ROW.PUT", table, *flatten((key, "value") for key in keys))
    assert reader.read_latest("ROW.SCAN", table)[::2] == keys[:100]
    assert reader.read_latest("ROW.SCAN", table, "REV")[::2] == keys[:49:-1]
    assert reader.read_latest("ROW.SCAN", table, "LIMIT", 100_000)[::2] == keys


def test_table_list_options(writer, reader, name):
    names = [b"%b%03d" % (name.encode(), index) for index in range(150)]
    writer.write("TABLE.CREATE", *reversed(names))
    assert reader.read_latest("TABLE.LIST", "PREFIX", name) == names[:100]
    assert reader.read_latest("TABLE.LIST", "PREFIX", name, "LIMIT", 1000) == names
    assert reader.read_latest("TABLE.LIST", "FROM", names[7], "LIMIT", 2) == names[7:9]
    assert reader.read_latest("TABLE.LIST", "FROM", names[145], "PREFIX", name + "14") == names[145:]
    assert reader.read_latest("TABLE.LIST", "FROM", names[0], "PREFIX", name + "02") == names[20:30]
    assert reader.read_latest("TABLE.LIST", "PREFIX", name + "x") == []


def test_notable_obeys_the_options_and_advances_the_session(writer, reader, table):
    position = writer.write("TABLE.DROP", table)
    error = reader.expect_error("NOTABLE", "ROW.GET", table, "key", "AFTER", position, *WAIT)
    assert error.position >= position
    assert reader.expect_error("NOTABLE", "ROW.SCAN", table).position >= error.position
    reader.expect_error("BEHIND", "ROW.GET", table, "key", "AFTER", 2**52, "WAIT", 0)


@pytest.mark.parametrize("wait_option", [[], ["WAIT", 0], ["WAIT", 50]], ids=str)
def test_unreached_position_is_behind_and_leaves_the_session_usable(reader, table, wait_option):
    assert reader.read_latest("ROW.GET", table, "key") is None
    reader.expect_error("BEHIND", "ROW.GET", table, "key", "AFTER", 2**52, *wait_option)
    assert reader.read("ROW.GET", table, "key").position < 2**52


def test_after_waits_for_a_future_write(writer, reader, table):
    position = writer.write("ROW.PUT", table, "key", "old")
    reader.send("ROW.GET", table, "key", "AFTER", position + 1, *WAIT)
    writer.write("ROW.PUT", table, "key", "new")
    assert reader.receive()[2] == b"new"


def test_latest_and_maxstale_contain_acknowledged_writes(writer, reader, table):
    for value in range(30):
        writer.write("ROW.PUT", table, "key", value)
        assert reader.read_latest("ROW.GET", table, "key") == b"%d" % value
    assert reader.read("ROW.GET", table, "key", "MAXSTALE", 5000, *WAIT).result == b"29"


def test_first_read_of_a_connection_does_not_go_backward(writer, node, table):
    for value in range(30):
        writer.write("ROW.PUT", table, "key", value)
        position = writer.read("ROW.GET", table, "key", *WAIT).position
        with node.connect() as client:
            reply = client.read("ROW.GET", table, "key", *WAIT)
        assert reply.position >= position
        assert reply.result == b"%d" % value


@pytest.mark.parametrize("seed", range(3))
def test_random_commands_match_a_model_across_checkpoints(writer, node, reader, name, seed):
    generator = random.Random(seed)
    names = [f"{name}{index}".encode() for index in range(5)]
    tables = {}

    def apply_random_write():
        table, other = generator.sample(names, 2)
        keys = [b"%04d" % generator.randrange(1500) for _ in range(generator.randint(1, 100))]
        choice = generator.random()
        if table not in tables:
            tables[table] = {}
            return ["TABLE.CREATE", table]
        if choice < 0.01:
            del tables[table]
            return ["TABLE.DROP", table]
        if choice < 0.02:
            tables[table] = {}
            return ["TABLE.TRUNCATE", table]
        if choice < 0.2 and other not in tables:
            tables[other] = tables.pop(table)
            return ["TABLE.RENAME", table, other]
        if choice < 0.4:
            for key in keys:
                tables[table].pop(key, None)
            return ["ROW.DEL", table, *keys]
        rows = {key: generator.randbytes(generator.choice([0, 10, 300, 300, 9000])) for key in keys}
        tables[table] |= rows
        return ["ROW.PUT", table, *flatten(rows.items())]

    for round_index in range(20):
        positions = writer.call_pipelined([apply_random_write() for _ in range(15)])
        assert not any(map(get_error_code, positions)), positions
        if round_index % 2 == 0:
            node.wait_for_checkpoint(positions[-1])
        assert reader.read_latest("TABLE.LIST", "PREFIX", name) == sorted(tables)
        for table, rows in tables.items():
            keys = [b"%04d" % generator.randrange(1500) for _ in range(30)]
            values = reader.read("ROW.MGET", len(keys), *flatten((table, key) for key in keys)).result
            assert values == [rows.get(key) for key in keys]
            is_reversed = generator.random() < 0.5
            scanned = reader.read("ROW.SCAN", table, "LIMIT", 2000, *["REV"] * is_reversed).result
            assert scanned == flatten(sorted(rows.items(), reverse=is_reversed))
