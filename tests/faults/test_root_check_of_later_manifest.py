"""The check for an outdated root, with store faults on a later manifest or on the log that it includes."""

import time

import pytest

from harness.repair import (
    REFUSED_BACKUPS,
    delete_log_without_backup,
    repair_database,
    start_primary_without_backups,
)
from harness.transfer import SHORT_RETENTION, generate_tables, start_command
from harness.waiting import wait_until

pytestmark = pytest.mark.page_store

NOT_FOUND_FAULT = {"fault": "status", "status": 404, "code": "NoSuchKey", "methods": ["GET"]}
ROOT_PUT_STALL = {"fault": "stall", "methods": ["PUT"], "key_contains": "/root"}


def get_last_manifest_key(cluster):
    return max(key for key in cluster.store.list_objects("checkpoints/") if key.endswith(".manifest"))


@pytest.mark.parametrize("fault_count", [1, 6])
def test_false_404_does_not_end_the_refusal_of_an_outdated_root(cluster, fault_count):
    primary = start_primary_without_backups(cluster, create_history="0s", **SHORT_RETENTION)
    outdated_root = cluster.store.get_object("root")
    primary.wait_for_checkpoint(primary.connect().write("TABLE.CREATE", "acknowledged"))
    delete_log_without_backup(cluster)
    primary.kill()
    cluster.store.put_object("root", outdated_root)
    node = cluster.spawn_node("primary")
    wait_until(lambda: "rolled the root back" in node.read_log(), "the node refuses the root")
    fault = NOT_FOUND_FAULT | {"key_contains": get_last_manifest_key(cluster), "count": fault_count}
    cluster.page_store.set_faults(fault)
    cluster.page_store.wait_for_injections(1)
    time.sleep(4)
    node.connect().expect_error("LOADING", "TABLE.LIST")
    assert cluster.store.get_object("root") == outdated_root


def test_undeliverable_manifest_does_not_hide_the_collected_end_of_the_log(cluster):
    primary = start_primary_without_backups(cluster, create_history="0s", **SHORT_RETENTION)
    outdated_root = cluster.store.get_object("root")
    failed_deletion = {"fault": "status_503", "methods": ["DELETE"]}
    cluster.page_store.set_faults(REFUSED_BACKUPS, failed_deletion)
    primary.connect().write("TABLE.CREATE", "first")
    first_key = min(cluster.store.list_objects("log/0000000001/"))
    cluster.page_store.set_faults(REFUSED_BACKUPS, failed_deletion | {"key_contains": first_key})
    primary.wait_for_checkpoint(primary.connect().write("TABLE.CREATE", "acknowledged"))
    delete_log_without_backup(cluster, first_key)
    primary.kill()
    cluster.store.put_object("root", outdated_root)
    cluster.page_store.set_faults(NOT_FOUND_FAULT | {"key_contains": get_last_manifest_key(cluster)})
    node = cluster.spawn_node("primary")
    cluster.page_store.wait_for_injections(3)
    time.sleep(2)
    node.connect().expect_error("LOADING", "TABLE.LIST")
    assert cluster.store.get_object("root") == outdated_root


def test_false_404s_of_its_catalog_do_not_end_the_refusal_of_an_outdated_root(cluster):
    primary = start_primary_without_backups(cluster, create_history="1d", retention="1s", snapshot_timeout="200ms")
    client = primary.connect()
    primary.wait_for_checkpoint(client.write("TABLE.CREATE", "other"))
    time.sleep(3)  # The history keeps no later checkpoint for 5 minutes.
    tables = generate_tables("t", [20, 3000])
    puts = [("ROW.PUT", name, *(field for row in rows.items() for field in row)) for name, rows in tables.items()]
    client.call_transaction(("TABLE.CREATE", *tables), *puts)  # Both tables share their packs.
    primary.wait_for_checkpoint(client.write("ROW.DEL", "other", "key"))
    outdated_root, manifest_key = cluster.store.get_object("root"), get_last_manifest_key(cluster)
    pack_keys = cluster.store.list_objects("packs/").keys()
    primary.wait_for_checkpoint(client.write("TABLE.DROP", "t1"))
    primary.wait_for_checkpoint(client.write("TABLE.DROP", "other"))
    wait_until(lambda: pack_keys.isdisjoint(cluster.store.list_objects("packs/")), "the packs are collected")
    primary.kill()
    cluster.store.put_object("root", outdated_root)
    node = cluster.spawn_node("primary")
    wait_until(lambda: "rolled the root back" in node.read_log(), "the node refuses the root")
    cluster.page_store.set_faults(NOT_FOUND_FAULT | {"key_contains": manifest_key, "count": 3})
    time.sleep(2)
    node.connect().expect_error("LOADING", "TABLE.LIST")
    assert cluster.store.get_object("root") == outdated_root


@pytest.mark.log_nodes
def test_permanent_404_of_a_listed_unpublished_manifest_does_not_block_a_takeover(cluster):
    primary = cluster.start_primary()
    primary.wait_for_checkpoint(primary.connect().write("TABLE.CREATE", "t"))
    published_key = get_last_manifest_key(cluster)
    cluster.page_store.set_faults(ROOT_PUT_STALL)
    primary.connect().write("ROW.PUT", "t", "key", "value")
    wait_until(lambda: get_last_manifest_key(cluster) != published_key, "the next manifest is stored")
    primary.kill()
    cluster.page_store.set_faults(NOT_FOUND_FAULT | {"key_contains": get_last_manifest_key(cluster)})
    assert cluster.start_primary().connect().read_latest("ROW.GET", "t", "key") == b"value"
    cluster.page_store.wait_for_injections(1)


@pytest.mark.parametrize("lost_index", [0, 1, 2])
def test_follower_that_has_applied_a_lost_segment_of_an_unpublished_checkpoint_takes_over(cluster, lost_index):
    primary = cluster.start_primary(checkpoint_interval="3s")
    follower = cluster.start_follower(promotable=True, failover_timeout="3s")
    client = primary.connect()
    follower.wait_for_checkpoint(client.write("TABLE.CREATE", "t"))
    cluster.page_store.set_faults(ROOT_PUT_STALL)
    positions = [client.write("ROW.PUT", "t", index, "value") for index in range(3)]
    follower.connect().read("ROW.GET", "t", 2, "AFTER", positions[2])
    cluster.page_store.wait_for_injections(1)
    cluster.store.delete_object(sorted(cluster.store.list_objects("log/0000000001/"))[-3:][lost_index])
    primary.kill()
    cluster.page_store.set_faults()
    wait_until(lambda: follower.has_info(role="primary"), "the follower takes over", 30)
    follower.connect().write("ROW.PUT", "t", "after", "value")
    for node in [follower, cluster.start_follower()]:
        assert node.connect().read_latest("ROW.SCAN", "t", "KEYSONLY") == [b"0", b"1", b"2", b"after"]


def test_undeliverable_unpublished_manifest_without_a_segment_does_not_block_a_start(cluster):
    primary = cluster.start_primary()
    client = primary.connect()
    client.write("TABLE.CREATE", "t")
    primary.wait_for_checkpoint(client.write("ROW.PUT", "t", "key", "value", "deleted", "value"))
    primary.wait_for_checkpoint(client.write("ROW.DEL", "t", "deleted"))
    time.sleep(0.5)
    cluster.page_store.set_faults(ROOT_PUT_STALL)
    start_command(cluster, "purge")  # It causes a checkpoint without a segment.
    cluster.page_store.wait_for_injections(1)
    primary.kill()
    key = get_last_manifest_key(cluster)
    cluster.page_store.set_faults({"fault": "status_503", "methods": ["GET"], "key_contains": key})
    follower = cluster.spawn_node("follower")
    wait_until(lambda: follower.has_info(state="serving"), "the follower serves", 20)


NEEDS_REPAIR = pytest.mark.xfail(reason="an outdated root leaves the same objects", raises=AssertionError, strict=True)


@pytest.mark.parametrize("is_repaired", [True, pytest.param(False, marks=NEEDS_REPAIR)])
def test_primary_starts_despite_a_damaged_unpublished_manifest_without_a_segment(cluster, is_repaired):
    primary = cluster.start_primary()
    client = primary.connect()
    client.write("TABLE.CREATE", "t")
    primary.wait_for_checkpoint(client.write("ROW.PUT", "t", "key", "value", "deleted", "value"))
    primary.wait_for_checkpoint(client.write("ROW.DEL", "t", "deleted"))
    published_key = get_last_manifest_key(cluster)
    cluster.page_store.set_faults(ROOT_PUT_STALL)
    purge = start_command(cluster, "purge")  # It causes a checkpoint without a segment.
    wait_until(lambda: get_last_manifest_key(cluster) != published_key, "the next manifest is stored")
    cluster.page_store.wait_for_injections(1)
    purge.kill()
    primary.kill()
    cluster.page_store.set_faults()
    cluster.store.put_object(get_last_manifest_key(cluster), b"damaged")
    if is_repaired:
        repair_database(cluster)
    node = cluster.spawn_node("primary")
    wait_until(lambda: "fstore repair" in node.read_log() or "primary of term" in node.read_log(), "the node decides")
    assert "primary of term" in node.read_log()
    node.wait_until_primary()
    assert node.connect().read_latest("ROW.SCAN", "t", "KEYSONLY") == [b"key"]


def test_follower_starts_before_the_root_put_of_a_checkpoint_despite_stalled_log_listings(cluster):
    primary = cluster.start_primary()
    client = primary.connect()
    primary.wait_for_checkpoint(client.write("TABLE.CREATE", "t"))
    published_key = get_last_manifest_key(cluster)
    cluster.page_store.set_faults(
        {"fault": "stall", "delay_ms": 40_000, "methods": ["LIST"], "key_contains": "/log/"},
        ROOT_PUT_STALL | {"delay_ms": 900},
    )
    client.write("ROW.PUT", "t", "key", "value")
    wait_until(lambda: get_last_manifest_key(cluster) != published_key, "the next manifest is stored")
    follower = cluster.spawn_node("follower")
    wait_until(lambda: follower.has_info(state="serving"), "the follower serves", 10)
