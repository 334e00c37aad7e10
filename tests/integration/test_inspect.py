"""`fstore inspect`. tests/inspect plants every kind of damage."""

import json
import random
import threading

import pytest

from harness.client import Client
from harness.process import run_program
from harness.store import format_store_url
from harness.values import generate_value

DAMAGE_EXIT_STATUS = 3


def run_inspect(cluster, *arguments, expected_status=0):
    result = run_program(cluster.binary, "inspect", "--store", format_store_url(cluster.store_port), *arguments)
    assert result.returncode == expected_status, result.stdout + result.stderr
    return result


def read_report(cluster, *arguments, expected_status=0):
    return json.loads(run_inspect(cluster, "--json", *arguments, expected_status=expected_status).stdout)


def write_checkpoint(primary, *commands):
    """Returns the id of a checkpoint that ends with the commands."""
    primary.wait_for_checkpoint(primary.connect().call_transaction(*commands)[0])
    return primary.get_info()["checkpoint_id"]


def build_rows(row_count, value_bytes):
    return [field for index in range(row_count) for field in (f"key{index:06}", generate_value(value_bytes, index))]


@pytest.mark.sanitizer
def test_reports_describe_the_checkpoints(cluster):
    primary = cluster.start_primary()
    assert read_report(cluster, "--verify")["damage"] == []
    odd_name = b"b:\xff\n\x1b[2J"
    first_id = write_checkpoint(
        primary,
        ["TABLE.CREATE", "a:kept", "a:dropped", "a:old", "a:same", odd_name],
        ["ROW.PUT", "a:kept", *build_rows(100, 200)],
        ["ROW.PUT", "a:dropped", *build_rows(3, 1)],
    )
    for index in range(10):  # Enough for a full catalog.
        write_checkpoint(primary, ["ROW.PUT", odd_name, index, "value"])
    last_id = write_checkpoint(
        primary,
        ["TABLE.DROP", "a:dropped"],
        ["TABLE.RENAME", "a:old", "c:new"],
        ["TABLE.CREATE", "a:created"],
        ["ROW.PUT", "a:kept", "new", "row"],
    )
    info = primary.get_info()
    primary.stop()
    objects = cluster.store.list_objects()

    summary = read_report(cluster)
    assert (summary["database_id"], summary["primary_address"]) == (str(info["database_id"]).zfill(16), primary.address)
    assert (summary["checkpoint_id"], summary["log_end_position"]) == (last_id, info["applied_position"])
    assert (summary["table_count"], summary["stored_row_count"]) == (5, 111)
    assert (summary["object_count"], summary["object_bytes"]) == (len(objects), sum(objects.values()))
    checkpoints = read_report(cluster, "--checkpoints")["checkpoints"]
    assert [checkpoint["id"] for checkpoint in checkpoints] == list(range(1, last_id + 1))
    assert (checkpoints[-1]["changed_table_count"], checkpoints[-1]["dropped_table_count"]) == (3, 1)

    tables = read_report(cluster, "--tables", "--checkpoint", first_id, "--prefix", "a:")["tables"]
    row_counts = [("a:dropped", 3), ("a:kept", 100), ("a:old", 0), ("a:same", 0)]
    assert [(table["name"], table["stored_row_count"]) for table in tables] == row_counts
    changes = read_report(cluster, "--diff", first_id, last_id, "--prefix", "a:")["changes"]
    assert [(row["change"], row["name"], row["previous_name"], row["stored_row_change"]) for row in changes] == [
        ("created", "a:created", None, 0),
        ("dropped", "a:dropped", None, -3),
        ("rewritten", "a:kept", None, 1),
        ("renamed", "c:new", "a:old", 0),
    ]
    assert len(read_report(cluster, "--diff", 0, last_id)["changes"]) == 5
    assert read_report(cluster, "--diff", last_id, last_id)["changes"] == []
    for arguments in [["--tables"], ["--diff", first_id, last_id]]:
        assert r"b:\xff\n\x1b[2J" in run_inspect(cluster, *arguments).stdout
    assert "checkpoints 0 to" in run_inspect(cluster, "--diff", 1, last_id + 1, expected_status=1).stderr
    assert cluster.store.list_objects() == objects


def test_damage_is_named_with_its_tables(cluster):
    primary = cluster.start_primary()
    write_checkpoint(primary, ["TABLE.CREATE", "intact"], ["ROW.PUT", "intact", "key", "value"])
    earlier_keys = set(cluster.store.list_objects("packs/"))
    write_checkpoint(primary, ["TABLE.CREATE", "broken"], ["ROW.PUT", "broken", *build_rows(200, 200)])
    primary.stop()
    for key in set(cluster.store.list_objects("packs/")) - earlier_keys:
        body = cluster.store.get_object(key)
        for damaged_body in [body[:30] + bytes([body[30] ^ 1]) + body[31:], body[:30], None]:
            cluster.store.put_object(key, damaged_body) if damaged_body else cluster.store.delete_object(key)
            [damage] = read_report(cluster, "--verify", expected_status=DAMAGE_EXIT_STATUS)["damage"]
            assert (damage["object"], damage["tables"]) == (key, ["broken"])
        assert f"damaged: {key}\n" in run_inspect(cluster, "--verify", expected_status=DAMAGE_EXIT_STATUS).stdout
        cluster.store.put_object(key, body)
    run_inspect(cluster, "--verify")

    cluster.store.delete_object("root")
    for arguments in [[], ["--verify"], ["--tables"]]:
        result = run_inspect(cluster, *arguments, expected_status=DAMAGE_EXIT_STATUS)
        assert "root" in result.stdout + result.stderr


@pytest.mark.sanitizer
def test_live_database_verifies_while_its_objects_are_collected(cluster):
    primary = cluster.start_primary(checkpoint_interval="20ms", retention="2s", snapshot_timeout="1s")
    write_checkpoint(primary, ["TABLE.CREATE", "table"], ["ROW.PUT", "table", *build_rows(5000, 300)])
    first_keys = set(cluster.store.list_objects("packs/"))
    is_stopped = threading.Event()

    def overwrite_rows():
        generator = random.Random(1)
        with Client(primary.port) as writer:
            while not is_stopped.wait(0.01):
                keys = [f"key{generator.randrange(5000):06}" for _ in range(100)]
                writer.write("ROW.PUT", "table", *(field for key in keys for field in (key, generator.randbytes(300))))

    thread = threading.Thread(target=overwrite_rows)
    thread.start()
    try:
        while first_keys & set(cluster.store.list_objects("packs/")):
            assert read_report(cluster, "--verify", "--parallel", 1)["checked_page_count"] > 0
    finally:
        is_stopped.set()
        thread.join()


def test_bad_arguments_are_refused(cluster):
    cluster.start_store()
    assert "no fstore database" in run_inspect(cluster, expected_status=1).stderr
    for arguments in [
        ["--tables", "--verify"],
        ["--diff", 1],
        ["--diff", 1, -1],
        ["--checkpoint", 1],
        ["--prefix", "a"],
    ]:
        run_inspect(cluster, *arguments, expected_status=2)
