"""Clients that write and read in the background, and count their outcomes."""

import json
import os
import random
import re
import subprocess
import threading
import time
import urllib.error
import urllib.request
from collections import Counter
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager
from typing import Any

from harness.client import Client, ErrorReply, encode_command, get_error_code
from harness.cluster import Cluster, Node, format_options
from harness.process import build_environment
from harness.store import format_store_url
from harness.waiting import wait_until

MIB = 1 << 20


def start_bench(cluster: Cluster, primary: Node, **options: object) -> "subprocess.Popen[str]":
    defaults = {"primary": primary.address, "store": format_store_url(cluster.store_port), "seed": 1, "writer_id": 1}
    command = [str(cluster.binary), "bench", "--json", "--no-progress", *format_options(defaults | options)]
    with (cluster.directory / "bench.txt").open("a") as log:
        bench = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=log, text=True, env=build_environment())
    cluster.add_cleanup(bench.kill)
    return bench


def finish_bench(bench: "subprocess.Popen[str]") -> dict[str, Any]:
    output = bench.communicate(timeout=170)[0]
    return dict(json.loads(output)) if output.strip().startswith("{") else {}


def get_http_status(port: int, path: str) -> int:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        with opener.open(f"http://127.0.0.1:{port}{path}", timeout=5) as response:
            return int(response.status)
    except urllib.error.HTTPError as error:
        return error.code


def describe_reply(reply: Any) -> str:
    return re.sub(r"\d+", "N", reply.text)[:90] if isinstance(reply, ErrorReply) else "OK"


class Worker:
    """Runs `run_step` on one connection until `stop`, and counts the outcomes."""

    def __init__(self, port: int, interval_s: float) -> None:
        self.port = port
        self.outcomes: Counter[str] = Counter()
        self.max_latency_s = 0.0
        self._interval_s = interval_s
        self._is_stopped = threading.Event()
        self._thread = threading.Thread(target=self._run, daemon=True)
        self._thread.start()

    def run_step(self, client: Client) -> list[Any]:
        raise NotImplementedError

    def stop(self) -> None:
        self._is_stopped.set()
        self._thread.join()

    def take_outcomes(self) -> dict[str, int]:
        outcomes, self.outcomes = self.outcomes, Counter()
        return dict(outcomes)

    def _run(self) -> None:
        due_time = time.monotonic()
        while not self._is_stopped.is_set():
            try:
                with Client(self.port, timeout_s=30) as client:
                    while not self._is_stopped.wait(due_time - time.monotonic()):
                        start_time = time.monotonic()
                        replies = self.run_step(client)
                        self.max_latency_s = max(self.max_latency_s, time.monotonic() - start_time)
                        self.outcomes.update(map(describe_reply, replies))
                        due_time = max(due_time + self._interval_s, time.monotonic() - 0.2)
            except OSError as error:
                self.outcomes[type(error).__name__] += 1
                self._is_stopped.wait(0.1)


class Writer(Worker):
    """Writes incompressible rows in pipelines. Keys ascend without `key_count`, and are chosen uniformly with it."""

    def __init__(
        self, port: int, tables: Sequence[str], value_bytes: int, bytes_per_s: float, depth: int, key_count: int = 0
    ) -> None:
        self._tables, self._value_bytes, self._depth, self._key_count = tables, value_bytes, depth, key_count
        self._pool = os.urandom(value_bytes + MIB)
        self.sent_count = 0
        super().__init__(port, depth * value_bytes / bytes_per_s)

    def run_step(self, client: Client) -> list[Any]:
        requests = []
        for _ in range(self._depth):
            self.sent_count += 1
            key = f"{random.randrange(self._key_count) if self._key_count else self.sent_count:012}"
            offset = random.randrange(MIB)
            value = self._pool[offset : offset + self._value_bytes]
            requests.append(encode_command(["ROW.PUT", random.choice(self._tables), key, value]))
        client.socket.sendall(b"".join(requests))
        return [client.receive() for _ in requests]


class Reader(Worker):
    """Reads uniformly chosen rows in pipelines."""

    def __init__(
        self,
        port: int,
        tables: Sequence[str],
        key_count: int,
        reads_per_s: float,
        depth: int = 1,
        options: Sequence[Any] = (),
    ) -> None:
        self._tables, self._key_count, self._depth, self._options = tables, key_count, depth, options
        super().__init__(port, depth / reads_per_s)

    def run_step(self, client: Client) -> list[Any]:
        keys = (f"{random.randrange(self._key_count):012}" for _ in range(self._depth))
        return client.call_pipelined([["ROW.GET", random.choice(self._tables), key, *self._options] for key in keys])


def create_tables(primary: Node, tables: Sequence[str]) -> None:
    with Client(primary.port) as client:
        for first_index in range(0, len(tables), 1000):
            replies = client.call_pipelined(
                [["TABLE.CREATE", name] for name in tables[first_index : first_index + 1000]]
            )
            assert all(isinstance(reply, int) for reply in replies), replies


class ClosedLoopWriter:
    """A closed-loop client: it sends `depth` ROW.PUT commands with incompressible values and reads their replies."""

    def __init__(
        self,
        port: int,
        tables: Sequence[str],
        value_bytes: int,
        depth: int = 1,
        rows_per_s: float | None = None,
        key_count: int | None = None,
        max_row_count: int = 10**9,
    ) -> None:
        """Keys ascend without `key_count`, and are chosen uniformly with it."""
        self.port = port
        self.key_prefix = "" if key_count else os.urandom(3).hex()
        self.acknowledged_count = 0
        self.last_position = 0
        self.errors: Counter[str] = Counter()
        self._is_stopped = threading.Event()
        arguments = (tables, value_bytes, depth, rows_per_s, key_count, max_row_count)
        self._thread = threading.Thread(target=self._run, args=arguments, daemon=True)
        self._thread.start()

    def stop(self) -> None:
        self._is_stopped.set()
        self._thread.join()

    def _run(
        self,
        tables: Sequence[str],
        value_bytes: int,
        depth: int,
        rows_per_s: float | None,
        key_count: int | None,
        max_row_count: int,
    ) -> None:
        pool = os.urandom(value_bytes + MIB)
        sent_count, due_time = 0, time.monotonic()
        while not self._is_stopped.is_set() and self.acknowledged_count < max_row_count:
            try:
                with Client(self.port, timeout_s=30) as client:
                    while not self._is_stopped.is_set() and self.acknowledged_count < max_row_count:
                        requests = []
                        for _ in range(depth):
                            sent_count += 1
                            key = f"{self.key_prefix}{random.randrange(key_count) if key_count else sent_count:012}"
                            offset = random.randrange(MIB)
                            value = pool[offset : offset + value_bytes]
                            requests.append(encode_command(["ROW.PUT", random.choice(tables), key, value]))
                        client.socket.sendall(b"".join(requests))
                        if self._receive_replies(client, depth) and self._is_stopped.wait(0.05):
                            return
                        if rows_per_s:
                            due_time = max(due_time + depth / rows_per_s, time.monotonic() - 0.1)
                            self._is_stopped.wait(due_time - time.monotonic())
            except OSError as error:
                self.errors[type(error).__name__] += 1
                self._is_stopped.wait(0.1)

    def _receive_replies(self, client: Client, reply_count: int) -> bool:
        """Returns whether a write has failed. READONLY with an address redirects the writer."""
        has_failed = False
        for _ in range(reply_count):
            reply = client.receive()
            if isinstance(reply, ErrorReply):
                has_failed = True
                self.errors[describe_reply(reply)] += 1
                if match := re.match(r"READONLY primary=[\d.]+:(\d+)", reply.text):
                    self.port = int(match[1])
            else:
                self.acknowledged_count += 1
                self.last_position = reply
        if self.port != client.socket.getpeername()[1]:
            raise ConnectionAbortedError
        return has_failed


def put_rows(client: Client, table: str, rows: Iterable[tuple[bytes, bytes]]) -> Any:
    """Returns the reply to one ROW.PUT of all `rows`."""
    return client.call("ROW.PUT", table, *(part for row in rows for part in row))


def load_rows(client: Client, table: str, rows: list[tuple[bytes, bytes]], timeout_s: float = 60) -> int:
    """Repeats a ROW.PUT that is refused, and returns its position."""
    deadline = time.monotonic() + timeout_s
    while not isinstance(reply := put_rows(client, table, rows), int):
        assert time.monotonic() < deadline, f"set-up failed: ROW.PUT on {table} replied {reply!r}"
    return reply


def wait_for_merges(client: Client) -> None:
    def are_merges_finished() -> bool:
        info = client.get_info()
        return bool(info["merge_pending_bytes"] == 0 and info["checkpoint_position"] == info["applied_position"])

    wait_until(are_merges_finished, "the primary has merged all runs")


@contextmanager
def run_writers(node: Node, writer_count: int) -> Iterator[Counter[str]]:
    """Writes rows of the table `t` until the context ends. Yields the number of replies by error code, or "OK"."""
    reply_counts: Counter[str] = Counter()
    lock = threading.Lock()
    stop_event = threading.Event()

    def write_rows(writer_index: int) -> None:
        with Client(node.port) as client:
            while not stop_event.is_set():
                code = get_error_code(client.call("ROW.PUT", "t", f"key{writer_index}", "value")) or "OK"
                with lock:
                    reply_counts[code] += 1
                if code != "OK":
                    time.sleep(0.02)

    threads = [threading.Thread(target=write_rows, args=(index,)) for index in range(writer_count)]
    for thread in threads:
        thread.start()
    try:
        yield reply_counts
    finally:
        stop_event.set()
        for thread in threads:
            thread.join()
