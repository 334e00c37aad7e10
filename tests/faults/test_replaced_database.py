"""A process that outlives its database changes nothing of the database that has the prefix next."""

import time

import pytest

from harness.request_gate import start_request_gate
from harness.store import format_store_url
from harness.transfer import (
    IMPORTED_PACK_PREFIX,
    SHORT_RETENTION,
    read_tables,
    run_successfully,
    start_command,
    write_shuffled_file,
    write_tables,
)
from harness.waiting import wait_until

pytestmark = pytest.mark.page_store

OLD_TABLES = {b"old": {b"key": b"old value"}}
NEW_TABLES = {b"new": {b"key": b"new value"}}


def delete_all_objects(cluster):
    for key in cluster.store.list_objects():
        cluster.store.delete_object(key)


def assert_database_has(cluster, tables):
    run_successfully(cluster, "inspect", verify=True)
    assert read_tables(cluster.start_follower().connect()) == tables


@pytest.mark.log_nodes
def test_late_deletions_spare_the_database_that_was_restored_from_a_copy(cluster):
    gate = start_request_gate(cluster)
    old_primary = cluster.start_primary(store=format_store_url(gate.port), create_history="0s", **SHORT_RETENTION)
    write_tables(old_primary.connect(), OLD_TABLES)
    backup_url = format_store_url(cluster.store_port) + "-backup"
    run_successfully(cluster, "copy", to=backup_url)
    gate.hold_from("DELETE", "/packs/")
    old_primary.connect().write("TABLE.DROP", "old")
    gate.wait_until_holding()

    delete_all_objects(cluster)
    run_successfully(cluster, "copy", store=backup_url, to=format_store_url(cluster.store_port))
    gate.release_requests()
    assert old_primary.wait_for_exit() == 1
    assert_database_has(cluster, OLD_TABLES)


@pytest.mark.parametrize(("has_successor", "is_throttled"), [(False, False), (True, False), (False, True)])
def test_paused_primary_deletes_nothing_from_a_store_that_was_rolled_back(cluster, has_successor, is_throttled):
    old_primary = cluster.start_primary(create_history="0s", retention="2s", snapshot_timeout="100ms")
    old_primary.wait_for_checkpoint(write_tables(old_primary.connect(), OLD_TABLES))
    old_primary.pause()
    objects = {key: cluster.store.get_object(key) for key in cluster.store.list_objects()}
    old_primary.resume()
    old_primary.wait_for_checkpoint(old_primary.connect().write("TABLE.DROP", "old"))
    if is_throttled:  # The pause comes between two attempts of a DELETE.
        cluster.page_store.set_faults({"fault": "status_503", "methods": ["DELETE"], "key_contains": "/packs/"})
        cluster.page_store.wait_for_injections(3)
    old_primary.pause()
    time.sleep(0.5)  # The store answers the requests that it has received.
    cluster.page_store.set_faults()

    delete_all_objects(cluster)
    for key, body in objects.items():
        cluster.store.put_object(key, body)
    if has_successor:  # Its root has a later term and a higher version, like that of any successor.
        successor = cluster.start_primary()
        client = successor.connect()
        for command in ["TABLE.CREATE", "TABLE.DROP"] * 3:
            successor.wait_for_checkpoint(client.write(command, "other"))
    time.sleep(2.5)  # The deletions are now due.
    old_primary.resume()
    assert old_primary.wait_for_exit() == 1
    assert_database_has(cluster, OLD_TABLES)


@pytest.mark.parametrize("key_part", ["/packs/", "/log/"])
def test_late_puts_spare_the_recreated_database(cluster, key_part):
    gate = start_request_gate(cluster)
    old_primary = cluster.start_primary(store=format_store_url(gate.port))
    gate.hold_from("PUT", key_part)
    client = old_primary.connect()
    for command in [("MULTI",), ("TABLE.CREATE", "old"), ("ROW.PUT", "old", "key", "old value"), ("EXEC",)]:
        client.send(*command)
    gate.wait_until_holding()

    delete_all_objects(cluster)
    primary = cluster.start_primary()
    if key_part == "/log/":
        gate.release_requests()
    primary.wait_for_checkpoint(write_tables(primary.connect(), NEW_TABLES))
    gate.release_requests()
    assert old_primary.wait_for_exit() == 1
    assert_database_has(cluster, NEW_TABLES)


@pytest.mark.log_nodes
def test_import_spares_the_recreated_database(cluster, tmp_path):
    old_primary = cluster.start_primary()
    gate = start_request_gate(cluster)
    gate.hold_from("PUT", IMPORTED_PACK_PREFIX)
    old_path = write_shuffled_file(tmp_path / "old.jsonl", OLD_TABLES)
    importer = start_command(cluster, "import", old_path, store=format_store_url(gate.port), replace=True)
    gate.wait_until_holding()
    old_primary.kill()

    delete_all_objects(cluster)
    cluster.start_primary()
    run_successfully(cluster, "import", write_shuffled_file(tmp_path / "new.jsonl", NEW_TABLES))
    gate.release_requests()
    assert importer.wait_for_exit() == 1
    assert "has replaced" in importer.read_log()
    assert_database_has(cluster, NEW_TABLES)


@pytest.mark.log_nodes
def test_restore_spares_the_recreated_database(cluster, tmp_path):
    old_primary = cluster.start_primary(create_history="1h")
    position = write_tables(old_primary.connect(), OLD_TABLES)
    gate = start_request_gate(cluster)
    gate.hold_from("PUT", IMPORTED_PACK_PREFIX)
    options = {"store": format_store_url(gate.port), "prefix": "old", "position": position, "replace": True}
    restore = start_command(cluster, "restore", multiple_tenants=True, **options)
    gate.wait_until_holding()
    old_primary.kill()

    delete_all_objects(cluster)
    cluster.start_primary()
    # Lease ids start at 1 again, and the restore has used two.
    for _ in range(2):
        run_successfully(cluster, "import", write_shuffled_file(tmp_path / "new.jsonl", NEW_TABLES), replace=True)
    gate.release_requests()
    assert_database_has(cluster, NEW_TABLES)
    assert restore.wait_for_exit() == 1


@pytest.mark.log_nodes
def test_late_deletion_of_a_hot_set_spares_the_recreated_database(cluster):
    def start_database():
        primary = cluster.start_primary(**SHORT_RETENTION)
        primary.wait_for_checkpoint(write_tables(primary.connect(), OLD_TABLES))
        key_namespace = min(cluster.store.list_objects("checkpoints/")).split("/")[2].partition(".")[0][:-16]
        key = f"hot-sets/{key_namespace}0123456789abcdef"
        cluster.store.put_object(key, b"of a removed node")
        return primary, key

    old_primary, _ = start_database()
    gate = start_request_gate(cluster)
    gate.hold_from("PUT", "/hot-sets/")
    purge = start_command(cluster, "purge", store=format_store_url(gate.port))
    gate.wait_until_holding()
    purge.kill()
    old_primary.kill()

    delete_all_objects(cluster)
    _, key = start_database()
    gate.release_requests()
    assert cluster.store.get_object(key) == b"of a removed node"


@pytest.mark.log_nodes
@pytest.mark.parametrize("directory", ["hot-sets", "challenges"])
def test_purge_and_garbage_collection_spare_a_copy_in_a_directory_of_the_source(cluster, directory):
    primary = cluster.start_primary(create_history="0s", **SHORT_RETENTION)
    write_tables(primary.connect(), OLD_TABLES)
    # These directories are not always empty, so the objects stand for those of a copy.
    keys = {f"{directory}/root", f"{directory}/copy"}
    for key in keys:
        cluster.store.put_object(key, b"of another database")
    cluster.store.put_object("challenges/0123456789abcdef", b"garbage")
    run_successfully(cluster, "purge")
    wait_until(lambda: not cluster.store.find_object("challenges/0123456789abcdef"), "the challenge is collected")
    assert keys <= cluster.store.list_objects().keys()
