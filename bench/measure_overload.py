#!/usr/bin/python3
"""Sends a node more than it can handle, and reports what other clients see meanwhile and how soon it recovers.

Run it as `PYTHONPATH=.:tests bench/measure_overload.py`. `fstore bench` sends the load and checks every answer, while
probes send one request at a time on their own connections. docs/performance.md has the results.
"""

import argparse
import json
import random
import statistics
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

from bench.measure_scale import DEFAULT_BINARY, MIB, NODE_OPTIONS, Metrics, open_cluster, run_bench

from harness.client import Client, get_error_code
from harness.cluster import Node

PROBE_COUNT = 8
PROBE_INTERVAL_S = 0.05
RECOVERED_LATENCY_S = 0.5
OBSERVATION_TIME_S = 5  # After `fstore bench` has all its replies.

# 32 tables that are far larger than the nodes' memory.
LARGE_TABLES: dict[str, object] = {"merchants": 4, "data_size": "3GiB", "schema_change_rate": 0, "zipf": 0}
SCATTERED_WRITES = LARGE_TABLES | {"write_pattern": "scattered", "read_rate": 100, "write_timeout": "1m"}


class Scenario(NamedTuple):
    bench_options: dict[str, object]
    has_write_probes: bool


SCENARIOS = {
    "scattered-writes": Scenario(SCATTERED_WRITES | {"write_rate": 5_000}, True),
    "write-overload": Scenario(SCATTERED_WRITES | {"write_rate": 50_000}, True),
    "miss-overload": Scenario(LARGE_TABLES | {"write_rate": 0, "read_rate": 60_000}, False),
}


class Probe(NamedTuple):
    start_time: float
    latency_s: float
    is_refused: bool
    resident_bytes: int


def get_boot_time() -> float:
    return time.clock_gettime(time.CLOCK_BOOTTIME)


def send_probes(node: Node, sends_writes: bool, stopped: threading.Event) -> list[Probe]:
    probes = []
    with Client(node.port) as client:
        while not stopped.wait(PROBE_INTERVAL_S):
            key = f"{random.randrange(100_000):012}"
            command = ["ROW.PUT", "probe", key, "value"] if sends_writes else ["ROW.GET", "bench:00000000", key]
            start_time = get_boot_time()
            is_refused = get_error_code(client.call(*command)) not in (None, "NOTABLE")
            probes.append(Probe(start_time, get_boot_time() - start_time, is_refused, node.get_resident_bytes()))
    return probes


def describe_latencies(latencies_s: list[float]) -> list[int]:
    """Returns the count, and the median and maximum in ms."""
    if not latencies_s:
        return [0]
    return [len(latencies_s), round(1000 * statistics.median(latencies_s)), round(1000 * max(latencies_s))]


def run_scenario(options: argparse.Namespace, scenario: Scenario) -> Metrics:
    with open_cluster(options) as cluster, ThreadPoolExecutor(PROBE_COUNT) as pool:
        cluster.start_store("s3")
        primary = cluster.start_primary(memory_cache="512MiB", **NODE_OPTIONS)
        follower = cluster.start_follower(memory_cache="512MiB", threads=1, **NODE_OPTIONS)
        primary.connect().write("TABLE.CREATE", "probe")
        stopped = threading.Event()
        target = primary if scenario.has_write_probes else follower
        futures = [pool.submit(send_probes, target, scenario.has_write_probes, stopped) for _ in range(PROBE_COUNT)]
        try:
            timing = {"warmup": "0s", "duration": f"{options.duration}s", "skip_verification": True}
            report = run_bench(options, [primary, follower], scenario.bench_options | timing)
            time.sleep(OBSERVATION_TIME_S)
        finally:
            stopped.set()
        start_time = report["measurement_start_boot_ms"] / 1000
        probes = [probe for future in futures for probe in future.result() if probe.start_time >= start_time]

    end_time = start_time + options.duration
    overload_probes = [probe for probe in probes if probe.start_time < end_time]
    slow_probes = [probe for probe in probes if probe.is_refused or probe.latency_s > RECOVERED_LATENCY_S]
    requests = report["writes" if scenario.has_write_probes else "reads"]
    return {
        "answered_per_s": round((requests["count"] - requests["failed"]) / options.duration),
        "failed": requests["failed"],
        "p99_ms": round(requests["p99_ms"]),
        "checkpoints": report["nodes"][0]["info"]["adoptions_total"],
        "probe_answers": describe_latencies([probe.latency_s for probe in overload_probes if not probe.is_refused]),
        "probe_refusals": describe_latencies([probe.latency_s for probe in overload_probes if probe.is_refused]),
        "recovery_s": round(max([0, *(probe.start_time + probe.latency_s - end_time for probe in slow_probes)]), 1),
        "peak_rss_mib": max(probe.resident_bytes for probe in probes) // MIB,
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--scenarios", nargs="+", choices=SCENARIOS, default=list(SCENARIOS))
    parser.add_argument("--fstore", type=Path, default=DEFAULT_BINARY)
    parser.add_argument("--generator", type=Path, default=DEFAULT_BINARY, help="the fstore that sends the load")
    parser.add_argument("--duration", type=int, default=20, help="seconds of each load")
    options = parser.parse_args()
    for name in options.scenarios:
        metrics = {"scenario": name} | run_scenario(options, SCENARIOS[name])
        print(json.dumps(metrics, separators=(",", ":")), flush=True)


if __name__ == "__main__":
    main()
