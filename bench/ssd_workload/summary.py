"""Formats the metrics of runs as text."""

from collections import defaultdict
from collections.abc import Sequence

from bench.peers.system import Metrics

# The metrics that are printed. The output file has all.
FIELDS = [
    *("capacity", "median_second_p99_ms", "worst_second_p99_ms", "device_reads_per_read", "steal_percent"),
    *("reads_per_s", "p50_ms", "p99_ms", "p999_ms", "adoption_p99_ms", "worst_interval_p99_ms", "send_delay_p99_ms"),
    *("failed_reads", "writes_per_s", "failed_writes", "store_read_percent", "coverage_percent"),
    *("prepare_mean_ms", "prepare_p99_ms", "background_cores"),
    *("cores", "thread_cores", "busy_cpus", "reads_per_core_s", "rss_mib"),
    *("device_kib_per_read", "device_kib_per_disk_read", "files_mib", "resident_percent"),
    *("device_written_per_log_byte", "store_written_per_log_byte", "store_read_per_log_byte"),
    *("disk_bytes_per_live_byte", "store_bytes_per_live_byte"),
    *("listening_after_s", "failed_reads_after_listening", "p99_under_5_ms_after_s"),
    *("p99_ms_by_second", "failed_reads_by_second"),
    *("write_p99_ms", "flood_served_per_s", "flood_capacity_percent", "flood_answer_p99_ms", "flood_refusal_p99_ms"),
    *("flood_outcomes", "p99_afterwards_ms"),
]
# The columns of the final table, by their headings.
COLUMNS = {
    "capacity": "capacity",
    "reads/s": "reads_per_s",
    "p50 ms": "p50_ms",
    "p99 ms": "p99_ms",
    "p99.9 ms": "p999_ms",
    "p99 near adoption": "adoption_p99_ms",
    "worst interval's p99": "worst_interval_p99_ms",
    "generator's delay p99": "send_delay_p99_ms",
    "failed": "failed_reads",
    "store %": "store_read_percent",
    "cores": "cores",
    "reads/s per core": "reads_per_core_s",
    "device reads per read": "device_reads_per_read",
    "device KiB per read": "device_kib_per_read",
    "listening after s": "listening_after_s",
    "failed once listening": "failed_reads_after_listening",
    "p99 < 5 ms after s": "p99_under_5_ms_after_s",
    "write p99 ms": "write_p99_ms",
    "flood served/s": "flood_served_per_s",
    "% of capacity": "flood_capacity_percent",
    "flood failed": "flood_failed",
    "refusal p99 ms": "flood_refusal_p99_ms",
    "p99 afterwards": "p99_afterwards_ms",
    "resident %": "resident_percent",
    "steal %": "steal_percent",
}


def format_value(value: object) -> str:
    if isinstance(value, float):
        return f"{value:.0f}" if value >= 100 else f"{value:.3g}"
    if isinstance(value, dict):
        return ",".join(f"{name}:{format_value(item)}" for name, item in value.items())
    if isinstance(value, list):
        return ",".join(map(format_value, value))
    return str(value)


def format_metrics(label: str, metrics: Metrics) -> str:
    values = [f"{name}={format_value(metrics[name])}" for name in FIELDS if metrics.get(name) is not None]
    return f"{label}: {' '.join(values)}"


def format_range(runs: Sequence[Metrics], field: str) -> str:
    values = sorted(run[field] for run in runs if run.get(field) is not None)
    return "-".join(dict.fromkeys(map(format_value, values[:1] + values[-1:])))


def format_summary(runs: Sequence[Metrics]) -> str:
    """Returns a Markdown table of the lowest and the highest value over the rounds."""
    groups = defaultdict(list)
    for run in runs:
        groups[run["value_format"], run["phase"], run["system"]].append(run)
    columns = {heading: field for heading, field in COLUMNS.items() if format_range(runs, field)}
    rows = [["rows", "phase", "system", "runs", *columns]]
    for key, group in sorted(groups.items()):
        rows.append([*key, str(len(group)), *(format_range(group, field) for field in columns.values())])
    return format_rows(rows)


def format_rows(rows: list[list[str]]) -> str:
    """Returns a Markdown table whose headings are the first row."""
    widths = [max(map(len, column)) for column in zip(*rows, strict=True)]
    rows.insert(1, ["-" * width for width in widths])
    return "\n".join("| " + " | ".join(map(str.ljust, row, widths)) + " |" for row in rows)
