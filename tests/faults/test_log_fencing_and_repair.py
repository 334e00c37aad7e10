"""Log damage that a running node meets: in a takeover, before a commit, and during a repair."""

import threading
import time

import pytest

from harness.client import ErrorReply
from harness.waiting import wait_until

pytestmark = pytest.mark.page_store

NO_CHECKPOINTS = {"checkpoint_interval": "1h"}


def test_deposed_primary_commits_nothing_while_the_successor_probe_fails(cluster):
    deposed = cluster.start_primary(**NO_CHECKPOINTS)
    deposed.connect().write("TABLE.CREATE", "t")
    deposed.pause()
    old_root = cluster.store.get_object("root")
    successor = cluster.start_primary(**NO_CHECKPOINTS)
    successor.connect().write("ROW.PUT", "t", "successor", "value")
    successor.kill()
    cluster.store.put_object("root", old_root)
    faults = [{"fault": "ignore_if_none_match", "key_contains": "/log/0000000001/"}]
    faults.append({"fault": "status_503", "methods": ["GET"], "key_contains": "/log/0000000002/"})
    cluster.page_store.set_faults(*faults)
    deposed.resume()
    deposed.connect().expect_error("INDETERMINATE", "ROW.PUT", "t", "deposed", "value")


def test_follower_serves_after_a_repair_while_writes_continue(cluster):
    primary = cluster.start_primary(**NO_CHECKPOINTS, use_proxies=True)
    primary.peer_proxy.block()
    client = primary.connect()
    client.write("TABLE.CREATE", "t")
    for index in range(20):
        client.write("ROW.PUT", "t", index, "value")
    lost_key = sorted(cluster.store.list_objects("log/0000000001/"))[5]
    body = cluster.store.get_object(lost_key)
    cluster.store.delete_object(lost_key)
    follower = cluster.spawn_node("follower")
    wait_until(lambda: lost_key in follower.read_log(), "the follower logs the lost segment")
    is_stopped = threading.Event()

    def write_rows():
        while not is_stopped.is_set():
            client.write("ROW.PUT", "t", "key", "value")

    # Segments are then written during each poll.
    cluster.page_store.set_faults(
        {"fault": "stall", "methods": ["GET"], "key_contains": "/log/0000000001/", "delay_ms": 30}
    )
    writer = threading.Thread(target=write_rows)
    writer.start()
    cluster.store.put_object(lost_key, body)
    reply = follower.connect().call("ROW.COUNT", "t", "LATEST", "WAIT", 8000)
    is_stopped.set()
    writer.join()
    assert not isinstance(reply, ErrorReply), reply


def lose_unread_segments(cluster, lost_count, later_count, **follower_options):
    """Returns a follower that missed `lost_count` deleted and `later_count` intact segments, and the deleted ones."""
    primary = cluster.start_primary(**NO_CHECKPOINTS, use_proxies=True)
    client = primary.connect()
    follower = cluster.start_follower(**follower_options)
    time.sleep(0.3)  # The follower completes its first read of the log.
    client.write("TABLE.CREATE", "t")
    assert follower.connect().read_latest("ROW.COUNT", "t") == 0
    follower.pause()
    primary.peer_proxy.drop_connections()
    old_keys = set(cluster.store.list_objects("log/0000000001/"))
    for index in range(lost_count + later_count):
        client.write("ROW.PUT", "t", index, "value")
    primary.kill()
    lost_keys = sorted(set(cluster.store.list_objects("log/0000000001/")) - old_keys)[:lost_count]
    lost_objects = {key: cluster.store.get_object(key) for key in lost_keys}
    for key in lost_keys:
        cluster.store.delete_object(key)
    follower.resume()
    return follower, lost_objects


@pytest.mark.parametrize(("lost_count", "later_count"), [(32, 100), (33, 100), (3, 1)])
def test_takeover_waits_until_lost_segments_are_put_back(cluster, lost_count, later_count):
    follower, lost_objects = lose_unread_segments(cluster, lost_count, later_count, promotable=True)
    first_key = min(lost_objects)
    wait_until(lambda: first_key in follower.read_log() or follower.has_info(role="primary"), "the takeover starts")
    assert first_key not in cluster.store.list_objects("log/")
    follower.connect().expect_error("STALE", "ROW.COUNT", "t", "LATEST")
    # In reverse order, so that the remaining gap always begins at the first lost slot.
    for key in sorted(lost_objects, reverse=True):
        cluster.store.put_object(key, lost_objects[key])
    follower.wait_until_primary()
    assert follower.connect().read_latest("ROW.COUNT", "t") == lost_count + later_count


@pytest.mark.parametrize(("lost_count", "later_count"), [(33, 100), (3, 1)])
def test_latest_read_includes_acknowledged_writes_or_is_refused(cluster, lost_count, later_count):
    follower, _ = lose_unread_segments(cluster, lost_count, later_count)
    reply = follower.connect().call("ROW.COUNT", "t", "LATEST")
    assert isinstance(reply, ErrorReply) or reply[2] == lost_count + later_count, reply
