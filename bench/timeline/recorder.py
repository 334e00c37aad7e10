"""Records what the CPUs, the disks and the network of one machine do, from the kernel's counters."""

import json
import os
import shutil
import socket
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

from bench.settings import Metrics

INTERVAL_S = 2
TICK_S = 1 / os.sysconf("SC_CLK_TCK")
SECTOR_BYTES = 512
# The columns of /proc/stat that belong to each state.
CPU_STATES = {"user": (0, 1), "kernel": (2, 5, 6), "idle": (3,), "iowait": (4,), "steal": (7,)}
# These are told apart by their subcommand.
PROGRAMS_WITH_COMMANDS = {"fstore", "weed"}


def read_cpu_ticks() -> Counter[str]:
    ticks = list(map(int, Path("/proc/stat").read_text().split("\n", 1)[0].split()[1:]))
    return Counter({state: sum(ticks[column] for column in columns) for state, columns in CPU_STATES.items()})


def read_device_counters() -> Counter[str]:
    counters: Counter[str] = Counter()
    for path in Path("/sys/block").glob("*/device"):  # Virtual devices, such as loop devices, have none.
        fields = list(map(int, path.with_name("stat").read_text().split()))
        counters.update(reads=fields[0], read_bytes=fields[2] * SECTOR_BYTES, written_bytes=fields[6] * SECTOR_BYTES)
        counters.update(busy_ms=fields[9])
    return counters


def read_network_counters() -> Counter[tuple[str, str]]:
    """By interface and counter."""
    counters: Counter[tuple[str, str]] = Counter()
    for name, *fields in (
        line.replace(":", " ").split() for line in Path("/proc/net/dev").read_text().splitlines()[2:]
    ):
        if name != "lo":
            counters[name, "received_bytes"], counters[name, "sent_bytes"] = int(fields[0]), int(fields[8])
            counters[name, "packets"] = int(fields[1]) + int(fields[9])
    return counters


def read_process_ticks() -> Counter[tuple[str, str]]:
    """By process id and program."""
    ticks: Counter[tuple[str, str]] = Counter()
    for path in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            name, _, fields = (path / "stat").read_text().partition("(")[2].rpartition(")")
            if name in PROGRAMS_WITH_COMMANDS:
                words = (path / "cmdline").read_text().split("\0")[1:]
                name += " " + next((word for word in words if not word.startswith("-")), "")
            # The name of a kernel worker ends in its current task, and so changes.
            ticks[path.name, name.partition("/")[0]] = sum(map(int, fields.split()[11:13]))
    return ticks


def describe_network(increases: Counter[tuple[str, str]]) -> Metrics:
    """A tunnel and the interface below it count the same traffic, so this takes the busiest interface."""
    names = {name for _, name in increases}
    return {name: max(count for (_, other), count in increases.items() if other == name) for name in names}


def record_activity(output_directory: Path, data_directory: Path) -> None:
    """Appends the increases of each interval to a file, until it is interrupted."""
    host = socket.gethostname()
    previous = time.time(), read_cpu_ticks(), read_device_counters(), read_network_counters(), read_process_ticks()
    while True:
        time.sleep(INTERVAL_S - time.time() % INTERVAL_S)
        current = time.time(), read_cpu_ticks(), read_device_counters(), read_network_counters(), read_process_ticks()
        programs: Counter[str] = Counter()
        for (_, name), tick_count in (current[4] - previous[4]).items():
            programs[name] += tick_count
        record = {
            "host": host,
            "start": round(previous[0], 2),
            "end": round(current[0], 2),
            "cpu_s": {state: round(count * TICK_S, 2) for state, count in (current[1] - previous[1]).items()},
            "program_s": {name: round(count * TICK_S, 2) for name, count in programs.items()},
            "device": current[2] - previous[2],
            "network": describe_network(current[3] - previous[3]),
            "used_disk_bytes": shutil.disk_usage(data_directory).used,
        }
        with (output_directory / f"activity-{host}.jsonl").open("a") as file:
            print(json.dumps(record, separators=(",", ":")), file=file)
        previous = current
