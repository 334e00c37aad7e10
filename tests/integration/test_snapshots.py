import time

import pytest

from harness.client import LATEST, WAIT, get_error_code
from harness.waiting import wait_until

pytestmark = pytest.mark.sanitizer


def test_snapshot_is_unaffected_by_writes_schema_changes_and_adoption(writer, node, reader, name):
    first, second, created = name + "a", name + "b", name + "c"
    writer.write("TABLE.CREATE", first, second)
    node.wait_for_checkpoint(writer.write("ROW.PUT", second, "checkpointed", "old"))
    writer.call_transaction(["ROW.PUT", first, "key", "old"], ["ROW.PUT", second, "key", "old"])
    pinned = reader.read("SNAPSHOT.BEGIN", *LATEST)
    assert pinned.result in ("OK", b"OK")
    assert reader.read("ROW.GET", first, "key") == (pinned.position, pinned.checkpoint_id, b"old")

    positions = writer.call_transaction(
        ["ROW.PUT", first, "key", "new"], ["TABLE.DROP", second], ["TABLE.CREATE", created]
    )
    node.wait_for_checkpoint(positions[0])
    expected_rows = [b"checkpointed", b"old", b"key", b"old"]
    assert reader.read("ROW.SCAN", second) == (pinned.position, pinned.checkpoint_id, expected_rows)
    assert reader.read("ROW.GET", first, "key").result == b"old"
    assert reader.read("TABLE.LIST", "PREFIX", name).result == [first.encode(), second.encode()]
    assert reader.expect_error("NOTABLE", "ROW.GET", created, "key").position == pinned.position

    assert reader.call("SNAPSHOT.END") == "OK"
    assert reader.read_latest("ROW.GET", first, "key") == b"new"


def test_options_are_checked_against_the_pinned_position(writer, reader, table):
    pinned = reader.read("SNAPSHOT.BEGIN", *LATEST)
    position = writer.write("ROW.PUT", table, "key", "value")
    time.sleep(0.3)
    assert reader.read("ROW.GET", table, "key", "AFTER", pinned.position).result is None
    assert reader.read("ROW.GET", table, "key", "MAXSTALE", 600_000).result is None
    reader.expect_error("BEHIND", "ROW.GET", table, "key", "AFTER", position, "WAIT", 50)
    reader.expect_error("STALE", "ROW.GET", table, "key", "LATEST", "WAIT", 50)
    reader.expect_error("STALE", "ROW.GET", table, "key", "MAXSTALE", 100, "WAIT", 50)


def test_refused_begin_pins_nothing(writer, reader, table):
    reader.expect_error("BEHIND", "SNAPSHOT.BEGIN", "AFTER", 2**52, "WAIT", 0)
    writer.write("ROW.PUT", table, "key", "value")
    assert reader.read_latest("ROW.GET", table, "key") == b"value"


def test_pipelined_snapshot_begins_after_the_earlier_write(writer, table):
    commands = [["ROW.PUT", table, "key", "value"], ["SNAPSHOT.BEGIN", *WAIT], ["ROW.GET", table, "key"]]
    position, pinned, read, end = writer.call_pipelined([*commands, ["SNAPSHOT.END"]])
    assert position <= pinned[0] == read[0]
    assert (read[2], end) == (b"value", "OK")


def test_snapshot_expires_until_it_is_ended(cluster):
    client = cluster.start_primary(snapshot_timeout="500ms").connect()
    client.write("TABLE.CREATE", "table")
    start_time = time.monotonic()
    client.read("SNAPSHOT.BEGIN", *WAIT)
    wait_until(lambda: get_error_code(client.call("ROW.GET", "table", "key")) == "EXPIRED", "the snapshot expires")
    assert time.monotonic() - start_time >= 0.5
    client.expect_error("EXPIRED", "TABLE.LIST")
    assert client.call("SNAPSHOT.END") == "OK"
    assert client.read("TABLE.LIST").result == [b"table"]
