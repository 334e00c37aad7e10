"""The rate of writes that a primary sustains, and the bytes that they cost."""

from bench.scenario import Phases, Scenario
from bench.settings import LOG_NODE_COUNT, MIB, Metrics, Options
from bench.summary import format_metrics
from bench.systems import Fstore, System
from bench.usage import compute_usage, sample_usage
from bench.workload import measure_workload

INTERVAL_COUNT = 6
AMPLIFICATIONS = ["store_written_per_log_byte", "device_written_per_log_byte"]


def measure_write_rate(system: System) -> Phases:
    """The rate is sustained if that of the last third equals the offered one, and the backlog has stopped growing."""
    settings = system.settings
    intervals: list[Metrics] = []

    primary_samples = [sample_usage(system.primary.popen.pid)] if isinstance(system, Fstore) else []

    def record_interval(metrics: Metrics) -> None:
        if isinstance(system, Fstore):
            primary_samples.append(sample_usage(system.primary.popen.pid))
            usage = compute_usage(primary_samples[-2], primary_samples[-1], settings.cpus.primary)
            metrics["primary_thread_cores"] = usage["thread_cores"]
        intervals.append(metrics)
        print(format_metrics(f"{system.name} {metrics['second']} s", metrics), flush=True)

    metrics = measure_workload(system, {"report-interval": max(settings.seconds // INTERVAL_COUNT, 1)}, record_interval)
    last_third = intervals[-max(len(intervals) // 3, 1) :]
    for name in ["writes_per_s", *AMPLIFICATIONS]:
        values = [interval[name] for interval in last_third if interval.get(name) is not None]
        metrics[f"final_{name}"] = sum(values) / len(values) if values else None
    backlogs = [interval["merge_backlog_bytes"] for interval in intervals if interval.get("merge_backlog_bytes")]
    metrics["backlog_mib_by_interval"] = "/".join(str(size // MIB) for size in backlogs) or None
    yield "writes", metrics | {"offered_per_s": int(dict(settings.bench_option)["write-rate"]), "intervals": intervals}


FIGURES = [
    *("offered_per_s", "writes_per_s", "final_writes_per_s", "failed_writes", "write_p99_ms", "p99_ms"),
    *(f"final_{name}" for name in AMPLIFICATIONS),
    "backlog_mib_by_interval",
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
CLIENTS = [("write-connections", 64), ("read-rate", 1000), ("sessions", 16)]
SCATTERED_WRITES = [("write-rate", 50_000), ("write-pattern", "scattered"), ("schema-change-rate", 0)]

SHOP = Scenario(
    "the sustained rate of shop writes with a primary on 8 CPUs, beside Kvrocks",
    measure_write_rate,
    FIGURES,
    DEFAULTS | {"data_mib": 2048, "bench_option": [*CLIENTS, ("write-rate", 150_000)]},
)
SCATTERED = Scenario(
    "the same for writes that are scattered over 64 tables of 250 MB on average",
    measure_write_rate,
    FIGURES,
    DEFAULTS | {"data_mib": 15_260, "merchants": 8, "bench_option": [*CLIENTS, *SCATTERED_WRITES]},
)
