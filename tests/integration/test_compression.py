"""Compressed pages pass through imports, merges, exports and inspection."""

import json

import pytest

from harness.transfer import IMPORTED_PACK_PREFIX, read_tables, run_successfully, write_shuffled_file

ROWS = {b"key%05d" % index: b'{"id":%d,"status":"paid","currency":"USD"}' % index * 4 for index in range(5000)}
ROW_BYTES = sum(len(key) + len(value) for key, value in ROWS.items())


@pytest.mark.sanitizer
def test_imports_and_checkpoints_compress_their_pages(cluster, tmp_path):
    primary = cluster.start_primary()
    path = write_shuffled_file(tmp_path / "input.jsonl", {b"t": ROWS})
    run_successfully(cluster, "import", commit=int(run_successfully(cluster, "import", path, stage=True)))
    changes = {key: value + b" " for key, value in list(ROWS.items())[::2]}
    position = primary.connect().write("ROW.PUT", "t", *(field for row in changes.items() for field in row))
    primary.wait_for_checkpoint(position)

    for prefix, plain_bytes in [(IMPORTED_PACK_PREFIX, ROW_BYTES), ("packs/0000", ROW_BYTES // 2)]:
        stored_bytes = sum(cluster.store.list_objects(prefix).values())
        assert 0 < stored_bytes < plain_bytes / 2
    assert read_tables(cluster.start_follower().connect()) == {b"t": ROWS | changes}
    run_successfully(cluster, "inspect", verify=True)
    exported = [row for row in map(json.loads, run_successfully(cluster, "export").splitlines()) if "key" in row]
    assert {row["key"].encode(): row["value"].encode() for row in exported} == ROWS | changes
