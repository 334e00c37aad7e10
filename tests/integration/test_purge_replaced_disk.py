"""`fstore purge` names every disk cache that it has not erased."""

import os
import shutil
import time

import pytest

from harness.erasure import MarkerSearch
from harness.transfer import SHORT_RETENTION, run_command, start_command
from harness.waiting import wait_until

MARKER = b"Zq7xK9vW2mJ4pR8tYb5N"
NO_SUCH_KEY = {"fault": "status", "status": 404, "code": "NoSuchKey", "methods": ["GET"]}


def start_follower_with_row(cluster, **primary_options):
    """Returns a client of the primary, and a follower whose directory `old-cache` holds the row."""
    client = cluster.start_primary(**SHORT_RETENTION, **primary_options).connect()
    old_directory, search = cluster.directory / "old-cache", MarkerSearch(MARKER)
    follower = cluster.start_follower(cache_dir=old_directory, disk_cache="16MiB", **SHORT_RETENTION)
    client.write("TABLE.CREATE", "orders")
    client.write("ROW.PUT", "orders", "key", MARKER)
    wait_until(lambda: search.search_files(old_directory), "the disk holds the row")
    wait_until(lambda: client.get_info()["cache_members"] == 1, "the primary knows the disk")
    return client, follower


def restart_with_empty_disk(cluster, follower):
    follower.arguments[follower.arguments.index("--cache-dir") + 1] = str(cluster.directory / "new-cache")
    follower.restart()
    follower.wait_until_serving()


def test_purge_names_a_disk_that_another_has_replaced_at_the_same_address(cluster):
    client, follower = start_follower_with_row(cluster)
    restart_with_empty_disk(cluster, follower)
    client.write("TABLE.DROP", "orders")
    result = run_command(cluster, "purge")
    assert result.returncode == 3, result.stdout
    assert f"not erased: an earlier disk cache of node {follower.address}" in result.stdout


@pytest.mark.page_store
def test_purge_names_a_replaced_disk_after_one_false_not_found(cluster):
    client, follower = start_follower_with_row(cluster)
    restart_with_empty_disk(cluster, follower)
    client.write("TABLE.DROP", "orders")
    purge = start_command(cluster, "purge")
    wait_until(lambda: "erasing the caches" in purge.read_log(), "the erasure starts")
    cluster.page_store.set_faults(NO_SUCH_KEY | {"key_contains": "/nodes", "count": 1})
    assert purge.wait_for_exit() == 3, purge.read_log()


@pytest.mark.parametrize("has_node_option", [False, True])
def test_purge_names_a_stopped_node_whose_disk_was_cloned(cluster, has_node_option):
    client, follower = start_follower_with_row(cluster)
    follower.stop()
    shutil.copytree(cluster.directory / "old-cache", cluster.directory / "new-cache")
    cluster.start_follower(cache_dir=cluster.directory / "new-cache", disk_cache="16MiB", **SHORT_RETENTION)
    time.sleep(3)  # The primary records the clone.
    client.write("TABLE.DROP", "orders")
    result = run_command(cluster, "purge", **({"node": follower.address} if has_node_option else {}))
    assert result.returncode == 3, result.stdout
    assert f"not erased: node {follower.address}" in result.stdout


def test_purge_names_a_replaced_disk_after_the_store_has_lost_the_list_of_nodes(cluster):
    client, follower = start_follower_with_row(cluster)
    restart_with_empty_disk(cluster, follower)
    for key in cluster.store.list_objects("nodes"):
        cluster.store.delete_object(key)
    client.write("TABLE.DROP", "orders")
    result = run_command(cluster, "purge")
    assert result.returncode == 3, result.stdout
    assert f"not erased: an earlier disk cache of node {follower.address}" in result.stdout


def test_purge_names_a_replaced_disk_after_the_list_of_nodes_was_lost_between_two_primaries(cluster):
    primary = cluster.start_primary(**SHORT_RETENTION)
    follower = cluster.start_follower(cache_dir=cluster.directory / "old-cache", disk_cache="16MiB", **SHORT_RETENTION)
    wait_until(lambda: primary.get_info()["cache_members"] == 1, "the primary knows the disk")
    restart_with_empty_disk(cluster, follower)
    primary.kill()
    (key,) = cluster.store.list_objects("nodes")
    cluster.store.delete_object(key)
    primary.restart()
    primary.wait_until_primary()
    wait_until(lambda: primary.get_info()["connected_followers"] == 1, "the follower reconnects")
    result = run_command(cluster, "purge")
    assert result.returncode == 3, result.stdout
    assert f"not erased: an earlier disk cache of node {follower.address}" in result.stdout


def test_purge_names_a_disk_that_was_cloned_and_then_removed(cluster):
    client, follower = start_follower_with_row(cluster)
    follower.stop()
    shutil.copytree(cluster.directory / "old-cache", cluster.directory / "clone")
    cluster.start_follower(cache_dir=cluster.directory / "clone", disk_cache="16MiB", **SHORT_RETENTION)
    time.sleep(3)  # The primary records the clone.
    cluster.spawn_node("follower", listen=follower.address, **SHORT_RETENTION)
    wait_until(lambda: client.get_info()["connected_followers"] == 2, "a node without a disk has the address")
    client.write("TABLE.DROP", "orders")
    result = run_command(cluster, "purge")
    assert result.returncode == 3, result.stdout


@pytest.mark.page_store
def test_purge_names_a_replaced_disk_on_a_store_that_accepts_only_unquoted_etags(cluster):
    cluster.start_store()
    cluster.page_store.set_faults({"fault": "reject_quoted_etag"})
    client, follower = start_follower_with_row(cluster)
    restart_with_empty_disk(cluster, follower)
    client.write("TABLE.DROP", "orders")
    result = run_command(cluster, "purge")
    assert result.returncode == 3, result.stdout
    assert f"not erased: an earlier disk cache of node {follower.address}" in result.stdout


@pytest.mark.parametrize("is_cache_accessible", [True, False])
def test_node_serves_but_is_not_erased_with_unused_hot_pages_that_it_cannot_delete(cluster, is_cache_accessible):
    client, follower = start_follower_with_row(cluster)
    follower.kill()
    directory = cluster.directory / "old-cache" / "fstore-hot-pages"
    directory.mkdir()
    (directory / "fstore-cache.packs").write_bytes(MARKER)
    directory.chmod(0o555)
    cluster.add_cleanup(lambda: directory.exists() and directory.chmod(0o755))
    directory.parent.chmod(0o755 if is_cache_accessible else 0o000)
    if os.geteuid() == 0:  # Without these capabilities, the modes apply to root too.
        capabilities = "-dac_override,-dac_read_search"
        follower.arguments[:0] = ["setpriv", f"--bounding-set={capabilities}", f"--inh-caps={capabilities}"]
    follower.restart()
    follower.wait_until_serving()
    directory.parent.chmod(0o755)
    wait_until(
        lambda: client.get_info()["cache_members"] == 1 and follower.get_info()["disk_cache_bytes"], "it has its disk"
    )
    client.write("TABLE.DROP", "orders")
    result = run_command(cluster, "purge", timeout="15s")
    assert result.returncode == 3, result.stdout
    assert "cannot delete the unused hot pages" in result.stdout

    directory.chmod(0o755)
    follower.restart()
    follower.wait_until_serving()
    assert run_command(cluster, "purge", "--caches-only").returncode == 0
    assert MarkerSearch(MARKER).search_files(directory.parent) == []
