#!/usr/bin/python3
"""Measures the shop workload on one machine, next to its points of comparison.

Run it as `PYTHONPATH=tests bench/measure_shop.py`. The phases are the workload itself, the same reads against null
servers, one merchant's burst, and the workload with checkpoints stopped.
journal/performance-0.2.0.md has the results.
"""

import argparse
import json
import os
import subprocess
import tempfile
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager
from http.client import HTTPConnection
from pathlib import Path
from typing import Any

from harness.cluster import Cluster, Node, format_options
from harness.cpus import format_cpus, use_cpus
from harness.ports import LOOPBACK, format_address
from harness.process import Process

DEFAULT_BINARY = Path("build/release/bin/fstore")
THREAD_COUNT = 2
PUT_PROBE_COUNT = 4
# With checkpoints stopped, the overlay reaches the size that forces one after about 9 s.
STOPPED_PHASE = {"warmup": "1s", "duration": "6s"}

Report = dict[str, Any]


def format_latency(metrics: Report) -> str:
    return f"{metrics['p50_ms']:.3f}/{metrics['p99_ms']:.3f}/{metrics['p999_ms']:.3f}"


class ShopMeasurement:
    """Each thread that serves or sends reads has its own CPU. Everything else shares the remaining ones.

    With --unpinned, the kernel places all threads, and the generator sleeps between sends instead of polling.
    With --cpus-per-follower, each follower is confined to some CPUs, as on a machine of its own, and pins nothing.
    """

    def __init__(self, cluster: Cluster, options: argparse.Namespace) -> None:
        self.cluster = cluster
        self.options = options
        cpus = sorted(os.sched_getaffinity(0))
        group_size = options.cpus_per_follower or THREAD_COUNT
        server_cpu_count = group_size * options.followers
        if len(cpus) < server_cpu_count + options.generator_threads + 2:
            raise SystemExit(f"{len(cpus)} CPUs are too few; lower --followers and --generator-threads")
        self.server_cpus = [cpus[first : first + group_size] for first in range(0, server_cpu_count, group_size)]
        self.generator_cpus = cpus[server_cpu_count : server_cpu_count + options.generator_threads]
        if not options.unpinned:
            os.sched_setaffinity(0, cpus[server_cpu_count + options.generator_threads :])

        cluster.start_store("s3")
        self.primary = cluster.start_primary(memory_cache="4GiB", checkpoint_interval="1s")
        self.followers = []
        for follower_cpus in self.server_cpus:
            with self.assign_server_cpus(follower_cpus) as pinning:
                self.followers.append(cluster.start_follower(memory_cache="4GiB", threads=THREAD_COUNT, **pinning))

    @contextmanager
    def assign_server_cpus(self, cpus: Sequence[int]) -> Iterator[dict[str, Any]]:
        """Yields the options of a server that starts in this context."""
        if self.options.cpus_per_follower:
            with use_cpus(cpus):
                yield {}
        else:
            yield self.get_pinning(cpus)

    def get_pinning(self, cpus: Sequence[int]) -> dict[str, Any]:
        return {} if self.options.unpinned else {"reader_cpus": format_cpus(cpus)}

    def run_bench(self, phase: str, addresses: Sequence[str], **options: object) -> Report:
        sending: dict[str, object] = {"threads": len(self.generator_cpus)} if self.options.unpinned else {"spin": "1ms"}
        common = {
            "followers": ",".join(addresses),
            "duration": f"{self.options.duration}s",
            "warmup": "3s",
            "data_size": self.options.data_size,
            **self.get_pinning(self.generator_cpus),
            **sending,
            "json": True,
        }
        command = [str(self.options.generator), "bench", *format_options(common | options)]
        result = subprocess.run(command, capture_output=True, text=True)
        if result.returncode != 0:
            raise SystemExit(f"phase {phase} failed:\n{result.stderr[-2000:]}")
        if self.options.output_directory:
            (self.options.output_directory / f"{phase}.json").write_text(result.stdout)
        report: Report = json.loads(result.stdout)
        reads = report["reads"]
        print(f"{phase}: read {format_latency(reads)} failed {reads['failed']}/{reads['count']}", end="")
        print(f" send_delay_p99 {report['send_delay']['p99_ms']:.3f}", end="")
        return report

    def run_workload(self, phase: str, followers: Sequence[Node], **options: object) -> Report:
        addresses = [follower.address for follower in followers]
        return self.run_bench(phase, addresses, primary=self.primary.address, skip_verification=True, **options)

    def time_store_puts(self, index: int, duration_s: float) -> list[float]:
        """Returns the latencies in ms of PUTs that are as large as a log segment."""
        latencies_ms = []
        with closing(HTTPConnection(LOOPBACK, self.cluster.store_port)) as connection:
            deadline = time.monotonic() + duration_s
            while (start_time := time.monotonic()) < deadline:
                connection.request("PUT", f"/probe/{index}", bytes(70_000))
                connection.getresponse().read()
                latencies_ms.append(1000 * (time.monotonic() - start_time))
        return latencies_ms

    def measure_shop(self) -> None:
        report = self.run_workload("shop", self.followers)
        primary, *followers = (node["info"] for node in report["nodes"])
        log_bytes = primary["log_bytes_total"]
        polled_ms = sum(info.get("reader_poll_ms_total", 0) for info in followers)
        print(
            f" near_adoption_p99 {report['reads_near_adoption']['p99_ms']:.3f}"
            f" between_adoptions_p99 {report['reads_between_adoptions']['p99_ms']:.3f}"
            f" polled_cores {polled_ms / 1000 / report['seconds']:.1f}"
            f" lag_p99 {report['lag']['p99_ms']:.2f}"
            f" lock_us_p99 {sorted(info['adoption_lock_us_p99'] for info in followers)}"
            f" write_p99 {report['writes']['p99_ms']:.0f} puts/s {primary['store_puts_total'] / report['seconds']:.0f}"
            f" written/log {primary['store_bytes_written_total'] / log_bytes:.1f}"
            f" read/log {followers[0]['store_bytes_read_total'] / log_bytes:.2f}",
            end="",
        )
        with ThreadPoolExecutor(PUT_PROBE_COUNT) as pool:
            results = pool.map(lambda index: self.time_store_puts(index, 5), range(PUT_PROBE_COUNT))
            latencies_ms = sorted(latency for result in results for latency in result)
        print(f" store_put_p99 {latencies_ms[len(latencies_ms) * 99 // 100]:.0f}")

    def measure_null_servers(self) -> None:
        addresses = [format_address(self.cluster.reserve_ports()) for _ in self.server_cpus]
        for index, (address, cpus) in enumerate(zip(addresses, self.server_cpus, strict=True)):
            log_path = self.cluster.directory / f"null-server-{index}.log"
            with self.assign_server_cpus(cpus) as pinning:
                options = format_options({"listen": address, "threads": THREAD_COUNT, **pinning})
                self.cluster.own_process(Process([self.options.generator, "bench", "null-server", *options], log_path))
        self.run_bench("null", addresses, null_target=True, duration="6s", warmup="1s")
        print()

    def measure_burst(self) -> None:
        """The generator can triple the rate of only a third of the followers."""
        followers = self.followers[: max(1, len(self.followers) // 3)]
        report = self.run_workload(
            "burst", followers, skip_load=True, burst=True, duration="8s", threads=len(self.generator_cpus) // 2
        )
        print(f" followers {len(followers)} bursting_merchant {format_latency(report['burst_reads'])}")

    def measure_without_checkpoints(self) -> None:
        self.followers[0].wait_for_checkpoint(self.primary.get_info()["applied_position"])
        self.primary.arguments[self.primary.arguments.index("--checkpoint-interval") + 1] = "1h"
        self.primary.restart()
        self.primary.wait_until_primary()
        self.primary.wait_for_info(warm=1)
        report = self.run_workload("stopped", self.followers, skip_load=True, **STOPPED_PHASE)
        print(f" adoptions {report['nodes'][1]['adoptions_seen']}")


def main() -> None:
    phases = {
        "null": ShopMeasurement.measure_null_servers,
        "burst": ShopMeasurement.measure_burst,
        "stopped": ShopMeasurement.measure_without_checkpoints,
    }
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--fstore", type=Path, default=DEFAULT_BINARY)
    parser.add_argument("--generator", type=Path, default=DEFAULT_BINARY, help="the fstore that sends the load")
    parser.add_argument("--followers", type=int, default=8)
    parser.add_argument("--generator-threads", type=int, default=11)
    placement = parser.add_mutually_exclusive_group()
    placement.add_argument("--unpinned", action="store_true", help="let the kernel place all threads")
    placement.add_argument("--cpus-per-follower", type=int, help="confine each follower, and pin none of its threads")
    parser.add_argument("--data-size", default="2GiB")
    parser.add_argument("--duration", type=int, default=20, help="seconds of the first phase")
    parser.add_argument("--phases", nargs="*", choices=phases, default=list(phases), help="after the first")
    parser.add_argument("--output-directory", type=Path, help="receives each phase's full report")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory, closing(Cluster(options.fstore, Path(directory))) as cluster:
        measurement = ShopMeasurement(cluster, options)
        print("latencies in ms; triples are p50/p99/p99.9")
        measurement.measure_shop()
        for phase in options.phases:
            phases[phase](measurement)


if __name__ == "__main__":
    main()
