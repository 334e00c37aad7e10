"""A primary that abandons a checkpoint on a full store keeps its catalog, of which it may have the only copy."""

import pytest

from harness.transfer import read_tables, run_command
from harness.waiting import wait_until


@pytest.mark.log_nodes
@pytest.mark.page_store
def test_checkpoints_continue_after_one_was_abandoned_while_a_manifest_is_lost(cluster):
    primary = cluster.start_primary(retention="1s", snapshot_timeout="500ms", create_history=0)
    client = primary.connect()
    client.write("TABLE.CREATE", "orders")
    for index in range(3):
        primary.wait_for_checkpoint(client.write("ROW.PUT", "orders", index, "paid"))
    manifest_keys = [key for key in cluster.store.list_objects("checkpoints/") if key.endswith(".manifest")]
    cluster.store.delete_object(max(manifest_keys))

    cluster.page_store.set_faults({"fault": "status_507", "methods": ["PUT"], "key_contains": "packs/"})
    position = client.write("ROW.PUT", "orders", "last", "paid")
    wait_until(lambda: "does not fit into the store" in primary.read_log(), "the checkpoint is abandoned")
    cluster.page_store.set_faults()
    primary.wait_for_checkpoint(position)

    def is_store_intact():
        client.call("ROW.PUT", "orders", "last", "paid")  # A full catalog follows after a few checkpoints.
        return run_command(cluster, "inspect", verify=True).returncode == 0

    wait_until(is_store_intact, "a full catalog replaces the manifest", timeout_s=60)
    assert sorted(read_tables(cluster.start_follower().connect())[b"orders"]) == [b"0", b"1", b"2", b"last"]
