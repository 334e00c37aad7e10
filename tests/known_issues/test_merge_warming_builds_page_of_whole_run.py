"""To warm the last leaf of a merge step, a follower decodes all cached rows that later steps will merge."""

import itertools
import random
import time

import pytest

from harness.default_cluster import use_default_options
from harness.load import MIB, load_rows, wait_for_merges

pytestmark = pytest.mark.known_issue("merge warming decodes a whole run", is_long=True)

ROW_COUNT = 680_000
UPDATED_ROW_COUNT = 20_000
ROW_VALUE = b"x" * 4000
MIN_RUN_BYTES = 900 * MIB
MAX_RESIDENT_BYTES = 1024 * MIB  # docs/caching.md#memory-limit: a follower with 512 MiB and any requests.


def test_merge_of_appended_rows_keeps_follower_within_memory_limit(cluster, has_trigger):
    """A burst appends rows and updates a few old ones. The trigger is a client that counts the new rows afterwards."""
    use_default_options(cluster, retention="6s", snapshot_timeout="5s")  # These only save disk space.
    writer = cluster.start_primary().connect()
    writer.write("TABLE.CREATE", "orders")
    indexes = itertools.count()

    def append_rows(row_count):
        return [(b"%010d" % next(indexes), ROW_VALUE) for _ in range(row_count)]

    for _ in range(ROW_COUNT // 8000):
        load_rows(writer, "orders", append_rows(8000))
    wait_for_merges(writer)
    follower = cluster.start_follower(cache_dir=cluster.directory / "cache", disk_cache="1GiB")
    for _ in range(150):
        updates = [(b"%010d" % random.randrange(UPDATED_ROW_COUNT), ROW_VALUE) for _ in range(1000)]
        position = load_rows(writer, "orders", append_rows(4000) + updates)
        if writer.get_info()["merge_pending_bytes"] >= MIN_RUN_BYTES:
            break
    follower.wait_for_checkpoint(position)
    burst_peak_bytes = follower.get_peak_resident_bytes()

    reader = follower.connect()
    end_time = time.monotonic() + 40
    while (
        time.monotonic() < end_time
        and writer.get_info()["merge_pending_bytes"] > 0
        and follower.get_peak_resident_bytes() <= 1.25 * MAX_RESIDENT_BYTES
    ):
        if has_trigger:
            reader.call("ROW.COUNT", "orders", "FROM", b"%010d" % ROW_COUNT)
        time.sleep(0.5)

    peak_bytes = follower.get_peak_resident_bytes()
    print(f"peak: {burst_peak_bytes // MIB} MiB during the burst, then {peak_bytes // MIB} MiB")
    assert peak_bytes <= MAX_RESIDENT_BYTES, (
        f"expected at most {MAX_RESIDENT_BYTES // MIB} MiB resident on a follower with --memory-cache 512MiB, got "
        f"{peak_bytes // MIB} MiB without any write in progress; the peak during the writes was "
        f"{burst_peak_bytes // MIB} MiB"
    )
