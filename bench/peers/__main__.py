"""Measures fstore and its peers alternately, with the same generator, data and CPUs. See docs/benchmarking.md."""

import argparse
import itertools
import json
import platform
import random
import resource
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from dataclasses import asdict
from pathlib import Path
from typing import Any

from .machine import CpuLayout, MeasurementError, compute_busy_percent, divide_cpus, print_progress, sample_cpus
from .summary import Results, format_summary
from .system import PROGRAM_DIRECTORY, SCENARIOS, Settings, System, parse_binary
from .systems import Fstore, NullServer, Postgresql, Rocksdb, Valkey

DEFAULT_SYSTEMS = ["null", "fstore", "valkey", "postgresql", "rocksdb"]
IDLE_PERCENT = 25
IDLE_TIMEOUT_S = 10


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser("bench/peers/run.sh", description=__doc__)
    scenario_names = [scenario.name for scenario in SCENARIOS]

    def add_option(name: str, default: object, description: str, **options: Any) -> None:
        options.setdefault("type", type(default))
        parser.add_argument(name, default=default, help=f"{description} (default: %(default)s)", **options)

    add_option(
        "--systems",
        DEFAULT_SYSTEMS,
        "what to measure",
        type=str,
        nargs="+",
        choices=[*DEFAULT_SYSTEMS, "null-io-uring"],
    )
    add_option("--scenarios", scenario_names, "what to measure of each", type=str, nargs="+", choices=scenario_names)
    add_option(
        "--fstore",
        [],
        "servers to compare, instead of this checkout's",
        type=parse_binary,
        nargs="+",
        metavar="NAME=PATH",
    )
    add_option("--rounds", 3, "measurements of each system and scenario")
    add_option("--merchants", 2000, "merchants, with 8 tables each")
    add_option("--data-size-mib", 2048, "total size of the initial values")
    add_option("--write-rate", 10_000.0, "row writes per second")
    add_option("--schema-change-rate", 20.0, "merchants created or dropped per second")
    add_option("--throughput-seconds", 5.0, "length of a closed-loop measurement")
    add_option("--latency-seconds", 20.0, "length of an open-loop measurement")
    add_option("--seed", random.randrange(1 << 32), "seed of the data and the requests; random unless set")
    add_option("--base-port", 7600, "first of the consecutive ports that the servers use")
    add_option("--output", Path("data/peers.json"), "file for the metrics of every run")
    parser.add_argument(
        "--sample-checks",
        action="store_true",
        help="check only some of fstore's pipelined sessions, if the checker limits the rate",
    )
    arguments = parser.parse_args()
    if min(arguments.throughput_seconds, arguments.latency_seconds) < 0.5:
        parser.error("--throughput-seconds and --latency-seconds must be at least 0.5")
    arguments.fstore = arguments.fstore or [("fstore", PROGRAM_DIRECTORY / "fstore")]
    names = [name for name in arguments.systems if name != "fstore"] + [name for name, _ in arguments.fstore]
    if len(set(names)) < len(names):
        parser.error(f"--systems and --fstore repeat a name: {names}")
    return arguments


def create_systems(arguments: argparse.Namespace, settings: Settings, exit_stack: ExitStack) -> list[System]:
    null_commands: dict[str, list[object]] = {
        "null": [PROGRAM_DIRECTORY / "fstore", "bench", "null-server"],
        "null-io-uring": [PROGRAM_DIRECTORY / "io_uring_null_server"],
    }
    peers: dict[str, type[Valkey | Postgresql | Rocksdb]] = {
        "valkey": Valkey,
        "postgresql": Postgresql,
        "rocksdb": Rocksdb,
    }
    systems: list[System] = []
    for name in arguments.systems:
        if name == "fstore":
            systems += [Fstore(label, settings, exit_stack, path) for label, path in arguments.fstore]
        elif name in null_commands:
            systems.append(NullServer(name, settings, exit_stack, null_commands[name]))
        else:
            systems.append(peers[name](name, settings, exit_stack))
    return systems


def wait_for_idle_replicas(cpus: CpuLayout) -> None:
    """Lets the previous system finish its background work."""
    deadline = time.monotonic() + IDLE_TIMEOUT_S
    while time.monotonic() < deadline:
        first_sample = sample_cpus()
        time.sleep(0.25)
        last_sample = sample_cpus()
        if all(
            compute_busy_percent(first_sample, last_sample, group) < IDLE_PERCENT for group in cpus.replicas.values()
        ):
            return
    print_progress(f"warning: the replicas' CPUs are still busy after {IDLE_TIMEOUT_S} s")


@contextmanager
def record_failure(system: System, results: Results) -> Iterator[None]:
    """Keeps one system's failure from ending the measurement of the others."""
    try:
        yield
    except (MeasurementError, OSError, subprocess.CalledProcessError) as error:
        results.errors[system.name] = f"{error} {getattr(error, 'stderr', '')}"
        print_progress(f"error: {results.errors[system.name]}")


def load_system(system: System, results: Results) -> None:
    with record_failure(system, results):
        system.start()
        print_progress(f"loaded {system.name}")


def run_comparison(arguments: argparse.Namespace, exit_stack: ExitStack, results: Results) -> None:
    """Updates `results` and the output file as it goes, so that an interrupted comparison keeps its metrics."""
    data_directory = Path(exit_stack.enter_context(tempfile.TemporaryDirectory(prefix="fstore-peers-")))
    data_directory.chmod(0o711)  # PostgreSQL may run as another user.
    settings = Settings(
        data_directory=data_directory,
        cpus=divide_cpus(),
        ports=itertools.count(arguments.base_port),
        seed=arguments.seed,
        merchant_count=arguments.merchants,
        data_size_mib=arguments.data_size_mib,
        write_rate=arguments.write_rate,
        schema_change_rate=arguments.schema_change_rate,
        throughput_seconds=arguments.throughput_seconds,
        latency_seconds=arguments.latency_seconds,
        samples_checks=arguments.sample_checks,
    )
    document = {
        "options": vars(arguments),
        "kernel": platform.release(),
        "cpus": asdict(settings.cpus),
    }
    arguments.output.parent.mkdir(parents=True, exist_ok=True)
    # A server is killed when the thread that started it exits.
    pool = exit_stack.enter_context(ThreadPoolExecutor(len(arguments.systems) + len(arguments.fstore)))
    systems = create_systems(arguments, settings, exit_stack)
    print_progress("loading all systems")
    list(pool.map(load_system, systems, itertools.repeat(results)))
    scenarios = [scenario for scenario in SCENARIOS if scenario.name in arguments.scenarios]
    for round_index, system in itertools.product(range(arguments.rounds), systems):
        if system.name in results.errors:
            continue
        print_progress(f"round {round_index + 1}: {system.name}")
        wait_for_idle_replicas(settings.cpus)
        with record_failure(system, results):
            for index, scenario in enumerate(scenarios):
                if metrics := system.measure(scenario, seed=arguments.seed + 1 + round_index * len(scenarios) + index):
                    results.runs.setdefault(system.name, {}).setdefault(scenario.name, []).append(metrics)
        arguments.output.write_text(json.dumps(document | asdict(results), default=str) + "\n")


def main() -> int:
    arguments = parse_arguments()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    results = Results()
    with ExitStack() as exit_stack:
        try:
            run_comparison(arguments, exit_stack, results)
        except (MeasurementError, OSError, KeyboardInterrupt) as error:
            results.errors["comparison"] = str(error) or "interrupted"
            print_progress(f"error: {results.errors['comparison']}")
        print(format_summary(results), flush=True)  # Before the data is deleted, which is slow.
    return 1 if results.errors else 0


if __name__ == "__main__":
    sys.exit(main())
