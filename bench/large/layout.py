"""Which machine has which role, and the options of the fleet scenario that follow from it."""

import argparse
from dataclasses import dataclass, fields
from itertools import accumulate
from pathlib import Path

from bench.settings import Options
from harness.ports import LOOPBACK
from harness.store import BUCKET, PREFIX

MASTER_MACHINE, PRIMARY_MACHINE = 0, 1
PORTS_PER_MACHINE = 4


@dataclass(frozen=True)
class Sizes:
    """journal/large-database.md derives them."""

    data_mib: int = 3_815_000
    merchants: int = 2000
    storage_machines: int = 110
    followers: int = 8
    log_nodes: int = 3
    cache_nodes: int = 110
    disk_mib: int = 20_000  # Of each storage machine, follower and cache node.
    volume_mib: int = 1000
    memory_mib: int = 20_480  # Of each follower, the primary and the standby.
    read_rate: int = 40_000
    write_rate: int = 10_000


class Layout:
    """The machines that the import needs come first, so that the others can be started after it."""

    def __init__(self, arguments: argparse.Namespace) -> None:
        self.arguments = arguments
        self.index: int = arguments.machine
        self.sizes = sizes = Sizes(**{field.name: getattr(arguments, field.name) for field in fields(Sizes)})
        counts = {"master": 1, "primary": 1, "storage": sizes.storage_machines, "follower": sizes.followers}
        counts |= {"client": sizes.followers, "standby": 1, "log": sizes.log_nodes, "cache": sizes.cache_nodes}
        ends = zip(counts, accumulate(counts.values()), strict=True)
        self.machines = {role: range(end - counts[role], end) for role, end in ends}
        self.machine_count = sum(counts.values())
        self.fleet_machines = [index for index in range(self.machine_count) if index not in self.machines["storage"]]
        self.directory: Path = arguments.directory / f"machine-{self.index}"
        self.output_directory: Path = arguments.output_directory

    def get_host(self, machine: int) -> str:
        return str(self.arguments.host_pattern.format(self.arguments.first_host_number + machine))

    def get_port(self, machine: int, offset: int) -> int:
        """All ports differ, so that the machines can also be processes on one host. Those of the fleet come last."""
        return int(self.arguments.base_port + PORTS_PER_MACHINE * (machine + 1) + offset)

    @property
    def store_url(self) -> str:
        """Every machine has a gateway of its own."""
        return f"http://{LOOPBACK}:{self.get_port(self.index, 0)}/{BUCKET}/{PREFIX}"

    @property
    def fleet_base_port(self) -> int:
        return self.get_port(self.machine_count, 0)

    def get_dataset_options(self) -> Options:
        options: Options = {"merchants": self.sizes.merchants, "data-size": f"{self.sizes.data_mib}MiB"}
        return options | {"value-format": "json", "merchant-tenants": True}
