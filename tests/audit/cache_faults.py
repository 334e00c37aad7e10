"""The audit of the cache tiers: faults of disks and peers, and a running copy of the database."""

import shutil
from collections.abc import Callable
from contextlib import closing, suppress
from dataclasses import replace
from functools import partial
from pathlib import Path

from botocore.exceptions import ClientError

from audit.checker import History
from audit.clients import COLD_GROUP, FENCE, IMPORT_GROUP, ClientProcesses, make_dump
from audit.faults import Audit, corrupt_directory, delete_directory, exchange_with_old_copy
from audit.history import Connection, Operation, Recorder, Request
from audit.requests import HOT_KEYS, make_write
from harness.cluster import Cluster, Node
from harness.store import PREFIX, format_store_url
from harness.waiting import wait_until

COPY_PREFIX = "copy"
# Four disks hold two copies of each pack, so every node also reads from its peers.
READER_OPTIONS = {"memory_cache": "2MiB", "cache_copies": 2, "cache_absence_timeout": "3s"}
MEMBER_OPTIONS = READER_OPTIONS | {"disk_cache": "64MiB"}
MIN_FILLED_BYTES = 4 << 20
COUNTERS = [
    *["reads_disk_total", "reads_peer_total", "reads_store_miss_total"],
    *["fill_peer_bytes_total", "peer_errors_total", "disk_cache_errors_total"],
    *["cache_row_hits_total", "cache_compressed_hits_total", "connections_moved_total"],
]
MISS_COUNTERS = COUNTERS[:3]


def clone_directory(source: Path, target: Path) -> None:
    """The node that uses `source` goes on writing, so the clone may be torn."""
    shutil.rmtree(target, ignore_errors=True)
    shutil.copytree(source, target)


class CacheAudit(Audit):
    """Four nodes with far less memory than data, one of them without a disk, and a node that has only a disk.

    A copy of the database's prefix runs beside it, on clones of its cache directories. The copy has the same database
    id, users and member list, and its own clients write other values to the same rows.
    """

    GROUPS = [IMPORT_GROUP, COLD_GROUP]  # noqa: RUF012

    def __init__(self, cluster: Cluster, seed: int) -> None:
        super().__init__(cluster, seed)
        self._members = list(self._cache_directories)
        self._copy_nodes: list[Node] = []
        self._copy_recorder = Recorder()
        self.copy_history = History(self._copy_recorder.operations)
        self.highest_counters = dict.fromkeys(COUNTERS, 0)  # Of any one process of the original.

    def _start_nodes(self) -> list[Node]:
        nodes = [
            self._start_node("primary", **MEMBER_OPTIONS),
            self._start_node("follower", promotable=True, drain_period="500ms", **MEMBER_OPTIONS),
            self._start_node("follower", promotable=True, **READER_OPTIONS),
            self._start_node("follower", threads=1, drain_period="500ms", **MEMBER_OPTIONS),
        ]
        self._spawn_node("follower", cache_only=True, **MEMBER_OPTIONS)
        return nodes

    def _list_faults(self, is_long: bool) -> list[Callable[[], None]]:
        faults: list[Callable[[], None]] = [
            self._restart_with_own_disk,
            self._restart_with_empty_disk,
            self._restart_with_old_disk,
            self._restart_with_cloned_disk,
            self._exchange_disks_with_copy,
            self._corrupt_disks,
            self._pause_peer,
            self._partition_peers,
            self._drain_follower,
            self._kill_primary,
        ]
        if is_long:
            faults += [self._promote_candidates, self._kill_all_nodes, self._isolate_primary, self._isolate_follower]
        return faults

    def _run_rounds(self, is_long: bool) -> None:
        self._start_copy(wait_until(self._find_filled_directories, "two disks have packs of the large table"))
        for directory in map(self._cache_directories.__getitem__, self._members):
            clone_directory(directory, directory.with_suffix(".old"))
        directory = self._cluster.directory / COPY_PREFIX
        directory.mkdir()
        environment = replace(
            self._environment,
            seed=-self._seed - 1,
            ports=[node.port for node in self._copy_nodes],
            tools=replace(self._environment.tools, stop_path=directory / "stop"),
            groups=[COLD_GROUP],
        )
        with closing(ClientProcesses(environment, directory)) as clients:
            super()._run_rounds(is_long)
            self.copy_history.operations.extend(clients.collect_operations())
        for node in self._copy_nodes:
            self._dump_copy(node)
            assert node.stop() == 0, f"{node} failed on SIGTERM"

    def _run_fault(self, inject_fault: Callable[[], None]) -> None:
        super()._run_fault(inject_fault)
        for info in map(self._get_info, self._nodes):
            self.highest_counters = {name: max(info[name], value) for name, value in self.highest_counters.items()}

    def _dump_nodes(self) -> None:
        for node in self._nodes:
            wait_until(partial(self._are_rows_cached, node), f"{node} serves most hot rows from its row cache")
        super()._dump_nodes()

    def _are_rows_cached(self, node: Node) -> bool:
        """The leaves of the hot rows do not fit in the cache. It requires that no other client reads."""

        def count_misses() -> int:
            info = self._get_info(node)
            return sum(int(info[name]) for name in MISS_COUNTERS)

        table = COLD_GROUP.create_requests("").tables[0]
        miss_count = count_misses()
        with closing(self._connect_node(node, COLD_GROUP.prefix)) as connection:
            codes = {connection.execute_request(Request([("ROW.GET", table, key)])).code for key in HOT_KEYS}
        return codes == {"OK"} and count_misses() - miss_count < len(HOT_KEYS) / 4

    def _has_packs(self, node: Node) -> bool:
        return bool(self._get_info(node).get("disk_cache_bytes"))

    def _find_filled_directories(self) -> list[Path] | None:
        nodes = [node for node in self._members if self._get_info(node).get("disk_cache_bytes", 0) >= MIN_FILLED_BYTES]
        return [self._cache_directories[node] for node in nodes[:2]] if len(nodes) >= 2 else None

    def _start_copy(self, original_directories: list[Path]) -> None:
        """Follows the manual: the root first. The partition stops all deletions, as a long retention would."""
        store = self._cluster.store
        for node in self._candidates:
            node.store_proxy.block()
        store.copy_objects(["root"], COPY_PREFIX)
        for key in store.list_objects().keys() - {"root"}:
            with suppress(ClientError):  # A deletion was on its way.
                store.copy_objects([key], COPY_PREFIX)
        directories = [self._cluster.directory / f"copy-cache-{index}" for index in range(2)]
        for original_directory, directory in zip(original_directories, directories, strict=True):
            clone_directory(original_directory, directory)
        self._heal_links()
        url = format_store_url(store.port).removesuffix(PREFIX) + COPY_PREFIX
        # The follower starts while the copy's root still names the original's primary.
        for command, directory in zip(["follower", "primary"], directories, strict=True):
            node = self._start_node(command, store=url, use_proxies=False, cache_dir=directory, **MEMBER_OPTIONS)
            self._copy_nodes.append(node)
        self._record_initial_copy()
        self._wait_for_recovery()

    def _record_initial_copy(self) -> None:
        """Starts the copy's history with a write that stands for all that it has inherited."""
        scan = self._dump_copy(self._copy_nodes[1])
        table = scan.request.commands[0][1]
        assert len(scan.result) > len(HOT_KEYS), scan
        self.copy_history.operations.clear()
        request = make_write(("TABLE.CREATE", table), ("ROW.PUT", table, *scan.result))
        self._copy_recorder.record_operation(replace(scan, request=request, checkpoint_id=None, result=None))

    def _dump_copy(self, node: Node) -> Operation:
        """Returns the scan. The preceding commit bounds the positions of the indeterminate writes."""

        def execute_requests(target: Node, group: bytes | None, requests: list[Request]) -> Operation | None:
            with closing(Connection(self._copy_recorder, self._access, target.port, group)) as connection:
                operations = connection.execute_pipeline(requests)
            return operations[-1] if all(each.code == "OK" for each in operations) else None

        wait_until(lambda: execute_requests(self._copy_nodes[1], None, [FENCE]), "the copy commits a write")
        dump = make_dump(COLD_GROUP.create_requests(""))
        return wait_until(lambda: execute_requests(node, COLD_GROUP.prefix, dump), f"{node} returns every row")

    def _restart_member(self, change_directory: Callable[[Path], object]) -> None:
        node = self._random.choice(self._members)
        node.kill()
        self._cache_directories[node].mkdir(exist_ok=True)
        change_directory(self._cache_directories[node])
        node.restart()
        wait_until(partial(self._has_packs, node), f"the disk of {node} has packs")

    def _restart_with_own_disk(self) -> None:
        """The longest absence moves the member's packs to new owners."""
        self._restart_member(lambda _: self._hold_fault())

    def _restart_with_empty_disk(self) -> None:
        self._restart_member(delete_directory)

    def _restart_with_old_disk(self) -> None:
        self._restart_member(exchange_with_old_copy)

    def _restart_with_cloned_disk(self) -> None:
        """Two running nodes then have the same member id."""
        sources = [self._cache_directories[node] for node in self._random.sample(self._members, 2)]
        self._restart_member(lambda target: clone_directory(sources[sources[0] == target], target))

    def _exchange_disks_with_copy(self) -> None:
        follower = self._copy_nodes[0]
        follower.kill()

        def exchange_directories(directory: Path) -> None:
            temporary_directory = directory.rename(directory.with_suffix(".exchanged"))
            self._cache_directories[follower].rename(directory)
            temporary_directory.rename(self._cache_directories[follower])

        self._restart_member(exchange_directories)
        follower.restart()

    def _corrupt_disks(self) -> None:
        """All, under their running nodes, and one of them restarts. It ends once a node has noticed."""
        for node in self._members:
            corrupt_directory(self._cache_directories[node])
        self._restart_member(lambda _: None)
        wait_until(
            lambda: any(self._get_info(node)["disk_cache_errors_total"] for node in self._nodes), "a page is corrupt"
        )

    def _pause_peer(self) -> None:
        self._pause_node(self._random.choice([node for node in self._members if node in self._nodes]))

    def _partition_peers(self) -> None:
        """Their clients, their store and their own connections to other nodes still work."""
        nodes = self._random.sample(self._members, 2)
        for node in nodes:
            node.peer_proxy.block(self._choose_direction())
        self._hold_fault()
        for node in nodes:
            node.peer_proxy.heal()

    def _drain_follower(self) -> None:
        node = self._choose_follower()
        assert node.stop() == 0, f"{node} failed on SIGTERM"
        node.restart()
