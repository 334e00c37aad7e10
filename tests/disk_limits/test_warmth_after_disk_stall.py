"""`/readyz?warm=1` succeeds only once the disk has its share, or is full or unusable."""

import time
from pathlib import Path

from harness.capped_disk import mount_capped_disk
from harness.default_cluster import open_memory_cluster
from harness.load import MIB, Reader, Writer, create_tables, get_http_status
from harness.ports import format_address
from harness.waiting import wait_until

TABLES = ["shop:images"]
VALUE_BYTES = 20_000
ROW_COUNT = 30_000
STALL_S = 0.5


def test_follower_is_warm_only_with_filled_disk(binary: Path) -> None:
    """An empty disk takes 20 s to fill. Its device stalls once for 0.5 s, and then works as before."""
    with mount_capped_disk(1536 * MIB) as disk, open_memory_cluster(binary) as cluster:
        cluster.node_environment = {}  # A history would only keep more bytes in the tmpfs.
        cluster.start_store("page-server")
        primary = cluster.start_primary(memory_cache="1GiB")
        create_tables(primary, TABLES)
        writer = Writer(primary.port, TABLES, VALUE_BYTES, 150 * MIB, 200)
        wait_until(lambda: writer.sent_count >= ROW_COUNT, "the rows are written")
        writer.stop()
        primary.wait_for_checkpoint(primary.get_info()["applied_position"])
        primary.wait_for_info(merge_pending_bytes=0)

        disk.set_limits(30 * MIB)
        metrics_port = cluster.reserve_ports()
        options = {"cache_dir": disk.directory / "cache", "disk_cache": "1400MiB", "memory_cache": "128MiB"}
        follower = cluster.start_follower(metrics_listen=format_address(metrics_port), **options)
        # A router sends a node a part of its load before it is ready.
        readers = [Reader(follower.port, TABLES, ROW_COUNT, 50) for _ in range(4)]
        wait_until(lambda: follower.get_info()["fill_percent"] >= 15, "the fill has begun")
        assert get_http_status(metrics_port, "/readyz?warm=1") == 503
        disk.stall(STALL_S)
        time.sleep(3)
        statuses = [get_http_status(metrics_port, path) for path in ["/readyz", "/readyz?warm=1"]]
        info = follower.get_info()
        for reader in readers:
            reader.stop()
        assert info["fill_percent"] < 80, "the fill was too fast for this case"
        assert statuses == [503, 503], (
            f"expected 503 from /readyz and /readyz?warm=1 while the disk fills, but got {statuses} with "
            f"fill_percent {info['fill_percent']}, cache_coverage_percent {info['cache_coverage_percent']} and "
            f"warm_percent {info['warm_percent']}"
        )
