"""Checks a recorded history against the guarantees. Each check has a name, under which the verdict counts it."""

import bisect
import math
from collections import defaultdict
from dataclasses import dataclass, field

from audit.backup_checker import check_backup_tools
from audit.history import ANY_NODE, CONNECTION_LOST, MIN_TERM_GAP, REJECTION_CODES, Operation
from audit.replay import check_results
from audit.verdict import RunningMaximum, Verdict

WRITE_TIMEOUT_S = 2
SNAPSHOT_TIMEOUT_S = 2
# Allows for the scheduling delays of a loaded machine. The longest store outage exceeds the sum.
WRITE_TIMEOUT_MARGIN_S = 5
ROUTED_WRITE_TIMEOUT_S = 4  # What docs/router.md promises after a failure of the primary.
ROUTED_SWITCHOVER_TIMEOUT_S = 10.5  # In a planned switchover, a router waits 10 s for a primary instead of 3.5 s.
MAX_POSITION = 2**53 - 1
ALLOWED_CODES = {
    "read": {"OK", "NOTABLE", "BEHIND", "STALE", "LOADING", "UNAVAILABLE", "EXPIRED"},
    "write": {"OK", *REJECTION_CODES, "READONLY", "LOADING", "UNAVAILABLE", "INDETERMINATE"},
    "info": {"OK"},
    "end": {"OK"},
    "auth": {"OK"},
    "import": {"OK", "FAILED", "INDETERMINATE"},
    "verify": {"OK", "FAILED"},
}


@dataclass
class History:
    """The operations of each connection are in request order."""

    operations: list[Operation] = field(default_factory=list)
    pauses: list[tuple[int, float, float]] = field(default_factory=list)  # A node's port, start time and end time.
    router_ports: set[int] = field(default_factory=set)
    faults: list[tuple[float, float]] = field(default_factory=list)  # From the start of each to the recovery.
    switchovers: list[tuple[float, float]] = field(default_factory=list)  # The planned ones, without any other fault.
    promotion_times: list[float] = field(default_factory=list)  # Of each planned switchover, also during faults.
    empty_windows: list[tuple[float, float]] = field(default_factory=list)  # After `fstore history --keep 0`.


class Checker:
    def __init__(self, history: History) -> None:
        self._history = history
        self._verdict = Verdict()
        operations = history.operations
        self._seen = RunningMaximum((each.reply_time, each.position) for each in operations)
        self._acknowledged = RunningMaximum(
            (each.reply_time, each.position)
            for each in operations
            if each.is_committed or each.request.kind == "import"
        )
        self._positions = sorted({each.position for each in operations if each.position is not None} | {0})
        self._node_positions, self._node_checkpoints = {}, {}
        for port in {each.node_port for each in operations}:
            replies = [each for each in operations if each.node_port == port]
            self._node_positions[port] = RunningMaximum((each.reply_time, each.position) for each in replies)
            self._node_checkpoints[port] = RunningMaximum((each.reply_time, each.checkpoint_id) for each in replies)
        routed = defaultdict(list)
        for operation in filter(self._is_routed, operations):
            for tenant in operation.request.get_tenants():
                routed[operation.node_port, tenant].append(operation)
        self._tenant_positions = {
            key: (
                RunningMaximum((each.send_time, each.position) for each in replies),
                RunningMaximum((each.reply_time, each.position) for each in replies),
            )
            for key, replies in routed.items()
        }

    def check_history(self) -> Verdict:
        connections = defaultdict(list)
        for operation in self._history.operations:
            connections[operation.connection_id].append(operation)
            self._check_code(operation)
            self._check_switchover(operation)
            self._check_lower_bounds(operation)
        for operations in connections.values():
            self._check_session(operations)
            self._check_write_timeouts(operations)
        self._check_commit_order()
        self._check_checkpoints()
        history = self._history
        check_backup_tools(history.operations, history.empty_windows, history.faults, self._verdict)
        check_results(history.operations, self._get_delivery_time, self._verdict)
        return self._verdict

    def _is_routed(self, operation: Operation) -> bool:
        return operation.node_port in self._history.router_ports

    def _get_delivery_time(self, operation: Operation) -> float:
        if not self._is_routed(operation) and operation.request.commands[0][0] != "RESTORE":
            return operation.reply_time
        return min((end for _, end in self._history.faults if end > operation.reply_time), default=math.inf)

    def _is_in_gap(self, position: int) -> bool:
        """A gap precedes a write, so a later position was seen. Clients guess only the first position of a gap."""
        index = bisect.bisect_left(self._positions, position)
        return index < len(self._positions) and self._positions[index] - position >= MIN_TERM_GAP

    def _check_code(self, operation: Operation) -> None:
        request = operation.request
        router_codes = ["UNAVAILABLE", "INDETERMINATE"] if request.kind == "write" else ["UNAVAILABLE"]
        if operation.code == CONNECTION_LOST or (operation.code in router_codes and self._is_routed(operation)):
            return  # No node has checked the request.
        if request.is_forbidden:
            expected = "EXECABORT" if request.is_transaction else "NOPERM"
            self._verdict.record_check("rights", operation.code == expected, operation, expected)
        elif request.past_state:
            pass  # See check_backup_tools().
        elif request.commands[0][0] == "EXPORT":
            self._verdict.record_check("error_code", operation.code in ("OK", "FAILED"), operation)
        elif request.is_invalid:
            expected = "EXECABORT" if request.is_transaction else "ERR"
            self._verdict.record_check("limit", operation.code == expected, operation, expected)
        elif operation.code == "DIVERGED":  # Only for a guessed token, which is in the gap before a term.
            self._verdict.record_check("error_code", self._is_in_gap(request.options.get("AFTER") or 0), operation)
        elif operation.has_refused_command:
            self._verdict.record_check("error_code", operation.code == "EXECABORT", operation, "EXECABORT")
        else:
            is_allowed = operation.code in ALLOWED_CODES[request.kind]
            is_redirection = operation.code == "READONLY" and self._is_routed(operation)
            self._verdict.record_check("error_code", is_allowed and not is_redirection, operation)

    def _check_switchover(self, operation: Operation) -> None:
        """No write is indeterminate, and a router's clients see only a delay."""
        if operation.request.kind != "write":
            return
        if any(
            start <= operation.send_time and operation.reply_time <= end for start, end in self._history.switchovers
        ):
            codes = ["INDETERMINATE", *(["UNAVAILABLE", "LOADING", CONNECTION_LOST] * self._is_routed(operation))]
            self._verdict.record_check("switchover", operation.code not in codes, operation, f"none of {codes}")

    def _check_lower_bounds(self, operation: Operation) -> None:
        """The send time is a lower bound both of the request's arrival and of the reply's production."""
        if operation.position is None:
            return
        options = operation.request.options
        minimums = {}
        if "AFTER" in options:
            minimums["after"] = options["AFTER"] or 0
        if "LATEST" in options:
            minimums["latest"] = self._acknowledged.get_position(operation.send_time)
        if "MAXSTALE" in options:
            minimums["maxstale"] = self._acknowledged.get_position(
                operation.send_time - (options["MAXSTALE"] or 0) / 1e3
            )
        if operation.request.kind == "write" and not operation.is_committed:
            minimums["rejection_order"] = self._acknowledged.get_position(operation.send_time)
        for name, minimum in minimums.items():
            self._verdict.require_minimum(name, operation.position, minimum, operation)

    def _check_session(self, operations: list[Operation]) -> None:
        position, checkpoint_id, has_read = 0, 0, False
        served_position = 0  # The highest of the reads and of INFO.
        begin: Operation | None = None
        for operation in operations:
            request = operation.request
            if request.kind == "end":
                begin = None
            elif request.kind == "read":
                self._check_snapshot(operation, begin)
            if operation.position is None:
                continue
            is_direct = operation.node_port != ANY_NODE and not self._is_routed(operation)
            if begin is None and request.kind != "write" and is_direct:
                self._check_node_order(operation)
                self._verdict.require_minimum("node_order", operation.position, served_position, operation)
                served_position = operation.position
            if begin is None and request.kind == "read" and self._is_routed(operation):
                self._check_tenant_order(operation, operations[0].send_time)
            if request.kind == "info":
                continue
            self._verdict.require_minimum("session_order", operation.position, position, operation)
            position = operation.position
            if operation.checkpoint_id is not None and not self._is_routed(operation):
                self._verdict.require_minimum("checkpoint_order", operation.checkpoint_id, checkpoint_id, operation)
                checkpoint_id = operation.checkpoint_id
            if request.kind == "read" and not has_read and "AFTER" not in request.options:
                minimum = self._seen.get_position(operation.send_time)
                self._verdict.require_minimum("first_read", operation.position, minimum, operation)
            has_read |= request.kind == "read"
            if request.commands[0][0] == "SNAPSHOT.BEGIN":
                begin = operation

    def _check_snapshot(self, operation: Operation, begin: Operation | None) -> None:
        if operation.code == "EXPIRED":
            is_due = begin is not None and operation.reply_time >= begin.send_time + SNAPSHOT_TIMEOUT_S
            if begin and self._is_routed(operation):  # A fault can cost the router the snapshot's connection.
                faults = self._history.faults
                is_due |= any(start < operation.reply_time and begin.send_time < end for start, end in faults)
            self._verdict.record_check("snapshot_expiry", is_due, operation, "no expiry before the timeout")
        elif begin and operation.position is not None:
            is_pinned = operation.position == begin.position and operation.checkpoint_id in (None, begin.checkpoint_id)
            self._verdict.record_check("snapshot_position", is_pinned, operation, str(begin))
            is_live = operation.send_time <= begin.reply_time + SNAPSHOT_TIMEOUT_S
            self._verdict.record_check("snapshot_lifetime", is_live, operation, "EXPIRED")

    def _check_tenant_order(self, operation: Operation, connection_time: float) -> None:
        """A router forgets its positions in a restart, so only the requests sent after `connection_time` count."""
        for tenant in operation.request.get_tenants():
            by_send_time, by_reply_time = self._tenant_positions[operation.node_port, tenant]
            minimum = by_reply_time.get_position(operation.send_time)
            if minimum > by_send_time.get_position(connection_time):
                self._verdict.require_minimum("tenant_order", operation.position or 0, minimum, operation)

    def _check_node_order(self, operation: Operation) -> None:
        """A node keeps its port across restarts."""
        for name, value, maxima in [
            ("node_order", operation.position, self._node_positions),
            ("checkpoint_order", operation.checkpoint_id, self._node_checkpoints),
        ]:
            if value is not None:
                minimum = maxima[operation.node_port].get_position(operation.send_time)
                self._verdict.require_minimum(name, value, minimum, operation)

    def _check_write_timeouts(self, operations: list[Operation]) -> None:
        """A write's timeout starts once the request before it is answered, and stops while the node is paused."""
        previous_reply_time = 0.0
        for operation in operations:
            start_time, previous_reply_time = max(operation.send_time, previous_reply_time), operation.reply_time
            if operation.request.kind == "write" and operation.node_port != ANY_NODE:
                paused_s = sum(
                    max(0, min(end, operation.reply_time) - max(start, start_time))
                    for port, start, end in self._history.pauses
                    if port == operation.node_port
                )
                limit_s = self._get_write_timeout(operation)
                is_timely = operation.reply_time - start_time - paused_s <= limit_s
                self._verdict.record_check("write_timeout", is_timely, operation, f"a reply in {limit_s} s")

    def _get_write_timeout(self, operation: Operation) -> float:
        if not self._is_routed(operation):
            return WRITE_TIMEOUT_S + WRITE_TIMEOUT_MARGIN_S
        overlaps_switchover = any(
            start <= time <= operation.reply_time and max(time, operation.send_time) <= end
            for start, end in self._history.faults
            for time in self._history.promotion_times
        )
        return ROUTED_SWITCHOVER_TIMEOUT_S if overlaps_switchover else ROUTED_WRITE_TIMEOUT_S

    def _check_commit_order(self) -> None:
        positions = set()
        for operation in self._history.operations:
            if operation.is_committed and operation.position is not None:
                minimum = self._seen.get_position(operation.send_time) + 1
                is_valid = minimum <= operation.position <= MAX_POSITION and operation.position not in positions
                self._verdict.record_check("commit_order", is_valid, operation, f"a unique position from {minimum}")
                positions.add(operation.position)

    def _check_checkpoints(self) -> None:
        """An id names one checkpoint position on every node, and no state precedes the checkpoint under it."""
        checkpoint_positions: dict[int | None, int] = {}
        for operation in self._history.operations:
            if operation.request.kind == "info" and isinstance(operation.result, int):
                expected = checkpoint_positions.setdefault(operation.checkpoint_id, operation.result)
                self._verdict.record_check("checkpoint_identity", operation.result == expected, operation, expected)
        for operation in self._history.operations:
            if operation.position is not None and operation.checkpoint_id in checkpoint_positions:
                minimum = checkpoint_positions[operation.checkpoint_id]
                self._verdict.require_minimum("checkpoint_identity", operation.position, minimum, operation)
