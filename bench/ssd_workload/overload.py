"""One tenant floods each resource in turn, while the others send the shop workload."""

import itertools
import json
import signal
import socket
import struct
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from operator import itemgetter
from threading import Event

from bench.cluster import wait_until_warm
from bench.peers.system import Metrics
from harness.client import Client
from harness.cpus import use_cpus

from .scenarios import GETS, NO_WRITES, Phases, require_fstore
from .settings import Options
from .systems import Fstore, System
from .workload import describe_checks, describe_seconds, run_generator

OVERLOAD_FACTOR = 3
RECOVERY_SECONDS = 2
PAUSE_DURATIONS_S = (0.3, 1.0)
PAUSE_INTERVAL_S = 3
CONNECTION_BATCH_SIZE = 500
DISK_OPTIONS = {"cache-dir", "disk-cache"}
SCANS: Options = GETS | {"scan-percent": 100, "scan-rows": 100}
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
    options: Options = {"table-prefix": f"{tenant}:", "merchant-tenants": None, "merchants": 4, "schema-change-rate": 0}
    return options | sizes[tenant]


def load_floods(fstore: Fstore) -> None:
    marker = fstore.directory / "floods-loaded"
    if not marker.exists():
        for tenant in sorted({flood.tenant for flood in FLOODS.values()}):
            fstore.run_loader(get_dataset(fstore, tenant) | {"store": fstore.get_target_options()["store"]})
        marker.touch()
    fstore.wait_until_covered()


@contextmanager
def run_flood(fstore: Fstore, flood: Flood, options: Options) -> Iterator[Metrics]:
    """Yields the generator's report, which is filled on exit."""
    settings = fstore.settings
    defaults: Options = {"json": "", "skip-load": "", "skip-verification": "", "roaming-sessions": 0}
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


def run_others(fstore: Fstore, options: Options) -> Metrics:
    return run_generator(fstore, options, lambda _: False, print)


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
    reads = run_others(fstore, others | {"warmup": "1s", "duration": f"{RECOVERY_SECONDS}s"})["reads"]
    return {"p99_afterwards_ms": reads["p99_ms"]}


def measure_flood(fstore: Fstore, name: str, others: Options) -> Phases:
    flood = FLOODS[name]

    def measure_phase(options: Options, capacity: float | None = None) -> Metrics:
        with run_flood(fstore, flood, options) as report:
            metrics = describe_others(run_others(fstore, others))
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
            fstore.server.pause()
            time.sleep(next(durations_s))
            fstore.server.resume()

    return describe_others(run_generator(fstore, {}, pause_follower, print))


def measure_connections(fstore: Fstore) -> Metrics:
    finished = Event()

    def open_connections() -> int:
        connection_count = 0
        while not finished.is_set():
            with ExitStack() as stack:
                clients = [stack.enter_context(Client(fstore.server.port)) for _ in range(CONNECTION_BATCH_SIZE)]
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
            metrics = describe_others(run_others(fstore, {}))
        finally:
            finished.set()
    return metrics | {"flood_served_per_s": connection_count.result() / (time.monotonic() - start_time)}


def remove_disk_cache(fstore: Fstore) -> None:
    fstore.server.kill()
    options = {name: value for name, value in fstore.get_server_options().items() if name not in DISK_OPTIONS}
    with use_cpus(fstore.settings.cpus.server):
        fstore.server = fstore.cluster.start_follower(**options)
    wait_until_warm(fstore.server)


def run_overload(system: System, phase_names: Sequence[str]) -> Phases:
    fstore = require_fstore(system)
    load_floods(fstore)
    for name in sorted(phase_names, key=OVERLOAD_PHASES.index):
        if name == "quiet":
            yield name, describe_others(run_others(fstore, {}))
        elif name == "pauses":
            yield name, measure_pauses(fstore)
        elif name == "burst":
            report = run_others(fstore, {"burst": ""})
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
