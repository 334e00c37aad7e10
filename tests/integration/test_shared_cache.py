"""Followers divide the packs among their disks, and fill them without harming the writes."""

import statistics
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.client import Client
from harness.cluster import Node
from harness.members import count_store_misses, load_tables, spawn_member
from harness.process import run_program
from harness.waiting import wait_until


def is_filled(node: Node) -> bool:
    info = node.get_info()
    return bool(info["disk_cache_bytes"] >= info["disk_cache_live_bytes"] > 0)


def measure_writes(client: Client, is_finished: Callable[[], bool]) -> list[float]:
    durations_s = []
    while not is_finished():
        start_time = time.monotonic()
        client.write("ROW.PUT", "log", "key", len(durations_s))
        durations_s.append(time.monotonic() - start_time)
    return durations_s


def test_empty_followers_download_each_pack_once_and_spare_the_writes(cluster):
    """The simulation checks the p99 and the share of the bandwidth, which a busy machine would distort here."""
    store = cluster.start_store(latency_profile="s3-express")
    primary = cluster.start_primary()
    load_tables(primary, 12)
    client = primary.connect()
    client.write("TABLE.CREATE", "log")
    store.arguments += ["--total-bandwidth", "16MiB"]
    store.restart()
    store.wait_until_serving()
    client.write("ROW.PUT", "log", "key", "value")
    end_time = time.monotonic() + 1.5
    usual_durations_s = measure_writes(client, lambda: time.monotonic() > end_time)

    followers = [spawn_member(cluster) for _ in range(8)]
    with ThreadPoolExecutor(1) as executor:
        filling = executor.submit(wait_until, lambda: all(map(is_filled, followers)), "every disk has the database")
        durations_s = measure_writes(client, filling.done)
        filling.result()
    for follower in followers:
        follower.wait_for_info(warm=1)
    downloaded_bytes = sum(follower.get_info()["store_bytes_read_total"] for follower in followers)
    assert downloaded_bytes <= 1.2 * followers[0].get_info()["disk_cache_live_bytes"]
    # Eight followers that each had eight downloads would add 250 ms.
    assert statistics.median(durations_s) < statistics.median(usual_durations_s) + 0.03


@pytest.mark.sanitizer
def test_two_copies_on_small_disks_survive_a_takeover_and_the_loss_of_a_node(cluster):
    table_count = 12
    primary = cluster.start_primary()
    load_tables(primary, table_count)
    holders = [spawn_member(cluster, cache_only=True, cache_copies=2, disk_cache="48MiB") for _ in range(6)]
    reader = cluster.start_follower(memory_cache="2MiB", promotable=True, cache_absence_timeout="3s")
    for node in [*holders, reader]:
        node.wait_for_info(cache_coverage_percent=100)

    def count_copies() -> float:
        infos = [holder.get_info() for holder in holders]
        return float(sum(info["disk_cache_bytes"] for info in infos) / infos[0]["disk_cache_live_bytes"])

    wait_until(lambda: count_copies() >= 2, "the disks have two copies")
    assert not any(map(is_filled, holders))
    assert count_store_misses(reader, table_count) == 0
    assert "applied_position" not in holders[0].get_info()

    primary.kill()
    reader.wait_until_primary()
    for _ in range(2):
        holders.pop().kill()
        wait_until(lambda: count_store_misses(reader, table_count) == 0, "the other copies serve all reads")
        wait_until(lambda: count_copies() >= 2, "the remaining disks have two copies")
        reader.wait_for_info(cache_coverage_percent=100)


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        (["--cache-copies", "0"], "neither a positive integer nor auto"),
        (["--cache-copies", "two"], "neither a positive integer nor auto"),
        (["--zone", "a\nb"], "is not a name"),
        (["--cache-only"], "--cache-only requires --cache-dir"),
    ],
)
def test_invalid_options_are_named(cluster, arguments, message):
    store_url = f"http://127.0.0.1:{cluster.store_port}/fstore"
    result = run_program(cluster.binary, "follower", "--store", store_url, *arguments)
    assert result.returncode != 0
    assert message in result.stderr
