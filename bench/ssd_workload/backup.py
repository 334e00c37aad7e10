"""The shop workload alone, beside full copies, and beside purges of all tables."""

import itertools
import statistics
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

from bench.cluster import MeasuredCluster
from bench.peers.machine import print_progress
from bench.peers.system import Metrics, run_command
from harness.store import format_store_url

from .scenarios import Phases, require_fstore
from .systems import Fstore, System
from .workload import measure_workload


def run_tool(system: Fstore, *arguments: str) -> float:
    """Returns the seconds that it took. It yields the CPU to the primary, as if it had a machine of its own."""
    start_time = time.monotonic()
    output = run_command("nice", system.binary, *arguments, "--store", format_store_url(system.cluster.store_port))
    seconds = time.monotonic() - start_time
    print_progress(f"{seconds:.1f} s: {output.splitlines()[0]}")
    return seconds


def copy_database(system: Fstore) -> float:
    settings = system.settings
    ports = itertools.count(settings.base_port + 3)
    with closing(MeasuredCluster(settings.generator, settings.store_directory / "copy", ports)) as destination:
        destination.start_store(settings.latency_profile)
        return run_tool(system, "copy", "--to", format_store_url(destination.store_port))


def purge_database(system: Fstore) -> float:
    return run_tool(system, "purge")


def measure_beside_tool(system: Fstore, tool: Callable[[Fstore], float]) -> Metrics:
    stop_event = threading.Event()

    def repeat_tool() -> list[float]:
        return [tool(system) for _ in iter(stop_event.is_set, True)]

    with ThreadPoolExecutor() as executor:
        durations = executor.submit(repeat_tool)
        try:
            metrics = measure_workload(system, {})
        finally:
            stop_event.set()
    return metrics | {"median_tool_seconds": statistics.median(durations.result())}


def run_backup(system: System) -> Phases:
    yield "shop", measure_workload(system, {})
    yield "copy", measure_beside_tool(require_fstore(system), copy_database)
    yield "purge", measure_beside_tool(require_fstore(system), purge_database)
