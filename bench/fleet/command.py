"""Measures followers that share their caches, through restarts and faults. See docs/benchmarking.md."""

import argparse
import multiprocessing
import shutil
import tempfile
import time
from pathlib import Path

from bench.machine import print_progress
from bench.settings import (
    MIN_DATA_TO_MEMORY_RATIO,
    PROGRAM_DIRECTORY,
    PROJECT_DIRECTORY,
    add_option,
    add_setting_list,
    parse_count,
)
from harness.ports import LOOPBACK

from .machine import FIRST_FOLLOWER_MACHINE, count_extra_machines, get_loaded_directory, list_other_nodes
from .report import summarize_run
from .roles import run_machine
from .schedule import PHASE_SECONDS, RESTART_DELAY_S, Schedule, create_schedule
from .servers import load_store

FAULT_PHASES = ["baseline", "empty-restart", "kill", "pause", "slow", "rolling-restart", "add", "remove", "disk-loss"]
# The default phases and follower count.
SCENARIOS = {
    "full-copies": (FAULT_PHASES, 8),
    "two-copies": (FAULT_PHASES, 8),
    "cold-start": (["baseline", "cold-start"], 32),
}
DATA_TO_DISK_RATIO = 3
MIN_MEMORY_MIB = 128
MAX_LOCAL_FOLLOWER_MACHINE_COUNT = 4


def parse_phase(text: str) -> tuple[str, int]:
    name, _, seconds = text.partition("=")
    kind = "external" if name.startswith("external-") else name
    if kind not in PHASE_SECONDS:
        raise argparse.ArgumentTypeError(f"expected one of {', '.join(PHASE_SECONDS)}, got {name!r}")
    if seconds and parse_count(seconds) <= RESTART_DELAY_S:
        raise argparse.ArgumentTypeError(f"a phase must be longer than {RESTART_DELAY_S} s, got {text!r}")
    return name, int(seconds or PHASE_SECONDS[kind])


def add_options(parser: argparse.ArgumentParser, command: str) -> None:
    add_option(parser, "--fstore", PROGRAM_DIRECTORY / "fstore", "the binary")
    add_option(parser, "--data-mib", 6 * 1024, "total size of the initial values")
    add_option(parser, "--merchants", 2000, "merchants, with 8 tables each")
    add_option(parser, "--directory", Path(tempfile.gettempdir()), "a directory on the device under test")
    add_option(parser, "--store-directory", None, "for the page store's files; by default --directory", type=Path)
    add_option(parser, "--base-port", 7700, "first of as many consecutive ports as there are machines and followers")
    add_setting_list(parser, "--bench-option", "an option of every fstore bench that reads or writes rows")
    if command == "load":
        return
    parser.add_argument("scenario", choices=list(SCENARIOS))
    lengths = " ".join(f"{name}={seconds}" for name, seconds in PHASE_SECONDS.items())
    add_option(
        parser, "--phases", None, f"in order; of {lengths}", type=parse_phase, nargs="+", metavar="NAME[=SECONDS]"
    )
    add_option(parser, "--followers", 0, "by default 8, or 32 for cold-start")
    add_option(parser, "--added-followers", 4, "in the phase add")
    add_option(parser, "--client-machines", 0, "for the readers and their proxies; with 0 they share the followers'")
    add_option(parser, "--standby", False, "a promotable follower without readers, on a machine of its own")
    add_option(parser, "--log-nodes", 0, "each on a machine of its own")
    add_option(parser, "--cache-nodes", 0, "nodes with --cache-only, each on a machine of its own")
    add_option(parser, "--store", "", "the URL of an existing store that has the data; the disk caches are then kept")
    parser.add_argument("--check-answers", action="store_true", help="record every read, and check it after the run")
    add_option(parser, "--read-rate", 40_000, "reads per second and follower")
    add_option(
        parser,
        "--path",
        "direct",
        "of the reads; a proxy needs two more ports per follower",
        choices=["direct", "router", "haproxy"],
    )
    add_option(parser, "--sessions", 250, "connections per follower")
    add_option(parser, "--write-rate", 10_000, "writes per second")
    add_option(parser, "--memory-mib", 0, f"of a follower; by default 1/{MIN_DATA_TO_MEMORY_RATIO} of the data")
    add_option(
        parser, "--disk-mib", 0, f"of a follower; by default twice the data, or 1/{DATA_TO_DISK_RATIO} for two-copies"
    )
    parser.add_argument("--primary-disk", action="store_true", help="give the primary a disk cache like a follower's")
    add_option(parser, "--latency-profile", "s3", "of the page store")
    add_option(parser, "--store-mib-per-s", 200, "total bandwidth of the page store; 0 is unlimited")
    add_option(parser, "--network-seconds", 0, "time before the warm-up in which the readers load null servers instead")
    add_option(parser, "--warmup-seconds", 5, "reads before the first phase; writes start twice as early")
    add_option(
        parser, "--output-directory", PROJECT_DIRECTORY / time.strftime("data/fleet-%Y%m%d-%H%M%S"), "for the records"
    )
    add_option(parser, "--follower-cpus", 0, "CPUs of a follower, which its readers do not use; 0 shares all")
    add_setting_list(parser, "--reader-option", "an option of the generators that read")
    add_setting_list(parser, "--writer-option", "an option of the generator that writes")
    add_setting_list(parser, "--node-option", "an option of every node")
    add_setting_list(parser, "--primary-option", "an option of the primary")
    add_setting_list(parser, "--follower-option", "an option of the followers")
    add_setting_list(parser, "--cache-option", "an option of the nodes with --cache-only")
    if command == "local":
        add_option(parser, "--setup-seconds", 60, "time in which the followers fill their disks")
        parser.add_argument("--keep-data", action="store_true", help="keep the loaded data")
        return
    parser.add_argument(
        "--hosts",
        required=True,
        nargs="+",
        help="of the store, primary, followers, clients, standby, log and cache nodes",
    )
    parser.add_argument("--machine", required=True, type=int, help="the index of this machine in --hosts")
    parser.add_argument("--start-time", required=True, type=int, help="Unix time of the first phase")
    add_option(parser, "--listen-host", LOOPBACK, "the address on which servers listen, without credentials")


def complete_arguments(arguments: argparse.Namespace) -> Schedule:
    phase_names, follower_count = SCENARIOS[arguments.scenario]
    has_two_copies = arguments.scenario == "two-copies"
    arguments.followers = arguments.followers or follower_count
    arguments.memory_mib = arguments.memory_mib or max(arguments.data_mib // MIN_DATA_TO_MEMORY_RATIO, MIN_MEMORY_MIB)
    if not arguments.disk_mib:
        arguments.disk_mib = arguments.data_mib // DATA_TO_DISK_RATIO if has_two_copies else 2 * arguments.data_mib
    # Longer than the phases kill and pause keep a follower away, and shorter than the phase remove.
    arguments.node_option = {"cache-absence-timeout": "15s"} | dict(arguments.node_option)
    if has_two_copies:
        arguments.node_option.setdefault("cache-copies", "2")
    phases = arguments.phases or list(map(parse_phase, phase_names))
    return create_schedule(phases, arguments.followers, arguments.added_followers, list_other_nodes(arguments))


def run_locally(arguments: argparse.Namespace, schedule: Schedule) -> bool:
    """Runs each machine as a process."""
    if not arguments.store:
        load_store(arguments)
    machine_count = FIRST_FOLLOWER_MACHINE + min(arguments.followers, MAX_LOCAL_FOLLOWER_MACHINE_COUNT)
    machine_count += count_extra_machines(arguments)
    arguments.hosts, arguments.listen_host = [LOOPBACK] * machine_count, LOOPBACK
    arguments.start_time = int(time.time()) + 1 + arguments.setup_seconds
    print_progress(f"running for {arguments.setup_seconds + schedule.end} s; logs go to {arguments.output_directory}")
    processes = []
    try:
        for arguments.machine in range(machine_count):
            processes.append(multiprocessing.Process(target=run_machine, args=(arguments, schedule), daemon=True))
            processes[-1].start()
        for process in processes:
            process.join()
    finally:
        if not arguments.keep_data and not arguments.store:
            shutil.rmtree(get_loaded_directory(arguments))
    return summarize_run(arguments.output_directory)


def add_fleet_commands(parser: argparse.ArgumentParser) -> None:
    commands = parser.add_subparsers(dest="command", required=True)
    for name, purpose in {
        "local": "load the data, run a scenario on this machine and summarize it",
        "load": "load the data, once, on the store's machine",
        "machine": "run one machine's part of a scenario",
    }.items():
        add_options(commands.add_parser(name, help=purpose, description=purpose), name)
    summarize = commands.add_parser("summarize", help="merge the records of all machines")
    summarize.add_argument("directory", type=Path, help="contains every machine's output directory of one run")


def run_fleet_command(parser: argparse.ArgumentParser, arguments: argparse.Namespace) -> bool:
    if arguments.command == "summarize":
        return summarize_run(arguments.directory)
    if not arguments.fstore.is_file():
        parser.error(f"{arguments.fstore} does not exist; run scripts/build.sh or pass --fstore")
    if arguments.command == "load":
        load_store(arguments)
        return True
    try:
        schedule = complete_arguments(arguments)
    except ValueError as error:
        parser.error(str(error))
    print_progress(", ".join(f"{phase.name} at {phase.start} s" for phase in schedule.phases))
    if arguments.command == "local":
        return run_locally(arguments, schedule)
    min_host_count = FIRST_FOLLOWER_MACHINE + 1 + count_extra_machines(arguments)
    if len(arguments.hosts) < min_host_count or arguments.machine not in range(len(arguments.hosts)):
        parser.error(f"--hosts needs at least {min_host_count} names, and --machine must be the index of one")
    return run_machine(arguments, schedule)
