"""How the systems that fstore is compared with are loaded, started and tuned. See docs/benchmarking.md."""

import json
import os
import re
import shutil
import signal
import time
from collections.abc import Callable, Sequence
from contextlib import closing, suppress
from http.client import HTTPConnection
from pathlib import Path
from typing import Any, ClassVar

from bench.machine import MeasurementError, Server, pin_threads, run_command
from bench.programs import find_postgresql_program, find_program
from bench.settings import Options, Settings
from bench.systems import System
from harness.client import Client
from harness.cluster import format_options
from harness.ports import LOOPBACK, format_address


def fetch_info(server: Server) -> dict[str, str]:
    with Client(server.port) as client:
        return dict(re.findall(r"^(\w+):(.*)\r$", client.call("INFO").decode(), re.MULTILINE))


class Kvrocks(System):
    """One node takes the reads and the writes, since a replica would apply the same writes to its own RocksDB."""

    server: Server
    has_shop_reads = False
    has_buffered_reads = True  # Kvrocks 2.14 does not expose RocksDB's use_direct_reads.
    stop_signal = signal.SIGTERM  # It then flushes its memtables.

    def _get_server_options(self) -> Options:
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
            "rocksdb.write_options.disable_wal": "no" if self.settings.durable_peers else "yes",
            "slowlog-log-slower-than": -1,
        }
        return options | dict(self.settings.kvrocks_option)

    def _start_server(self, cpus: Sequence[int]) -> None:
        port = self.cluster.reserve_ports()
        options: Options = {"bind": LOOPBACK, "port": port, "dir": self.files_directory, "log-dir": "stdout"}
        arguments = [find_program("kvrocks"), *format_options(options | self._get_server_options())]
        self.server = Server(self.start_process("server", arguments, cpus), port)
        self.server.process.wait_until(lambda: fetch_info(self.server))

    def load_data(self) -> None:
        self._start_server(self.settings.cpus.all_cpus)
        self.run_loader(self.get_target_options())
        # After a full compaction, a get reads at most one block.
        with Client(self.server.port) as client:
            if (reply := client.call("COMPACT")) != "OK":
                raise MeasurementError(f"Kvrocks answered COMPACT with {reply!r}")
        time.sleep(1)
        self.server.process.wait_until(lambda: fetch_info(self.server)["is_compacting"] == "no")

    def start_servers(self) -> None:
        cpus = self.settings.cpus
        self._start_server(cpus.primary if self.settings.primary_cpus else cpus.followers[0])
        self.followers = [self.server]

    def get_target_options(self) -> Options:
        return {"peer": "kvrocks", "primary": self.server.address, "followers": self.server.address}


class ReplicatedPeer(System):
    """A primary and its replicas, with all rows in memory. The load fills the replicas' caches."""

    primary: Server
    followers: list[Server]
    has_shop_reads = False

    def load_data(self) -> None:
        """Nothing outlasts the servers, so start_servers() loads the rows."""

    def get_target_options(self) -> Options:
        return {"peer": self.name, "primary": self.primary.address, "followers": self.get_follower_addresses()}


class Valkey(ReplicatedPeer):
    def _start_server(self, role: str, options: Sequence[object], cpus: Sequence[int]) -> Server:
        port = self.cluster.reserve_ports()
        arguments = [
            *(find_program("valkey-server"), "--bind", LOOPBACK, "--port", port, "--dbfilename", f"{role}.rdb"),
            *("--save", "", "--repl-diskless-sync-delay", 0, "--appenddirname", role, "--appendfsync", "always"),
            *("--appendonly", "yes" if self.settings.durable_peers else "no"),
            *("--client-output-buffer-limit", "replica 0 0 0", *options),
        ]
        return Server(self.start_process(role, arguments, cpus, cwd=self.files_directory), port).wait_for_listener()

    def start_servers(self) -> None:
        self.primary = self._start_server("primary", [], self.settings.cpus.primary)
        source = ["--replicaof", LOOPBACK, self.cluster.start_delay_proxy(self.primary.port)]
        self.followers = [
            self._start_server(f"replica-{index}", [*source, "--io-threads", len(cpus)], cpus)
            for index, cpus in enumerate(self.settings.cpus.followers)
        ]
        self._wait_for_replicas()
        self.run_loader(self.get_target_options())
        self._wait_for_replicas()

    def _wait_for_replicas(self) -> None:
        offset = int(fetch_info(self.primary)["master_repl_offset"])

        def has_all_writes(info: dict[str, str]) -> bool:
            return info["master_link_status"] == "up" and int(info["slave_repl_offset"]) >= offset

        self.primary.process.wait_until(lambda: all(map(has_all_writes, map(fetch_info, self.followers))))

    def pin_workers(self) -> None:
        for replica, cpus in zip(self.followers, self.settings.cpus.followers, strict=True):
            names = Path(f"/proc/{replica.popen.pid}/task").glob("*/comm")
            io_thread_ids = sorted(int(name.parent.name) for name in names if name.read_text().startswith("io_thd"))
            pin_threads([replica.popen.pid, *io_thread_ids], cpus)


class Postgresql(ReplicatedPeer):
    stop_signal = signal.SIGQUIT  # The postmaster then ends its children.
    SESSIONS_PER_CORE = 2
    # As with three log nodes, a commit is on two disks.
    DURABLE_SETTINGS: ClassVar = {
        "fsync": "on",
        "full_page_writes": "on",
        "synchronous_commit": "on",
        "synchronous_standby_names": "'ANY 1 (*)'",
    }

    @staticmethod
    def _get_user_options() -> dict[str, Any]:
        """PostgreSQL refuses to run as root."""
        return {"user": "nobody", "group": "nogroup", "extra_groups": []} if os.geteuid() == 0 else {}

    def _run_tool(self, name: str, *arguments: object) -> str:
        tool = find_postgresql_program(name)
        return run_command(tool, "-U", "postgres", *arguments, cwd=self.files_directory, **self._get_user_options())

    def _run_query(self, server: Server, query: str) -> str:
        return self._run_tool("psql", "-XAt", "-h", LOOPBACK, "-p", server.port, "-c", query)

    def _start_server(self, role: str, cpus: Sequence[int]) -> Server:
        port = self.cluster.reserve_ports()
        arguments = [find_postgresql_program("postgres"), "-D", role, "-p", port]
        server = Server(
            self.start_process(role, arguments, cpus, cwd=self.files_directory, **self._get_user_options()), port
        )
        server.process.wait_until(lambda: self._run_query(server, "SELECT 1"))
        return server

    def start_servers(self) -> None:
        shutil.rmtree(self.files_directory)
        self.files_directory.mkdir()
        if user := self._get_user_options().get("user"):
            shutil.chown(self.files_directory, user)
        self._run_tool("initdb", "-D", "primary", "--auth=trust", "--locale=C", "--no-sync")
        with (self.files_directory / "primary/postgresql.conf").open("a") as configuration:
            configuration.write(Path(__file__).with_name("postgresql.conf").read_text())
            configuration.write(f"shared_buffers = {self.settings.data_mib * 3 // 2 + 1024}MB\n")
            if self.settings.durable_peers:
                configuration.writelines(f"{name} = {value}\n" for name, value in self.DURABLE_SETTINGS.items())
        self.primary = self._start_server("primary", self.settings.cpus.primary)
        source_port = self.cluster.start_delay_proxy(self.primary.port)
        self.followers = []
        for index, cpus in enumerate(self.settings.cpus.followers):
            source = ["-h", LOOPBACK, "-p", source_port, "--checkpoint=fast", "--create-slot", f"--slot=s{index}"]
            self._run_tool("pg_basebackup", *source, "-D", f"replica-{index}", "--write-recovery-conf", "--no-sync")
            self.followers.append(self._start_server(f"replica-{index}", cpus))
        self.run_loader(self.get_target_options())
        position = self._run_query(self.primary, "SELECT pg_current_wal_flush_lsn()")
        query = f"SELECT count(*) FROM pg_stat_replication WHERE replay_lsn >= '{position}'"
        self.primary.process.wait_until(lambda: int(self._run_query(self.primary, query)) == len(self.followers))

    def get_target_options(self) -> Options:
        # The read timeout exceeds the queueing delay of an overloaded open loop.
        session_count = self.SESSIONS_PER_CORE * len(self.settings.cpus.followers[0])
        return super().get_target_options() | {"sessions": session_count, "read-timeout": "30s"}

    def pin_workers(self) -> None:
        for replica, cpus in zip(self.followers, self.settings.cpus.followers, strict=True):
            postmaster_id, backend_ids = replica.popen.pid, []
            for process_id in Path(f"/proc/{postmaster_id}/task/{postmaster_id}/children").read_text().split():
                with suppress(FileNotFoundError, ProcessLookupError):
                    if LOOPBACK in Path(f"/proc/{process_id}/cmdline").read_text():  # It has the client's address.
                        backend_ids.append(int(process_id))
            pin_threads(sorted(backend_ids), cpus)


class Etcd(ReplicatedPeer):
    """Three members with their defaults, which sync each commit. Clients use the JSON gateway of the leader."""

    MEMBER_COUNT = 3

    def _is_leader(self, member: Server) -> bool:
        with closing(HTTPConnection(LOOPBACK, member.port)) as connection:
            connection.request("POST", "/v3/maintenance/status", "{}")
            status = json.load(connection.getresponse())
        return "leader" in status and status["leader"] == status["header"]["member_id"]

    def start_servers(self) -> None:
        shutil.rmtree(self.files_directory)
        self.files_directory.mkdir()
        peer_ports = [self.cluster.reserve_ports() for _ in range(self.MEMBER_COUNT)]
        urls = [f"http://{format_address(self.cluster.start_delay_proxy(port))}" for port in peer_ports]
        cpus, members = self.settings.cpus, []
        for index, (peer_port, url) in enumerate(zip(peer_ports, urls, strict=True)):
            port = self.cluster.reserve_ports()
            options: Options = {
                "name": index,
                "listen-client-urls": f"http://{format_address(port)}",
                "advertise-client-urls": f"http://{format_address(port)}",
                "listen-peer-urls": f"http://{format_address(peer_port)}",
                "initial-advertise-peer-urls": url,
                "initial-cluster": ",".join(f"{name}={member_url}" for name, member_url in enumerate(urls)),
                "quota-backend-bytes": 8 << 30,
            }
            arguments = [find_program("etcd"), *format_options(options)]
            member_cpus = sorted({*cpus.others, *cpus.primary}.union(*cpus.followers))
            members.append(Server(self.start_process("member", arguments, member_cpus, cwd=self.files_directory), port))
        members[0].process.wait_until(lambda: any(list(map(self._is_leader, members))))
        *self.followers, self.primary = sorted(members, key=self._is_leader)
        self.run_loader(self.get_target_options())


PEERS: dict[str, Callable[[str, Settings], System]] = {
    "kvrocks": Kvrocks,
    "valkey": Valkey,
    "postgresql": Postgresql,
    "etcd": Etcd,
}
