"""One tenant floods each resource in turn, or all tenants overload a follower until it has to recover."""

import argparse
import itertools
import json
import signal
import socket
import statistics
import struct
import time
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from operator import itemgetter
from pathlib import Path
from threading import Event

from bench.scenario import Phases, Scenario
from bench.scenarios.peak import PEAK
from bench.scenarios.shop import GETS, NO_WRITES
from bench.settings import MIB, P99_LIMIT_MS, Metrics, Options, add_option
from bench.systems import Fstore, System, require_fstore
from bench.usage import UsageSample, compute_usage, sample_usage
from bench.workload import describe_checks, describe_seconds, divide, measure_workload, run_generator
from harness.client import Client

OVERLOAD_FACTOR = 3
RECOVERY_SECONDS = 2
PAUSE_DURATIONS_S = (0.3, 1.0)
PAUSE_INTERVAL_S = 3
CONNECTION_BATCH_SIZE = 500
SCANS: Options = GETS | {"scan-percent": 100, "scan-rows": 100}
# A closed loop has only plain gets by default.
READ_MIX: Options = {"scan-percent": 10, "mget-percent": 5, "maxstale-percent": 20}
RECOVERY_DEADLINE_S = 10
UNIFORM: Options = {"zipf": 0, "recent-read-percent": 0}


@dataclass(frozen=True)
class Flood:
    tenant: str
    options: Options
    # A closed loop with this pipeline depth measures the capacity. An open loop then offers a multiple of it.
    capacity_depth: int = 0


FLOODS = {
    "cached-gets": Flood("small", GETS | {"pipeline": 16}),
    "cached-scans": Flood("small", SCANS, capacity_depth=1),
    "ssd-gets": Flood("large", GETS | UNIFORM, capacity_depth=1),
    "ssd-scans": Flood("large", SCANS | UNIFORM, capacity_depth=1),
    "large-values": Flood("values", GETS | UNIFORM | {"pipeline": 1, "sessions": 16}),
    "scattered-writes": Flood("large", {"read-rate": 0, "write-rate": 50_000, "write-pattern": "scattered"}),
    "schema-changes": Flood("schema", {"read-rate": 0}),
    "store-misses": Flood("large", GETS | UNIFORM, capacity_depth=16),
}
# The store's is last, because it replaces the follower.
OVERLOAD_PHASES = ["quiet", "pauses", "burst", "all-tenants", "connections", *FLOODS]


def get_dataset(system: System, tenant: str) -> Options:
    sizes: dict[str, Options] = {
        "small": {"data-size": "8MiB"},
        "large": {"data-size": f"{system.settings.data_mib // 2}MiB"},
        "values": {
            "data-size": "512MiB",
            "min-value-size": "16MiB",
            "max-value-size": "16MiB",
            "value-format": "random",
        },
        "schema": {"data-size": "1MiB", "merchants": 200, "schema-change-rate": 1000},
    }
    if tenant == "shop":
        return {}
    options: Options = {
        "table-prefix": f"{tenant}:",
        "merchant-tenants": False,
        "merchants": 4,
        "schema-change-rate": 0,
    }
    return options | sizes[tenant]


def load_floods(fstore: Fstore) -> None:
    for tenant in sorted({FLOODS[name].tenant for name in fstore.settings.phases if name in FLOODS} | {"small"}):
        if not (marker := fstore.directory / f"{tenant}-loaded").exists():
            fstore.run_loader(get_dataset(fstore, tenant) | {"store": fstore.store_url})
            marker.touch()
    fstore.wait_until_filled()


@contextmanager
def run_flood(fstore: Fstore, flood: Flood, options: Options) -> Iterator[Metrics]:
    """Yields the generator's report, which is filled on exit."""
    settings = fstore.settings
    defaults: Options = {"json": True, "skip-load": True, "skip-verification": True, "roaming-sessions": 0}
    defaults |= {"warmup": f"{settings.warmup_seconds}s", "duration": "1h", "write-timeout": "1m", "check-stride": 10}
    defaults["threads"] = min(len(settings.cpus.others), 12)
    options = defaults | NO_WRITES | fstore.get_target_options() | get_dataset(fstore, flood.tenant) | options
    report_path = fstore.create_log_path("flood").with_suffix(".json")
    with report_path.open("w") as output:
        generator = fstore.start_generator(options | flood.options, settings.cpus.others, stdout=output)
    report: Metrics = {}
    yield report
    generator.stop(signal.SIGINT)
    if not (text := report_path.read_text()):
        raise generator.create_error(f"exited with {generator.popen.returncode}")
    report.update(json.loads(text), report_path=str(report_path))


def describe_flood(requests: Metrics, capacity: float | None = None) -> Metrics:
    served_per_s = requests["answered_per_second"]
    return {
        "flood_served_per_s": served_per_s,
        "flood_capacity_percent": 100 * served_per_s / capacity if capacity else None,
        "flood_answer_p99_ms": requests["time_to_answer"]["p99_ms"],
        "flood_failed": requests["failed"],
        "flood_refusal_p99_ms": requests["time_to_failure"]["p99_ms"] if requests["failed"] else None,
        "flood_outcomes": requests["outcomes"],
    }


def describe_others(report: Metrics) -> Metrics:
    reads, writes = report["reads"], report["writes"]
    return (
        describe_checks(report)
        | describe_seconds(report)
        | {
            "reads_per_s": reads["answered_per_second"],
            "p99_ms": reads["p99_ms"],
            "failed_reads": reads["failed"],
            "write_p99_ms": writes["p99_ms"] if writes["count"] else None,
            "failed_writes": writes["failed"],
        }
    )


def measure_recovery(fstore: Fstore, others: Options) -> Metrics:
    """The first second is left out, because new connections wait for a proof of freshness."""
    reads = run_generator(fstore, others | {"warmup": "1s", "duration": f"{RECOVERY_SECONDS}s"})["reads"]
    return {"p99_afterwards_ms": reads["p99_ms"]}


def measure_flood(fstore: Fstore, name: str, others: Options) -> Phases:
    flood = FLOODS[name]

    def measure_phase(options: Options, capacity: float | None = None) -> Metrics:
        with run_flood(fstore, flood, options) as report:
            metrics = describe_others(run_generator(fstore, others))
        requests = max((report[kind] for kind in ("reads", "writes", "schema_changes")), key=itemgetter("count"))
        return metrics | describe_flood(requests, capacity) | {"passed": metrics["passed"] and report["passed"]}

    if not flood.capacity_depth:
        yield name, measure_phase({})
        return
    metrics = measure_phase({"pipeline": flood.capacity_depth})
    yield f"{name} closed loop", metrics
    capacity = metrics["flood_served_per_s"]
    metrics = measure_phase({"read-rate": OVERLOAD_FACTOR * capacity}, capacity)
    yield f"{name} {OVERLOAD_FACTOR}x", metrics | measure_recovery(fstore, others)


def measure_all_tenants(fstore: Fstore) -> Metrics:
    """The shop workload itself is the flood, so every connection carries tenants over and under their shares."""
    flood = Flood("shop", {"scan-percent": 10, "mget-percent": 5})

    def run_shop(options: Options) -> Metrics:
        with run_flood(fstore, flood, options) as report:
            time.sleep(fstore.settings.warmup_seconds + fstore.settings.seconds)
        return report

    capacity = run_shop({"pipeline": 1})["reads"]["answered_per_second"]
    report = run_shop({"read-rate": OVERLOAD_FACTOR * capacity})
    return describe_checks(report) | describe_flood(report["reads"], capacity) | measure_recovery(fstore, {})


def measure_pauses(fstore: Fstore) -> Metrics:
    """The follower is stopped repeatedly. No read may fail, because it has the capacity for each backlog."""
    durations_s = itertools.cycle(PAUSE_DURATIONS_S)

    def pause_follower(second: int) -> None:
        if second >= 0 and second % PAUSE_INTERVAL_S == 0:
            fstore.followers[0].pause()
            time.sleep(next(durations_s))
            fstore.followers[0].resume()

    return describe_others(run_generator(fstore, {}, pause_follower))


def measure_connections(fstore: Fstore) -> Metrics:
    finished = Event()

    def open_connections() -> int:
        connection_count = 0
        while not finished.is_set():
            with ExitStack() as stack:
                clients = [stack.enter_context(Client(fstore.followers[0].port)) for _ in range(CONNECTION_BATCH_SIZE)]
                for client in clients:
                    # A reset leaves no port in TIME_WAIT.
                    client.socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
                    client.send("PING")
                connection_count += sum(client.receive() == "PONG" for client in clients)
        return connection_count

    start_time = time.monotonic()
    with ThreadPoolExecutor() as pool:
        connection_count = pool.submit(open_connections)
        try:
            metrics = describe_others(run_generator(fstore, {}))
        finally:
            finished.set()
    return metrics | {"flood_served_per_s": connection_count.result() / (time.monotonic() - start_time)}


def remove_disk_cache(fstore: Fstore) -> None:
    fstore.followers[0].kill()
    fstore.followers[0] = fstore.spawn_follower(0, has_disk_cache=False)
    fstore.cluster.wait_for_info(fstore.followers[0], warm=1)


def run_overload(system: System) -> Phases:
    fstore = require_fstore(system)
    load_floods(fstore)
    for name in sorted(system.settings.phases, key=OVERLOAD_PHASES.index):
        if name == "quiet":
            yield name, describe_others(run_generator(fstore, {}))
        elif name == "pauses":
            yield name, measure_pauses(fstore)
        elif name == "burst":
            report = run_generator(fstore, {"burst": True})
            yield name, describe_others(report) | describe_flood(report["burst_reads"])
        elif name == "all-tenants":
            yield f"{name} {OVERLOAD_FACTOR}x", measure_all_tenants(fstore)
        elif name == "connections":
            yield name, measure_connections(fstore)
        elif name == "store-misses":
            remove_disk_cache(fstore)
            yield from measure_flood(fstore, name, get_dataset(fstore, "small") | NO_WRITES)
        else:
            yield from measure_flood(fstore, name, {})


def count_failed_reads(intervals: list[Metrics]) -> int:
    return sum(interval["reads"]["failed"] for interval in intervals)


def get_follower_infos(intervals: list[Metrics]) -> list[Metrics]:
    return [interval["nodes"][1]["info"] for interval in intervals]


def describe_period(system: System, intervals: list[Metrics], samples: dict[int, UsageSample]) -> Metrics:
    """`intervals` are consecutive seconds. The figures of a node are those of the first follower."""
    infos = get_follower_infos(intervals)
    p99_ms = [interval["reads"]["p99_ms"] for interval in intervals]
    outcomes = sum((Counter(interval["reads"]["outcomes"]) for interval in intervals), Counter[str]())
    first_sample, last_sample = samples[intervals[0]["second"] - 1], samples[intervals[-1]["second"]]
    adoption_count = sum(info["adoptions_total"] for info in infos)
    return compute_usage(first_sample, last_sample, system.settings.cpus.followers[0]) | {
        "offered_reads_per_s": outcomes.total() / len(intervals),
        "reads_per_s": statistics.fmean(interval["reads"]["answered_per_second"] for interval in intervals),
        "failed_reads": count_failed_reads(intervals),
        "outcomes": dict(outcomes),
        "median_second_p99_ms": statistics.median(p99_ms),
        "worst_second_p99_ms": max(p99_ms),
        "answer_p99_ms": statistics.median(interval["reads"]["time_to_answer"]["p99_ms"] for interval in intervals),
        "writes_per_s": statistics.fmean(interval["writes"]["answered_per_second"] for interval in intervals),
        "max_checkpoints_behind": max(info["adoption_backlog"] for info in infos),
        "max_overlay_mib": max(info["overlay_bytes"] for info in infos) / MIB,
        "prepare_mean_ms": divide(sum(info["adoption_prepare_us_total"] for info in infos) / 1000, adoption_count),
        "partly_warmed_adoptions": sum(info["adoptions_partly_warmed_total"] for info in infos),
        "checkpoint_restarts": sum(info["checkpoint_restarts_total"] for info in infos),
        "min_disk_percent": min(info.get("disk_cache_coverage_percent", 0) for info in infos),
    }


def describe_recovery(intervals: list[Metrics]) -> Metrics:
    """Returns the seconds until each condition has ended. A time that equals the phase's length means that it lasts."""

    def find_last_second(is_affected: Callable[[Metrics], object]) -> int:
        return max((index + 1 for index, interval in enumerate(intervals) if is_affected(interval["reads"])), default=0)

    disk_percents = [info.get("disk_cache_coverage_percent", 0) for info in get_follower_infos(intervals)]
    late_intervals = intervals[RECOVERY_DEADLINE_S:]
    return {
        "failing_s": find_last_second(lambda reads: reads["failed"] > 0),
        "slow_s": find_last_second(lambda reads: reads["p99_ms"] >= P99_LIMIT_MS),
        # Each checkpoint lowers the coverage until its packs have arrived.
        "filling_s": disk_percents.index(100) if 100 in disk_percents else len(intervals),
        "late_failed_reads": count_failed_reads(late_intervals),
        "late_slow_seconds": sum(interval["reads"]["p99_ms"] >= P99_LIMIT_MS for interval in late_intervals),
    }


def run_recovery(system: System) -> Phases:
    """One generator sends all three phases after the capacity's, so that the connections outlast the overload."""
    settings = require_fstore(system).settings
    closed_loop = measure_workload(system, READ_MIX | {"pipeline": 1, "duration": f"{settings.capacity_seconds}s"})
    yield "capacity", closed_loop
    capacity = settings.capacity * settings.followers or closed_loop["reads_per_s"]
    # The reads of new connections and of ROW.CAS do not follow --read-rate.
    report = json.loads(Path(closed_loop["report_path"]).read_text())
    fixed_rate = (report["first_reads"]["count"] + report["cas_writes"]["count"]) / report["seconds"]
    normal_rate, overload_rate = (
        max(1, capacity * percent / 100 - fixed_rate) / settings.followers
        for percent in (settings.normal_percent, settings.overload_percent)
    )
    start_second = settings.normal_seconds
    end_second = start_second + settings.seconds
    last_second = end_second + settings.recovery_seconds
    options: Options = {
        "read-rate": round(normal_rate),
        "surge-factor": max(1, overload_rate / normal_rate),
        "surge-delay": f"{start_second}s",
        "surge-duration": f"{settings.seconds}s",
        "warmup": f"{RECOVERY_SECONDS}s",
        "duration": f"{last_second + 1}s",  # The load has stopped when the generator reports its last second.
        "report-interval": 1,
    }
    samples: dict[int, UsageSample] = {}
    intervals: list[Metrics] = []

    def sample_follower(second: int) -> None:
        samples[second] = sample_usage(system.followers[0].popen.pid, system.directory)

    checks = describe_checks(run_generator(system, options, sample_follower, intervals.append))
    yield "before", checks | describe_period(system, intervals[:start_second], samples)
    metrics = checks | describe_period(system, intervals[start_second:end_second], samples)
    yield "overload", metrics | {"capacity_percent": 100 * metrics["reads_per_s"] / capacity}
    recovery_intervals = intervals[end_second:last_second]
    yield "after", checks | describe_period(system, recovery_intervals, samples) | describe_recovery(recovery_intervals)


def add_recovery_options(parser: argparse.ArgumentParser) -> None:
    add_option(parser, "--capacity", 0, "reads/s of one follower; 0 is the result of the closed loop")
    add_option(parser, "--capacity-seconds", 10, "length of the closed loop, after --warmup-seconds")
    add_option(parser, "--normal-percent", 70, "of the capacity, before and after the overload")
    add_option(parser, "--overload-percent", 150, "of the capacity, for --seconds")
    add_option(parser, "--normal-seconds", 10, "before the overload")
    add_option(parser, "--recovery-seconds", 30, "after the overload")


OVERLOAD = Scenario(
    "one tenant floods each resource in turn, while the others are measured",
    run_overload,
    [
        *("p99_ms", "failed_reads", "write_p99_ms", "flood_served_per_s", "flood_capacity_percent"),
        *("flood_failed", "flood_refusal_p99_ms", "p99_afterwards_ms"),
    ],
    {"rounds": 1},
    lambda parser: add_option(parser, "--phases", OVERLOAD_PHASES, "the floods", nargs="+", choices=OVERLOAD_PHASES),
)
RECOVERY = Scenario(
    "the peak workload beyond a follower's capacity, and its return to a normal rate",
    run_recovery,
    [
        *("reads_per_s", "capacity_percent", "failed_reads", "median_second_p99_ms", "answer_p99_ms"),
        *("max_checkpoints_behind", "prepare_mean_ms", "checkpoint_restarts", "min_disk_percent"),
        *("failing_s", "slow_s", "filling_s", "late_failed_reads", "late_slow_seconds", "steal_percent"),
    ],
    PEAK.defaults | {"systems": ["fstore"], "paths": ["direct"], "followers": 1, "rounds": 1, "seconds": 120},
    add_recovery_options,
)
