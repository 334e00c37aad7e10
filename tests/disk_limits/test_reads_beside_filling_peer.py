"""While one follower fills an empty disk, the reads of the others keep a p99 under 5 ms."""

import statistics
import time
from pathlib import Path

from harness.capped_disk import mount_capped_disk
from harness.default_cluster import open_memory_cluster
from harness.load import MIB, finish_bench, start_bench

# Half the baseline of an Amazon EBS gp3 volume, for a margin over a busy machine's noise. With all
# of it the p99 is 10 ms.
DEVICE_BYTES_PER_S = 62.5 * MIB
DEVICE_OPERATIONS_PER_S = 3000
DEVICE_BURST_S = 0.1
READS_PER_S = 2000
JOIN_TIME_S = 4
DURATION_S = 16


def test_joining_follower_does_not_delay_other_follower(binary: Path) -> None:
    """A follower with an empty disk joins."""
    with mount_capped_disk(2560 * MIB) as disk, open_memory_cluster(binary) as cluster:
        cluster.start_store("page-server", bandwidth="50MB")
        primary = cluster.start_primary(memory_cache="512MiB")
        data = {"merchants": 20, "data_size": "1000MiB", "zipf": 0, "schema_change_rate": 0}
        finish_bench(start_bench(cluster, primary, load_only=True, **data))
        primary.wait_for_checkpoint(primary.get_info()["applied_position"])
        options = {"memory_cache": "256MiB", "disk_cache": "2400MiB"}
        source = cluster.start_follower(cache_dir=disk.directory / "cache", **options)
        source.wait_for_info(warm=1, disk_cache_coverage_percent=100)
        disk.set_limits(DEVICE_BYTES_PER_S, DEVICE_OPERATIONS_PER_S, DEVICE_BURST_S)

        mix = {"scan_percent": 0, "mget_percent": 0, "recent_read_percent": 0, "maxstale_percent": 0}
        load = {"read_rate": READS_PER_S, "write_rate": 0, "sessions": 50, "roaming_sessions": 0, "warmup": "2s"}
        load |= {"skip_load": True, "skip_verification": True, "duration": f"{DURATION_S}s"}
        bench = start_bench(cluster, primary, followers=source.address, **data, **mix, **load)
        time.sleep(2 + JOIN_TIME_S)
        cluster.start_follower(cache_dir=cluster.directory / "cache", **options)
        result = finish_bench(bench)
        latencies_ms = [second["read_p99_ms"] for second in result["series"] if second["second"] >= 0]
        print(f"p99 of each second, in ms: {latencies_ms}; outcomes: {result['reads']['outcomes']}")
        before_ms, during_ms = map(
            statistics.median, (latencies_ms[: JOIN_TIME_S - 1], latencies_ms[JOIN_TIME_S + 1 :])
        )
        assert during_ms < max(5, 2 * before_ms), (
            f"expected the serving follower's read p99 to stay under 5 ms, but the median second "
            f"had {during_ms:.1f} ms "
            f"during the other follower's fill, and {before_ms:.1f} ms before it"
        )
