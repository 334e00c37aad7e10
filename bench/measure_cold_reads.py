#!/usr/bin/python3
"""Measures what reads fetch from the store beside large values, deleted rows and runs, and what merges write for them.

Run it as `PYTHONPATH=.:tests bench/measure_cold_reads.py`. The follower's cache is far smaller than the data, and the
store has the `s3` latency. Every answer is checked.
journal/performance-0.2.0.md has the results.
"""

import argparse
import json
import random
import statistics
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from bench.measure_scale import DEFAULT_BINARY, MIB, Metrics, open_cluster
from harness.client import WAIT, Argument
from harness.cluster import Cluster, Node

NODE_OPTIONS: dict[str, Any] = {"checkpoint_interval": "1s", "threads": 1}
MERGE_WAIT_S = 5
LOAD_DURATION_S = 30


def format_key(number: int) -> bytes:
    return b"%012d" % number


def generate_value(number: int, byte_count: int) -> bytes:
    return random.Random(number).randbytes(byte_count)


def generate_ticks(rate: int) -> Iterator[tuple[int, float]]:
    """Yields an index and its intended time, `rate` times a second."""
    start_time = time.monotonic()
    for index in range(rate * LOAD_DURATION_S):
        intended_time = start_time + index / rate
        time.sleep(max(0.0, intended_time - time.monotonic()))
        yield index, intended_time


class Database:
    """A primary with the table `t`, and with an older table that takes the cache of a starting follower."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        cluster.start_store("s3")
        self.primary = cluster.start_primary(memory_cache="512MiB", **NODE_OPTIONS)
        self.client = self.primary.connect()
        self.position = 0
        self.write([["TABLE.CREATE", "filler"], ["TABLE.CREATE", "t"]])
        self.put_rows(range(8000), 4000, "filler")

    def write(self, commands: Iterable[Sequence[Argument]]) -> None:
        replies = self.client.call_pipelined(commands)
        assert all(isinstance(reply, int) for reply in replies), replies
        self.position = replies[-1]

    def put_rows(self, numbers: Sequence[int], value_bytes: int, table: str = "t") -> None:
        for index in range(0, len(numbers), 1000):
            batch = numbers[index : index + 1000]
            self.write(["ROW.PUT", table, format_key(number), generate_value(number, value_bytes)] for number in batch)

    def wait_for_checkpoint(self) -> None:
        self.primary.wait_for_checkpoint(self.position)

    def start_follower(self) -> Node:
        self.wait_for_checkpoint()
        time.sleep(MERGE_WAIT_S)
        follower = self.cluster.start_follower(memory_cache="16MiB", **NODE_OPTIONS)
        follower.wait_for_info(warm=1)
        return follower

    def measure_reads(self, follower: Node, reads: Sequence[tuple[Sequence[Argument], object]]) -> Metrics:
        """Each read is a command with its expected result."""
        client = follower.connect()
        client.read_latest("TABLE.LIST")
        start_bytes = follower.get_info()["store_bytes_read_total"]
        start_time = time.monotonic()
        for command, expected_result in reads:
            assert client.read(*command, *WAIT).result == expected_result, command
        duration_s = time.monotonic() - start_time
        byte_count = follower.get_info()["store_bytes_read_total"] - start_bytes
        return {"ms": round(duration_s * 1000 / len(reads), 1), "kib": round(byte_count / 1024 / len(reads), 1)}

    @contextmanager
    def measure_writes(self, metrics: Metrics) -> Iterator[None]:
        self.wait_for_checkpoint()
        before = self.primary.get_info()
        yield
        self.wait_for_checkpoint()
        after = self.primary.get_info()
        written_bytes = after["store_bytes_written_total"] - before["store_bytes_written_total"]
        log_bytes = after["log_bytes_total"] - before["log_bytes_total"]
        metrics["written_kib"] = written_bytes // 1024
        metrics["written_per_log_byte"] = round(written_bytes / log_bytes, 1)


def measure_large_value(database: Database) -> Metrics:
    database.put_rows(range(0, 20, 2), 100)
    database.put_rows([100], 15 * MIB)
    follower = database.start_follower()
    scan: list[Argument] = ["ROW.SCAN", "t", "FROM", format_key(18), "TO", format_key(100)]
    metrics = {
        "absent_get": database.measure_reads(follower, [(["ROW.GET", "t", format_key(101)], None)] * 5),
        "ending_scan": database.measure_reads(follower, [(scan, [format_key(18), generate_value(18, 100)])] * 5),
    }
    with database.measure_writes(metrics):
        database.put_rows(range(101, 111), 100)
    return metrics


def measure_deleted_prefix(database: Database) -> Metrics:
    database.put_rows(range(40_000), 4000)
    database.wait_for_checkpoint()
    time.sleep(MERGE_WAIT_S)
    metrics: Metrics = {}
    with database.measure_writes(metrics):
        database.write([["ROW.DEL", "t", *map(format_key, range(8000))]])
        follower = database.start_follower()
    first_row = [format_key(8000), generate_value(8000, 4000)]
    return metrics | database.measure_reads(follower, [(["ROW.SCAN", "t", "LIMIT", 1], first_row)])


def measure_queue(database: Database) -> Metrics:
    """Appends and deletes 500 rows a second, and reads the oldest row 100 times a second."""
    row_count, batch_size, value_bytes = 60_000, 50, 2000
    database.put_rows(range(row_count), value_bytes)
    follower = database.start_follower()

    def read_oldest_rows() -> list[float]:
        client = follower.connect()
        client.read_latest("TABLE.LIST")
        latencies_ms = []
        for _, intended_time in generate_ticks(100):
            reply = client.read("ROW.SCAN", "t", "LIMIT", 1, *WAIT)
            latencies_ms.append((time.monotonic() - intended_time) * 1000)
            # Each batch has one position for each put, and then one for the deletions.
            number = (reply.position - start_position) // (batch_size + 1) * batch_size
            assert reply.result == [format_key(number), generate_value(number, value_bytes)]
        return latencies_ms

    start_position = database.position
    start_bytes = follower.get_info()["store_bytes_read_total"]
    metrics: Metrics = {}
    with database.measure_writes(metrics), ThreadPoolExecutor() as pool:
        reader = pool.submit(read_oldest_rows)
        for index, _ in generate_ticks(10):
            oldest = range(index * batch_size, (index + 1) * batch_size)
            newest = [row_count + number for number in oldest]
            puts: list[list[Argument]] = [
                ["ROW.PUT", "t", format_key(number), generate_value(number, value_bytes)] for number in newest
            ]
            database.write([*puts, ["ROW.DEL", "t", *map(format_key, oldest)]])
        percentiles = statistics.quantiles(reader.result(), n=100)
    read_mib = (follower.get_info()["store_bytes_read_total"] - start_bytes) // MIB
    return metrics | {"p50_ms": round(percentiles[49], 1), "p99_ms": round(percentiles[98], 1), "read_mib": read_mib}


def measure_scattered_deletions(database: Database) -> Metrics:
    """Deletes 30% of a table at random, for which early merges cost the most."""
    row_count, batch_size = 30_000, 30
    database.put_rows(range(row_count), 550)
    database.wait_for_checkpoint()
    time.sleep(MERGE_WAIT_S)
    numbers = random.Random(1).sample(range(row_count), row_count)
    metrics: Metrics = {}
    with database.measure_writes(metrics):
        for index, _ in generate_ticks(10):
            batch = numbers[index * batch_size : (index + 1) * batch_size]
            database.write(["ROW.DEL", "t", format_key(number)] for number in batch)
    return metrics


def measure_runs(database: Database) -> Metrics:
    """Reads tables whose runs, of 100 recent and 20 scattered rows each, together exceed the cache."""
    row_count, value_bytes = 600, 550
    tables = [f"t{index}" for index in range(500)]
    generator = random.Random(1)
    recent_numbers = range(row_count - 100, row_count)
    database.write(["TABLE.CREATE", table] for table in tables)
    for is_update in (False, True):
        for index in range(0, len(tables), 10):
            numbers = [*generator.sample(range(row_count), 20), *recent_numbers] if is_update else range(row_count)
            rows = [field for number in numbers for field in (format_key(number), generate_value(number, value_bytes))]
            database.write(["ROW.PUT", table, *rows] for table in tables[index : index + 10])
        database.wait_for_checkpoint()
    follower = database.start_follower()

    def build_get(table: str) -> tuple[list[Argument], object]:
        number = generator.choice(recent_numbers)
        return ["ROW.GET", table, format_key(number)], generate_value(number, value_bytes)

    def build_scan(table: str) -> tuple[list[Argument], object]:
        first = generator.randrange(row_count - 20)
        rows = [(format_key(number), generate_value(number, value_bytes)) for number in range(first, first + 20)]
        return ["ROW.SCAN", table, "FROM", format_key(first), "LIMIT", 20], [field for row in rows for field in row]

    return {
        "recent_get": database.measure_reads(follower, list(map(build_get, tables[::2]))),
        "scan": database.measure_reads(follower, list(map(build_scan, tables[1::2]))),
    }


SCENARIOS: dict[str, Callable[[Database], Metrics]] = {
    "large-value": measure_large_value,
    "deleted-prefix": measure_deleted_prefix,
    "queue": measure_queue,
    "scattered-deletions": measure_scattered_deletions,
    "runs": measure_runs,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--scenarios", nargs="+", choices=SCENARIOS, default=list(SCENARIOS))
    parser.add_argument("--fstore", type=Path, default=DEFAULT_BINARY)
    options = parser.parse_args()
    for name in options.scenarios:
        with open_cluster(options) as cluster:
            metrics = {"scenario": name} | SCENARIOS[name](Database(cluster))
        print(json.dumps(metrics, separators=(",", ":")), flush=True)


if __name__ == "__main__":
    main()
