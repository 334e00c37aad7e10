"""The division of the CPUs, their utilization, and child processes that are confined to some of them."""

import os
import subprocess
import sys
import time
from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from harness.cpus import format_cpus as format_cpus

MIN_CPU_COUNT = 8
WAIT_TIMEOUT_S = 600
POLL_INTERVAL_S = 0.05


class MeasurementError(Exception):
    """A system did not start, or returned a wrong answer."""


@dataclass(frozen=True)
class CpuLayout:
    primary: list[int]  # Includes fstore's page store.
    replicas: dict[int, list[int]]  # By core count.
    readers: list[int]  # The generator's reader threads.
    checkers: list[int]  # The generator's writer, checker and statistics threads.


def divide_cpus() -> CpuLayout:
    """Divides the CPUs of this process's affinity mask."""
    cpus = sorted(os.sched_getaffinity(0))
    if len(cpus) < MIN_CPU_COUNT:
        raise MeasurementError(f"the comparison needs at least {MIN_CPU_COUNT} CPUs, but has {len(cpus)}")

    def take_cpus(count: int) -> list[int]:
        return [cpus.pop(0) for _ in range(count)]

    remaining_count = len(cpus) - 5
    primary = take_cpus(max(1, remaining_count * 2 // 9))
    replicas = {count: take_cpus(count) for count in (1, 4)}
    return CpuLayout(primary, replicas, readers=take_cpus(remaining_count * 4 // 9), checkers=cpus)


def print_progress(message: str) -> None:
    print(time.strftime("%T"), message, file=sys.stderr)


@dataclass(frozen=True)
class CpuSample:
    boot_time_s: float
    idle_times_s: dict[int, float]
    steal_times_s: dict[int, float]


def sample_cpus() -> CpuSample:
    rows = [line.split() for line in Path("/proc/stat").read_text().splitlines()[1:] if line.startswith("cpu")]
    idle_times_s = {int(row[0][3:]): (int(row[4]) + int(row[5])) / os.sysconf("SC_CLK_TCK") for row in rows}
    steal_times_s = {int(row[0][3:]): int(row[8]) / os.sysconf("SC_CLK_TCK") for row in rows}
    return CpuSample(time.clock_gettime(time.CLOCK_BOOTTIME), idle_times_s, steal_times_s)


def compute_busy_percent(first: CpuSample, last: CpuSample, cpus: Sequence[int]) -> float:
    idle_time_s = sum(last.idle_times_s[cpu] - first.idle_times_s[cpu] for cpu in cpus) / len(cpus)
    return max(0, round(100 * (1 - idle_time_s / (last.boot_time_s - first.boot_time_s))))


def compute_steal_percent(first: CpuSample, last: CpuSample, cpus: Sequence[int]) -> float:
    steal_time_s = sum(last.steal_times_s[cpu] - first.steal_times_s[cpu] for cpu in cpus) / len(cpus)
    return 100 * steal_time_s / (last.boot_time_s - first.boot_time_s)


def pin_threads(thread_ids: Iterable[int], cpus: Sequence[int]) -> None:
    """Gives each thread one CPU in turn, since the kernel may otherwise run several of them on the same one."""
    for index, thread_id in enumerate(thread_ids):
        with suppress(ProcessLookupError):
            os.sched_setaffinity(thread_id, {cpus[index % len(cpus)]})


class Process:
    """A child whose error output goes to `log_path`. `options` are passed to Popen."""

    def __init__(self, arguments: Sequence[object], cpus: Sequence[int], log_path: Path, **options: Any) -> None:
        self.log_path = log_path
        with log_path.open("w") as log:
            command = ["taskset", "-c", format_cpus(cpus), *map(str, arguments)]
            options.setdefault("stdout", log)
            self.popen = subprocess.Popen(command, stderr=log, text=True, **options)

    def create_error(self, cause: str) -> MeasurementError:
        return MeasurementError(f"{self.log_path.stem} {cause}; its log ends with:\n{self.log_path.read_text()[-800:]}")

    def wait_until(self, is_ready: Callable[[], object], poll_interval_s: float = POLL_INTERVAL_S) -> None:
        """Polls `is_ready`, for which an OSError or a failed command means "not yet"."""
        deadline = time.monotonic() + WAIT_TIMEOUT_S
        while time.monotonic() < deadline:
            if self.popen.poll() is not None:
                raise self.create_error(f"exited with {self.popen.returncode}")
            with suppress(OSError, subprocess.CalledProcessError):
                if is_ready():
                    return
            time.sleep(poll_interval_s)
        raise self.create_error(f"is not ready after {WAIT_TIMEOUT_S} s")

    def stop(self, signal_number: int) -> None:
        self.popen.send_signal(signal_number)
        self.popen.wait()
