#!/usr/bin/python3
"""Fills a history at the shop workload's write rate, and restores one merchant from it. See docs/benchmarking.md."""

import argparse
import hashlib
import itertools
import json
import os
import re
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import ExitStack, closing, contextmanager
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
sys.path[:0] = [str(ROOT), str(ROOT / "tests")]

from bench.cluster import MeasuredCluster, wait_until_warm  # noqa: E402
from bench.peers.system import Metrics  # noqa: E402
from harness.cpus import use_cpus  # noqa: E402
from harness.process import Process, build_environment  # noqa: E402
from harness.transfer import format_command, run_successfully, start_command  # noqa: E402

MERCHANT_PREFIX = "large:"
RESTORED_PREFIX = "restored:"
WRITE_RATE = 10_000
MERCHANT_WRITE_RATE = 1200  # That of the busiest of 2,000 merchants.
LATENCY_SECONDS = 30
ADOPTION_SECONDS = 5


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--fstore", type=Path, default=ROOT / "build/release/bin/fstore", help="the program")
    parser.add_argument("--directory", type=Path, default=Path("/dev/shm"), help="for the store: 75 GB for an hour")
    parser.add_argument("--base-port", type=int, default=7700, help="the first of the servers' ports")
    parser.add_argument("--window-seconds", type=int, default=3600, help="of the history")
    parser.add_argument("--data-mib", type=int, default=2048, help="of the other merchants' JSON rows")
    parser.add_argument("--merchant-mib", type=int, default=1024, help="of the restored merchant's rows, at the start")
    parser.add_argument("--rounds", type=int, default=3, help="of restores")
    parser.add_argument("--read-rate", type=int, default=0, help="of a follower with a disk cache; 0 starts none")
    parser.add_argument("--cache-directory", type=Path, default=Path("/var/tmp"), help="for that follower")
    return parser.parse_args()


def print_metrics(metrics: Metrics) -> None:
    print(json.dumps(metrics), flush=True)


def get_history(cluster: MeasuredCluster) -> Metrics:
    return dict(json.loads(run_successfully(cluster, "history", json=True)))


def start_tool(cluster: MeasuredCluster, command: str, **options: object) -> subprocess.Popen[bytes]:
    arguments = list(map(str, format_command(cluster, command, **options)))
    return subprocess.Popen(arguments, stdout=subprocess.PIPE, stderr=subprocess.PIPE, env=build_environment())


def hash_tables(cluster: MeasuredCluster, prefix: str) -> tuple[int, str]:
    """Returns the position of an export of the current tables, and its digest without `prefix`."""
    digest = hashlib.sha256()
    with start_tool(cluster, "export", prefix=prefix) as exporter:
        assert exporter.stdout
        for line in exporter.stdout:
            digest.update(line.replace(prefix.encode(), b"", 1))
        log = exporter.communicate()[1].decode()
    assert exporter.returncode == 0, log
    return int(re.findall(r"tables at position (\d+)", log)[0]), digest.hexdigest()


def time_restore(cluster: MeasuredCluster, position: int) -> Metrics:
    start_time = time.monotonic()
    options = {"position": position, "prefix": MERCHANT_PREFIX, "rename_prefix": RESTORED_PREFIX, "replace": True}
    with start_tool(cluster, "restore", **options) as restorer:
        _, status, usage = os.wait4(restorer.pid, 0)
        output, log = restorer.communicate()
    assert status == 0, log.decode()
    return {
        "seconds": round(time.monotonic() - start_time, 1),
        "cpu_seconds": round(usage.ru_utime + usage.ru_stime, 1),
        "peak_mib": usage.ru_maxrss >> 10,
        "output": output.decode().strip(),
    }


def start_writers(
    cluster: MeasuredCluster, arguments: argparse.Namespace, reader_cpus: list[int], cache_directory: str
) -> list[Process]:
    common: dict[str, object] = {"value_format": "json", "no_progress": True, "primary": cluster.nodes[0].address}
    shop = common | {"data_size": f"{arguments.data_mib}MiB", "write_rate": WRITE_RATE - MERCHANT_WRITE_RATE}
    merchant = common | {"data_size": f"{arguments.merchant_mib}MiB", "write_rate": MERCHANT_WRITE_RATE}
    merchant |= {"merchants": 4, "table_prefix": MERCHANT_PREFIX, "schema_change_rate": 0}  # The minimum: 32 tables.
    for options in (shop, merchant):
        run_successfully(cluster, "bench", load_only=True, **options)
    load: dict[str, object] = {"skip_load": True, "duration": "1d", "read_rate": 10, "sessions": 1, "retention": "1m"}
    merchant_writer = start_command(cluster, "bench", **merchant | load)
    if not arguments.read_rate:
        return [start_command(cluster, "bench", **shop | load), merchant_writer]
    with use_cpus(reader_cpus[2:]):
        follower = cluster.start_follower(cache_dir=cache_directory, memory_cache="512MiB", disk_cache="12GiB")
    wait_until_warm(follower)
    load |= {"followers": follower.address, "read_rate": arguments.read_rate, "sessions": 250, "report_interval": 1}
    with use_cpus(reader_cpus[:2]):
        return [start_command(cluster, "bench", **shop | load), merchant_writer]


def describe_reads(generator: Process, start_time: float, end_time: float) -> Metrics:
    """Of the generator's intervals that end between these readings of the boot clock."""
    reports = [json.loads(line) for line in generator.read_log().split("\n")[:-1] if line.startswith("{")]
    reads = [report["reads"] for report in reports if start_time < report["end_boot_ms"] / 1000 <= end_time]
    p99s = [interval["p99_ms"] for interval in reads]
    failed_count = sum(interval["failed"] for interval in reads)
    return {"median_second_p99_ms": statistics.median(p99s), "worst_second_p99_ms": max(p99s), "failed": failed_count}


def compare_read_latency(cluster: MeasuredCluster, generator: Process, position: int) -> Metrics:
    """The restores repeat for as long as the period without them lasts."""
    times = [time.clock_gettime(time.CLOCK_BOOTTIME)]
    time.sleep(LATENCY_SECONDS)
    times.append(times[0] + LATENCY_SECONDS)
    restore_seconds = []
    while time.clock_gettime(time.CLOCK_BOOTTIME) < times[1] + LATENCY_SECONDS:
        restore_seconds.append(time_restore(cluster, position)["seconds"])
        time.sleep(ADOPTION_SECONDS)
    times.append(time.clock_gettime(time.CLOCK_BOOTTIME))
    without_restores, with_restores = (describe_reads(generator, *period) for period in itertools.pairwise(times))
    return {"without_restores": without_restores, "with_restores": with_restores, "restore_seconds": restore_seconds}


@contextmanager
def run_workload(arguments: argparse.Namespace) -> Iterator[tuple[MeasuredCluster, Process]]:
    cpus = sorted(os.sched_getaffinity(0))
    reader_cpus = [cpus.pop() for _ in range(len(cpus) // 2 if arguments.read_rate else 0)]
    with ExitStack() as stack:
        stack.enter_context(use_cpus(cpus))
        cache_directory = stack.enter_context(tempfile.TemporaryDirectory(dir=arguments.cache_directory))
        directory = stack.enter_context(tempfile.TemporaryDirectory(prefix="fstore-restore.", dir=arguments.directory))
        cluster = MeasuredCluster(arguments.fstore, Path(directory), itertools.count(arguments.base_port))
        stack.enter_context(closing(cluster))
        cluster.start_store("s3")
        cluster.start_primary(threads=2, busy_poll=0, create_history=0)
        writers = start_writers(cluster, arguments, reader_cpus, cache_directory)
        for writer in writers:
            stack.callback(writer.kill)
        yield cluster, writers[0]


def watch_history(cluster: MeasuredCluster, start_time: float, end_second: float) -> None:
    while (remaining_seconds := start_time + end_second - time.monotonic()) > 0:
        time.sleep(min(remaining_seconds, 120))
        history = get_history(cluster)
        history["checkpoints"] = len(history["checkpoints"])
        print_metrics({"second": round(time.monotonic() - start_time)} | history)


def main() -> int:
    arguments = parse_arguments()
    with run_workload(arguments) as (cluster, generator):
        run_successfully(cluster, "history", keep=f"{arguments.window_seconds}s")
        start_time = time.monotonic()
        watch_history(cluster, start_time, 0.3 * arguments.window_seconds)
        checked_position, expected_digest = hash_tables(cluster, MERCHANT_PREFIX)
        watch_history(cluster, start_time, arguments.window_seconds)
        # The following restores must not outlast their positions.
        run_successfully(cluster, "history", keep=f"{arguments.window_seconds + 1800}s")
        positions = [int(checkpoint["position"]) for checkpoint in get_history(cluster)["checkpoints"]]
        gap_start, gap_end = max(itertools.pairwise(positions[:3]), key=lambda gap: gap[1] - gap[0])
        for _ in range(arguments.rounds):
            print_metrics({"replayed_records": 0} | time_restore(cluster, positions[0]))
            print_metrics({"replayed_records": gap_end - 1 - gap_start} | time_restore(cluster, gap_end - 1))
        for _ in range(arguments.rounds if arguments.read_rate else 0):
            time.sleep(ADOPTION_SECONDS)
            print_metrics(compare_read_latency(cluster, generator, positions[0]))
        metrics = time_restore(cluster, checked_position)
        is_equal = hash_tables(cluster, RESTORED_PREFIX)[1] == expected_digest
        print_metrics({"equals_export_at_that_position": is_equal} | metrics)
    return 0 if is_equal else 1


if __name__ == "__main__":
    sys.exit(main())
