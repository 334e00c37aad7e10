"""A full memory cache holds single rows from the disk cache, which adoptions must keep current."""

import pytest

from harness.client import WAIT
from harness.scenario import call_until_answered
from harness.values import generate_value
from harness.waiting import wait_until

ROW_COUNT = 20_000
VALUE_BYTES = 200
# Their pages are several times as large as the memory cache, and their rows a fraction of it.
HOT_KEYS = [f"{index:05}" for index in range(0, ROW_COUNT, 400)]


def write_rows(primary, keys, version):
    rows = (part for key in keys for part in (key, generate_value(VALUE_BYTES, key, version)))
    return call_until_answered(primary, "ROW.PUT", "rows", *rows)


def assert_hot_rows(client, version, *options):
    for key in HOT_KEYS:
        expected_value = None if version is None else generate_value(VALUE_BYTES, key, version)
        assert client.read("ROW.GET", "rows", key, *options).result == expected_value, (key, version)


def wait_until_rows_are_cached(node, client, version, position):
    def count_misses():
        info = node.get_info()
        return info["reads_disk_total"] + info["reads_peer_total"] + info["reads_store_miss_total"]

    def are_cached():
        earlier_count = count_misses()
        assert_hot_rows(client, version, "AFTER", position, *WAIT)
        return count_misses() - earlier_count < len(HOT_KEYS) / 4

    node.wait_for_checkpoint(position)
    wait_until(are_cached, f"{node} serves most hot rows from memory")


@pytest.mark.sanitizer
def test_cached_rows_follow_writes_snapshots_and_restarts_from_a_checkpoint(cluster):
    primary = cluster.start_primary(use_proxies=True, checkpoint_interval="50ms", retention="2s", snapshot_timeout="1s")
    primary.connect().write("TABLE.CREATE", "rows")
    position = write_rows(primary, [f"{index:05}" for index in range(ROW_COUNT)], 0)
    cache_options = {"memory_cache": "1MiB", "cache_dir": cluster.directory / "cache", "disk_cache": "128MiB"}
    follower = cluster.start_follower(use_proxies=True, **cache_options)
    client, snapshot_client = follower.connect(), follower.connect()
    wait_until_rows_are_cached(follower, client, 0, position)

    snapshot_client.call("SNAPSHOT.BEGIN", "AFTER", position, *WAIT)
    position = write_rows(primary, HOT_KEYS, 1)
    follower.wait_for_checkpoint(position)
    assert_hot_rows(snapshot_client, 0)
    wait_until_rows_are_cached(follower, client, 1, position)

    # The follower never gets the log of version 2, so it cannot know which rows have changed.
    proxies = [primary.peer_proxy, follower.store_proxy]
    for proxy in proxies:
        proxy.block()
        proxy.drop_connections()
    primary.wait_for_checkpoint(write_rows(primary, HOT_KEYS, 2))
    # The log is empty if the retention period has already passed.
    log_keys = next(reversed(cluster.store.list_log_keys().values()), set())
    position = write_rows(primary, ["other"], 2)
    wait_until(lambda: log_keys.isdisjoint(cluster.store.list_objects("log/")), "the log is collected")
    for proxy in proxies:
        proxy.heal()
    wait_until_rows_are_cached(follower, client, 2, position)

    follower.wait_for_checkpoint(primary.connect().write("ROW.DEL", "rows", *HOT_KEYS))
    assert_hot_rows(client, None)


@pytest.mark.log_nodes
@pytest.mark.history(window="2s")
def test_cached_rows_under_the_checked_workload(scenario):
    # Gets and overwrites of the same rows. In a smaller cache, the pages that an adoption warms would evict all rows.
    options = {"data_size": "32MiB", "read_rate": 4000, "write_rate": 1000, "schema_change_rate": 1}
    options |= {f"{name}_percent": 0 for name in ["list", "scan", "append", "recent_read", "recent_write"]}
    for primary in scenario.run_rounds(workload_options=None if scenario.is_long else options):
        follower = scenario.nodes[2]
        if "--cache-dir" not in follower.arguments:
            follower.arguments += ["--cache-dir", str(scenario.cluster.directory / "cache"), "--disk-cache", "1GiB"]
            follower.arguments[follower.arguments.index("--memory-cache") + 1] = "16MiB"
        follower.restart()
        wait_until(lambda: follower.get_info().get("reads_disk_total", 0) > 4000, "reads use the disk")  # noqa: B023
        scenario.workload.wait_for_progress()
        follower.pause()
        scenario.wait_for_log_collection()
        follower.resume()
        scenario.workload.wait_for_progress()
        primary.kill()
        scenario.write_marker(scenario.get_other_nodes(primary))
        primary.restart()
