"""Client sessions. Each group runs in its own process, so that they do not compete with the proxies for the GIL."""

import multiprocessing
import operator
import os
import pickle
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from dataclasses import dataclass, field, replace
from functools import partial
from itertools import count
from pathlib import Path

import fstore
from audit.access import ADMINISTRATOR, Access
from audit.checker import SNAPSHOT_TIMEOUT_S
from audit.history import Connection, Operation, Recorder, Request
from audit.library import LibraryConnection
from audit.requests import (
    BankRequests,
    ColdRequests,
    CounterRequests,
    MixedRequests,
    Requests,
    make_multi_get,
    make_write,
)
from audit.tools import Tools
from audit.transfers import Transfers
from harness.ports import format_address

Task = Callable[[], None]
TaskFactory = Callable[[Recorder, "Environment"], list[Task]]

FENCE_TABLE = b"audit-fence"
FENCE = make_write(("ROW.PUT", FENCE_TABLE, b"", b""))
INFO = Request([("INFO",)])
THINK_TIME_S = 0.01
READER_COUNT = 4


@dataclass(frozen=True)
class Environment:
    seed: int
    ports: list[int]
    access: Access
    tools: Tools
    groups: list["Group"]
    router_ports: list[int] = field(default_factory=list)

    def is_running(self) -> bool:
        parent = multiprocessing.parent_process()
        return parent is not None and parent.is_alive() and not self.tools.stop_path.exists()


@dataclass(frozen=True)
class Group:
    """One merchant, with a user that reads its tables and one that writes them."""

    prefix: bytes
    request_type: type[Requests]
    writer_count: int

    @property
    def reader(self) -> str:
        return self.prefix.decode().replace("/", "-reader")

    @property
    def writer(self) -> str:
        return self.prefix.decode().replace("/", "-writer")

    def get_rights(self) -> dict[str, str]:
        prefix = self.prefix.decode()
        return {self.reader: f"read={prefix}*", self.writer: f"write={prefix}*,write={FENCE_TABLE.decode()}*"}

    def create_requests(self, seed: str) -> Requests:
        return self.request_type(self.prefix, seed)


IMPORT_GROUP = Group(b"audit-import/", MixedRequests, writer_count=1)
BANK_GROUP = Group(b"audit-bank/", BankRequests, writer_count=4)
COLD_GROUP = Group(b"audit-cold/", ColdRequests, writer_count=2)
COUNTER_GROUPS = [Group(b"audit-counters-%d/" % index, CounterRequests, writer_count=2) for index in range(3)]
GROUPS = [
    Group(b"audit-0/", MixedRequests, writer_count=2),
    Group(b"audit-1/", MixedRequests, writer_count=2),
    IMPORT_GROUP,
    BANK_GROUP,
]


def make_dump(requests: Requests) -> list[Request]:
    """Reads of the whole group."""
    scans = [Request([("ROW.SCAN", table, "LIMIT", 100_000)]) for table in requests.tables]
    return [Request([("TABLE.LIST", "PREFIX", requests.group, "LIMIT", 100_000)]), *scans]


class Session:
    """Reconnects to a random node whenever a connection ends."""

    def __init__(self, recorder: Recorder, group: Group, requests: Requests, environment: Environment) -> None:
        self._recorder = recorder
        self._group = group
        self._requests = requests
        self._random = requests.random
        self._environment = environment
        self._other_group = self._random.choice([each for each in GROUPS if each != group])
        self._other_requests = self._other_group.create_requests(str(self._random.random()))
        self._needs_fence = False

    def run_connections(self, is_writer: bool) -> None:
        """Each step returns whether to keep the connection."""
        run_step = self._run_write_step if is_writer else self._run_read_step
        merchant = self._group.writer if is_writer else self._group.reader
        access, prefix = self._environment.access, self._group.prefix
        ports = self._environment.ports + self._environment.router_ports
        while self._environment.is_running():
            port, protocol = self._random.choice(ports), self._random.choice([2, 3])
            user = self._random.choice([merchant, merchant, ADMINISTRATOR])
            with suppress(OSError), closing(Connection(self._recorder, access, port, prefix, user, protocol)) as opened:
                while run_step(opened) and self._environment.is_running():
                    time.sleep(THINK_TIME_S)
            time.sleep(THINK_TIME_S)

    def _run_write_step(self, connection: Connection) -> bool:
        if self._needs_fence:
            # One commit bounds the positions of the indeterminate writes, which keeps the replay's search small.
            fence = connection.execute_request(FENCE, is_modelled=False)
            self._needs_fence = not fence.is_committed
            return fence.is_committed and bool(connection.execute_pipeline(make_dump(self._requests)))
        requests = self._requests.make_pipeline(connection)
        if connection.user != ADMINISTRATOR and self._random.random() < 0.05:
            has_snapshot = any(request.kind == "end" for request in requests)
            requests.insert(0 if has_snapshot else self._random.randint(0, len(requests)), self._make_forbidden_write())
        if self._group in COUNTER_GROUPS and self._random.random() < 0.1:
            # The same write is forbidden to the next user of the connection.
            write = replace(next(each for each in requests if each.kind == "write"), is_forbidden=True)
            requests += [self._make_login(self._other_group.reader), write, self._make_login(connection.user)]
        operations = connection.execute_pipeline(requests)
        self._needs_fence = any(operation.is_indeterminate for operation in operations)
        return all(operation.code != "READONLY" for operation in operations) and self._random.random() > 0.01

    def _run_read_step(self, connection: Connection) -> bool:
        draw = self._random.random()
        if draw < 0.1:
            connection.execute_request(INFO)
        elif draw < 0.11:
            self._run_snapshot(connection)
        elif draw < 0.14:
            connection.execute_pipeline(self._make_deep_pipeline(connection.user))
        else:
            connection.execute_pipeline([self._make_read() for _ in range(self._random.choice([1, 1, 3, 10]))])
        return self._random.random() > 0.05

    def _make_deep_pipeline(self, user: str) -> list[Request]:
        """Gets, which a node may batch, between requests that it must not serve or reorder."""
        segments = [[self._requests.make_get()] for _ in range(self._random.choice([16, 70, 300]))]
        get, other_get = self._requests.make_get(), self._other_requests.make_get()
        # The same get is allowed, forbidden and allowed again.
        forbidden_get = replace(get, is_forbidden=True)
        extras = [[get, self._make_login(self._other_group.reader), forbidden_get, self._make_login(user), get]]
        extras += [[INFO], [self._make_read()]]
        if user != ADMINISTRATOR:
            rows = [(each.commands[0][1], each.commands[0][2]) for each in (get, other_get)]
            forbidden = [other_get, make_multi_get(rows), Request([("ROW.SCAN", rows[1][0])])]
            forbidden += [make_write(("TABLE.TRUNCATE", rows[0][0]))]
            extras += [[replace(each, is_forbidden=True)] for each in forbidden]
            extras += [[Request([("TABLE.LIST", "LIMIT", self._random.randint(1, 9))])]]
        for extra in self._random.sample(extras, self._random.randint(0, len(extras))):
            segments.insert(self._random.randint(0, len(segments)), extra)
        return [request for segment in segments for request in segment]

    def _make_login(self, user: str) -> Request:
        return Request([("AUTH", user, self._environment.access.get_password(user))])

    def _make_forbidden_write(self) -> Request:
        own_table, other_table = self._requests.tables[0], self._other_requests.tables[0]
        choices = [
            make_write(("TABLE.RENAME", other_table, self._group.prefix + b"renamed")),
            make_write(("TABLE.RENAME", own_table, other_table + b"-renamed")),
            make_write(("TABLE.DROP", own_table, other_table)),
            make_write(("TABLE.TRUNCATE", own_table), ("ROW.PUT", other_table, b"a", b"forbidden")),
        ]
        return replace(self._random.choice(choices), is_forbidden=True)

    def _choose_options(self) -> dict[str, int | None]:
        recent_position = max((each.position or 0 for each in self._recorder.operations[-20:]), default=0)
        options = [
            (0.3, "AFTER", self._random.choice([0, recent_position, recent_position + 1])),
            (0.25, "MAXSTALE", self._random.choice([50, 200, 1000])),
            (0.1, "LATEST", None),
            (0.8, "WAIT", self._random.choice([0, 50, 300])),
        ]
        return {name: value for probability, name, value in options if self._random.random() < probability}

    def _make_read(self) -> Request:
        return Request(self._requests.make_read().commands, self._choose_options())

    def _run_snapshot(self, connection: Connection) -> None:
        if connection.execute_request(Request([("SNAPSHOT.BEGIN",)], self._choose_options())).code != "OK":
            return
        end_time = time.monotonic() + self._random.choice([0.05, 0.3, 1.2]) * SNAPSHOT_TIMEOUT_S
        while time.monotonic() < end_time:
            connection.execute_pipeline([self._make_read(), self._requests.make_read()])
            time.sleep(3 * THINK_TIME_S)
        connection.execute_pipeline([*make_dump(self._requests), Request([("SNAPSHOT.END",)])])


def run_library_session(recorder: Recorder, requests: Requests, environment: Environment) -> None:
    """Transfers money through the Python client."""
    access, user = environment.access, BANK_GROUP.writer
    addresses = [format_address(port) for port in environment.ports]
    password = access.get_password(user).decode()
    with fstore.Client(addresses, user=user, password=password, tls_ca=access.authority_path) as client:
        connection = LibraryConnection(recorder, client, requests.group)
        while environment.is_running():
            if any(each.is_indeterminate for each in connection.execute_pipeline(requests.make_pipeline(connection))):
                while environment.is_running() and not connection.execute_request(FENCE, False).is_committed:
                    time.sleep(THINK_TIME_S)
            connection.restore_session()
            connection.execute_request(Request(requests.make_read().commands, {"LATEST": None}))


def repeat_step(run_step: Task, environment: Environment) -> None:
    while environment.is_running():
        run_step()
        time.sleep(10 * THINK_TIME_S)


def create_group_tasks(group: Group, recorder: Recorder, environment: Environment) -> list[Task]:
    generators = (group.create_requests(f"{environment.seed}/{group.prefix.decode()}{index}") for index in count())
    tasks: list[Task] = [
        partial(Session(recorder, group, next(generators), environment).run_connections, is_writer)
        for is_writer in [True] * group.writer_count + [False] * READER_COUNT
    ]
    if group == BANK_GROUP:
        tasks += [partial(run_library_session, recorder, next(generators), environment) for _ in range(2)]
    return tasks


def create_transfers(recorder: Recorder, environment: Environment, name: str) -> Transfers:
    requests = MixedRequests(IMPORT_GROUP.prefix, f"{environment.seed}/{name}")
    return Transfers(name, recorder, environment.tools, requests, [group.prefix for group in environment.groups])


def create_transfer_tasks(recorder: Recorder, environment: Environment) -> list[Task]:
    steps = [create_transfers(recorder, environment, f"importer{index}").run_import_step for index in range(2)]
    steps += [create_transfers(recorder, environment, "exporter").run_export_step]
    return [partial(repeat_step, step, environment) for step in steps]


def run_tasks(create_tasks: TaskFactory, environment: Environment, output_path: Path) -> None:
    os.setsid()  # The kernel shares CPU time by session, and the proxies run in that of the parent.
    recorder = Recorder()
    tasks = create_tasks(recorder, environment)
    with ThreadPoolExecutor(len(tasks)) as executor:
        list(executor.map(operator.call, tasks))
    output_path.write_bytes(pickle.dumps(recorder.operations))


class ClientProcesses:
    def __init__(self, environment: Environment, output_directory: Path, operators: Sequence[TaskFactory] = ()) -> None:
        self._stop_path = environment.tools.stop_path
        factories: list[object] = [partial(create_group_tasks, group) for group in environment.groups]
        factories += [create_transfer_tasks] if IMPORT_GROUP in environment.groups else []
        factories += operators
        self._output_paths = [output_directory / f"operations-{index}.pickle" for index in range(len(factories))]
        self._processes = [
            multiprocessing.get_context("spawn").Process(target=run_tasks, args=(factory, environment, output_path))
            for factory, output_path in zip(factories, self._output_paths, strict=True)
        ]
        for process in self._processes:
            process.start()

    def collect_operations(self) -> list[Operation]:
        """Stops the sessions."""
        self._stop_path.touch()
        operations = []
        for process, output_path in zip(self._processes, self._output_paths, strict=True):
            process.join()
            assert process.exitcode == 0, f"the clients of {output_path.name} exited with status {process.exitcode}"
            operations += pickle.loads(output_path.read_bytes())
            output_path.unlink()
        return operations

    def close(self) -> None:
        for process in self._processes:
            process.kill()
            process.join()
