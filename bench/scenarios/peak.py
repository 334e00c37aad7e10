"""The shop during a sale, and one row that many clients update."""

import argparse

from bench.scenario import Phases, Scenario
from bench.scenarios.router import describe_points, measure_proxied_workload, run_with_faults
from bench.scenarios.shop import NO_WRITES
from bench.settings import LOG_NODE_COUNT, Options, add_option
from bench.systems import System, require_fstore
from bench.workload import describe_checks, run_generator

PEAK_WORKLOAD: Options = {
    "read-rate": 80_000,
    "latest-percent": 10,
    "connection-rate": 2000,
    "write-rate": 50_000,
    "scattered-write-percent": 50,
    "cas-percent": 20,
    # The other half are appends and updates of recent rows, in the shop workload's proportion.
    "append-percent": 55,
    "recent-write-percent": 45,
    "write-connections": 64,
}
# Two surviving followers get the peak workload's rates. Replies are in order, so a read that needs no proof is
# independent of a failover only on a connection without reads that need one.
FAULT_WORKLOAD: Options = {"read-rate": 53_333, "connection-rate": 1333, "options-by-session": True}
FAULT_NAMES = ["none", "paused", "killed", "rolling", "primary-killed", "primary-paused", "empty"]


def add_peak_options(parser: argparse.ArgumentParser) -> None:
    description = "start the reads this many times lower, and step up onto a new hot set after a third of --seconds"
    add_option(parser, "--step-factor", 1, description)


def measure_peak(system: System) -> Phases:
    settings = system.settings
    options: Options = {"step-factor": settings.step_factor, "step-delay": f"{settings.seconds // 3}s"}
    yield "peak", measure_proxied_workload(system, options | {"route-writes": "router" in system.path_parts})


def measure_faults(system: System) -> Phases:
    names, options = system.settings.faults, {"route-writes": "router" in system.path_parts}
    report, points = run_with_faults(require_fstore(system), options, names, system.settings.seconds)
    for name in names:
        metrics = {
            "failed_plain_reads": sum(point["failed_plain_reads"] for point in points[name]),
            "worst_second_plain_p99_ms": max(point["plain_read_p99_ms"] for point in points[name]),
        }
        yield name, metrics | describe_points(report, points[name])


def measure_contended_row(system: System) -> Phases:
    """Without --followers, the generator reads from the primary."""
    client_count = system.settings.clients
    options = NO_WRITES | {"cas-clients": client_count, "write-connections": client_count, "followers": False}
    options |= {"read-rate": 0, "sessions": 1, "roaming-sessions": 0, "route-writes": "router" in system.path_parts}
    report = run_generator(require_fstore(system), options | {"spin": 0, "skip-verification": False})
    attempts = report["cas_writes"]
    metrics = {
        "commits_per_s": attempts["outcomes"].get("ok", 0) / report["seconds"],
        "conflicts_per_s": attempts["outcomes"].get("CONFLICT", 0) / report["seconds"],
        "attempt_p50_ms": attempts["p50_ms"],
        "attempt_p99_ms": attempts["p99_ms"],
        "failed_writes": attempts["failed"],
    }
    yield "contended-row", metrics | describe_checks(report)


PEAK = Scenario(
    "the SSD workload during a sale, with new connections, LATEST reads, scattered writes and ROW.CAS",
    measure_peak,
    [
        *("reads_per_s", "p99_ms", "worst_second_p99_ms", "failed_reads", "latest_p50_ms", "latest_p99_ms"),
        *("first_read_p50_ms", "first_read_p99_ms", "writes_per_s", "write_p50_ms", "write_p99_ms", "failed_writes"),
        *("cached_latest_p50_ms", "cached_first_read_p50_ms", "device_reads_per_read"),
        *("send_delay_p99_ms", "steal_percent", "slow_second_causes"),
    ],
    {
        "systems": ["null", "fstore"],
        "paths": ["direct", "router", "tls"],
        "followers": 2,
        "users": True,
        "log_nodes": LOG_NODE_COUNT,
        "warmup_seconds": 20,
        "bench_option": list(PEAK_WORKLOAD.items()),
        "primary_option": [("threads", 4)],
    },
    add_peak_options,
)
FAULTS = Scenario(
    "the peak workload through the router, while a follower or the primary fails, for --seconds each",
    measure_faults,
    [
        *("failed_reads", "worst_second_p99_ms", "median_second_p99_ms"),
        *("failed_plain_reads", "worst_second_plain_p99_ms", "worst_second_steal_percent"),
    ],
    PEAK.defaults
    | {
        "systems": ["fstore"],
        "paths": ["router"],
        "followers": 3,
        "promotable_count": 1,
        "seconds": 5,
        "bench_option": list((PEAK_WORKLOAD | FAULT_WORKLOAD).items()),
        "follower_option": [("drain-period", "1s")],
    },
    lambda parser: add_option(parser, "--faults", FAULT_NAMES, "in order", nargs="+", choices=FAULT_NAMES),
)
CONTENDED_ROW = Scenario(
    "clients that all read one row and replace it with ROW.CAS",
    measure_contended_row,
    ["commits_per_s", "conflicts_per_s", "attempt_p50_ms", "attempt_p99_ms", "failed_writes"],
    {
        "data_mib": 1,
        "merchants": 4,
        "memory_mib": 256,
        "cached": True,
        "warmup_seconds": 1,
        "log_nodes": LOG_NODE_COUNT,
        "bench_option": list(NO_WRITES.items()),
    },
    lambda parser: add_option(parser, "--clients", 16, "each repeats its read and ROW.CAS without a pause"),
)
