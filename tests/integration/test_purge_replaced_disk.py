from harness.erasure import MarkerSearch
from harness.transfer import SHORT_RETENTION, run_command
from harness.waiting import wait_until

MARKER = b"Zq7xK9vW2mJ4pR8tYb5N"


def test_purge_names_a_disk_that_another_has_replaced_at_the_same_address(cluster):
    client = cluster.start_primary(**SHORT_RETENTION).connect()
    old_directory, search = cluster.directory / "old-cache", MarkerSearch(MARKER)
    follower = cluster.start_follower(cache_dir=old_directory, disk_cache="16MiB", **SHORT_RETENTION)
    client.write("TABLE.CREATE", "orders")
    client.write("ROW.PUT", "orders", "key", MARKER)
    wait_until(lambda: search.search_files(old_directory), "the disk holds the row")
    wait_until(lambda: client.get_info()["cache_members"] == 1, "the primary knows the disk")
    follower.arguments[follower.arguments.index("--cache-dir") + 1] = str(cluster.directory / "new-cache")
    follower.restart()
    follower.wait_until_serving()
    client.write("TABLE.DROP", "orders")
    result = run_command(cluster, "purge")
    assert result.returncode == 3, result.stdout
    assert f"not erased: an earlier disk cache of node {follower.address}" in result.stdout
