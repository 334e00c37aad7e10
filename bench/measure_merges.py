#!/usr/bin/python3
"""Measures checkpoints and writes on tables that are far larger than the primary's memory.

Run it as `PYTHONPATH=.:tests bench/measure_merges.py`. Every answer is checked.
journal/performance-0.2.0.md has the results.
"""

import argparse
import json
import statistics
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import pairwise
from pathlib import Path
from typing import NamedTuple

from bench.measure_scale import DEFAULT_BINARY, MIB, NODE_OPTIONS, Metrics, open_cluster, run_bench
from bench.soak import sample_page_store
from harness.cluster import format_options
from harness.ports import format_address
from harness.store import format_store_url

SAMPLE_INTERVAL_S = 0.1
STORE_SAMPLE_COUNT = 6
COMMON_OPTIONS: dict[str, object] = {"read_rate": 100, "sessions": 4, "schema_change_rate": 0, "writer_id": 1}


class Scenario(NamedTuple):
    duration_s: int
    tenants: dict[str, dict[str, object]]  # The options of one `fstore bench` for each table prefix.


SCENARIOS = {
    # One tenant sends more scattered writes to its 32 tables than can be merged, beside 250 ordinary merchants.
    "heavy-tenant": Scenario(
        60,
        {
            "heavy": {"merchants": 4, "data_size": "4GiB", "write_pattern": "scattered", "write_rate": 30_000},
            "others": {"merchants": 250, "data_size": "128MiB", "write_rate": 5_000},
        },
    ),
    # The shop's writes on tables of 128 MiB, until garbage is collected as fast as it is created.
    "steady-state": Scenario(360, {"shop": {"merchants": 4, "data_size": "4GiB", "zipf": 0, "write_rate": 10_000}}),
}


def summarize_checkpoints(samples: list[Metrics]) -> Metrics:
    durations_s = [
        (after["checkpoint_write_us_total"] - before["checkpoint_write_us_total"]) / count / 1e6
        for before, after in pairwise(samples)
        if (count := after["checkpoints_written_total"] - before["checkpoints_written_total"]) > 0
    ]
    increases = {name: samples[-1][name] - samples[0][name] for name in samples[0] if name.endswith("_total")}
    return {
        "checkpoints": len(durations_s),
        "checkpoint_median_s": round(statistics.median(durations_s), 2),
        "checkpoint_max_s": round(max(durations_s), 2),
        "checkpoint_lag_max_s": round(max(float(sample["checkpoint_lag_ms"]) for sample in samples) / 1000, 1),
        "written_per_log_byte": round(increases["store_bytes_written_total"] / increases["log_bytes_total"], 1),
        "peak_rss_mib": max(sample["process_rss_bytes"] for sample in samples) // MIB,
        "stored_mib": [sample["stored_bytes"] // MIB for sample in samples[:: len(samples) // STORE_SAMPLE_COUNT]],
    }


def run_scenario(options: argparse.Namespace, scenario: Scenario) -> Metrics:
    duration_s = options.duration or scenario.duration_s
    with open_cluster(options) as cluster, ThreadPoolExecutor() as pool:
        cluster.start_store("s3")
        node_options = NODE_OPTIONS | {"memory_cache": options.memory_cache, "threads": 1}
        nodes = [cluster.start_primary(**node_options), cluster.start_follower(**node_options)]
        tenants = {
            name: COMMON_OPTIONS | tenant | {"table_prefix": name, "store": format_store_url(cluster.store_port)}
            for name, tenant in scenario.tenants.items()
        }
        for tenant in tenants.values():
            command = [options.generator, "bench", "--load-only", *format_options(tenant)]
            subprocess.run(command, check=True, capture_output=True)
        timing = {"skip_load": True, "warmup": "0s", "duration": f"{duration_s}s", "skip_verification": True}
        reports = {name: pool.submit(run_bench, options, nodes, tenant | timing) for name, tenant in tenants.items()}
        samples = []
        end_time = time.monotonic() + duration_s
        while time.monotonic() < end_time:
            samples.append(nodes[0].get_info() | sample_page_store(format_address(cluster.store_port)))
            time.sleep(SAMPLE_INTERVAL_S)
        metrics = summarize_checkpoints(samples)
        metrics["follower_read_mib"] = nodes[1].get_info()["store_bytes_read_total"] // MIB
        for name, report in reports.items():
            writes = report.result()["writes"]
            metrics[name] = {
                "written_per_s": round((writes["count"] - writes["failed"]) / duration_s),
                "failed": writes["failed"],
                "p99_ms": round(writes["p99_ms"]),
            }
    return metrics


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--scenarios", nargs="+", choices=SCENARIOS, default=list(SCENARIOS))
    parser.add_argument("--fstore", type=Path, default=DEFAULT_BINARY)
    parser.add_argument("--generator", type=Path, default=DEFAULT_BINARY, help="the fstore that sends the load")
    parser.add_argument("--memory-cache", default="512MiB", help="of both nodes")
    parser.add_argument("--duration", type=int, help="seconds of each load, instead of the scenario's")
    options = parser.parse_args()
    for name in options.scenarios:
        metrics = {"scenario": name} | run_scenario(options, SCENARIOS[name])
        print(json.dumps(metrics, separators=(",", ":")), flush=True)


if __name__ == "__main__":
    main()
