"""A disk that cannot keep up gets its packs late, and its node stays current."""

import time
from contextlib import ExitStack
from pathlib import Path

import pytest

from harness.capped_disk import mount_capped_disk
from harness.default_cluster import open_memory_cluster
from harness.load import MIB, Reader, Writer, create_tables

TABLES = [f"shop{index}:images" for index in range(8)]
KEY_COUNT = 500
WRITE_BYTES_PER_S = 30 * MIB
DISK_BYTES_PER_S = 10 * MIB
LOAD_DURATION_S = 40


@pytest.mark.parametrize("limit", ["write_rate_option", "capped_device"])
def test_follower_with_slow_disk_stays_current(binary: Path, limit: str) -> None:
    """The database has 80 MB, which fits in the follower's memory."""
    with ExitStack() as resources:
        disk = resources.enter_context(mount_capped_disk(512 * MIB)) if limit == "capped_device" else None
        cluster = resources.enter_context(open_memory_cluster(binary))
        cluster.node_environment = {}  # A history would only keep more bytes in the tmpfs.
        cluster.start_store("s3")
        primary = cluster.start_primary(memory_cache="512MiB")
        options = {"cache_dir": (disk or cluster).directory / "cache", "disk_cache": "256MiB"}
        if disk:
            disk.set_limits(DISK_BYTES_PER_S)
        else:
            options["disk_cache_write_rate"] = str(DISK_BYTES_PER_S)
        follower = cluster.start_follower(memory_cache="512MiB", **options)
        create_tables(primary, TABLES)
        writer = Writer(primary.port, TABLES, 20_000, WRITE_BYTES_PER_S, 300, KEY_COUNT)
        reader = Reader(follower.port, TABLES, KEY_COUNT, 20, options=["MAXSTALE", 3000])
        max_staleness_ms = max_backlog = 0
        for _ in range(LOAD_DURATION_S * 2):
            time.sleep(0.5)
            info = follower.get_info()
            max_staleness_ms = max(max_staleness_ms, info["staleness_ms"])
            max_backlog = max(max_backlog, info["adoption_backlog"])
        writer.stop()
        reader.stop()
        assert set(writer.outcomes) == {"OK"}, writer.outcomes
        assert set(reader.outcomes) == {"OK"}, (
            f"expected every read with MAXSTALE 3000 to be served, but got {dict(reader.outcomes)}; the follower was "
            f"up to {max_staleness_ms} ms stale and {max_backlog} checkpoints behind, and restarted from a checkpoint "
            f"{info['checkpoint_restarts_total'] - 1} times"
        )


def test_write_rate_of_disk_cache_does_not_limit_writes(binary: Path) -> None:
    with open_memory_cluster(binary) as cluster:
        cluster.node_environment = {}
        cluster.start_store("s3")
        options = {"disk_cache_write_rate": DISK_BYTES_PER_S}
        primary = cluster.start_primary(
            memory_cache="512MiB", cache_dir=cluster.directory / "cache", disk_cache="256MiB", **options
        )
        create_tables(primary, TABLES)
        writer = Writer(primary.port, TABLES, 20_000, WRITE_BYTES_PER_S, 300, KEY_COUNT)
        time.sleep(LOAD_DURATION_S - 15)
        writer.take_outcomes()
        time.sleep(15)
        bytes_per_s = writer.take_outcomes().get("OK", 0) * 20_000 / 15
        writer.stop()
        assert bytes_per_s > 0.8 * WRITE_BYTES_PER_S, (
            f"expected the primary to accept {WRITE_BYTES_PER_S / MIB:.0f} MiB/s, but it accepted "
            f"{bytes_per_s / MIB:.1f} MiB/s, and the slowest pipeline took {writer.max_latency_s:.1f} s"
        )
