"""How each system is loaded, started and tuned. docs/benchmarking.md gives the reasons."""

import itertools
import json
import os
import shutil
import signal
import time
from abc import ABC, abstractmethod
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, closing, contextmanager
from pathlib import Path
from typing import Any

from bench.cluster import SHORT_RETENTION, MeasuredCluster, check_ports_are_free, wait_for_checkpoint, wait_until_warm
from bench.peers.machine import WAIT_TIMEOUT_S, MeasurementError, Process, format_cpus, print_progress
from bench.peers.system import HOST, Metrics, Server, run_command
from bench.peers.systems import fetch_info, send_commands
from harness.cluster import Node
from harness.cpus import use_cpus
from harness.store import format_store_url
from harness.waiting import wait_until

from .kernel_cache import evict_continually, evict_files
from .settings import MIB, Options, Settings, format_options

NULL_FILE_CHUNK_MIB = 64
MAX_NULL_FILE_MIB = 4096  # Its reads bypass the kernel's cache, so a larger file would change nothing.
PORT_COUNT = 3


class System(ABC):
    """Its processes run only within run_servers(), so that its background work cannot disturb another system."""

    server: Server | Node  # The one that answers the measured reads.
    has_shop_reads = True
    has_buffered_reads = False
    stop_signal = signal.SIGKILL

    def __init__(self, name: str, binary: Path, settings: Settings) -> None:
        self.name = name
        self.binary = binary
        self.settings = settings
        self.directory = settings.data_directory / name
        self.files_directory = self.directory / "files"  # What `server` reads.
        self._process_count = 0
        self._exit_stack = ExitStack()

    @abstractmethod
    def load_data(self) -> None:
        """Writes the rows. The processes that it starts are stopped afterwards."""

    @abstractmethod
    def start_servers(self) -> None:
        """Sets `server`, and returns once its files hold all rows."""

    @abstractmethod
    def get_target_options(self) -> Options:
        """Returns the generator's options for this system."""

    @abstractmethod
    def get_server_options(self) -> Options:
        """Returns the tuning of `server`."""

    def delete_data(self) -> None:
        shutil.rmtree(self.directory, ignore_errors=True)

    @contextmanager
    def run_servers(self) -> Iterator[None]:
        check_ports_are_free(range(self.settings.base_port, self.settings.base_port + PORT_COUNT))
        marker = self.directory / "loaded"
        if not marker.exists():
            print_progress(f"{self.name}: loading {self.settings.data_mib} MiB of {self.settings.value_format} rows")
            self.delete_data()
            self.files_directory.mkdir(parents=True)
            with self._exit_stack:
                self.load_data()
            marker.touch()
        with self._exit_stack:
            print_progress(f"{self.name}: starting")
            self.start_servers()
            evict_files(self.files_directory, waits_for_writeback=True)
            if self.has_buffered_reads:
                self._exit_stack.enter_context(evict_continually(self.files_directory))
            yield

    def create_log_path(self, role: str) -> Path:
        self._process_count += 1
        return self.settings.log_directory / f"{self.name}-{self._process_count:03}-{role}.log"

    def start_process(self, role: str, arguments: Sequence[object], cpus: Sequence[int], **options: Any) -> Process:
        process = Process(["setpriv", "--pdeathsig", "KILL", *arguments], cpus, self.create_log_path(role), **options)
        self._exit_stack.callback(process.stop, self.stop_signal)
        return process

    def start_generator(self, options: Options, cpus: Sequence[int], **process_options: Any) -> Process:
        settings = self.settings
        dataset = {
            "merchants": settings.merchant_count,
            "data-size": f"{settings.data_mib}MiB",
            "value-format": settings.value_format,
            "merchant-tenants": "",
        }
        arguments = [settings.generator, "bench", *format_options(dataset | settings.bench_options | options)]
        return self.start_process("generator", arguments, cpus, **process_options)

    def run_to_completion(self, options: Options) -> None:
        generator = self.start_generator(options, self.settings.cpus.all_cpus)
        if generator.popen.wait() != 0:
            raise generator.create_error(f"exited with {generator.popen.returncode}")

    def run_loader(self, options: Options) -> None:
        self.run_to_completion(options | {"load-only": ""})

    def start_listener(
        self, role: str, command: Sequence[object], options: Options, port: int, cpus: Sequence[int], **others: Any
    ) -> Server:
        """Starts a subcommand of fstore, without waiting for it."""
        arguments = [*command, *format_options(options), "--listen", f"{HOST}:{port}"]
        return Server(self.start_process(role, arguments, cpus, **others), port)

    def get_thread_options(self) -> Options:
        settings = self.settings
        options: Options = {"threads": settings.thread_count} if settings.thread_count else {}
        if settings.pins_threads:
            options["reader-cpus"] = format_cpus(settings.cpus.server[: settings.thread_count or None])
        return options


class Fstore(System):
    server: Node

    def __init__(self, name: str, binary: Path, settings: Settings) -> None:
        super().__init__(name, binary, settings)
        self._store_directory = settings.store_directory / f"{name}.store"
        self._store_url = format_store_url(settings.base_port)

    def delete_data(self) -> None:
        super().delete_data()
        shutil.rmtree(self._store_directory, ignore_errors=True)

    def _start_primary(self, latency_profile: str, cpus: Sequence[int]) -> None:
        settings = self.settings
        directory = self.create_log_path("cluster").with_suffix("")
        self.cluster = MeasuredCluster(settings.generator, directory, itertools.count(settings.base_port))
        self._exit_stack.enter_context(closing(self.cluster))
        options: dict[str, Any] = {"threads": 2, "busy-poll": 0, "memory-cache": f"{max(settings.memory_mib, 1024)}MiB"}
        with use_cpus(cpus):
            self.cluster.start_store(latency_profile, data_dir=self._store_directory)
            self.cluster.binary = self.binary
            self._primary = self.cluster.start_primary(**options | SHORT_RETENTION | settings.primary_options)

    def load_data(self) -> None:
        cpus = self.settings.cpus.all_cpus
        self._start_primary("none", cpus)
        self.run_loader({"store": self._store_url, "load-threads": min(len(cpus), 16)})
        if self.settings.aging_seconds:
            self._age_data()
        wait_for_checkpoint(self._primary)
        evict_files(self._store_directory, waits_for_writeback=True)

    def _age_data(self) -> None:
        print_progress(f"{self.name}: writing for {self.settings.aging_seconds} s")
        options: Options = {"store": self._store_url, "skip-load": "", "skip-verification": "", "read-rate": 0}
        self.run_to_completion(options | {"warmup": 0, "duration": f"{self.settings.aging_seconds}s"})

    def get_server_options(self) -> Options:
        settings = self.settings
        options: Options = {
            "memory-cache": f"{settings.memory_mib}MiB",
            "cache-dir": self.files_directory,
            "disk-cache": f"{settings.disk_mib}MiB",
        }
        return options | self.get_thread_options() | SHORT_RETENTION | settings.follower_options

    def start_follower(self) -> None:
        settings = self.settings
        self.cluster.node_environment = {name: str(value) for name, value in settings.follower_environment.items()}
        options: dict[str, Any] = self.get_server_options()
        with use_cpus(settings.cpus.server):
            self.server = self.cluster.spawn_node("follower", **options)

    def start_servers(self) -> None:
        self._start_primary(self.settings.latency_profile, self.settings.cpus.others)
        self.start_follower()
        start_time = time.monotonic()
        wait_until_warm(self.server)
        self.wait_until_covered()
        print_progress(f"{self.name}: the follower's disk is filled after {time.monotonic() - start_time:.1f} s")

    def wait_until_covered(self) -> None:
        wait_until(self._is_covered, "the follower's disk holds the database", WAIT_TIMEOUT_S)

    def _is_covered(self) -> bool:
        return float(self.server.get_info()["cache_coverage_percent"]) >= 100

    def get_target_options(self) -> Options:
        return {"store": self._store_url, "primary": self._primary.address, "followers": self.server.address}

    def inspect_store(self) -> Metrics:
        return dict(json.loads(run_command(self.binary, "inspect", "--json", "--store", self._store_url)))


class Kvrocks(System):
    """One node takes the reads and the writes, since a replica would apply the same writes to its own RocksDB."""

    server: Server
    has_shop_reads = False
    has_buffered_reads = True  # Kvrocks 2.14 does not expose RocksDB's use_direct_reads.
    stop_signal = signal.SIGTERM  # It then flushes its memtables.

    def get_server_options(self) -> Options:
        is_json = self.settings.value_format == "json"
        options: Options = {
            "workers": 32,  # A read blocks its worker, so this is the device's queue depth.
            "rocksdb.block_cache_size": self.settings.memory_mib,
            "rocksdb.block_cache_type": "hcc",
            "rocksdb.block_size": 4096,
            "rocksdb.compression": "lz4" if is_json else "no",
            "rocksdb.cache_index_and_filter_blocks": "no",
            "rocksdb.partition_filters": "no",
            "rocksdb.max_open_files": -1,
            "rocksdb.write_options.disable_wal": "yes",
            "slowlog-log-slower-than": -1,
        }
        return options | self.settings.kvrocks_options

    def _start_server(self, cpus: Sequence[int]) -> None:
        port = self.settings.base_port + 2
        options: Options = {"bind": HOST, "port": port, "dir": self.files_directory, "log-dir": "stdout"}
        arguments = [self.binary, *format_options(options | self.get_server_options())]
        self.server = Server(self.start_process("server", arguments, cpus), port)
        self.server.process.wait_until(lambda: fetch_info(self.server))

    def load_data(self) -> None:
        self._start_server(self.settings.cpus.all_cpus)
        self.run_loader(self.get_target_options() | {"write-timeout": "2m"})
        # After a full compaction, a get reads at most one block.
        if not (reply := b"".join(send_commands(self.server, [b"COMPACT"]))).startswith(b"+OK"):
            raise MeasurementError(f"Kvrocks answered COMPACT with {reply!r}")
        time.sleep(1)
        self.server.process.wait_until(lambda: fetch_info(self.server)["is_compacting"] == "no")

    def start_servers(self) -> None:
        self._start_server(self.settings.cpus.server)

    def get_target_options(self) -> Options:
        return {"peer": "kvrocks", "primary": self.server.address, "followers": self.server.address}


class NullServer(System):
    def start_generator(self, options: Options, cpus: Sequence[int], **process_options: Any) -> Process:
        """The fixed replies to scans have decimal keys."""
        return super().start_generator(options | {"key-format": "decimal"}, cpus, **process_options)

    def load_data(self) -> None:
        chunk = os.urandom(min(NULL_FILE_CHUNK_MIB, self.settings.data_mib) * MIB)
        with (self.files_directory / "blocks").open("wb") as file:
            for _ in range(min(self.settings.data_mib, MAX_NULL_FILE_MIB) * MIB // len(chunk)):
                file.write(chunk)

    def get_server_options(self) -> Options:
        options: Options = {"file": self.files_directory / "blocks", "miss-percent": 50, "read-size": "4KiB"}
        options["threads"] = len(self.settings.cpus.server)
        return options | self.get_thread_options() | self.settings.null_options

    def start_servers(self) -> None:
        command, port = [self.binary, "bench", "null-server"], self.settings.base_port + 2
        self.server = self.start_listener("server", command, self.get_server_options(), port, self.settings.cpus.server)
        self.server.wait_for_listener()

    def get_target_options(self) -> Options:
        return {"null-target": "", "followers": self.server.address}
