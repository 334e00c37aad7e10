"""The change feed and expiry in the Python client."""

import math
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import fstore
from fstore.errors import RefusalError
from fstore.node import Node, Pool
from harness.waiting import TIMEOUT_S, wait_until

TIMEOUTS = {"write_timeout": TIMEOUT_S, "retry_timeout": TIMEOUT_S}


def test_changes_advance_the_session(primary, follower, table):
    with fstore.Client([primary.address, follower.address], read_timeout=TIMEOUT_S, **TIMEOUTS) as client:
        writer, consumer = client.create_session(), client.create_session()
        cursor = consumer.read_changes(writer.put(table, "a", "0"), wait=TIMEOUT_S / 100).cursor
        with writer.open_transaction() as transaction:
            transaction.put(table, "a", "1")
            transaction.delete(table, "b")
        changes = [("put", table.encode(), b"a", b"1", None), ("del", table.encode(), b"b", None, None)]
        assert consumer.read_changes(cursor, prefix=table, wait=TIMEOUT_S).records == [(writer.position, changes)]
        assert consumer.position == writer.position
        with pytest.raises(ValueError, match="wait"):
            consumer.read_changes(cursor, wait=-1)
        with pytest.raises(fstore.RequestError, match="LIMIT"):
            consumer.read_changes(cursor, limit=0)


def test_rows_expire_and_the_feed_shows_it(cluster):
    primary = cluster.start_primary(create_history="24h")
    with fstore.Client(primary.address, read_timeout=TIMEOUT_S, **TIMEOUTS) as client:
        session = client.create_session()
        cursor = session.create_tables("carts")
        with session.open_transaction() as transaction:
            transaction.put("carts", "a", "1", ttl=1000)
            transaction.put_many("carts", {"b": "2", "c": "3"}, ttl=2000)
            transaction.compare_and_set("carts", "d", expected=None, value="4", ttl=3000.5)
        [record] = session.read_changes(cursor).records
        ttls = [change.expiry_time - time.time() for change in record.changes]
        assert ttls == pytest.approx([1000, 2000, 2000, 3000], abs=TIMEOUT_S)
        assert session.get_ttl("carts", "d") == pytest.approx(3000, abs=TIMEOUT_S)
        cursor = session.set_ttl("carts", "b", None)
        assert (session.get_ttl("carts", "b"), session.get_ttl("carts", "missing")) == (math.inf, None)

        session.set_ttl("carts", "c", 0.0001)
        changes = []

        def has_expiry():
            nonlocal cursor
            cursor, records = session.read_changes(cursor)
            changes.extend((change.kind, change.key) for record in records for change in record.changes)
            return ("expire", b"c") in changes

        wait_until(has_expiry, "the feed shows the expiry")
        assert (changes, session.get("carts", "c")) == ([("put", b"c"), ("expire", b"c")], None)
        for ttl in (0, -1, math.inf, math.nan):
            with pytest.raises(ValueError, match="ttl"):
                session.put("carts", "a", "1", ttl=ttl)


def test_iteration_outlasts_its_nodes_and_the_read_timeout(cluster):
    primary = cluster.start_primary(create_history="24h")
    followers = [cluster.start_follower() for _ in range(2)]
    addresses = [node.address for node in cluster.nodes]
    with fstore.Client(addresses, read_timeout=0.2, **TIMEOUTS) as client, ThreadPoolExecutor(1) as executor:
        writer = primary.connect()
        cursor = writer.write("TABLE.CREATE", "orders")
        assert client.create_session().read_changes(cursor, wait=1) == (cursor, [])
        batches = client.create_session().iterate_changes(cursor)
        for index, follower in enumerate(followers):
            batch = executor.submit(next, batches)
            follower.kill()
            position = writer.write("ROW.PUT", "orders", index, "value")
            assert [record.position for record in batch.result().records] == [position]


def test_cursor_before_the_history_raises_an_error(cluster):
    primary = cluster.start_primary(create_history="0s")
    with fstore.Client(primary.address, read_timeout=TIMEOUT_S, **TIMEOUTS) as client:
        session = client.create_session()
        position = session.create_tables("orders")
        wait_until(lambda: primary.get_info()["checkpoint_position"] == position, "a checkpoint has the table")
        with pytest.raises(fstore.CursorExpiredError, match="before the history"):
            session.read_changes(0)


@pytest.mark.parametrize("node_count", [1, 2, 3])
def test_search_of_the_history_moves_to_another_node_or_outlasts_retry_timeout(cluster, monkeypatch, node_count):
    primary = cluster.start_primary(create_history="24h")
    followers = [cluster.start_follower() for _ in range(node_count)]
    cursor = primary.connect().write("TABLE.CREATE", "orders")
    position = primary.connect().write("ROW.PUT", "orders", "1", "paid")
    for follower in followers:
        follower.wait_for_checkpoint(position)
    pools = []
    execute_wait = Pool.execute_wait

    def refuse_first_requests(pool, *arguments):
        pools.append(pool)
        if len(pools) <= 3:
            raise RefusalError("UNAVAILABLE the node is still reading the history up to the cursor; repeat the request")
        return execute_wait(pool, *arguments)

    monkeypatch.setattr(Pool, "execute_wait", refuse_first_requests)
    monkeypatch.setattr(Node, "check_state", lambda _: None)  # A node's readiness would change the order.
    addresses = [follower.address for follower in followers]
    with fstore.Client(addresses, read_timeout=TIMEOUT_S, retry_timeout=0) as client:
        assert [record.position for record in client.create_session().read_changes(cursor).records] == [position]
    assert pools[2] is pools[0]
    assert len(set(pools)) == node_count
