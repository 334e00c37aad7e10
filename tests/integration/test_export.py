import csv
import io
import json
import random

import pytest

from harness.transfer import generate_tables, read_tables, run_command, run_successfully, start_command, write_tables
from harness.waiting import wait_until

FRAGMENTS = [b"", b"a", b" ", b",", b'"', b"'", b"\\", b"\n", b"\r", b"\t", b"\0", b"\xff", b"\xf8", b"=", b"-", b"+"]
FRAGMENTS += [b"@", b"1", b"{", "é".encode(), "😀".encode(), b"\xed\xa0\x80", b"\xef\xbb\xbf", b"key", b"\x7f"]


def generate_bytes(generator):
    return b"".join(generator.choices(FRAGMENTS, k=generator.choice([0, 1, 1, 2, 3, 8])))


@pytest.mark.parametrize("file_format", ["csv", "jsonl"])
@pytest.mark.parametrize("seed", range(2))
def test_an_export_imports_back_byte_for_byte(cluster, tmp_path, file_format, seed):
    generator = random.Random(seed)
    client = cluster.start_primary().connect()
    tables = {
        generate_bytes(generator) or b"table": {
            generate_bytes(generator): generate_bytes(generator) for _ in range(generator.choice([0, 1, 100]))
        }
        for _ in range(100)
    }
    tables[b"\xfe" * 255] = {b"\xff" * 4096: generator.randbytes(2**24) if seed == 0 else b'"\n' * 2**23}
    tables[b" "] = {b" ": b""}
    write_tables(client, tables)
    path = tmp_path / f"copy.{file_format}"
    run_successfully(cluster, "export", output=path)
    client.write("TABLE.DROP", *tables)
    run_successfully(cluster, "import", path)
    assert read_tables(client) == tables
    run_successfully(cluster, "export", output=tmp_path / "again", format=file_format)
    assert (tmp_path / "again").read_bytes() == path.read_bytes()


def test_records_are_plain_and_no_cell_is_a_formula(shared_cluster, writer, name):
    write_tables(writer, {name.encode(): {b"a": b"=1+1", b"b": b"-4.5", b"c": b"\xff"}, f"{name}-empty".encode(): {}})
    lines = run_successfully(shared_cluster, "export", prefix=name).splitlines()
    assert [json.loads(line) for line in lines] == [
        {"table": name, "key": "a", "value": "=1+1"},
        {"table": name, "key": "b", "value": "-4.5"},
        {"table": name, "key": "c", "value": "/w==", "encoding": "value:base64"},
        {"table": f"{name}-empty", "encoding": "no-row"},
    ]
    rows = list(csv.reader(io.StringIO(run_successfully(shared_cluster, "export", prefix=name, format="csv"))))
    assert rows[:3] == [
        ["table", "key", "value", "encoding"],
        [name, "a", "'=1+1", "value:apostrophe"],
        [name, "b", "-4.5", ""],
    ]


@pytest.mark.sanitizer
def test_runs_and_deletions_are_merged_across_slices(shared_cluster, primary, writer, name):
    generator = random.Random(1)
    tables = generate_tables(name, [14_000, 3, 5000, 100])
    primary.wait_for_checkpoint(write_tables(writer, tables))
    for change_count in [120, 30, 6]:
        for table, rows in tables.items():
            keys = generator.sample(sorted(rows), min(change_count, len(rows) // 2 + 1)) if rows else [b"absent"]
            for key in keys:
                rows.pop(key, None)
            position = writer.write("ROW.DEL", table, *keys)
            if len(rows) > 1000:
                changed_rows = {key + b"+": b"new" * 100 for key in keys} | {keys[0]: b"again"}
                position = writer.write("ROW.PUT", table, *(field for row in changed_rows.items() for field in row))
                rows |= changed_rows
        primary.wait_for_checkpoint(position)
    expected = [
        record
        for table, rows in tables.items()
        for record in [
            {"table": table.decode(), "key": key.decode(), "value": rows[key].decode()} for key in sorted(rows)
        ]
        or [{"table": table.decode(), "encoding": "no-row"}]
    ]
    assert [
        json.loads(line) for line in run_successfully(shared_cluster, "export", prefix=name).splitlines()
    ] == expected


def test_it_includes_writes_that_no_checkpoint_has_yet(cluster):
    write_tables(cluster.start_primary(checkpoint_interval="1h").connect(), {b"t": {b"k": b"v"}})
    assert json.loads(run_successfully(cluster, "export")) == {"table": "t", "key": "k", "value": "v"}


def test_output_errors_are_reported(shared_cluster, tmp_path, table):
    for path, message in [(tmp_path / "missing" / "file", "No such file"), ("/dev/full", "No space left")]:
        result = run_command(shared_cluster, "export", prefix=table, output=path)
        assert result.returncode == 1
        assert message in result.stderr


def test_a_store_outage_at_the_start_is_retried(cluster):
    write_tables(cluster.start_primary().connect(), {b"t": {b"k": b"v"}})
    cluster.store.kill()
    exporter = start_command(cluster, "export")
    wait_until(lambda: "retrying" in exporter.read_log(), "the export retries")
    cluster.store.restart()
    assert exporter.wait_for_exit() == 0
    assert "exported 1 rows" in exporter.read_log()
