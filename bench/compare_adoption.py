#!/usr/bin/python3
"""Restarts a follower with empty caches under the shop workload, for each adoption design and the product.

Run scripts/build_released.sh first: the designs build against version 0.1.0, which is therefore also the product here.
Every run has its own page store and primary. The designs run alternately. The table goes to stdout; the plot and the
measurements go to --output-directory.
journal/performance-0.2.0.md describes the designs and the metrics.
"""

import argparse
import json
import math
import os
import random
import re
import statistics
import sys
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import closing, suppress
from dataclasses import asdict, dataclass
from itertools import count, pairwise
from pathlib import Path
from typing import Any

from matplotlib.figure import Figure

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))

from bench.cluster import MeasuredCluster
from harness.client import WAIT, Client
from harness.cluster import Node, format_options
from harness.process import Process
from harness.waiting import wait_until

DESIGNS = ["locked-walk", "invalidate-all", "retry-walk", "retry-diff", "product"]
NODE_OPTIONS: dict[str, Any] = {"memory_cache": "2GiB", "threads": 2}
# Of the 20 schema changes per second, the probes send these and `fstore bench` sends the rest.
SCHEMA_CHANGE_RATE = 20
PROBE_RATE = 5
# Longer than the interval at which a follower saves its hot set.
SECONDS_BEFORE_RESTART = 23
# The table reports these first seconds after the restart separately.
COLD_SECONDS = 10
SERIES_TITLES = {
    "adoption_lock_percent": "Lock held by adoption, %",
    "reopen_lock_percent": "Lock held by reopening sessions, %",
    "schema_wait_ms": "Schema change acknowledged to visible, maximum, ms",
    "lag_ms": "Lag p99, ms",
    "opened_handles": "Handles opened per second",
    "read_p99_ms": "Read p99, ms (failed reads count as 5,000)",
    "adoptions": "Adoptions per second",
    "overlay_mib": "Overlay, MiB",
}


@dataclass
class Run:
    design: str
    series: dict[str, list[float]]  # One value per second since the restart; NaN where nothing was measured.
    schema_waits_ms: list[float]
    failed_read_percent: float
    discarded_plan_count: int


def measure_schema_wait(primary: Node, follower: Node, table: str) -> float:
    """Returns the milliseconds from the acknowledgement of a TABLE.CREATE until the follower has applied it."""
    with Client(primary.port) as writer, Client(follower.port) as reader:
        position = writer.write("TABLE.CREATE", table)
        start_time = time.monotonic()
        # TABLE.LIST opens no handle, so it waits for log application alone.
        reply = reader.call("TABLE.LIST", "FROM", table, "LIMIT", 1, "AFTER", position, *WAIT)
        return (time.monotonic() - start_time) * 1000 if isinstance(reply, list) else math.nan


def observe_follower(primary: Node, follower: Node, seconds: int) -> tuple[list[dict[str, Any]], list[list[float]]]:
    """Returns the follower's INFO at the start and after each second, and the schema-change waits of each second."""
    start_time = time.monotonic()
    samples: list[dict[str, Any]] = [{"time": start_time}]
    probes: list[list[Future[float]]] = []
    probe_offset_s = 0.5
    with ThreadPoolExecutor(PROBE_RATE * seconds) as pool:
        for second in range(1, seconds + 1):
            probes.append([])
            while probe_offset_s < second:
                time.sleep(max(0, start_time + probe_offset_s - time.monotonic()))
                probes[-1].append(pool.submit(measure_schema_wait, primary, follower, f"probe:{probe_offset_s}"))
                probe_offset_s += random.expovariate(PROBE_RATE)
            time.sleep(max(0, start_time + second - time.monotonic()))
            info = wait_until(follower.get_info, f"{follower} answers INFO")
            samples.append(info | {"time": time.monotonic()})
    waits: list[list[float]] = [[] for _ in probes]
    for index, futures in enumerate(probes):
        for future in futures:
            with suppress(ConnectionRefusedError):  # The follower was not listening yet.
                waits[index] += drop_missing_values([future.result()])
    return samples, waits


def drop_missing_values(values: list[float]) -> list[float]:
    return [value for value in values if not math.isnan(value)]


def compute_rates(samples: list[dict[str, Any]], *fields: str, scale: float = 1) -> list[float]:
    """Returns the increase per second of the sum of `fields` between consecutive samples."""
    return [
        scale * sum(after.get(field, 0) - before.get(field, 0) for field in fields) / (after["time"] - before["time"])
        for before, after in pairwise(samples)
    ]


def build_run(design: str, samples: list[dict[str, Any]], waits: list[list[float]], report: dict[str, Any]) -> Run:
    points = [point for point in report["series"] if point["second"] > SECONDS_BEFORE_RESTART][: len(waits)]
    lock_field = "adoption_lock_us_total" if design == "product" else "design_adoption_lock_us_total"
    series = {
        "adoption_lock_percent": compute_rates(samples, lock_field, scale=1e-4),
        "reopen_lock_percent": compute_rates(samples, "design_reopen_lock_us_total", scale=1e-4),
        "schema_wait_ms": [max(second, default=math.nan) for second in waits],
        "lag_ms": [point["lag_p99_ms"] or math.nan for point in points],
        "opened_handles": compute_rates(samples, "handles_replaced_total", "design_handles_reopened_total"),
        "read_p99_ms": [point["read_p99_ms"] or math.nan for point in points],
        "adoptions": compute_rates(samples, "adoptions_total"),
        "overlay_mib": [sample["overlay_bytes"] / 2**20 for sample in samples[1:]],
    }
    failed_percent = 100 * sum(point["failed_reads"] for point in points) / sum(point["reads"] for point in points)
    all_waits = [wait for second in waits for wait in second]
    return Run(design, series, all_waits, failed_percent, samples[-1].get("design_plans_discarded_total", 0))


def run_design(design: str, seed: int, options: argparse.Namespace) -> Run:
    binary = options.binary_directory / "fstore"
    with (
        tempfile.TemporaryDirectory(prefix="compare-adoption-") as directory,
        closing(MeasuredCluster(binary, Path(directory), count(options.first_port))) as cluster,
    ):
        cluster.start_store("s3")
        primary = cluster.start_primary(**NODE_OPTIONS)
        cluster.binary = binary if design == "product" else binary.with_name(f"fstore-{design}")
        follower = cluster.start_follower(**NODE_OPTIONS)
        bench_options = {
            "primary": primary.address,
            "followers": follower.address,
            "data_size": options.data_size,
            "read_rate": options.read_rate,
            "schema_change_rate": SCHEMA_CHANGE_RATE - PROBE_RATE,
            "roaming_sessions": 0,
            "warmup": "0s",
            "duration": f"{SECONDS_BEFORE_RESTART + options.seconds + 1}s",
            "seed": seed,
            "skip_verification": True,
            "json": True,
        }
        log_path = cluster.directory / "bench.log"
        bench = cluster.own_process(Process([binary, "bench", *format_options(bench_options)], log_path))
        progress_line = re.compile(rf"^ *{SECONDS_BEFORE_RESTART} s +reads", re.MULTILINE)
        wait_until(lambda: progress_line.search(bench.read_log()), f"second {SECONDS_BEFORE_RESTART} of the load", 300)
        follower.restart()
        samples, waits = observe_follower(primary, follower, options.seconds)
        exit_status = bench.wait_for_exit()
        report_line = re.search(r"^\{.*\}$", bench.read_log(), re.MULTILINE)
        if exit_status != 0 or not report_line:
            raise SystemExit(f"{design}: fstore bench ended with status {exit_status}:\n{bench.read_log()}")
        return build_run(design, samples, waits, json.loads(report_line[0]))


def compute_lag_slope(run: Run) -> float:
    """Leaves out the first two seconds, whose lag is the downtime of the restart."""
    points = [(second, lag) for second, lag in enumerate(run.series["lag_ms"]) if second >= 2 and not math.isnan(lag)]
    return statistics.linear_regression([second for second, _ in points], [lag for _, lag in points]).slope


def summarize_series(name: str, summarize: Callable[[list[float]], float], seconds: slice) -> Callable[[Run], float]:
    return lambda run: summarize(drop_missing_values(run.series[name][seconds]) or [math.nan])


def format_number(value: float) -> str:
    return f"{value:,.0f}" if abs(value) >= 10 else f"{value:.2g}"


def format_table(runs_by_design: dict[str, list[Run]]) -> str:
    """Each cell has the median of the runs and their range."""
    whole, cold, warm = slice(None), slice(COLD_SECONDS), slice(COLD_SECONDS, None)
    rows: dict[str, Callable[[Run], float]] = {
        "Lock held by adoption, %": summarize_series("adoption_lock_percent", statistics.fmean, whole),
        "Lock held by reopening sessions, %": summarize_series("reopen_lock_percent", statistics.fmean, whole),
        "Schema-change wait, median, ms": lambda run: statistics.median(run.schema_waits_ms),
        "Schema-change wait, maximum, ms": lambda run: max(run.schema_waits_ms),
        f"Lag p99 after {COLD_SECONDS} s, ms": summarize_series("lag_ms", statistics.median, warm),
        "Lag slope, ms/s": compute_lag_slope,
        "Handles opened per second": summarize_series("opened_handles", statistics.fmean, whole),
        f"Read p99 in the first {COLD_SECONDS} s, ms": summarize_series("read_p99_ms", statistics.median, cold),
        f"Read p99 after {COLD_SECONDS} s, ms": summarize_series("read_p99_ms", statistics.median, warm),
        "Failed reads, %": lambda run: run.failed_read_percent,
        "Adoptions per second": summarize_series("adoptions", statistics.fmean, whole),
        "Discarded plans": lambda run: run.discarded_plan_count,
        "Largest overlay, MiB": summarize_series("overlay_mib", max, whole),
    }
    lines = [["", *runs_by_design], ["---"] * (len(runs_by_design) + 1)]
    for title, get_value in rows.items():
        lines.append([title])
        for runs in runs_by_design.values():
            values = sorted(map(get_value, runs))
            median, lowest, highest = map(format_number, (statistics.median(values), values[0], values[-1]))
            lines[-1].append(median if lowest == highest else f"{median} ({lowest} to {highest})")
    return "\n".join(f"| {' | '.join(cells)} |" for cells in lines)


def save_plot(runs_by_design: dict[str, list[Run]], path: Path) -> None:
    """Draws the median of the runs in each second, and shades their range."""
    figure = Figure(figsize=(12, 11), layout="constrained")
    all_axes = figure.subplots(len(SERIES_TITLES) // 2, 2, sharex=True)
    for axes, (name, title) in zip(all_axes.flat, SERIES_TITLES.items(), strict=True):
        is_logarithmic = name.endswith("_ms") or name == "adoption_lock_percent"
        axes.set_yscale("log" if is_logarithmic else "linear")
        for design, runs in runs_by_design.items():
            columns = [
                sorted(value for value in column if value > 0 or (value == 0 and not is_logarithmic)) or [math.nan]
                for column in zip(*(run.series[name] for run in runs), strict=True)
            ]
            seconds = range(1, len(columns) + 1)
            color = "black" if design == "product" else f"C{DESIGNS.index(design)}"
            axes.plot(seconds, [statistics.median(column) for column in columns], color=color, label=design)
            lowest, highest = [column[0] for column in columns], [column[-1] for column in columns]
            axes.fill_between(seconds, lowest, highest, color=color, alpha=0.12, linewidth=0)
        axes.set_title(title, loc="left", fontsize=11)
        axes.grid(alpha=0.3)
    for axes in all_axes[-1]:
        axes.set_xlabel("Seconds since the restart")
    all_axes[0][1].legend()
    figure.savefig(path, dpi=80)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--binary-directory", type=Path, default=Path("build/released/0.1.0"), help="has the binaries")
    parser.add_argument("--output-directory", type=Path, default=Path("build/adoption"), help="created if missing")
    parser.add_argument("--designs", nargs="+", choices=DESIGNS, default=DESIGNS, help="the designs to run")
    parser.add_argument("--runs", type=int, default=3, help="runs of each design")
    parser.add_argument("--seconds", type=int, default=25, help="measured after each restart")
    parser.add_argument("--data-size", default="256MiB", help="initial size of the 16,000 tables")
    parser.add_argument("--read-rate", type=int, default=40_000, help="reads per second")
    parser.add_argument("--first-port", type=int, default=7600, help="the first of three consecutive ports")
    options = parser.parse_args()
    if options.runs < 1 or options.seconds <= COLD_SECONDS:
        parser.error(f"--runs must be at least 1, and --seconds more than {COLD_SECONDS}")
    options.output_directory.mkdir(parents=True, exist_ok=True)

    runs_by_design: dict[str, list[Run]] = {design: [] for design in options.designs}
    for seed in range(1, options.runs + 1):
        for design, runs in runs_by_design.items():
            print(f"run {seed} of {design}; load average {os.getloadavg()[0]:.1f}", file=sys.stderr)
            runs.append(run_design(design, seed, options))
            (options.output_directory / f"{design}-{seed}.json").write_text(json.dumps(asdict(runs[-1])))
    print(format_table(runs_by_design))
    save_plot(runs_by_design, options.output_directory / "adoption-designs.png")


if __name__ == "__main__":
    main()
