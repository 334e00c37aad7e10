"""The shop workload alone, beside a full copy, and beside a purge of all tables."""

import itertools
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

from bench.cluster import MeasuredCluster
from bench.peers.machine import print_progress
from bench.peers.system import run_command
from harness.store import format_store_url

from .scenarios import Phases, require_fstore
from .systems import Fstore, System
from .workload import measure_workload


def run_tool(system: Fstore, *arguments: str) -> None:
    """It yields the CPU to the primary, as if it had a machine of its own."""
    start_time = time.monotonic()
    output = run_command("nice", system.binary, *arguments, "--store", format_store_url(system.cluster.store_port))
    print_progress(f"{time.monotonic() - start_time:.1f} s: {output.splitlines()[0]}")


def copy_database(system: Fstore) -> None:
    settings = system.settings
    ports = itertools.count(settings.base_port + 3)
    with closing(MeasuredCluster(settings.generator, settings.store_directory / "copy", ports)) as destination:
        destination.start_store(settings.latency_profile)
        run_tool(system, "copy", "--to", format_store_url(destination.store_port))


def purge_database(system: Fstore) -> None:
    run_tool(system, "purge")


def run_backup(system: System) -> Phases:
    """Measurements follow each other for as long as a tool runs, so that they cover all its steps."""
    yield "shop", measure_workload(system, {})
    for name, tool in {"copy": copy_database, "purge": purge_database}.items():
        with ThreadPoolExecutor() as executor:
            run = executor.submit(tool, require_fstore(system))
            while not run.done():
                yield name, measure_workload(system, {})
            run.result()
