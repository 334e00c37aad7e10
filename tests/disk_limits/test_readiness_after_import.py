"""A node is warm, and so ready, only once its disk has its share."""

import time
from pathlib import Path

from harness.default_cluster import open_memory_cluster
from harness.load import start_bench
from harness.waiting import wait_until

FOLLOWER_COUNT = 10
MIN_COVERAGE_PERCENT = 90


def test_follower_is_ready_only_with_filled_disk(binary: Path) -> None:
    """Followers start 0.1 s apart as soon as an import has committed."""
    with open_memory_cluster(binary) as cluster:
        cluster.start_store("s3", total_bandwidth="300MB")
        primary = cluster.start_primary(memory_cache="512MiB")
        # Without these delays the race is narrower: one follower is affected in about every second run.
        cluster.page_store.set_faults(
            {"fault": "stall", "methods": ["GET"], "key_contains": "/root", "delay_ms": 200},
            {"fault": "stall", "methods": ["PUT"], "key_contains": "/checkpoints/", "delay_ms": 400},
        )
        start_bench(cluster, primary, load_only=True, merchants=50, data_size="400MiB")
        wait_until(lambda: primary.get_info()["table_count"], "the import has committed")
        followers = []
        for index in range(FOLLOWER_COUNT):
            options = {
                "memory_cache": "128MiB",
                "cache_dir": cluster.directory / f"cache-{index}",
                "disk_cache": "1GiB",
            }
            followers.append(cluster.spawn_node("follower", zone=f"zone-{index}", **options))
            time.sleep(0.1)
        followers[-1].wait_until_serving()
        early_reports = {}
        for _ in range(30):
            time.sleep(0.1)
            for follower in followers:
                info = follower.get_info()
                if not info.get("table_count"):
                    continue
                if (info["ready"] or info["warm"]) and info["cache_coverage_percent"] < MIN_COVERAGE_PERCENT:
                    fields = ["ready", "warm", "cache_coverage_percent", "fill_remaining_bytes", "uptime_ms"]
                    early_reports.setdefault(follower.name, {name: info[name] for name in fields})
        assert not early_reports, (
            f"expected no follower to be ready or warm below a coverage of {MIN_COVERAGE_PERCENT}%, but "
            f"{len(early_reports)} of {FOLLOWER_COUNT} were: {early_reports}"
        )
