"""With log nodes, writes go on in a store outage until the primary's memory or a log file is full."""

import time
from pathlib import Path

import pytest

from harness.default_cluster import open_memory_cluster
from harness.load import MIB, ClosedLoopWriter, create_tables
from harness.waiting import poll_until

pytestmark = pytest.mark.known_issue("only finished checkpoints give credit for writes", is_long=True)

OVERLAY_LIMIT_BYTES = 1024 * MIB  # A quarter of the default --memory-cache.
VALUE_BYTES = 4000
OUTAGE_ROW_COUNT = 50_000  # 190 MiB.


def test_busy_table_accepts_writes_in_store_outage(binary: Path, has_trigger: bool) -> None:
    """One table of 80 MB gets 10,000 updates a second. The control lets its merges finish before the outage."""
    with open_memory_cluster(binary) as cluster:
        cluster.uses_log_nodes = True
        cluster.start_store("s3")
        primary = cluster.start_primary()
        create_tables(primary, ["shop:carts"])

        def start_writer(max_row_count: int) -> ClosedLoopWriter:
            return ClosedLoopWriter(primary.port, ["shop:carts"], VALUE_BYTES, 50, 10_000, 20_000, max_row_count)

        def get_limited_table_count() -> int:
            return int(primary.get_info()["merge_limited_tables"])

        writer = start_writer(400_000)
        poll_until(lambda: writer.acknowledged_count >= 80_000 and get_limited_table_count(), 40, 0.02)
        if not has_trigger:
            writer.stop()
            time.sleep(3)
            assert poll_until(lambda: get_limited_table_count() == 0, 30)
        cluster.page_store.set_faults({"fault": "status_503"})
        writer.stop()
        assert not writer.errors, f"writes failed before the outage: {dict(writer.errors)}"

        writer = start_writer(OUTAGE_ROW_COUNT)
        poll_until(lambda: writer.errors or writer.acknowledged_count >= OUTAGE_ROW_COUNT, 40)
        info = primary.get_info()
        errors = dict(writer.errors)
        cluster.page_store.set_faults()
        writer.stop()
        has_all_rows = not errors and writer.acknowledged_count >= OUTAGE_ROW_COUNT
        assert has_all_rows, (
            f"expected {OUTAGE_ROW_COUNT} writes to commit on the log nodes during the outage, but they failed with "
            f"{errors} while the overlay held {info['overlay_bytes'] // MIB} of {OVERLAY_LIMIT_BYTES // MIB} MiB, "
            f"{info['log_unstored_bytes'] // MIB} MiB were unstored and {info['log_members_working']} log nodes worked"
        )
