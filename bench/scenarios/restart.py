"""Restarts a follower under the full shop workload."""

import argparse
import signal
import time
from collections import Counter

from bench.machine import get_boot_time_s
from bench.scenario import Phases, Scenario
from bench.settings import P99_LIMIT_MS, Metrics, add_option
from bench.systems import Fstore, System, require_fstore
from bench.workload import describe_checks, describe_files, describe_requests, run_generator
from harness.ports import is_listening

STOP_SECOND = 2
LISTENER_POLL_INTERVAL_S = 0.002
CONNECTION_OUTCOMES = {"not_sent", "disconnected"}
ANSWER_OUTCOMES = {"ok", "NOTABLE"}
# A session fails its reads without sending them for 50 ms after a refused connection.
RECONNECT_TIME_S = 0.1


def count_failures_after_listening(intervals: list[Metrics], listen_seconds: float) -> Counter[str]:
    """`intervals` are the seconds from the start. Lost connections count once every session could have reconnected."""
    counts: Counter[str] = Counter()
    for index, interval in enumerate(intervals):
        is_connected = index >= listen_seconds + RECONNECT_TIME_S
        ignored = ANSWER_OUTCOMES if is_connected else ANSWER_OUTCOMES | CONNECTION_OUTCOMES
        counts.update({name: count for name, count in interval["reads"]["outcomes"].items() if name not in ignored})
    return counts


def find_last_slow_second(p99_ms: list[float]) -> int:
    return max((index + 1 for index, latency_ms in enumerate(p99_ms) if not 0 < latency_ms < P99_LIMIT_MS), default=0)


def measure_restart(system: Fstore) -> Metrics:
    intervals: list[Metrics] = []
    start_second = 0
    listen_seconds = 0.0

    def handle_interval(interval: Metrics) -> None:
        nonlocal start_second, listen_seconds
        intervals.append(interval)
        if interval["second"] != STOP_SECOND:
            return
        system.followers[0].stop(signal.Signals[f"SIG{system.settings.signal}"])
        if system.settings.empty_disk:
            system.detach_disk_cache(0)
        # It starts on a boundary of the generator's seconds, which then count from the start.
        stop_time_s = interval["end_boot_ms"] / 1000
        down_seconds = int(get_boot_time_s() - stop_time_s) + 1
        time.sleep(max(0, stop_time_s + down_seconds - get_boot_time_s()))
        system.restart_node(system.followers[0])
        while not is_listening(system.followers[0].port):
            system.followers[0].assert_running()
            time.sleep(LISTENER_POLL_INTERVAL_S)
        start_second, listen_seconds = STOP_SECOND + down_seconds, get_boot_time_s() - stop_time_s - down_seconds

    def is_last_second(second: int) -> bool:
        return start_second > 0 and second == start_second + system.settings.seconds

    options = {"report-interval": 1, "duration": "1d"}
    report = run_generator(system, options, is_last_second, handle_interval)
    intervals = intervals[start_second : start_second + system.settings.seconds]
    p99_ms = [interval["reads"]["p99_ms"] for interval in intervals]
    failures = count_failures_after_listening(intervals, listen_seconds)
    return {
        "listening_after_s": listen_seconds,
        "failed_reads_after_listening": failures.total(),
        "failures_after_listening": dict(failures),
        "p99_under_5_ms_after_s": find_last_slow_second(p99_ms),
        "p99_ms_by_second": p99_ms,
        "failed_reads_by_second": [interval["reads"]["failed"] for interval in intervals],
        "seconds": [describe_requests(interval) for interval in intervals],
        **describe_files(system),
        **describe_checks(report),
    }


def run_restart(system: System) -> Phases:
    yield "restart", measure_restart(require_fstore(system))


def add_restart_options(parser: argparse.ArgumentParser) -> None:
    add_option(parser, "--signal", "KILL", "how the follower is stopped", choices=["KILL", "TERM"])
    add_option(parser, "--empty-disk", False, "restart with an empty disk cache")


RESTART = Scenario(
    "each second from the start of a follower that was stopped under load",
    run_restart,
    ["listening_after_s", "failed_reads_after_listening", "p99_under_5_ms_after_s"],
    {"seconds": 15},
    add_restart_options,
)
