"""Checks string commands, deadlines and feed consumers against one complete read of the change feed.

A string reply has no position, so some position must explain it: one that is not before that of any earlier reply, and
that has no write which was sent later. All times are from the wall clock of the machine that runs the primary.
"""

import bisect
import math
from collections.abc import Iterable
from dataclasses import dataclass, field
from typing import NamedTuple

from audit.history import CONNECTION_LOST
from audit.verdict import Verdict
from harness.feed import Record

TABLE = b"redis:0"
KEYS = [b"key-%d" % index for index in range(5)]
UNKNOWN_OUTCOME_CODES = ("INDETERMINATE", CONNECTION_LOST)
READ_REFUSAL_CODES = ("BEHIND", "STALE", "LOADING", "UNAVAILABLE", CONNECTION_LOST)
WRITE_REFUSAL_CODES = ("READONLY", "LOADING", "UNAVAILABLE")
ROUNDING_ERROR_MS = 2
# While the store's responses are slow, a primary can know its clock only to a second and a round trip.
MAX_DEADLINE_DELAY_MS = 3000


@dataclass(slots=True)
class StringOperation:
    name: str
    send_time_ms: float
    reply_time_ms: float = math.inf
    code: str = "OK"
    values: dict[bytes, bytes | None] = field(default_factory=dict)  # That it has read, before its own write.
    position: int | None = None
    key: bytes | None = None  # These four describe its write, whose value is unique.
    value: bytes | None = None
    duration_ms: int | None = None
    is_applied: bool = True  # False if the reply says that its condition did not hold.


class FeedReply(NamedTuple):
    cursor: int
    reply_time_ms: float
    code: str
    next_cursor: int = 0
    records: list[Record] | None = None


class Row(NamedTuple):
    value: bytes
    deadline_ms: float = math.inf


class Bound(NamedTuple):
    """What a reply proves about the state from then on. The log time is after `expired_deadline_ms`."""

    state_index: int = 0
    expired_deadline_ms: float = -math.inf


class StringChecker:
    def __init__(self, records: list[Record]) -> None:
        """`records` start with the creation of the table."""
        self._verdict = Verdict()
        self._records = records
        self._positions = [position for position, _ in records]
        self._states: list[dict[bytes, Row]] = []  # After each record.
        self._state_indexes: dict[bytes, int] = {}  # By the value that the record has written.
        self._expired_deadlines_ms: dict[int, float] = {}  # The latest one that a record sweeps, by position.
        self._replay_records()

    def _replay_records(self) -> None:
        tables: dict[bytes, dict[bytes, Row]] = {}
        for index, (position, changes) in enumerate(self._records):
            for kind, table, key, value, *deadline in changes:
                if kind == b"put":
                    self._verdict.record_check("single_commit", value not in self._state_indexes, changes)
                    self._state_indexes[value] = index
                    tables[table][key] = Row(value, *deadline)
                elif kind == b"expire":
                    deadline_ms = tables[table].pop(key).deadline_ms
                    self._expired_deadlines_ms[position] = max(deadline_ms, self._expired_deadlines_ms.get(position, 0))
                elif kind == b"create":
                    tables[table] = {}
                elif kind == b"rename":
                    tables[value] = tables.pop(table)
                else:
                    assert kind == b"drop", changes
                    del tables[table]
            self._states.append(dict(tables[TABLE]))

    def check_entries(self, entries: Iterable[StringOperation | FeedReply]) -> Verdict:
        operations = []
        for entry in entries:
            self._check_feed_reply(entry) if isinstance(entry, FeedReply) else operations.append(entry)
        writes = {operation.value: operation for operation in operations if operation.value}
        # The state at an index exists only after this time.
        start_times_ms = [-math.inf] * len(self._states)
        for value, index in self._state_indexes.items():
            self._verdict.record_check("known_write", value in writes, self._records[index])
            start_times_ms[index] = writes[value].send_time_ms if value in writes else -math.inf
        for index in range(1, len(start_times_ms)):
            start_times_ms[index] = max(start_times_ms[index - 1 : index + 1])
        reply_times_ms, bounds = [-math.inf], [Bound()]
        for operation in sorted(operations, key=lambda each: each.reply_time_ms):
            self._check_outcome(operation)
            if operation.code != "OK":
                continue
            earlier = bounds[bisect.bisect_left(reply_times_ms, operation.send_time_ms) - 1]
            bound = self._explain_reply(operation, earlier, bisect.bisect(start_times_ms, operation.reply_time_ms))
            self._verdict.record_check("linearizable", bound is not None, operation, earlier)
            reply_times_ms.append(operation.reply_time_ms)
            bounds.append(Bound(*map(max, bounds[-1], bound or earlier)))  # type: ignore[arg-type]
        return self._verdict

    def _check_feed_reply(self, reply: FeedReply) -> None:
        self._verdict.record_check("error_code", reply.code in ("OK", *READ_REFUSAL_CODES), reply)
        if reply.records is None:
            return
        begin, end = (bisect.bisect(self._positions, cursor) for cursor in (reply.cursor, reply.next_cursor))
        is_exact = reply.cursor <= reply.next_cursor and reply.records == self._records[begin:end]
        self._verdict.record_check("feed", is_exact, reply, self._records[begin:end])
        for position, _ in reply.records:
            if position in self._expired_deadlines_ms:
                is_due = self._expired_deadlines_ms[position] <= reply.reply_time_ms + ROUNDING_ERROR_MS
                self._verdict.record_check("sweep_time", is_due, reply)

    def _check_outcome(self, operation: StringOperation) -> None:
        codes = (*WRITE_REFUSAL_CODES, *UNKNOWN_OUTCOME_CODES) if operation.value else READ_REFUSAL_CODES
        self._verdict.record_check("error_code", operation.code in ("OK", *codes), operation)
        if operation.value is None or operation.code in UNKNOWN_OUTCOME_CODES:
            return
        is_applied = operation.code == "OK" and operation.is_applied
        index = self._state_indexes.get(operation.value)
        self._verdict.record_check("write_outcome", is_applied == (index is not None), operation)
        if operation.name == "SETNX" and operation.code == "OK" and operation.key:
            self._verdict.record_check("condition", is_applied == (operation.values[operation.key] is None), operation)
        if index is not None and operation.key:
            deadline_ms = self._states[index][operation.key].deadline_ms
            duration_ms = operation.duration_ms or math.inf
            min_ms = operation.send_time_ms - ROUNDING_ERROR_MS + duration_ms
            max_ms = operation.reply_time_ms + MAX_DEADLINE_DELAY_MS + duration_ms
            self._verdict.record_check("deadline", min_ms <= deadline_ms <= max_ms, operation, deadline_ms)

    def _explain_reply(self, operation: StringOperation, earlier: Bound, end_index: int) -> Bound | None:
        """Returns the weakest bound of all states that explain the reply."""
        indexes = range(earlier.state_index, end_index)
        written_index = self._state_indexes.get(operation.value or b"")
        if written_index is not None or operation.position is not None:
            index = (written_index or bisect.bisect(self._positions, operation.position or 0)) - 1
            indexes = range(index, index + 1) if index in indexes else range(0)
        bounds = [bound for index in indexes if (bound := self._explain_values(operation, earlier, index))]
        if not bounds:
            return None
        expired_deadline_ms = min(bound.expired_deadline_ms for bound in bounds)
        if expired_deadline_ms > earlier.expired_deadline_ms:
            self._verdict.check_counts["expired_before_sweep"] += 1
        return Bound(written_index or bounds[0].state_index, expired_deadline_ms)

    def _explain_values(self, operation: StringOperation, earlier: Bound, index: int) -> Bound | None:
        expired_deadline_ms, live_deadline_ms = earlier.expired_deadline_ms, math.inf
        for key, value in operation.values.items():
            row = self._states[index].get(key)
            if value is None:
                expired_deadline_ms = max(expired_deadline_ms, row.deadline_ms if row else -math.inf)
            elif row and row.value == value:
                live_deadline_ms = min(live_deadline_ms, row.deadline_ms)
            else:
                return None
        is_valid = expired_deadline_ms < min(live_deadline_ms, operation.reply_time_ms + ROUNDING_ERROR_MS)
        return Bound(index, expired_deadline_ms) if is_valid else None
