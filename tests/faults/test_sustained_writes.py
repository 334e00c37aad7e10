"""A write rate that the primary sustains with a merge backlog is still sustained across faults."""

import time
from pathlib import Path

import pytest

from harness.default_cluster import open_memory_cluster
from harness.load import MIB, ClosedLoopWriter, create_tables
from harness.router import start_router
from harness.waiting import wait_until

ROWS_PER_S = 2500
VALUE_BYTES = 4000
OUTAGE_S = 60  # Its 600 MB are within one client's share of the default overlay.


def test_rate_is_sustained_across_switchover_and_store_outage(binary: Path, pytestconfig: pytest.Config) -> None:
    if not pytestconfig.getoption("--long"):
        pytest.skip("needs --long; BacklogTest has the same faults in the simulation")
    with open_memory_cluster(binary) as cluster:
        cluster.uses_log_nodes = True
        cluster.node_environment = {}  # A history would keep gigabytes.
        cluster.start_store("s3")
        options = {"retention": "12s", "snapshot_timeout": "10s"}
        primary = cluster.start_primary(**options)
        follower = cluster.start_follower(promotable=True, **options)
        router = start_router(cluster)
        create_tables(primary, ["shop:carts"])
        writer = ClosedLoopWriter(router.port, ["shop:carts"], VALUE_BYTES, 100, ROWS_PER_S, key_count=200_000)
        cluster.add_cleanup(writer.stop)

        def expect_sustained_rate(phase: str, duration_s: float) -> None:
            first_count = writer.acknowledged_count
            time.sleep(duration_s)
            rows_per_s = (writer.acknowledged_count - first_count) / duration_s
            print(f"{phase}: {rows_per_s:.0f} rows/s")
            assert not writer.errors, f"writes failed {phase}: {dict(writer.errors)}"
            assert rows_per_s >= 0.85 * ROWS_PER_S, f"expected {ROWS_PER_S} rows/s {phase}, got {rows_per_s:.0f}"

        expect_sustained_rate("without a fault", 30)
        cluster.page_store.set_faults({"fault": "status_503"})
        expect_sustained_rate("during the outage", OUTAGE_S)
        cluster.page_store.set_faults()
        wait_until(lambda: primary.get_info()["merge_backlog_bytes"] > 200 * MIB, "the table has a large backlog", 60)
        expect_sustained_rate("after the outage", 3)
        assert follower.connect().call("PROMOTE") == "OK"
        expect_sustained_rate("after the switchover", 30)
