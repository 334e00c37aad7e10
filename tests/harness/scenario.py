import hashlib
import time
from collections.abc import Iterator, Sequence
from typing import Any

from harness.client import LATEST, WAIT, Client, get_error_code
from harness.cluster import Cluster, Node
from harness.waiting import wait_until
from harness.workload import Workload

FAILOVER_TIMEOUT_S = 1.5
RETENTION_S = 3
# Garbage collection runs during every scenario.
NODE_OPTIONS = {
    "checkpoint_interval": "400ms",
    "failover_timeout": f"{FAILOVER_TIMEOUT_S}s",
    "retention": f"{RETENTION_S}s",
    "snapshot_timeout": "1s",
    "write_timeout": "4s",
}
MAX_LIMIT = 100_000
MARKER_TABLE = "markers"
TRANSIENT_ERROR_CODES = {"BEHIND", "INDETERMINATE", "LOADING", "READONLY", "STALE", "UNAVAILABLE"}


def call_until_answered(node: Node, *arguments: Any) -> Any:
    """Repeats an idempotent command, on new connections, while it fails with a transient error."""

    def call_once() -> list[Any] | None:
        node.assert_running()
        with Client(node.port) as client:
            reply = client.call(*arguments)
        return None if get_error_code(reply) in TRANSIENT_ERROR_CODES else [reply]

    [reply] = wait_until(call_once, f"{node} answers {arguments!r:.200}")
    assert not get_error_code(reply), f"{node} replied {reply} to {arguments!r:.200}"
    return reply


def compute_table_digests(node: Node) -> dict[bytes, str]:
    """Requires that no writes are in progress."""
    position, _, tables = call_until_answered(node, "TABLE.LIST", "LIMIT", MAX_LIMIT, *LATEST)
    with node.connect() as client:
        replies = client.call_pipelined(["ROW.SCAN", table, "LIMIT", MAX_LIMIT, "AFTER", position] for table in tables)
    digests = {}
    for table, reply in zip(tables, replies, strict=True):
        if get_error_code(reply):
            reply = call_until_answered(node, "ROW.SCAN", table, "LIMIT", MAX_LIMIT, "AFTER", position)
        assert len(reply[2]) < 2 * MAX_LIMIT, f"{table} has more than {MAX_LIMIT} rows"
        digests[table] = hashlib.sha256(b"".join(b"%d:%b" % (len(part), part) for part in reply[2])).hexdigest()
    return digests


class Scenario:
    """A primary and two followers under a checked workload.

    A test injects its fault in the body of `for _ in scenario.run_rounds()`, and ends it there. Independently of the
    workload's checker, the scenario writes marker rows and requires every acknowledged one on every node.
    """

    workload: Workload

    def __init__(self, cluster: Cluster, is_long: bool) -> None:
        self.cluster = cluster
        self.is_long = is_long
        self.round_count = 10 if is_long else 1
        self.nodes: list[Node] = []
        self._marker_count = 0

    def run_rounds(
        self, promotable_count: int = 1, workload_options: dict[str, object] | None = None, **node_options: Any
    ) -> Iterator[Node]:
        """Starts the cluster and yields its current primary for each round. Checks convergence after each one."""
        self.cluster.start_store("s3" if self.is_long else "s3-express")
        options = NODE_OPTIONS | node_options
        small_cache_size = "32MiB" if self.is_long else "1MiB"
        self.nodes = [
            self.cluster.start_primary(**options),
            self.cluster.start_follower(promotable=promotable_count > 0, **options),
            # Its cache is smaller than the data, so that faults also hit page fetches.
            self.cluster.start_follower(
                promotable=promotable_count > 1, **{"memory_cache": small_cache_size} | options
            ),
        ]
        self.nodes[0].connect().write("TABLE.CREATE", MARKER_TABLE)
        self.workload = Workload(self.cluster, self.nodes, self.is_long, **workload_options or {})
        self._wait_for_convergence()
        if "memory_cache" not in node_options:
            self._wait_for_store_miss(self.nodes[2])
        for _ in range(self.round_count):
            yield self.find_primary()
            self._wait_for_convergence()
        self.workload.finish()
        self._compare_nodes()

    def get_other_nodes(self, excluded: Node) -> list[Node]:
        return [node for node in self.nodes if node is not excluded]

    def find_primary(self, candidates: Sequence[Node] = ()) -> Node:
        """Waits until exactly one of `candidates`, by default all nodes, serves as the primary."""

        def find_only_primary() -> Node | None:
            primaries = [node for node in candidates or self.nodes if node.has_info(role="primary", state="serving")]
            return primaries[0] if len(primaries) == 1 else None

        return wait_until(find_only_primary, f"exactly one of {candidates or self.nodes} is the primary")

    def write_marker(self, candidates: Sequence[Node] = ()) -> tuple[str, int]:
        """Commits a new marker row on whichever of `candidates` is the primary. Returns its key and position."""
        key = f"{self._marker_count:06}"

        def write_once() -> int | None:
            with self.find_primary(candidates).connect() as client:
                reply = client.call("ROW.PUT", MARKER_TABLE, key, key)
            assert isinstance(reply, int) or get_error_code(reply) in TRANSIENT_ERROR_CODES, reply
            return reply if isinstance(reply, int) else None

        position = wait_until(write_once, "a write commits")
        self._marker_count += 1
        return key, position

    def assert_markers(self, node: Node) -> None:
        """Requires `node` to prove that it is fresh and to have every acknowledged marker."""
        rows = call_until_answered(node, "ROW.SCAN", MARKER_TABLE, "TO", "a", "LIMIT", MAX_LIMIT, *LATEST)[2]
        assert rows[::2] == [b"%06d" % index for index in range(self._marker_count)], node

    def assert_markers_without_stream(self, node: Node) -> None:
        """For a node that gets no proofs from a primary. With log nodes, it has no others, and must refuse instead."""
        if not self.cluster.log_nodes:
            return self.assert_markers(node)
        with node.connect() as client:
            reply = client.call("ROW.SCAN", MARKER_TABLE, "TO", "a", "LIMIT", MAX_LIMIT, "LATEST", "WAIT", 500)
        # A takeover, or a return of the writes to the store, allows proofs again.
        if get_error_code(reply) not in ("STALE", "LOADING"):
            assert not get_error_code(reply), reply
            assert reply[2][::2] == [b"%06d" % index for index in range(self._marker_count)], node
        return None

    def wait_for_log_collection(self) -> None:
        """Returns once every segment that the newest term has now was collected."""
        store = self.cluster.store
        keys = list(store.list_log_keys().values())[-1]
        wait_until(lambda: keys.isdisjoint(store.list_objects("log/")), "the log is collected")

    def hold_fault(self) -> None:
        """Sleeps past the failover timeout, or past every timeout in the long form."""
        time.sleep(15 if self.is_long else 2 * FAILOVER_TIMEOUT_S)

    @staticmethod
    def _wait_for_store_miss(node: Node) -> None:
        """Requires that the workload reads more data than the cache of `node` holds."""
        miss_count = node.get_info()["reads_store_miss_total"]
        wait_until(lambda: not node.has_info(reads_store_miss_total=miss_count), f"a read on {node} misses the cache")

    def _wait_for_convergence(self) -> None:
        key, position = self.write_marker()
        for node in self.nodes:
            self.assert_markers(node)
            node.wait_for_checkpoint(position)
            assert call_until_answered(node, "ROW.GET", MARKER_TABLE, key, "MAXSTALE", 1000, *WAIT)[0] >= position
        self.workload.wait_for_progress()

    def _compare_nodes(self) -> None:
        """Requires every node to equal a new node that has only the store and the log nodes to recover from."""
        self.write_marker()
        digests = {node: compute_table_digests(node) for node in self.nodes}
        for node in self.nodes:
            node.pause()
        # Only a takeover reads the log nodes.
        start_node = self.cluster.start_primary if self.cluster.log_nodes else self.cluster.start_follower
        expected_digests = compute_table_digests(start_node())
        for node in self.nodes:
            node.resume()
            assert digests[node] == expected_digests, node
        # A clean exit also runs the leak check of a sanitizer build.
        assert [node.stop() for node in reversed(self.cluster.nodes)] == [0] * len(self.cluster.nodes)
