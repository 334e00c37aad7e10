"""Staged imports and backups on a standby."""

import pytest

from harness.request_gate import start_request_gate
from harness.standby import Copier, get_log_end
from harness.store import format_store_url
from harness.transfer import (
    IMPORTED_PACK_PREFIX,
    SHORT_RETENTION,
    generate_tables,
    read_tables,
    run_command,
    run_successfully,
    start_command,
    write_shuffled_file,
)
from harness.waiting import wait_until


@pytest.mark.parametrize("is_resumable", [False, True])
def test_staged_import_commits_after_a_planned_switch(cluster, standby, tmp_path, is_resumable):
    primary = cluster.start_primary()
    copier = Copier(cluster, standby)
    copier.wait_for_position(primary.connect().write("TABLE.CREATE", "orders"))
    tables = generate_tables("imported:", [500])
    path = write_shuffled_file(tmp_path / "rows.jsonl", tables)
    import_id = int(run_successfully(cluster, "import", path, stage=True, resume_dir=is_resumable and tmp_path / "a"))
    contents_key = max(cluster.store.list_objects(IMPORTED_PACK_PREFIX))
    wait_until(lambda: contents_key in standby.store.list_objects(IMPORTED_PACK_PREFIX), "the contents are copied")
    wait_until(lambda: copier.get_metric("pending_import_packs") == 0, "no pack is pending")
    assert primary.stop() == 0
    copier.wait_for_position(get_log_end(cluster))

    successor = standby.start_primary()
    assert copier.process.wait_for_exit() == 0
    run_successfully(standby, "import", commit=import_id)
    assert read_tables(successor.connect(), "imported:") == tables
    run_successfully(standby, "inspect", verify=True)


def start_standby_with_tables(cluster, standby, tmp_path):
    """Returns a connection to the source, and the tables. Each of them has its own packs."""
    writer = cluster.start_primary(create_history="0s", **SHORT_RETENTION).connect()
    tables = {}
    for prefix in "abc":
        imported_tables = generate_tables(prefix, [5])
        run_successfully(cluster, "import", write_shuffled_file(tmp_path / "rows.jsonl", imported_tables))
        tables |= imported_tables
    position = writer.write("TABLE.CREATE", "empty")
    Copier(cluster, standby, retention="1s").wait_for_position(position, "checkpoint_position")
    return writer, tables | {b"empty": {}}


def test_backup_of_a_standby_continues_after_a_pack_is_collected(cluster, standby, tmp_path):
    writer, tables = start_standby_with_tables(cluster, standby, tmp_path)
    pack_keys = sorted(standby.store.list_objects(IMPORTED_PACK_PREFIX))
    gate = start_request_gate(standby)
    gate.hold_from("GET", pack_keys[-1].removeprefix("packs/"))
    url = format_store_url(cluster.store_port) + "/backup"
    backup = start_command(standby, "copy", store=format_store_url(gate.port), to=url, parallel=1)
    gate.wait_until_holding()
    writer.write("TABLE.DROP", b"c0")
    del tables[b"c0"]
    wait_until(lambda: pack_keys[-1] not in standby.store.list_objects("packs/"), "the copier deletes the pack")
    # The run must not read a finished pack again, not even its last checksum.
    standby.store.delete_object(pack_keys[0])
    gate.release_requests()

    assert backup.wait_for_exit() == 0, backup.read_log()
    assert "continuing with the source's newest checkpoint" in backup.read_log()
    run_successfully(cluster, "inspect", store=url, verify=True)
    assert read_tables(cluster.start_primary(store=url).connect()) == tables


def test_backup_of_a_standby_fails_if_a_live_pack_is_lost(cluster, standby, tmp_path):
    start_standby_with_tables(cluster, standby, tmp_path)
    key = min(standby.store.list_objects(IMPORTED_PACK_PREFIX))
    standby.store.delete_object(key)
    result = run_command(standby, "copy", to=format_store_url(cluster.store_port) + "/backup")
    assert result.returncode == 1
    assert key.rpartition("/")[2] in result.stderr
