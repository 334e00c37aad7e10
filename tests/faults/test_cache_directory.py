"""A follower's cache directory may be in any state: the checked workload must still get right answers."""

import os
import random
import resource
import shutil
import time
from pathlib import Path

import pytest

from harness.cluster import Cluster, Node
from harness.scenario import compute_table_digests
from harness.transfer import generate_tables, read_tables, run_successfully, write_shuffled_file
from harness.waiting import wait_until

MIB = 1 << 20
DISK_CACHE_BYTES = 16 * MIB


def start_cached_follower(cluster: Cluster, directory: Path) -> Node:
    """Its memory cache is far smaller than the data, so most pages come from the disk or the store."""
    return cluster.start_follower(memory_cache="1MiB", cache_dir=directory, disk_cache=f"{DISK_CACHE_BYTES}B")


def attach_cache_directory(node: Node, directory: Path, capacity_bytes: int = DISK_CACHE_BYTES) -> None:
    node.arguments += ["--cache-dir", str(directory), "--disk-cache", f"{capacity_bytes}B"]
    node.restart()
    node.wait_until_serving()


def wait_for_counter(node: Node, name: str, minimum: int = 1) -> None:
    wait_until(lambda: node.get_info()[name] >= minimum, f"{node} reports {name} >= {minimum}")


def wait_for_new_disk_hits(node: Node) -> None:
    wait_for_counter(node, "disk_cache_hits_total", node.get_info()["disk_cache_hits_total"] + 50)


def overwrite_random_bytes(path: Path, interval_bytes: int) -> None:
    generator = random.Random(1)
    with path.open("r+b") as file:
        for offset in range(0, path.stat().st_size, interval_bytes):
            file.seek(offset)
            file.write(generator.randbytes(8))


def load_table(node: Node, seed: str) -> None:
    client = node.connect()
    client.write("TABLE.CREATE", "rows")
    generator = random.Random(seed)
    rows = (part for index in range(4000) for part in (f"{index:05}", generator.randbytes(1000)))
    node.wait_for_checkpoint(client.write("ROW.PUT", "rows", *rows))


def fill_disk_cache(node: Node) -> None:
    node.wait_for_info(cache_coverage_percent=100)
    wait_for_counter(node, "disk_cache_bytes", 7 * MIB // 2)


@pytest.mark.log_nodes
@pytest.mark.sanitizer
def test_empty_old_corrupt_and_deleted_directory(scenario):
    directory, old_copy = scenario.cluster.directory / "cache", scenario.cluster.directory / "old-cache"
    scenario.round_count = 1
    for _ in scenario.run_rounds():
        follower = scenario.nodes[2]
        attach_cache_directory(follower, directory)
        wait_for_counter(follower, "disk_cache_bytes", MIB)
        wait_for_new_disk_hits(follower)
        shutil.copytree(directory, old_copy)

        for path in directory.iterdir():
            overwrite_random_bytes(path, 1000)
        wait_for_counter(follower, "disk_cache_errors_total")
        wait_for_new_disk_hits(follower)
        for path in directory.iterdir():
            os.truncate(path, 100)
        scenario.workload.wait_for_progress()
        shutil.rmtree(directory)
        wait_for_new_disk_hits(follower)

        for is_corrupt in [False, True]:
            follower.kill()
            shutil.copytree(old_copy, directory, dirs_exist_ok=True)
            if is_corrupt:
                overwrite_random_bytes(directory / "fstore-cache.packs", 1000)
            follower.restart()
            follower.wait_until_serving()
            wait_for_new_disk_hits(follower)


@pytest.mark.log_nodes
@pytest.mark.parametrize("deleted_name", ["", "fstore-cache.packs", "fstore-cache.directory"])
def test_running_follower_recreates_deleted_files(cluster, deleted_name):
    primary = cluster.start_primary()
    load_table(primary, "a")
    directory = cluster.directory / "cache"
    follower = cluster.start_follower(cache_dir=directory, disk_cache="1GiB")
    fill_disk_cache(follower)
    expected_paths = sorted(directory.rglob("*"))
    assert directory / "fstore-hot-pages/fstore-cache.packs" in expected_paths
    follower.wait_for_info(warm=1, disk_cache_coverage_percent=100)
    written_bytes = follower.get_info()["disk_cache_bytes_written_total"]

    if deleted_name:
        (directory / deleted_name).unlink()
    else:
        shutil.rmtree(directory)
    wait_until(lambda: sorted(directory.rglob("*")) == expected_paths, "the files exist again")
    wait_for_counter(follower, "disk_cache_errors_total")
    wait_for_counter(follower, "disk_cache_bytes_written_total", 2 * written_bytes)
    follower.wait_for_info(disk_cache_coverage_percent=100)

    follower.restart()
    follower.wait_for_info(warm=1)
    assert compute_table_digests(follower) == compute_table_digests(primary)
    assert follower.has_info(disk_cache_bytes_written_total=0, disk_cache_coverage_percent=100)


@pytest.mark.log_nodes
def test_full_file_system(scenario):
    directory = scenario.cluster.directory / "cache"
    scenario.round_count = 1
    for _ in scenario.run_rounds():
        follower = scenario.nodes[2]
        attach_cache_directory(follower, directory)
        process_id = follower.get_info()["process_id"]
        # Writes beyond the limit fail, as they do without free space. The node's log stays below it.
        resource.prlimit(process_id, resource.RLIMIT_FSIZE, (MIB // 4, resource.RLIM_INFINITY))
        wait_for_counter(follower, "disk_cache_errors_total", 2)
        scenario.workload.wait_for_progress()
        resource.prlimit(process_id, resource.RLIMIT_FSIZE, (resource.RLIM_INFINITY, resource.RLIM_INFINITY))
        wait_for_new_disk_hits(follower)


@pytest.mark.log_nodes
def test_read_only_directory_is_used_once_it_is_writable(scenario):
    directory = scenario.cluster.directory / "cache"
    directory.mkdir(mode=0o500)
    scenario.round_count = 1
    for _ in scenario.run_rounds():
        follower = scenario.nodes[2]
        if os.geteuid() == 0:
            # File modes apply to root only without this capability.
            follower.arguments[:0] = ["setpriv", "--bounding-set", "-dac_override"]
        attach_cache_directory(follower, directory)
        scenario.workload.wait_for_progress()
        assert follower.has_info(disk_cache_capacity_bytes=0)
        assert "Permission denied" in follower.read_log()
        directory.chmod(0o700)
        wait_for_new_disk_hits(follower)


@pytest.mark.log_nodes
def test_directory_of_another_database_under_load(scenario, tmp_path):
    directory = scenario.cluster.directory / "cache"
    other_cluster = Cluster(scenario.cluster.binary, tmp_path / "other")
    other_cluster.directory.mkdir()
    try:
        load_table(other_cluster.start_primary(), "x")
        fill_disk_cache(start_cached_follower(other_cluster, directory))
    finally:
        other_cluster.close()
    (directory / "unrelated").write_text("content")

    scenario.round_count = 1
    for _ in scenario.run_rounds():
        attach_cache_directory(scenario.nodes[2], directory)
        wait_for_new_disk_hits(scenario.nodes[2])
    assert (directory / "unrelated").read_text() == "content"
    assert sum(path.stat().st_size for path in directory.glob("fstore-cache.*")) <= DISK_CACHE_BYTES


@pytest.mark.log_nodes
def test_killed_follower_reads_from_its_disk_and_a_second_follower_does_not_share_it(cluster):
    primary = cluster.start_primary()
    load_table(primary, "a")
    follower = start_cached_follower(cluster, cluster.directory / "cache")
    fill_disk_cache(follower)
    follower.restart()
    follower.wait_for_info(warm=1)
    assert compute_table_digests(follower) == compute_table_digests(primary)
    assert follower.get_info()["store_bytes_read_total"] < MIB / 16
    assert follower.has_info(disk_cache_bytes_written_total=0, reads_store_miss_total=0)

    second_follower = start_cached_follower(cluster, cluster.directory / "cache")
    assert compute_table_digests(second_follower) == compute_table_digests(primary)
    wait_until(lambda: "locked by another process" in second_follower.read_log(), "the lock is reported")


@pytest.mark.log_nodes
def test_new_follower_copies_a_database_that_fits_to_its_disk(cluster, tmp_path):
    load_table(cluster.start_primary(), "a")
    follower = start_cached_follower(cluster, tmp_path / "cache")
    wait_for_counter(follower, "warm")
    assert len(compute_table_digests(follower)) == 1
    assert follower.get_info()["reads_store_miss_total"] == 0


@pytest.mark.log_nodes
def test_disk_covers_the_database_through_collection_and_an_import(scenario, tmp_path):
    scenario.round_count = 1
    for _ in scenario.run_rounds():
        follower, store = scenario.nodes[2], scenario.cluster.store
        attach_cache_directory(follower, scenario.cluster.directory / "cache", 1024 * MIB)
        follower.wait_for_info(warm=1, cache_coverage_percent=100)
        scenario.workload.wait_for_progress()
        miss_count = follower.get_info()["reads_store_miss_total"]
        old_packs = set(store.list_objects("packs/"))
        deleted_packs: set[str] = set()
        deadline = time.monotonic() + 60
        while len(deleted_packs) < 3:
            assert time.monotonic() < deadline, "no packs are collected"
            info = follower.get_info()
            assert (info["cache_coverage_percent"], info["reads_store_miss_total"]) == (100, miss_count)
            packs = set(store.list_objects("packs/"))
            deleted_packs |= old_packs - packs
            old_packs = packs

        # An import's commit does not wait for the disks, so its own rows are read only once they are covered.
        tables = generate_tables("imported", [3000, 10])
        run_successfully(scenario.cluster, "import", write_shuffled_file(tmp_path / "rows.jsonl", tables))
        follower.wait_for_checkpoint(scenario.write_marker()[1])
        follower.wait_for_info(cache_coverage_percent=100)
        assert read_tables(follower.connect(), "imported") == tables
        wait_for_new_disk_hits(follower)
        assert follower.has_info(reads_store_miss_total=miss_count, disk_cache_errors_total=0)


@pytest.mark.log_nodes
def test_files_of_version_0_1_0_are_removed(cluster, tmp_path):
    load_table(cluster.start_primary(), "a")
    directory = tmp_path / "cache"
    directory.mkdir()
    for name in ["fstore-cache.blocks", "fstore-cache.index"]:
        (directory / name).write_bytes(bytes(MIB))
    fill_disk_cache(start_cached_follower(cluster, directory))
    assert sorted(path.name for path in directory.iterdir()) == ["fstore-cache.directory", "fstore-cache.packs"]
