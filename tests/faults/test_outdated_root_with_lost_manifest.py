"""An outdated root whose log was collected must be refused, also if the newest manifest is deleted or damaged."""

import time

import pytest

from harness.repair import (
    assert_primary_refuses_to_start,
    damage_object,
    delete_log_without_backup,
    repair_database,
    start_primary_without_backups,
)
from harness.transfer import SHORT_RETENTION, run_successfully
from harness.waiting import wait_until

pytestmark = pytest.mark.page_store

SECRET = b"secret-of-a-customer"


def roll_back_root(cluster, has_backups, table_names, loses_last_segments=True):
    """Creates each table in its own checkpoint. Returns the key of the newest manifest."""
    options = SHORT_RETENTION | {"create_history": "0s"}
    primary = cluster.start_primary(**options) if has_backups else start_primary_without_backups(cluster, **options)
    client = primary.connect()
    primary.wait_for_checkpoint(client.write("TABLE.CREATE", "first"))
    outdated_root = cluster.store.get_object("root")
    first_key = min(cluster.store.list_objects("log/"), default="")
    for name in table_names:
        primary.wait_for_checkpoint(client.write("TABLE.CREATE", name))
    if has_backups:
        wait_until(lambda: not cluster.store.list_objects("log/0000000001/"), "the log is collected")
    elif loses_last_segments:
        delete_log_without_backup(cluster)
    else:
        wait_until(lambda: first_key not in cluster.store.list_objects("log/"), "the collector deletes segments")
        time.sleep(1)  # The later ones are due too.
    primary.kill()
    cluster.page_store.set_faults()
    cluster.store.put_object("root", outdated_root)
    return max(key for key in cluster.store.list_objects("checkpoints/") if key.endswith(".manifest"))


@pytest.mark.parametrize("has_backups", [False, True], ids=["without_backup", "with_backup"])
@pytest.mark.parametrize("later_manifest_count", [1, 3])
@pytest.mark.parametrize("manifest_state", ["deleted", "damaged"])
def test_outdated_root_is_refused_until_the_loss_is_accepted(
    request, cluster, manifest_state, later_manifest_count, has_backups
):
    table_names = [b"later%d" % index for index in range(later_manifest_count)]
    key = roll_back_root(cluster, has_backups, table_names)
    assert bool(cluster.store.list_objects("history/")) == has_backups
    if manifest_state == "deleted":
        cluster.store.delete_object(key)
    else:
        damage_object(cluster, key)
    if (manifest_state, later_manifest_count, has_backups) == ("deleted", 1, False):
        # Not strict: a further checkpoint before the kill leaves a manifest as evidence.
        request.applymarker(
            pytest.mark.xfail(raises=AssertionError, reason="the store has lost all evidence of the root")
        )
    assert_primary_refuses_to_start(cluster)
    # Without a backup, nothing shows that a deleted manifest has existed.
    repair_database(cluster, loses_data=has_backups or manifest_state == "damaged")
    assert cluster.start_primary().connect().read_latest("TABLE.LIST") == [b"first", *table_names[:-1]]


@pytest.mark.parametrize("later_manifest_count", [1, 3])
def test_last_segments_replace_a_refused_backup_and_a_lost_manifest(cluster, later_manifest_count):
    table_names = [b"later%d" % index for index in range(later_manifest_count)]
    key = roll_back_root(cluster, False, table_names, loses_last_segments=False)
    cluster.store.delete_object(key)
    if later_manifest_count > 1:
        assert_primary_refuses_to_start(cluster)
        repair_database(cluster)
    assert cluster.start_primary().connect().read_latest("TABLE.LIST") == [b"first", *table_names]


def test_purge_finishes_while_backups_are_refused(cluster):
    client = start_primary_without_backups(cluster, create_history="0s", **SHORT_RETENTION).connect()
    client.write("TABLE.CREATE", "t")
    client.call_transaction(("ROW.PUT", "t", "key", SECRET), ("ROW.DEL", "t", "key"))
    run_successfully(cluster, "purge", timeout="60s")
    assert not [key for key in cluster.store.list_objects() if SECRET in (cluster.store.find_object(key) or b"")]
