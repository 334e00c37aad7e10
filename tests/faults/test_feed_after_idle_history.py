"""A cursor stays valid while the log and the checkpoints advance without a new position."""

from harness.repair import SEAL_BYTES
from harness.transfer import SHORT_RETENTION
from harness.waiting import wait_until


def test_cursor_is_valid_after_its_first_slot_is_collected(cluster):
    primary = cluster.start_primary(create_history="2s", **SHORT_RETENTION)
    follower = cluster.start_follower(**SHORT_RETENTION)
    client = primary.connect()
    client.write("TABLE.CREATE", "orders")
    cursor = client.write("ROW.PUT", "orders", "1", "open")
    follower.wait_for_checkpoint(cursor)

    # A new term starts with empty segments and a checkpoint.
    primary.kill()
    primary.restart()
    primary.wait_until_primary()

    def list_segments():
        return [key for key, size in cluster.store.list_objects("log/0000000002/").items() if size > SEAL_BYTES]

    first_key = min(wait_until(list_segments, "the term has a segment"))
    wait_until(lambda: first_key not in list_segments(), "that segment is collected")
    position = primary.connect().write("ROW.PUT", "orders", "1", "paid")
    follower.wait_for_checkpoint(position)
    reply = follower.connect().call("LOG.READ", cursor, "WAIT", 10_000)
    assert reply == [position, [[position, [[b"put", b"orders", b"1", b"paid"]]]]]
