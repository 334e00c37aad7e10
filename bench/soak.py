#!/usr/bin/python3
"""Samples the resource use of a running cluster, and checks that it levels off.

Run `sample` on every machine of the cluster, then `report` on the files that it wrote. docs/testing.md has the
commands for one machine.
"""

import argparse
import json
import re
import shlex
import socket
import statistics
import subprocess
import sys
import threading
import time
import urllib.request
from collections import defaultdict
from collections.abc import Callable
from functools import partial
from itertools import pairwise
from operator import itemgetter
from pathlib import Path

MIB = 1 << 20
REQUEST_TIMEOUT_S = 5
RESTART_TIMEOUT_S = 60
INFO_FIELDS = ["store_bytes_written_total", "log_bytes_total", "cache_bytes", "overlay_bytes", "table_count"]
# A metric levels off if its median in the last third of the run exceeds that in the middle third by at most
# MAX_GROWTH_RATIO, or by at most the absolute tolerance here, which is the noise of a small value.
MAX_GROWTH_RATIO = 0.05
TOLERANCES = {"rss_bytes": 16 * MIB, "descriptor_count": 16, "object_count": 16, "stored_bytes": 0, "restart_s": 0.2}

Values = dict[str, float]
Series = list[tuple[float, float]]


def get_info(address: str) -> dict[str, str]:
    host, port = address.rsplit(":", 1)
    with socket.create_connection((host, int(port)), REQUEST_TIMEOUT_S) as client, client.makefile("rb") as reply:
        client.sendall(b"*1\r\n$4\r\nINFO\r\n")
        text = reply.read(int(reply.readline()[1:])).decode()
    return dict(re.findall(r"^(\w+):(.*)\r$", text, re.MULTILINE))


def sample_process(process_id: str) -> Values:
    directory = Path("/proc") / process_id
    rss_kib = re.findall(r"^VmRSS:\s*(\d+)", (directory / "status").read_text(), re.MULTILINE)
    if not rss_kib:
        raise ProcessLookupError(f"process {process_id} has exited")
    return {"rss_bytes": int(rss_kib[0]) * 1024, "descriptor_count": len(list((directory / "fd").iterdir()))}


def sample_node(address: str) -> Values:
    return {field: int(value) for field, value in get_info(address).items() if field in INFO_FIELDS}


def sample_page_store(address: str) -> Values:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"http://{address}/_stats", timeout=REQUEST_TIMEOUT_S) as response:
        statistics_by_name = json.load(response)
    return {field: statistics_by_name[field] for field in ["object_count", "stored_bytes"]}


def sample_restart(command: str) -> Values:
    """Starts the follower in `command`, and kills it once it serves."""
    arguments = shlex.split(command)
    address = arguments[arguments.index("--listen") + 1]
    start_time = time.monotonic()
    with subprocess.Popen(arguments, stdout=sys.stderr) as process:
        try:
            while process.poll() is None and time.monotonic() < start_time + RESTART_TIMEOUT_S:
                try:
                    if get_info(address)["state"] == "serving":
                        return {"restart_s": time.monotonic() - start_time}
                except ConnectionRefusedError:
                    pass
                time.sleep(0.005)
        finally:
            process.kill()
    raise TimeoutError(f"the follower at {address} exited or did not serve within {RESTART_TIMEOUT_S} s")


def print_samples(source: str, take_sample: Callable[[], Values], interval_s: float, duration_s: float) -> None:
    start_time = time.monotonic()
    for index in range(int(duration_s / interval_s) + 1):
        time.sleep(max(0, start_time + index * interval_s - time.monotonic()))
        record: dict[str, object] = {"time": round(time.time(), 3), "source": source}
        try:
            record["values"] = take_sample()
        except (OSError, ValueError) as error:
            record["error"] = str(error)
        sys.stdout.write(json.dumps(record) + "\n")
        sys.stdout.flush()


def run_sampler(options: argparse.Namespace) -> None:
    samplers = [
        (sample_process, options.process, options.interval_s),
        (sample_node, options.node, options.interval_s),
        (sample_page_store, options.page_store, options.interval_s),
        (sample_restart, options.restart, options.restart_interval_s),
    ]
    threads = [
        threading.Thread(
            target=print_samples, args=(source, partial(sampler, target), interval_s, options.duration_s), daemon=True
        )
        for sampler, targets, interval_s in samplers
        for source, target in targets
    ]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()


def read_series(paths: list[Path]) -> tuple[dict[tuple[str, str], Series], list[str]]:
    """Returns the series by metric and source, in seconds since the first sample, and the failed samples."""
    records = [json.loads(line) for path in paths for line in path.read_text().splitlines()]
    records.sort(key=itemgetter("time"))
    series: dict[tuple[str, str], Series] = defaultdict(list)
    for record in records:
        for metric, value in record.get("values", {}).items():
            series[metric, record["source"]].append((record["time"] - records[0]["time"], value))
    return dict(series), [f"{record['source']}: {record['error']}" for record in records if "error" in record]


def interpolate_value(series: Series, time_s: float) -> float:
    for (start_s, start_value), (end_s, end_value) in pairwise(series):
        if time_s <= end_s:
            return start_value + (end_value - start_value) * max(0, time_s - start_s) / (end_s - start_s)
    return series[-1][1]


def compute_storage_limit(stored: Series, written: list[Series], live_bytes: int, retention_s: float) -> Series:
    """Twice the live data, plus what the nodes wrote during the last retention period."""

    def sum_written_bytes(time_s: float) -> float:
        return sum(interpolate_value(series, time_s) for series in written)

    return [
        (time_s, 2 * live_bytes + sum_written_bytes(time_s) - sum_written_bytes(time_s - retention_s))
        for time_s, _ in stored
        if time_s >= retention_s
    ]


def check_growth(metric: str, source: str, series: Series) -> bool:
    third = len(series) // 3
    if third == 0:
        raise SystemExit(f"{metric} of {source} has {len(series)} samples; at least 3 are required")
    values = [value for _, value in series]
    middle, last = statistics.median(values[-2 * third : -third]), statistics.median(values[-third:])
    is_level = last - middle <= max(middle * MAX_GROWTH_RATIO, TOLERANCES[metric])
    metrics = f"middle third {middle:.5g}, last third {last:.5g}, maximum {max(values):.5g}"
    print(f"{'pass' if is_level else 'FAIL'}  {metric} of {source}: {metrics}")
    return is_level


def check_storage(stored: Series, limit: Series) -> bool:
    stored_bytes = dict(stored)
    ratio, time_s = max((stored_bytes[time_s] / limit_bytes, time_s) for time_s, limit_bytes in limit)
    print(f"{'pass' if ratio <= 1 else 'FAIL'}  stored_bytes: at most {ratio:.1%} of the limit, at {time_s:.0f} s")
    return ratio <= 1


def plot_series(series: dict[tuple[str, str], Series], path: Path) -> None:
    from matplotlib.figure import Figure

    figure = Figure(figsize=(8, 9), dpi=80, layout="constrained")
    for axes, metric in zip(figure.subplots(len(TOLERANCES), sharex=True), TOLERANCES, strict=True):
        unit = MIB if metric.endswith("_bytes") else 1
        for (name, source), points in series.items():
            if name == metric:
                axes.plot([time_s / 60 for time_s, _ in points], [value / unit for _, value in points], label=source)
        axes.set(ylabel=metric.replace("_bytes", " (MiB)"), ylim=(0, axes.get_ylim()[1] * 1.1))
        axes.legend(loc="center left", bbox_to_anchor=(1, 0.5))
    figure.supxlabel("minutes")
    figure.savefig(path)


def print_report(options: argparse.Namespace) -> None:
    series, errors = read_series(options.files)
    if missing := {*TOLERANCES, "store_bytes_written_total"} - {metric for metric, _ in series}:
        raise SystemExit(f"the files have no samples of {', '.join(sorted(missing))}")
    for error in errors:
        print(f"FAIL  sample of {error}")
    results = [check_growth(*key, points) for key, points in sorted(series.items()) if key[0] in TOLERANCES]
    stored = next(points for (metric, _), points in series.items() if metric == "stored_bytes")
    written = [points for (metric, _), points in series.items() if metric == "store_bytes_written_total"]
    limit = compute_storage_limit(stored, written, options.live_mib * MIB, options.retention_s)
    if not limit:
        raise SystemExit(f"the samples cover less than --retention-s ({options.retention_s})")
    results.append(check_storage(stored, limit))
    if options.plot:
        plot_series({**series, ("stored_bytes", "limit"): limit}, options.plot)
    sys.exit(0 if all(results) and not errors else 1)


def parse_target(text: str) -> tuple[str, str]:
    source, separator, target = text.partition("=")
    if not separator:
        raise argparse.ArgumentTypeError(f"expected NAME=VALUE, got {text!r}")
    return source, target


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    sample = commands.add_parser("sample", help="print samples as JSON lines")
    sample.set_defaults(run=run_sampler)
    sample.add_argument("--duration-s", type=float, default=3600)
    sample.add_argument("--interval-s", type=float, default=10)
    sample.add_argument("--restart-interval-s", type=float, default=120)
    for name, value, description in [
        ("--process", "PID", "a local process, for its memory and descriptors"),
        ("--node", "HOST:PORT", "a node, for its INFO counters; include the primary"),
        ("--page-store", "HOST:PORT", "the page store, for its object count and size"),
        ("--restart", "COMMAND", "a follower's command line, with --listen, for its time until it serves"),
    ]:
        sample.add_argument(
            name, type=parse_target, action="append", default=[], metavar=f"NAME={value}", help=description
        )
    report = commands.add_parser("report", help="check the samples; exit with 1 on a failure")
    report.set_defaults(run=print_report)
    report.add_argument("files", type=Path, nargs="+")
    report.add_argument("--live-mib", type=int, default=2048, help="the workload's --data-size")
    report.add_argument("--retention-s", type=float, default=60, help="the primary's --retention")
    report.add_argument("--plot", type=Path, help="image file to write")
    options = parser.parse_args()
    options.run(options)


if __name__ == "__main__":
    main()
