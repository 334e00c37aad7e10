"""A new primary counts the rows that a compaction has already merged as backlog, and refuses the table's writes."""

import random
import time

import pytest

from harness.default_cluster import use_default_options
from harness.load import MIB, load_rows, put_rows, wait_for_merges

pytestmark = pytest.mark.known_issue("a new primary does not know the progress of a merge", is_long=True)

ROW_COUNT = 240_000
ROW_VALUE = b"x" * 4000
BATCH_ROW_COUNT = 1000
MERGED_BYTES = 380 * MIB


def test_table_accepts_writes_after_switchover_during_merge(cluster, has_trigger):
    """One client updates distinct rows of a table of 960 MB, and stops. The trigger is a planned
    switchover after that."""
    use_default_options(cluster, retention="6s", snapshot_timeout="5s")  # These only save disk space.
    primary = cluster.start_primary()
    follower = cluster.start_follower(promotable=True)
    client = primary.connect()
    client.write("TABLE.CREATE", "orders")
    keys = [b"%010d" % index for index in range(ROW_COUNT)]
    for first_index in range(0, ROW_COUNT, 8000):
        load_rows(client, "orders", [(key, ROW_VALUE) for key in keys[first_index : first_index + 8000]])
    wait_for_merges(client)
    random.shuffle(keys)

    def make_batch():
        return [(keys.pop(), ROW_VALUE) for _ in range(BATCH_ROW_COUNT)]

    def count_merged_bytes():
        info = client.get_info()
        is_checkpointed = info["checkpoint_position"] >= positions[-3:][0]
        return len(positions) * BATCH_ROW_COUNT * len(ROW_VALUE) - info["merge_pending_bytes"] if is_checkpointed else 0

    positions = [load_rows(client, "orders", make_batch())]
    while count_merged_bytes() < MERGED_BYTES:
        positions.append(load_rows(client, "orders", make_batch()))
    load_rows(client, "orders", make_batch()[:100])  # The table accepts writes.

    old_backlog_bytes = client.get_info()["merge_backlog_bytes"]
    if has_trigger:
        client = follower.connect()
        assert client.call("PROMOTE") == "OK"
    time.sleep(2)
    new_backlog_bytes = client.get_info()["merge_backlog_bytes"]
    for _ in range(3):
        reply = put_rows(client, "orders", make_batch()[:100])
        print(f"backlog: {old_backlog_bytes // MIB} MiB, then {new_backlog_bytes // MIB} MiB")
        assert isinstance(reply, int), (
            f"expected that a write of 400 kB commits after a planned switchover, as one did before it, got {reply!r}; "
            f"merge_backlog_bytes went from {old_backlog_bytes // MIB} to "
            f"{new_backlog_bytes // MIB} MiB without a write"
        )
