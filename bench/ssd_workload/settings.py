"""What all systems of one invocation share."""

import os
from dataclasses import dataclass
from pathlib import Path

MIB = 1 << 20
P99_LIMIT_MS = 5
FOLLOWER_CPU_COUNT = 4
MAX_READER_CPU_COUNT = 8

# Option names without dashes. An empty value is a flag, and None omits the option.
Options = dict[str, object]


def format_options(options: Options) -> list[str]:
    return [word for name, value in options.items() for word in (f"--{name}", str(value)) if word and value is not None]


@dataclass(frozen=True)
class CpuLayout:
    server: list[int]  # The follower, Kvrocks or the null server.
    readers: list[int]  # The generator's reader threads. Empty if all processes share the CPUs.
    others: list[int]  # The primary, the page store and the rest of the generator.

    @property
    def all_cpus(self) -> list[int]:
        return sorted({*self.server, *self.readers, *self.others})


def divide_cpus() -> CpuLayout:
    """Divides the CPUs of this process's affinity mask."""
    cpus = sorted(os.sched_getaffinity(0))
    if len(cpus) < FOLLOWER_CPU_COUNT:
        return CpuLayout(cpus, [], cpus)
    server_count = min(FOLLOWER_CPU_COUNT, len(cpus) // 2)
    reader_count = min(MAX_READER_CPU_COUNT, (len(cpus) - server_count) // 2)
    other_count = len(cpus) - server_count - reader_count
    return CpuLayout(cpus[-server_count:], cpus[other_count:-server_count], cpus[:other_count])


@dataclass(frozen=True)
class Settings:
    generator: Path
    cpus: CpuLayout
    base_port: int
    value_format: str
    data_mib: int
    merchant_count: int
    memory_mib: int
    disk_mib: int
    thread_count: int  # 0 is the default.
    pins_threads: bool
    latency_profile: str
    warmup_seconds: int
    seconds: int
    data_directory: Path  # On the device under test.
    store_directory: Path
    log_directory: Path
    bench_options: Options
    primary_options: Options
    follower_options: Options
    follower_environment: Options
    kvrocks_options: Options
    null_options: Options
    aging_seconds: int = 0
