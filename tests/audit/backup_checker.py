"""Checks which states the history, copies and purges provide. The replay checks their content."""

from audit.history import CONNECTION_LOST, Operation
from audit.verdict import RunningMaximum, Verdict

Intervals = list[tuple[float, float]]

WINDOW_S = 6
# Times in the log are whole milliseconds, and so is the conversion between the two clocks.
CLOCK_MARGIN_S = 0.002
BEFORE_HISTORY = "BEFORE_HISTORY"
INTERRUPTED = "INTERRUPTED"  # By SIGTERM or by the expiry of a short lease. Nothing has changed.
UNSTORED_LOG = "UNSTORED_LOG"  # A copy found no working primary to store the writes on the log nodes.


def changes_schema(operation: Operation) -> bool:
    return any(command[0].startswith(("TABLE.", "RESTORE")) for command in operation.request.commands)


def has_overlap(intervals: Intervals, start_time: float, end_time: float) -> bool:
    return any(start < end_time and start_time < end for start, end in intervals)


def check_backup_tools(
    operations: list[Operation], empty_windows: Intervals, faults: Intervals, verdict: Verdict
) -> None:
    commits = [each for each in operations if each.is_committed]
    acknowledged = RunningMaximum((each.reply_time, each.position) for each in commits)
    negated_later_commits = RunningMaximum((-each.send_time, -(each.position or 0)) for each in commits)
    for operation in operations:
        name, state = operation.request.commands[0][0], operation.request.past_state
        if name == "SEARCH":
            verdict.record_check(f"{operation.request.commands[0][1]}_erasure", not operation.result, operation, [])
        if not state or operation.request.is_forbidden:
            continue
        may_have_expired = has_overlap(empty_windows, state.time, operation.reply_time)
        may_have_expired |= operation.reply_time + CLOCK_MARGIN_S >= state.time + WINDOW_S
        if operation.code == BEFORE_HISTORY:
            verdict.record_check("window", may_have_expired, operation, state)
        elif operation.code == UNSTORED_LOG:
            is_during_fault = has_overlap(faults, operation.send_time, operation.reply_time)
            verdict.record_check("window", is_during_fault and state.position is None, operation, state)
        elif operation.code not in (CONNECTION_LOST, INTERRUPTED, "INDETERMINATE"):
            verdict.record_check("window", operation.code == "OK", operation, state)
        if operation.code != "OK":
            continue

        if name == "CHANGES" and not may_have_expired:
            for each in commits:
                is_covered = state.time + CLOCK_MARGIN_S < each.send_time and each.reply_time < operation.send_time
                if is_covered and each.group == operation.group:
                    is_listed = each.position in operation.result
                    verdict.record_check("listed_change", is_listed == changes_schema(each), each, operation.result)
        elif name == "EXPORT" and state.position is not None:
            verdict.record_check("past_position", operation.position == state.position, operation, state)
        elif name == "EXPORT" and "LATEST" not in operation.request.options:
            position = operation.position or 0
            lowest = acknowledged.get_position(state.time - CLOCK_MARGIN_S)
            end = -(negated_later_commits.get_maximum(-state.time - CLOCK_MARGIN_S) or -position - 1)
            verdict.record_check("past_time", lowest <= position < end, operation, range(lowest, end))
