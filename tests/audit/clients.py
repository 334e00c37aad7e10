"""Client sessions. Each group runs in its own process, so that they do not compete with the proxies for the GIL."""

import multiprocessing
import os
import pickle
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from dataclasses import dataclass
from pathlib import Path

from audit.checker import SNAPSHOT_TIMEOUT_S
from audit.history import Connection, Operation, Recorder, Request
from audit.requests import BankRequests, MixedRequests, Requests, make_write

FENCE_TABLE = b"audit-fence"
THINK_TIME_S = 0.01
READER_COUNT = 4


@dataclass(frozen=True)
class Group:
    prefix: bytes
    request_type: type[MixedRequests] | type[BankRequests]
    writer_count: int

    def create_requests(self, seed: str) -> Requests:
        return self.request_type(self.prefix, seed)


GROUPS = [
    Group(b"audit-0/", MixedRequests, writer_count=2),
    Group(b"audit-1/", MixedRequests, writer_count=2),
    Group(b"audit-bank/", BankRequests, writer_count=4),
]


def make_dump(requests: Requests) -> list[Request]:
    """Reads of the whole group."""
    scans = [Request([("ROW.SCAN", table, "LIMIT", 100_000)]) for table in requests.tables]
    return [Request([("TABLE.LIST", "PREFIX", requests.group)]), *scans]


class Session:
    """Reconnects to a random node whenever a connection ends."""

    def __init__(self, recorder: Recorder, requests: Requests, ports: list[int], stop_path: Path) -> None:
        self._recorder = recorder
        self._requests = requests
        self._random = requests.random
        self._ports = ports
        self._stop_path = stop_path
        self._needs_fence = False

    def run_connections(self, run_step: Callable[["Session", Connection], bool]) -> None:
        """`run_step` returns whether to keep the connection."""
        while self._is_running():
            port, protocol = self._random.choice(self._ports), self._random.choice([2, 3])
            with suppress(OSError), closing(Connection(self._recorder, port, self._requests.group, protocol)) as opened:
                while run_step(self, opened) and self._is_running():
                    time.sleep(THINK_TIME_S)
            time.sleep(THINK_TIME_S)

    def run_write_step(self, connection: Connection) -> bool:
        if self._needs_fence:
            # One commit bounds the positions of the indeterminate writes, which keeps the replay's search small.
            fence = connection.execute_request(make_write(("ROW.PUT", FENCE_TABLE, b"", b"")), is_modelled=False)
            self._needs_fence = not fence.is_committed
            return fence.is_committed and bool(connection.execute_pipeline(make_dump(self._requests)))
        operations = connection.execute_pipeline(self._requests.make_pipeline(connection))
        self._needs_fence = any(operation.is_indeterminate for operation in operations)
        return all(operation.code != "READONLY" for operation in operations) and self._random.random() > 0.01

    def run_read_step(self, connection: Connection) -> bool:
        draw = self._random.random()
        if draw < 0.1:
            connection.execute_request(Request([("INFO",)]))
        elif draw < 0.11:
            self._run_snapshot(connection)
        else:
            connection.execute_pipeline([self._make_read() for _ in range(self._random.choice([1, 1, 3, 10]))])
        return self._random.random() > 0.05

    def _is_running(self) -> bool:
        parent = multiprocessing.parent_process()
        return parent is not None and parent.is_alive() and not self._stop_path.exists()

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


def run_group(group: Group, seed: int, ports: list[int], stop_path: Path, output_path: Path) -> None:
    os.setsid()  # The kernel shares CPU time by session, and the proxies run in that of the parent.
    recorder = Recorder()
    steps = [Session.run_write_step] * group.writer_count + [Session.run_read_step] * READER_COUNT
    with ThreadPoolExecutor(len(steps)) as executor:
        sessions = [
            Session(recorder, group.create_requests(f"{seed}/{group.prefix.decode()}{index}"), ports, stop_path)
            for index in range(len(steps))
        ]
        list(executor.map(Session.run_connections, sessions, steps))
    output_path.write_bytes(pickle.dumps(recorder.operations))


class ClientProcesses:
    def __init__(self, seed: int, ports: list[int], output_directory: Path) -> None:
        self._stop_path = output_directory / "stop"
        self._output_paths = [output_directory / f"operations-{index}.pickle" for index in range(len(GROUPS))]
        self._processes = [
            multiprocessing.get_context("spawn").Process(
                target=run_group, args=(group, seed, ports, self._stop_path, output_path)
            )
            for group, output_path in zip(GROUPS, self._output_paths, strict=True)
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
