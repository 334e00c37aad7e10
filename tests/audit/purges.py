"""Operators who purge, and search the store's and the disk caches' files for what they have removed."""

import re
import time
from collections.abc import Iterable
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any

from audit.backups import Operator, classify_result
from audit.clients import Environment, Task, repeat_step
from audit.history import Recorder, Request
from audit.tools import choose_interruption
from harness.store import BUCKET, PREFIX
from harness.waiting import TIMEOUT_S

PURGER = "purger"
ERASED_PREFIX = b"audit-erased/"
INCOMPLETE_EXIT_STATUS = 3
MARKER_NAMES = ["deleted key", "deleted value", "overwritten value", "truncated row", "dropped row", "table name"]


@dataclass(frozen=True)
class Directories:
    store: Path
    caches: dict[str, Path]  # By the node's advertised address.


def search_files(paths: Iterable[Path], markers: dict[str, bytes], required_text: bytes = b"") -> dict[Path, str]:
    """Describes each file with a marker. Markers are random, so LZ4 keeps their first occurrence in a page."""
    findings = {}
    for path in paths:
        with suppress(FileNotFoundError, IsADirectoryError):
            content = path.read_bytes()
            if required_text in content and (names := [name for name, each in markers.items() if each in content]):
                findings[path] = f"{names} in {path.name}, which ends with {content[-90:-40]!r}"
    return findings


class Purger(Operator):
    def __init__(self, name: str, recorder: Recorder, environment: Environment, directories: Directories) -> None:
        super().__init__(name, recorder, environment)
        self._directories = directories

    def purge_other_tables(self) -> None:
        """Those whose clients, exports and copies reveal any loss."""
        self._run_purge(0.7, prefix=self._random.choice(self._environment.groups).prefix.decode())

    def erase_markers(self) -> None:
        markers = {name: self._random.randbytes(16) for name in MARKER_NAMES}
        self._write_and_remove_markers(markers)
        output = self._run_purge(0.3, prefix=ERASED_PREFIX.decode())
        while output is None:
            output = self._run_purge(0, prefix=ERASED_PREFIX.decode())
        for address in re.findall(r"erased the caches of \d+ nodes: (.*)", output)[0].split(", "):
            if directory := self._directories.caches.get(address):
                self._record_search("cache", search_files(directory.glob("*"), markers))

        # Failovers and the other operators' leases can postpone the deletions until the faults end.
        search_store = partial(search_files, markers=markers, required_text=f"{BUCKET}/{PREFIX}/".encode())
        deadline = 0 if "no longer holds" in output else time.monotonic() + TIMEOUT_S
        while (findings := search_store(self._directories.store.rglob("*"))) and time.monotonic() < deadline:
            while search_store(findings) and time.monotonic() < deadline:
                time.sleep(0.5)
                deadline = time.monotonic() + TIMEOUT_S if self._environment.is_running() else deadline
        self._record_search("store", findings)

    def _write_and_remove_markers(self, markers: dict[str, bytes]) -> None:
        """The rows reach only the log, or runs, or bases. Some of the deleted ones begin a leaf."""
        kept, truncated, dropped = (ERASED_PREFIX + name for name in (b"kept", b"truncated", markers["table name"]))
        keys = [b"%04d" % index for index in self._random.sample(range(2000), self._random.choice([3, 60, 600]))]
        deleted_keys = [key + markers["deleted key"] + suffix for key in keys for suffix in (b"0", b"1")]
        for table, row_keys, name in [
            (kept, keys, "overwritten value"),
            (kept, deleted_keys, "deleted value"),
            (truncated, keys, "truncated row"),
            (dropped, keys, "dropped row"),
        ]:
            self._call_cluster("TABLE.CREATE", table)
            self._put_rows(table, row_keys, markers[name])
            self._call_cluster("ROW.MGET", len(keys), *(part for key in row_keys[: len(keys)] for part in (table, key)))
        time.sleep(self._random.choice([0, 1, 2]))
        self._put_rows(kept, keys, b"")
        self._call_cluster("ROW.DEL", kept, *deleted_keys)
        self._call_cluster("TABLE.TRUNCATE", truncated)
        self._call_cluster("TABLE.DROP", dropped)

    def _put_rows(self, table: bytes, keys: list[bytes], marker: bytes) -> None:
        rows = [(key, self._random.randbytes(100) + marker + self._random.randbytes(100)) for key in keys]
        self._call_cluster("ROW.PUT", table, *(part for row in rows for part in row))

    def _run_purge(self, interrupt_probability: float, **options: Any) -> str | None:
        """Returns the output of a run that has finished, with or without reaching every node."""
        operation = self._begin_operation(Request([("PURGE",)]))
        options |= self._environment.access.get_client_options(PURGER)
        interruption = choose_interruption(self._random, interrupt_probability, max_delay_s=3)
        result = self._tools.run_tool("purge", interruption=interruption, **options)
        is_finished = result.returncode in (0, INCOMPLETE_EXIT_STATUS)
        operation.reply_time, operation.result = time.monotonic(), result.stdout[-390:]
        operation.code = "OK" if is_finished else classify_result(result, has_short_lease=False)
        self._recorder.record_operation(operation)
        return result.stdout if is_finished else None

    def _record_search(self, location: str, findings: dict[Path, str]) -> None:
        operation = self._begin_operation(Request([("SEARCH", location)]))
        operation.result = list(findings.values())
        self._recorder.record_operation(operation)


def create_purge_tasks(directories: Directories, recorder: Recorder, environment: Environment) -> list[Task]:
    steps = [
        Purger("purger", recorder, environment, directories).purge_other_tables,
        Purger("eraser", recorder, environment, directories).erase_markers,
    ]
    return [partial(repeat_step, step, environment) for step in steps]
