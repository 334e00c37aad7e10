"""The store ignores the condition of a late update of the root, as MinIO does after a read error."""

import pytest


@pytest.mark.log_nodes
def test_restart_recovers_every_write_after_a_late_root_update_of_the_same_term(cluster):
    primary = cluster.start_primary()
    client = primary.connect()
    primary.wait_for_checkpoint(client.write("TABLE.CREATE", "t"))
    old_root = cluster.store.get_object("root")
    primary.wait_for_checkpoint(client.write("ROW.PUT", "t", "before", "value"))
    cluster.store.put_object("root", old_root)
    assert primary.wait_for_exit() == 1
    assert "rolled back" in primary.read_log()
    client = cluster.start_primary().connect()
    client.write("ROW.PUT", "t", "after", "value")
    assert client.read_latest("ROW.SCAN", "t", "KEYSONLY") == [b"after", b"before"]
