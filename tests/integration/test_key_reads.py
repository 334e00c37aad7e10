"""Reads that need no values: ROW.COUNT, ROW.SCAN KEYSONLY, and those of a key's existence or deadline."""

import random

import pytest

import fstore

pytestmark = pytest.mark.sanitizer

MIB = 1 << 20


@pytest.mark.parametrize("clauses", [[], ["FROM", "0100", "TO", "2500"], ["PREFIX", "12"], ["FROM", "2", "TO", "1"]])
def test_keys_and_counts_match_the_scan_over_all_layers(primary, writer, reader, table, clauses):
    keys = [f"{index:04}" for index in range(3000)]
    primary.wait_for_checkpoint(writer.write("ROW.PUT", table, *(field for key in keys for field in (key, "v" * 100))))
    primary.wait_for_checkpoint(writer.write("ROW.DEL", table, *keys[::50]))
    writer.call_transaction(["ROW.DEL", table, *keys[::70]], ["ROW.PUT", table, "1200", "new", "1201x", "new"])
    for order in ([], ["REV"]):
        scan = ["ROW.SCAN", table, "LIMIT", 5000, *clauses, *order]
        expected = reader.read_latest(*scan)[::2]
        assert reader.read(*scan, "KEYSONLY").result == expected
        assert reader.read("ROW.COUNT", table, *clauses, "AFTER", 1).result == len(expected)
    assert reader.read("ROW.SCAN", table, "keysonly", "LIMIT", 2).result == [b"0001", b"0002"]


def test_count_is_not_bounded_by_the_row_limit(writer, reader, table):
    writer.write("ROW.PUT", table, *(field for key in range(100_001) for field in (key, "")))
    assert reader.read_latest("ROW.COUNT", table) == 100_001


def test_invalid_counts_are_rejected(reader, table):
    reader.expect_error("NOTABLE", "ROW.COUNT", table + "-missing")
    for clause in (["LIMIT", 1], ["REV"], ["KEYSONLY"]):
        reader.expect_error("ERR", "ROW.COUNT", table, *clause)


def test_large_values_are_not_fetched(cluster):
    primary = cluster.start_primary()
    writer = primary.connect()
    writer.write("TABLE.CREATE", "images")
    keys = [b"%02d" % index for index in range(20)]
    value = random.Random(1).randbytes(2 * MIB)
    rows = {key: value if index % 4 else b"small" for index, key in enumerate(keys)}
    primary.wait_for_checkpoint(writer.write("ROW.PUT", "images", *(field for row in rows.items() for field in row)))
    follower = cluster.start_follower(memory_cache="1MiB")
    follower.wait_for_info(warm=1)
    reader = follower.connect()
    start_bytes = follower.get_info()["store_bytes_read_total"]
    assert reader.read_latest("ROW.COUNT", "images") == len(keys)
    assert reader.read_latest("ROW.SCAN", "images", "KEYSONLY") == keys
    assert reader.read_latest("ROW.SCAN", "images", "KEYSONLY", "REV") == keys[::-1]
    assert follower.get_info()["store_bytes_read_total"] - start_bytes < MIB


def test_existence_and_deadlines_of_large_values_need_no_fetch(cluster):
    primary = cluster.start_primary()
    writer = primary.connect()
    values = {b"%02d" % index: random.Random(index).randbytes(200_000) for index in range(40)}
    writer.call_pipelined(["SET", key, value, *["EX", 3600] * (int(key) % 2)] for key, value in values.items())
    primary.wait_for_checkpoint(writer.write("TABLE.CREATE", "first"))
    assert writer.call_pipelined([["DEL", "07"], ["PERSIST", "09"], ["SET", "10", "small"]]) == [1, 1, "OK"]
    primary.wait_for_checkpoint(writer.write("TABLE.CREATE", "second"))
    follower = cluster.start_follower(memory_cache="1MiB")
    follower.wait_for_info(warm=1)
    reader = follower.connect()
    start_bytes = follower.get_info()["store_bytes_read_total"]

    keys = [*values, b"055", b"99"]
    assert reader.call("EXISTS", *keys) == len(values) - 1
    for key in keys:
        is_present = key in values and key != b"07"
        assert reader.call("TYPE", key) == ("string" if is_present else "none")
        if is_present and int(key) % 2 and key != b"09":
            assert 3000 < reader.call("TTL", key) <= 3600
            assert 3_000_000 < reader.read("ROW.TTL", "redis:0", key).result <= 3_600_000
        else:
            assert reader.call("TTL", key) == (-1 if is_present else -2)
    assert follower.get_info()["store_bytes_read_total"] - start_bytes < MIB
    assert reader.call_pipelined([["STRLEN", "02"], ["GET", "03"]]) == [200_000, values[b"03"]]


def test_python_client(primary, table):
    with fstore.Client([primary.address]) as client:
        session = client.create_session()
        session.put_many(table, {"a1": "", "a2": "", "b": ""})
        assert session.scan_keys(table, limit=2, end="b", reverse=True) == [b"a2", b"a1"]
        assert [session.count_rows(table), session.count_rows(table, start="a2", prefix="a")] == [3, 1]
