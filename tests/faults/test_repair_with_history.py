"""`fstore repair` uses the history, and keeps it."""

import json
import random

import pytest

from harness.repair import list_root_backups, repair_database
from harness.transfer import read_tables, run_command, run_successfully
from harness.waiting import wait_until

pytestmark = pytest.mark.page_store

FAST_COLLECTION = {"retention": "1s", "snapshot_timeout": "200ms", "checkpoint_interval": "50ms"}
LOST_CHECKPOINT_ID = 24


def lose_old_manifest(cluster, history):
    """The checkpoints before it all lack one collected pack. Returns the rows."""
    primary = cluster.start_primary(create_history=history, **FAST_COLLECTION)
    client, generator = primary.connect(), random.Random(1)
    # With many tables, over 100 manifests follow each full catalog.
    client.write("TABLE.CREATE", "orders", *(f"idle{index}" for index in range(2000)))
    primary.wait_for_checkpoint(client.write("ROW.PUT", "orders", 0, generator.randbytes(100)))
    [pack_key] = cluster.store.list_objects("packs/")
    while primary.get_info()["checkpoint_id"] < LOST_CHECKPOINT_ID + 2:
        primary.wait_for_checkpoint(client.write("TABLE.CREATE", f"new{generator.random()}"))
    first_backups = list_root_backups(cluster)
    for _ in range(8):
        primary.wait_for_checkpoint(client.write("ROW.PUT", "orders", 0, generator.randbytes(100)))
    wait_until(lambda: not any(map(cluster.store.find_object, [pack_key, *first_backups])), "the garbage is collected")
    tables = read_tables(client, "orders")
    assert primary.stop() == 0
    keys = cluster.store.list_objects("checkpoints/0000000001/")
    cluster.store.delete_object(next(key for key in keys if key.endswith(f"{LOST_CHECKPOINT_ID:06}.manifest")))
    return tables


def test_kept_checkpoint_replaces_a_lost_manifest(cluster):
    tables = lose_old_manifest(cluster, "24h")
    assert "missing pack" not in repair_database(cluster)
    assert read_tables(cluster.start_primary().connect(), "orders") == tables


def test_earlier_checkpoint_that_lacks_packs_counts_as_a_loss(cluster):
    lose_old_manifest(cluster, "24h")
    cluster.store.delete_object(min(cluster.store.list_objects("log/")))  # The history's only checkpoint needs it.
    diagnosis = run_command(cluster, "repair").stdout
    assert "missing pack" in diagnosis
    assert "--accept-data-loss" in diagnosis


@pytest.mark.parametrize("is_later_backup_lost", [False, True])
def test_repair_of_the_root_keeps_a_young_history(cluster, is_later_backup_lost):
    """The first backup of the root in the primary's term precedes the first kept checkpoint."""
    primary = cluster.start_primary(create_history="0s", checkpoint_interval="50ms")
    primary.wait_for_checkpoint(primary.connect().write("TABLE.CREATE", "shop:orders"))
    assert primary.stop() == 0
    run_successfully(cluster, "history", keep="24h")
    earlier_backup_count = len(list_root_backups(cluster))
    primary = cluster.start_primary(checkpoint_interval="50ms")
    client = primary.connect()
    wait_until(lambda: json.loads(run_successfully(cluster, "history", json=True))["checkpoints"], "the history starts")
    position = client.write("ROW.PUT", "shop:orders", 1, "paid")
    primary.wait_for_checkpoint(position)
    primary.wait_for_checkpoint(client.write("TABLE.DROP", "shop:orders"))
    primary.kill()
    later_backups = list_root_backups(cluster)[earlier_backup_count + 1 :]
    for key in ["root", *(later_backups if is_later_backup_lost else [])]:
        cluster.store.delete_object(key)
    repair_database(cluster)

    client = cluster.start_primary().connect()
    run_successfully(cluster, "restore", prefix="shop:", position=position)
    assert read_tables(client) == {b"shop:orders": {b"1": b"paid"}}
    run_successfully(cluster, "inspect", verify=True)


def test_diagnosis_does_not_seal_the_log_nodes(cluster):
    cluster.uses_log_nodes = False  # It enables them itself.
    primary = cluster.start_primary()
    cluster.enable_log_nodes()
    client = primary.connect()
    primary.wait_for_checkpoint(client.write("TABLE.CREATE", "orders"))
    cluster.page_store.set_faults({"fault": "stall", "methods": ["PUT"], "key_contains": "/packs/"})
    client.write_to_store("ROW.PUT", "orders", 1, "paid")
    segment_key = max(cluster.store.list_objects("log/"))
    for index in range(2, 5):
        client.write_to_store("ROW.PUT", "orders", index, "paid")
    primary.kill()
    cluster.page_store.set_faults()
    cluster.store.delete_object(segment_key)

    diagnosis = run_command(cluster, "repair").stdout
    assert "from the log nodes" in diagnosis
    assert "nothing was changed" in diagnosis
    assert all("status=open" in node.get_info()["generation0"] for node in cluster.log_nodes)
