"""The memory that only snapshots keep alive has a budget."""

import pytest

from harness.client import get_error_code

pytestmark = pytest.mark.page_store

VALUE_BYTES = 15 << 20
ROUND_COUNT = 8  # Their rows take almost twice the budget of 64 MiB.


def test_oldest_snapshots_expire_first(cluster):
    primary = cluster.start_primary(memory_cache="1GiB", write_timeout="60s", snapshot_timeout="4min", retention="5min")
    follower = cluster.start_follower(memory_cache="256MiB", snapshot_timeout="4min", retention="5min")
    writer = primary.connect()
    position = writer.write("TABLE.CREATE", "t")
    readers = []
    for index in range(ROUND_COUNT):
        follower.wait_for_checkpoint(position)
        readers.append(follower.connect())
        readers[-1].read("SNAPSHOT.BEGIN", "AFTER", position)
        position = writer.write("ROW.PUT", "t", "index", index + 1, "large", bytes(VALUE_BYTES))

    replies = [reader.call("ROW.GET", "t", "index") for reader in readers]
    expired_count = sum(get_error_code(reply) == "EXPIRED" for reply in replies)
    assert 1 <= expired_count <= ROUND_COUNT - 3
    assert all("memory budget of 64 MiB" in reply.text for reply in replies[:expired_count])
    assert [int(reply[2]) for reply in replies[expired_count:]] == list(range(expired_count, ROUND_COUNT))
    assert readers[0].call("SNAPSHOT.END") == "OK"
    assert int(readers[0].read("ROW.GET", "t", "index", "AFTER", position, "WAIT", 30_000).result) == ROUND_COUNT
