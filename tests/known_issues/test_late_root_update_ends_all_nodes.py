"""All running nodes exit if the store ignores the condition of a late root update that the primary has not sent."""

import pytest

from harness.waiting import poll_until

# Not strict: slow nodes exit only after the observed period.
pytestmark = pytest.mark.known_issue("a late root update looks like the beginning of a rollback of the whole prefix")


def test_nodes_keep_running(cluster, has_trigger):
    nodes = [cluster.start_primary(), cluster.start_follower()]
    client = nodes[0].connect()
    nodes[1].wait_for_checkpoint(client.write("TABLE.CREATE", "orders"))
    outdated_root = cluster.store.get_object("root")
    for index in range(2):
        nodes[1].wait_for_checkpoint(client.write("ROW.PUT", "orders", index, "paid"))
    if has_trigger:
        cluster.store.put_object("root", outdated_root)

    poll_until(lambda: not any(node.is_running() for node in nodes), 5)
    exited_nodes = [node for node in nodes if not node.is_running()]
    for node in exited_nodes:
        node.wait_for_exit()
    assert not exited_nodes, f"expected the nodes to keep running, got: {exited_nodes[0].read_log()[-400:]}"
