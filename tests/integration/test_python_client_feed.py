"""The change feed in the Python client."""

from concurrent.futures import ThreadPoolExecutor

import pytest

import fstore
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
