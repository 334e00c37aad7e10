"""How each system is started and tuned. docs/benchmarking.md gives the reasons."""

import json
import os
import re
import shutil
import signal
import socket
import subprocess
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, suppress
from pathlib import Path
from typing import Any

from bench.cluster import MeasuredCluster
from harness.cluster import Node
from harness.cpus import use_cpus

from .machine import MeasurementError, Process, format_cpus, pin_threads
from .system import (
    HOST,
    PROGRAM_DIRECTORY,
    PROJECT_DIRECTORY,
    Metrics,
    NetworkSystem,
    Scenario,
    Server,
    Settings,
    System,
    run_command,
)

SCAN_CONNECTION_COUNT = 16


def find_program(peer: str, name: str) -> Path:
    path = PROJECT_DIRECTORY / f".tools/peer-{peer}/bin/{name}"
    if not path.exists():
        raise MeasurementError(f"{path} is missing; put micromamba or conda on PATH, or omit {peer} from --systems")
    return path


def fetch_info(server: Server | Node) -> dict[str, str]:
    with socket.create_connection((HOST, server.port)) as connection, connection.makefile("rb") as reply:
        connection.sendall(b"*1\r\n$4\r\nINFO\r\n")
        text = reply.read(int(reply.readline()[1:])).decode()
    return dict(re.findall(r"^(\w+):(.*)\r$", text, re.MULTILINE))


def send_commands(server: Server | Node, commands: Sequence[bytes]) -> Iterator[bytes]:
    """Sends inline commands, and yields the bytes of their replies."""
    with socket.create_connection((HOST, server.port)) as connection:
        connection.sendall(b"\r\n".join([*commands, b"QUIT", b""]))
        yield from iter(lambda: connection.recv(1 << 20), b"")


def scan_all_tables(server: Server | Node) -> None:
    """Fills the cache of a follower that fell behind during the load and restarted from a checkpoint."""
    names = re.findall(rb"bench:\S+", b"".join(send_commands(server, [b"TABLE.LIST LIMIT 100000"])))

    def scan_tables(first_index: int) -> int:
        commands = [b"ROW.SCAN %b LIMIT 100000" % name for name in names[first_index::SCAN_CONNECTION_COUNT]]
        return sum(map(len, send_commands(server, commands)))

    with ThreadPoolExecutor(SCAN_CONNECTION_COUNT) as pool:
        list(pool.map(scan_tables, range(SCAN_CONNECTION_COUNT)))


class NullServer(NetworkSystem):
    """`command` is the start of its arguments."""

    def __init__(self, name: str, settings: Settings, exit_stack: ExitStack, command: Sequence[object]) -> None:
        super().__init__(name, settings, exit_stack)
        self._command = command

    def _start_replica(self, cpus: Sequence[int]) -> Server:
        port = next(self.settings.ports)
        options = ["--threads", len(cpus), "--reader-cpus", format_cpus(cpus), "--listen", f"{HOST}:{port}"]
        return Server(
            self.start_process(f"replica-{len(cpus)}", [*self._command, *options], cpus), port
        ).wait_for_listener()

    def start_servers(self) -> None:
        self.replicas = {count: self._start_replica(cpus) for count, cpus in self.settings.cpus.replicas.items()}
        self.primary = self.replicas[4]  # It gets no writes.

    def list_target_options(self, core_count: int) -> list[object]:
        return ["--null-target"]


class Fstore(NetworkSystem):
    def __init__(self, name: str, settings: Settings, exit_stack: ExitStack, binary: Path) -> None:
        super().__init__(name, settings, exit_stack)
        self._cluster = exit_stack.enter_context(closing(MeasuredCluster(binary, self.directory, settings.ports)))
        self._cluster.default_node_options = {"memory_cache": f"{4 * settings.data_size_mib + 2048}MiB"}

    def start(self) -> None:
        super().start()
        for server in self.replicas.values():
            scan_all_tables(server)

    def _start_replica(self, cpus: Sequence[int]) -> Node:
        with use_cpus(cpus):
            return self._cluster.start_follower(threads=len(cpus), reader_cpus=format_cpus(cpus))

    def start_servers(self) -> None:
        with use_cpus(self.settings.cpus.primary):
            self._cluster.start_store("s3")
            self.primary = self._cluster.start_primary(threads=min(4, len(self.settings.cpus.primary)))
        self.replicas = {count: self._start_replica(cpus) for count, cpus in self.settings.cpus.replicas.items()}

    def list_target_options(self, core_count: int) -> list[object]:
        return ["--checker-threads", max(1, len(self.settings.cpus.checkers) - 2)]


class Valkey(NetworkSystem):
    primary: Server
    replicas: dict[int, Server]

    def _start_server(self, role: str, options: Sequence[object], cpus: Sequence[int]) -> Server:
        port = next(self.settings.ports)
        arguments = [
            *(find_program("valkey", "valkey-server"), "--bind", HOST, "--port", port, "--dbfilename", f"{role}.rdb"),
            *("--save", "", "--appendonly", "no", "--repl-diskless-sync-delay", 0),
            *("--client-output-buffer-limit", "replica 0 0 0", *options),
        ]
        return Server(self.start_process(role, arguments, cpus), port).wait_for_listener()

    def start_servers(self) -> None:
        self.primary = self._start_server("primary", [], self.settings.cpus.primary)
        self.replicas = {
            count: self._start_server(
                f"replica-{count}", ["--replicaof", HOST, self.primary.port, "--io-threads", count], cpus
            )
            for count, cpus in self.settings.cpus.replicas.items()
        }
        self.wait_for_replicas()

    def list_target_options(self, core_count: int) -> list[object]:
        return ["--peer", "valkey"]

    def wait_for_replicas(self) -> None:
        offset = int(fetch_info(self.primary)["master_repl_offset"])

        def has_all_writes(info: dict[str, str]) -> bool:
            return info["master_link_status"] == "up" and int(info["slave_repl_offset"]) >= offset

        self.primary.process.wait_until(lambda: all(map(has_all_writes, map(fetch_info, self.replicas.values()))))

    def pin_workers(self, core_count: int) -> None:
        main_thread_id = self.replicas[core_count].process.popen.pid
        names = Path(f"/proc/{main_thread_id}/task").glob("*/comm")
        io_thread_ids = sorted(int(name.parent.name) for name in names if name.read_text().startswith("io_thd"))
        pin_threads([main_thread_id, *io_thread_ids], self.settings.cpus.replicas[core_count])


class Postgresql(NetworkSystem):
    primary: Server
    replicas: dict[int, Server]
    stop_signal = signal.SIGQUIT  # The postmaster then ends its children.
    warmup_seconds = 5  # Each new backend fills its own catalog cache.
    SESSIONS_PER_CORE = 2

    @staticmethod
    def _get_user_options() -> dict[str, Any]:
        """PostgreSQL refuses to run as root."""
        return {"user": "nobody", "group": "nogroup", "extra_groups": []} if os.geteuid() == 0 else {}

    def _run_tool(self, name: str, *arguments: object) -> str:
        tool = find_program("postgresql", name)
        return run_command(tool, "-U", "postgres", *arguments, cwd=self.directory, **self._get_user_options())

    def _run_query(self, server: Server, query: str) -> str:
        return self._run_tool("psql", "-XAt", "-h", HOST, "-p", server.port, "-c", query)

    def _start_server(self, role: str, cpus: Sequence[int]) -> Server:
        port = next(self.settings.ports)
        arguments = [find_program("postgresql", "postgres"), "-D", role, "-p", port]
        server = Server(self.start_process(role, arguments, cpus, **self._get_user_options()), port)
        server.process.wait_until(lambda: self._run_query(server, "SELECT 1"))
        return server

    def start_servers(self) -> None:
        if user := self._get_user_options().get("user"):
            shutil.chown(self.directory, user)
        self._run_tool("initdb", "-D", "primary", "--auth=trust", "--locale=C", "--no-sync")
        with (self.directory / "primary/postgresql.conf").open("a") as configuration:
            configuration.write(Path(__file__).with_name("postgresql.conf").read_text())
            configuration.write(f"shared_buffers = {self.settings.data_size_mib * 3 // 2 + 1024}MB\n")
        self.primary = self._start_server("primary", self.settings.cpus.primary)
        self.replicas = {}
        for count, cpus in self.settings.cpus.replicas.items():
            role = f"replica-{count}"
            source = ["-h", HOST, "-p", self.primary.port, "--checkpoint=fast", "--create-slot", f"--slot=s{count}"]
            self._run_tool("pg_basebackup", *source, "-D", role, "--write-recovery-conf", "--no-sync")
            self.replicas[count] = self._start_server(role, cpus)

    def list_target_options(self, core_count: int) -> list[object]:
        # The read timeout exceeds the queueing delay of an overloaded open loop.
        return ["--peer", "postgresql", "--sessions", self.SESSIONS_PER_CORE * core_count, "--read-timeout", "30s"]

    def wait_for_replicas(self) -> None:
        position = self._run_query(self.primary, "SELECT pg_current_wal_flush_lsn()")
        query = f"SELECT count(*) FROM pg_stat_replication WHERE replay_lsn >= '{position}'"
        self.primary.process.wait_until(lambda: int(self._run_query(self.primary, query)) == len(self.replicas))

    def pin_workers(self, core_count: int) -> None:
        postmaster_id = self.replicas[core_count].process.popen.pid
        backend_ids = []
        for process_id in Path(f"/proc/{postmaster_id}/task/{postmaster_id}/children").read_text().split():
            with suppress(FileNotFoundError, ProcessLookupError):
                if HOST in Path(f"/proc/{process_id}/cmdline").read_text():  # The title has the client's address.
                    backend_ids.append(int(process_id))
        pin_threads(sorted(backend_ids), self.settings.cpus.replicas[core_count])


class Rocksdb(System):
    """Drives two rocksdb_peer processes through their standard input and output."""

    def _start_role(self, role: str, options: Sequence[object], cpus: Sequence[int]) -> Process:
        settings = self.settings
        arguments = [PROGRAM_DIRECTORY / "rocksdb_peer", "--data-dir", "database", "--seed", settings.seed]
        arguments += [*settings.list_workload_options(), *options]
        process = self.start_process(role, arguments, cpus, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        self._read_line(process)
        return process

    @staticmethod
    def _read_line(process: Process) -> str:
        line = process.popen.stdout.readline() if process.popen.stdout else ""
        if not line:
            raise process.create_error(f"exited with {process.popen.wait()}")
        return str(line)

    def start(self) -> None:
        cpus = self.settings.cpus.replicas[4]
        self._processes = [
            self._start_role("primary", [], self.settings.cpus.primary),
            self._start_role("secondary", ["--secondary-cpus", format_cpus(cpus)], cpus),
        ]

    def measure(self, scenario: Scenario, seed: int) -> Metrics | None:
        if scenario.pipeline_depth > 0:
            return None
        for process in self._processes:
            print(round(self.settings.latency_seconds * 1000), file=process.popen.stdin, flush=True)
        writes, metrics = (json.loads(self._read_line(process)) for process in self._processes)
        return {"writes": writes, **metrics}
