"""The copying of new packs is never slowed, and a paused node recovers without an operator."""

import random
import threading
import time
from pathlib import Path

from harness.client import Client
from harness.default_cluster import open_memory_cluster
from harness.load import MIB, ClosedLoopWriter, create_tables
from harness.ports import format_address
from harness.process import Process

TABLES = [f"shop{index}:images" for index in range(3)]
VALUE_BYTES = 40_000
WRITE_BYTES_PER_S = 100 * MIB
# It stands for the time that a request waits on two busy nodes, and makes the case independent of CPU load.
ONE_WAY_DELAY = "12ms"
RECOVERY_S = 21


def read_random_rows(port: int, writers: dict[str, ClosedLoopWriter], is_stopped: threading.Event) -> None:
    """Sends about 200 reads a second."""
    with Client(port) as client:
        while not is_stopped.wait(0.04):
            table, writer = random.choice(list(writers.items()))
            indexes = (random.randint(0, writer.acknowledged_count) for _ in range(10))
            client.call_pipelined([["ROW.GET", table, f"{writer.key_prefix}{index:012}"] for index in indexes])


def test_disk_cache_recovers_from_short_pause(binary: Path) -> None:
    """Clients append 100 MiB a second. A follower whose disk keeps up is paused once, for 3 s. It needs 11 GB."""
    with open_memory_cluster(binary) as cluster:
        cluster.node_environment = {}  # A history would keep 3 GB more.
        cluster.start_store("s3")
        options = {"retention": "12s", "snapshot_timeout": "10s", "disk_cache": "8GiB"}
        peer_address = format_address(cluster.reserve_ports())
        primary = cluster.start_primary(
            memory_cache="1536MiB", cache_dir=cluster.directory / "primary", advertise=peer_address, **options
        )
        link_options = ["--listen", peer_address, "--target", primary.address, "--delay", ONE_WAY_DELAY]
        cluster.own_process(Process([binary, "bench", "delay-proxy", *link_options], cluster.directory / "link.log"))
        follower = cluster.start_follower(memory_cache="512MiB", cache_dir=cluster.directory / "follower", **options)
        create_tables(primary, TABLES)
        rows_per_s = WRITE_BYTES_PER_S / VALUE_BYTES / len(TABLES)
        writers = {table: ClosedLoopWriter(primary.port, [table], VALUE_BYTES, 100, rows_per_s) for table in TABLES}
        is_stopped = threading.Event()
        reader = threading.Thread(target=read_random_rows, args=(follower.port, writers, is_stopped), daemon=True)
        reader.start()

        def sample_coverage(duration_s: int) -> list[int]:
            samples = []
            for _ in range(duration_s // 3):
                time.sleep(3)
                samples.append(int(float(follower.get_info()["disk_cache_coverage_percent"])))
            return samples

        coverage_before = sample_coverage(6)
        follower.pause()
        time.sleep(3)
        follower.resume()
        coverage_after = sample_coverage(RECOVERY_S)
        info = follower.get_info()
        is_stopped.set()
        for writer in writers.values():
            writer.stop()
        fields = {name: info.get(name) for name in ["cache_copies", "fill_percent", "fill_remaining_bytes", "problems"]}
        print(f"coverage: {coverage_before} before, {coverage_after} after")
        assert max(coverage_after[-3:]) >= 95, (
            f"expected the disk to hold at least 95% of the database again {RECOVERY_S} s after a "
            f"pause of 3 s, but its "
            f"coverage every 3 s was {coverage_before} before and {coverage_after} after; "
            f"{info['reads_peer_total']} reads needed a peer; {fields}"
        )
