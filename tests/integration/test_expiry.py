"""Rows with deadlines, through the commands and the tools. tests/cluster/node/expiry_test.cc covers the timing."""

import json
import time
from contextlib import closing

import pytest

from harness.client import get_error_code
from harness.clock import preload_clock_library
from harness.cluster import Cluster
from harness.erasure import MarkerSearch
from harness.router import start_router
from harness.store import format_store_url
from harness.transfer import SHORT_RETENTION, run_command, run_successfully
from harness.waiting import wait_until

HOUR_MS = 3_600_000


def wait_until_expired(client, table, key):
    """Returns the position of the first read without the row."""

    def find_position():
        reply = client.read("ROW.GET", table, key, "LATEST", "WAIT", 30_000)
        return reply.position if reply.result is None else None

    return wait_until(find_position, f"row {key} has expired")


def get_time_to_live(client, table, key):
    return client.read_latest("ROW.TTL", table, key)


def has_hour_to_live(client, table, key):
    return HOUR_MS / 2 < get_time_to_live(client, table, key) <= HOUR_MS


def test_expired_row_is_absent_from_every_read_and_condition(writer, reader, table):
    writer.write("ROW.PUT", table, "kept", "value")
    start_time = time.monotonic()
    position = writer.write("ROW.PUTEX", table, 200, "a", 1, "b", 2, "c", 3)
    assert wait_until_expired(reader, table, "a") > position
    assert time.monotonic() - start_time >= 0.2
    assert reader.read("ROW.MGET", 2, table, "b", table, "kept").result == [None, b"value"]
    assert reader.read("ROW.SCAN", table, "LIMIT", 1).result == [b"kept", b"value"]
    assert reader.read("ROW.SCAN", table, "REV", "KEYSONLY").result == [b"kept"]
    assert reader.read("ROW.COUNT", table).result == 1
    assert reader.read("ROW.TTL", table, "a").result == -2
    writer.expect_error("CONFLICT", "ROW.CAS", table, "a", "EXPECT", 1, "DEL")
    writer.write("ROW.CAS", table, "a", "ABSENT", "PUT", "new")
    assert writer.call("ROW.INCRBY", table, "b", 5)[1] == 5
    writer.write("ROW.EXPIRE", table, "c", "NEVER")
    assert [get_time_to_live(reader, table, key) for key in "abc"] == [-1, -1, -2]


def test_writes_set_keep_or_remove_the_deadline(writer, reader, table):
    writer.write("ROW.PUTEX", table, HOUR_MS, *(field for key in "abcde" for field in (key, 1)))
    writer.write("ROW.PUT", table, "a", 2, "f", 1)
    writer.write("ROW.CAS", table, "b", "EXPECT", 1, "PUT", 2)
    writer.write("ROW.EXPIRE", table, "c", "never")
    writer.write("ROW.EXPIRE", table, "d", 0)
    writer.call("ROW.INCRBY", table, "e", 1)
    writer.write("ROW.EXPIRE", table, "f", HOUR_MS)
    writer.write("ROW.CAS", table, "g", "ABSENT", "PUT", 1, "px", HOUR_MS)
    writer.write("ROW.EXPIRE", table, "missing", HOUR_MS)
    assert [get_time_to_live(reader, table, key) for key in [*"abcd", "missing"]] == [-1, -1, -1, -2, -2]
    assert all(has_hour_to_live(reader, table, key) for key in "efg")
    assert reader.read("ROW.SCAN", table).result == b"a 2 b 2 c 1 e 2 f 1 g 1".split()


def test_transaction_has_one_time_and_mixes_with_string_commands(writer, table):
    replies = writer.call_transaction(
        ["ROW.PUT", table, "a", 1], ["ROW.EXPIRE", table, "a", 5 * HOUR_MS], ["INCRBY", table, 7]
    )
    assert replies == [replies[0], replies[0], 7]
    assert writer.read("ROW.TTL", table, "a").result > 4 * HOUR_MS
    failed = writer.call_transaction(["ROW.EXPIRE", table, "a", 0], ["ROW.CAS", table, "a", "EXPECT", 1, "DEL"])
    assert get_error_code(failed) == "CONFLICT"
    assert writer.read("ROW.GET", table, "a").result == b"1"


@pytest.mark.parametrize(
    "arguments",
    [
        *(["ROW.PUTEX", duration, "key", "value"] for duration in (0, -1, 1.5, "NEVER", 2**62, 2**64)),
        ["ROW.PUTEX", 1000, "key", "value", "key"],
        *(["ROW.EXPIRE", "key", duration] for duration in (-1, "", "soon", 2**62)),
        ["ROW.CAS", "key", "ABSENT", "PUT", "value", "PX"],
        ["ROW.CAS", "key", "ABSENT", "PUT", "value", "PX", 0],
        ["ROW.CAS", "key", "ABSENT", "PUT", "value", "EX", 10],
        ["ROW.CAS", "key", "ABSENT", "DEL", "PX", 10],
        ["ROW.TTL", "key", "LIMIT", 1],
    ],
)
def test_invalid_arguments_are_rejected(writer, table, arguments):
    writer.expect_error("ERR", arguments[0], table, *arguments[1:])
    assert writer.read("ROW.COUNT", table).result == 0


@pytest.mark.parametrize("arguments", [["ROW.PUTEX", 1, "a", 1], ["ROW.EXPIRE", "a", 1], ["ROW.TTL", "a"]])
def test_missing_table_is_reported(writer, name, arguments):
    writer.expect_error("NOTABLE", arguments[0], name, *arguments[1:])


def test_commands_work_through_the_router(cluster):
    cluster.start_primary()
    cluster.start_follower()
    router = start_router(cluster)
    writer, reader = router.connect(), router.connect()
    writer.write("TABLE.CREATE", "t")
    writer.write("ROW.PUTEX", "t", HOUR_MS, "a", 1, "b", 2)
    writer.write("ROW.EXPIRE", "t", "a", "NEVER")
    assert reader.read("ROW.TTL", "t", "a").result == -1
    assert has_hour_to_live(reader, "t", "b")
    writer.write("ROW.CAS", "t", "b", "EXPECT", 2, "PUT", 3, "PX", 1)
    wait_until_expired(reader, "t", "b")
    assert reader.read("ROW.TTL", "t", "b").result == -2


@pytest.mark.sanitizer
@pytest.mark.parametrize("file_format", ["csv", "jsonl"])
def test_export_and_import_keep_deadlines(cluster, tmp_path, file_format):
    client = cluster.start_primary(**SHORT_RETENTION).connect()
    client.write("TABLE.CREATE", "t")
    client.write("ROW.PUTEX", "t", HOUR_MS, "expiring", b"\xff", "large", "x" * 100_000)
    client.write("ROW.PUT", "t", "kept", 1)
    client.write("ROW.PUTEX", "t", 1, "expired", 1)
    wait_until_expired(client, "t", "expired")
    path = tmp_path / f"rows.{file_format}"
    run_successfully(cluster, "export", output=path, format=file_format)
    text = path.read_text()
    assert text.count("expires:") == 2
    assert "expired" not in text
    client.write("TABLE.DROP", "t")
    run_successfully(cluster, "import", path)
    assert has_hour_to_live(client, "t", "expiring")
    assert get_time_to_live(client, "t", "kept") == -1
    assert run_successfully(cluster, "export", format=file_format) == text
    run_successfully(cluster, "inspect", verify=True)


def test_imported_rows_expire_and_are_deleted(cluster, tmp_path):
    primary = cluster.start_primary()
    past_ms = int(time.time() * 1000) - HOUR_MS
    rows = [{"key": str(index), "value": "x" * 100, "encoding": f"expires:{past_ms}"} for index in range(3000)]
    text = "\n".join(json.dumps(row) for row in [*rows, {"key": "kept", "value": "1"}])
    path = tmp_path / "rows.jsonl"
    path.write_text(text.replace(str(past_ms), str(past_ms // 1000)))
    assert "milliseconds" in run_command(cluster, "import", path, table="t").stderr
    path.write_text(text)
    run_successfully(cluster, "import", path, table="t")
    assert primary.connect().read_latest("ROW.SCAN", "t") == [b"kept", b"1"]
    primary.wait_for_info(expired_rows_total=len(rows), expiring_tables=0)


def test_restore_and_copy_keep_deadlines(cluster, binary, tmp_path):
    client = cluster.start_primary(create_history="1h").connect()
    client.write("TABLE.CREATE", "t")
    client.write("ROW.PUTEX", "t", HOUR_MS, "expiring", 1)
    position = client.write("ROW.PUTEX", "t", 1, "expired", 1)
    later_position = wait_until_expired(client, "t", "expired")
    assert "expired" in run_successfully(cluster, "export", position=position)
    assert "expired" not in run_successfully(cluster, "export", position=later_position)
    run_successfully(cluster, "restore", position=position, prefix="t", rename_prefix="restored")
    assert client.read_latest("ROW.SCAN", "restored") == [b"expiring", b"1"]
    assert has_hour_to_live(client, "restored", "expiring")

    (tmp_path / "copy").mkdir()
    with closing(Cluster(binary, tmp_path / "copy")) as copy:
        copy.start_store()
        run_successfully(cluster, "copy", to=format_store_url(copy.store_port), position=later_position)
        copy_client = copy.start_follower().connect()
        assert copy_client.read_latest("ROW.SCAN", "t") == [b"expiring", b"1"]
        assert has_hour_to_live(copy_client, "t", "expiring")


def test_purge_erases_expired_rows(cluster):
    marker = b"Zq7xK9vW2mJ4pR8tYb5N"
    primary = cluster.start_primary(**SHORT_RETENTION)
    client = primary.connect()
    client.write("TABLE.CREATE", "t")
    client.write("ROW.PUT", "t", *(field for index in range(3000) for field in (index, "x" * 100)))
    client.write("ROW.PUTEX", "t", 300, *(field for index in range(50_000) for field in (marker + b"%d" % index, 1)))
    wait_until_expired(client, "t", marker + b"0")
    run_successfully(cluster, "purge")
    assert MarkerSearch(marker).search_store(cluster.store) == []
    assert client.read_latest("ROW.COUNT", "t") == 3000


@pytest.mark.parametrize("offset_s", [86_400, -86_400])
def test_wrong_wall_clock_expires_no_row(cluster, tmp_path, offset_s):
    offset_ms = 1000 * offset_s
    set_clock_offset = preload_clock_library(cluster, tmp_path)
    primary = cluster.start_primary()
    client = primary.connect()
    client.write("TABLE.CREATE", "t")
    for index, clock_offset_s in enumerate([0, offset_s, 0]):
        set_clock_offset(clock_offset_s)
        client.write("ROW.PUTEX", "t", HOUR_MS, f"before{index}", 1)
        primary.restart()
        primary.wait_until_primary()
        client = primary.connect()
        client.write("ROW.PUTEX", "t", HOUR_MS, f"after{index}", 1)
        client.write("ROW.PUTEX", "t", 10, "short", 1)
        if clock_offset_s <= 0:
            wait_until_expired(client, "t", "short")
            continue
        # The primary cannot tell this from a store whose clock is behind, so new deadlines count from its own clock.
        wait_until(lambda: abs(primary.get_info()["expiry_clock_skew_ms"] - offset_ms) < 2000, "INFO has the skew")
    keys = client.read_latest("ROW.SCAN", "t", "KEYSONLY")
    assert len(keys) == 6
    for key in keys:
        delay_ms = offset_ms if key == b"after1" and offset_s > 0 else 0
        assert HOUR_MS - 60_000 < client.read("ROW.TTL", "t", key).result - delay_ms <= HOUR_MS


def test_deadline_change_of_missing_row_has_its_own_position(writer, reader, table):
    put_position = writer.write("ROW.PUT", table, "other", "value")
    position = writer.write("ROW.EXPIRE", table, "missing", HOUR_MS)
    assert position > put_position
    assert reader.read("ROW.GET", table, "missing", "AFTER", position, "WAIT", 30_000).result is None
