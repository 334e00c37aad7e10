"""The primary crashes as it replaces the log nodes, and the store loses the last segment before that switch."""

import time

import pytest

from harness.waiting import poll_until, wait_until

# Not strict: a follower that has already read the segment from the store does not need it again.
pytestmark = [
    pytest.mark.known_issue("only the first batch after a switch shows a follower that the last slot is closed"),
    pytest.mark.page_store,
]


def test_follower_with_every_write_takes_over(cluster, has_trigger):
    """The follower gets nothing from the primary after the last write, except in the control."""
    cluster.uses_log_nodes = True
    primary = cluster.start_primary(use_proxies=True, checkpoint_interval="1h")
    successor = cluster.start_follower(promotable=True, failover_timeout="1h")
    writer = primary.connect()
    writer.write_to_store("TABLE.CREATE", "orders")
    time.sleep(0.5)  # Until then, the follower may still read the log from the store.
    successor.wait_for_info(applied_position=writer.write_to_store("ROW.PUT", "orders", "1", "paid"))
    lost_key = max(cluster.store.list_objects("log/"))
    if has_trigger:
        successor.pause()
        primary.peer_proxy.block()
    cluster.log_nodes[0].restart()
    wait_until(lambda: max(cluster.store.list_objects("log/")) > lost_key, "a segment follows the switch")
    if not has_trigger:
        time.sleep(0.2)  # For a heartbeat, which the reply to the next read follows.
        successor.connect().read_latest("ROW.GET", "orders", "1")
    primary.kill()
    cluster.store.delete_object(lost_key)
    successor.resume()
    successor.connect().send("PROMOTE")
    has_taken_over = poll_until(lambda: successor.has_info(role="primary"), 5 if has_trigger else 30)
    assert has_taken_over, successor.get_info()["last_store_error"]
    assert successor.connect().read_latest("ROW.GET", "orders", "1") == b"paid"
