"""An S3 tool copies `root` first, and then objects of later checkpoints without all that those need."""

import pytest

from harness.repair import (
    assert_primary_refuses_to_start,
    repair_database,
)
from harness.store import format_store_url
from harness.transfer import run_successfully

pytestmark = pytest.mark.page_store


def start_original(cluster, **options):
    primary = cluster.start_primary(create_history="1h", **options)
    primary.connect().write("TABLE.CREATE", "t")
    primary.wait_for_checkpoint(primary.connect().write("ROW.PUT", "t", "key", "value"))
    return primary


def duplicate_log_before_manifests(cluster, checkpoint_count, **options):
    """Returns the URL of the duplicate."""
    original = start_original(cluster, **options)
    cluster.store.copy_objects(["root", *cluster.store.list_objects("log/")], "duplicate")
    for index in range(checkpoint_count):
        original.wait_for_checkpoint(original.connect().write("ROW.PUT", "t", index, "value"))
    original.kill()
    for prefix in ["checkpoints/", "history/", "packs/"]:
        cluster.store.copy_objects(cluster.store.list_objects(prefix), "duplicate")
    return format_store_url(cluster.store_port).removesuffix("database") + "duplicate"


@pytest.mark.parametrize("checkpoint_count", [1, 3])
def test_duplicate_ignores_later_manifests_of_its_original(cluster, checkpoint_count):
    url = duplicate_log_before_manifests(cluster, checkpoint_count)
    run_successfully(cluster, "copy", store=url, to=url + "-copy", retry_timeout="2s")
    cluster.start_primary(store=url, checkpoint_interval="1h").kill()
    for node in [cluster.start_follower(store=url), cluster.start_primary(store=url)]:
        assert node.connect().read_latest("ROW.SCAN", "t") == [b"key", b"value"]


def test_repair_starts_a_duplicate_with_later_manifests_that_was_copied_back(cluster):
    original = start_original(cluster)
    root, log_keys = cluster.store.get_object("root"), cluster.store.list_objects("log/").keys()
    for index in range(2):
        original.wait_for_checkpoint(original.connect().write("ROW.PUT", "t", index, "value"))
    original.kill()
    for key in cluster.store.list_objects("log/").keys() - log_keys:
        cluster.store.delete_object(key)
    cluster.store.put_object("root", root)
    assert_primary_refuses_to_start(cluster)
    repair_database(cluster)
    assert cluster.start_primary().connect().read_latest("ROW.SCAN", "t", "KEYSONLY") == [b"0", b"1", b"key"]


@pytest.mark.log_nodes
def test_backup_of_the_root_whose_packs_were_not_copied_is_not_restored(cluster):
    primary = start_original(cluster)
    root, pack_keys = cluster.store.get_object("root"), cluster.store.list_objects("packs/").keys()
    primary.wait_for_checkpoint(primary.connect().write("ROW.PUT", "t", "later", "value"))
    run_successfully(cluster, "history", keep="2h")
    primary.kill()
    assert any(key.endswith(".root") for key in cluster.store.list_objects("history/"))
    # As if the duplicate had been copied back to this prefix.
    for key in cluster.store.list_objects("packs/").keys() - pack_keys:
        cluster.store.delete_object(key)
    cluster.store.put_object("root", root)
    assert_primary_refuses_to_start(cluster)
    repair_database(cluster)
    primary = cluster.start_primary()
    assert primary.connect().read_latest("ROW.SCAN", "t", "KEYSONLY") == [b"key", b"later"]
    run_successfully(cluster, "inspect", verify=True)
