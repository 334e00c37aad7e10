#!/usr/bin/python3
"""Times every command with small and large inputs, one request at a time, on a local cluster.

Run it as `PYTHONPATH=tests bench/time_commands.py`. Every answer is checked. docs/performance.md has the results.
"""

import argparse
import itertools
import random
import statistics
import tempfile
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import closing
from pathlib import Path
from typing import Any

from harness.client import Argument, Client, encode_command
from harness.cluster import Cluster, Node

VALUE_SIZES = [10, 1000, 100_000, 1 << 20]
ROW_COUNT = 20_000
ROW_BYTES = 300
# The deletions of "queue" are merged into its base. Those of "archive" are few enough to stay in a run.
TABLE_ROW_COUNTS = {"queue": 100_001, "archive": 400_000}
DELETED_ROW_COUNTS = {"queue": 100_000, "archive": 6_000}
TABLE_COUNT = 16_000

Case = tuple[str, Callable[[], object]]


def format_key(index: int) -> bytes:
    return b"row:%08d" % index


class CommandTimer:
    def __init__(self, primary: Node, follower: Node, case_duration_s: float) -> None:
        self.follower = follower
        self.writer = primary.connect()
        self.reader = follower.connect()
        self.case_duration_s = case_duration_s
        self.random = random.Random()
        self.values = {size: self.random.randbytes(size) for size in VALUE_SIZES}
        self.rows = [(format_key(index), self.random.randbytes(ROW_BYTES)) for index in range(ROW_COUNT)]
        self.names = [b"shop:%05d" % index for index in range(TABLE_COUNT)]

    def load_data(self) -> None:
        self.writer.write("TABLE.CREATE", "values", "rows", "queue", "archive", "overlay", "scratch", *self.names)
        for size, value in self.values.items():
            self.writer.write("ROW.PUT", "values", size, value)
        self.writer.write("ROW.PUT", "rows", *itertools.chain(*self.rows))
        for table, row_count in TABLE_ROW_COUNTS.items():
            arguments = [part for index in range(row_count) for part in (format_key(index), b"")]
            self.follower.wait_for_checkpoint(self.writer.write("ROW.PUT", table, *arguments))
            deleted_keys = map(format_key, range(DELETED_ROW_COUNTS[table]))
            self.follower.wait_for_checkpoint(self.writer.write("ROW.DEL", table, *deleted_keys))
        self.reader.read("TABLE.LIST")

    def prepare_read(self, expected: Any, *arguments: Argument) -> Callable[[], None]:
        """Parses one reply. The timed calls compare bytes with it, so that the client's parser is not measured."""
        assert self.reader.read(*arguments).result == expected, arguments[:3]
        request = encode_command(arguments)
        self.reader.socket.sendall(request + encode_command(["PING"]))
        reply = bytearray()
        while not reply.endswith(b"+PONG\r\n"):
            reply += self.reader.socket.recv(1 << 20)
        del reply[-len(b"+PONG\r\n") :]
        buffer = bytearray(len(reply))

        def call() -> None:
            self.reader.socket.sendall(request)
            self.reader.stream.readinto(buffer)
            assert buffer == reply, arguments[:3]

        return call

    def list_read_cases(self) -> Iterator[Case]:
        yield "PING", lambda: self.reader.call("PING")
        for size, value in self.values.items():
            yield f"ROW.GET, {size:,} B", self.prepare_read(value, "ROW.GET", "values", size)
        for count in [1, 10, 100]:
            rows = self.random.sample(self.rows, count)
            pairs = [part for key, _ in rows for part in (b"rows", key)]
            yield f"ROW.MGET, {count} keys", self.prepare_read([row[1] for row in rows], "ROW.MGET", count, *pairs)
        for count in [1, 100, 10_000]:
            scan: list[Argument] = ["ROW.SCAN", "rows", "LIMIT", count]
            yield f"ROW.SCAN, {count:,} rows", self.prepare_read([*itertools.chain(*self.rows[:count])], *scan)
            expected = [*itertools.chain(*self.rows[::-1][:count])]
            yield f"ROW.SCAN REV, {count:,} rows", self.prepare_read(expected, *scan, "REV")
        for table, count in DELETED_ROW_COUNTS.items():
            name = f"ROW.SCAN past {count:,} deleted rows"
            yield name, self.prepare_read([format_key(count), b""], "ROW.SCAN", table, "LIMIT", 1)
        yield from self.list_overlay_cases()
        for count in [100, TABLE_COUNT]:
            arguments: list[Argument] = ["TABLE.LIST", "PREFIX", "shop:", "LIMIT", count]
            yield f"TABLE.LIST, {count:,} names", self.prepare_read(self.names[:count], *arguments)
        yield "SNAPSHOT.BEGIN, ROW.GET, SNAPSHOT.END", self.read_in_snapshot
        yield "ROW.GET LATEST", self.prepare_read(self.values[10], "ROW.GET", "values", 10, "LATEST")
        yield "Connect, first ROW.GET", lambda: self.read_on_new_connection()
        yield "Connect, first ROW.GET AFTER", lambda: self.read_on_new_connection("AFTER", 0)
        yield "INFO", lambda: self.reader.call("INFO")

    def list_overlay_cases(self) -> Iterator[Case]:
        """Scans past deletions that no checkpoint has merged yet. A snapshot keeps them in that state."""
        keys = [format_key(index) for index in range(DELETED_ROW_COUNTS["queue"])]
        rows = [part for key in [b"first", *keys, b"the last"] for part in (key, b"")]
        self.follower.wait_for_checkpoint(self.writer.write("ROW.PUT", "overlay", *rows))
        position = self.writer.write("ROW.DEL", "overlay", *keys)
        self.reader.read("SNAPSHOT.BEGIN", "AFTER", position)
        name = f"past {len(keys):,} deleted rows, before a checkpoint"
        yield f"ROW.SCAN {name}", self.prepare_read([b"first", b"", b"the last", b""], "ROW.SCAN", "overlay")
        yield f"ROW.SCAN REV {name}", self.prepare_read([b"the last", b"", b"first", b""], "ROW.SCAN", "overlay", "REV")
        self.reader.call("SNAPSHOT.END")
        self.follower.wait_for_checkpoint(position)  # Later cases compare replies, which contain the checkpoint id.

    def read_in_snapshot(self) -> None:
        replies = self.reader.call_pipelined([["SNAPSHOT.BEGIN"], ["ROW.GET", "values", 10], ["SNAPSHOT.END"]])
        assert replies[1][2] == self.values[10], replies

    def read_on_new_connection(self, *options: Argument) -> None:
        with Client(self.follower.port) as client:
            assert client.read("ROW.GET", "values", 10, *options).result == self.values[10]

    def list_write_cases(self) -> Iterator[Case]:
        def prepare_write(*commands: Sequence[Argument]) -> Callable[[], object]:
            return lambda: [self.writer.write(*command) for command in commands]

        for size in [VALUE_SIZES[0], VALUE_SIZES[-1]]:
            yield f"ROW.PUT, {size:,} B", prepare_write(["ROW.PUT", "scratch", "key", self.values[size]])
        yield "ROW.PUT, 100 rows", prepare_write(["ROW.PUT", "scratch", *itertools.chain(*self.rows[:100])])
        yield "ROW.DEL, 100 keys", prepare_write(["ROW.DEL", "scratch", *(row[0] for row in self.rows[:100])])
        yield "ROW.CAS", prepare_write(["ROW.CAS", "values", 10, "EXPECT", self.values[10], "PUT", self.values[10]])
        yield "TABLE.TRUNCATE", prepare_write(["TABLE.TRUNCATE", "scratch"])
        commands: list[list[Argument]] = [["TABLE.CREATE", "a"], ["TABLE.RENAME", "a", "b"], ["TABLE.DROP", "b"]]
        yield "MULTI: create, rename, drop", lambda: [int(reply) for reply in self.writer.call_transaction(*commands)]

    def time_case(self, name: str, call: Callable[[], object], prepare: Callable[[], object] = lambda: None) -> None:
        samples_us: list[float] = []
        deadline = time.monotonic() + self.case_duration_s
        while time.monotonic() < deadline or len(samples_us) < 10:
            prepare()
            start_ns = time.perf_counter_ns()
            call()
            samples_us.append((time.perf_counter_ns() - start_ns) / 1000)
        print(f"| {name} | {statistics.median(samples_us):,.0f} |", flush=True)

    def time_all_cases(self) -> None:
        print("| Request | Median, µs |\n| --- | --- |")
        for name, call in itertools.chain(self.list_read_cases(), self.list_write_cases()):
            self.time_case(name, call)
        positions = [0]

        def write_row() -> None:
            positions.append(self.writer.write("ROW.PUT", "scratch", "key", len(positions)))

        def read_row() -> None:
            reply = self.reader.read("ROW.GET", "scratch", "key", "AFTER", positions[-1])
            assert int(reply.result) == len(positions) - 1

        self.time_case("ROW.GET AFTER, right after the write", read_row, write_row)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--fstore", type=Path, default=Path("build/release/bin/fstore"))
    parser.add_argument("--latency-profile", default="s3")
    parser.add_argument("--case-duration", type=float, default=0.5, help="seconds")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory, closing(Cluster(options.fstore, Path(directory))) as cluster:
        cluster.start_store(options.latency_profile)
        primary = cluster.start_primary(memory_cache="1GiB", checkpoint_interval="1s")
        timer = CommandTimer(primary, cluster.start_follower(memory_cache="1GiB"), options.case_duration)
        timer.load_data()
        timer.time_all_cases()


if __name__ == "__main__":
    main()
