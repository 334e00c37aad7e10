"""The audit of the hot pages that a node saves on its disk and loads at its next start."""

import re
import time
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from random import Random

from audit.cache_faults import CacheAudit
from audit.clients import THINK_TIME_S, Environment, Task, TaskFactory
from audit.faults import Audit
from audit.history import Recorder
from harness.client import ErrorReply
from harness.cluster import Node
from harness.values import generate_value
from harness.waiting import wait_until

# The smallest caches with which a node saves hot pages.
NODE_OPTIONS = {"memory_cache": "64MiB", "disk_cache": "512MiB"}
STATIC_TABLE = b"audit-static"
STATIC_ROW_COUNT = 80_000
ROWS_PER_WRITE = 1000


def make_static_row(index: int) -> list[bytes]:
    """The sizes differ by range, so that the mix of sizes in a cache shifts."""
    byte_count = 100 + index * 2000 // STATIC_ROW_COUNT
    return [b"%06d" % index, generate_value(byte_count, index).ljust(2 * byte_count)]


def read_static_rows(environment: Environment, port: int) -> None:
    """Keeps the node's memory full, with a hot range that moves."""
    random = Random(f"{environment.seed}/{environment.ports.index(port)}")
    while environment.is_running():
        with suppress(OSError), environment.access.connect_client(port) as client:
            first_index = int(time.monotonic() * 500)
            indices = [(first_index + int(STATIC_ROW_COUNT * random.random() ** 3)) for _ in range(100)]
            indices = [index % (STATIC_ROW_COUNT - 10) for index in indices]
            scans = [("ROW.SCAN", STATIC_TABLE, "FROM", b"%06d" % index, "LIMIT", 10, "WAIT", 50) for index in indices]
            for index, reply in zip(indices, client.call_pipelined(scans), strict=True):
                expected = [part for offset in range(10) for part in make_static_row(index + offset)]
                is_refused = isinstance(reply, ErrorReply) and reply.code in ("STALE", "LOADING", "UNAVAILABLE")
                assert is_refused or reply[2] == expected, f"the scan from row {index} on port {port} is wrong"
        time.sleep(THINK_TIME_S)


def create_static_readers(_: Recorder, environment: Environment) -> list[Task]:
    return [partial(read_static_rows, environment, port) for port in environment.ports]


class HotPageAudit(Audit):
    """A table that never changes exceeds the memory. Nodes restart on intact, old and corrupt disks."""

    GROUPS = CacheAudit.GROUPS

    def list_loaded_page_counts(self) -> list[int]:
        logs = "".join(node.read_log() for node in self._nodes)
        return list(map(int, re.findall(r"loaded (\d+) hot pages", logs)))

    def _start_nodes(self) -> list[Node]:
        primary = self._start_node("primary", **NODE_OPTIONS)
        with self._access.connect_client(primary.port) as client:
            client.write("TABLE.CREATE", STATIC_TABLE)

            def put_rows(start: int) -> bool:
                parts = [part for index in range(start, start + ROWS_PER_WRITE) for part in make_static_row(index)]
                return isinstance(client.call("ROW.PUT", STATIC_TABLE, *parts), int)

            for start in range(0, STATIC_ROW_COUNT, ROWS_PER_WRITE):
                wait_until(partial(put_rows, start), f"the rows from {start} are written")
        return [primary, *(self._start_node("follower", promotable=True, **NODE_OPTIONS) for _ in range(2))]

    def _list_operators(self) -> list[TaskFactory]:
        return [create_static_readers]

    def _list_faults(self, is_long: bool) -> list[Callable[[], None]]:
        return [
            self._kill_primary,
            self._kill_follower,
            self._kill_all_nodes,
            self._terminate_primary,
            self._pause_follower,
            self._wait_for_stable_pages,
        ]

    def _wait_for_stable_pages(self) -> None:
        """A node saves a page only after it has lasted for up to 16 s."""
        time.sleep(30)
