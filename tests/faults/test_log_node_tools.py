"""Tools on a database whose last acknowledged writes are only on its log nodes."""

import json
import time
from datetime import UTC, datetime

import pytest

from harness.client import get_error_code
from harness.cluster import Cluster
from harness.log_node import GenerationClient, MessageType, get_generation_id
from harness.repair import damage_object, list_root_backups, repair_database
from harness.store import format_store_url
from harness.transfer import (
    SHORT_RETENTION,
    read_objects,
    replace_objects,
    run_command,
    run_successfully,
    start_command,
)
from harness.waiting import wait_until

pytestmark = pytest.mark.page_store

FAIL_SEGMENTS = {"fault": "status_503", "methods": ["PUT"], "key_contains": "log/"}
DELAY_SEGMENTS = {"fault": "stall", "methods": ["PUT"], "key_contains": "log/", "delay_ms": 1000}
SECRET = b"secret-of-a-customer"


def start_database(cluster, **options):
    """Returns the primary and a connection to it. The store has the table `orders`."""
    primary = cluster.start_primary(**options)
    cluster.enable_log_nodes()
    writer = primary.connect()
    writer.write("TABLE.CREATE", "orders")
    primary.wait_for_checkpoint(writer.write("ROW.PUT", "orders", "1", "stored"))
    return primary, writer


def crash_after_unstored_write(cluster, primary):
    cluster.page_store.set_faults(FAIL_SEGMENTS)
    primary.connect().write("ROW.PUT", "orders", "2", "unstored")
    primary.kill()
    cluster.page_store.set_faults()


def scan_orders(node):
    return node.connect().read_latest("ROW.SCAN", "orders")[1::2]


def get_other_url(cluster):
    return format_store_url(cluster.store_port) + "-other"


def list_holders(cluster):
    return [node for node in cluster.log_nodes if SECRET in cluster.read_log_file(node)]


def test_export_copy_and_restore_include_a_write_that_the_store_lacks(cluster):
    _, writer = start_database(cluster, create_history="1h")
    cluster.page_store.set_faults(DELAY_SEGMENTS)
    writer.write("TABLE.CREATE", "orders2")
    position = writer.write("ROW.PUT", "orders", "2", "unstored")
    restore_options = {"position": position, "prefix": "orders", "rename_prefix": "old", "multiple_tenants": True}
    tools = [
        start_command(cluster, "export"),
        start_command(cluster, "copy", to=get_other_url(cluster)),
        start_command(cluster, "restore", dry_run=True, **restore_options),
        start_command(cluster, "history", prefix="orders"),
    ]
    assert [tool.wait_for_exit() for tool in tools] == [0, 0, 0, 0]
    assert '"value":"unstored"' in tools[0].read_log()
    assert "old2" in tools[2].read_log()
    assert "orders2" in tools[3].read_log()
    copy = cluster.start_primary(store=get_other_url(cluster))
    assert scan_orders(copy) == [b"stored", b"unstored"]
    assert copy.has_info(log_commits_on="store", log_nodes_configured=0)


def test_time_selects_a_write_within_a_stored_segment(cluster):
    _, writer = start_database(cluster, create_history="1h")
    times = []
    for index in range(5):
        writer.write("TABLE.CREATE", f"timed{index}")
        writer.write("ROW.PUT", f"timed{index}", "key", "value")
        time.sleep(0.003)
        times.append(datetime.now(UTC).isoformat(timespec="milliseconds"))
        time.sleep(0.003)
    exports = [run_successfully(cluster, "export", prefix="timed", at=each) for each in times]
    assert [export.count('"value":"value"') for export in exports] == [1, 2, 3, 4, 5]
    changes = run_successfully(cluster, "history", prefix="timed", since=times[1], until=times[3])
    assert [index for index in range(5) if f"timed{index}" in changes] == [2, 3]


def test_copy_without_a_primary_names_the_position_that_the_store_has(cluster):
    primary, _ = start_database(cluster)
    crash_after_unstored_write(cluster, primary)
    result = run_command(cluster, "copy", to=get_other_url(cluster))
    assert (result.returncode, "with --position 2" in result.stderr) == (1, True), result.stderr
    run_successfully(cluster, "copy", to=get_other_url(cluster), position=2)

    successor = cluster.start_primary()
    assert successor.stop() == 0
    for node in cluster.log_nodes:
        node.kill()
    run_successfully(cluster, "copy", to=get_other_url(cluster))
    assert scan_orders(cluster.start_primary(store=get_other_url(cluster))) == [b"stored", b"unstored"]


def test_duplicate_never_contacts_the_log_nodes(cluster):
    primary = cluster.start_primary(checkpoint_interval="1h")
    proxies = [cluster.start_proxy(cluster.start_log_node().port) for _ in range(3)]
    assert cluster.run_log_command(nodes=",".join(f"127.0.0.1:{proxy.port}" for proxy in proxies)).returncode == 0
    writer = primary.connect()
    writer.write("TABLE.CREATE", "orders")
    writer.call("LOG.WAIT", writer.write("ROW.PUT", "orders", "1", "stored"), "WAIT", 30_000)
    crash_after_unstored_write(cluster, primary)
    cluster.store.copy_objects(cluster.store.list_objects(), "database-other")
    connection_counts = [proxy.connection_count for proxy in proxies]

    url = get_other_url(cluster)
    assert cluster.run_log_command(store=url).stdout == "writes commit in the store\n"
    assert "is a duplicate" in cluster.run_log_command(store=url, store_only=True).stderr
    run_successfully(cluster, "copy", store=url, to=url + "2")
    duplicate = cluster.start_primary(store=url, **SHORT_RETENTION)
    assert scan_orders(duplicate) == [b"stored"]
    duplicate.connect().write("ROW.PUT", "orders", "2", "duplicate")
    assert (
        json.loads(run_command(cluster, "status", store=url, json=True, interval="10ms").stdout)["log"]["nodes"] == []
    )
    assert [proxy.connection_count for proxy in proxies] == connection_counts
    assert scan_orders(cluster.start_primary()) == [b"stored", b"unstored"]


def open_other_store(cluster):
    """Returns a cluster whose store has the objects of `cluster` under the same bucket and prefix."""
    (cluster.directory / "other").mkdir()
    other = Cluster(cluster.binary, cluster.directory / "other")
    cluster.add_cleanup(other.close)
    other.start_store()
    replace_objects(other, read_objects(cluster))
    return other


def count_generations(log_node):
    return sum(name.removeprefix("generation").isdigit() for name in log_node.get_info())


@pytest.mark.parametrize("is_copied_after_crash", [True, False])
def test_duplicate_in_another_store_leaves_the_generations_of_its_original(cluster, is_copied_after_crash):
    primary, _ = start_database(cluster)
    if not is_copied_after_crash:
        assert primary.stop() == 0
        other = open_other_store(cluster)
        primary = cluster.start_primary()
        primary.wait_for_info(log_members_working=3)
    crash_after_unstored_write(cluster, primary)
    if is_copied_after_crash:
        other = open_other_store(cluster)
    other.start_primary().wait_for_info(log_members_working=3)
    # Once the duplicate has deleted a generation of its own, it has deleted all that it ever will.
    other.nodes[0].kill()
    duplicate = other.start_primary()
    duplicate.connect().write("ROW.PUT", "orders", "3", "duplicate")
    wait_until(lambda: all(count_generations(node) <= 2 for node in cluster.log_nodes), "the duplicate deletes")
    assert scan_orders(cluster.start_primary()) == [b"stored", b"unstored"]
    duplicate.kill()
    assert scan_orders(other.start_primary())[-1] == b"duplicate"


def test_successor_deletes_the_generation_of_a_verified_primary_with_another_store_address(cluster):
    primary, _ = start_database(cluster, use_proxies=True)
    follower = cluster.start_follower(promotable=True)
    assert scan_orders(follower) == [b"stored"]
    primary.kill()
    follower.wait_until_primary()
    follower.connect().write("ROW.PUT", "orders", "2", "later")
    wait_until(lambda: all(count_generations(node) == 1 for node in cluster.log_nodes), "the old generation is deleted")


def test_purge_erases_a_deletion_that_the_store_lacks(cluster):
    primary, writer = start_database(cluster, **SHORT_RETENTION)
    primary.wait_for_checkpoint(writer.write("ROW.PUT", "orders", SECRET, SECRET))
    cluster.page_store.set_faults(DELAY_SEGMENTS)
    position = writer.write("ROW.DEL", "orders", SECRET)
    assert list_holders(cluster)
    output = run_successfully(cluster, "purge")
    assert f"purged up to position {position}:" in output
    assert "erased 3 log nodes" in output
    assert not list_holders(cluster)


def test_purge_reports_a_removed_log_node_until_it_is_erased(cluster):
    _, writer = start_database(cluster, **SHORT_RETENTION)
    *survivors, removed = cluster.log_nodes
    cluster.page_store.set_faults(FAIL_SEGMENTS)
    writer.write("ROW.PUT", "orders", "2", SECRET)
    wait_until(lambda: removed in list_holders(cluster), "the log node has the row")
    removed.kill()
    cluster.page_store.set_faults()
    members = [*survivors, cluster.start_log_node()]
    assert cluster.run_log_command(nodes=",".join(node.address for node in members)).returncode == 0
    writer.write("ROW.DEL", "orders", "2")

    result = run_command(cluster, "purge")
    assert (result.returncode, f"not erased: log node {removed.address}" in result.stdout) == (3, True), result
    assert list_holders(cluster) == [removed]
    removed.restart()
    removed.wait_for_info(role="log-node")
    assert "erased 4 log nodes" in run_successfully(cluster, "purge", caches_only=True)
    assert not list_holders(cluster)


@pytest.mark.parametrize("lost_count", [0, 1, 2])
def test_repair_of_the_root_finds_the_writes_on_the_log_nodes(cluster, lost_count):
    """The newest backup of the root precedes the generation, whose first batches are erased."""
    primary, _ = start_database(cluster)
    assert list_root_backups(cluster)
    cluster.page_store.set_faults(FAIL_SEGMENTS)
    primary.connect().write("ROW.PUT", "orders", "2", SECRET)
    wait_until(lambda: len(list_holders(cluster)) == 3, "each log node has the row")
    for node in [primary, *cluster.log_nodes[:lost_count]]:
        node.kill()
    cluster.page_store.set_faults()
    damage_object(cluster, "root")
    assert "adds the later writes of the log nodes" in repair_database(cluster, loses_data=lost_count == 2)
    assert scan_orders(cluster.start_primary()) == [b"stored", SECRET]


def test_repair_of_the_root_ignores_a_generation_whose_overlap_has_not_finished(cluster):
    """The new generation has only the last write, and the store lacks the one before it."""
    primary, writer = start_database(cluster)
    cluster.page_store.set_faults(FAIL_SEGMENTS)
    for key in "234":
        writer.write("ROW.PUT", "orders", key, key)
        time.sleep(0.3)  # The next write starts another segment.
    primary.kill()
    cluster.page_store.set_faults()
    for node in cluster.log_nodes:
        state = dict(field.split("=") for field in node.get_info()["generation0"].split(","))
        old_id = get_generation_id(node)
        old_generation = GenerationClient(node.connect(), old_id)
        batches = old_generation.send_request(MessageType.READ, int(state["first_index"])).batches
        new_generation = GenerationClient(node.connect(), [*old_id[:2], old_id[2] + 2, old_id[3]])
        new_generation.create_generation()
        new_generation.append_batch(0, batches[-1])
    damage_object(cluster, "root")
    repair_database(cluster)
    assert scan_orders(cluster.start_primary()) == [b"stored", b"2", b"3", b"4"]


def test_repair_of_a_manifest_keeps_the_writes_on_the_log_nodes(cluster):
    primary, _ = start_database(cluster)
    crash_after_unstored_write(cluster, primary)
    damage_object(cluster, max(key for key in cluster.store.list_objects("checkpoints/") if key.endswith(".manifest")))
    repair_database(cluster)
    assert scan_orders(cluster.start_primary()) == [b"stored", b"unstored"]


def test_repair_rebuilds_lost_segments_from_the_log_nodes(cluster):
    primary = cluster.start_primary(checkpoint_interval="1h")
    cluster.enable_log_nodes()
    writer = primary.connect()
    writer.write("TABLE.CREATE", "orders")
    for key in "abcd":
        assert writer.call("LOG.WAIT", writer.write("ROW.PUT", "orders", key, key), "WAIT", 30_000) > 0
    crash_after_unstored_write(cluster, primary)
    *_, lost_key, _, damaged_key = sorted(cluster.store.list_objects("log/"))
    cluster.store.delete_object(lost_key)
    damage_object(cluster, damaged_key)
    assert "from the log nodes" in repair_database(cluster)
    assert scan_orders(cluster.start_primary()) == [b"unstored", b"a", b"b", b"c", b"d"]


def test_repair_of_a_segment_before_the_generation_reports_the_loss(cluster):
    primary = cluster.start_primary(checkpoint_interval="1h")
    writer = primary.connect()
    writer.write("TABLE.CREATE", "orders")
    writer.write("ROW.PUT", "orders", "1", "stored")
    writer.write("ROW.PUT", "orders", "lost", "lost")
    cluster.enable_log_nodes()
    crash_after_unstored_write(cluster, primary)
    cluster.store.delete_object(max(cluster.store.list_objects("log/")))
    assert "the log nodes continue after it" in repair_database(cluster, loses_data=True)
    assert scan_orders(cluster.start_primary()) == [b"stored"]


def cut_off_primary(cluster, **options):
    """Returns a connection to a primary that reaches only its log nodes and that client."""
    primary = cluster.start_primary(use_proxies=True, checkpoint_interval="1h", **options)
    writer = primary.connect()
    writer.write("TABLE.CREATE", "orders")
    writer.write("ROW.PUT", "orders", "1", "stored")
    writer.write("ROW.PUT", "orders", "2", "last")
    cluster.enable_log_nodes()
    wait_until(lambda: list_root_backups(cluster), "the root has a backup")
    primary.store_proxy.block()
    primary.peer_proxy.block()
    return writer


@pytest.mark.parametrize("damage", ["root", "segment"])
def test_repair_fences_a_primary_that_is_cut_off_from_the_store(cluster, damage):
    writer = cut_off_primary(cluster, write_timeout="1s")
    damage_object(cluster, "root" if damage == "root" else max(cluster.store.list_objects("log/")))
    repair_database(cluster, loses_data=damage == "segment", timeout="1s")
    assert get_error_code(writer.call("ROW.PUT", "orders", "3", "late")) in ("INDETERMINATE", "UNAVAILABLE")
    assert scan_orders(cluster.start_primary()) == [b"stored", b"last"][: 2 if damage == "root" else 1]


def test_repair_reports_that_it_cannot_fence_without_the_log_nodes(cluster):
    cut_off_primary(cluster)
    damage_object(cluster, max(cluster.store.list_objects("log/")))
    for node in cluster.log_nodes[:2]:
        node.kill()
    assert "unless the old primary is down" in run_command(cluster, "repair", timeout="1s").stdout
