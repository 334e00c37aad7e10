"""One follower's disk hangs or is too slow, or its link is, while all followers serve the shop workload."""

import argparse
import os
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path

from bench.scenario import Phases, Scenario
from bench.settings import Metrics, Options, add_option
from bench.systems import Fstore, System, require_fstore
from bench.workload import describe_checks, describe_requests, divide, run_generator
from harness.cluster import Node

FAULTS = ["slow-disk", "hung-disk", "slow-link"]
SLOW_DISK_FACTOR = 4
SLOW_LINK_BYTES_PER_S = 5_000_000


def get_disk_number(directory: Path) -> str:
    device = directory.stat().st_dev
    path = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}").resolve()
    return ((path.parent if (path / "partition").exists() else path) / "dev").read_text().strip()


@contextmanager
def limit_disk(node: Node, directory: Path, iops: int) -> Iterator[None]:
    """Moves `node` to a new cgroup of the version 1 blkio controller, which limits its reads, and back."""
    process_id = str(node.popen.pid)
    memberships = dict(line.split(":", 2)[1:] for line in Path("/proc", process_id, "cgroup").read_text().splitlines())
    parent = Path("/sys/fs/cgroup/blkio" + memberships.get("blkio", ""))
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


@contextmanager
def inject_fault(fstore: Fstore, name: str, needed_iops: float) -> Iterator[None]:
    follower = fstore.followers[0]
    with ExitStack() as stack:
        if name == "slow-link":
            for proxy in (follower.peer_proxy, follower.store_proxy):
                proxy.limit_replies(SLOW_LINK_BYTES_PER_S)
                stack.callback(proxy.limit_replies, 0)
        elif name != "none":
            iops = max(round(needed_iops / SLOW_DISK_FACTOR), 1) if name == "slow-disk" else 1
            stack.enter_context(limit_disk(follower, fstore.directory, iops))
        yield


def measure_fault(fstore: Fstore, name: str, needed_iops: float) -> Metrics:
    """A second generator reads from the affected follower, and does not check its answers."""
    affected, *others = fstore.followers
    lags = [0]

    def sample_lag(second: int) -> None:
        if second == 0:
            stack.enter_context(inject_fault(fstore, name, needed_iops))
        lags.extend(fstore.cluster.get_info(node)["adoption_backlog"] for node in [fstore.primary, *others])

    first_info = fstore.cluster.get_info(affected)
    affected_options: Options = {"null-target": True, "followers": affected.address, "reader-cpus": False, "spin": 0}
    with ExitStack() as stack, ThreadPoolExecutor(1) as pool:
        affected_run = pool.submit(run_generator, fstore, affected_options)
        report = run_generator(fstore, {"followers": ",".join(node.address for node in others)}, sample_lag)
        affected_reads = affected_run.result()["reads"]
    disk_read_count = fstore.cluster.get_info(affected)["reads_disk_total"] - first_info["reads_disk_total"]
    metrics = {
        "max_checkpoint_lag": max(lags),
        "affected_failed_reads": affected_reads["failed"],
        "affected_p99_ms": affected_reads["p99_ms"],
        "affected_disk_reads_per_s": disk_read_count / (fstore.settings.seconds + fstore.settings.warmup_seconds),
    }
    return describe_requests(report) | describe_checks(report) | metrics


def measure_slow_follower(system: System) -> Phases:
    fstore = require_fstore(system)
    yield "none", (usual := measure_fault(fstore, "none", 0))
    for name in system.settings.faults:
        fstore.wait_until_filled()
        metrics = measure_fault(fstore, name, usual["affected_disk_reads_per_s"])
        for figure in ("p99", "write_p99"):
            metrics[f"{figure}_to_usual"] = divide(metrics.get(f"{figure}_ms"), usual.get(f"{figure}_ms"))
        yield name, metrics


def add_options(parser: argparse.ArgumentParser) -> None:
    description = "in order; those of the disk need root and the version 1 blkio cgroup"
    add_option(parser, "--faults", FAULTS, description, nargs="+", choices=FAULTS)


SLOW_FOLLOWER = Scenario(
    "the other nodes while one follower has a bad disk or link",
    measure_slow_follower,
    [
        *("max_checkpoint_lag", "p99_ms", "p99_to_usual", "write_p99_ms", "write_p99_to_usual", "failed_reads"),
        *("store_read_percent", "affected_failed_reads", "affected_p99_ms"),
    ],
    {"followers": 3, "data_mib": 6144, "cache_warmup_seconds": 15, "has_link_proxies": True},
    add_options,
)
