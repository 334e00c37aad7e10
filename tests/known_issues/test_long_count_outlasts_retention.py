"""A count on a follower gets UNAVAILABLE if it outlasts --retention while its table is updated."""

import os

import pytest

from harness.transfer import SHORT_RETENTION
from harness.waiting import poll_until, wait_until

# Not strict: the count can end before a slow primary has deleted its packs.
pytestmark = [pytest.mark.known_issue("a follower's read holds no lease on its packs"), pytest.mark.page_store]

ROW_COUNT = 4000


def write_rows(client):
    return client.write("ROW.PUT", "orders", *(field for key in range(ROW_COUNT) for field in (key, os.urandom(1000))))


def test_slow_count_is_answered(cluster, has_trigger):
    """The replies of the store to the follower are slow. The control has the default --retention."""
    options = SHORT_RETENTION if has_trigger else {}
    primary = cluster.start_primary(create_history="0s", **options)
    writer = primary.connect()
    writer.write("TABLE.CREATE", "orders")
    primary.wait_for_checkpoint(write_rows(writer))
    old_packs = cluster.store.list_objects("packs/").keys()
    follower = cluster.start_follower(use_proxies=True, memory_cache="1MiB", **options)
    reader = follower.connect()
    reader.read_latest("TABLE.LIST")
    follower.store_proxy.limit_replies(500_000)
    start_bytes = follower.get_info()["store_bytes_read_total"]
    reader.send("ROW.COUNT", "orders")
    wait_until(lambda: follower.get_info()["store_bytes_read_total"] > start_bytes, "the count has begun")
    for _ in range(3):
        primary.wait_for_checkpoint(write_rows(writer))
    poll_until(lambda: not old_packs & cluster.store.list_objects("packs/").keys(), 3)
    follower.store_proxy.limit_replies(0)
    reply = reader.receive()
    assert isinstance(reply, list), reply
    assert reply[2] == ROW_COUNT
