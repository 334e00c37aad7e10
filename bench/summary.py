"""Formats the metrics of runs as text."""

from collections import defaultdict
from collections.abc import Sequence

from bench.settings import Metrics

# Only results.json has these.
UNPRINTED_METRICS = {"intervals", "kernel_cache", "report_path", "samples", "seconds", "steps"}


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
    values = sorted(run[field] for run in runs if run.get(field) is not None)
    return "-".join(dict.fromkeys(map(format_value, values[:1] + values[-1:])))


def format_summary(runs: Sequence[Metrics], figures: Sequence[str]) -> str:
    """Returns a Markdown table of the lowest and the highest value over the rounds. Its longer side is vertical."""
    has_phases = len({run["phase"] for run in runs}) > 1
    groups = defaultdict(list)
    for run in sorted(runs, key=lambda run: str(run["phase"])):
        groups[f"{run['phase']}: {run['system']}" if has_phases else run["system"]].append(run)
    figures = [name for name in figures if format_range(runs, name)]
    rows = [["", *figures]]
    rows += [[label, *(format_range(group, name) for name in figures)] for label, group in groups.items()]
    return format_rows(rows if len(groups) > len(figures) else [list(column) for column in zip(*rows, strict=True)])


def format_rows(rows: list[list[str]]) -> str:
    """Returns a Markdown table whose headings are the first row."""
    widths = [max(map(len, column)) for column in zip(*rows, strict=True)]
    rows.insert(1, ["-" * width for width in widths])
    return "\n".join("| " + " | ".join(map(str.ljust, row, widths)) + " |" for row in rows)
