"""After the store has ignored the condition of one PUT, as MinIO can, a node answers a read wrongly."""

import pytest

from harness.client import get_error_code
from harness.store import BUCKET, PREFIX
from harness.waiting import poll_until, wait_until

# Not strict: a slow node refuses the read, or shows the write only after the observed period.
pytestmark = [pytest.mark.known_issue("reads rely on a single fence in the store"), pytest.mark.page_store]

NO_CHECKPOINTS = {"checkpoint_interval": "1h"}


def test_follower_shows_no_write_of_a_deposed_primary(cluster, has_trigger):
    """The write replaces the seal before the successor has stored a segment."""
    cluster.uses_log_nodes = False
    deposed = cluster.start_primary(use_proxies=True, write_timeout="60s", **NO_CHECKPOINTS)
    writer = deposed.connect()
    writer.write("TABLE.CREATE", "orders")
    follower = cluster.start_follower()
    reader = follower.connect()
    reader.read_latest("ROW.COUNT", "orders")
    follower.pause()
    deposed.store_proxy.reject_requests("GET", f"/{BUCKET}/{PREFIX}/root")
    deposed.peer_proxy.block()
    faults = [
        {"fault": "status_503", "methods": ["PUT"], "key_contains": key}
        for key in ("log/0000000002/", "checkpoints/0000000002/")
    ]
    cluster.page_store.set_faults(*faults)
    old_keys = cluster.store.list_objects("log/0000000001/").keys()
    successor = cluster.spawn_node("primary", **NO_CHECKPOINTS)
    seal_key = min(wait_until(lambda: cluster.store.list_objects("log/0000000001/").keys() - old_keys, "it seals", 20))
    successor.wait_until_primary()

    if has_trigger:
        cluster.page_store.set_faults(*faults, {"fault": "ignore_if_none_match", "key_contains": seal_key, "count": 1})
    writer.send("ROW.PUT", "orders", "1", "unacknowledged")
    if has_trigger:
        wait_until(lambda: b"unacknowledged" in cluster.store.get_object(seal_key), "the seal is replaced")
    follower.resume()
    was_visible = poll_until(lambda: reader.read("ROW.GET", "orders", "1").result, 3)
    follower.kill()
    cluster.page_store.set_faults()
    client = successor.connect()
    client.write("ROW.PUT", "orders", "2", "paid")
    assert not was_visible or client.read_latest("ROW.GET", "orders", "1"), (
        "the follower showed a write that has vanished"
    )


def test_deposed_primary_serves_no_stale_read(cluster, has_trigger):
    """Its late update replaces the successor's root while it cannot read the log. The control has no such update."""
    cluster.uses_log_nodes = False
    deposed = cluster.start_primary(use_proxies=True, **NO_CHECKPOINTS)
    reader = deposed.connect()
    reader.write("TABLE.CREATE", "orders")
    deposed.pause()
    deposed.peer_proxy.block()
    outdated_root = cluster.store.get_object("root")
    successor = cluster.start_primary(**NO_CHECKPOINTS)
    successor.connect().write("ROW.PUT", "orders", "1", "paid")
    successor.kill()
    if has_trigger:
        cluster.store.put_object("root", outdated_root)
    cluster.page_store.set_faults({"fault": "status_503", "methods": ["GET", "LIST"], "key_contains": "/log/"})
    deposed.resume()
    reply = reader.call("ROW.GET", "orders", "1", "LATEST", "WAIT", 15000)
    deposed.kill()
    assert get_error_code(reply) or reply[2] == b"paid", reply
