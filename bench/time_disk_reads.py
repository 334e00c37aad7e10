#!/usr/bin/python3
"""Times each read with small and large inputs, one request at a time, from memory and from the disk cache.

Run it as `PYTHONPATH=tests bench/time_disk_reads.py`. Each request has random keys, so a follower with a small memory
cache reads nearly all of them from its disk. Every answer is checked. docs/performance.md has the results.
"""

import argparse
import random
import statistics
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import closing
from functools import partial
from pathlib import Path

from harness.client import Argument, Client, encode_command
from harness.cluster import Cluster, Node

ROW_BYTES = 300
# By the size of the values, which is also the name of their table.
ROW_COUNTS = {ROW_BYTES: 1_000_000, 100_000: 2000, 1 << 20: 200}
WRITE_BYTES = 8 << 20
VALUE_SOURCE = random.randbytes(max(ROW_COUNTS) + max(ROW_COUNTS.values()))

# A request, and its result as RESP.
Read = tuple[list[Argument], bytes]


def format_key(index: int) -> bytes:
    return b"row:%08d" % index


def get_value(size: int, index: int) -> bytes:
    offset = index * 7919 % ROW_COUNTS[ROW_BYTES]  # The values of one page do not overlap, so it does not compress.
    return VALUE_SOURCE[offset : offset + size]


def draw_get(size: int) -> Read:
    index = random.randrange(ROW_COUNTS[size])
    return ["ROW.GET", size, format_key(index)], b"$%d\r\n%s\r\n" % (size, get_value(size, index))


def draw_absent_get() -> Read:
    return ["ROW.GET", ROW_BYTES, format_key(random.randrange(ROW_COUNTS[ROW_BYTES])) + b"x"], b"$-1\r\n"


def draw_multi_get(key_count: int) -> Read:
    indexes = random.sample(range(ROW_COUNTS[ROW_BYTES]), key_count)
    pairs = [part for index in indexes for part in (b"%d" % ROW_BYTES, format_key(index))]
    return ["ROW.MGET", key_count, *pairs], encode_command([get_value(ROW_BYTES, index) for index in indexes])


def draw_scan(row_count: int, option: str) -> Read:
    first_index = random.randrange(ROW_COUNTS[ROW_BYTES] - row_count)
    indexes = range(first_index, first_index + row_count)
    request: list[Argument] = ["ROW.SCAN", ROW_BYTES, "LIMIT", row_count, *option.split()]
    request += ["TO", format_key(indexes.stop)] if option == "REV" else ["FROM", format_key(first_index)]
    if option == "KEYSONLY":
        return request, encode_command([format_key(index) for index in indexes])
    rows = [(format_key(index), get_value(ROW_BYTES, index)) for index in indexes[:: -1 if option == "REV" else 1]]
    return request, encode_command([part for row in rows for part in row])


def draw_count(row_count: int) -> Read:
    first_index = random.randrange(ROW_COUNTS[ROW_BYTES] - row_count)
    bounds: list[Argument] = ["FROM", format_key(first_index), "TO", format_key(first_index + row_count)]
    return ["ROW.COUNT", ROW_BYTES, *bounds], b":%d\r\n" % row_count


def list_cases() -> Iterator[tuple[str, Callable[[], Read]]]:
    for size in ROW_COUNTS:
        yield f"ROW.GET, {size:,} B", partial(draw_get, size)
    yield "ROW.GET, absent", draw_absent_get
    for count in [10, 100, 1000]:
        yield f"ROW.MGET, {count:,} keys", partial(draw_multi_get, count)
    for option, counts in {"": [1, 100, 10_000], " REV": [1, 100, 10_000], " KEYSONLY": [10_000]}.items():
        for count in counts:
            yield f"ROW.SCAN{option} LIMIT {count}", partial(draw_scan, count, option.strip())
    for count in [100, 10_000]:
        yield f"ROW.COUNT LIMIT {count}", partial(draw_count, count)


def load_rows(primary: Node) -> int:
    """Returns the position of the last write."""
    writer, position = primary.connect(), 0
    writer.write("TABLE.CREATE", *ROW_COUNTS)
    for size, row_count in ROW_COUNTS.items():
        batch_count = WRITE_BYTES // size
        for first_index in range(0, row_count, batch_count):
            indexes = range(first_index, min(first_index + batch_count, row_count))
            rows = (part for index in indexes for part in (format_key(index), get_value(size, index)))
            position = writer.write("ROW.PUT", size, *rows)
            primary.wait_for_checkpoint(position)
    return position


def time_read(client: Client, read: Read) -> float:
    """Returns microseconds. It compares bytes, so that the client's parser is not measured."""
    arguments, expected = read
    request, buffer = encode_command(arguments), bytearray(len(expected))
    start_ns = time.perf_counter_ns()
    client.socket.sendall(request)
    assert (header := client.stream.readline()) == b"*3\r\n", header
    client.stream.readline()  # The position.
    client.stream.readline()  # The checkpoint id.
    client.stream.readinto(buffer)
    elapsed_ns = time.perf_counter_ns() - start_ns
    assert buffer == expected, arguments[:6]
    return elapsed_ns / 1000


def time_cases(memory_follower: Node, disk_follower: Node, case_duration_s: float) -> None:
    clients = [memory_follower.connect(), disk_follower.connect()]
    print("| Request | From memory, µs | From the disk, µs | Device KiB per request |\n| --- | --- | --- | --- |")
    for name, draw_read in list_cases():
        samples_us: list[list[float]] = []
        device_bytes = disk_follower.get_device_read_bytes()
        deadline = time.monotonic() + case_duration_s
        while time.monotonic() < deadline or len(samples_us) < 10:
            read = draw_read()
            samples_us.append([time_read(client, read) for client in clients])
        memory_us, disk_us = map(statistics.median, zip(*samples_us, strict=True))
        device_kib = (disk_follower.get_device_read_bytes() - device_bytes) / 1024 / len(samples_us)
        print(f"| {name} | {memory_us:,.0f} | {disk_us:,.0f} | {device_kib:,.0f} |", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--fstore", type=Path, default=Path("build/release/bin/fstore"))
    parser.add_argument("--directory", type=Path, help="a directory on the device under test, with 3 GB free")
    parser.add_argument("--case-duration", type=float, default=0.5, help="seconds")
    options = parser.parse_args()
    with (
        tempfile.TemporaryDirectory(dir=options.directory) as directory,
        closing(Cluster(options.fstore, Path(directory))) as cluster,
    ):
        position = load_rows(cluster.start_primary(memory_cache="1GiB", checkpoint_interval="50ms"))
        memory_follower = cluster.start_follower(memory_cache="2GiB")
        memory_follower.wait_for_info(warm=1)
        disk_follower = cluster.start_follower(
            memory_cache="64MiB", cache_dir=cluster.directory / "cache", disk_cache="2GiB"
        )
        disk_follower.wait_for_checkpoint(position)
        disk_follower.wait_for_info(warm=1, disk_cache_coverage_percent=100)
        time_cases(memory_follower, disk_follower, options.case_duration)


if __name__ == "__main__":
    main()
