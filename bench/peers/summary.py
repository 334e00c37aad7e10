"""The table that the comparison prints."""

from dataclasses import dataclass, field
from statistics import median

from .system import SCENARIOS, Metrics


@dataclass
class Results:
    runs: dict[str, dict[str, list[Metrics]]] = field(default_factory=dict)  # By system and scenario.
    errors: dict[str, str] = field(default_factory=dict)  # By system.


def format_number(value: float) -> str:
    return f"{value:.0f}" if value >= 100 else f"{value:.3g}"


def format_range(values: list[float]) -> str:
    return f"{format_number(median(values))} ({format_number(min(values))}-{format_number(max(values))})"


def format_table(rows: list[list[str]]) -> list[str]:
    widths = [max(map(len, column)) for column in zip(*rows, strict=True)]
    return [" ".join(map(str.ljust, row, widths)).rstrip() for row in rows] if len(rows) > 1 else []


def format_throughput(runs: list[Metrics]) -> str:
    if not runs:
        return "-"
    rates = [run["reads"]["answered_per_second"] / 1000 for run in runs]
    return f"{format_range(rates)} {median(run['busy_percent']['replica'] for run in runs):.0f}%"


def format_latencies(name: str, runs: list[Metrics], group: str) -> list[str]:
    return [name, *(format_range([run[group][key] for run in runs]) for key in ("p50_ms", "p99_ms", "p999_ms"))]


def list_warnings(name: str, runs: list[Metrics]) -> list[str]:
    counts = {
        "failed reads": sum(run["reads"].get("failed", 0) for run in runs),
        "failed writes": sum(
            run[key].get("failed", 0) for run in runs for key in ("writes", "schema_changes") if key in run
        ),
        "store misses": sum(run.get("replica_info", {}).get("reads_store_miss_total", 0) for run in runs),
        "runs slowed by the checker": sum(run.get("checker_stalls", 0) > 0 for run in runs),
    }
    text = ", ".join(f"{count} {label}" for label, count in counts.items() if count > 0)
    return [f"{name}: {text}"] if text else []


def format_summary(results: Results) -> str:
    columns = [scenario.name for scenario in SCENARIOS if scenario.pipeline_depth > 0]
    throughput_rows = [["1000 gets/s", *columns]]
    latency_rows = [["ms at 40,000/s", "p50", "p99", "p99.9"]]
    warnings = [f"FAILED: {name}" for name in results.errors]
    for name, runs in results.runs.items():
        if any(column in runs for column in columns):
            throughput_rows.append([name, *(format_throughput(runs.get(column, [])) for column in columns)])
        if latency_runs := runs.get("latency"):
            latency_rows.append(format_latencies(name, latency_runs, "reads"))
            if "reads_during_catch_up" in latency_runs[0]:
                latency_rows.append(format_latencies(" in catch-up", latency_runs, "reads_during_catch_up"))
        warnings += list_warnings(name, [run for scenario_runs in runs.values() for run in scenario_runs])
    legend = "median (lowest-highest), and the utilization of the replica's CPUs"
    return "\n".join([legend, *format_table(throughput_rows), *format_table(latency_rows), *warnings])
