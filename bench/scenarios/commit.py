"""The latency and the price of a commit, and what happens to it when a log node or the store fails."""

import argparse
import mmap
import os
import statistics
import time
from collections.abc import Sequence

from bench.cluster import fetch_store_counters
from bench.machine import MeasurementError
from bench.scenario import Phases, Scenario
from bench.scenarios.faults import LOG_NODE_FAULTS
from bench.scenarios.router import describe_points, get_slowest_ms, run_with_faults
from bench.settings import LOG_NODE_COUNT, MIB, Metrics, Options, add_option
from bench.summary import describe_latencies
from bench.systems import Fstore, Roofline, System, require_fstore
from bench.workload import NO_CHECKS, describe_checks, describe_requests, run_generator
from harness.client import Client
from harness.ports import format_address

BLOCK_SIZE = 4096
ROOFLINE_FILE_SIZE = 64 * MIB
SECONDS_PER_MONTH = 30 * 24 * 3600
# The prices of S3 Standard, whatever the latency profile.
DOLLARS_PER_MILLION_REQUESTS = {"PUT": 5, "LIST": 5, "GET": 0.4, "HEAD": 0.4}


def measure_roofline(system: System) -> Metrics:
    """Repeats a round trip, then a direct write of one block to an allocated file and fdatasync."""
    path, block = system.files_directory / "log", mmap.mmap(-1, BLOCK_SIZE)
    block.write(os.urandom(BLOCK_SIZE))
    path.write_bytes(bytes(ROOFLINE_FILE_SIZE))
    round_trips_ms: list[float] = []
    commits_ms: list[float] = []
    with (
        os.fdopen(os.open(path, os.O_WRONLY | os.O_DIRECT), "wb", 0) as file,
        Client(system.followers[0].port) as client,
    ):
        os.fsync(file)
        end_time = time.monotonic() + system.settings.seconds
        while (start_time := time.monotonic()) < end_time:
            client.call("PING")
            round_trips_ms.append(1000 * (time.monotonic() - start_time))
            os.pwrite(file.fileno(), block, len(commits_ms) * BLOCK_SIZE % ROOFLINE_FILE_SIZE)
            os.fdatasync(file)
            commits_ms.append(1000 * (time.monotonic() - start_time))
    metrics = {f"write_{name}": value for name, value in describe_latencies(commits_ms).items()}
    metrics |= {"writes_per_s": len(commits_ms) / system.settings.seconds}
    return metrics | {"round_trip_p50_ms": statistics.median(round_trips_ms)} | NO_CHECKS


def measure_writes(system: System, options: Options) -> Metrics:
    """For fstore, it also extrapolates the requests that the store gets meanwhile to a month."""
    samples: dict[int, dict[str, int]] = {}

    def sample_store(second: int) -> None:
        if isinstance(system, Fstore) and second < system.settings.seconds:
            samples[max(second, 0)] = fetch_store_counters(format_address(system.cluster.store_port))["requests"]

    sample_store(0)
    report = run_generator(system, options, sample_store)
    metrics = describe_requests(report) | describe_checks(report)
    if isinstance(system, Fstore):
        seconds = max(samples)
        rates = {name: (count - samples[0].get(name, 0)) / seconds for name, count in samples[seconds].items()}
        dollars_per_s = sum(rates.get(name, 0) * price / 1e6 for name, price in DOLLARS_PER_MILLION_REQUESTS.items())
        metrics |= {f"store_{name.lower()}s_per_s": rate for name, rate in rates.items()}
        metrics |= {"dollars_per_month": dollars_per_s * SECONDS_PER_MONTH, "log_nodes": len(system.log_nodes)}
    return metrics


def measure_commit(system: System) -> Phases:
    yield "commit", measure_roofline(system) if isinstance(system, Roofline) else measure_writes(system, {})


def measure_bill(system: System) -> Phases:
    for rate in system.settings.write_rates:
        options: Options = {"write-rate": rate} if rate >= 10_000 else {"write-rate": rate, "schema-change-rate": 0}
        yield f"{rate} writes/s", measure_writes(require_fstore(system), options)


def measure_faults(fstore: Fstore, names: Sequence[str]) -> Phases:
    report, points = run_with_faults(fstore, {}, names, fstore.settings.seconds)
    for name in names:
        seconds = [point["writes"] for point in points[name] if point["writes"]]
        p99_ms = [second["p99_ms"] for second in seconds if second["count"]] or [0]
        metrics = {
            "writes_per_s": statistics.mean(second["answered_per_second"] for second in seconds),
            "failed_writes": sum(second["failed"] for second in seconds),
            "median_second_write_p99_ms": statistics.median(p99_ms),
            "worst_second_write_p99_ms": max(p99_ms),
            "slowest_write_ms": max(map(get_slowest_ms, seconds)),
        }
        yield name, metrics | describe_points(report, points[name])


def measure_log_faults(system: System) -> Phases:
    fstore = require_fstore(system)
    if system.settings.log_nodes == 0:
        raise MeasurementError("this scenario needs --log-nodes")
    yield from measure_faults(fstore, ["none", *(system.settings.faults if fstore.log_nodes else [])])


def measure_store_outage(system: System) -> Phases:
    yield from measure_faults(require_fstore(system), ["store-outage", "recovery"])


def add_bill_options(parser: argparse.ArgumentParser) -> None:
    description = "of the phases; from 10,000 writes/s they include the schema changes"
    add_option(parser, "--write-rates", [0, 100, 1000, 10_000], description, nargs="+", type=int)


def add_fault_options(parser: argparse.ArgumentParser) -> None:
    add_option(parser, "--faults", list(LOG_NODE_FAULTS), "in order", nargs="+", choices=LOG_NODE_FAULTS)


DEFAULTS: Options = {"log_nodes": LOG_NODE_COUNT, "followers": 2, "data_mib": 512, "memory_mib": 1024}
READS_OF_EVERY_KIND = [("read-rate", 5000), ("sessions", 25), ("latest-percent", 10), ("connection-rate", 200)]
FAULT_FIGURES = [
    *("writes_per_s", "failed_writes", "median_second_write_p99_ms", "worst_second_write_p99_ms", "slowest_write_ms"),
    *("failed_reads", "worst_second_p99_ms"),
]

COMMIT = Scenario(
    "the latency of 10,000 durable writes a second, beside PostgreSQL, etcd and the hardware's limit",
    measure_commit,
    ["writes_per_s", "write_p50_ms", "write_p99_ms", "failed_writes", "round_trip_p50_ms", "log_nodes"],
    DEFAULTS
    | {
        "systems": ["roofline", "fstore", "s3-express", "postgresql", "etcd"],
        "durable_peers": True,
        "data_mib": 64,
        "merchants": 200,
        # A connection to PostgreSQL or etcd has one commit in progress at a time.
        "bench_option": [("write-connections", 128), ("schema-change-rate", 0), ("read-rate", 100), ("sessions", 2)],
    },
)
BILL = Scenario(
    "the store's requests at several write rates, and their monthly price",
    measure_bill,
    ["dollars_per_month", "store_puts_per_s", "store_lists_per_s", "store_gets_per_s", "log_nodes"],
    DEFAULTS | {"rounds": 1, "followers": 8, "bench_option": [*READS_OF_EVERY_KIND, ("read-rate", 1000)]},
    add_bill_options,
)
LOG_FAULTS = Scenario(
    "one log node fails in each way, for --seconds each",
    measure_log_faults,
    FAULT_FIGURES,
    DEFAULTS | {"seconds": 10, "bench_option": READS_OF_EVERY_KIND},
    add_fault_options,
)
STORE_OUTAGE = Scenario(
    "the store refuses every request for --seconds, and is then healthy for as long",
    measure_store_outage,
    FAULT_FIGURES,
    DEFAULTS | {"rounds": 1, "seconds": 60, "bench_option": READS_OF_EVERY_KIND},
)
