"""Reader p99 stays under 5 ms during adoption, here on a device that can carry the reads and the new packs."""

import mmap
import os
import statistics
import subprocess
import time
from pathlib import Path

import pytest

from harness.capped_disk import mount_capped_disk
from harness.default_cluster import open_memory_cluster
from harness.load import MIB, Writer, create_tables, finish_bench, start_bench

pytestmark = pytest.mark.known_issue("new packs are written in a burst", is_long=True)

DEVICE_BYTES_PER_S = 40e6
DEVICE_OPERATIONS_PER_S = 3000
DEVICE_BURST_S = 0.1
WRITE_BYTES_PER_S = 12e6
READS_PER_S = 2500  # About 17 MB/s of the device.
DURATION_S = 15
WRITE_BYTES = 256 << 10


def write_evenly(path: Path, duration_s: float) -> None:
    """Writes WRITE_BYTES_PER_S in requests of the disk cache's size."""
    descriptor, buffer = os.open(path, os.O_WRONLY | os.O_DIRECT), mmap.mmap(-1, WRITE_BYTES)
    start_time = time.monotonic()
    for index in range(int(duration_s * WRITE_BYTES_PER_S / WRITE_BYTES)):
        os.pwrite(descriptor, buffer, index % 128 * WRITE_BYTES)
        time.sleep(max(0, start_time + (index + 1) * WRITE_BYTES / WRITE_BYTES_PER_S - time.monotonic()))
    os.close(descriptor)


def test_new_packs_do_not_delay_reads(binary: Path, has_trigger: bool) -> None:
    """In the trigger the follower writes 12 MB/s of new packs. In the control the test writes as much, evenly."""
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
        (disk.directory / "other").write_bytes(b"1" * 128 * WRITE_BYTES)
        subprocess.run(["sync", "--file-system", disk.directory], check=True)
        disk.set_limits(DEVICE_BYTES_PER_S, DEVICE_OPERATIONS_PER_S, DEVICE_BURST_S)

        mix = {"scan_percent": 0, "mget_percent": 0, "recent_read_percent": 0, "maxstale_percent": 0}
        load = {"read_rate": READS_PER_S, "write_rate": 0, "sessions": 50, "roaming_sessions": 0, "warmup": "5s"}
        load |= {"skip_load": True, "skip_verification": True, "duration": f"{DURATION_S}s"}
        bench = start_bench(cluster, primary, followers=follower.address, **data, **mix, **load)
        start_bytes = follower.get_device_read_bytes() + follower.get_info()["disk_cache_bytes_written_total"]
        if has_trigger:
            writer = Writer(primary.port, ["shop:images"], 20_000, WRITE_BYTES_PER_S, 100)
            time.sleep(DURATION_S + 5)
            writer.stop()
        else:
            write_evenly(disk.directory / "other", DURATION_S + 5)
        end_bytes = follower.get_device_read_bytes() + follower.get_info()["disk_cache_bytes_written_total"]
        utilization = (end_bytes - start_bytes) / (DURATION_S + 5) / DEVICE_BYTES_PER_S
        latencies_ms = [second["read_p99_ms"] for second in finish_bench(bench)["series"] if second["second"] >= 0]
        print(f"p99 of each second, in ms: {latencies_ms}")
        assert utilization < 0.9, "the device cannot carry this load"
        assert statistics.median(latencies_ms) < 5, (
            f"expected a read p99 under 5 ms, but the median second had {statistics.median(latencies_ms):.1f} ms, "
            f"while the follower used {utilization:.0%} of the device's throughput"
        )
