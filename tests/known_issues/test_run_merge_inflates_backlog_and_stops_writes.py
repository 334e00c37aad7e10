"""The rows that a merge of runs has copied count twice in the backlog, which then grows without any write."""

import itertools
import random
import time

import pytest

from harness.default_cluster import use_default_options
from harness.load import MIB, load_rows, put_rows, wait_for_merges

pytestmark = pytest.mark.known_issue("the backlog counts copied rows twice", is_long=True)

ROW_COUNT = 600_000
ROW_VALUE = b"x" * 4000
DURATION_S = 35
MAX_WRITTEN_BATCH_COUNT = 120


def test_only_writer_is_slowed_but_not_refused(cluster, has_trigger):
    """One client appends rows to a table of 2.4 GB, one write at a time. The trigger is that a tenth are updates."""
    use_default_options(cluster, retention="6s", snapshot_timeout="5s")  # These only save disk space.
    client = cluster.start_primary().connect()
    client.write("TABLE.CREATE", "orders")
    indexes = itertools.count()

    def append_rows(row_count):
        return [(b"%010d" % next(indexes), ROW_VALUE) for _ in range(row_count)]

    for _ in range(ROW_COUNT // 8000):
        load_rows(client, "orders", append_rows(8000))
    wait_for_merges(client)

    end_time = time.monotonic() + DURATION_S
    for _ in range(MAX_WRITTEN_BATCH_COUNT):
        updates = [(b"%010d" % random.randrange(ROW_COUNT), ROW_VALUE) for _ in range(400 if has_trigger else 0)]
        old_backlog_bytes = client.get_info()["merge_backlog_bytes"]
        reply = put_rows(client, "orders", append_rows(4000) + updates)
        new_backlog_bytes = client.get_info()["merge_backlog_bytes"]
        assert isinstance(reply, int) or new_backlog_bytes < old_backlog_bytes, (
            f"expected that a write waits only while the backlog shrinks, got {reply!r}; merge_backlog_bytes went from "
            f"{old_backlog_bytes // MIB} to {new_backlog_bytes // MIB} MiB while it waited, with no other writer"
        )
        if time.monotonic() > end_time:
            break
