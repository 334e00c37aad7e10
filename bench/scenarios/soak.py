"""Checks that the resource use of a cluster levels off while its live data stays constant."""

import statistics
import time
from collections import defaultdict

from bench.cluster import fetch_store_counters
from bench.machine import MeasurementError
from bench.scenario import Phases, Scenario
from bench.settings import MIB
from bench.systems import SHORT_RETENTION_S, Fstore, System, require_fstore
from bench.workload import describe_checks, describe_requests, run_generator
from harness.ports import format_address

START_COUNT = 30
MIN_START_INTERVAL_S = 2
# A metric levels off if its median in the last third of the run exceeds that in the middle third by at most
# MAX_GROWTH_RATIO, or by at most the absolute tolerance here, which is the noise of a small value.
MAX_GROWTH_RATIO = 0.05
TOLERANCES = {"rss_bytes": 16 * MIB, "descriptor_count": 16, "object_count": 16, "stored_bytes": 0, "start_s": 0.2}


def time_follower_start(fstore: Fstore) -> float:
    start_time = time.monotonic()
    follower = fstore.cluster.spawn_node("follower", threads=2, memory_cache=f"{fstore.settings.memory_mib}MiB")
    fstore.cluster.wait_for_info(follower, state="serving")
    elapsed_s = time.monotonic() - start_time
    follower.kill()
    return elapsed_s


def is_growing(values: list[float], tolerance: float) -> bool:
    if not (third := len(values) // 3):
        return False
    middle, last = statistics.median(values[-2 * third : -third]), statistics.median(values[-third:])
    return last - middle > max(middle * MAX_GROWTH_RATIO, tolerance)


def compute_storage_percent(stored_bytes: list[float], written_bytes: list[float], live_bytes: int) -> float:
    """The limit is twice the live data, plus what was written in the last retention period. Samples are 1 s apart."""
    return max(
        100 * stored / (2 * live_bytes + written_bytes[index] - written_bytes[max(0, index - SHORT_RETENTION_S)])
        for index, stored in enumerate(stored_bytes)
    )


def measure_soak(system: System) -> Phases:
    fstore = require_fstore(system)
    processes = {"store": fstore.cluster.store, "primary": fstore.primary, "follower": fstore.followers[0]}
    series: dict[tuple[str, str], list[float]] = defaultdict(list)  # By source and metric.
    written_bytes: list[float] = []

    def take_samples(second: int) -> None:
        for name, process in processes.items():
            series[name, "rss_bytes"].append(process.get_resident_bytes())
            series[name, "descriptor_count"].append(process.get_descriptor_count())
        counters = fetch_store_counters(format_address(fstore.cluster.store_port))
        for metric in ("object_count", "stored_bytes"):
            series["store", metric].append(counters[metric])
        written_bytes.append(fstore.cluster.get_info(fstore.primary)["store_bytes_written_total"])
        if second % max(MIN_START_INTERVAL_S, system.settings.seconds // START_COUNT) == 0:
            series["new follower", "start_s"].append(time_follower_start(fstore))

    report = run_generator(fstore, {"append-percent": 0}, take_samples)
    growing = [" ".join(key) for key, values in series.items() if is_growing(values, TOLERANCES[key[1]])]
    percent = compute_storage_percent(series["store", "stored_bytes"], written_bytes, system.settings.data_mib * MIB)
    samples = [{"source": source, "metric": metric, "values": values} for (source, metric), values in series.items()]
    metrics = {"growing_metric_count": len(growing), "storage_limit_percent": percent, "samples": samples}
    yield "soak", describe_requests(report) | describe_checks(report) | metrics
    if growing or percent > 100:
        raise MeasurementError(f"resource use is not level: growing {growing}; storage at {percent:.0f}% of its limit")


SOAK = Scenario(
    "overwrite rows for an hour, and check that memory, descriptors, the store and the start time level off",
    measure_soak,
    ["growing_metric_count", "storage_limit_percent", "p99_ms", "failed_reads", "failed_writes"],
    {"rounds": 1, "seconds": 3600, "data_mib": 2048, "memory_mib": 1024, "value_format": "random", "history": False},
)
