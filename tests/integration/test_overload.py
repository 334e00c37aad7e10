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
    for key in range(5):  # Fills the overlay of 64 MiB.
        position = writer.write("ROW.PUT", "orders", f"large{key}", bytes(13 * MIB))

    replies = writer.call_pipelined([["ROW.PUT", "orders", f"refused{key}", "value"] for key in range(2000)])
    replies.append(primary.connect().call("ROW.PUT", "orders", "refused", "value"))
    assert {get_error_code(reply) for reply in replies} == {"UNAVAILABLE"}
    assert all("faster than checkpoints" in reply.text for reply in replies)
    assert len(follower.connect().read_latest("ROW.GET", "orders", "large4")) == 13 * MIB

    cluster.page_store.set_faults()
    primary.wait_for_checkpoint(position)
    writer.write("ROW.PUT", "orders", "retried", "value")
    assert follower.connect().read_latest("ROW.SCAN", "orders", "PREFIX", "re") == [b"retried", b"value"]
