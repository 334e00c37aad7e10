"""Operators who export, restore and copy past states. The content of each is recorded as an export at its position."""

import itertools
import json
import re
import signal
import time
from collections.abc import Iterator
from contextlib import ExitStack, closing, contextmanager
from datetime import UTC, datetime
from functools import partial
from random import Random
from typing import Any

from audit.backup_checker import BEFORE_HISTORY, INTERRUPTED, UNSTORED_LOG, WINDOW_S
from audit.clients import FENCE_TABLE, GROUPS, Environment, Task, repeat_step
from audit.history import (
    ANY_NODE,
    CONNECTION_LOST,
    MIN_TERM_GAP,
    REJECTION_CODES,
    Operation,
    PastState,
    Recorder,
    Request,
)
from audit.model import list_records
from audit.tools import SHORT_LEASE_S, ToolResult, choose_interruption
from audit.transfers import parse_position, read_records
from harness.client import Argument, Client, get_error_code
from harness.cluster import DEFAULT_NODE_OPTIONS, Node, format_options
from harness.ports import format_address, reserve_ports
from harness.store import PREFIX
from harness.waiting import wait_until

Records = list[tuple[bytes, ...]]

RESTORED_GROUP = GROUPS[1]
LONG_LEASE_S = 20  # It outlasts every fault.
MAX_INTERRUPT_DELAY_S = 1.5
MIN_COPY_GAP = 1 << 44
FULL_DESTINATION_ERROR = re.compile(r" error .*PUT \S+/(backup|restored-\d+)/\S+: HTTP 507")


def call_until_decided(connect: Any, *command: Argument) -> Any:
    """Repeats `command` on new connections until it succeeds or is rejected."""

    def call_once() -> list[Any]:
        with connect() as client:
            reply = client.call(*command)
        return [reply] if get_error_code(reply) in (None, "DIVERGED", *REJECTION_CODES) else []

    return wait_until(call_once, f"{command[:2]} is answered")[0]


def find_copied_position(call: Any) -> int:
    """Follows the gaps of a copy, which may be that of another copy, back to the position of the first source."""
    position: int = call("TABLE.LIST")[0]
    # The terms of the first source begin at the time in microseconds, and a copy begins at least MIN_COPY_GAP later.
    while position > time.time() * 1e6 + MIN_COPY_GAP // 2:
        reply = call("TABLE.LIST", "AFTER", position - MIN_COPY_GAP // 2)
        assert get_error_code(reply) == "DIVERGED", reply
        position = int(re.findall(r"was copied.* at position (\d+)", reply.text)[0])
    return position


def read_prefix(call: Any, prefix: bytes, *options: Argument) -> Records:
    """The tables must not change, except that all may appear at once. The names are returned without `prefix`."""
    tables = {}
    for name in call("TABLE.LIST", "PREFIX", prefix, "LIMIT", 100_000, *options)[2]:
        parts = call("ROW.SCAN", name, "LIMIT", 100_000, *options)[2]
        tables[name.removeprefix(prefix)] = dict(zip(parts[::2], parts[1::2], strict=True))
    return list_records(tables)


def format_time(monotonic_time: float) -> str:
    """A thread switch between the two clock readings can only raise an offset."""
    offset_s = min(-time.monotonic() + time.time() for _ in range(10))
    return datetime.fromtimestamp(monotonic_time + offset_s, UTC).isoformat()


def classify_result(result: ToolResult, has_short_lease: bool, has_past_target: bool = False) -> str:
    if result.returncode == 0:
        return "OK"
    if -result.returncode in (signal.SIGKILL, signal.SIGTERM):
        return CONNECTION_LOST
    patterns = {"NOPERM": "NOPERM", BEFORE_HISTORY: "is before the history|has no history"}
    # A copy fails at once if its destination is full. Every other PUT is retried for longer than any fault lasts.
    if (result.args, result.returncode) == ("copy", 1) and FULL_DESTINATION_ERROR.search(result.stdout):
        return INTERRUPTED
    if result.args == "copy":
        patterns[UNSTORED_LOG] = "the log nodes may hold acknowledged writes"
        # The state can leave the window during a copy without a lease. The checker verifies that it has.
        has_lease = "copying without a lease" not in result.stdout or "continuing with a lease" in result.stdout
        if has_past_target and not has_lease:
            patterns[BEFORE_HISTORY] += "|no longer has the segment"
    if has_short_lease:
        patterns |= {"INDETERMINATE": "imported or none", INTERRUPTED: "after SIGTERM|lease|is not open"}
    codes = (code for code, pattern in patterns.items() if re.search(f" error .*({pattern})", result.stdout))
    return next(codes, f"EXIT_STATUS_{result.returncode}")


class Operator:
    def __init__(self, name: str, recorder: Recorder, environment: Environment) -> None:
        self._name = name
        self._recorder = recorder
        self._environment = environment
        self._tools = environment.tools
        self._random = Random(f"{environment.seed}/{name}")

    def _call_cluster(self, *command: Argument) -> Any:
        environment = self._environment
        ports = itertools.cycle(self._random.sample(environment.ports, len(environment.ports)))
        return call_until_decided(lambda: environment.access.connect_client(next(ports)), *command)

    def _begin_operation(self, request: Request, group: bytes | None = None) -> Operation:
        connection_id = self._recorder.allocate_connection_id()
        return Operation(request, group, ANY_NODE, connection_id, time.monotonic(), time.monotonic(), "OK")


class HistoryOperator(Operator):
    def __init__(
        self, name: str, recorder: Recorder, environment: Environment, sampled_states: list[PastState]
    ) -> None:
        super().__init__(name, recorder, environment)
        self._sampled_states = sampled_states
        self._indices = itertools.count()

    def sample_state(self) -> None:
        send_time = time.monotonic()
        self._sampled_states.append(PastState(send_time, self._call_cluster("ROW.GET", FENCE_TABLE, "", "LATEST")[0]))

    def _choose_state(self) -> PastState:
        """Many are about to leave the window, or have just left it."""
        states = self._sampled_states
        age_s = WINDOW_S * self._random.choice([self._random.random() ** 2] * 2 + [self._random.uniform(0.8, 1.3)])
        past_time = max(time.monotonic() - age_s, states[0].time)
        if self._random.random() < 0.4:
            return PastState(past_time)
        earlier = next(state for state in reversed(states) if state.time <= past_time)
        positions = [state.position or 0 for state in states]
        max_position = max(each for each in positions if each < (earlier.position or 0) + MIN_TERM_GAP)
        position = min((earlier.position or 0) + self._random.randrange(30), max_position)
        return PastState(earlier.time, position)

    def _choose_prefix(self) -> bytes:
        return self._random.choice(self._environment.groups).prefix

    def _run_tool(self, operation: Operation, command: str, interrupt_probability: float, **options: Any) -> None:
        """Stores the outcome and the output in `operation`. Only a run that may be interrupted has a short lease."""
        if (state := operation.request.past_state) and "LATEST" not in operation.request.options:
            options |= {"at": format_time(state.time)} if state.position is None else {"position": str(state.position)}
        interruption = choose_interruption(self._random, interrupt_probability, MAX_INTERRUPT_DELAY_S)
        options |= {"lease": f"{SHORT_LEASE_S if interruption else LONG_LEASE_S}s", "temp_dir": self._tools.directory}
        result = self._tools.run_tool(command, interruption=interruption, **options)
        operation.reply_time = time.monotonic()
        operation.code = classify_result(result, bool(interruption), "at" in options or "position" in options)
        operation.result = result.stdout[-390:]

    def _begin_export(self, origin: str, prefix: bytes, state: PastState) -> Operation:
        return self._begin_operation(Request([("EXPORT", origin)], {"AFTER": 0}, past_state=state), prefix)

    def _record_content(self, export: Operation, prefix: bytes, position: int, records: Records) -> None:
        export.group, export.code, export.position = prefix, "OK", position
        export.result = [(prefix + name, *row) for name, *row in records]
        self._recorder.record_operation(export)


class Restorer(HistoryOperator):
    def run_export_step(self) -> None:
        draw = self._random.random()
        if draw < 0.25:
            self._list_changes()
        elif draw < 0.35:
            self._run_forbidden_tool()
        else:
            self._export_state(self._choose_prefix(), self._choose_state())

    def restore_under_new_prefix(self) -> None:
        """A run that was killed leaves all tables or none, and one that failed none."""
        prefix, state = self._choose_prefix(), self._choose_state()
        new_prefix = b"r%0*d" % (len(prefix) - 1, next(self._indices))
        export = self._begin_export("restore", prefix, state)
        probability = 0 if state.position is None else 0.5
        prefixes = {"prefix": prefix.decode(), "rename_prefix": new_prefix.decode()}
        self._run_tool(export, "restore", probability, multiple_tenants=True, **prefixes)
        if match := re.search(r"from position (\d+) at (?:or before )?position (\d+)", export.result):
            records = read_prefix(self._call_cluster, new_prefix, "AFTER", match[2])
            self._record_content(export, prefix, int(match[1]), records)
        elif records := read_prefix(self._call_cluster, new_prefix, "LATEST"):
            assert export.code in (CONNECTION_LOST, "INDETERMINATE"), f"a failed restore created tables: {export}"
            self._record_content(export, prefix, state.position or 0, records)
        else:
            self._recorder.record_operation(export)
        if records:
            self._call_cluster("TABLE.DROP", *{new_prefix + record[0] for record in records})

    def restore_in_place(self) -> None:
        """While its clients write. The preceding export tells the model the content."""
        prefix, state = RESTORED_GROUP.prefix, self._choose_state()
        export = self._export_state(prefix, state)
        if export.code != "OK":
            return
        request = Request([("RESTORE", tuple(export.result))], past_state=PastState(state.time, export.position))
        for probability in (0.4, 0):
            restore = self._begin_operation(request, prefix)
            self._run_tool(restore, "restore", probability, prefix=prefix.decode(), replace=True, multiple_tenants=True)
            if match := re.search(r"from position \d+ at position (\d+)", restore.result):
                restore.code, restore.position = "OK", int(match[1])
            elif restore.code == "OK":  # It reports only an upper bound of its position.
                restore.code = "INDETERMINATE"
            restore.result = None if restore.is_committed else restore.result
            self._recorder.record_operation(restore)
            if restore.is_committed:
                break

    def _export_state(self, prefix: bytes, state: PastState) -> Operation:
        path = self._tools.directory / f"{self._name}.jsonl"
        path.unlink(missing_ok=True)
        export = self._begin_export("past_export", prefix, state)
        self._run_tool(export, "export", 0.15, prefix=prefix.decode(), output=path)
        if export.code == "OK":
            export.position, export.result = parse_position(export.result), read_records(path)
        self._recorder.record_operation(export)
        return export

    def _list_changes(self) -> None:
        prefix, state = self._choose_prefix(), PastState(time.monotonic() - WINDOW_S * self._random.random() / 2)
        listing = self._begin_operation(Request([("CHANGES",)], past_state=state), prefix)
        result = self._tools.run_tool("history", prefix=prefix.decode(), since=format_time(state.time), json=True)
        listing.reply_time, listing.code = time.monotonic(), classify_result(result, has_short_lease=False)
        positions = {json.loads(line)["position"] for line in result.stdout.splitlines() if line.startswith("{")}
        listing.result = positions if listing.code == "OK" else result.stdout[-390:]
        self._recorder.record_operation(listing)

    def _run_forbidden_tool(self) -> None:
        """The user may write the tables. The replay detects any effect."""
        command = self._random.choice(["restore", "export"])
        operation = self._begin_operation(Request([("VERIFY",)], is_forbidden=True, past_state=self._choose_state()))
        credentials = self._environment.access.get_client_options(RESTORED_GROUP.writer)
        self._run_tool(
            operation, command, 0, prefix=RESTORED_GROUP.prefix.decode(), replace=command == "restore", **credentials
        )
        self._recorder.record_operation(operation)


class Copier(HistoryOperator):
    """Repeats one backup, and reads it after every run."""

    _backup_position: int | None = None

    def run_copy_step(self) -> None:
        export = self._begin_export("copy", b"", self._choose_state())
        if self._random.random() < 0.5:
            export.request.options["LATEST"], export.request.past_state = None, PastState(time.monotonic())
        url = self._format_url("backup")
        self._run_tool(export, "copy", 0.4, to=url, verify_all=self._random.random() < 0.2)
        if export.code != "OK":
            self._recorder.record_operation(export)
            if self._backup_position is not None:  # The backup is the previous one, or this run's.
                self._read_copy(url, "follower", self._begin_operation(Request([("EXPORT", "copy")], {"AFTER": 0})))
            return
        self._backup_position = parse_position(export.result)
        assert self._read_copy(url, "follower", export) == self._backup_position
        if self._random.random() < 0.3:
            self._restore_backup(url)

    def _format_url(self, prefix: str) -> str:
        return self._tools.store_url.removesuffix(PREFIX) + prefix

    def _restore_backup(self, backup_url: str) -> None:
        """Copies the backup, and starts a primary on that."""
        url = self._format_url(f"restored-{next(self._indices)}")
        export = self._begin_export("copy", b"", PastState(time.monotonic(), self._backup_position))
        result = self._tools.run_tool("copy", store=backup_url, to=url)
        export.reply_time, export.result = time.monotonic(), result.stdout[-390:]
        export.code = classify_result(result, has_short_lease=False)
        if export.code == "OK":
            self._read_copy(url, "primary", export)
        else:
            self._recorder.record_operation(export)

    def _read_copy(self, url: str, role: str, export: Operation) -> int:
        """Returns the copied position, which must be the last of the source's tokens that the copy accepts."""
        with self._start_node(url, role) as node:

            def connect() -> Client:
                node.assert_running()
                return Client(node.port)

            call = partial(call_until_decided, connect)
            position = find_copied_position(call)
            assert get_error_code(call("TABLE.LIST", "AFTER", position + 1)) == "DIVERGED"
            assert call("TABLE.LIST", "AFTER", position)[0] >= position + MIN_COPY_GAP
            export.reply_time = time.monotonic()
            for group in self._environment.groups:
                self._record_content(export, group.prefix, position, read_prefix(call, group.prefix, "AFTER", position))
        return position

    @contextmanager
    def _start_node(self, url: str, role: str) -> Iterator[Node]:
        with ExitStack() as resources:
            port = reserve_ports(resources)
            options = format_options(DEFAULT_NODE_OPTIONS | {"store": url, "listen": format_address(port)})
            log_path = self._tools.directory / f"copy-{role}.log"
            with closing(Node(port, [self._tools.binary, role, *options], log_path, resources)) as node:
                yield node


def create_backup_tasks(recorder: Recorder, environment: Environment) -> list[Task]:
    states: list[PastState] = []
    sampler = HistoryOperator("sampler", recorder, environment, states)
    sampler.sample_state()
    steps = [
        sampler.sample_state,
        Restorer("past-exporter", recorder, environment, states).run_export_step,
        Restorer("renaming-restorer", recorder, environment, states).restore_under_new_prefix,
        Restorer("replacing-restorer", recorder, environment, states).restore_in_place,
        Copier("copier", recorder, environment, states).run_copy_step,
    ]
    return [partial(repeat_step, step, environment) for step in steps]
