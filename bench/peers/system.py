"""What every measured system has in common, and the generator that drives the network servers."""

import argparse
import json
import re
import signal
import socket
import subprocess
import time
from abc import ABC, abstractmethod
from collections.abc import Iterator, Mapping, Sequence
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from harness.cluster import Node

from .machine import POLL_INTERVAL_S, CpuLayout, Process, compute_busy_percent, format_cpus, sample_cpus

PROJECT_DIRECTORY = Path(__file__).resolve().parents[2]
PROGRAM_DIRECTORY = PROJECT_DIRECTORY / "build/release/bin"
HOST = "127.0.0.1"
SAMPLE_INTERVAL_S = 0.1
LATENCY_READER_COUNT = 4

Metrics = dict[str, Any]


@dataclass(frozen=True)
class Scenario:
    name: str
    core_count: int
    pipeline_depth: int  # 0 is an open loop at 40,000 reads/s.


SCENARIOS = [
    Scenario("get-4", 4, 1),
    Scenario("get-1", 1, 1),
    Scenario("pipeline-4", 4, 16),
    Scenario("pipeline-1", 1, 16),
    Scenario("latency", 4, 0),
]


@dataclass(frozen=True)
class Settings:
    data_directory: Path
    cpus: CpuLayout
    ports: Iterator[int]
    seed: int
    merchant_count: int
    data_size_mib: int
    write_rate: float
    schema_change_rate: float
    throughput_seconds: float
    latency_seconds: float
    samples_checks: bool

    def list_workload_options(self) -> list[object]:
        return [
            *("--merchants", self.merchant_count, "--data-size", f"{self.data_size_mib}MiB"),
            *("--write-rate", self.write_rate),
        ]


class System(ABC):
    """Its processes run from start() until `exit_stack` closes, and are idle while other systems are measured."""

    stop_signal = signal.SIGKILL

    def __init__(self, name: str, settings: Settings, exit_stack: ExitStack) -> None:
        self.name = name
        self.settings = settings
        self.directory = settings.data_directory / name
        self.directory.mkdir()
        self._exit_stack = exit_stack

    @abstractmethod
    def start(self) -> None:
        """Starts the servers and loads the data."""

    @abstractmethod
    def measure(self, scenario: Scenario, seed: int) -> Metrics | None:
        """Returns None if `scenario` does not apply to this system."""

    def start_process(self, role: str, arguments: Sequence[object], cpus: Sequence[int], **options: Any) -> Process:
        process = Process(arguments, cpus, self.directory / f"{self.name}-{role}.log", cwd=self.directory, **options)
        self._exit_stack.callback(process.stop, self.stop_signal)
        return process


@dataclass(frozen=True)
class Server:
    process: Process
    port: int

    @property
    def address(self) -> str:
        return f"{HOST}:{self.port}"

    @property
    def popen(self) -> subprocess.Popen[str]:
        return self.process.popen

    def assert_running(self) -> None:
        if self.popen.poll() is not None:
            raise self.process.create_error(f"exited with {self.popen.returncode}")

    def wait_for_listener(self, poll_interval_s: float = POLL_INTERVAL_S) -> "Server":
        def is_listening() -> bool:
            with socket.socket() as connection:
                return connection.connect_ex((HOST, self.port)) == 0

        self.process.wait_until(is_listening, poll_interval_s)
        return self


class NetworkSystem(System):
    """A primary and one replica per core count. The replicas run during the load, which fills their caches."""

    primary: Server | Node
    replicas: Mapping[int, Server | Node]
    warmup_seconds = 1

    @abstractmethod
    def start_servers(self) -> None:
        """Sets `primary` and `replicas`."""

    @abstractmethod
    def list_target_options(self, core_count: int) -> list[object]:
        """Returns the generator's options for this system."""

    def wait_for_replicas(self) -> None:
        """Waits until the replicas have every write, unless the generator does."""

    def pin_workers(self, core_count: int) -> None:
        """Pins a replica's threads or processes, unless it does so itself. Called repeatedly during a measurement."""

    def start(self) -> None:
        self.start_servers()
        load_options = ["--duration", "1ms", "--warmup", "0", "--read-rate", 0, "--write-timeout", "2m"]
        self.run_generator(4, ["--seed", self.settings.seed, *load_options])

    def measure(self, scenario: Scenario, seed: int) -> Metrics:
        settings = self.settings
        options: list[object] = ["--seed", seed, "--skip-load", "--warmup", f"{self.warmup_seconds}s"]
        reader_cpus = settings.cpus.readers
        if scenario.pipeline_depth > 0:
            options += ["--pipeline", scenario.pipeline_depth, "--duration", f"{settings.throughput_seconds}s"]
            if scenario.pipeline_depth > 1 and settings.samples_checks:
                options += ["--check-stride", 2 * scenario.core_count]
        else:
            options += ["--spin", "1ms", "--duration", f"{settings.latency_seconds}s"]
            reader_cpus = reader_cpus[:LATENCY_READER_COUNT]
        return self.run_generator(scenario.core_count, [*options, "--reader-cpus", format_cpus(reader_cpus)])

    def run_generator(self, core_count: int, options: Sequence[object]) -> Metrics:
        settings = self.settings
        command = [
            *(PROGRAM_DIRECTORY / "fstore", "bench", "--json", "--no-progress", "--skip-verification"),
            *("--primary", self.primary.address, "--followers", self.replicas[core_count].address),
            *("--scan-percent", 0, "--mget-percent", 0, "--maxstale-percent", 0, "--roaming-sessions", 0),
            *("--schema-change-rate", settings.schema_change_rate, *settings.list_workload_options()),
            *self.list_target_options(core_count),
            *options,
        ]
        report_path = self.directory / "report.json"
        with report_path.open("w") as output:
            generator = self.start_process("generator", command, settings.cpus.checkers, stdout=output)
        samples = [sample_cpus()]
        while generator.popen.poll() is None:
            time.sleep(SAMPLE_INTERVAL_S)
            samples.append(sample_cpus())
            self.pin_workers(core_count)
        if generator.popen.returncode != 0:
            raise generator.create_error(f"exited with {generator.popen.returncode}: {report_path.read_text()[-400:]}")
        end_time = time.monotonic()
        self.wait_for_replicas()

        report = json.loads(report_path.read_text())
        metrics = {name: report[name] for name in ("reads", "writes", "schema_changes", "send_delay", "checker_stalls")}
        metrics["replica_catch_up_seconds"] = round(time.monotonic() - end_time, 2)
        metrics["replica_info"] = report["nodes"][1]["info"]
        start_time_s = report["measurement_start_boot_ms"] / 1000
        samples = [sample for sample in samples if 0 <= sample.boot_time_s - start_time_s <= report["seconds"]]
        if len(samples) >= 2:
            cpu_groups = {
                "replica": settings.cpus.replicas[core_count],
                "primary": settings.cpus.primary,
                "readers": settings.cpus.readers,
                "checkers": settings.cpus.checkers,
            }
            metrics["busy_percent"] = {
                name: compute_busy_percent(samples[0], samples[-1], cpus) for name, cpus in cpu_groups.items()
            }
        return metrics


def parse_binary(text: str) -> tuple[str, Path]:
    name, _, path = text.partition("=")
    if not re.fullmatch(r"[\w-]+", name) or not Path(path).is_file():
        raise argparse.ArgumentTypeError(f"expected NAME=PATH of an existing file, got {text!r}")
    return name, Path(path).resolve()


def run_command(*arguments: object, **options: Any) -> str:
    command = list(map(str, arguments))
    return str(subprocess.run(command, check=True, capture_output=True, text=True, **options).stdout).strip()
