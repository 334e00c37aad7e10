"""The rate of writes that a primary sustains, the bytes that they cost, and their effect on reads and other tenants."""

import sys

from bench import cpu_load
from bench.scenario import Phases, Scenario
from bench.scenarios.shop import NO_WRITES
from bench.settings import LOG_NODE_COUNT, MIB, Metrics, Options, add_option
from bench.summary import format_metrics
from bench.systems import Fstore, System, require_fstore
from bench.usage import compute_usage, sample_usage
from bench.workload import describe_checks, describe_requests, measure_workload, run_generator

INTERVAL_COUNT = 6
AMPLIFICATIONS = ["store_written_per_log_byte", "device_written_per_log_byte"]
FINAL_FIGURES = ["writes_per_s", "device_reads_per_read", "checkpoints_per_s", *AMPLIFICATIONS]
# Of the writes of the shop workload, with 2,000 merchants.
TOP_MERCHANT_SHARE = 0.12


def measure_intervals(system: System, options: Options, seconds: int) -> Metrics:
    """The figures that start with `final_` are those of the last third."""
    settings = system.settings
    intervals: list[Metrics] = []
    primary_samples = [sample_usage(system.primary.popen.pid)] if isinstance(system, Fstore) else []

    def record_interval(metrics: Metrics) -> None:
        if isinstance(system, Fstore):
            primary_samples.append(sample_usage(system.primary.popen.pid))
            usage = compute_usage(primary_samples[-2], primary_samples[-1], settings.cpus.primary)
            metrics |= {f"primary_{name}": usage[name] for name in ("thread_cores", "busy_cpus")}
        intervals.append(metrics)
        print(format_metrics(f"{system.name} {metrics['second']} s", metrics), flush=True)

    options = options | {"duration": f"{seconds}s", "report-interval": max(seconds // INTERVAL_COUNT, 1)}
    metrics = measure_workload(system, options, record_interval)
    last_third = intervals[-max(len(intervals) // 3, 1) :]
    for name in FINAL_FIGURES:
        values = [interval[name] for interval in last_third if interval.get(name) is not None]
        metrics[f"final_{name}"] = sum(values) / len(values) if values else None
    for name in ("merge_backlog", "merge_pending"):
        sizes = [interval.get(f"{name}_bytes") for interval in intervals]
        metrics[f"{name}_mib_by_interval"] = "/".join(str(size // MIB) for size in sizes if size is not None) or None
    rates = [interval.get("checkpoints_per_s") for interval in intervals]
    metrics["checkpoints_per_s_by_interval"] = "/".join(f"{rate:.2f}" for rate in rates if rate is not None) or None
    offered_per_s = int((dict(settings.bench_option) | options)["write-rate"])
    return metrics | {"offered_per_s": offered_per_s, "intervals": intervals}


def measure_write_rate(system: System) -> Phases:
    """The rate is sustained if that of the last third equals the offered one, and the backlog has stopped growing."""
    yield "writes", measure_intervals(system, {}, system.settings.seconds)


def measure_checkpoint_rate(system: System) -> Phases:
    settings = system.settings
    for cpu in settings.cpus.primary if settings.busy_percent else []:
        # The kernel may schedule each session as one group, and the nodes have their own too.
        command = [sys.executable, cpu_load.__file__, settings.busy_percent]
        system.start_process("cpu-load", command, [cpu], start_new_session=True)
    yield from measure_write_rate(system)


def measure_reads_during_writes(system: System) -> Phases:
    seconds = system.settings.seconds
    read_only_seconds = system.settings.read_only_seconds or max(seconds // 3, 2)
    yield "before", measure_intervals(system, NO_WRITES, read_only_seconds)
    yield "during", measure_intervals(system, {}, seconds)
    yield "after", measure_intervals(system, NO_WRITES, read_only_seconds)


def measure_sale(system: System) -> Phases:
    """One merchant's writes step up after the warm-up."""
    options: Options = {"burst-write-factor": system.settings.sale_factor * TOP_MERCHANT_SHARE, "burst-delay": 0}
    report = run_generator(require_fstore(system), options)
    sale = report["burst_writes"]
    metrics = {
        "sale_writes_per_s": sale["answered_per_second"],
        "sale_write_p99_ms": sale["p99_ms"],
        "failed_sale_writes": sale["failed"],
        "sale_outcomes": sale["outcomes"],
    }
    yield "sale", metrics | describe_requests(report) | describe_checks(report)


FIGURES = [
    *("offered_per_s", "writes_per_s", "final_writes_per_s", "failed_writes", "write_p99_ms", "p99_ms"),
    *(f"final_{name}" for name in ("checkpoints_per_s", *AMPLIFICATIONS)),
    *("merge_backlog_mib_by_interval", "merge_pending_mib_by_interval"),
]
DEFAULTS: Options = {
    "systems": ["fstore", "kvrocks"],
    "rounds": 1,
    "reload": True,
    "seconds": 300,
    "memory_mib": 4096,
    "primary_cpus": 8,
    "log_nodes": LOG_NODE_COUNT,
    "durable_peers": True,
    "primary_option": [("threads", 4)],
}
CLIENTS: Options = {"write-connections": 64, "read-rate": 1000, "sessions": 16}
SCATTERED_WRITES: Options = {"write-rate": 50_000, "write-pattern": "scattered", "schema-change-rate": 0}
SHORT_HISTORY: Options = {"create-history": "20s", "retention": "30s", "snapshot-timeout": "15s"}
# The peak workload without appends, so the data keeps its size.
UPDATES: Options = {
    "write-rate": 50_000,
    "scattered-write-percent": 50,
    "cas-percent": 20,
    "append-percent": 0,
    "recent-write-percent": 45,
}


def create_scattered_defaults(bench_options: Options, **defaults: object) -> Options:
    bench_option = list((CLIENTS | SCATTERED_WRITES | bench_options).items())
    return DEFAULTS | {"data_mib": 15_260, "merchants": 8, "bench_option": bench_option} | defaults


def create_scattered_scenario(purpose: str, bench_options: Options, **defaults: object) -> Scenario:
    return Scenario(purpose, measure_write_rate, FIGURES, create_scattered_defaults(bench_options, **defaults))


SHOP = Scenario(
    "the sustained rate of shop writes with a primary on 8 CPUs, beside Kvrocks",
    measure_write_rate,
    FIGURES,
    DEFAULTS | {"data_mib": 2048, "bench_option": list((CLIENTS | {"write-rate": 150_000}).items())},
)
SCATTERED = create_scattered_scenario(
    "the same for writes that are scattered over 64 tables of 250 MB on average",
    {},
)
SMALL_ROWS = create_scattered_scenario(
    "the same for rows of 30 bytes, in 64 tables of a million rows on average",
    {"min-value-size": 30, "max-value-size": 30},
    value_format="random",
    data_mib=2048,
    disk_mib=16_384,
)
INCOMPRESSIBLE = create_scattered_scenario("the same for incompressible rows", {}, value_format="random")
LARGE_TABLES = create_scattered_scenario(
    "the same for 32 tables of 8 GB on average, with padded rows",
    {},
    systems=["fstore"],
    value_format="padded",
    merchants=4,
    data_mib=244_160,
    disk_mib=40_960,
)
CONDITIONS = create_scattered_scenario(
    "the same with a fifth of the writes as ROW.CAS on cold rows", {"cas-percent": 20}, systems=["fstore"]
)
CHECKPOINTS = Scenario(
    "the checkpoints of a primary with busy CPUs, under 50,000 updates/s that are scattered over 16,000 tables",
    measure_checkpoint_rate,
    ["checkpoints_per_s_by_interval", "checkpoint_mean_ms", *FIGURES],
    DEFAULTS
    | {
        "systems": ["fstore"],
        "seconds": 120,
        "data_mib": 4096,
        "memory_mib": 1024,
        # The store would otherwise grow by 100 MB a second.
        "primary_option": [*SHORT_HISTORY.items(), ("threads", 4), ("memory-cache", "8GiB")],
        "bench_option": list((CLIENTS | UPDATES).items()),
    },
    lambda parser: add_option(parser, "--busy-percent", 45, "of each of the primary's CPUs, for other processes"),
)
READS = Scenario(
    "40,000 reads/s from SSD before, during and after --seconds of 50,000 scattered writes/s",
    measure_reads_during_writes,
    ["reads_per_s", "worst_second_p99_ms", "failed_reads", "final_device_reads_per_read", *FIGURES],
    create_scattered_defaults(
        {"read-rate": 40_000, "sessions": 250},
        systems=["fstore"],
        memory_mib=0,
        primary_option=[("threads", 4), ("memory-cache", "4GiB")],
    ),
    lambda parser: add_option(parser, "--read-only-seconds", 0, "before and after the writes; 0 is a third of them"),
)
SALE = Scenario(
    "the writes of the busiest merchant step up 50-fold, beside those of the others",
    measure_sale,
    [
        *("sale_writes_per_s", "sale_write_p99_ms", "failed_sale_writes"),
        *("writes_per_s", "write_p99_ms", "failed_writes", "p99_ms"),
    ],
    DEFAULTS | {"systems": ["fstore"], "seconds": 60, "data_mib": 2048, "bench_option": list(CLIENTS.items())},
    lambda parser: add_option(parser, "--sale-factor", 50, "the merchant's writes, relative to its usual ones"),
)
