"""Replays acknowledged writes in position order, and compares every answer with the model at its position.

An indeterminate write takes effect at most once, in the order of its connection, at a position that no acknowledged
write has. That position is above all those seen before it was sent, and below that of any write sent after its reply.
The replay keeps every state that these rules allow, and an answer must agree with at least one. Refused writes are
never replayed, so any effect of one is a violation.

A router can reply while the write is still on its way to the primary. Such a write precedes only the later writes of
its connection, and those sent after the network has delivered everything.

An import reports only an upper bound of its position, so it is replayed like an indeterminate write. Its first table is
a marker that nothing drops. The import precedes the first answer that lists the marker, and without one has no effect.
"""

import bisect
import math
from collections import defaultdict
from collections.abc import Callable, Iterable
from contextlib import suppress
from typing import Any, NamedTuple

from audit.history import Operation
from audit.model import Database, RejectedError, apply_write, compute_digest, evaluate_read
from audit.verdict import RunningMaximum, Verdict


class IndeterminateWrite(NamedTuple):
    lowest_position: int
    highest_position: float
    operation: Operation


class State(NamedTuple):
    database: Database
    pending: frozenset[int]  # Indices of the indeterminate writes that can still take effect.


def deduplicate_states(states: Iterable[State]) -> list[State]:
    return list({(compute_digest(state.database), state.pending): state for state in states}.values())


def evaluate_operation(database: Database, operation: Operation) -> tuple[bool, Database, Any]:
    """Returns whether `database` explains the reply, the database afterwards, and the expected reply."""
    try:
        if operation.request.kind == "write":
            database, values = apply_write(database, operation.request.commands)
            return operation.is_committed and values == (operation.result or []), database, f"a commit with {values}"
        result = evaluate_read(database, operation.request.commands[0])
        return operation.code == "OK" and operation.result == result, database, result
    except RejectedError as rejection:
        return operation.code in rejection.args, database, rejection.args


def name_check(operation: Operation) -> str:
    match operation.request.commands[0]:
        case ("EXPORT",):
            return "export_result"
        case ("EXPORT", origin):
            return f"{origin}_result"
        case ("RESTORE", _):
            return "committed_restore"
    if operation.request.kind == "read":
        return "read_result"
    return "committed_write" if operation.is_committed else "rejected_write"


class GroupReplay:
    """The replay of one group of tables, which no request shares with another group."""

    def __init__(self, indeterminate_writes: list[IndeterminateWrite], committed_positions: list[int]) -> None:
        # The sort is stable, so the writes of one connection stay in order.
        self._writes = sorted(indeterminate_writes, key=lambda write: write.operation.send_time)
        self._committed_positions = committed_positions
        self._next_index = 0
        self._position = 0
        self._states = [State({}, frozenset())]

    def check_operation(self, operation: Operation, verdict: Verdict) -> None:
        assert operation.position is not None
        self._advance_position(operation.position)
        consistent_states, expected = [], None
        for state in self._states:
            is_consistent, database, expected = evaluate_operation(state.database, operation)
            if is_consistent:
                consistent_states.append(State(database, self._cancel_predecessors(state.pending, operation)))
        verdict.record_check(name_check(operation), bool(consistent_states), operation, expected)
        # After a violation no answer eliminates a state, so their number would grow with every indeterminate write.
        self._states = consistent_states or self._states[:1]

    def _cancel_predecessors(self, pending: frozenset[int], operation: Operation) -> frozenset[int]:
        """A write that was sent after an indeterminate one on its connection cannot be followed by it."""
        if not operation.is_committed:
            return pending
        return frozenset(
            index
            for index in pending
            if self._writes[index].operation.connection_id != operation.connection_id
            or self._writes[index].operation.reply_time >= operation.reply_time
        )

    def _advance_position(self, position: int) -> None:
        first_index = self._next_index
        while self._next_index < len(self._writes) and self._writes[self._next_index].lowest_position <= position:
            self._next_index += 1
        added = frozenset(range(first_index, self._next_index))
        states = [State(state.database, state.pending | added) for state in self._states]
        committed_count = bisect.bisect(self._committed_positions, position) - bisect.bisect(
            self._committed_positions, self._position
        )
        if any(state.pending for state in states):
            states = self._expand_states(states, position - self._position - committed_count)
            states = [state for state in states if not self._lacks_import(state, position)] or states
            states = deduplicate_states(
                State(database, frozenset(each for each in pending if self._writes[each].highest_position > position))
                for database, pending in states
            )
        self._states, self._position = states, position

    def _lacks_import(self, state: State, position: int) -> bool:
        """Returns whether an import that is known to have taken effect by `position` is still pending."""
        writes = [self._writes[index] for index in state.pending]
        return any(each.operation.request.kind == "import" and each.highest_position <= position for each in writes)

    def _expand_states(self, states: list[State], free_position_count: int) -> list[State]:
        """Adds the states that up to `free_position_count` pending writes lead to."""
        expanded = list(states)
        while states and free_position_count > 0:
            states = deduplicate_states(each for state in states for each in self._list_successors(state))
            expanded += states
            free_position_count -= 1
        return expanded

    def _list_successors(self, state: State) -> list[State]:
        successors = []
        for index in state.pending:
            operation = self._writes[index].operation
            pending = frozenset(
                other
                for other in state.pending
                if other > index or self._writes[other].operation.connection_id != operation.connection_id
            )
            with suppress(RejectedError):
                successors.append(State(apply_write(state.database, operation.request.commands)[0], pending))
        return successors


def list_all_tables(operation: Operation) -> list[bytes] | None:
    """Returns the names in an answer that covers every table of its group."""
    if operation.code != "OK":
        return None
    match operation.request.commands[0]:
        case ("EXPORT", *_):
            return [record[0] for record in operation.result]
        case ("TABLE.LIST", "PREFIX", _, "LIMIT", 100_000):
            return list(operation.result)
    return None


def bound_imports(
    imports: list[Operation], answers: list[Operation], seen: RunningMaximum, verdict: Verdict
) -> list[IndeterminateWrite]:
    """Returns the imports that took effect, and checks that those agree with what the tool reported."""
    listings = [(each.position or 0, set(names)) for each in answers if (names := list_all_tables(each)) is not None]
    writes = []
    for operation in imports:
        marker = operation.request.commands[0][2][0][0]
        bounds = [position for position, names in listings if marker in names]
        if operation.position is not None:
            is_visible = all(marker in names for position, names in listings if position >= operation.position)
            verdict.record_check("import_outcome", is_visible, operation, "its tables from its position on")
            bounds.append(operation.position)
        elif operation.code == "FAILED":
            verdict.record_check("import_outcome", not bounds, operation, "no effect")
        if bounds:
            writes.append(IndeterminateWrite(seen.get_position(operation.send_time) + 1, min(bounds), operation))
    return writes


def check_results(
    operations: list[Operation], get_delivery_time: Callable[[Operation], float], verdict: Verdict
) -> None:
    """`get_delivery_time` returns the time after which an indeterminate write can no longer reach the primary."""
    commits = [(each.send_time, each.position) for each in operations if each.is_committed and each.position]
    committed_positions = sorted(position for _, position in commits)
    seen = RunningMaximum((each.reply_time, each.position) for each in operations)
    later_commits = RunningMaximum((-send_time, -position) for send_time, position in commits)
    connection_commits = defaultdict(list)
    for operation in operations:
        if operation.is_committed:
            connection_commits[operation.connection_id].append((operation.reply_time, operation.position or 0))

    answers: defaultdict[bytes, list[Operation]] = defaultdict(list)
    indeterminate_writes: defaultdict[bytes, list[IndeterminateWrite]] = defaultdict(list)
    imports: defaultdict[bytes, list[Operation]] = defaultdict(list)
    for operation in operations:
        request = operation.request
        if operation.group is None or request.kind == "info" or request.is_invalid or request.is_forbidden:
            continue
        if request.kind == "import":
            imports[operation.group].append(operation)
        elif operation.is_indeterminate:
            limits = [each for time, each in connection_commits[operation.connection_id] if time > operation.reply_time]
            limit = min([*limits, -(later_commits.get_maximum(-get_delivery_time(operation)) or -math.inf)])
            write = IndeterminateWrite(seen.get_position(operation.send_time) + 1, limit - 1, operation)
            indeterminate_writes[operation.group].append(write)
        elif operation.position is not None:
            answers[operation.group].append(operation)

    for group, group_answers in answers.items():
        writes = indeterminate_writes[group] + bound_imports(imports[group], group_answers, seen, verdict)
        replay = GroupReplay(writes, committed_positions)
        for operation in sorted(group_answers, key=lambda each: (each.position, not each.is_committed)):
            replay.check_operation(operation, verdict)
