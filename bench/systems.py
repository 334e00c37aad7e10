"""How fstore and the null server are loaded, started and tuned."""

import itertools
import json
import os
import shutil
import signal
import tempfile
from abc import ABC, abstractmethod
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, contextmanager
from pathlib import Path
from typing import Any

from bench.cluster import MeasuredCluster, supports_log_nodes, wait_for_checkpoint
from bench.haproxy import format_configuration
from bench.kernel_cache import evict_continually, evict_files
from bench.machine import MeasurementError, Process, Server, print_progress, run_command
from bench.programs import find_program
from bench.settings import MIB, Metrics, Options, Settings
from harness.cluster import Node, format_options
from harness.cpus import format_cpus, use_cpus
from harness.ports import format_address
from harness.process import build_environment
from harness.store import format_store_url

NULL_FILE_CHUNK_MIB = 64
MAX_NULL_FILE_MIB = 4096  # Its reads bypass the kernel's cache, so a larger file would change nothing.
MIN_PRIMARY_MEMORY_MIB = 1024
SCAN_CONNECTION_COUNT = 16
MAX_RESULT_COUNT = 100_000
# Garbage collection then reaches its steady state within a run.
SHORT_RETENTION_S = 10


class System(ABC):
    """Its processes run only within run_servers(), so that its background work cannot disturb another system."""

    cluster: MeasuredCluster
    followers: Sequence[Server | Node]  # They answer the measured reads.
    has_shop_reads = True
    has_buffered_reads = False
    stop_signal = signal.SIGKILL

    def __init__(self, name: str, settings: Settings) -> None:
        self.name = name
        self.settings = settings
        self.directory = settings.directory / name
        self.files_directory = self.directory / "files"  # What the followers read.
        self.path_parts: list[str] = []
        self.proxy: Server | Node | None = None
        self._log_numbers = itertools.count(1)
        self._exit_stack = ExitStack()

    @abstractmethod
    def load_data(self) -> None:
        """Writes the files that outlast the servers. The processes that it starts are stopped afterwards."""

    @abstractmethod
    def start_servers(self) -> None:
        """Sets `followers`, and returns once they hold all rows."""

    @abstractmethod
    def get_target_options(self) -> Options:
        """Returns the generator's options for this system."""

    def pin_workers(self) -> None:  # noqa: B027
        """With --pinned, it is called each second, for servers that cannot pin their own threads."""

    def prepare_stop(self) -> None:  # noqa: B027
        """Called after a measurement that has not failed."""

    def get_follower_addresses(self) -> str:
        return ",".join(follower.address for follower in self.followers)

    def delete_data(self) -> None:
        shutil.rmtree(self.directory, ignore_errors=True)

    def _open_cluster(self) -> ExitStack:
        directory, ports = self.create_log_path("cluster").with_suffix(""), itertools.count(self.settings.base_port)
        self.cluster = MeasuredCluster(self.settings.generator, directory, ports)
        self._exit_stack.enter_context(closing(self.cluster))
        return self._exit_stack

    @contextmanager
    def run_servers(self, path: str) -> Iterator[None]:
        self.path_parts, self.proxy = path.split("+"), None
        marker = self.directory / "loaded"
        if not marker.exists():
            print_progress(f"{self.name}: loading the rows")
            self.delete_data()
            self.files_directory.mkdir(parents=True)
            with self._open_cluster():
                self.load_data()
            marker.touch()
        with self._open_cluster():
            print_progress(f"{self.name}: starting")
            self.cluster.round_trip_us = self.settings.round_trip_us
            self.start_servers()
            evict_files(self.files_directory, waits_for_writeback=True)
            if self.has_buffered_reads:
                self._exit_stack.enter_context(evict_continually(self.files_directory))
            print_progress(f"{self.name}: measuring")
            yield
            self.prepare_stop()

    def create_log_path(self, role: str) -> Path:
        return self.settings.output_directory / f"{self.name}-{next(self._log_numbers):03}-{role}.log"

    def start_process(self, role: str, arguments: Sequence[object], cpus: Sequence[int], **options: Any) -> Process:
        process = Process(["setpriv", "--pdeathsig", "KILL", *arguments], cpus, self.create_log_path(role), **options)
        self._exit_stack.callback(process.stop, self.stop_signal)
        return process

    def start_generator(self, options: Options, cpus: Sequence[int], **process_options: Any) -> Process:
        settings = self.settings
        defaults = self.cluster.get_client_options() | {
            "merchants": settings.merchants,
            "data-size": f"{settings.data_mib}MiB",
            "value-format": settings.value_format,
            "merchant-tenants": True,
        }
        arguments = [settings.generator, "bench", *format_options(defaults | dict(settings.bench_option) | options)]
        return self.start_process("generator", arguments, cpus, env=build_environment(), **process_options)

    def run_to_completion(self, options: Options) -> None:
        generator = self.start_generator(options, self.settings.cpus.all_cpus)
        if generator.popen.wait() != 0:
            raise generator.create_error(f"exited with {generator.popen.returncode}")

    def run_loader(self, options: Options) -> None:
        self.run_to_completion(options | {"load-only": True, "write-timeout": "2m"})


class Fstore(System):
    """A page store, a primary, the followers, the log nodes and perhaps a proxy. The first follower gets the faults."""

    primary: Node
    followers: list[Node]

    def __init__(self, name: str, settings: Settings, binary: Path, log_node_count: int, latency_profile: str) -> None:
        super().__init__(name, settings)
        self.binary = binary
        self.log_nodes: list[Node] = []
        self._log_node_count = log_node_count if supports_log_nodes(binary) else 0
        self._latency_profile = latency_profile
        self.store_url = format_store_url(settings.base_port)
        self._store_directory = settings.store_directory / f"{name}.store"
        self._metrics_ports: list[int] = []
        self.router_metrics_address = ""

    def delete_data(self) -> None:
        super().delete_data()
        for directory in (self._store_directory, self.get_cache_directory(0)):
            shutil.rmtree(directory, ignore_errors=True)

    def _start_primary(self, latency_profile: str, store_cpus: Sequence[int], cpus: Sequence[int]) -> None:
        settings = self.settings
        if not settings.history:
            self.cluster.default_node_options |= {"retention": f"{SHORT_RETENTION_S}s", "snapshot-timeout": "5s"}
        # The harness sets this variable to 0. An empty value selects the default.
        self.cluster.node_environment = {"FSTORE_CREATE_HISTORY": "" if settings.history else "0"}
        memory_mib = max(settings.memory_mib, MIN_PRIMARY_MEMORY_MIB)
        options: Options = {"threads": 2, "memory-cache": f"{memory_mib}MiB"}
        with use_cpus(store_cpus):
            self.cluster.start_store(latency_profile, data_dir=self._store_directory)
        self.cluster.binary = self.binary
        with use_cpus(cpus):
            self.primary = self.cluster.spawn_node("primary", **options | dict(settings.primary_option))
        self.cluster.wait_for_info(self.primary, state="serving", role="primary")

    def load_data(self) -> None:
        cpus = self.settings.cpus.all_cpus
        self._start_primary("none", cpus, cpus)
        self.run_loader({"store": self.store_url, "load-threads": min(len(cpus), 16)})
        if seconds := self.settings.aging_seconds:
            print_progress(f"{self.name}: writing for {seconds} s")
            options: Options = {"store": self.store_url, "skip-load": True, "skip-verification": True, "read-rate": 0}
            self.run_to_completion(options | {"warmup": 0, "duration": f"{seconds}s"})
        wait_for_checkpoint(self.primary)
        evict_files(self._store_directory, waits_for_writeback=True)

    def get_cache_directory(self, index: int) -> Path:
        if index == 0 and getattr(self.settings, "separate_device", False):
            return self._store_directory.with_suffix(".cache")
        return self.files_directory / str(index)

    def spawn_follower(self, index: int, has_disk_cache: bool) -> Node:
        settings, cpus = self.settings, self.settings.cpus.followers[index]
        options: Options = {"memory-cache": f"{settings.memory_mib}MiB"}
        options["promotable"] = index < getattr(settings, "promotable_count", 0)
        if has_disk_cache:
            options |= {"cache-dir": self.get_cache_directory(index), "disk-cache": f"{settings.disk_mib}MiB"}
        if settings.pinned:
            options |= {"threads": len(cpus), "reader-cpus": format_cpus(cpus)}
        if self._metrics_ports:
            options["metrics-listen"] = format_address(self._metrics_ports[index])
        with use_cpus(cpus):
            use_proxies = index == 0 and getattr(settings, "has_link_proxies", False)
            return self.cluster.spawn_node("follower", use_proxies, **options | dict(settings.follower_option))

    def start_servers(self) -> None:
        settings, indexes = self.settings, range(self.settings.followers)
        if settings.users or "tls" in self.path_parts:
            user_count = int(dict(settings.bench_option).get("reader-users", 0))
            self.cluster.require_login("tls" in self.path_parts, user_count)
        self._start_primary(self._latency_profile, settings.cpus.others, settings.cpus.primary)
        self.log_nodes = [self.start_log_node() for _ in range(self._log_node_count)]
        if self.log_nodes:
            self.cluster.set_log_members(self.log_nodes)
        self._metrics_ports = [self.cluster.reserve_ports() for _ in indexes if "haproxy" in self.path_parts]
        self.followers = [self.spawn_follower(index, not settings.cached) for index in indexes]
        self.wait_until_filled()
        if "router" in self.path_parts:
            options: Options = {part: True for part in self.path_parts if part.startswith("no-")}
            self.router_metrics_address = options["metrics-listen"] = format_address(self.cluster.reserve_ports())
            with use_cpus(settings.cpus.proxy):
                self.proxy = self.cluster.start_router(**options | dict(settings.router_option))
        elif "haproxy" in self.path_parts:
            self.proxy = self._start_haproxy()

    def start_log_node(self) -> Node:
        parent = self.settings.log_node_directory or self.directory
        directory = Path(tempfile.mkdtemp(prefix="log-node-", dir=parent))
        self.cluster.add_cleanup(lambda: shutil.rmtree(directory, ignore_errors=True))
        with use_cpus(self.settings.cpus.others):
            return self.cluster.start_log_member(directory)

    def prepare_stop(self) -> None:
        """The disks of the log nodes do not outlast the servers."""
        if self.log_nodes:
            self.cluster.set_log_members([])

    def _start_haproxy(self) -> Server:
        path, cpus = self.cluster.directory / "haproxy.cfg", self.settings.cpus.proxy
        port = self.cluster.reserve_ports()
        servers = map("{0.address} port {1}".format, self.followers, self._metrics_ports)
        path.write_text(format_configuration(format_address(port), servers, len(cpus), "httpchk GET /readyz", 100))
        process = self.start_process("haproxy", [find_program("haproxy"), "-db", "-f", path], cpus)
        return Server(process, port).wait_for_listener()

    def wait_until_filled(self) -> None:
        for follower in self.followers:
            self.cluster.wait_for_info(follower, warm=1)
            if self.settings.cached:
                self._scan_all_tables(follower)
            else:
                self.cluster.wait_for_disk_cache(follower)

    def _scan_all_tables(self, follower: Node) -> None:
        def scan_tables(first_index: int) -> None:
            with self.cluster.connect(follower.port) as client:
                for name in client.read_latest("TABLE.LIST", "LIMIT", MAX_RESULT_COUNT)[
                    first_index::SCAN_CONNECTION_COUNT
                ]:
                    client.send("ROW.SCAN", name, "LIMIT", MAX_RESULT_COUNT)
                client.send("QUIT")
                while client.stream.read(MIB):
                    pass

        with ThreadPoolExecutor(SCAN_CONNECTION_COUNT) as pool:
            list(pool.map(scan_tables, range(SCAN_CONNECTION_COUNT)))

    def restart_node(self, node: Node) -> None:
        cpus = self.settings.cpus
        node_cpus = {self.primary: cpus.primary} | dict(zip(self.followers, cpus.followers, strict=True))
        with use_cpus(node_cpus.get(node, cpus.others)):
            node.restart()

    def detach_disk_cache(self, index: int) -> None:
        """Empties a stopped follower's cache. Its files are deleted later, since that would load the device."""
        directory = self.get_cache_directory(index)
        old_directory = directory.rename(directory.with_suffix(f".old-{next(self._log_numbers)}"))
        self.cluster.add_cleanup(lambda: shutil.rmtree(old_directory))

    def get_target_options(self) -> Options:
        options: Options = {"store": self.store_url, "primary": self.primary.address}
        if self.proxy:
            options["routers"] = self.proxy.address
        return options | {"followers": self.get_follower_addresses()}

    def inspect_store(self) -> Metrics:
        command = [self.binary, "inspect", "--json", "--store", self.store_url]
        return dict(json.loads(run_command(*command, env=build_environment())))


def require_fstore(system: System) -> Fstore:
    if not isinstance(system, Fstore):
        raise MeasurementError(f"this scenario needs fstore, not {system.name}")
    return system


class NullServer(System):
    """One for each follower. It shows the limit that the kernel, the device and the generator set."""

    def load_data(self) -> None:
        chunk = os.urandom(min(NULL_FILE_CHUNK_MIB, self.settings.data_mib) * MIB)
        with (self.files_directory / "blocks").open("wb") as file:
            for _ in range(min(self.settings.data_mib, MAX_NULL_FILE_MIB) * MIB // len(chunk)):
                file.write(chunk)

    def start_null_server(self, cpus: Sequence[int], options: Options) -> Server:
        port = self.cluster.reserve_ports()
        options = options | {"listen": format_address(port)} | dict(self.settings.null_option)
        arguments = [self.settings.generator, "bench", "null-server", *format_options(options)]
        return Server(self.start_process("server", arguments, cpus), port).wait_for_listener()

    def start_servers(self) -> None:
        settings, self.followers = self.settings, []
        for cpus in settings.cpus.followers:
            options: Options = {"threads": len(cpus), "reader-cpus": settings.pinned and format_cpus(cpus)}
            if not settings.cached:
                options |= {"file": self.files_directory / "blocks", "miss-percent": 50, "read-size": "4KiB"}
            self.followers.append(self.start_null_server(cpus, options))

    def get_target_options(self) -> Options:
        """The fixed replies to scans have decimal keys."""
        return {"null-target": True, "followers": self.get_follower_addresses(), "key-format": "decimal"}


class Roofline(NullServer):
    """A null server as far away as a log node. A commit needs at least a round trip to it and one fdatasync."""

    def load_data(self) -> None:
        """It reads no file."""

    def start_servers(self) -> None:
        server = self.start_null_server(self.settings.cpus.others, {"threads": 1})
        self.followers = [Server(server.process, self.cluster.start_delay_proxy(server.port))]
