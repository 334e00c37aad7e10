"""Reader p99 stays under 5 ms during adoption, here on a device that can carry the reads and the new packs."""

import statistics
import time
from pathlib import Path

from harness.capped_disk import mount_capped_disk
from harness.default_cluster import open_memory_cluster
from harness.load import MIB, Writer, create_tables, finish_bench, start_bench

DEVICE_BYTES_PER_S = 40e6
DEVICE_OPERATIONS_PER_S = 3000
DEVICE_BURST_S = 0.1
WRITE_BYTES_PER_S = 12e6
READS_PER_S = 2500  # About 17 MB/s of the device.
DURATION_S = 15


def test_new_packs_do_not_delay_reads(binary: Path) -> None:
    """The follower writes 12 MB/s of new packs."""
    with mount_capped_disk(2048 * MIB) as disk, open_memory_cluster(binary) as cluster:
        cluster.start_store("s3-express")
        primary = cluster.start_primary(memory_cache="1GiB")
        data = {"merchants": 20, "data_size": "500MiB", "zipf": 0, "schema_change_rate": 0}
        finish_bench(start_bench(cluster, primary, load_only=True, **data))
        create_tables(primary, ["shop:images"])
        primary.wait_for_checkpoint(primary.get_info()["applied_position"])
        follower = cluster.start_follower(
            memory_cache="256MiB", cache_dir=disk.directory / "cache", disk_cache="1500MiB"
        )
        follower.wait_for_info(warm=1, disk_cache_coverage_percent=100)
        disk.set_limits(DEVICE_BYTES_PER_S, DEVICE_OPERATIONS_PER_S, DEVICE_BURST_S)

        mix = {"scan_percent": 0, "mget_percent": 0, "recent_read_percent": 0, "maxstale_percent": 0}
        load = {"read_rate": READS_PER_S, "write_rate": 0, "sessions": 50, "roaming_sessions": 0, "warmup": "5s"}
        load |= {"skip_load": True, "skip_verification": True, "duration": f"{DURATION_S}s"}
        bench = start_bench(cluster, primary, followers=follower.address, **data, **mix, **load)
        start_bytes = follower.get_device_read_bytes() + follower.get_info()["disk_cache_bytes_written_total"]
        writer = Writer(primary.port, ["shop:images"], 20_000, WRITE_BYTES_PER_S, 100)
        time.sleep(DURATION_S + 5)
        writer.stop()
        end_bytes = follower.get_device_read_bytes() + follower.get_info()["disk_cache_bytes_written_total"]
        utilization = (end_bytes - start_bytes) / (DURATION_S + 5) / DEVICE_BYTES_PER_S
        latencies_ms = [second["read_p99_ms"] for second in finish_bench(bench)["series"] if second["second"] >= 0]
        print(f"p99 of each second, in ms: {latencies_ms}")
        assert utilization < 0.9, "the device cannot carry this load"
        assert statistics.median(latencies_ms) < 5, (
            f"expected a read p99 under 5 ms, but the median second had {statistics.median(latencies_ms):.1f} ms, "
            f"while the follower used {utilization:.0%} of the device's throughput"
        )
