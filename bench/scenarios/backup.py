"""The shop workload alone, beside a full copy, and beside a purge of all tables."""

import itertools
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

from bench.cluster import MeasuredCluster
from bench.machine import print_progress, run_command
from bench.scenario import Phases, Scenario
from bench.scenarios.shop import FIGURES
from bench.systems import Fstore, System, require_fstore
from bench.workload import measure_workload
from harness.process import build_environment
from harness.store import format_store_url


def run_tool(system: Fstore, *arguments: str) -> None:
    """It yields the CPU to the primary, as if it had a machine of its own."""
    start_time = time.monotonic()
    output = run_command("nice", system.binary, *arguments, "--store", system.store_url, env=build_environment())
    print_progress(f"{time.monotonic() - start_time:.1f} s: {output.splitlines()[0]}")


def copy_database(system: Fstore) -> None:
    settings = system.settings
    ports = itertools.count(system.cluster.reserve_ports())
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


BACKUP = Scenario("the SSD workload beside a copy, and then beside a purge", run_backup, FIGURES, {})
