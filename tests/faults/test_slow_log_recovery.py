"""Takeovers from log nodes that are slow, or that do not answer yet."""

import pytest

from harness.log_node import wait_for_log_node
from harness.ports import format_address
from harness.waiting import wait_until

MIB = 1 << 20


def start_database(cluster):
    """Returns the primary, and the proxies through which the nodes reach the log nodes."""
    cluster.uses_log_nodes = False
    primary = cluster.start_primary(use_proxies=True)
    links = [cluster.start_proxy(cluster.start_log_node().port) for _ in range(3)]
    assert cluster.run_log_command(nodes=",".join(format_address(link.port) for link in links)).returncode == 0
    primary.wait_for_checkpoint(primary.connect().write("TABLE.CREATE", "t"))
    return primary, links


def write_unstored_rows(cluster, primary, value_bytes):
    primary.store_proxy.reject_requests("PUT")
    primary.connect().write("ROW.PUT", "t", "large", bytes(value_bytes))
    primary.connect().write("ROW.PUT", "t", "last", "last value")
    wait_until(
        lambda: all(b"last value" in cluster.read_log_file(node) for node in cluster.log_nodes),
        "each member has the last row",
    )


def list_keys(node):
    return node.connect().read_latest("ROW.SCAN", "t", "KEYSONLY")


def test_accepted_loss_keeps_the_writes_of_a_slow_survivor(cluster):
    primary, links = start_database(cluster)
    write_unstored_rows(cluster, primary, 6 * MIB)
    for node in [primary, *cluster.log_nodes[1:]]:
        node.kill()
    links[0].limit_replies(MIB)
    cluster.accept_loss_of_log()
    assert list_keys(cluster.start_primary()) == [b"large", b"last"]


def test_accepted_loss_keeps_the_writes_of_a_survivor_that_does_not_answer_yet(cluster):
    """A paused log node accepts connections without answering, like one that is reading its file."""
    primary, _ = start_database(cluster)
    write_unstored_rows(cluster, primary, 1)
    survivor = cluster.log_nodes[0]
    for node in [primary, *cluster.log_nodes]:
        node.kill()
    cluster.accept_loss_of_log()
    survivor.restart()
    wait_for_log_node(survivor).pause()
    result = cluster.run_log_command(recover=True, accept_data_loss=True, timeout="1s")
    successor = cluster.spawn_node("primary")
    # The other members count as lost after 3 s.
    with pytest.raises(AssertionError):
        wait_until(lambda: "primary of term" in successor.read_log(), "it takes over", timeout_s=7)
    survivor.resume()
    successor.wait_until_primary()
    assert list_keys(successor) == [b"large", b"last"]
    assert (result.returncode, "accepts connections but has not answered" in result.stderr) == (1, True), result


def test_candidate_that_receives_a_large_batch_is_not_replaced(cluster):
    """The transfer takes twice as long as other nodes wait for a takeover without progress."""
    primary, links = start_database(cluster)
    followers = [cluster.start_follower(promotable=True) for _ in range(2)]
    write_unstored_rows(cluster, primary, 8 * MIB)
    for follower in followers:
        assert list_keys(follower) == [b"large", b"last"]
    for link in links:
        link.limit_replies(MIB)
    primary.kill()
    wait_until(lambda: any(follower.has_info(role="primary") for follower in followers), "a follower takes over")
    for follower in followers:
        assert "takeover from a stalled primary" not in follower.read_log()
        assert list_keys(follower) == [b"large", b"last"]
