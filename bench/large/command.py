"""The steps that load a database of terabytes into SeaweedFS and serve it from a fleet. See docs/benchmarking.md."""

import argparse
import json
import os
import re
import shutil
import socket
import subprocess
import sys
import time
from contextlib import ExitStack, closing, suppress
from dataclasses import asdict
from itertools import repeat
from pathlib import Path

from bench.cluster import MeasuredCluster, wait_for_checkpoint
from bench.fleet.command import parse_phase
from bench.fleet.machine import fetch_counters
from bench.fleet.report import summarize_run
from bench.machine import WAIT_TIMEOUT_S, MeasurementError, print_progress, run_command
from bench.programs import TOOLS_DIRECTORY, find_program
from bench.settings import PROGRAM_DIRECTORY, PROJECT_DIRECTORY, Options, add_option
from harness.cluster import format_options
from harness.ports import LOOPBACK
from harness.process import Process, build_environment
from harness.waiting import wait_until

from .layout import PRIMARY_MACHINE, Layout, Sizes
from .seaweedfs import run_seaweedfs

BUNDLE_DIRECTORY = TOOLS_DIRECTORY / "bundle"
C_LIBRARY_NAMES = re.compile(r"lib(c|m|dl|rt|pthread|resolv)\.so")
IMPORT_TIMEOUT_S = 4 * 3600
TABLES_PER_MERCHANT = 8
# The operator applies the faults of the phases external-*.
PHASES = (
    "warm-up=300 baseline=300 external-primary=300 external-log=300 restart=300 empty-restart=300 external-cache=300"
)
REHEARSAL_SETUP_S = 75  # On SeaweedFS, the store check of a starting primary takes 30 s.
REHEARSAL_PHASES = "baseline=10 external-primary=20 external-log=10 restart=10 empty-restart=10 cache-pause=10"


def create_bundle(layout: Layout) -> bool:
    """Collects the programs and their libraries, for machines of the same distribution that can install nothing."""
    shutil.rmtree(BUNDLE_DIRECTORY, ignore_errors=True)
    (BUNDLE_DIRECTORY / "lib").mkdir(parents=True)
    for path in map(Path, re.findall(r"=> (/\S+)", run_command("ldd", PROGRAM_DIRECTORY / "fstore"))):
        if not C_LIBRARY_NAMES.match(path.name):
            shutil.copy(path, BUNDLE_DIRECTORY / "lib")
    run_command("strip", "--strip-debug", "-o", BUNDLE_DIRECTORY / "lib/fstore", PROGRAM_DIRECTORY / "fstore")
    shutil.copy(find_program("weed"), BUNDLE_DIRECTORY)
    script = '#!/bin/sh\nLD_LIBRARY_PATH="${0%/*}/lib" exec "${0%/*}/lib/fstore" "$@"\n'
    (BUNDLE_DIRECTORY / "fstore").write_text(script)
    (BUNDLE_DIRECTORY / "fstore").chmod(0o755)
    print(f"Copy {BUNDLE_DIRECTORY} to the {layout.machine_count} machines:")
    for role, machines in layout.machines.items():
        print(f"{role}: {len(machines)} from index {machines.start}")
    return True


def run_store(layout: Layout) -> bool:
    with suppress(KeyboardInterrupt):
        run_seaweedfs(layout)
    return True


def run_import_primary(layout: Layout) -> None:
    """Returns once a checkpoint has all tables."""
    port = layout.fleet_base_port + PRIMARY_MACHINE
    options: Options = {"store": layout.store_url, "listen": f"{layout.arguments.listen_host}:{port}"}
    options |= {"advertise": f"{layout.get_host(PRIMARY_MACHINE)}:{port}", "allow-anonymous": True}
    with closing(MeasuredCluster(layout.arguments.fstore, layout.output_directory / "import", repeat(port))) as cluster:
        cluster.node_environment = {"FSTORE_CREATE_HISTORY": ""}  # The default history, not the tests'.
        primary = cluster.spawn_node("primary", False, memory_cache=f"{layout.sizes.memory_mib}MiB", **options)
        table_count = TABLES_PER_MERCHANT * layout.sizes.merchants
        wait_until(
            lambda: int(primary.get_info().get("table_count", 0)) >= table_count, "all tables exist", IMPORT_TIMEOUT_S
        )
        wait_for_checkpoint(primary)
        time.sleep(5)  # The last importer may still need a reply.
        primary.stop()


def import_rows(layout: Layout) -> bool:
    """Each storage machine imports one shard. One that has failed can be repeated."""
    storage_machines = layout.machines["storage"]
    if layout.index == PRIMARY_MACHINE:
        run_import_primary(layout)
    elif layout.index in storage_machines:
        address = f"{layout.get_host(PRIMARY_MACHINE)}:{layout.fleet_base_port + PRIMARY_MACHINE}"
        wait_until(lambda: "checkpoint_id" in fetch_counters(address), "the database exists", WAIT_TIMEOUT_S)
        options = layout.get_dataset_options() | {"store": layout.store_url, "load-only": True, "load-threads": 1}
        options |= {"shard-count": len(storage_machines), "shard-index": storage_machines.index(layout.index)}
        command = [layout.arguments.fstore, "bench", "--setup-timeout", "10m", *format_options(options)]
        start, exit_status = time.time(), subprocess.run(command, env=build_environment()).returncode
        record = {"host": socket.gethostname(), "start": start, "end": time.time()}
        (layout.output_directory / f"import-{layout.index}.jsonl").write_text(json.dumps(record) + "\n")
        return exit_status == 0
    return True


def run_fleet(layout: Layout) -> bool:
    """Replaces this process with the machine's part of the fleet scenario."""
    arguments, sizes = layout.arguments, layout.sizes
    if layout.index not in layout.fleet_machines:
        return True
    if not arguments.start_time:
        raise MeasurementError("the step run needs --start-time")
    options = {name: value for name, value in asdict(sizes).items() if name not in {"storage_machines", "volume_mib"}}
    options |= {name: getattr(arguments, name) for name in ("fstore", "start_time", "listen_host", "output_directory")}
    options |= {"machine": layout.fleet_machines.index(layout.index), "base_port": layout.fleet_base_port}
    options |= {"store": layout.store_url, "directory": layout.directory, "client_machines": sizes.followers}
    options |= {"standby": True, "path": "router", "check_answers": True, "network_seconds": arguments.network_seconds}
    command = [sys.executable, PROJECT_DIRECTORY / "bench/run.py", "fleet", "machine", "full-copies"]
    command += [*format_options(options), "--hosts", *map(layout.get_host, layout.fleet_machines)]
    command += ["--phases", *arguments.phases.split(), "--bench-option", "value-format=json", "merchant-tenants"]
    command += ["--node-option", "cache-absence-timeout=5m", "--cache-option", "memory-cache=1GiB", "threads=1"]
    return os.execve(sys.executable, [*map(str, command), *arguments.fleet_arguments.split()], build_environment())


def rehearse_steps(layout: Layout) -> bool:
    """Runs every machine's steps as processes on this one."""
    arguments = layout.arguments
    options: Options = asdict(layout.sizes) | {"host_pattern": LOOPBACK, "listen_host": LOOPBACK}
    names = ("fstore", "weed", "directory", "output_directory", "base_port", "network_seconds")
    options |= {name: getattr(arguments, name) for name in names}

    def start_step(step: str, *words: object) -> list[Process]:
        print_progress(f"step {step}")
        command = [sys.executable, PROJECT_DIRECTORY / "bench/run.py", "large", step, *format_options(options), *words]
        processes = []
        for index in range(layout.machine_count):
            processes.append(Process([*command, "--machine", index], layout.output_directory / f"{step}-{index}.log"))
            stack.callback(processes[-1].kill)
        return processes

    def wait_for_success(processes: list[Process]) -> None:
        def has_ended() -> bool:
            codes = [process.popen.poll() for process in processes]
            return any(codes) or None not in codes

        wait_until(has_ended, "the step ends", IMPORT_TIMEOUT_S)
        for process in processes:
            if not process.is_running() and process.wait_for_exit() != 0:
                raise MeasurementError(f"{process.log_path} ends with:\n{process.read_log()[-800:]}")

    with ExitStack() as stack:
        stores = start_step("store")
        wait_until(lambda: all("ready" in store.read_log() for store in stores), "SeaweedFS serves", WAIT_TIMEOUT_S)
        wait_for_success(start_step("import"))
        start_time = int(time.time()) + REHEARSAL_SETUP_S + arguments.network_seconds
        phases = REHEARSAL_PHASES if arguments.phases == PHASES else arguments.phases
        words = ["--start-time", start_time, "--phases", phases, f"--fleet-arguments={arguments.fleet_arguments}"]
        runs = start_step("run", *words)
        for name, seconds in map(parse_phase, phases.split()):
            if name in {"external-primary", "external-log"}:  # As after a power loss, the command runs again.
                time.sleep(max(0, start_time + 1 - time.time()))
                runs[layout.machines[name.removeprefix("external-")][0]].restart()
            start_time += seconds
        wait_for_success(runs)
    return summarize_run(layout.output_directory)


STEPS = {
    "bundle": create_bundle,
    "store": run_store,
    "import": import_rows,
    "run": run_fleet,
    "rehearse": rehearse_steps,
}


def add_large_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("step", choices=list(STEPS))
    add_option(parser, "--machine", 0, "the index of this machine")
    add_option(parser, "--host-pattern", LOOPBACK, "the name of a machine, with {} for its index")
    add_option(parser, "--first-host-number", 0, "what the name of machine 0 has in place of its index")
    add_option(parser, "--listen-host", LOOPBACK, "the address on which servers listen, without credentials")
    add_option(parser, "--base-port", 7700, "first of the ports; each machine takes up to six")
    add_option(parser, "--directory", Path("/var/tmp/fstore-large"), "for the volumes, caches and logs; it is kept")
    add_option(parser, "--output-directory", PROJECT_DIRECTORY / "data/large", "for the records")
    add_option(parser, "--fstore", BUNDLE_DIRECTORY / "fstore", "the binary")
    add_option(parser, "--weed", BUNDLE_DIRECTORY / "weed", "the binary of SeaweedFS")
    add_option(parser, "--start-time", 0, "Unix time of the first phase")
    add_option(parser, "--phases", PHASES, "of the fleet scenario, separated by spaces")
    add_option(parser, "--network-seconds", 30, "time before the warm-up in which the readers load null servers")
    add_option(parser, "--fleet-arguments", "", "further arguments of the fleet scenario, separated by spaces")
    for name, default in asdict(Sizes()).items():
        add_option(parser, "--" + name.replace("_", "-"), default, "see bench/large/layout.py")


def run_large_command(parser: argparse.ArgumentParser, arguments: argparse.Namespace) -> bool:
    layout = Layout(arguments)
    if layout.index >= layout.machine_count:
        parser.error(f"--machine must be below {layout.machine_count}")
    if arguments.step != "bundle":
        if not arguments.fstore.is_file() or not arguments.weed.is_file():
            parser.error(f"{arguments.fstore} or {arguments.weed} does not exist; run the step bundle")
        layout.output_directory.mkdir(parents=True, exist_ok=True)
    return STEPS[arguments.step](layout)
