"""The store ignores the condition of a late update of the root, as MinIO does after a read error."""

import time

import pytest


@pytest.mark.xfail(reason="a node takes an older root of its own term for a rollback of the store", strict=False)
def test_primary_survives_a_late_root_update_of_its_own_term(cluster):
    primary = cluster.start_primary()
    client = primary.connect()
    primary.wait_for_checkpoint(client.write("TABLE.CREATE", "t"))
    old_root = cluster.store.get_object("root")
    primary.wait_for_checkpoint(client.write("ROW.PUT", "t", "before", "value"))
    cluster.store.put_object("root", old_root)
    time.sleep(5)
    assert primary.is_running(), f"the primary exited with status {primary.wait_for_exit()}"
    primary.connect().write("ROW.PUT", "t", "after", "value")
