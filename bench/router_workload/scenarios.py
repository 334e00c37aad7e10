"""Each scenario yields the metrics of its phases, for one path."""

import math
import os
import statistics
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor

from bench.peers.machine import CpuSample, compute_steal_percent, sample_cpus
from bench.peers.system import Metrics
from bench.ssd_workload.settings import P99_LIMIT_MS, Options
from bench.ssd_workload.usage import UsageSample, compute_usage, sample_usage
from bench.ssd_workload.workload import describe_seconds, divide, run_generator

from .faults import FOLLOWER_FAULTS, PRIMARY_FAULTS
from .system import ROUTER_PATHS, ClientPath, Fleet

RECOVERY_S = 2
OVERLOAD_FACTOR = 3
BASELINE_S = 3

Phases = Iterator[tuple[str, Metrics]]

# A node ends with the thread that has started it, so this one lasts.
fault_thread = ThreadPoolExecutor(1)


def get_boot_time_s() -> float:
    return time.clock_gettime(time.CLOCK_BOOTTIME)


def select_seconds(report: Metrics, start_time_s: float, end_time_s: float) -> list[Metrics]:
    """Returns the points of the seconds that overlap the interval. A point is numbered by its end."""
    first, last = (
        math.ceil(time_s - report["measurement_start_boot_ms"] / 1000) for time_s in (start_time_s, end_time_s)
    )
    return [point for point in report["series"] if first <= point["second"] <= last]


def describe_checks(report: Metrics) -> Metrics:
    checks = report.get("verdict", {}).get("checks", {})
    messages = [message for check in checks.values() for message in check.get("messages", [])[:2]]
    return {"passed": report["passed"], "errors": [*filter(None, [report.get("error")]), *messages]}


def describe_points(report: Metrics, points: Sequence[Metrics]) -> Metrics:
    p99_ms = [point["read_p99_ms"] for point in points]
    return {
        "failed_reads": sum(point["failed_reads"] for point in points),
        "median_second_p99_ms": statistics.median(p99_ms),
        "worst_second_p99_ms": max(p99_ms),
        "worst_second_steal_percent": points[p99_ms.index(max(p99_ms))].get("steal_percent"),
        "slow_seconds": sum(value >= P99_LIMIT_MS for value in p99_ms),
        "p99_ms_by_second": p99_ms,
        "start_boot_s": report["measurement_start_boot_ms"] / 1000 + points[0]["second"] - 1,
        **describe_checks(report),
    }


def run_with_faults(
    fleet: Fleet, options: Options, names: Sequence[str], duration_s: float
) -> tuple[Metrics, dict[str, list[Metrics]]]:
    """Injects the faults one after another into one run. Returns its report, and the seconds of each fault."""

    def inject_faults() -> dict[str, tuple[float, float]]:
        os.sched_setaffinity(0, fleet.layout.others)
        intervals = {}
        for name in names:
            start_time_s = get_boot_time_s()
            (FOLLOWER_FAULTS | PRIMARY_FAULTS)[name](fleet, duration_s)
            time.sleep(RECOVERY_S)
            intervals[name] = start_time_s, get_boot_time_s() - 1
        return intervals

    injections: list[Future[dict[str, tuple[float, float]]]] = []
    final_seconds: list[int] = []
    samples: dict[int, CpuSample] = {}

    def is_finished(second: int) -> bool:
        samples[second] = sample_cpus()
        if second == 0:
            injections.append(fault_thread.submit(inject_faults))
        elif second > 0 and injections[0].done():
            final_seconds.append(second)
        return final_seconds == [second]  # A second signal would end the generator without its report.

    report = run_generator(fleet, options | {"duration": "1d"}, is_finished, print)
    for point in report["series"]:
        if (first := samples.get(point["second"] - 1)) and (last := samples.get(point["second"])):
            point["steal_percent"] = compute_steal_percent(first, last, fleet.layout.all_cpus)
    return report, {name: select_seconds(report, *interval) for name, interval in injections[0].result().items()}


def measure_faults(fleet: Fleet, path: ClientPath, names: Sequence[str]) -> Phases:
    duration_s = fleet.settings.seconds
    if path.name == "null":
        names, duration_s = ["none"], duration_s * len(names)
    # HAProxy never moves a connection back to a follower that has failed, so each fault needs new connections.
    for run_names in [[name] for name in names] if path.name == "haproxy" else [list(names)]:
        report, points = run_with_faults(fleet, path.generator_options, run_names, duration_s)
        yield from ((name, describe_points(report, points[name])) for name in run_names)
    fleet.wait_until_filled()


def measure_failover(fleet: Fleet, path: ClientPath) -> Phases:
    for name in PRIMARY_FAULTS:
        options = path.generator_options | ({"route-writes": ""} if path.name in ROUTER_PATHS else {})
        report, points = run_with_faults(fleet, options, [name], fleet.settings.seconds)
        writes = report["writes"]
        metrics = {
            "slowest_write_ms": max(writes[field]["max_ms"] for field in ("time_to_answer", "time_to_failure")),
            "failed_writes": writes["failed"],
            "write_outcomes": writes["outcomes"],
        }
        yield name, metrics | describe_points(report, points[name])


def measure_load(fleet: Fleet, path: ClientPath, options: Options) -> Metrics:
    process_id = path.proxy.popen.pid if path.proxy else fleet.server.popen.pid
    last_second = fleet.settings.seconds - 1
    samples: dict[int, UsageSample] = {}

    def sample_proxy(second: int) -> None:
        samples[second] = sample_usage(process_id, fleet.directory)

    report = run_generator(fleet, path.generator_options | options, sample_proxy, print)
    usage = compute_usage(samples[0], samples[last_second], fleet.layout.all_cpus)
    reads = report["reads"]
    followers = [node["info"] for node in report["nodes"][1:] if node["info"]]
    read_counts = [info["reads_total"] for info in followers]
    return describe_seconds(report) | {
        "reads_per_s": reads["answered_per_second"],
        "reads_per_core_s": divide(reads["answered_per_second"], usage["cores"]) if path.proxy else None,
        **{name: reads[name] for name in ("p50_ms", "p99_ms", "p999_ms")},
        "failed_reads": reads["failed"],
        "device_reads_per_read": divide(usage["device_reads_per_s"], reads["answered_per_second"]),
        "max_load_ratio": divide(max(read_counts, default=0) * len(read_counts), sum(read_counts)),
        "steal_percent": usage["steal_percent"],
        **describe_checks(report),
    }


def measure_steady_state(fleet: Fleet, path: ClientPath) -> Phases:
    yield "shop", measure_load(fleet, path, {})


def measure_cost(fleet: Fleet, path: ClientPath) -> Phases:
    yield from measure_steady_state(fleet, path)
    for depth in [1, 16] if path.proxy else []:
        yield f"depth-{depth}", measure_load(fleet, path, {"pipeline": depth, "sessions": 32, "check-stride": 4})


def measure_overload(fleet: Fleet, path: ClientPath) -> Phases:
    """A second generator raises the load from a quarter of the capacity to three times it."""
    capacity = measure_load(fleet, path, {"pipeline": 1})["reads_per_s"]
    follower_capacity = capacity / len(fleet.followers)
    first_info = fleet.get_router_info() if path.name in ROUTER_PATHS else {}
    excess_options = path.generator_options | {
        "null-target": "",
        "warmup": 0,
        "spin": 0,
        "read-rate": round(follower_capacity * (OVERLOAD_FACTOR - 1 / 4)),
    }
    excess_runs: list[Future[Metrics]] = []

    def start_excess(second: int) -> None:
        if second == BASELINE_S:
            excess_runs.append(fault_thread.submit(run_generator, fleet, excess_options, lambda _: False, print))

    duration_s = fleet.settings.seconds
    options: Options = {
        "read-rate": round(follower_capacity / 4),
        "spin": 0,
        "duration": f"{BASELINE_S + duration_s + 6}s",
    }
    report = run_generator(fleet, path.generator_options | options, start_excess, print)
    excess = excess_runs[0].result()
    start_time_s = excess["measurement_start_boot_ms"] / 1000
    during = select_seconds(report, start_time_s + 1, start_time_s + duration_s - 1)
    after = select_seconds(report, start_time_s + duration_s, get_boot_time_s())
    before = select_seconds(report, start_time_s - BASELINE_S, start_time_s - 1)
    limit_ms = max(P99_LIMIT_MS, 2 * statistics.median(point["read_p99_ms"] for point in before))
    slow = [point["second"] for point in after if point["read_p99_ms"] >= limit_ms]
    end_second = start_time_s + duration_s - report["measurement_start_boot_ms"] / 1000
    served_per_s = sum(
        statistics.mean(point["reads"] - point["failed_reads"] for point in points)
        for points in (during, excess["series"])
    )
    metrics = {
        "capacity_per_s": capacity,
        "served_percent": 100 * served_per_s / capacity,
        "normal_after_s": max(slow, default=end_second) - end_second,
        "p99_ms_by_second": [point["read_p99_ms"] for point in report["series"]],
        "send_delay_p99_ms": excess["send_delay"]["p99_ms"],
        **describe_checks(report),
    }
    if first_info:
        info = fleet.get_router_info()
        read_count, attempt_count = (info[name] - first_info[name] for name in ("reads_total", "read_attempts_total"))
        metrics["added_percent"] = 100 * (attempt_count - read_count) / read_count
    yield "overload", metrics
