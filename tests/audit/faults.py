"""Runs a cluster through a seeded schedule of faults, and returns what its clients recorded."""

import os
import shutil
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager, suppress
from pathlib import Path
from random import Random
from typing import Any, ClassVar

from audit.access import ADMINISTRATOR, create_access
from audit.checker import SNAPSHOT_TIMEOUT_S, WRITE_TIMEOUT_MARGIN_S, WRITE_TIMEOUT_S, History
from audit.clients import (
    FENCE,
    FENCE_TABLE,
    GROUPS,
    ClientProcesses,
    Environment,
    TaskFactory,
    create_transfers,
    make_dump,
)
from audit.history import Connection, Recorder, Request
from audit.requests import make_write
from audit.tools import Tools
from harness.cluster import Cluster, Node
from harness.proxy import Direction
from harness.store import format_store_url
from harness.waiting import wait_until
from harness.workload import Workload

RECOVERY_TIMEOUT_S = 30
LONG_ROUND_COUNT = 4
RETENTION_S = SNAPSHOT_TIMEOUT_S + 1
NODE_OPTIONS: dict[str, Any] = {
    "use_proxies": True,
    "failover_timeout": "1s",
    "retention": f"{RETENTION_S}s",
    "snapshot_timeout": f"{SNAPSHOT_TIMEOUT_S}s",
    "write_timeout": f"{WRITE_TIMEOUT_S}s",
    "page_fetch_timeout": "1s",
}
STORE_FAULT_RULES: list[dict[str, object]] = [
    {"fault": "status_503"},
    {"fault": "status_409", "methods": ["PUT"]},
    {"fault": "reset"},
    {"fault": "lose_reply"},
    {"fault": "lose_reply", "methods": ["PUT"], "hang": True},
    {"fault": "late_put", "delay_ms": 2000 * RETENTION_S},
    {"fault": "late_put", "delay_ms": 1000, "hang": True},
    {"fault": "stall", "delay_ms": 700},
    {"fault": "truncate_body"},
    {"fault": "corrupt_body"},
]


def log_event(text: str) -> None:
    """Prints the time both as the nodes log it and as the history records it."""
    print(time.strftime("%H:%M:%S", time.gmtime()), f"{time.monotonic():.3f}", text, flush=True)


def delete_directory(directory: Path) -> None:
    shutil.rmtree(directory)


def corrupt_directory(directory: Path) -> None:
    for path in filter(Path.is_file, directory.rglob("*")):
        with path.open("r+b", buffering=0) as file:
            for offset in range(5000, path.stat().st_size, 20_000):
                os.pwrite(file.fileno(), bytes(byte ^ 1 for byte in os.pread(file.fileno(), 1, offset)), offset)


def exchange_with_old_copy(directory: Path) -> None:
    old_copy, new_copy = directory.with_suffix(".old"), directory.with_suffix(".new")
    directory.rename(new_copy)
    if old_copy.exists():
        old_copy.rename(directory)
    new_copy.rename(old_copy)


class Audit:
    """Three promotable nodes and one that is not. All require a user, and with an odd seed TLS.

    Two have far less memory than data, two have a disk cache, and two serve all connections on one thread.
    """

    GROUPS = GROUPS
    EXTRA_USERS: ClassVar[dict[str, str]] = {}  # With their rights.

    def __init__(self, cluster: Cluster, seed: int) -> None:
        self._cluster = cluster
        self._seed = seed
        self._random = Random(seed)
        self._recorder = Recorder()
        self._history = History(self._recorder.operations)
        self.recovery_times_s: list[float] = []
        self._cache_directories: dict[Node, Path] = {}
        cluster.start_store("s3-express")
        rights = {user: rights for group in [*GROUPS, *self.GROUPS] for user, rights in group.get_rights().items()}
        rights |= self.EXTRA_USERS
        self._access, self._security_options = create_access(cluster.binary, cluster.directory, rights, seed % 2 == 1)
        self._nodes = self._start_nodes()
        self._client_options = self._access.get_client_options(ADMINISTRATOR)
        self._enable_log_nodes()
        tools = Tools(
            cluster.binary,
            format_store_url(cluster.store_port),
            self._client_options,
            cluster.directory,
            cluster.directory / "stop",
        )
        ports = [node.port for node in self._nodes]
        self._environment = Environment(seed, ports, self._access, tools, self.GROUPS)
        self._candidates = self._nodes[:3]

    def _enable_log_nodes(self) -> None:
        """Has an effect only once, and only with --log-nodes."""
        if self._cluster.uses_log_nodes and not self._cluster.log_nodes:
            names = self._security_options.keys() & {"users_file", "tls_cert", "tls_key"}
            options = {name: self._security_options[name] for name in names}
            self._cluster.enable_log_nodes(options, **self._client_options)

    def _start_nodes(self) -> list[Node]:
        """The first three are promotable."""
        return [
            self._start_node("primary", disk_cache="16MiB"),
            self._start_node("follower", promotable=True, memory_cache="1MiB", disk_cache="16MiB"),
            self._start_node("follower", promotable=True, threads=1),
            self._start_node("follower", memory_cache="1MiB", threads=1),
        ]

    def _list_faults(self, is_long: bool) -> list[Callable[[], None]]:
        faults: list[Callable[[], None]] = [
            self._kill_primary,
            self._kill_follower,
            self._kill_all_nodes,
            self._terminate_primary,
            self._pause_primary,
            self._pause_follower,
            self._promote_candidates,
            self._isolate_primary,
            self._isolate_follower,
            self._block_random_links,
            self._interrupt_store,
        ]
        if self._cluster.log_nodes:
            faults += [self._pause_log_nodes, self._kill_log_nodes, self._lose_zone, self._kill_all_machines]
        if is_long:
            faults += [self._fill_store, self._reject_primary_writes, self._overload_reads, self._overload_writes]
        return faults

    def _list_operators(self) -> list[TaskFactory]:
        """Further client processes."""
        return []

    def record_history(self, is_long: bool) -> History:
        """Each round injects every fault once, in random order, half of them on top of random store faults."""
        with self._access.connect_client(self._find_primary().port) as client:
            client.write("TABLE.CREATE", FENCE_TABLE)
        for group in self.GROUPS:
            with closing(self._connect_node(self._nodes[0], group.prefix)) as connection:
                assert connection.execute_request(group.create_requests("setup").make_setup()).is_committed
        workload = Workload(self._cluster, self._nodes, is_long=False, **self._client_options) if is_long else None
        if workload:
            workload.wait_for_progress()
        with closing(ClientProcesses(self._environment, self._cluster.directory, self._list_operators())) as clients:
            self._run_rounds(is_long)
            self._history.operations.extend(clients.collect_operations())
        if workload:
            workload.finish()
        self._dump_nodes()
        self._kill_all_nodes(delete_directory)
        self._wait_for_recovery()
        self._dump_nodes()
        code = create_transfers(self._recorder, self._environment, "verifier").verify_store()
        assert code == "OK", self._recorder.operations[-1].result
        return self._history

    def _run_rounds(self, is_long: bool) -> None:
        faults = self._list_faults(is_long)
        for _ in range(LONG_ROUND_COUNT if is_long else 1):
            for inject_fault in self._random.sample(faults, len(faults)):
                time.sleep(1 if is_long else 0.3)
                self._run_fault(inject_fault)

    def drop_all_tables(self) -> None:
        with self._access.connect_client(self._find_primary().port) as client:
            client.write("TABLE.DROP", *client.read_latest("TABLE.LIST", "LIMIT", 100_000))

    def wait_until_packs_are_collected(self) -> None:
        """Without tables no pack may remain, whatever killed imports and deposed primaries have uploaded."""
        with suppress(AssertionError):
            wait_until(lambda: not self._cluster.store.list_objects("packs/"), "the store has no packs")
        packs = self._cluster.store.list_objects("packs/")
        assert not packs, f"packs have leaked: {packs}"

    def _get_info(self, node: Node) -> dict[str, Any]:
        node.assert_running()
        with self._access.connect_client(node.port) as client:
            return client.get_info()

    def _spawn_node(self, command: str, **options: Any) -> Node:
        if "disk_cache" in options:
            options.setdefault("cache_dir", self._cluster.directory / f"cache-{len(self._cluster.nodes)}")
        all_options: dict[str, Any] = NODE_OPTIONS | self._security_options | options
        node = self._cluster.spawn_node(command, **all_options)
        if "cache_dir" in options:
            self._cache_directories[node] = options["cache_dir"]
        return node

    def _start_node(self, command: str, **options: Any) -> Node:
        node = self._spawn_node(command, **options)
        expected_fields = {"state": "serving", "role": command}
        wait_until(lambda: expected_fields.items() <= self._get_info(node).items(), f"{node} serves")
        return node

    def _run_fault(self, inject_fault: Callable[[], None]) -> None:
        rules = self._random.sample(STORE_FAULT_RULES, self._random.choice([0, 3]))
        log_event(f"{inject_fault.__name__} with store faults {rules}")
        self._cluster.page_store.set_faults(*(rule | {"probability": 0.03} for rule in rules), seed=self._seed)
        start_time = time.monotonic()
        inject_fault()
        self._cluster.page_store.set_faults()
        self._wait_for_recovery()
        self._history.faults.append((start_time, time.monotonic()))

    def _wait_for_recovery(self) -> None:
        """Waits until a write commits and every node serves a LATEST read."""
        start_time = time.monotonic()
        wait_until(
            lambda: any(map(self._commit_fence, self._candidates)) and all(map(self._read_latest, self._nodes)),
            "a write commits and every node is fresh",
            RECOVERY_TIMEOUT_S,
        )
        self.recovery_times_s.append(time.monotonic() - start_time)
        log_event(f"recovered in {self.recovery_times_s[-1]:.1f} s")

    def _connect_node(self, node: Node, group: bytes | None = None) -> Connection:
        node.assert_running()
        return Connection(self._recorder, self._access, node.port, group)

    def _commit_fence(self, node: Node) -> bool:
        with closing(self._connect_node(node)) as connection:
            return connection.execute_request(FENCE).is_committed

    def _read_latest(self, node: Node) -> bool:
        with closing(self._connect_node(node)) as connection:
            return connection.execute_request(Request([("ROW.GET", FENCE_TABLE, b"")], {"LATEST": None})).code == "OK"

    def _dump_nodes(self) -> None:
        pending = [(node, group.create_requests("dump")) for node in self._nodes for group in self.GROUPS]

        def dump_pending() -> bool:
            while pending:
                node, requests = pending[-1]
                with closing(self._connect_node(node, requests.group)) as connection:
                    if any(each.position is None for each in connection.execute_pipeline(make_dump(requests))):
                        return False
                pending.pop()
            return True

        wait_until(dump_pending, "every node returns every row")

    def _find_primary(self) -> Node:
        return wait_until(
            lambda: next((node for node in self._candidates if self._get_info(node)["role"] == "primary"), None),
            "a primary exists",
        )

    def _choose_follower(self) -> Node:
        primary = self._find_primary()
        return self._random.choice([node for node in self._nodes if node is not primary])

    def _hold_fault(self) -> None:
        """Ends before the failover timeout, after it, or after the retention time."""
        time.sleep(self._random.choice([0.3, 2, RETENTION_S + 1.5]))

    @contextmanager
    def _probe_node(self, node: Node) -> Iterator[Callable[[], None]]:
        """Yields a function that sends `node` the requests that an outdated node is most likely to answer wrongly."""
        requests = self.GROUPS[-1].create_requests("probe")
        commands = requests.make_read().commands
        probes = [
            Request(commands),
            Request(commands, {"AFTER": 0, "LATEST": None}),
            Request(commands, {"AFTER": 0, "MAXSTALE": 200}),
            make_write(("TABLE.CREATE", requests.tables[0])),
            make_write(("ROW.CAS", requests.tables[0], b"missing", "EXPECT", b"", "DEL")),
            make_write(("ROW.PUT", requests.tables[-1], b"probe-%d" % len(self.recovery_times_s), b"")),
        ]
        connections = [self._connect_node(node, requests.group) for _ in probes]
        with ThreadPoolExecutor(len(probes)) as executor:

            def send_probes() -> None:
                executor.map(Connection.execute_request, connections, probes)
                time.sleep(0.1)

            yield send_probes
        for connection in connections:
            connection.close()

    def _damage_cache(self, node: Node, damage_directory: Callable[[Path], None] | None = None) -> None:
        """By default, leaves the cache directory intact, deletes it, corrupts it or replaces it with an old copy."""
        choices = [None, delete_directory, corrupt_directory, exchange_with_old_copy]
        damage_directory = damage_directory or self._random.choice(choices)
        if damage_directory and node in self._cache_directories and self._cache_directories[node].exists():
            damage_directory(self._cache_directories[node])

    def _restart_node(self, node: Node) -> None:
        node.kill()
        self._damage_cache(node)
        time.sleep(self._random.choice([0, 2]))
        node.restart()
        time.sleep(0.5)

    def _kill_primary(self) -> None:
        self._restart_node(self._find_primary())

    def _kill_follower(self) -> None:
        self._restart_node(self._choose_follower())

    def _kill_all_nodes(self, damage_directory: Callable[[Path], None] | None = None) -> None:
        for node in self._nodes:
            node.kill()
        for node in self._nodes:
            self._damage_cache(node, damage_directory)
            node.restart()

    def _choose_log_nodes(self) -> list[Node]:
        return self._random.sample(self._cluster.log_nodes, self._random.randint(1, 3))

    def _pause_log_nodes(self) -> None:
        log_nodes = self._choose_log_nodes()
        for node in log_nodes:
            node.pause()
        self._hold_fault()
        for node in log_nodes:
            node.resume()

    def _kill_log_nodes(self) -> None:
        log_nodes = self._choose_log_nodes()
        for node in log_nodes:
            node.kill()
        self._hold_fault()
        for node in log_nodes:
            node.restart()

    def _lose_zone(self) -> None:
        """Kills the primary and a log node, which returns with an empty disk."""
        primary, log_node = self._find_primary(), self._random.choice(self._cluster.log_nodes)
        log_node.kill()
        self._restart_node(primary)
        self._cluster.get_log_file_path(log_node).unlink()
        log_node.restart()

    def _kill_all_machines(self) -> None:
        for node in self._cluster.log_nodes:
            node.kill()
        self._kill_all_nodes()
        for node in self._cluster.log_nodes:
            node.restart()

    def _terminate_primary(self) -> None:
        primary = self._find_primary()
        assert primary.stop() == 0, f"{primary} failed on SIGTERM"
        self._restart_node(primary)

    def _pause_node(self, node: Node) -> None:
        with self._probe_node(node) as send_probes:
            start_time = time.monotonic()
            node.pause()
            self._hold_fault()
            send_probes()
            node.resume()
            self._history.pauses.append((node.port, start_time, time.monotonic()))

    def _pause_primary(self) -> None:
        self._pause_node(self._find_primary())

    def _pause_follower(self) -> None:
        self._pause_node(self._choose_follower())

    def _promote_candidates(self) -> None:
        for candidate_count in (1, 2, 1):
            nodes = self._random.sample(self._candidates, candidate_count)
            clients = [self._access.connect_client(node.port) for node in nodes]
            for client in clients:
                client.send("PROMOTE")
            for client in clients:
                client.receive()
                client.close()
            time.sleep(0.3)

    def _heal_links(self) -> None:
        for node in self._nodes:
            node.store_proxy.heal()
            node.peer_proxy.heal()

    def _isolate_node(self, node: Node) -> None:
        """Clients still reach it. A follower's isolation also cuts the others off from the primary."""
        with self._probe_node(node) as send_probes:
            self._find_primary().peer_proxy.block(self._choose_direction())
            node.store_proxy.block(self._choose_direction())
            time.sleep(1)
            self._hold_fault()
            send_probes()
            self._heal_links()

    def _isolate_primary(self) -> None:
        self._isolate_node(self._find_primary())

    def _isolate_follower(self) -> None:
        self._isolate_node(self._choose_follower())

    def _choose_direction(self) -> Direction:
        return self._random.choice([Direction.REQUESTS, Direction.REPLIES, Direction.BOTH])

    def _block_random_links(self) -> None:
        proxies = [proxy for node in self._nodes for proxy in (node.store_proxy, node.peer_proxy)]
        for proxy in self._random.sample(proxies, 3):
            proxy.block(self._choose_direction())
        self._hold_fault()
        self._heal_links()

    def _interrupt_store(self) -> None:
        """Lasts long enough for the checker to notice a write without a timeout."""
        store = self._cluster.store
        stop_store, start_store = self._random.choice([(store.pause, store.resume), (store.kill, store.restart)])
        stop_store()
        time.sleep(WRITE_TIMEOUT_S + WRITE_TIMEOUT_MARGIN_S + 1)
        start_store()
        store.wait_until_serving()

    def _fill_store(self) -> None:
        """Refuses every PUT, or only those of packs, as a store with space for small objects would."""
        key_part = self._random.choice(["/", "packs/"])
        self._cluster.page_store.set_faults({"fault": "status_507", "methods": ["PUT"], "key_contains": key_part})
        self._hold_fault()

    def _reject_primary_writes(self) -> None:
        """Lasts until another node has taken over."""
        primary = self._find_primary()
        primary.store_proxy.reject_requests("PUT")
        others = [node for node in self._candidates if node is not primary]
        wait_until(lambda: any(map(self._commit_fence, others)), f"{primary} is replaced", RECOVERY_TIMEOUT_S)
        self._heal_links()

    def _overload_reads(self) -> None:
        rule = {"fault": "stall", "methods": ["GET"], "key_contains": "packs/", "delay_ms": 600}
        self._cluster.page_store.set_faults(rule)
        time.sleep(RETENTION_S)

    def _overload_writes(self) -> None:
        """Stalls the checkpoints, and sends more rows than the overlay holds and more writes than may wait."""
        self._cluster.page_store.set_faults({"fault": "stall", "methods": ["PUT"], "key_contains": "packs/"})
        rows = [(b"%d" % index, bytes(1 << 20 if index < 70 else 1)) for index in range(2000)]
        with closing(self._connect_node(self._find_primary())) as connection:
            connection.execute_pipeline([make_write(("ROW.PUT", FENCE_TABLE, *row)) for row in rows])
