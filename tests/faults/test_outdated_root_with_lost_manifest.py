"""An outdated root whose log was collected must be refused, also if the newest manifest is deleted or damaged."""

import pytest

from harness.transfer import SHORT_RETENTION
from harness.waiting import wait_until

pytestmark = pytest.mark.page_store

NO_EVIDENCE = pytest.mark.xfail(raises=AssertionError, reason="no intact manifest shows that the root is outdated")


def roll_back_root(cluster, stored_format, table_names):
    """Creates each table in its own checkpoint. Returns the key of the newest manifest."""
    primary = cluster.start_primary(create_format=stored_format, create_history="0s", **SHORT_RETENTION)
    client = primary.connect()
    primary.wait_for_checkpoint(client.write("TABLE.CREATE", "first"))
    outdated_root = cluster.store.get_object("root")
    for name in table_names:
        primary.wait_for_checkpoint(client.write("TABLE.CREATE", name))
    wait_until(lambda: not cluster.store.list_objects("log/0000000001/"), "the log is collected")
    primary.kill()
    cluster.store.put_object("root", outdated_root)
    return max(key for key in cluster.store.list_objects("checkpoints/") if key.endswith(".manifest"))


def damage_object(cluster, key):
    body = cluster.store.get_object(key)
    cluster.store.put_object(key, body[:-1] + bytes([body[-1] ^ 1]))


def assert_refusal_or_all_tables(cluster, table_names):
    node = cluster.spawn_node("primary")

    def is_primary():
        return node.has_info(state="serving", role="primary")

    wait_until(lambda: is_primary() or "opening the database" in node.read_log(), "the node starts or refuses")
    if is_primary():
        assert node.connect().read_latest("TABLE.LIST") == [b"first", *table_names]


@pytest.mark.parametrize("stored_format", [3, 4], ids=["without_backup", "with_backup"])
@pytest.mark.parametrize("later_manifest_count", [pytest.param(1, marks=NO_EVIDENCE), 3])
@pytest.mark.parametrize("manifest_state", ["deleted", "damaged"])
def test_outdated_root_is_refused_or_restored(cluster, manifest_state, later_manifest_count, stored_format):
    table_names = [b"later%d" % index for index in range(later_manifest_count)]
    key = roll_back_root(cluster, stored_format, table_names)
    assert bool(cluster.store.list_objects("history/")) == (stored_format == 4)
    if manifest_state == "deleted":
        cluster.store.delete_object(key)
    else:
        damage_object(cluster, key)
    assert_refusal_or_all_tables(cluster, table_names)
