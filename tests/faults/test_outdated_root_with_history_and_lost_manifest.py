"""With a history, only the packs reveal an outdated root. The loss of the newest manifest must not hide them."""

import time

import pytest

from harness.repair import (
    start_primary_without_backups,
)
from harness.transfer import SHORT_RETENTION, generate_tables, read_tables
from harness.waiting import wait_until

pytestmark = pytest.mark.page_store

TABLES = generate_tables("t", [20, 300])


@pytest.mark.parametrize("has_backups", [False, True])
def test_outdated_root_destroys_no_table(cluster, has_backups):
    options = SHORT_RETENTION | {"checkpoint_interval": "200ms"}
    options |= {"create_history": "1d"}
    primary = cluster.start_primary(**options) if has_backups else start_primary_without_backups(cluster, **options)
    client = primary.connect()
    primary.wait_for_checkpoint(client.write("TABLE.CREATE", "other"))
    time.sleep(2)  # The history keeps no later checkpoint for 5 minutes.
    puts = [("ROW.PUT", name, *(field for row in rows.items() for field in row)) for name, rows in TABLES.items()]
    client.call_transaction(("TABLE.CREATE", *TABLES), *puts)  # Both tables share a pack.
    primary.wait_for_checkpoint(client.write("ROW.DEL", "other", "key"))
    time.sleep(1)
    outdated_root = cluster.store.get_object("root")
    old_packs = cluster.store.list_objects("packs/").keys()
    # One checkpoint drops t1. The next one moves the pages of t0 and releases the pack.
    primary.wait_for_checkpoint(client.write("TABLE.DROP", "t1"))
    wait_until(lambda: not old_packs & cluster.store.list_objects("packs/").keys(), "the shared pack is collected")
    primary.kill()
    new_packs = cluster.store.list_objects("packs/").keys()
    cluster.store.put_object("root", outdated_root)  # As MinIO applies a late update.
    key = max(key for key in cluster.store.list_objects("checkpoints/") if key.endswith(".manifest"))
    body = cluster.store.get_object(key)
    cluster.store.put_object(key, body[:-1] + bytes([body[-1] ^ 1]))

    node = cluster.spawn_node("primary", **options)

    def is_primary():
        return node.has_info(state="serving", role="primary")

    wait_until(lambda: is_primary() or "rolled the root back" in node.read_log(), "the node starts or refuses")
    if is_primary():
        node.connect().write("ROW.PUT", "other", "key", "value")
        time.sleep(3)
        assert new_packs <= cluster.store.list_objects("packs/").keys(), "the only copy of t0 was deleted"
        assert read_tables(node.connect())[b"t0"] == TABLES[b"t0"]
