"""A successor does not store a lost segment again if it has applied its writes as batches of the log nodes."""

import pytest

from harness.transfer import run_command

pytestmark = pytest.mark.known_issue("a follower keeps only the segments that were committed in the store")


def test_history_survives_the_loss_of_a_segment_that_the_successor_has_applied(cluster, has_trigger):
    cluster.uses_log_nodes = has_trigger
    primary = cluster.start_primary(create_history="1h", checkpoint_interval="1h")
    successor = cluster.start_follower(promotable=True, failover_timeout="1h", checkpoint_interval="1h")
    client = primary.connect()
    client.write_to_store("TABLE.CREATE", "orders")
    position = client.write_to_store("ROW.PUT", "orders", "lost", "in a lost segment")
    for index in range(5):
        client.write_to_store("ROW.PUT", "orders", index, "paid")
    assert successor.connect().read_latest("ROW.COUNT", "orders") == 6
    primary.kill()
    (key,) = (key for key in cluster.store.list_objects("log/") if b"lost segment" in cluster.store.get_object(key))
    cluster.store.delete_object(key)

    assert successor.connect().call("PROMOTE") == "OK"
    successor.connect().write_to_store("ROW.PUT", "orders", "later", "paid")
    result = run_command(cluster, "export", position=position, retry_timeout="2s")
    assert "in a lost segment" in result.stdout, f"expected the state at position {position}, got: {result.stderr}"
