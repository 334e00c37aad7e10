"""Compares the router with direct connections and with HAProxy."""

import argparse
import json
import math
import os
import re
import statistics
import sys
import time
import urllib.request
from collections import Counter
from collections.abc import Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from bench.machine import CpuSample, compute_steal_percent, get_boot_time_s, sample_cpus
from bench.scenario import Phases, Scenario
from bench.scenarios.faults import ALL_FAULTS, FOLLOWER_FAULTS, PRIMARY_FAULTS, enter_network_namespace
from bench.scenarios.shop import SATURATED
from bench.settings import LOG_NODE_COUNT, P99_LIMIT_MS, Metrics, Options, Settings, add_option
from bench.systems import Fstore, System, require_fstore
from bench.workload import describe_checks, measure_workload, run_generator

RECOVERY_S = 2
OVERLOAD_FACTOR = 3
BASELINE_S = 3
PEAK_UTILIZATION = 0.8


# A node ends with the thread that has started it, so this one lasts.
fault_thread = ThreadPoolExecutor(1)


def select_seconds(report: Metrics, start_time_s: float, end_time_s: float) -> list[Metrics]:
    """Returns the points of the seconds that overlap the interval. A point is numbered by its end."""
    first, last = (
        math.ceil(time_s - report["measurement_start_boot_ms"] / 1000) for time_s in (start_time_s, end_time_s)
    )
    return [point for point in report["series"] if first <= point["second"] <= last]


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


def get_slowest_ms(requests: Metrics) -> float:
    """Unlike in max_ms, a failed request counts with its real duration."""
    return float(max(requests[field]["max_ms"] for field in ("time_to_answer", "time_to_failure")))


def run_with_faults(
    fstore: Fstore, options: Options, names: Sequence[str], duration_s: float
) -> tuple[Metrics, dict[str, list[Metrics]]]:
    """Injects the faults one after another into one run. Returns its report, and the seconds of each fault."""

    def inject_faults() -> dict[str, tuple[float, float]]:
        os.sched_setaffinity(0, fstore.settings.cpus.others)
        intervals = {}
        for name in names:
            start_time_s = get_boot_time_s()
            ALL_FAULTS[name](fstore, duration_s)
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

    seconds: list[Metrics] = []
    report = run_generator(fstore, options | {"duration": "1d", "report-interval": 1}, is_finished, seconds.append)
    writes_by_second = {second["second"]: second["writes"] for second in seconds}
    for point in report["series"]:
        point["writes"] = writes_by_second.get(point["second"])
        if (first := samples.get(point["second"] - 1)) and (last := samples.get(point["second"])):
            point["steal_percent"] = compute_steal_percent(first, last, fstore.settings.cpus.all_cpus)
    return report, {name: select_seconds(report, *interval) for name, interval in injections[0].result().items()}


def measure_faults(system: System) -> Phases:
    names, duration_s = system.settings.faults, system.settings.seconds
    if not isinstance(system, Fstore):
        yield "none", measure_workload(system, {"duration": f"{duration_s * len(names)}s"})
        return
    # HAProxy never moves a connection back to a follower that has failed, so each fault needs new connections.
    for run_names in [[name] for name in names] if "haproxy" in system.path_parts else [list(names)]:
        report, points = run_with_faults(system, {}, run_names, duration_s)
        yield from ((name, describe_points(report, points[name])) for name in run_names)


def measure_failover(system: System) -> Phases:
    fstore = require_fstore(system)
    for name in PRIMARY_FAULTS:
        options = {"route-writes": "router" in fstore.path_parts}
        report, points = run_with_faults(fstore, options, [name], fstore.settings.seconds)
        writes = report["writes"]
        metrics = {
            "slowest_write_ms": get_slowest_ms(writes),
            "failed_writes": writes["failed"],
            "write_outcomes": writes["outcomes"],
        }
        yield name, metrics | describe_points(report, points[name])


def count_upstream_connections(fstore: Fstore) -> int:
    """Returns the number of the proxy's sockets that are connected to a node."""
    assert fstore.proxy
    process_directory = Path(f"/proc/{fstore.proxy.popen.pid}")
    sockets = set()
    for path in (process_directory / "fd").iterdir():
        with suppress(FileNotFoundError):
            sockets.add(str(path.readlink()))
    ports = {node.port for node in (fstore.primary, *fstore.followers)}
    rows = [line.split() for line in (process_directory / "net/tcp").read_text().splitlines()[1:]]
    return sum(f"socket:[{row[9]}]" in sockets and int(row[2].split(":")[1], 16) in ports for row in rows)


def fetch_router_counters(fstore: Fstore) -> Counter[str]:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"http://{fstore.router_metrics_address}/metrics") as response:
        values = re.findall(r"^fstore_router_(\w+)_total (\S+)", response.read().decode(), re.MULTILINE)
    return Counter({name: round(float(value)) for name, value in values})


def measure_proxied_workload(system: System, options: Options) -> Metrics:
    """Adds the proxy's connections to nodes shortly before the end, and the increase of the router's counters."""
    if not isinstance(system, Fstore) or not system.proxy:
        return measure_workload(system, options)
    has_router = "router" in system.path_parts
    first_counters = fetch_router_counters(system) if has_router else Counter()
    metrics: Metrics = {}

    def count_connections(_interval: Metrics) -> None:
        metrics.setdefault("upstream_connections", count_upstream_connections(require_fstore(system)))

    metrics |= measure_workload(system, options | {"report-interval": system.settings.seconds - 1}, count_connections)
    return metrics | {"router_counters": dict(fetch_router_counters(system) - first_counters) if has_router else None}


def measure_cost(system: System) -> Phases:
    yield "open-loop", measure_proxied_workload(system, {})
    for depth in [1, 16] if system.proxy else []:
        yield f"depth-{depth}", measure_proxied_workload(system, {"pipeline": depth, "check-stride": 4})


def measure_logins(system: System) -> Phases:
    yield "open-connections", measure_proxied_workload(system, {"connection-rate": 0})
    metrics = measure_proxied_workload(system, {})
    series = json.loads(Path(metrics["report_path"]).read_text())["series"]
    plain_p99_ms = max(point["plain_read_p99_ms"] for point in series if point["second"] > 0)
    yield "new-connections", metrics | {"worst_second_plain_p99_ms": plain_p99_ms}


def measure_hot_table(system: System) -> Phases:
    yield "hot-table", measure_proxied_workload(system, SATURATED | {"hot-table": True})


def measure_half_fleet(system: System) -> Phases:
    """The figures omit the first RECOVERY_S after the loss, which the lists by second show."""
    fstore = require_fstore(system)
    lost_followers = fstore.followers[len(fstore.followers) // 2 :]
    follower_capacity = measure_workload(fstore, SATURATED)["reads_per_s"] / len(fstore.followers)

    def kill_followers(second: int) -> None:
        for follower in lost_followers if second == BASELINE_S else []:
            follower.kill()

    options: Options = {"read-rate": round(follower_capacity * PEAK_UTILIZATION), "report-interval": 1}
    options["duration"] = f"{BASELINE_S + RECOVERY_S + fstore.settings.seconds}s"
    intervals: list[Metrics] = []
    report = run_generator(fstore, options, kill_followers, intervals.append)
    seconds = [interval["reads"] for interval in intervals]
    during = seconds[BASELINE_S + RECOVERY_S :]
    served_per_s = statistics.mean(reads["answered_per_second"] for reads in during)
    metrics = {
        "follower_capacity_per_s": follower_capacity,
        "served_percent": 100 * served_per_s / follower_capacity / (len(fstore.followers) - len(lost_followers)),
        "served_p99_ms": max(reads["time_to_answer"]["p99_ms"] for reads in during),
        "refusal_p99_ms": max(reads["time_to_failure"]["p99_ms"] for reads in during),
        "served_by_second": [reads["answered_per_second"] for reads in seconds],
        "served_p99_ms_by_second": [reads["time_to_answer"]["p99_ms"] for reads in seconds],
        "refusal_p99_ms_by_second": [reads["time_to_failure"]["p99_ms"] for reads in seconds],
        "outcomes": report["reads"]["outcomes"],
    }
    yield "half-fleet", metrics | describe_checks(report)


def measure_overload(system: System) -> Phases:
    """A second generator raises the load from a quarter of the capacity to three times it."""
    fstore = require_fstore(system)
    router = fstore.proxy if "router" in fstore.path_parts else None
    capacity = measure_workload(fstore, {"pipeline": 1})["reads_per_s"]
    follower_capacity = capacity / len(fstore.followers)
    first_info = fstore.cluster.get_info(router) if router else {}
    excess_options: Options = {
        "null-target": True,
        "warmup": 0,
        "spin": 0,
        "read-rate": round(follower_capacity * (OVERLOAD_FACTOR - 1 / 4)),
    }
    excess_runs: list[Future[Metrics]] = []

    def start_excess(second: int) -> None:
        if second == BASELINE_S:
            excess_runs.append(fault_thread.submit(run_generator, fstore, excess_options))

    duration_s = fstore.settings.seconds
    options: Options = {
        "read-rate": round(follower_capacity / 4),
        "spin": 0,
        "duration": f"{BASELINE_S + duration_s + 6}s",
    }
    report = run_generator(fstore, options, start_excess)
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
        **describe_checks(report),
        "send_delay_p99_ms": excess["send_delay"]["p99_ms"],
    }
    if router:
        info = fstore.cluster.get_info(router)
        read_count, attempt_count = (info[name] - first_info[name] for name in ("reads_total", "read_attempts_total"))
        metrics["added_percent"] = 100 * (attempt_count - read_count) / read_count
    yield "overload", metrics


def add_fault_options(parser: argparse.ArgumentParser) -> None:
    add_option(parser, "--faults", list(FOLLOWER_FAULTS), "in order", nargs="+", choices=FOLLOWER_FAULTS)
    add_option(parser, "--separate-device", False, "keep the failing follower's cache in --store-directory")


def isolate_network(settings: Settings) -> None:
    if "cut-off" in settings.faults:
        enter_network_namespace(sys.orig_argv)


DEFAULTS: Options = {
    "paths": ["direct", "router"],
    "followers": 4,
    "warmup_seconds": 10,
    "bench_option": [("read-rate", 12_000)],
    "follower_option": [("drain-period", "1s")],
}
BASELINES: Options = {"systems": ["null", "fstore"], "paths": ["direct", "haproxy", "router"]}
LOW_RATE: Options = {"bench_option": [("read-rate", 5000)]}

COST = Scenario(
    "reads per core and added latency of a proxy, on one CPU and cached data",
    measure_cost,
    ["reads_per_proxy_core_s", "p50_ms", "p99_ms", "failed_reads", "max_load_ratio", "upstream_connections"],
    DEFAULTS | BASELINES | LOW_RATE | {"proxy_cpus": 1, "cached": True, "data_mib": 512, "memory_mib": 2048},
)
FAULTS = Scenario(
    "one follower fails in each way, for --seconds each",
    measure_faults,
    ["failed_reads", "worst_second_p99_ms", "worst_second_steal_percent", "median_second_p99_ms"],
    DEFAULTS | BASELINES | {"seconds": 4},
    add_fault_options,
    isolate_network,
)
FAILOVER = Scenario(
    "under load, the primary is killed or paused, and then takes its role back",
    measure_failover,
    ["slowest_write_ms", "failed_writes", "failed_reads", "worst_second_p99_ms"],
    DEFAULTS | {"seconds": 5, "promotable_count": 1},
)
OVERLOAD = Scenario(
    "three times the capacity of two small followers",
    measure_overload,
    ["capacity_per_s", "served_percent", "added_percent", "normal_after_s", "send_delay_p99_ms"],
    DEFAULTS | LOW_RATE | {"seconds": 10, "followers": 2, "follower_cpus": 2},
)
# Each row is a miss, and no device is shared. So the one CPU of each follower limits the rate, and not the router.
COLD_READS: Options = {"scan-percent": 0, "mget-percent": 100, "mget-keys": 8, "zipf": 0, "recent-read-percent": 0}
SMALL_FLEET: Options = {
    "follower_cpus": 1,
    "primary_cpus": 1,
    "proxy_cpus": 4,
    "directory": Path("/dev/shm"),
    "data_mib": 2048,
    "memory_mib": 64,
    "seconds": 10,
    "warmup_seconds": 4,
    "bench_option": list((COLD_READS | {"sessions": 64, "write-rate": 100, "schema-change-rate": 0}).items()),
}
HOT_TABLE = Scenario(
    "the capacity of six followers for one table",
    measure_hot_table,
    ["reads_per_s", "max_load_ratio", "cores", "proxy_cores", "failed_reads"],
    SMALL_FLEET | {"paths": ["direct", "router"], "followers": 6, "merchants": 4},
)
HALF_FLEET = Scenario(
    "half of the followers are killed at 80% of the fleet's capacity",
    measure_half_fleet,
    ["follower_capacity_per_s", "served_percent", "served_p99_ms", "refusal_p99_ms", "send_delay_p99_ms"],
    # A second CPU keeps a follower's other threads from delaying its one reader.
    SMALL_FLEET
    | {"paths": ["router"], "followers": 4, "follower_cpus": 2, "primary_cpus": 2}
    | {"follower_option": [("threads", 1)], "primary_option": [("threads", 1), ("memory-cache", "64MiB")]},
)
LOGINS = Scenario(
    "2,000 users with TLS, on open connections and with 20,000 new ones a second",
    measure_logins,
    [
        *("reads_per_s", "p99_ms", "first_read_p99_ms", "worst_second_plain_p99_ms"),
        *("failed_reads", "proxy_cores", "upstream_connections"),
    ],
    COST.defaults
    | {
        "systems": ["fstore"],
        "paths": ["router+tls"],
        "users": True,
        "followers": 2,
        "follower_cpus": 2,
        "proxy_cpus": 12,
        "log_nodes": LOG_NODE_COUNT,
        "router_option": [("threads", 8)],
        "bench_option": [
            ("read-rate", 10_000),
            ("sessions", 1000),
            ("reader-users", 2000),
            ("connection-rate", 10_000),
        ],
    },
)
