"""The CPU time and device traffic of a process, as the kernel counts them."""

import os
import re
from collections import defaultdict
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

from bench.machine import CpuSample, compute_busy_percent, compute_steal_percent, sample_cpus
from bench.settings import MIB, Metrics


@dataclass(frozen=True)
class UsageSample:
    cpus: CpuSample
    cpu_seconds: float
    thread_seconds: dict[str, float]  # By thread name without its number.
    thread_wait_seconds: dict[str, float]  # Runnable, but without a CPU.
    read_bytes: int  # From the device. Hits in the kernel's cache do not count.
    written_bytes: int
    rss_bytes: int
    device_read_count: int  # Of all processes.


def sample_thread_seconds(process_id: int) -> tuple[dict[str, float], dict[str, float]]:
    """Returns the time that threads have run, and the time that they have waited for a CPU."""
    run_seconds: dict[str, float] = defaultdict(float)
    wait_seconds: dict[str, float] = defaultdict(float)
    for task in Path(f"/proc/{process_id}/task").iterdir():
        with suppress(FileNotFoundError, ProcessLookupError):
            name = re.sub(r"-?\d+$", "", (task / "comm").read_text().strip())
            run_ns, wait_ns = (task / "schedstat").read_text().split()[:2]
            run_seconds[name] += int(run_ns) / 1e9
            wait_seconds[name] += int(wait_ns) / 1e9
    return run_seconds, wait_seconds


def count_device_reads(directory: Path) -> int:
    """Returns 0 if the file system of `directory` has no single block device."""
    device = directory.stat().st_dev
    path = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat")
    return int(path.read_text().split()[0]) if path.exists() else 0


def sample_usage(process_id: int, directory: Path = Path()) -> UsageSample:
    user_ticks, system_ticks = Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()[11:13]
    counts = dict(line.split(": ") for line in Path(f"/proc/{process_id}/io").read_text().splitlines())
    return UsageSample(
        sample_cpus(),
        (int(user_ticks) + int(system_ticks)) / os.sysconf("SC_CLK_TCK"),
        *sample_thread_seconds(process_id),
        int(counts["read_bytes"]),
        int(counts["write_bytes"]),
        int(Path(f"/proc/{process_id}/statm").read_text().split()[1]) * os.sysconf("SC_PAGESIZE"),
        count_device_reads(directory),
    )


def compute_usage(first: UsageSample, last: UsageSample, cpus: Sequence[int]) -> Metrics:
    seconds = last.cpus.boot_time_s - first.cpus.boot_time_s

    def compute_rates(first_totals: dict[str, float], last_totals: dict[str, float]) -> dict[str, float]:
        return {name: (total - first_totals.get(name, 0)) / seconds for name, total in last_totals.items()}

    cores = compute_rates(first.thread_seconds, last.thread_seconds)
    waits = compute_rates(first.thread_wait_seconds, last.thread_wait_seconds)
    return {
        "cores": (last.cpu_seconds - first.cpu_seconds) / seconds,
        "thread_cores": {name: round(count, 2) for name, count in cores.items() if count >= 0.005},
        "waiting_threads": {name: round(count, 2) for name, count in waits.items() if count >= 0.005},
        "background_cores": sum(cores.values()) - cores["reader"] if "reader" in cores else None,
        # It includes interrupts, kernel threads and other processes.
        "busy_cpus": compute_busy_percent(first.cpus, last.cpus, cpus) * len(cpus) / 100,
        "steal_percent": compute_steal_percent(first.cpus, last.cpus, cpus),
        "device_reads_per_s": (last.device_read_count - first.device_read_count) / seconds,
        "rss_mib": last.rss_bytes / MIB,
        "device_read_mib_per_s": (last.read_bytes - first.read_bytes) / MIB / seconds,
        "device_written_mib_per_s": (last.written_bytes - first.written_bytes) / MIB / seconds,
    }
