#!/usr/bin/python3
"""Measures a follower's start time, memory and idle CPU with the catalog and disk index of a 4 TB database.

The database is synthetic, and its data file is sparse. Each run prints one JSON line. The store has the latency of S3.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

from harness.cluster import Cluster, Node
from harness.waiting import wait_until

IDLE_S = 5
PACK_BYTES = 6200 << 10


def read_process_usage(node: Node) -> tuple[float, dict[str, int]]:
    """Returns the CPU seconds, and the memory fields of the process's status in bytes."""
    directory = Path(f"/proc/{node.get_info()['process_id']}")
    ticks = sum(map(int, (directory / "stat").read_text().rpartition(")")[2].split()[11:13]))
    lines = [line.split() for line in (directory / "status").read_text().splitlines() if line.startswith("Vm")]
    return ticks / os.sysconf("SC_CLK_TCK"), {line[0]: int(line[1]) << 10 for line in lines}


def measure_start(cluster: Cluster, **options: Any) -> dict[str, object]:
    start_time = time.monotonic()
    node = cluster.spawn_node("follower", memory_cache="4GiB", **options)
    node.wait_until_serving()
    start_s = time.monotonic() - start_time
    if options:
        assert node.connect().read("ROW.GET", "table0", "1").result == b"v" * 2000
        wait_until(lambda: not node.has_info(disk_cache_capacity_bytes=0), "the disk cache has the catalog")
    time.sleep(1)
    first_cpu_s, _ = read_process_usage(node)
    time.sleep(IDLE_S)
    last_cpu_s, memory = read_process_usage(node)
    coverage_percent = node.get_info()["cache_coverage_percent"]
    node.kill()
    return {
        "start_s": round(start_s, 2),
        "resident_mb": memory["VmRSS:"] // 10**6,
        "peak_resident_mb": memory["VmHWM:"] // 10**6,
        "idle_cores": round((last_cpu_s - first_cpu_s) / IDLE_S, 3),
        "coverage_percent": coverage_percent,
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=Path("build/release/bin/fstore"))
    parser.add_argument("--packs", type=int, default=675_000)
    parser.add_argument("--tables", type=int, default=16_000)
    parser.add_argument("--runs", type=int, default=3)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        generator = arguments.binary.with_name("synthetic_database")
        subprocess.run([generator, name, f"--packs={arguments.packs}", f"--tables={arguments.tables}"], check=True)
        cluster = Cluster(arguments.binary.resolve(), directory)
        try:
            store = cluster.start_store("s3")
            for path in filter(Path.is_file, (directory / "objects").rglob("*")):
                store.put_object(str(path.relative_to(directory / "objects")), path.read_bytes())
            # The small disk is last, because it truncates the files.
            for disk_share in [0, 1.5] * arguments.runs + [0.5]:
                capacity_bytes = int(disk_share * arguments.packs * PACK_BYTES)
                options = {"cache_dir": directory / "cache", "disk_cache": f"{capacity_bytes}B"} if disk_share else {}
                print(json.dumps({"disk_share": disk_share} | measure_start(cluster, **options)), flush=True)
        finally:
            cluster.close()


if __name__ == "__main__":
    main()
