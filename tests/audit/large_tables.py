"""Clients of tables that are too large to be merged in one checkpoint, and the exact model of such a table.

Each table has one writer. Its transaction number N also changes the table's row in VERSION_TABLE from N - 1 to N with
ROW.CAS, so a transaction can be repeated safely, and the table's content is a function of that version.
"""

import bisect
import os
import time
from collections import Counter
from collections.abc import Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path
from random import Random
from typing import Any

from harness.client import LATEST, Argument, Client, ErrorReply, get_error_code
from harness.values import generate_value
from harness.waiting import TIMEOUT_S, wait_until

Command = Sequence[Argument]

VERSION_TABLE = "versions"
KEY_COUNT = 24_000
KEY_BYTES = 200  # Long keys give the base three interior levels.
VALUE_BYTES = 800
BATCH_ROW_COUNT = 250
PIPELINE_DEPTH = 4
THROTTLING_REASON = "faster than they can be merged"
READ_REFUSALS = {"BEHIND", "STALE", "LOADING", "UNAVAILABLE", "EXPIRED"}
WRITE_REFUSALS = {"LOADING", "UNAVAILABLE", "READONLY", "INDETERMINATE"}


def format_key(index: int) -> bytes:
    return (b"%06d" % index).ljust(KEY_BYTES, b"k")


def format_value(table: str, index: int, version: int) -> bytes:
    label = b"%b:%d:%d:" % (table.encode(), index, version)
    return label + generate_value(VALUE_BYTES - len(label), label)


@dataclass(frozen=True)
class Change:
    """A truncation, if there is one, precedes the deletions, which precede the puts."""

    put_indexes: Sequence[int] = ()
    deleted_indexes: Sequence[int] = ()
    truncation: Sequence[Command] = ()


class TableModel:
    """The content of one table at every version."""

    def __init__(self, table: str) -> None:
        self.table = table
        self.last_version = 0
        # The versions that changed each row, in order. Those of deletions are negative.
        self._row_versions: list[list[int]] = [[] for _ in range(KEY_COUNT)]

    def append_change(self, change: Change) -> list[Command]:
        """Returns the commands of the transaction."""
        version = self.last_version + 1
        puts = set(change.put_indexes)
        for index in set(range(KEY_COUNT) if change.truncation else change.deleted_indexes) - puts:
            self._row_versions[index].append(-version)
        for index in puts:
            self._row_versions[index].append(version)
        self.last_version = version
        commands: list[Command] = [("ROW.CAS", VERSION_TABLE, self.table, "EXPECT", version - 1, "PUT", version)]
        commands += change.truncation
        if change.deleted_indexes:
            commands.append(("ROW.DEL", self.table, *map(format_key, change.deleted_indexes)))
        if puts:
            commands.append(("ROW.PUT", self.table, *self.list_fields(change.put_indexes, version)))
        return commands

    def get_value(self, index: int, version: int) -> bytes | None:
        versions = self._row_versions[index]
        change_count = bisect.bisect_right(versions, version, key=abs)
        row_version = versions[change_count - 1] if change_count else 0
        return format_value(self.table, index, row_version) if row_version > 0 else None

    def list_fields(self, indexes: Iterable[int], version: int) -> list[bytes]:
        """Returns the keys and values of the rows that exist, as ROW.SCAN does."""
        rows = ((index, self.get_value(index, version)) for index in indexes)
        return [field for index, value in rows if value for field in (format_key(index), value)]


@dataclass(frozen=True)
class Control:
    """The files whose creation ends the writers, and then the readers."""

    writers_stop_path: Path
    readers_stop_path: Path


class TableClients:
    """One writer and two readers, which check each reply as it arrives."""

    def __init__(self, table: str, ports: list[int], seed: int, control: Control) -> None:
        self._model = TableModel(table)
        self._table = table
        self._ports = ports
        self._seed = f"{seed} {table}"
        self._control = control
        self._counts: Counter[str] = Counter()
        self._pending: dict[int, list[Command]] = {}  # The transactions that are not known to have committed.
        self._indeterminate_versions: set[int] = set()
        self._acknowledged_version = 0
        self._commit_time = time.monotonic()
        self._commits: list[tuple[int, int]] = []  # Position and version, like the next.
        self._reads: set[tuple[int, int]] = set()

    def run_clients(self) -> Counter[str]:
        """Returns how often each check passed and each refusal occurred."""
        os.setsid()  # The kernel shares CPU time by session, and the proxies in the runner's must not starve.
        with ThreadPoolExecutor(3) as executor:
            futures = [executor.submit(self._run_writer), *(executor.submit(self._run_reader, n) for n in range(2))]
        for future in futures:
            future.result()
        self._check_positions()
        for port in self._ports:
            with Client(port) as client:
                self._check_final_content(client)
        return self._counts

    def _make_change(self, random: Random) -> Change:
        fill_start = self._model.last_version * BATCH_ROW_COUNT
        if fill_start < KEY_COUNT:  # Interleaved, so that the first merges are scattered too.
            return Change(put_indexes=range(self._model.last_version, KEY_COUNT, KEY_COUNT // BATCH_ROW_COUNT))
        draw = random.random()
        if draw < 0.002:
            truncations: list[list[Command]] = [
                [("TABLE.TRUNCATE", self._table)],
                [("TABLE.DROP", self._table), ("TABLE.CREATE", self._table)],
            ]
            return Change(random.sample(range(KEY_COUNT), BATCH_ROW_COUNT), truncation=random.choice(truncations))
        if draw < 0.004:  # Empties the base, without replacing the table.
            return Change(deleted_indexes=range(KEY_COUNT))
        if draw < 0.03:  # Empties whole subtrees.
            start_index = random.randrange(KEY_COUNT)
            return Change(deleted_indexes=range(start_index, min(KEY_COUNT, start_index + random.randrange(1, 3000))))
        return Change(random.sample(range(KEY_COUNT), BATCH_ROW_COUNT), random.sample(range(KEY_COUNT), 40))

    def _run_writer(self) -> None:
        random = Random(self._seed)
        while not self._is_writer_finished():
            assert time.monotonic() - self._commit_time < TIMEOUT_S, f"no write to {self._table} commits"
            with suppress(OSError), Client(random.choice(self._ports), timeout_s=5) as client:
                is_accepted = client.get_info()["role"] == "primary"
                while is_accepted and not self._is_writer_finished():
                    while len(self._pending) < PIPELINE_DEPTH and not self._control.writers_stop_path.exists():
                        commands = self._model.append_change(self._make_change(random))
                        self._pending[self._model.last_version] = commands
                    is_accepted = self._send_transactions(client)
            time.sleep(0.02)

    def _is_writer_finished(self) -> bool:
        return not self._pending and self._control.writers_stop_path.exists()

    def _send_transactions(self, client: Client) -> bool:
        """Sends all pending transactions in one pipeline. Returns true if they all committed."""
        earlier_indeterminate_versions = set(self._indeterminate_versions)
        self._indeterminate_versions |= self._pending.keys()  # Until their replies arrive.
        pipeline = [each for commands in self._pending.values() for each in (["MULTI"], *commands, ["EXEC"])]
        replies = client.call_pipelined(pipeline)
        outcomes = [reply for command, reply in zip(pipeline, replies, strict=True) if command == ["EXEC"]]
        has_failure = False
        for version, reply in zip(list(self._pending), outcomes, strict=True):
            code = get_error_code(reply)
            if code != "INDETERMINATE" and version not in earlier_indeterminate_versions:
                self._indeterminate_versions.remove(version)
            if code is None:
                self._commits.append((reply[0], version))
                self._acknowledge_version(version)
            elif code != "CONFLICT":
                assert code in WRITE_REFUSALS, reply
                self._counts[f"write {code}"] += 1
                self._counts["throttled write"] += THROTTLING_REASON in reply.text
                has_failure = True
            elif not has_failure:
                # The previous version had committed, so only an earlier attempt of this one can fail the condition.
                assert version in earlier_indeterminate_versions, f"{self._table}: version {version} got {reply}"
                self._acknowledge_version(version)
        return not has_failure

    def _acknowledge_version(self, version: int) -> None:
        self._acknowledged_version = version
        self._commit_time = time.monotonic()
        for earlier_version in [each for each in self._pending if each <= version]:
            del self._pending[earlier_version]

    def _run_reader(self, reader_index: int) -> None:
        random = Random(f"{self._seed} {reader_index}")
        while not self._control.readers_stop_path.exists():
            with suppress(OSError), Client(random.choice(self._ports), timeout_s=5) as client:
                for _ in range(5):
                    self._read_snapshot(client, random)
                    self._read_latest(client, random)
            time.sleep(0.02)

    def _is_served(self, reply: Any) -> bool:
        if isinstance(reply, ErrorReply):
            assert reply.code in READ_REFUSALS, reply
            self._counts[f"read {reply.code}"] += 1
        return not isinstance(reply, ErrorReply)

    def _check_result(self, name: str, result: Any, expected_result: Any, version: int) -> None:
        if result != expected_result:
            fields, expected_fields = (
                {field.rstrip(b"kv") for field in fields if field} for fields in (result, expected_result)
            )
            raise AssertionError(
                f"{name} of {self._table} at version {version}: unexpected {sorted(fields - expected_fields)[:9]}, "
                f"missing {sorted(expected_fields - fields)[:9]}"
            )
        self._counts[name] += 1

    def _read_snapshot(self, client: Client, random: Random) -> None:
        """The reads are pipelined, so that all but the first one that misses get prefetched pages."""
        ranges = [range(start, start + random.choice([1, 1, 1, 60])) for start in random.sample(range(KEY_COUNT), 30)]
        ranges = [each[:: random.choice([1, -1])] for each in ranges if each.stop <= KEY_COUNT]
        begin, version_reply, *replies, _ = client.call_pipelined(
            [
                ["SNAPSHOT.BEGIN"],
                ["ROW.GET", VERSION_TABLE, self._table],
                *map(self._make_read, ranges),
                ["SNAPSHOT.END"],
            ]
        )
        if not self._is_served(begin) or not self._is_served(version_reply):
            return
        version = int(version_reply[2])
        self._reads.add((begin[0], version))
        for indexes, reply in zip(ranges, replies, strict=True):
            if not self._is_served(reply):
                continue
            assert reply[:2] == version_reply[:2] == begin[:2], f"a snapshot at {begin[:2]} served {reply[:2]}"
            if len(indexes) == 1:
                self._check_result("get", [reply[2]], [self._model.get_value(indexes[0], version)], version)
            else:
                self._check_result("scan", reply[2], self._model.list_fields(indexes, version), version)

    def _make_read(self, indexes: range) -> Command:
        if len(indexes) == 1:
            return ["ROW.GET", self._table, format_key(indexes[0])]
        bounds: Command = ["FROM", format_key(min(indexes)), "TO", format_key(max(indexes) + 1)]
        return ["ROW.SCAN", self._table, *bounds, *(["REV"] if indexes.step < 0 else [])]

    def _read_latest(self, client: Client, random: Random) -> None:
        indexes = random.sample(range(KEY_COUNT), 10)
        rows = [field for index in indexes for field in (self._table.encode(), format_key(index))]
        min_version = self._acknowledged_version
        reply = client.call("ROW.MGET", len(indexes) + 1, VERSION_TABLE, self._table, *rows, "LATEST")
        if self._is_served(reply):
            version = int(reply[2][0])
            assert version >= min_version, f"LATEST served version {version} of {self._table} after {min_version}"
            self._reads.add((reply[0], version))
            self._check_result("latest", reply[2][1:], [self._model.get_value(n, version) for n in indexes], version)

    def _check_positions(self) -> None:
        """Versions never decrease with the position, and a commit's position is the first that has its version."""
        first_positions = {(position - 1, version - 1) for position, version in self._commits}
        observations = sorted({*self._commits, *first_positions, *self._reads})
        for earlier, later in pairwise(observations):
            assert earlier[0] < later[0], f"{self._table} has two versions at one position: {earlier}, {later}"
            assert earlier[1] <= later[1], f"the version of {self._table} decreases from {earlier} to {later}"
        self._counts["commit"] = len(self._commits)

    def _check_final_content(self, client: Client) -> None:
        def scan_table() -> Any:
            """A scan that outlasts the retention time while merges go on is refused, because its packs are deleted."""
            start_time = time.monotonic()
            reply = client.call("ROW.SCAN", self._table, "LIMIT", 100_000, *LATEST)
            if not self._is_served(reply):
                print(f"the dump of {self._table} got {reply.text} after {time.monotonic() - start_time:.1f} s")
                return None
            return reply

        version = self._model.last_version
        reply: list[Any] = wait_until(scan_table, f"{self._table} is served in full")
        self._check_result("dump", reply[2], self._model.list_fields(range(KEY_COUNT), version), version)
