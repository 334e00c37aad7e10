"""Finds the highest read rate at which the median second's p99 keeps the promise."""

import argparse

from bench.scenario import Phases, Scenario
from bench.scenarios.shop import FIGURES
from bench.settings import P99_LIMIT_MS, Metrics, add_option
from bench.summary import format_metrics
from bench.systems import System
from bench.workload import measure_workload

STEP_FACTOR = 1.5
# The search ends when a rate that fails is within this factor of one that passes.
RESOLUTION = 1.06
MIN_RATE = 1000
MAX_FAILED_SHARE = 0.0001


def is_sustained(metrics: Metrics) -> bool:
    read_count = sum(metrics["outcomes"].values())
    return bool(
        metrics["median_second_p99_ms"] < P99_LIMIT_MS and metrics["failed_reads"] <= MAX_FAILED_SHARE * read_count
    )


def choose_next_rate(passed_rate: int, failed_rate: int, max_rate: int) -> int | None:
    """A rate of 0 means that there is none yet."""
    if not failed_rate:
        return min(round(passed_rate * STEP_FACTOR), max_rate) if passed_rate < max_rate else None
    if not passed_rate:
        return round(failed_rate / STEP_FACTOR) if failed_rate > MIN_RATE else None
    return round(float((passed_rate * failed_rate) ** 0.5)) if failed_rate > passed_rate * RESOLUTION else None


def find_capacity(system: System) -> Phases:
    """Yields the metrics at --first-rate, and then those at the capacity."""
    first_rate, max_rate = system.settings.first_rate, system.settings.max_rate
    steps: dict[int, Metrics] = {}
    passed_rate = failed_rate = 0
    rate: int | None = first_rate
    while rate:
        seconds = (rate != first_rate and system.settings.step_seconds) or system.settings.seconds
        options = {"read-rate": rate, "duration": f"{seconds}s"}
        steps[rate] = measure_workload(system, options) | {"offered_reads_per_s": rate}
        if rate == first_rate:
            yield "shop", steps[rate]
        else:
            print(format_metrics(f"{system.name} at {rate} reads/s", steps[rate]), flush=True)
        passed_rate, failed_rate = (rate, failed_rate) if is_sustained(steps[rate]) else (passed_rate, rate)
        rate = choose_next_rate(passed_rate, failed_rate, max_rate)
    reported_step = next((step for step in steps.values() if not step["passed"]), steps[passed_rate or failed_rate])
    yield "capacity", reported_step | {"capacity": passed_rate, "steps": list(steps.values())}


def add_rate_options(parser: argparse.ArgumentParser) -> None:
    add_option(parser, "--first-rate", 40_000, "reads/s at which the search starts")
    add_option(parser, "--max-rate", 1_000_000, "reads/s at which it ends")
    add_option(parser, "--step-seconds", 0, "length of each measurement after the first; 0 is --seconds")


CAPACITY = Scenario(
    "the highest rate at which the median second's p99 is below 5 ms",
    find_capacity,
    ["capacity", *FIGURES],
    {"systems": ["null", "fstore"], "seconds": 10},
    add_rate_options,
)
