#!/usr/bin/python3
"""Limits the read rate of one follower's disk while all followers serve the shop workload. See docs/benchmarking.md."""

import argparse
import itertools
import json
import os
import random
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, closing, contextmanager
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
sys.path[:0] = [str(ROOT), str(ROOT / "tests")]

from bench.cluster import SHORT_RETENTION, MeasuredCluster, wait_for_checkpoint, wait_until_warm  # noqa: E402
from bench.peers.machine import WAIT_TIMEOUT_S  # noqa: E402
from bench.peers.system import Metrics  # noqa: E402
from harness.cluster import Node, format_options  # noqa: E402
from harness.cpus import use_cpus  # noqa: E402
from harness.process import build_environment  # noqa: E402
from harness.store import format_store_url  # noqa: E402
from harness.waiting import wait_until  # noqa: E402

WARMUP_SECONDS = 4
COUNTERS = ["reads_disk_total", "reads_peer_total", "reads_store_miss_total", "peer_hedges_total"]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    binary = ROOT / "build/release/bin/fstore"
    parser.add_argument("--fstore", type=Path, default=binary, help="the nodes")
    parser.add_argument("--generator", type=Path, default=binary, help="the load generator and the page store")
    parser.add_argument("--directory", type=Path, default=Path("/var/tmp"), help="on the device under test")
    parser.add_argument("--store-directory", type=Path, default=Path("/dev/shm"), help="for the page store")
    parser.add_argument("--base-port", type=int, default=7700, help="the first of the servers' ports")
    parser.add_argument("--followers", type=int, default=3, help="each has a full copy; the first is limited")
    parser.add_argument("--follower-cpus", type=int, default=4, help="for each follower")
    parser.add_argument("--data-mib", type=int, default=6144, help="of JSON rows")
    parser.add_argument("--memory-mib", type=int, default=512, help="for each follower")
    parser.add_argument("--read-rate", type=int, default=40_000, help="for each follower")
    parser.add_argument("--seconds", type=int, default=30, help="of each phase")
    parser.add_argument("--iops", type=int, nargs="+", default=[0, 0, 5000, 1], help="of each phase; 0 is unlimited")
    parser.add_argument("--limit-second", type=int, default=1, help="of each phase; -3 leaves out the limit's onset")
    return parser.parse_args()


def get_disk_number(directory: Path) -> str:
    device = directory.stat().st_dev
    path = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}").resolve()
    return ((path.parent if (path / "partition").exists() else path) / "dev").read_text().strip()


@contextmanager
def limit_read_rate(node: Node, directory: Path, iops: int) -> Iterator[None]:
    """Moves `node` to a new cgroup of the version 1 blkio controller, and back."""
    process_id = str(node.popen.pid)
    memberships = dict(line.split(":", 2)[1:] for line in Path("/proc", process_id, "cgroup").read_text().splitlines())
    parent = Path("/sys/fs/cgroup/blkio" + memberships["blkio"])
    cgroup = parent / f"fstore-slow-disk-{process_id}"
    limit_path = cgroup / "blkio.throttle.read_iops_device"
    with ExitStack() as stack:
        cgroup.mkdir()
        stack.callback(cgroup.rmdir)
        (cgroup / "cgroup.procs").write_text(process_id)
        stack.callback((parent / "cgroup.procs").write_text, process_id)
        limit_path.write_text(f"{get_disk_number(directory)} {iops}")
        stack.callback(limit_path.write_text, f"{get_disk_number(directory)} 0")
        yield


def start_generator(arguments: argparse.Namespace, options: dict[str, object]) -> subprocess.Popen[bytes]:
    dataset: dict[str, object] = {"data-size": f"{arguments.data_mib}MiB", "value-format": "json"}
    dataset |= {"merchant-tenants": True, "store": format_store_url(arguments.base_port), "no-progress": True}
    command = [arguments.generator, "bench", "--log-level", "warning", *format_options(dataset | options)]
    return subprocess.Popen(command, stdout=subprocess.PIPE, env=build_environment())


def describe_report(report: Metrics) -> Metrics:
    reads, info = report["reads"], report["nodes"][-1]["info"]
    return {
        "passed": report["passed"],
        **{name: reads[name] for name in ("answered_per_second", "p50_ms", "p99_ms", "p999_ms", "failed")},
        "answer_p99_ms": reads["time_to_answer"]["p99_ms"],
        "refusal_p99_ms": reads["time_to_failure"]["p99_ms"] if reads["failed"] else None,
        **{name: info.get(name) for name in COUNTERS},
    }


def run_phase(arguments: argparse.Namespace, primary: Node, followers: Sequence[Node], iops: int) -> list[Metrics]:
    options: dict[str, object] = {"json": True, "skip-load": True, "skip-verification": True}
    options |= {"primary": primary.address, "read-rate": arguments.read_rate}
    options |= {"warmup": f"{WARMUP_SECONDS}s", "duration": f"{arguments.seconds}s"}
    # A generator can check its reads only against its own writes.
    options |= {"write-rate": 0, "schema-change-rate": 0}
    generators = [
        start_generator(arguments, options | {"followers": follower.address, "seed": random.randrange(1 << 32)})
        for follower in followers
    ]
    with ExitStack() as stack:
        time.sleep(WARMUP_SECONDS + arguments.limit_second)
        if iops:
            stack.enter_context(limit_read_rate(followers[0], arguments.directory, iops))
        reports = [json.loads(generator.communicate()[0]) for generator in generators]
    return [describe_report(report) for report in reports]


def wait_until_filled(follower: Node) -> None:
    def is_filled() -> bool:
        info = follower.get_info()
        return bool(info["disk_cache_bytes"] >= info["disk_cache_live_bytes"] > 0)

    wait_until(is_filled, f"{follower} has a full copy", WAIT_TIMEOUT_S)
    wait_until_warm(follower)


@contextmanager
def run_cluster(arguments: argparse.Namespace) -> Iterator[tuple[Node, list[Node]]]:
    cpus = sorted(os.sched_getaffinity(0))
    follower_cpus = [[cpus.pop() for _ in range(arguments.follower_cpus)] for _ in range(arguments.followers)]
    with ExitStack() as stack:
        stack.enter_context(use_cpus(cpus))
        directory, store_directory = (
            Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="fstore-slow-disk.", dir=parent)))
            for parent in (arguments.directory, arguments.store_directory)
        )
        cluster = MeasuredCluster(arguments.generator, directory, itertools.count(arguments.base_port))
        stack.enter_context(closing(cluster))
        cluster.start_store("s3", data_dir=store_directory)
        cluster.binary = arguments.fstore
        cluster.default_node_options = SHORT_RETENTION
        primary = cluster.start_primary(threads=1, busy_poll=0)
        if start_generator(arguments, {"load-only": True}).wait() != 0:
            sys.exit("loading the rows failed")
        wait_for_checkpoint(primary)
        sizes = {"memory_cache": f"{arguments.memory_mib}MiB", "disk_cache": f"{2 * arguments.data_mib}MiB"}
        for index, own_cpus in enumerate(follower_cpus):
            with use_cpus(own_cpus):
                cluster.start_follower(cache_dir=directory / f"cache-{index}", **sizes)
        for follower in cluster.nodes[1:]:
            wait_until_filled(follower)
        yield primary, cluster.nodes[1:]


def main() -> int:
    arguments = parse_arguments()
    has_passed = True
    with run_cluster(arguments) as (primary, followers):
        for iops in arguments.iops:
            for index, metrics in enumerate(run_phase(arguments, primary, followers, iops)):
                print(json.dumps({"iops": iops, "follower": index} | metrics), flush=True)
                has_passed = has_passed and metrics["passed"]
    return 0 if has_passed else 1


if __name__ == "__main__":
    sys.exit(main())
