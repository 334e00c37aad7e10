"""Takeovers from log nodes that are slow, or that do not answer yet."""

import os
import time

import pytest

from harness.log_node import wait_for_log_node
from harness.ports import format_address
from harness.waiting import wait_until

MIB = 1 << 20


def start_database(cluster, **options):
    """Returns the primary, and the proxies through which the nodes reach the log nodes."""
    cluster.uses_log_nodes = False
    primary = cluster.start_primary(use_proxies=True, **options)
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


@pytest.mark.page_store
def test_first_candidate_recovers_a_long_log(cluster, pytestconfig):
    """With --long it is almost the 1 GiB at which writes stop, and the time and the memory count too."""
    is_long = pytestconfig.getoption("--long")
    row_count, bytes_per_second = (960, 40_000_000) if is_long else (48, 6_000_000)
    options = {"memory_cache": "8GiB" if is_long else "512MiB", "checkpoint_interval": "1s"}
    cluster.start_store("s3")
    primary, links = start_database(cluster, **options)
    followers = [cluster.start_follower(promotable=True, **options) for _ in range(3)]
    primary.wait_for_info(connected_followers=3)
    tables = [f"shop{index}:images" for index in range(16)]  # One tenant could not fill the overlay.
    followers[0].wait_for_checkpoint(primary.connect().write("TABLE.CREATE", *tables))

    def count_rows(node):
        return sum(len(node.connect().read_latest("ROW.SCAN", table, "KEYSONLY")) for table in tables)

    # The followers could otherwise replace the primary while it is filling the log.
    cluster.page_store.set_faults({"fault": "status_503", "methods": ["PUT"]})
    client, value = primary.connect(), os.urandom(MIB)
    for index in range(row_count):
        client.write("ROW.PUT", tables[index % len(tables)], index, value)
    for follower in followers:
        assert count_rows(follower) == row_count
    for link in links:
        link.limit_replies(bytes_per_second)
    initial_bytes = max(follower.get_resident_bytes() for follower in followers)
    primary.kill()
    cluster.page_store.set_faults()

    start_time = time.monotonic()
    successor = wait_until(
        lambda: next((node for node in followers if node.has_info(role="primary")), None), "a follower takes over"
    )
    duration_s, link_time_s = time.monotonic() - start_time, row_count * MIB / bytes_per_second
    added_bytes = successor.get_peak_resident_bytes() - initial_bytes
    print(f"{duration_s:.1f} s, link {link_time_s:.1f} s, {initial_bytes >> 20} + {added_bytes >> 20} MiB")
    successor.connect().write("ROW.PUT", tables[0], "later", "")
    for follower in followers:
        assert "takeover from a stalled primary" not in follower.read_log()
        assert count_rows(follower) == row_count + 1
    if is_long:
        assert successor.has_info(term=2)
        assert duration_s <= 2 * link_time_s
        assert added_bytes <= 256 * MIB
