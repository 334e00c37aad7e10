"""A follower whose block device completes no request keeps serving its clients and adopting checkpoints."""

import mmap
import os
import random
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.client import Argument, Client
from harness.cluster import Cluster, Node
from harness.pausable_disk import PausableDisk, can_mount_pausable_disk, mount_pausable_disk
from harness.waiting import wait_until

ROW_COUNT = 8000
THREAD_COUNT = 4


@pytest.fixture
def disk(tmp_path) -> Iterator[PausableDisk]:
    """A test requests it before `cluster`, so that it outlives the nodes."""
    if not can_mount_pausable_disk():
        pytest.skip("needs the right to mount FUSE and loop devices")
    with mount_pausable_disk(tmp_path) as mounted_disk:
        yield mounted_disk


def make_value(index: int) -> bytes:
    return random.Random(index).randbytes(2000)


def load_rows(primary: Node) -> None:
    client = primary.connect()
    client.write("TABLE.CREATE", "table")
    for start in range(0, ROW_COUNT, 1000):
        rows: list[Argument] = []
        for index in range(start, start + 1000):
            rows += [index, make_value(index)]
        position = client.write("ROW.PUT", "table", *rows)
    primary.wait_for_checkpoint(position)


def start_filled_follower(cluster: Cluster, cache_directory: object) -> Node:
    follower = cluster.start_follower(
        threads=THREAD_COUNT, memory_cache="1MiB", cache_dir=cache_directory, disk_cache="128MiB"
    )
    follower.wait_for_info(warm=1, cache_coverage_percent=100)
    wait_until(lambda: follower.get_info()["disk_cache_bytes"] >= 2000 * ROW_COUNT, "the disk has the rows")
    return follower


def read_rows_on_every_thread(follower: Node, generator: random.Random) -> None:
    """Together, the pages exceed the 128 requests that the queue of a loop device holds."""
    requests = [(follower.connect(), generator.sample(range(ROW_COUNT), 120)) for _ in range(2 * THREAD_COUNT)]
    for client, indexes in requests:
        client.send(
            "ROW.MGET", len(indexes), *[str(part) for index in indexes for part in ("table", index)], "AFTER", 0
        )
    for client, indexes in requests:
        assert client.receive()[2] == [make_value(index) for index in indexes]


@pytest.mark.log_nodes
def test_hung_disk_blocks_no_thread(disk, cluster):
    primary = cluster.start_primary()
    load_rows(primary)
    follower = start_filled_follower(cluster, disk.directory)
    generator = random.Random(1)
    with disk.pause():
        read_rows_on_every_thread(follower, generator)
        assert all(follower.connect().call("PING") == "PONG" for _ in range(2 * THREAD_COUNT))
        follower.wait_for_checkpoint(primary.connect().write("ROW.PUT", "table", "new", "value"))
    follower.wait_for_info(cache_coverage_percent=100)
    hit_count = follower.get_info()["disk_cache_hits_total"]
    read_rows_on_every_thread(follower, generator)
    assert follower.get_info()["disk_cache_hits_total"] > hit_count


@pytest.mark.log_nodes
def test_peer_replaces_a_hung_disk(disk, cluster):
    load_rows(cluster.start_primary())
    peer = start_filled_follower(cluster, cluster.directory / "cache")
    follower = start_filled_follower(cluster, disk.directory)
    wait_until(lambda: follower.get_info()["peer_connections"] >= THREAD_COUNT, "the follower reaches its peer")
    generator = random.Random(2)
    with disk.pause():
        for node in [follower, follower, peer]:
            read_rows_on_every_thread(node, generator)
    assert follower.get_info()["reads_peer_total"] > 0
    assert [node.get_info()["reads_store_miss_total"] for node in [follower, peer]] == [0, 0]


@pytest.mark.log_nodes
def test_hung_disk_whose_queue_another_program_fills_blocks_no_thread(disk, cluster):
    request_count, stride_bytes = 300, 64 << 10
    path = disk.directory / "other-program"
    path.write_bytes(b"x" * request_count * stride_bytes)
    load_rows(cluster.start_primary())
    follower = start_filled_follower(cluster, disk.directory)
    with os.fdopen(os.open(path, os.O_RDONLY | os.O_DIRECT), "rb") as file, ThreadPoolExecutor(request_count) as pool:
        os.fsync(file)
        with disk.pause(), Client(follower.port, timeout_s=5) as client:
            for index in range(request_count):
                pool.submit(os.preadv, file.fileno(), [mmap.mmap(-1, mmap.PAGESIZE)], index * stride_bytes)
            time.sleep(1)  # The requests reach the queue.
            for index in range(0, ROW_COUNT, 1000):
                assert client.read("ROW.GET", "table", index).result == make_value(index)
