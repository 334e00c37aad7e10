"""Formats the metrics of runs as text."""

from collections import Counter, defaultdict
from collections.abc import Sequence

from bench.settings import Metrics

# Only results.json has these.
UNPRINTED_METRICS = {"intervals", "kernel_cache", "report_path", "samples", "seconds", "steps"}
MAX_PADDED_TABLE_SIZE = 1400


def describe_latencies(latencies_ms: Sequence[float]) -> Metrics:
    values = sorted(latencies_ms)
    return {f"p{percent}_ms": values[len(values) * percent // 100] for percent in (50, 99) if values}


def format_value(value: object) -> str:
    if isinstance(value, float):
        return f"{value:.0f}" if value >= 100 else f"{value:.3g}"
    if isinstance(value, dict):
        return ",".join(f"{name}:{format_value(item)}" for name, item in value.items())
    if isinstance(value, list):
        return ",".join(map(format_value, value))
    return str(value)


def format_metrics(label: str, metrics: Metrics) -> str:
    values = [
        f"{name}={format_value(metrics[name])}"
        for name in metrics
        if name not in UNPRINTED_METRICS and metrics[name] is not None
    ]
    return f"{label}: {' '.join(values)}"


def format_range(runs: Sequence[Metrics], field: str) -> str:
    values = [run[field] for run in runs if run.get(field) is not None]
    if values and isinstance(values[0], dict):  # Counts by name.
        return format_value(dict(sum(map(Counter, values), Counter())))
    values.sort()
    return "-".join(dict.fromkeys(map(format_value, values[:1] + values[-1:])))


def format_summary(runs: Sequence[Metrics], figures: Sequence[str]) -> str:
    """Returns a Markdown table of the lowest and the highest value over the rounds. Its longer side is vertical."""
    phases = list(dict.fromkeys(run["phase"] for run in runs))
    groups = defaultdict(list)
    for run in sorted(runs, key=lambda run: phases.index(run["phase"])):
        groups[f"{run['phase']}: {run['system']}" if len(phases) > 1 else run["system"]].append(run)
    figures = [name for name in figures if format_range(runs, name)]
    rows = [["", *figures]]
    rows += [[label, *(format_range(group, name) for name in figures)] for label, group in groups.items()]
    table = format_rows(rows if len(groups) > len(figures) else [list(column) for column in zip(*rows, strict=True)])
    return table if len(table) <= MAX_PADDED_TABLE_SIZE else format_compact_summary(runs, figures)


def format_compact_summary(runs: Sequence[Metrics], figures: Sequence[str]) -> str:
    """Has a row for each phase and a column for each system. A cell has all `figures`, and "." for an absent one."""
    systems, phases = (list(dict.fromkeys(run[name] for run in runs)) for name in ("system", "phase"))
    lines = [f"Each cell: {' '.join(figures)}", " | ".join(["phase", *systems])]
    for phase in phases:
        groups = ([run for run in runs if (run["system"], run["phase"]) == (system, phase)] for system in systems)
        cells = (" ".join(format_range(group, name) or "." for name in figures).rstrip(" .") for group in groups)
        lines.append(" | ".join([phase, *cells]))
    return "\n".join(lines)


def format_rows(rows: list[list[str]]) -> str:
    """Returns a Markdown table whose headings are the first row."""
    widths = [max(map(len, column)) for column in zip(*rows, strict=True)]
    rows.insert(1, ["-" * width for width in widths])
    return "\n".join("| " + " | ".join(map(str.ljust, row, widths)) + " |" for row in rows)
