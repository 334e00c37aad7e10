"""The leases of imports and exports with late PUTs, lost replies and a wrong clock."""

import time

import pytest

from harness.clock import preload_clock_library
from harness.transfer import (
    IMPORTED_PACK_PREFIX,
    generate_tables,
    read_tables,
    run_command,
    run_successfully,
    start_command,
    write_shuffled_file,
)
from harness.waiting import wait_until

pytestmark = pytest.mark.page_store

FULL_STORE = {"fault": "status_507", "methods": ["PUT"]}
TABLES = generate_tables("shop:", [100])


def stage_import(cluster, **options):
    input_path = write_shuffled_file(cluster.directory / "rows.jsonl", TABLES)
    return run_successfully(cluster, "import", input_path, stage=True, **options).strip()


def list_open_markers(cluster):
    return [key for key in cluster.store.list_objects("history/") if key.endswith(".open")]


@pytest.mark.log_nodes
def test_late_put_does_not_restore_the_open_marker_of_a_staged_import(cluster):
    primary = cluster.start_primary()
    cluster.page_store.set_faults({"fault": "late_put", "key_contains": ".open", "count": 1, "delay_ms": 5000})
    import_id = stage_import(cluster)

    # The first step of a revocation, after which a full store's collector schedules the deletion of the packs.
    (marker_key,) = [key for key in list_open_markers(cluster) if f"/{int(import_id):010}/" in key]
    cluster.store.delete_object(marker_key)
    wait_until(lambda: list_open_markers(cluster), "the store applies the late PUT")

    commit = run_command(cluster, "import", import_id, commit=True)
    assert (commit.returncode, "was discarded" in commit.stderr) == (1, True), commit.stderr
    assert read_tables(primary.connect()) == {}


@pytest.mark.log_nodes
def test_slow_clock_does_not_end_a_lease_on_a_full_store(cluster, tmp_path):
    cluster.start_store()
    set_clock_offset = preload_clock_library(cluster, tmp_path)
    set_clock_offset(-600)
    primary = cluster.start_primary(retention="1s", snapshot_timeout="500ms", checkpoint_interval="1h")
    import_id = stage_import(cluster, lease="5min")
    set_clock_offset(0)

    cluster.page_store.set_faults(FULL_STORE)
    primary.connect().send("TABLE.CREATE", "refused")
    wait_until(lambda: "the store is full: refusing writes" in primary.read_log(), "the primary refuses writes")
    time.sleep(5)  # The collector examines the leases every second.
    assert "deleting the packs of lease" not in primary.read_log()
    assert cluster.store.list_objects(IMPORTED_PACK_PREFIX)

    cluster.page_store.set_faults()
    run_successfully(cluster, "import", import_id, commit=True)


def test_export_leaves_no_lease_if_the_reply_to_its_begin_is_lost(cluster, tmp_path):
    primary = cluster.start_primary()
    primary.wait_for_checkpoint(primary.connect().write("TABLE.CREATE", "orders"))
    key_count = len(cluster.store.list_objects("log/"))
    cluster.page_store.set_faults({"fault": "lose_reply", "hang": True, "methods": ["PUT"], "key_contains": "/log/"})
    export = start_command(cluster, "export", output=tmp_path / "rows.jsonl")
    wait_until(lambda: len(cluster.store.list_objects("log/")) > key_count, "the store has the lease")
    primary.kill()
    cluster.page_store.set_faults()
    primary.restart()
    assert export.wait_for_exit(60) == 0, export.read_log()

    for lease_id in (1, 2):
        assert f"export {lease_id} is not open" in str(primary.connect().call("EXPORT.END", lease_id))
