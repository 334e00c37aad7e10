"""One lost pack of a dropped table must not stop every start and takeover."""

import pytest

from harness.transfer import generate_tables, write_tables
from harness.waiting import wait_until

LOST_PACK_FAILURE = pytest.mark.xfail(reason="the pack looks collected, so the root looks outdated", strict=False)


@pytest.mark.page_store
@pytest.mark.parametrize(
    "is_pack_lost", [pytest.param(False, id="control"), pytest.param(True, id="lost", marks=LOST_PACK_FAILURE)]
)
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
