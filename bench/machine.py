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

from harness.cpus import format_cpus
from harness.ports import format_address, is_listening

MIN_DIVIDED_CPU_COUNT = 4
READER_CPU_COUNT = 8
WAIT_TIMEOUT_S = 600
POLL_INTERVAL_S = 0.05


class MeasurementError(Exception):
    """A system did not start, or returned a wrong answer."""


@dataclass(frozen=True)
class CpuLayout:
    followers: list[list[int]]
    proxy: list[int]
    readers: list[int]  # The generator's reader threads. Empty if all processes share the CPUs.
    others: list[int]  # The page store, the log nodes and the rest of the generator.
    primary: list[int]

    @property
    def all_cpus(self) -> list[int]:
        return sorted({*self.proxy, *self.readers, *self.others, *self.primary}.union(*self.followers))


def divide_cpus(
    follower_count: int, follower_cpu_count: int, proxy_cpu_count: int | None, primary_cpu_count: int
) -> CpuLayout:
    """Divides this process's CPUs. A `proxy_cpu_count` of None is a quarter of those that the followers leave."""
    cpus = sorted(os.sched_getaffinity(0))
    share = min(follower_cpu_count, len(cpus) // 2 // follower_count)
    free_count = len(cpus) - share * follower_count
    proxy_count = max(1, free_count // 4) if proxy_cpu_count is None else proxy_cpu_count
    if share == 0 or len(cpus) < MIN_DIVIDED_CPU_COUNT or free_count - proxy_count - primary_cpu_count < 2:
        return CpuLayout([cpus] * follower_count, cpus[:proxy_cpu_count], [], cpus, cpus)

    def take_cpus(count: int) -> list[int]:
        return sorted(cpus.pop() for _ in range(count))

    followers, proxy = [take_cpus(share) for _ in range(follower_count)], take_cpus(proxy_count)
    primary = take_cpus(primary_cpu_count)
    readers = take_cpus(min(max(READER_CPU_COUNT, 2 * follower_count), len(cpus) // 2))
    return CpuLayout(followers, proxy, readers, cpus, primary or cpus)


def get_boot_time_s() -> float:
    return time.clock_gettime(time.CLOCK_BOOTTIME)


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
    return CpuSample(get_boot_time_s(), idle_times_s, steal_times_s)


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


@dataclass(frozen=True)
class Server:
    process: Process
    port: int

    @property
    def address(self) -> str:
        return format_address(self.port)

    @property
    def popen(self) -> subprocess.Popen[str]:
        return self.process.popen

    def assert_running(self) -> None:
        if self.popen.poll() is not None:
            raise self.process.create_error(f"exited with {self.popen.returncode}")

    def wait_for_listener(self) -> "Server":
        self.process.wait_until(lambda: is_listening(self.port))
        return self


def run_command(*arguments: object, **options: Any) -> str:
    command = list(map(str, arguments))
    return str(subprocess.run(command, check=True, capture_output=True, text=True, **options).stdout).strip()
