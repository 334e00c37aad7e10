"""One lost pack that an unpublished manifest releases must not stop every start and takeover."""

import pytest

from harness.repair import (
    assert_primary_refuses_to_start,
    repair_database,
)
from harness.transfer import generate_tables, read_tables, run_successfully, write_tables
from harness.waiting import wait_until

pytestmark = pytest.mark.page_store


@pytest.mark.log_nodes
@pytest.mark.parametrize("is_pack_lost", [False, True], ids=["control", "lost"])
def test_follower_takes_over_after_the_drop_of_a_damaged_table(cluster, is_pack_lost):
    primary = cluster.start_primary()
    follower = cluster.start_follower(promotable=True)
    client = primary.connect()
    follower.wait_for_checkpoint(write_tables(client, generate_tables("damaged", [3])))
    pack_keys = cluster.store.list_objects("packs/")
    follower.wait_for_checkpoint(write_tables(client, {b"healthy": {b"key": b"value"}}))
    if is_pack_lost:
        for key in pack_keys:
            cluster.store.delete_object(key)
    # The primary dies between the PUT of the manifest and that of the root.
    cluster.page_store.set_faults({"fault": "stall", "methods": ["PUT"], "key_contains": "/root"})
    client.write("TABLE.DROP", "damaged0")
    cluster.page_store.wait_for_injections(1)
    primary.kill()
    cluster.page_store.set_faults()
    primary.restart()

    def is_writable():
        return any(isinstance(node.connect().call("ROW.PUT", "healthy", "key", "new"), int) for node in cluster.nodes)

    wait_until(is_writable, "a node accepts a write to the healthy table", 30)


def kill_primary_after_manifest(cluster, has_page_list=True, **options):
    """Returns the tables, and the keys of the packs that the unpublished manifest replaces."""
    primary = cluster.start_primary(create_history="0s", **options)
    client = primary.connect()
    tables = generate_tables("t", [3])
    # In one transaction, so that no checkpoint has the table without a pack.
    puts = [["ROW.PUT", "t0", *row] for row in tables[b"t0"].items()]
    primary.wait_for_checkpoint(client.call_transaction(["TABLE.CREATE", "t0"], *puts)[-1])
    pack_keys = list(cluster.store.list_objects("packs/"))
    cluster.page_store.set_faults({"fault": "stall", "methods": ["PUT"], "key_contains": "/root"})
    tables[b"t0"][b"new"] = b"x" * 3000
    client.write("ROW.PUT", "t0", "new", tables[b"t0"][b"new"])
    cluster.page_store.wait_for_injections(1)
    primary.kill()
    cluster.page_store.set_faults()
    if not has_page_list:
        cluster.store.delete_object(max(key for key in cluster.store.list_objects("checkpoints/") if ".pages" in key))
    return tables, pack_keys


@pytest.mark.parametrize("has_page_list", [True, False])
def test_repair_publishes_the_checkpoint_that_replaces_a_lost_pack(cluster, has_page_list):
    tables, pack_keys = kill_primary_after_manifest(cluster, has_page_list)
    for key in pack_keys:
        cluster.store.delete_object(key)
    follower = cluster.start_follower()
    assert_primary_refuses_to_start(cluster)
    assert "loss: none" in run_successfully(cluster, "repair", apply=True)
    primary = cluster.start_primary()
    follower.wait_for_checkpoint(primary.get_info()["checkpoint_position"])
    assert read_tables(primary.connect()) == read_tables(follower.connect()) == tables
    run_successfully(cluster, "inspect", verify=True)


def test_repair_needs_consent_if_each_checkpoint_lacks_another_pack(cluster):
    kill_primary_after_manifest(cluster)
    for key in [*cluster.store.list_objects("packs/"), min(cluster.store.list_objects("log/0000000001/"))]:
        cluster.store.delete_object(key)
    assert_primary_refuses_to_start(cluster)
    assert "missing pack 1 of" in repair_database(cluster, loses_data=True)
    client = cluster.start_primary().connect()
    client.write("TABLE.CREATE", "other")
    client.expect_error("UNAVAILABLE", "ROW.SCAN", "t0")


@pytest.mark.log_nodes
def test_repair_after_a_second_primary_died_before_its_first_manifest(cluster):
    tables, pack_keys = kill_primary_after_manifest(cluster)
    cluster.page_store.set_faults({"fault": "stall", "methods": ["PUT"], "key_contains": "/packs/"})
    cluster.start_primary().kill()
    cluster.page_store.set_faults()
    for key in pack_keys:
        cluster.store.delete_object(key)
    assert_primary_refuses_to_start(cluster)
    repair_database(cluster)
    assert read_tables(cluster.start_primary().connect()) == tables


@pytest.mark.log_nodes
@pytest.mark.parametrize("object_type", ["manifest", "pack"])
def test_undeliverable_object_of_an_unpublished_checkpoint_does_not_block_a_takeover(cluster, object_type):
    tables, pack_keys = kill_primary_after_manifest(cluster)
    manifest_key = max(key for key in cluster.store.list_objects("checkpoints/") if key.endswith(".manifest"))
    key = manifest_key if object_type == "manifest" else max(pack_keys)
    cluster.page_store.set_faults({"fault": "status_503", "methods": ["GET"], "key_contains": key})
    assert cluster.start_primary().connect().read_latest("ROW.GET", "t0", "new") == tables[b"t0"][b"new"]
    cluster.page_store.wait_for_injections(1)
