"""A member whose link, address, file system or files are faulty costs the other nodes neither time nor coverage."""

import os
import resource
import shutil

import pytest

from harness.members import count_store_misses, load_tables, spawn_member, write_table
from harness.transfer import IMPORTED_PACK_PREFIX, generate_tables, run_successfully, write_shuffled_file
from harness.waiting import wait_until

MIB = 1 << 20
TABLE_COUNT = 8


def start_filled_member(cluster, **options):
    member = spawn_member(cluster, **{"memory_cache": "2MiB"} | options)
    member.wait_for_info(warm=1, fill_percent=100, cache_coverage_percent=100)
    return member


@pytest.mark.log_nodes
def test_nobody_waits_for_a_member_with_a_slow_link(cluster):
    primary = cluster.start_primary()
    load_tables(primary, TABLE_COUNT)
    slow = start_filled_member(cluster, use_proxies=True)
    slow.peer_proxy.limit_replies(2 * MIB)
    healthy = start_filled_member(cluster, memory_cache="512MiB")
    for table_index in range(TABLE_COUNT, TABLE_COUNT + 4):
        healthy.wait_for_checkpoint(write_table(primary, table_index))
    # Each table would take 2 s.
    assert healthy.get_info()["fill_peer_bytes_total"] < 4 * MIB
    healthy.wait_for_info(disk_cache_coverage_percent=100)


@pytest.mark.log_nodes
def test_members_that_are_unreachable_or_full_hold_no_only_copy(cluster):
    primary = cluster.start_primary(cache_copies=1)
    reader = start_filled_member(cluster)
    unreachable = spawn_member(cluster, use_proxies=True)
    unreachable.peer_proxy.block()
    full = spawn_member(cluster)
    resource.prlimit(full.popen.pid, resource.RLIMIT_FSIZE, (MIB, MIB))
    reader.wait_for_info(cache_members=3)
    load_tables(primary, TABLE_COUNT)
    reader.wait_for_checkpoint(primary.get_info()["checkpoint_position"])
    reader.wait_for_info(cache_coverage_percent=100)
    assert count_store_misses(reader, TABLE_COUNT) == 0


@pytest.mark.log_nodes
@pytest.mark.page_store
def test_zeroed_pack_file_is_not_copied(cluster):
    load_tables(cluster.start_primary(), TABLE_COUNT)
    start_filled_member(cluster, cache_dir=cluster.directory / "zeroed")
    with (cluster.directory / "zeroed/fstore-cache.packs").open("r+b") as file:
        file.write(bytes(os.fstat(file.fileno()).st_size))
    follower = start_filled_member(cluster)
    cluster.page_store.set_faults({"fault": "status_503", "key_contains": "packs/"})
    assert count_store_misses(follower, TABLE_COUNT) == 0


@pytest.mark.log_nodes
@pytest.mark.page_store
def test_member_hands_over_its_only_copies_on_sigterm(cluster):
    primary = cluster.start_primary(cache_copies=1)
    leaving, remaining = (start_filled_member(cluster, disk_cache=size) for size in ["4GiB", "1GiB"])
    remaining.wait_for_info(cache_members=2)
    load_tables(primary, TABLE_COUNT)
    remaining.wait_for_checkpoint(primary.get_info()["checkpoint_position"])
    remaining.wait_for_info(cache_coverage_percent=100)
    cluster.page_store.set_faults({"fault": "status_503", "key_contains": "packs/"})
    assert leaving.stop() == 0
    assert count_store_misses(remaining, TABLE_COUNT) == 0


@pytest.mark.log_nodes
@pytest.mark.page_store
def test_follower_is_not_ready_without_the_packs_of_an_import_that_has_no_checkpoint(cluster):
    cluster.start_primary()
    no_checkpoints = {"fault": "stall", "methods": ["PUT"], "key_contains": "checkpoints/"}
    cluster.page_store.set_faults(no_checkpoints)
    path = write_shuffled_file(cluster.directory / "rows.jsonl", generate_tables("t", [8000]))
    run_successfully(cluster, "import", path)
    cluster.page_store.set_faults(
        no_checkpoints, {"fault": "stall", "methods": ["GET"], "key_contains": IMPORTED_PACK_PREFIX, "delay_ms": 2000}
    )
    follower = spawn_member(cluster, memory_cache="2MiB")
    follower.wait_for_info(ready=1)
    assert follower.get_info()["fill_store_bytes_total"] > 4 * MIB


@pytest.mark.log_nodes
@pytest.mark.page_store
def test_one_pack_that_the_store_refuses_does_not_keep_a_follower_unready(cluster):
    load_tables(cluster.start_primary(), TABLE_COUNT)
    sizes = cluster.store.list_objects("packs/")
    cluster.page_store.set_faults({"fault": "status", "status": 403, "key_contains": max(sizes, key=sizes.get)})
    follower = spawn_member(cluster)
    follower.wait_for_info(ready=1)
    assert follower.get_info()["cache_coverage_percent"] < 100


@pytest.mark.log_nodes
def test_default_disk_cache_is_a_share_of_the_file_system(cluster):
    primary = cluster.start_primary(cache_dir=cluster.directory / "missing/cache")
    wait_until(lambda: primary.get_info()["disk_cache_capacity_bytes"] > 0, "the disk cache is open")
    # Other tests write to the same file system.
    assert 0.65 < primary.get_info()["disk_cache_capacity_bytes"] / shutil.disk_usage(cluster.directory).free < 0.95
