"""What is measured of one system while its servers run. Each scenario yields the names and metrics of its phases."""

import signal
from collections.abc import Iterator, Sequence

from bench.peers.machine import MeasurementError
from bench.peers.system import Metrics

from .kernel_cache import count_allocated_bytes
from .restart import measure_restart
from .settings import MIB, Options
from .summary import format_metrics
from .systems import Fstore, System
from .workload import divide, measure_workload

GETS: Options = {"scan-percent": 0, "mget-percent": 0, "maxstale-percent": 0}
SATURATED: Options = {"pipeline": 1, "spin": 0}
NO_WRITES: Options = {"write-rate": 0, "schema-change-rate": 0}
PHASES: dict[str, Options] = {
    "shop": {},
    "gets": GETS,
    "saturated": GETS | SATURATED | NO_WRITES,
    "gets-without-writes": GETS | NO_WRITES,
    "saturated-with-writes": GETS | SATURATED,
}
DEFAULT_PHASES = ["shop", "gets", "saturated"]

Phases = Iterator[tuple[str, Metrics]]


def require_fstore(system: System) -> Fstore:
    if not isinstance(system, Fstore):
        raise MeasurementError(f"this scenario needs fstore, not {system.name}")
    return system


def run_comparison(system: System, phase_names: Sequence[str]) -> Phases:
    for name in phase_names:
        if system.has_shop_reads or name != "shop":
            yield name, measure_workload(system, PHASES[name])


def run_steady_state(system: System, interval_seconds: int) -> Phases:
    fstore = require_fstore(system)
    intervals = []

    def record_interval(metrics: Metrics) -> None:
        intervals.append(metrics)
        print(format_metrics(f"{system.name} {metrics['second']} s", metrics), flush=True)

    metrics = measure_workload(system, {"report-interval": interval_seconds}, record_interval)
    store = fstore.inspect_store()
    yield (
        "steady",
        metrics
        | {
            "worst_interval_p99_ms": max((interval["p99_ms"] for interval in intervals), default=None),
            "live_mib": store["live_bytes"] / MIB,
            "store_bytes_per_live_byte": divide(store["object_bytes"], store["live_bytes"]),
            "disk_bytes_per_live_byte": divide(count_allocated_bytes(system.files_directory), store["live_bytes"]),
            "intervals": intervals,
        },
    )


def run_restart(system: System, signal_name: str, keeps_disk: bool) -> Phases:
    yield "restart", measure_restart(require_fstore(system), signal.Signals[f"SIG{signal_name}"], keeps_disk)
