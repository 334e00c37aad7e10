"""With the primary lost, one rolled-back log disk beside an empty one loses an acknowledged write without an error."""

import pytest

from harness.waiting import wait_until

# Not strict: a primary whose log nodes are slow replaces them, and its successor then refuses to take over.
pytestmark = pytest.mark.known_issue("a log node cannot detect that its disk has returned to an earlier state")


def test_successor_has_the_write_or_refuses_to_take_over(cluster, has_trigger):
    cluster.uses_log_nodes = True
    primary = cluster.start_primary(use_proxies=True)
    client = primary.connect()
    primary.wait_for_checkpoint(client.write("TABLE.CREATE", "orders"))
    primary.wait_for_info(log_members_working=3)
    rolled_back, emptied, lagging = cluster.log_nodes
    primary.store_proxy.block()
    old_image = cluster.read_log_file(rolled_back)
    lagging.pause()
    client.write("ROW.PUT", "orders", "1", "paid")
    for node in (primary, *cluster.log_nodes):
        node.kill()

    cluster.get_log_file_path(emptied).unlink()
    if has_trigger:
        cluster.get_log_file_path(rolled_back).write_bytes(old_image)
    for node in cluster.log_nodes:
        node.restart()
        node.wait_for_info(role="log-node")
    successor = cluster.spawn_node("primary")
    wait_until(lambda: "primary of term" in successor.read_log() or "--recover" in successor.read_log(), "it decides")
    if "primary of term" in successor.read_log() or not has_trigger:
        successor.wait_until_primary()
        assert successor.connect().read_latest("ROW.GET", "orders", "1") == b"paid"
