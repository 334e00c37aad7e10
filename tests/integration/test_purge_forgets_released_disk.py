"""`fstore purge` names a disk cache of 0.3.0 that was replaced, and none that was only added."""

import time

import pytest

from harness.erasure import MarkerSearch
from harness.transfer import SHORT_RETENTION, run_command
from harness.waiting import wait_until

pytestmark = pytest.mark.released

MARKER = b"Zq7xK9vW2mJ4pR8tYb5N"


def start_released_follower(cluster, primary, third_release_binary):
    """Returns a follower of 0.3.0 whose directory `old-cache` holds the row."""
    binary, cluster.binary = cluster.binary, third_release_binary
    follower = cluster.start_follower(cache_dir=cluster.directory / "old-cache", disk_cache="16MiB", **SHORT_RETENTION)
    cluster.binary = binary
    client = primary.connect()
    client.write("TABLE.CREATE", "orders")
    client.write("ROW.PUT", "orders", "key", MARKER)
    wait_until(lambda: MarkerSearch(MARKER).search_files(cluster.directory / "old-cache"), "the disk holds the row")
    wait_until(lambda: cluster.store.list_objects("members"), "the primary stores the members")
    time.sleep(1.5)
    return follower


def restart_node(node, binary, cache_directory=None):
    node.arguments[0] = str(binary)
    if cache_directory:
        node.arguments[node.arguments.index("--cache-dir") + 1] = str(cache_directory)
    node.restart()
    node.wait_until_serving()


def assert_old_disk_is_named(cluster, primary):
    time.sleep(3)
    primary.connect().write("TABLE.DROP", "orders")
    result = run_command(cluster, "purge")
    assert MarkerSearch(MARKER).search_files(cluster.directory / "old-cache")
    assert result.returncode == 3, result.stdout


@pytest.mark.parametrize("is_rolled_back", [False, True], ids=["control", "rollback"])
def test_replaced_disk_is_named_after_a_rollback_on_its_successor(
    cluster, binary, third_release_binary, is_rolled_back
):
    primary = cluster.start_primary(create_format=3, **SHORT_RETENTION)
    follower = start_released_follower(cluster, primary, third_release_binary)
    restart_node(follower, binary, cluster.directory / "new-cache")
    time.sleep(3)
    restart_node(follower, third_release_binary if is_rolled_back else binary)
    time.sleep(3)
    restart_node(follower, binary)
    assert_old_disk_is_named(cluster, primary)


@pytest.mark.parametrize("starts_follower_first", [False, True], ids=["control", "follower_first"])
def test_disk_that_is_replaced_in_an_offline_upgrade_is_named(
    cluster, binary, third_release_binary, starts_follower_first
):
    cluster.start_store()
    cluster.binary = third_release_binary
    primary = cluster.start_primary(**SHORT_RETENTION)
    cluster.binary = binary
    follower = start_released_follower(cluster, primary, third_release_binary)
    follower.stop()
    primary.stop()
    if not starts_follower_first:
        restart_node(primary, binary)
    restart_node(follower, binary, cluster.directory / "new-cache")
    if starts_follower_first:
        time.sleep(8)
        restart_node(primary, binary)
    primary.wait_until_primary()
    assert_old_disk_is_named(cluster, primary)


@pytest.mark.xfail(reason="0.3.0 gives all disks at one address the same member id", strict=False)
def test_disk_that_was_replaced_under_a_released_primary_is_named(cluster, binary, third_release_binary):
    cluster.start_store()
    cluster.binary = third_release_binary
    primary = cluster.start_primary(**SHORT_RETENTION)
    cluster.binary = binary
    follower = start_released_follower(cluster, primary, third_release_binary)
    restart_node(follower, third_release_binary, cluster.directory / "new-cache")
    wait_until(lambda: MarkerSearch(MARKER).search_files(cluster.directory / "new-cache"), "the new disk holds the row")
    restart_node(follower, binary)
    restart_node(primary, binary)
    primary.wait_until_primary()
    assert_old_disk_is_named(cluster, primary)


def test_disk_that_was_added_under_a_released_primary_is_not_named(cluster, binary, third_release_binary):
    cluster.start_store()
    cluster.binary = third_release_binary
    primary = cluster.start_primary(**SHORT_RETENTION)
    cluster.binary = binary
    cluster.start_follower(cache_dir=cluster.directory / "cache", disk_cache="16MiB", **SHORT_RETENTION)
    wait_until(lambda: cluster.store.list_objects("members"), "the primary stores the members")
    time.sleep(1.5)  # The follower receives the list of members.
    restart_node(primary, binary)
    wait_until(lambda: primary.get_info()["cache_members_connected"] == 1, "the follower reconnects")
    result = run_command(cluster, "purge")
    assert result.returncode == 0, result.stdout
