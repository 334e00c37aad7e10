"""One lost pack that an unpublished manifest releases must not stop every start and takeover."""

import pytest

from harness.transfer import generate_tables, read_tables, run_successfully, write_tables
from harness.waiting import wait_until

pytestmark = pytest.mark.page_store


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
    primary.wait_for_checkpoint(write_tables(client, tables))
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


@pytest.mark.parametrize(("stored_format", "has_page_list"), [(3, True), (4, True), (4, False)])
def test_takeover_publishes_the_checkpoint_that_replaces_a_lost_pack(cluster, stored_format, has_page_list):
    tables, pack_keys = kill_primary_after_manifest(cluster, has_page_list, create_format=stored_format)
    for key in pack_keys:
        cluster.store.delete_object(key)
    follower = cluster.start_follower()
    primary = cluster.start_primary()
    follower.wait_for_checkpoint(primary.get_info()["checkpoint_position"])
    assert read_tables(primary.connect()) == read_tables(follower.connect()) == tables
    run_successfully(cluster, "inspect", verify=True)


def test_takeover_does_not_publish_a_checkpoint_whose_own_pack_is_missing(cluster):
    kill_primary_after_manifest(cluster)
    for key in cluster.store.list_objects("packs/"):
        cluster.store.delete_object(key)
    node = cluster.spawn_node("primary")
    wait_until(lambda: "rolled the root back" in node.read_log(), "the node names the cause")
    assert "published checkpoint" not in node.read_log()


@pytest.mark.xfail(reason="the second primary may have sent DELETEs for the unpublished checkpoint", strict=False)
def test_takeover_after_a_second_primary_died_before_its_first_manifest(cluster):
    _, pack_keys = kill_primary_after_manifest(cluster)
    cluster.page_store.set_faults({"fault": "stall", "methods": ["PUT"], "key_contains": "/packs/"})
    cluster.start_primary().kill()
    cluster.page_store.set_faults()
    for key in pack_keys:
        cluster.store.delete_object(key)
    node = cluster.spawn_node("primary")
    wait_until(lambda: "rolled the root back" in node.read_log() or "primary of term" in node.read_log(), "it decides")
    assert "primary of term" in node.read_log()


@pytest.mark.parametrize(
    "object_type",
    [pytest.param("manifest", marks=pytest.mark.xfail(reason="only the manifest shows that the log is whole")), "pack"],
)
def test_undeliverable_object_of_an_unpublished_checkpoint_does_not_block_a_takeover(cluster, object_type):
    tables, pack_keys = kill_primary_after_manifest(cluster)
    manifest_key = max(key for key in cluster.store.list_objects("checkpoints/") if key.endswith(".manifest"))
    key = manifest_key if object_type == "manifest" else max(pack_keys)
    cluster.page_store.set_faults({"fault": "status_503", "methods": ["GET"], "key_contains": key})
    node = cluster.spawn_node("primary")
    if object_type == "manifest":  # Bounds the duration of the expected failure.
        wait_until(lambda: node.has_info(state="serving"), "the node serves", 10)
    node.wait_until_primary()
    assert node.connect().read_latest("ROW.GET", "t0", "new") == tables[b"t0"][b"new"]
    cluster.page_store.wait_for_injections(1)
