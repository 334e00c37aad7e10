"""One run of the generator against a system, and the metrics that follow from it."""

import json
import random
import re
import signal
import statistics
import time
from collections import Counter
from collections.abc import Callable, Iterator

from bench.kernel_cache import EVICTION_INTERVAL_S, count_allocated_bytes, count_resident_bytes
from bench.machine import Process
from bench.settings import MIB, Metrics, Options
from bench.systems import Fstore, System
from bench.usage import UsageSample, compute_usage, sample_usage
from harness.cpus import format_cpus

PROGRESS_LINE = re.compile(r" *(-?\d+) s +reads")
POLL_INTERVAL_S = 0.01
# In place of describe_checks(), for a measurement without the generator.
NO_CHECKS: Metrics = {"passed": True, "report_path": "the logs", "checker_stalls": 0}


def follow_log(process: Process) -> Iterator[str]:
    """Yields the lines of the log until `process` exits. Unlike a pipe, a file never blocks its writer."""
    with process.log_path.open() as log:
        text = ""
        while True:
            has_exited = process.popen.poll() is not None
            *lines, text = (text + log.read()).split("\n")
            yield from lines
            if has_exited:
                return
            time.sleep(POLL_INTERVAL_S)


def run_generator(
    system: System,
    options: Options,
    handle_second: Callable[[int], object] = lambda _: False,
    handle_interval: Callable[[Metrics], None] = lambda _: None,
) -> Metrics:
    """Returns the generator's report, in which `passed` is false after a wrong answer.

    A true result of `handle_second` ends the workload.
    """
    settings = system.settings
    defaults: Options = {
        "json": True,
        "skip-load": True,
        "skip-verification": True,
        "seed": random.randrange(1 << 32),
        "warmup": f"{settings.warmup_seconds}s",
        "duration": f"{settings.seconds}s",
    }
    if settings.cpus.readers:
        defaults |= {"reader-cpus": format_cpus(settings.cpus.readers), "spin": "1ms"}
    report_path = system.create_log_path("report").with_suffix(".json")
    with report_path.open("w") as output:
        options = defaults | system.get_target_options() | dict(settings.bench_option) | options
        generator = system.start_generator(options, settings.cpus.others, stdout=output)
    for line in follow_log(generator):
        if (match := PROGRESS_LINE.match(line)) and handle_second(int(match[1])):
            generator.popen.send_signal(signal.SIGINT)
        elif line.startswith("{"):
            handle_interval(json.loads(line))
    if not (report := report_path.read_text()):
        raise generator.create_error(f"exited with {generator.popen.returncode}")
    return dict(json.loads(report), report_path=str(report_path))


def divide(dividend: float | None, divisor: float | None) -> float | None:
    return dividend / divisor if dividend is not None and divisor else None


def count_slow_seconds(report: Metrics) -> dict[str, int] | None:
    """Returns the sums over the followers by cause, as their flight recorders have classified them."""
    counts: Counter[str] = Counter()
    for node in report["nodes"][1:]:
        for name, count in node["info"].items():
            if count and (match := re.fullmatch(r"slow_seconds_(\w+)_total", name)):
                counts[match[1]] += count
    return dict(counts) or None


def describe_requests(report: Metrics) -> Metrics:
    """`report` is the generator's final report, or one of its intervals."""
    reads, near_adoption, writes = report["reads"], report["reads_near_adoption"], report["writes"]
    metrics = {
        "reads_per_s": reads["answered_per_second"],
        **{name: reads[name] for name in ("p50_ms", "p99_ms", "p999_ms", "max_ms", "outcomes")},
        "failed_reads": reads["failed"],
        "adoption_p99_ms": near_adoption["p99_ms"] if near_adoption["count"] else None,
        "writes_per_s": writes["answered_per_second"],
        "failed_writes": writes["failed"],
    }
    fields = {"write": "writes", "latest": "latest_reads", "first_read": "first_reads"}
    fields |= {"cached_latest": "cached_latest_reads", "cached_first_read": "cached_first_reads"}
    for prefix, field in fields.items():
        if report.get(field, {}).get("count"):
            metrics |= {f"{prefix}_{name}": report[field][name] for name in ("p50_ms", "p99_ms", "outcomes")}
    primary, follower = (node["info"] for node in report["nodes"][:2])
    if not follower:
        return metrics
    log_bytes = follower["log_bytes_total"] if writes["count"] else None
    read_counts = [node["info"].get("reads_total", 0) for node in report["nodes"][1:]]
    return metrics | {
        "store_read_percent": divide(100 * follower["reads_store_miss_total"], follower["reads_total"]),
        "max_load_ratio": divide(max(read_counts) * len(read_counts), sum(read_counts)),
        "prepare_p99_ms": follower["adoption_prepare_us_p99"] / 1000,
        "prepare_mean_ms": divide(follower["adoption_prepare_us_total"] / 1000, follower["adoptions_total"]),
        "coverage_percent": follower.get("cache_coverage_percent"),
        "disk_reads_per_s": divide(follower["reads_disk_total"], report["seconds"]),
        "slow_second_causes": count_slow_seconds(report),
        "checkpoints_per_s": divide(primary.get("checkpoints_written_total"), report["seconds"]),
        "checkpoint_mean_ms": divide(
            primary.get("checkpoint_write_us_total", 0) / 1000, primary.get("checkpoints_written_total")
        ),
        "adoptions_per_s": divide(follower["adoptions_total"], report["seconds"]),
        "merge_backlog_bytes": primary.get("merge_backlog_bytes"),
        "merge_pending_bytes": primary.get("merge_pending_bytes"),
        "log_mib_per_s": divide(log_bytes, MIB * report["seconds"]),
        "store_written_per_log_byte": divide(primary["store_bytes_written_total"], log_bytes),
        "store_read_per_log_byte": divide(follower["store_bytes_read_total"], log_bytes),
        "primary_store_read_per_log_byte": divide(primary["store_bytes_read_total"], log_bytes),
    }


def describe_interval(system: System, report: Metrics, first: UsageSample, last: UsageSample) -> Metrics:
    """The samples are of the first follower."""
    metrics = describe_requests(report) | compute_usage(first, last, system.settings.cpus.followers[0])
    follower_reads_per_s = metrics["reads_per_s"] / len(system.followers)
    read_kib_per_s = metrics["device_read_mib_per_s"] * 1024
    return metrics | {
        "reads_per_core_s": divide(follower_reads_per_s, metrics["cores"]),
        "device_reads_per_read": divide(metrics["device_reads_per_s"], metrics["reads_per_s"]),
        "device_kib_per_read": divide(read_kib_per_s, follower_reads_per_s),
        "device_kib_per_disk_read": divide(read_kib_per_s, metrics.get("disk_reads_per_s")),
        "device_written_per_log_byte": divide(metrics["device_written_mib_per_s"], metrics.get("log_mib_per_s")),
    }


def describe_files(system: System) -> Metrics:
    allocated_bytes = count_allocated_bytes(system.files_directory)
    return {
        "files_mib": allocated_bytes / MIB,
        "resident_percent": divide(100 * count_resident_bytes(system.files_directory), allocated_bytes),
        "kernel_cache": f"POSIX_FADV_DONTNEED every {EVICTION_INTERVAL_S} s"
        if system.has_buffered_reads
        else "O_DIRECT",
    }


def describe_seconds(report: Metrics) -> Metrics:
    """A second without any reply counts as the slowest read of the run."""
    points = [point for point in report["series"] if point["second"] > 0]
    p99_ms = [point["read_p99_ms"] if point["reads"] else report["reads"]["max_ms"] for point in points]
    p99_ms = p99_ms or [report["reads"]["p99_ms"]]
    return {"median_second_p99_ms": statistics.median(p99_ms), "worst_second_p99_ms": max(p99_ms)}


def describe_checks(report: Metrics) -> Metrics:
    return {name: report[name] for name in ("passed", "report_path", "checker_stalls")} | {
        "send_delay_p99_ms": report["send_delay"]["p99_ms"]
    }


def measure_workload(
    system: System, options: Options, handle_interval: Callable[[Metrics], None] = lambda _: None
) -> Metrics:
    """Returns the metrics of the whole measurement, and passes on those of each --report-interval in `options`."""
    samples: dict[int, UsageSample] = {}  # By the second of the measurement that has just ended.
    primary_samples: dict[int, UsageSample] = {}
    proxy_cpu_seconds: dict[int, float] = {}
    file_metrics: Metrics = {}

    def sample_servers(second: int) -> None:
        system.followers[0].assert_running()
        second = max(second, 0)  # The last sample of the warm-up is the first of the measurement.
        samples[second] = sample_usage(system.followers[0].popen.pid, system.directory)
        if isinstance(system, Fstore):
            primary_samples[second] = sample_usage(system.primary.popen.pid)
        proxy_cpu_seconds[second] = sample_usage(system.proxy.popen.pid).cpu_seconds if system.proxy else 0
        if system.settings.pinned:
            system.pin_workers()
        if second == system.settings.seconds - 1:
            file_metrics.update(describe_files(system))

    def finish_interval(report: Metrics) -> None:
        second = report["second"]
        first, last = samples[second - round(report["seconds"])], samples[second]
        handle_interval({"second": second} | describe_interval(system, report, first, last) | describe_files(system))

    sample_servers(0)
    report = run_generator(system, options, sample_servers, finish_interval)
    # The generator reports a second shortly after its end, so the load has stopped before it reports the last one.
    if (last_second := max(max(samples) - 1, 1)) not in samples:
        sample_servers(last_second)
    first, last = samples[0], samples[last_second]
    metrics = describe_interval(system, report, first, last) | describe_seconds(report)
    if primary_samples:
        usage = compute_usage(primary_samples[0], primary_samples[last_second], system.settings.cpus.primary)
        metrics |= {f"primary_{name}": usage[name] for name in ("thread_cores", "waiting_threads", "busy_cpus")}
    if system.proxy:
        cores = (proxy_cpu_seconds[last_second] - proxy_cpu_seconds[0]) / (
            last.cpus.boot_time_s - first.cpus.boot_time_s
        )
        metrics |= {"proxy_cores": cores, "reads_per_proxy_core_s": divide(metrics["reads_per_s"], cores)}
    return metrics | file_metrics | describe_checks(report)
