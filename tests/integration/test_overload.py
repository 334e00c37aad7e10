import pytest

from harness.client import get_error_code

MIB = 1 << 20


@pytest.mark.page_store
def test_primary_refuses_writes_while_checkpoints_are_behind_and_recovers(cluster):
    primary = cluster.start_primary(write_timeout="10s")
    follower = cluster.start_follower()
    writer = primary.connect()
    primary.wait_for_checkpoint(writer.write("TABLE.CREATE", "orders"))
    cluster.page_store.set_faults({"fault": "stall", "methods": ["PUT"], "key_contains": "packs/"})
    for key in range(4):  # Takes most of a client's share of the overlay of 64 MiB.
        position = writer.write("ROW.PUT", "orders", f"large{key}", bytes(13 * MIB))

    replies = writer.call_pipelined([["ROW.PUT", "orders", f"burst{key:04}", bytes(2048)] for key in range(3000)])
    committed_count = list(map(get_error_code, replies)).index("UNAVAILABLE")
    position = max([position, *replies[:committed_count]])
    replies = [*replies[committed_count:], primary.connect().call("ROW.PUT", "orders", "refused", bytes(13 * MIB))]
    primary.connect().write("ROW.PUT", "orders", "small", "value")
    assert (
        len(follower.connect().read_latest("ROW.SCAN", "orders", "PREFIX", "burst", "LIMIT", 3000))
        == 2 * committed_count
    )
    assert {get_error_code(reply) for reply in replies} == {"UNAVAILABLE"}
    assert all("faster than checkpoints" in reply.text for reply in replies)
    assert len(follower.connect().read_latest("ROW.GET", "orders", "large3")) == 13 * MIB

    cluster.page_store.set_faults()
    primary.wait_for_checkpoint(position)
    writer.write("ROW.PUT", "orders", "retried", "value")
    assert follower.connect().read_latest("ROW.SCAN", "orders", "PREFIX", "re") == [b"retried", b"value"]
