"""After a store outage everything resumes without an operator, and a merge backlog only slows writes."""

import time
from collections import Counter
from pathlib import Path

import pytest

from harness.default_cluster import open_memory_cluster
from harness.load import ClosedLoopWriter, create_tables
from harness.waiting import poll_until

pytestmark = pytest.mark.known_issue("each refusal renews the overload of its tenant", is_long=True)

OUTAGE_S = 4
RECOVERY_S = 22  # Over two write timeouts.
MEASUREMENT_S = 10


def test_closed_loop_writers_recover_from_short_outage(binary: Path, has_trigger: bool) -> None:
    """Four clients update a table of 80 MB in pipelines of 1,000 rows, and wait for all replies.
    Merges set their pace."""
    with open_memory_cluster(binary) as cluster:
        cluster.uses_log_nodes = True
        cluster.node_environment = {}  # A history would keep 3 GB.
        cluster.start_store("s3")
        primary = cluster.start_primary(retention="12s", snapshot_timeout="10s")
        create_tables(primary, ["shop:products"])
        writers = [
            ClosedLoopWriter(primary.port, ["shop:products"], 4000, 1000, 4000, key_count=20_000) for _ in range(4)
        ]

        def count_outcomes() -> Counter[str]:
            return sum((writer.errors + Counter(OK=writer.acknowledged_count) for writer in writers), Counter())

        assert poll_until(lambda: count_outcomes()["OK"] >= 150_000, 40)
        outcomes_before = count_outcomes()
        assert set(outcomes_before) == {"OK"}, f"writes failed without a fault: {outcomes_before}"
        if has_trigger:
            cluster.store.pause()
        time.sleep(OUTAGE_S)
        cluster.store.resume()
        time.sleep(RECOVERY_S)

        earlier_outcomes = count_outcomes()
        time.sleep(MEASUREMENT_S)
        outcomes = count_outcomes() - earlier_outcomes
        for writer in writers:
            writer.stop()
        assert set(outcomes) == {"OK"}, (
            f"expected no failed write from {RECOVERY_S} to {RECOVERY_S + MEASUREMENT_S} s after an outage of "
            f"{OUTAGE_S} s, as before it ({dict(outcomes_before)}), but got {dict(outcomes)}"
        )
