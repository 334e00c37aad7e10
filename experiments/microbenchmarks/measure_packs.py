#!/usr/bin/python3
"""Measures start, takeover, memory and CPU time with the catalog and the disk indexes of a database of many packs.

The database comes from synthetic_database, and the data files of the disk caches are sparse. The store has the latency
of S3, and holds no packs. Each step prints one JSON line.
"""

import argparse
import json
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import closing, contextmanager
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tests"))

from harness.cluster import Cluster, Node
from harness.waiting import wait_until

PACK_BYTES = 6200 << 10
WRITE_SECONDS = 10


@contextmanager
def report_duration(step: str) -> Iterator[None]:
    start_time = time.monotonic()
    yield
    print(json.dumps({"step": step, "seconds": round(time.monotonic() - start_time, 2)}), flush=True)


def measure_writes(step: str, primary: Node, nodes: dict[str, Node]) -> None:
    client = primary.connect()
    first_cpu_ms = {name: node.get_info()["process_cpu_ms_total"] for name, node in nodes.items()}
    max_write_s, end_time = 0.0, time.monotonic() + WRITE_SECONDS
    while (start_time := time.monotonic()) < end_time:
        client.write("ROW.PUT", "written", "key", str(start_time))
        max_write_s = max(max_write_s, time.monotonic() - start_time)
    report: dict[str, object] = {"step": step, "max_write_s": round(max_write_s, 2)}
    for name, node in nodes.items():
        info = node.get_info()
        report[name] = {
            "cores": round((info["process_cpu_ms_total"] - first_cpu_ms[name]) / 1000 / WRITE_SECONDS, 3),
            "resident_mb": info["process_rss_bytes"] // 10**6,
            "max_adoption_ms": info["adoption_prepare_us_max"] // 1000,
            "max_checkpoint_ms": info["checkpoint_write_us_max"] // 1000,
        }
    print(json.dumps(report), flush=True)


def measure_cluster(cluster: Cluster, pack_count: int) -> None:
    def spawn_follower(name: str) -> Node:
        directory, capacity = cluster.directory / name, f"{pack_count * PACK_BYTES * 3 // 2}B"
        return cluster.spawn_node(
            "follower", memory_cache="8GiB", promotable=True, cache_dir=directory, disk_cache=capacity
        )

    with report_duration("the primary starts and commits"):
        primary = cluster.start_primary(memory_cache="8GiB")
        primary.connect().write("TABLE.CREATE", "written")
    first = spawn_follower("cache")
    with report_duration("a follower starts and serves"):
        first.wait_until_serving()
    with report_duration("it becomes ready"):
        first.wait_for_info(ready=1)
    second = spawn_follower("second-cache")
    with report_duration("a follower with a peer starts and becomes ready"):
        second.wait_for_info(ready=1)
    measure_writes("steady", primary, {"primary": primary, "follower": first})
    second.kill()
    measure_writes("a peer is lost", primary, {"follower": first})
    with report_duration("the primary is killed, and the follower commits"):
        primary.kill()
        wait_until(lambda: isinstance(first.connect().call("ROW.PUT", "written", "key", ""), int), "a write commits")
    with report_duration("its first checkpoint follows"):
        first.wait_for_checkpoint(first.connect().write("ROW.PUT", "written", "key", ""))
    measure_writes("after the takeover", first, {"primary": first})


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=Path("build/release/bin/fstore"))
    parser.add_argument("--packs", type=int, default=500_000)
    parser.add_argument("--directory", default="/dev/shm", help="ext4 has no sparse files of over 16 TiB")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=arguments.directory) as name:
        directory = Path(name)
        generator = arguments.binary.with_name("synthetic_database")
        subprocess.run([generator, name, f"--packs={arguments.packs}", "--tables=16000"], check=True)
        subprocess.run(["cp", "-r", "--sparse=always", directory / "cache", directory / "second-cache"], check=True)
        with closing(Cluster(arguments.binary.resolve(), directory)) as cluster:
            store = cluster.start_store("s3")
            for path in filter(Path.is_file, (directory / "objects").rglob("*")):
                store.put_object(str(path.relative_to(directory / "objects")), path.read_bytes())
            measure_cluster(cluster, arguments.packs)


if __name__ == "__main__":
    main()
