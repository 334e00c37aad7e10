#!/usr/bin/python3
"""Counts how far healthy nodes fall behind beside one slow member, on one machine. See docs/benchmarking.md."""

import argparse
import sys
import tempfile
import time
from contextlib import ExitStack, closing
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
sys.path[:0] = [str(ROOT / "tests")]

from harness.cluster import Cluster  # noqa: E402
from harness.members import count_store_misses, load_tables, spawn_member, write_table  # noqa: E402
from harness.pausable_disk import mount_pausable_disk  # noqa: E402

FAULTS = ["none", "slow-link", "hung-disk", "hung-primary-disk"]
TABLE_COUNT = 8
TABLES_PER_SECOND = 3  # Of 4 MiB.
HEALTHY_FOLLOWER_COUNT = 3
SLOW_LINK_BYTES_PER_SECOND = 5_000_000


def measure_fault(arguments: argparse.Namespace, fault: str) -> str:
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=arguments.directory)))
        disk = stack.enter_context(mount_pausable_disk(directory))
        cluster = stack.enter_context(closing(Cluster(arguments.fstore, directory)))
        cluster.default_node_options = {"threads": 1, "memory_cache": "256MiB", "cache_copies": arguments.copies}
        cluster.start_store("s3")
        primary = cluster.start_primary(
            cache_dir=disk.directory if fault == "hung-primary-disk" else directory / "primary", disk_cache="1GiB"
        )
        member = spawn_member(
            cluster, use_proxies=True, cache_dir=disk.directory if fault == "hung-disk" else directory / "member"
        )
        followers = [spawn_member(cluster) for _ in range(HEALTHY_FOLLOWER_COUNT)]
        load_tables(primary, TABLE_COUNT)
        for node in cluster.nodes:
            node.wait_for_info(warm=1, cache_coverage_percent=100)

        if fault == "slow-link":
            member.peer_proxy.limit_replies(SLOW_LINK_BYTES_PER_SECOND)
            member.store_proxy.limit_replies(SLOW_LINK_BYTES_PER_SECOND)
        elif fault != "none":
            stack.enter_context(disk.pause())
        max_lag, table_count, start_time = 0, TABLE_COUNT, time.monotonic()
        while time.monotonic() < start_time + arguments.seconds:
            write_table(primary, table_count)
            table_count += 1
            time.sleep(max(0, start_time + (table_count - TABLE_COUNT) / TABLES_PER_SECOND - time.monotonic()))
            newest_id = primary.get_info()["checkpoints_written_total"]
            max_lag = max(max_lag, *(newest_id - node.get_info()["checkpoint_id"] for node in [primary, *followers]))
        miss_count = count_store_misses(followers[0], table_count)
    return f"{fault}: {table_count} tables, at most {max_lag} checkpoints behind, {miss_count} reads from the store"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--fstore", type=Path, default=ROOT / "build/release/bin/fstore", help="the binary")
    parser.add_argument("--directory", type=Path, default=Path("/var/tmp"), help="for the store and the caches")
    parser.add_argument("--copies", default="auto", help="the value of --cache-copies")
    parser.add_argument("--seconds", type=int, default=25, help="of each fault")
    parser.add_argument("--faults", nargs="+", choices=FAULTS, default=FAULTS, help="each gets a new cluster")
    arguments = parser.parse_args()
    for fault in arguments.faults:
        print(measure_fault(arguments, fault), flush=True)


if __name__ == "__main__":
    main()
