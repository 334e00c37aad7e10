"""`fstore repair` uses the history, and keeps it."""

import json
import random

import pytest

from harness.repair import list_root_backups, repair_database
from harness.standby import Copier
from harness.transfer import IMPORTED_PACK_PREFIX, read_tables, run_command, run_successfully, write_shuffled_file
from harness.waiting import wait_until

pytestmark = pytest.mark.page_store

FAST_COLLECTION = {"retention": "1s", "snapshot_timeout": "200ms", "checkpoint_interval": "50ms"}
LOST_CHECKPOINT_ID = 24


def import_table(cluster, name, **options):
    path = write_shuffled_file(cluster.directory / "rows.jsonl", {name: {b"key": b"value"}})
    return run_successfully(cluster, "import", path, **options).strip()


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


@pytest.mark.log_nodes
def test_kept_checkpoint_replaces_a_lost_manifest(cluster):
    tables = lose_old_manifest(cluster, "24h")
    diagnosis = repair_database(cluster)
    assert "missing pack" not in diagnosis
    assert "bytes of log in memory" in diagnosis
    assert read_tables(cluster.start_primary().connect(), "orders") == tables


@pytest.mark.log_nodes
def test_repair_names_a_lost_pack_that_the_log_attaches(cluster):
    primary = cluster.start_primary(create_history="24h")
    import_table(cluster, b"products")
    primary.wait_for_checkpoint(primary.connect().write("TABLE.CREATE", "orders"))
    primary.kill()
    lost_key = min(cluster.store.list_objects(IMPORTED_PACK_PREFIX))
    for key in [lost_key, *cluster.store.list_objects("checkpoints/0000000001/")]:
        cluster.store.delete_object(key)
    diagnosis = run_command(cluster, "repair").stdout
    assert "continue from checkpoint 0 " in diagnosis
    assert lost_key in diagnosis


@pytest.mark.log_nodes
def test_repair_soon_after_a_full_catalog_continues_from_the_newest_checkpoint(cluster):
    """Fewer than three checkpoints follow the full catalog of checkpoint 8."""
    primary = cluster.start_primary(create_history="24h", checkpoint_interval="50ms", retention="1h")
    client = primary.connect()
    primary.wait_for_checkpoint(client.write("TABLE.CREATE", "orders"))
    primary.wait_for_checkpoint(client.write("ROW.PUT", "orders", 0, "paid"))
    lost_key = min(cluster.store.list_objects("packs/"))
    for index in range(7):
        primary.wait_for_checkpoint(client.write("TABLE.CREATE", f"new{index}"))
    assert primary.stop() == 0
    first_backups = list_root_backups(cluster)
    primary = cluster.start_primary(retention="1h")
    wait_until(lambda: set(list_root_backups(cluster)) - set(first_backups), "the new term has a backup")
    assert primary.stop() == 0
    for key in ["root", lost_key, *first_backups]:
        cluster.store.delete_object(key)
    assert "bytes of log in memory" not in run_successfully(cluster, "repair", apply=True)


@pytest.mark.log_nodes
@pytest.mark.parametrize("is_imported", [False, True])
def test_lost_pack_does_not_rewind_the_repair_of_a_root(cluster, standby, is_imported):
    """Nodes would hold the log of the whole history in memory, and the copier would suspect a rollback."""
    primary = cluster.start_primary(create_history="24h", checkpoint_interval="50ms", retention="1h")
    client = primary.connect()
    primary.wait_for_checkpoint(client.write("TABLE.CREATE", "orders"))
    if is_imported:
        import_table(cluster, b"products")
    else:
        primary.wait_for_checkpoint(client.write("ROW.PUT", "orders", 0, "paid"))
    lost_key = min(cluster.store.list_objects("packs/"))
    for index in range(8):
        position = client.write("TABLE.CREATE", f"new{index}")
        primary.wait_for_checkpoint(position)
    assert primary.stop() == 0
    # The plan also compares the checkpoints of the root's backups, so those that a collector would delete must go.
    first_backups = list_root_backups(cluster)
    primary = cluster.start_primary(retention="1h")
    wait_until(lambda: set(list_root_backups(cluster)) - set(first_backups), "the new term has a backup")
    copier = Copier(cluster, standby)
    copier.wait_for_position(position, "checkpoint_position")
    assert copier.process.stop() == 0
    assert primary.stop() == 0
    for key in ["root", lost_key, *first_backups]:
        cluster.store.delete_object(key)

    diagnosis = run_successfully(cluster, "repair", apply=True)
    assert lost_key in diagnosis
    assert "bytes of log in memory" not in diagnosis
    copier.process.restart()
    copier.wait_for_position(cluster.start_primary().connect().write("TABLE.CREATE", "last"))


@pytest.mark.log_nodes
def test_history_is_thinned_after_a_repair_that_follows_an_import(cluster):
    """The store still has the list of the import's tables, which has the name of a pack."""
    primary = cluster.start_primary(create_history="1h", checkpoint_interval="50ms")
    client = primary.connect()
    primary.wait_for_checkpoint(client.write("TABLE.CREATE", "orders"))
    import_id = import_table(cluster, b"staged", stage=True)
    import_table(cluster, b"first")
    run_successfully(cluster, "import", commit=import_id)
    primary.wait_for_checkpoint(client.write("ROW.PUT", "orders", 1, "paid"))
    assert primary.stop() == 0
    cluster.store.delete_object("root")
    run_successfully(cluster, "repair", apply=True)

    primary = cluster.start_primary(checkpoint_interval="50ms")
    import_table(cluster, b"second")
    import_table(cluster, b"third")

    def is_thinned():
        return len(json.loads(run_successfully(cluster, "history", json=True))["checkpoints"]) == 2

    wait_until(lambda: "not thinning" in primary.read_log() or is_thinned(), "the primary has tried to thin", 30)
    assert "not thinning" not in primary.read_log()


def test_earlier_checkpoint_that_lacks_packs_counts_as_a_loss(cluster):
    lose_old_manifest(cluster, "24h")
    cluster.store.delete_object(min(cluster.store.list_objects("log/")))  # The history's only checkpoint needs it.
    diagnosis = run_command(cluster, "repair").stdout
    assert "missing pack" in diagnosis
    assert "--accept-data-loss" in diagnosis


@pytest.mark.log_nodes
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


# Not strict: the peak depends on how soon the primary writes a checkpoint.
@pytest.mark.heavy
@pytest.mark.xfail(reason="a node replays the whole log after the kept checkpoint into memory before it writes one")
def test_primary_stays_within_its_memory_bound_after_a_repair_from_the_history(cluster):
    primary = cluster.start_primary(create_history="24h", **FAST_COLLECTION)
    client = primary.connect()
    client.write("TABLE.CREATE", "orders")
    for _ in range(100):
        primary.wait_for_checkpoint(client.write("ROW.PUT", "orders", 0, b"x" * (4 << 20)))
    primary.kill()
    for key in cluster.store.list_objects("checkpoints/0000000001/"):
        cluster.store.delete_object(key)
    run_successfully(cluster, "repair", apply=True)
    primary = cluster.start_primary(memory_cache="64MiB")
    primary.wait_for_checkpoint(primary.connect().write("ROW.PUT", "orders", 0, "shipped"))
    assert primary.get_peak_resident_bytes() < 300 << 20
