#!/usr/bin/python3
"""Grows the shop workload in one dimension at a time, on one machine with one follower, and checks every answer.

Run it as `PYTHONPATH=tests bench/measure_scale.py run`. Each scenario starts a new cluster and prints one line of
JSON; `bench/measure_scale.py plot` draws the table scenarios from those lines. docs/performance.md has the results.
"""

import argparse
import json
import os
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import closing, contextmanager
from pathlib import Path
from typing import Any

from harness.cluster import Cluster, Node, format_options
from harness.cpus import format_cpus, use_cpus

DEFAULT_BINARY = Path("build/release/bin/fstore")
MIB = 2**20
TABLES_PER_MERCHANT = 8
READER_THREAD_COUNT = 2
IDLE_TIME_S = 12  # The allocator returns freed memory within 10 s.
TABLE_COUNTS = (1_000, 16_000, 160_000, 1_000_000)
# The short retention lets garbage collection start within a run.
NODE_OPTIONS = {"checkpoint_interval": "1s", "retention": "15s", "snapshot_timeout": "10s"}

# The options of `fstore bench` that differ from the shop workload.
SCENARIOS: dict[str, dict[str, object]] = {
    **{f"tables-{count}": {"merchants": count // TABLES_PER_MERCHANT} for count in TABLE_COUNTS},
    **{f"memory-{count}": {"merchants": count // TABLES_PER_MERCHANT} for count in TABLE_COUNTS},
    "all-tables-change": {"write_pattern": "round-robin", "write_rate": 18_000},
    "schema-changes": {"schema_change_rate": 1_000},
    "writes": {"write_rate": 50_000},
    "sessions": {"sessions": 10_000},
}

Metrics = dict[str, Any]


def parse_cpus(text: str) -> list[int]:
    return [int(cpu) for cpu in text.split(",")]


@contextmanager
def open_cluster(options: argparse.Namespace) -> Iterator[Cluster]:
    with tempfile.TemporaryDirectory() as directory, closing(Cluster(options.fstore, Path(directory))) as cluster:
        yield cluster


def run_bench(options: argparse.Namespace, nodes: Sequence[Node], bench_options: dict[str, object]) -> Metrics:
    common_options = {"primary": nodes[0].address, "followers": nodes[1].address, "json": True}
    command = [str(options.generator), "bench", *format_options(common_options | bench_options)]
    result = subprocess.run(command, capture_output=True, text=True)
    if result.returncode != 0:
        raise SystemExit(f"{' '.join(command)} failed:\n{result.stderr[-2000:]}\n{result.stdout[-1000:]}")
    report: Metrics = json.loads(result.stdout)
    return report


def get_mean_ms(info: Metrics, total_us_field: str, count_field: str) -> float:
    return round(float(info.get(total_us_field, 0)) / max(float(info.get(count_field, 0)), 1) / 1000, 2)


def time_restart(node: Node, wait_until_ready: Callable[[], None]) -> float:
    node.kill()
    start_time = time.monotonic()
    node.restart()
    wait_until_ready()
    return round(time.monotonic() - start_time, 2)


class ScaleMeasurement:
    """The follower and the generator's read threads have their own CPUs. Everything else shares the remaining ones."""

    def __init__(self, cluster: Cluster, options: argparse.Namespace) -> None:
        self.options = options
        node_options = NODE_OPTIONS | {"memory_cache": options.memory_cache}
        cluster.start_store("s3")
        self.primary = cluster.start_primary(**node_options)
        with use_cpus(options.follower_cpus[READER_THREAD_COUNT:]):
            self.follower = cluster.start_follower(
                threads=READER_THREAD_COUNT,
                reader_cpus=format_cpus(options.follower_cpus[:READER_THREAD_COUNT]),
                **node_options,
            )

    def run_workload(self, scenario: str) -> Metrics:
        bench_options = {
            "data_size": self.options.data_size,
            "duration": f"{self.options.duration}s",
            "threads": len(self.options.generator_cpus),
            "reader_cpus": format_cpus(self.options.generator_cpus),
            "spin": "1ms",
        }
        report = run_bench(self.options, [self.primary, self.follower], bench_options | SCENARIOS[scenario])
        if self.options.output_directory:
            (self.options.output_directory / f"{scenario}.json").write_text(json.dumps(report))
        primary, follower = (node["info"] for node in report["nodes"])
        return {
            "read_p99_ms": round(report["reads"]["p99_ms"], 2),
            "read_p999_ms": round(report["reads"]["p999_ms"], 2),
            "send_delay_p99_ms": round(report["send_delay"]["p99_ms"], 2),
            "failed": [report[kind]["failed"] for kind in ("reads", "writes", "schema_changes")],
            "write_p99_ms": round(report["writes"]["p99_ms"]),
            "lag_p99_ms": round(report["lag"]["p99_ms"], 1),
            "lag_slope": round(report["lag"]["slope_ms_per_second"], 3),
            "adoptions": follower["adoptions_total"],
            "changed": follower["handles_replaced_total"] // max(follower["adoptions_total"], 1),
            "lock_p99_us": follower["adoption_lock_us_p99"],
            "plan_ms": get_mean_ms(follower, "adoption_plan_us_total", "adoptions_total"),
            "prepare_ms": get_mean_ms(follower, "adoption_prepare_us_total", "adoptions_total"),
            "checkpoint_ms": get_mean_ms(primary, "checkpoint_write_us_total", "checkpoints_written_total"),
        }

    def time_restarts(self) -> list[float]:
        with use_cpus(self.options.follower_cpus):
            follower_s = time_restart(self.follower, self.follower.wait_until_serving)
        return [time_restart(self.primary, self.primary.wait_until_primary), follower_s]


def measure_idle_memory(options: argparse.Namespace, scenario: str) -> list[float]:
    """Returns the resident MiB, less the cached pages, of a primary and a follower that saw the tables being created.

    The nodes have little data and a small cache, because the allocator's overhead for pages would hide that of tables.
    """
    with open_cluster(options) as cluster:
        nodes = [cluster.start_primary(**NODE_OPTIONS), cluster.start_follower(**NODE_OPTIONS)]
        load = {"data_size": "1MiB", "max_value_size": 100, "skip_verification": True}
        no_workload = {"read_rate": 1, "write_rate": 0, "warmup": "0s", "duration": "1s"}
        run_bench(options, nodes, SCENARIOS[scenario] | load | no_workload)
        time.sleep(IDLE_TIME_S)
        infos = [node.get_info() for node in nodes]
    return [round((int(info["process_rss_bytes"]) - int(info["cache_bytes"])) / MIB, 1) for info in infos]


def run_scenario(options: argparse.Namespace, scenario: str) -> Metrics:
    if scenario.startswith("memory-"):
        return {"memory_mib": measure_idle_memory(options, scenario)}
    with open_cluster(options) as cluster:
        measurement = ScaleMeasurement(cluster, options)
        metrics = measurement.run_workload(scenario)
        if scenario.startswith("tables-"):
            metrics["restart_s"] = measurement.time_restarts()
        return metrics


def run_scenarios(options: argparse.Namespace) -> None:
    other_cpus = os.sched_getaffinity(0) - {*options.follower_cpus, *options.generator_cpus}
    if not other_cpus or len(options.follower_cpus) <= READER_THREAD_COUNT:
        raise SystemExit("--follower-cpus needs at least 3 CPUs, and the other processes at least one more")
    os.sched_setaffinity(0, other_cpus)
    for scenario in options.scenarios:
        print(json.dumps({"scenario": scenario} | run_scenario(options, scenario), separators=(",", ":")), flush=True)


def plot_table_scenarios(options: argparse.Namespace) -> None:
    """Draws the median and the range of each figure over the runs in `options.results`."""
    from matplotlib.figure import Figure

    results = [json.loads(line) for line in options.results.read_text().splitlines()]
    panels: dict[str, dict[str, Callable[[Metrics], Any]]] = {
        "Locked step p99 (µs)": {"follower": lambda run: run["lock_p99_us"]},
        "Prepare, mean (ms)": {"whole phase": lambda run: run["prepare_ms"], "plan only": lambda run: run["plan_ms"]},
        "Read latency (ms)": {"p99": lambda run: run["read_p99_ms"], "p99.9": lambda run: run["read_p999_ms"]},
        "Checkpoint, mean (ms)": {"primary": lambda run: run["checkpoint_ms"]},
        "Restart (s)": {"primary": lambda run: run["restart_s"][0], "follower": lambda run: run["restart_s"][1]},
        "Idle memory without pages (MiB)": {
            "primary": lambda run: run["memory_mib"][0],
            "follower": lambda run: run["memory_mib"][1],
        },
    }
    figure = Figure(figsize=(11, 6), dpi=80, layout="constrained")
    for axes, (title, curves) in zip(figure.subplots(2, 3, sharex=True).flat, panels.items(), strict=True):
        kind = "memory" if "memory" in title else "tables"
        runs = [[result for result in results if result["scenario"] == f"{kind}-{count}"] for count in TABLE_COUNTS]
        for label, get_value in curves.items():
            values = [[get_value(run) for run in count_runs] for count_runs in runs]
            axes.plot(TABLE_COUNTS, [statistics.median(each) for each in values], marker="o", label=label)
            axes.fill_between(TABLE_COUNTS, [min(each) for each in values], [max(each) for each in values], alpha=0.2)
        axes.set(title=title, xscale="log", ylim=(0, axes.get_ylim()[1] * 1.1))
        axes.set_xticks(TABLE_COUNTS, [f"{count:,}" for count in TABLE_COUNTS])
        axes.legend()
    figure.supxlabel("tables")
    figure.savefig(options.output)


def main() -> None:
    cpus = sorted(os.sched_getaffinity(0))
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    run = commands.add_parser("run")
    run.set_defaults(function=run_scenarios)
    run.add_argument("--scenarios", nargs="+", choices=SCENARIOS, default=list(SCENARIOS))
    run.add_argument("--fstore", type=Path, default=DEFAULT_BINARY)
    run.add_argument("--generator", type=Path, default=DEFAULT_BINARY, help="the fstore that sends the load")
    run.add_argument("--follower-cpus", type=parse_cpus, default=cpus[:4], help="the first two serve reads")
    run.add_argument("--generator-cpus", type=parse_cpus, default=cpus[4:6])
    run.add_argument("--data-size", default="1GiB")
    run.add_argument("--memory-cache", default="8GiB")
    run.add_argument("--duration", type=int, default=30, help="seconds of each workload")
    run.add_argument("--output-directory", type=Path, help="receives each scenario's full report")
    plot = commands.add_parser("plot")
    plot.set_defaults(function=plot_table_scenarios)
    plot.add_argument("results", type=Path, help="the lines that one or more runs printed")
    plot.add_argument("output", type=Path, help="a PNG file")
    options = parser.parse_args()
    options.function(options)


if __name__ == "__main__":
    main()
