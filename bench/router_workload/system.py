"""Several followers of the SSD workload on one machine, and the paths by which clients reach them."""

import os
import shutil
import signal
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from bench.cluster import wait_until_warm
from bench.haproxy import format_configuration
from bench.peers.machine import WAIT_TIMEOUT_S, Process
from bench.ssd_workload.settings import CpuLayout, Options, Settings
from bench.ssd_workload.systems import Fstore
from harness.client import Client
from harness.cluster import Node
from harness.cpus import use_cpus
from harness.ports import format_address, is_listening
from harness.waiting import wait_until

ROUTER_PATHS = ["router", "no-hedging", "no-ejection", "no-affinity", "no-hedging+no-ejection"]
PATHS = ["null", "direct", "haproxy", *ROUTER_PATHS]


@dataclass(frozen=True)
class FleetLayout(CpuLayout):
    followers: list[list[int]]
    proxy: list[int]

    @property
    def all_cpus(self) -> list[int]:
        return sorted({*super().all_cpus, *self.proxy})


def divide_fleet_cpus(follower_count: int, follower_cpu_count: int, proxy_cpu_count: int) -> FleetLayout:
    """The followers get at most half of the CPUs. Without enough CPUs, all processes share them."""
    cpus = sorted(os.sched_getaffinity(0))
    share = min(follower_cpu_count, len(cpus) // 2 // follower_count)
    server, rest = cpus[: share * follower_count], cpus[share * follower_count :]
    if share == 0 or len(rest) < 4:
        return FleetLayout(cpus, [], cpus, [cpus] * follower_count, cpus[: proxy_cpu_count or None])
    proxy_count, reader_count = len(rest) // 4, len(rest) * 3 // 8
    return FleetLayout(
        server=server,
        readers=rest[proxy_count : proxy_count + reader_count],
        others=rest[proxy_count + reader_count :],
        followers=[server[index * share : (index + 1) * share] for index in range(follower_count)],
        proxy=rest[:proxy_count][: proxy_cpu_count or None],
    )


@dataclass(frozen=True)
class ClientPath:
    name: str
    generator_options: Options
    proxy: Process | None = None


class Fleet(Fstore):
    """`server` is the first follower, which gets the faults and can be promoted."""

    def __init__(self, binary: Path, settings: Settings, layout: FleetLayout, haproxy: str, router_options: Options):
        super().__init__("fleet", binary, settings)
        self.layout = layout
        self.first_cache_directory = self.files_directory / "0"
        self.followers: list[Node] = []
        self._haproxy = haproxy
        self._router_options = router_options
        self._first_metrics_port = settings.base_port + 2 + len(layout.followers)
        self._proxy_port = self._first_metrics_port + len(layout.followers)

    @property
    def primary(self) -> Node:
        return self._primary

    def start_follower(self) -> None:
        self.followers = []
        for index, cpus in enumerate(self.layout.followers):
            options: dict[str, Any] = self.get_server_options() | {
                "cache-dir": self.files_directory / str(index) if index else self.first_cache_directory,
                "metrics-listen": format_address(self._first_metrics_port + index),
                "drain-period": "1s",
                "promotable": index == 0,
            }
            with use_cpus(cpus):
                self.followers.append(self.cluster.spawn_node("follower", **options))
        self.server = self.followers[0]

    def start_servers(self) -> None:
        super().start_servers()
        self.wait_until_filled()

    def wait_until_filled(self) -> None:
        for follower in self.followers:
            wait_until_warm(follower)
        wait_until(
            lambda: all(float(follower.get_info()["fill_percent"]) >= 99 for follower in self.followers),
            "every disk has its share",
            WAIT_TIMEOUT_S,
        )
        shutil.rmtree(self.first_cache_directory.with_suffix(".old"), ignore_errors=True)

    def restart_node(self, node: Node) -> None:
        is_follower = node in self.followers
        with use_cpus(self.layout.followers[self.followers.index(node)] if is_follower else self.layout.others):
            node.restart()

    def get_target_options(self) -> Options:
        return super().get_target_options() | {"followers": ",".join(node.address for node in self.followers)}

    def get_router_info(self) -> dict[str, Any]:
        with Client(self._proxy_port) as client:
            return client.get_info()

    @contextmanager
    def open_path(self, name: str) -> Iterator[ClientPath]:
        if name == "direct":
            yield ClientPath(name, {})
            return
        start_proxy = {"null": self._start_null_server, "haproxy": self._start_haproxy}.get(name)
        proxy = start_proxy() if start_proxy else self._start_router(name)
        options: Options = {"routers": format_address(self._proxy_port)}
        try:
            proxy.wait_until(lambda: is_listening(self._proxy_port))
            yield ClientPath(name, options | ({"null-target": ""} if name == "null" else {}), proxy)
        finally:
            proxy.stop(signal.SIGKILL)

    def _start_null_server(self) -> Process:
        """It shows the stalls of the machine and the generator."""
        command, cpus = [self.binary, "bench", "null-server"], self.layout.proxy
        return self.start_listener("null", command, {"threads": len(cpus)}, self._proxy_port, cpus).process

    def _start_haproxy(self) -> Process:
        path = self.create_log_path("haproxy").with_suffix(".cfg")
        servers = [
            f"{node.address} port {self._first_metrics_port + index}" for index, node in enumerate(self.followers)
        ]
        address, thread_count = format_address(self._proxy_port), len(self.layout.proxy)
        path.write_text(format_configuration(address, servers, thread_count, "httpchk GET /readyz", 100))
        return self.start_process("haproxy", [self._haproxy, "-db", "-f", path], self.layout.proxy)

    def _start_router(self, name: str) -> Process:
        options: Options = {"nodes": ",".join(node.address for node in (self.primary, self.server))}
        options |= {} if name == "router" else dict.fromkeys(name.split("+"), "")
        options |= self._router_options
        router = self.start_listener(name, [self.binary, "router"], options, self._proxy_port, self.layout.proxy)
        router.process.wait_until(lambda: self.get_router_info()["healthy_nodes"] > len(self.followers))
        return router.process
