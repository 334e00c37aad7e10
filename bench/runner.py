"""Measures each system and path in turn with one scenario, and reports the results."""

import json
import os
import platform
import subprocess
import tempfile
from collections.abc import Iterator
from contextlib import ExitStack
from dataclasses import asdict, dataclass, field
from pathlib import Path

from bench.machine import MeasurementError, print_progress, run_command
from bench.peers import PEERS
from bench.scenario import Scenario
from bench.settings import Metrics, Settings
from bench.summary import format_metrics, format_summary
from bench.systems import Fstore, NullServer, Roofline, System
from bench.verdict import format_verdict
from bench.workload import run_generator


@dataclass
class Results:
    arguments: dict[str, object]
    kernel: str = platform.release()
    runs: list[Metrics] = field(default_factory=list)
    errors: list[str] = field(default_factory=list)

    def record_error(self, message: str) -> None:
        self.errors.append(message)
        print_progress(f"error: {message}")

    def write_file(self, directory: Path) -> None:
        (directory / "results.json").write_text(json.dumps(asdict(self), default=str, indent=1) + "\n")


def create_directory(parent: Path, settings: Settings, stack: ExitStack) -> Path:
    name = f"fstore-bench-{settings.value_format}-{settings.data_mib}MiB-{settings.merchants}"
    directory = parent.resolve() / (name if settings.history else f"{name}-no-history")
    (directory if settings.keep_data else parent).mkdir(parents=True, exist_ok=True)
    if not settings.keep_data:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix=f"{name}.", dir=directory.parent)))
    directory.chmod(0o711)  # PostgreSQL may run as another user.
    return directory


def create_systems(settings: Settings) -> Iterator[System]:
    for name in settings.systems:
        if name == "fstore":
            for label, binary in settings.fstore:
                yield Fstore(label, settings, binary, settings.log_nodes, settings.latency_profile)
        elif name in ("store-only", "s3-express"):
            profile = settings.latency_profile if name == "store-only" else name
            yield Fstore(name, settings, settings.fstore[-1][1], 0, profile)
        else:
            yield (PEERS | {"null": NullServer, "roofline": Roofline})[name](name, settings)


def warm_up_caches(system: System) -> None:
    if (seconds := system.settings.cache_warmup_seconds) and isinstance(system, Fstore):
        report = run_generator(system, {"warmup": 0, "duration": f"{seconds}s"})
        if not report["passed"]:
            raise MeasurementError(f"the warm-up failed a check; see {report['report_path']}")


def run_round(scenario: Scenario, system: System, path: str, round_number: int, results: Results) -> None:
    """Updates `results` and its file as it goes. One system's failure does not end the measurement of the others."""
    name = system.name if path == "direct" else f"{system.name} {path}"
    label = f"{name} round {round_number}"
    has_failed = False
    try:
        with system.run_servers(path):
            warm_up_caches(system)
            for phase, metrics in scenario.measure_phases(system):
                results.runs.append({"system": name, "round": round_number, "phase": phase} | metrics)
                print(format_metrics(f"{label} {phase}", metrics), flush=True)
                if not metrics["passed"]:
                    results.record_error(f"{label} {phase} failed a check; see {metrics['report_path']}")
                results.write_file(system.settings.output_directory)
    except (MeasurementError, AssertionError, OSError, subprocess.CalledProcessError) as error:
        results.record_error(f"{label}: {error} {getattr(error, 'stderr', '')}")
        has_failed = True  # The store may still name log nodes, whose disks are deleted.
    if system.settings.reload or (has_failed and system.settings.log_nodes):
        system.delete_data()


def run_scenario(scenario: Scenario, settings: Settings) -> bool:
    """Returns whether every system ran and gave no wrong answer."""
    scenario.prepare_process(settings)
    results = Results(dict(vars(settings)))
    os.sched_setaffinity(0, settings.cpus.others)
    settings.output_directory.mkdir(parents=True, exist_ok=True)
    print_progress(f"{settings.cpus}; logs and results.json go to {settings.output_directory}")
    try:
        with ExitStack() as stack:
            settings.directory = create_directory(settings.directory, settings, stack)
            settings.store_directory = create_directory(settings.store_directory, settings, stack)
            if not settings.cached and run_command("stat", "-f", "--format=%T", settings.directory) == "tmpfs":
                print_progress(f"warning: {settings.directory} is on a tmpfs, so no read reaches a device")
            systems = list(create_systems(settings))
            for round_number in range(1, settings.rounds + 1):
                for system in systems:
                    for path in settings.paths if isinstance(system, Fstore) else ["direct"]:
                        run_round(scenario, system, path, round_number, results)
    except (KeyboardInterrupt, OSError) as error:
        results.record_error(str(error) or "interrupted")
    results.write_file(settings.output_directory)
    print(format_summary(results.runs, scenario.figures))
    print(format_verdict(results.runs, results.errors, len(settings.cpus.followers[0])))
    return not results.errors
