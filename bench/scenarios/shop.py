"""The shop workload and its variants with gets alone, from SSD and from memory."""

import argparse

from bench.kernel_cache import count_allocated_bytes
from bench.scenario import Phases, Scenario
from bench.settings import MIB, Metrics, Options, add_option
from bench.summary import format_metrics
from bench.systems import System, require_fstore
from bench.workload import divide, measure_workload

GETS: Options = {"scan-percent": 0, "mget-percent": 0, "maxstale-percent": 0}
SATURATED: Options = {"pipeline": 1, "spin": 0}
NO_WRITES: Options = {"write-rate": 0, "schema-change-rate": 0}
PHASES: dict[str, Options] = {
    "shop": {},
    "gets": GETS,
    "saturated": GETS | SATURATED | NO_WRITES,
    "gets-without-writes": GETS | NO_WRITES,
    "saturated-with-writes": GETS | SATURATED,
    "pipelined-with-writes": GETS | SATURATED | {"pipeline": 16},
}
FIGURES = [
    *("reads_per_s", "p50_ms", "p99_ms", "p999_ms", "worst_second_p99_ms", "adoption_p99_ms", "failed_reads"),
    *("write_p50_ms", "write_p99_ms", "failed_writes", "store_read_percent", "cores", "reads_per_core_s"),
    *("device_reads_per_read", "send_delay_p99_ms", "steal_percent", "slow_second_causes"),
]


def run_comparison(system: System) -> Phases:
    for name in system.settings.phases:
        if system.has_shop_reads or name != "shop":
            yield name, measure_workload(system, PHASES[name])


def run_steady_state(system: System) -> Phases:
    fstore = require_fstore(system)
    intervals = []

    def record_interval(metrics: Metrics) -> None:
        intervals.append(metrics)
        print(format_metrics(f"{system.name} {metrics['second']} s", metrics), flush=True)

    metrics = measure_workload(system, {"report-interval": system.settings.interval_seconds}, record_interval)
    store = fstore.inspect_store()
    yield (
        "steady",
        metrics
        | {
            "worst_interval_p99_ms": max((interval["p99_ms"] for interval in intervals), default=None),
            "live_mib": store["live_bytes"] / MIB,
            "store_bytes_per_live_byte": divide(store["object_bytes"], store["live_bytes"]),
            "disk_bytes_per_live_byte": divide(count_allocated_bytes(system.files_directory), store["live_bytes"]),
            "intervals": intervals,
        },
    )


def add_phases_option(parser: argparse.ArgumentParser) -> None:
    add_option(parser, "--phases", ["shop"], "what to measure of each system", nargs="+", choices=list(PHASES))


SSD = Scenario(
    "the shop workload with 12 times more data than memory",
    run_comparison,
    FIGURES,
    {"systems": ["null", "fstore"], "phases": ["shop", "gets", "saturated"]},
    add_phases_option,
)
CACHED = Scenario(
    "the shop workload on eight followers that have all rows in memory",
    run_comparison,
    FIGURES,
    {
        "systems": ["null", "fstore"],
        "cached": True,
        "pinned": True,
        "data_mib": 2048,
        "followers": 8,
        "follower_cpus": 2,
    },
    add_phases_option,
)
PEERS = Scenario(
    "gets from memory, compared with replicas of Valkey and PostgreSQL",
    run_comparison,
    FIGURES,
    {
        "systems": ["null", "fstore", "valkey", "postgresql"],
        "phases": ["gets", "saturated-with-writes", "pipelined-with-writes"],
        "cached": True,
        "pinned": True,
        "data_mib": 2048,
        "memory_mib": 10240,
        "value_format": "random",
    },
    add_phases_option,
)
STEADY = Scenario(
    "every interval of one long run of the SSD workload",
    run_steady_state,
    [*FIGURES, "worst_interval_p99_ms", "store_written_per_log_byte", "store_bytes_per_live_byte"],
    {"rounds": 1, "seconds": 1800},
    lambda parser: add_option(parser, "--interval-seconds", 60, "time between reports"),
)
