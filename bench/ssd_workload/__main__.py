"""Measures the shop workload with far more data than memory. See docs/benchmarking.md."""

import argparse
import itertools
import json
import os
import platform
import signal
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from contextlib import ExitStack, suppress
from dataclasses import asdict, dataclass, field
from pathlib import Path

from bench.peers.machine import MeasurementError, print_progress
from bench.peers.system import Metrics, run_command

from .arguments import parse_arguments
from .backup import run_backup
from .capacity import find_capacity
from .overload import run_overload
from .scenarios import Phases, run_comparison, run_restart, run_steady_state
from .settings import CpuLayout, Options, Settings, divide_cpus
from .summary import format_metrics, format_summary
from .systems import Fstore, Kvrocks, NullServer, System
from .verdict import format_verdict
from .workload import run_generator

APPENDED_MIB_PER_S = 3
GARBAGE_MIB = 1024  # The packs that are released but still retained.


@dataclass
class Results:
    arguments: dict[str, object]
    cpus: CpuLayout
    kernel: str = platform.release()
    server_options: dict[str, Options] = field(default_factory=dict)
    runs: list[Metrics] = field(default_factory=list)
    errors: list[str] = field(default_factory=list)

    def record_error(self, message: str) -> None:
        self.errors.append(message)
        print_progress(f"error: {message}")

    def write_file(self, directory: Path) -> None:
        (directory / "results.json").write_text(json.dumps(asdict(self), default=str, indent=1) + "\n")


def create_settings(arguments: argparse.Namespace, cpus: CpuLayout, value_format: str, stack: ExitStack) -> Settings:
    def create_directory(parent: Path) -> Path:
        name = f"fstore-ssd-{value_format}-{arguments.data_mib}MiB-{arguments.merchants}"
        directory = parent.resolve() / name
        (directory if arguments.keep_data else parent).mkdir(parents=True, exist_ok=True)
        if arguments.keep_data:
            return directory
        return Path(stack.enter_context(tempfile.TemporaryDirectory(prefix=f"{name}.", dir=parent.resolve())))

    data_directory = create_directory(arguments.directory)
    if run_command("stat", "--file-system", "--format=%T", data_directory) == "tmpfs":
        print_progress(f"warning: --directory {arguments.directory} is a tmpfs, so no read reaches a device")
    log_directory = arguments.output_directory / value_format
    log_directory.mkdir(parents=True, exist_ok=True)
    appended_mib = APPENDED_MIB_PER_S * arguments.seconds if arguments.scenario == "steady" else 0
    return Settings(
        generator=arguments.generator,
        cpus=cpus,
        base_port=arguments.base_port,
        value_format=value_format,
        data_mib=arguments.data_mib,
        merchant_count=arguments.merchants,
        memory_mib=arguments.memory_mib,
        disk_mib=arguments.disk_mib or 2 * (arguments.data_mib + appended_mib) + GARBAGE_MIB,
        thread_count=arguments.threads,
        pins_threads=arguments.pinned,
        latency_profile=arguments.latency_profile,
        warmup_seconds=arguments.warmup_seconds,
        seconds=arguments.seconds,
        data_directory=data_directory,
        store_directory=create_directory(arguments.store_directory or arguments.directory),
        log_directory=log_directory,
        bench_options=dict(arguments.bench_option),
        primary_options=dict(arguments.primary_option),
        follower_options=dict(arguments.follower_option),
        follower_environment=dict(arguments.follower_environment),
        kvrocks_options=dict(arguments.kvrocks_option),
        null_options=dict(arguments.null_option),
        aging_seconds=arguments.aging_seconds,
    )


def create_systems(arguments: argparse.Namespace, settings: Settings) -> Iterator[System]:
    for name in arguments.systems:
        if name == "fstore":
            yield from (Fstore(label, path, settings) for label, path in arguments.fstore)
        elif name == "kvrocks":
            yield Kvrocks(name, arguments.kvrocks, settings)
        else:
            yield NullServer(name, arguments.generator, settings)


def run_scenario(arguments: argparse.Namespace, system: System) -> Phases:
    if arguments.cache_warmup_seconds and isinstance(system, Fstore):
        options: Options = {"warmup": 0, "duration": f"{arguments.cache_warmup_seconds}s"}
        if not (report := run_generator(system, options, lambda _: False, print))["passed"]:
            raise MeasurementError(f"the warm-up failed a check; see {report['report_path']}")
    if arguments.scenario == "overload":
        return run_overload(system, arguments.phases)
    if arguments.scenario == "backup":
        return run_backup(system)
    if arguments.scenario == "capacity":
        return find_capacity(system, arguments.first_rate, arguments.max_rate)
    if arguments.scenario == "steady":
        return run_steady_state(system, arguments.interval_seconds)
    if arguments.scenario == "restart":
        return run_restart(system, arguments.signal, keeps_disk=not arguments.empty_disk)
    return run_comparison(system, arguments.phases)


def run_round(arguments: argparse.Namespace, system: System, round_number: int, results: Results) -> None:
    """Updates `results` and its file as it goes. One system's failure does not end the measurement of the others."""
    value_format = system.settings.value_format
    label = f"{system.name} {value_format} round {round_number}"
    results.server_options[f"{system.name} {value_format}"] = system.get_server_options()
    try:
        with system.run_servers():
            for phase, metrics in run_scenario(arguments, system):
                run = {"system": system.name, "value_format": value_format, "round": round_number, "phase": phase}
                results.runs.append(run | metrics)
                print(format_metrics(f"{label} {phase}", metrics), flush=True)
                if not metrics["passed"]:
                    results.record_error(f"{label} {phase} failed a check; see {metrics['report_path']}")
                results.write_file(arguments.output_directory)
    except (MeasurementError, AssertionError, OSError, subprocess.CalledProcessError) as error:
        results.record_error(f"{label}: {error} {getattr(error, 'stderr', '')}")
    if arguments.reload:
        system.delete_data()


def main() -> int:
    arguments = parse_arguments(__doc__)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    results = Results(vars(arguments), divide_cpus())
    os.sched_setaffinity(0, results.cpus.others)
    print_progress(f"{results.cpus}; logs and results.json go to {arguments.output_directory}")
    try:
        for value_format in arguments.value_formats:
            with ExitStack() as stack:
                systems = list(create_systems(arguments, create_settings(arguments, results.cpus, value_format, stack)))
                for round_number, system in itertools.product(range(1, arguments.rounds + 1), systems):
                    run_round(arguments, system, round_number, results)
    except (KeyboardInterrupt, OSError) as error:
        results.record_error(str(error) or "interrupted")
    with suppress(FileNotFoundError):
        results.write_file(arguments.output_directory)
    print(format_summary(results.runs))
    print(format_verdict(results.runs, results.errors, len(results.cpus.server)), end="")
    return 1 if results.errors else 0


if __name__ == "__main__":
    sys.exit(main())
