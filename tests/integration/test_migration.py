"""A primary migrates a database of stored format 1 to 4 when it takes over."""

import re

import pytest

from harness.client import LATEST, get_error_code
from harness.releases import assert_stops_at_newer_format, restart_with_binary, start_released_primary, upload_fixture
from harness.store import format_store_url
from harness.transfer import SHORT_RETENTION, generate_tables, read_tables, run_command, run_successfully, write_tables
from harness.waiting import wait_until
from harness.workload import Workload

pytestmark = pytest.mark.released
TABLES = generate_tables("t", [5000, 2], value_bytes=500)


def call_unless_disconnected(client, *command):
    try:
        return client.call(*command)
    except ConnectionError:
        return None


@pytest.mark.parametrize("old_binary_name", ["first_release_binary", "format_4_binary"])
def test_migration_fences_the_running_nodes_of_an_old_release(cluster, binary, request, old_binary_name):
    cluster.start_store()
    cluster.binary = request.getfixturevalue(old_binary_name)
    old_nodes = [cluster.start_primary(), cluster.start_follower(promotable=True, failover_timeout="1h")]
    writer, reader = (node.connect() for node in old_nodes)
    write_tables(writer, TABLES)
    reader.read("TABLE.LIST", *LATEST)
    for node in old_nodes:
        node.pause()
    cluster.binary = binary
    primary = cluster.start_primary()
    assert primary.has_info(stored_format=5)
    new_tables = {b"new": {b"key": b"value"}}
    write_tables(primary.connect(), new_tables)

    for node in old_nodes:
        node.resume()
    reply = call_unless_disconnected(reader, "TABLE.LIST", *LATEST)
    assert reply is None or get_error_code(reply) in {"STALE", "UNAVAILABLE"}
    reply = call_unless_disconnected(writer, "ROW.PUT", "t1", "key", "lost")
    assert reply is None or get_error_code(reply)
    for node in old_nodes:
        assert_stops_at_newer_format(node)
        node.restart()
        assert_stops_at_newer_format(node)
    assert read_tables(cluster.start_follower().connect()) == TABLES | new_tables
    run_successfully(cluster, "inspect", verify=True)


def test_cluster_of_the_last_release_is_migrated_under_load(cluster, released_binary):
    cluster.start_store()
    old_node = start_released_primary(cluster, released_binary, create_format=4, create_history="1h")
    position = write_tables(old_node.connect(), TABLES)
    new_node = cluster.start_follower(promotable=True, failover_timeout="1h")
    workload = Workload(cluster, [old_node, new_node], is_long=False, value_format="json")
    for node, expected_format in [(old_node, 4), (new_node, 5), (old_node, 5)]:
        assert node.connect().call("PROMOTE") == "OK"
        workload.wait_for_progress()
        for each in (old_node, new_node):
            each.wait_for_checkpoint(node.get_info()["applied_position"])
            assert each.has_info(stored_format=expected_format)
    workload.finish()
    assert TABLES.items() <= read_tables(new_node.connect()).items()
    run_successfully(cluster, "restore", position=position, replace=True)
    assert read_tables(new_node.connect()) == TABLES
    run_successfully(cluster, "inspect", verify=True)


@pytest.mark.parametrize("disk_state", ["replaced", "absent"])
def test_purge_names_the_disks_that_an_old_primary_did_not_record(cluster, binary, format_4_binary, disk_state):
    cluster.start_store()
    primary = start_released_primary(cluster, format_4_binary, create_format=3, **SHORT_RETENTION)
    cluster.binary = format_4_binary
    follower = cluster.start_follower(cache_dir=cluster.directory / "cache", disk_cache="16MiB", **SHORT_RETENTION)
    cluster.binary = binary
    write_tables(primary.connect(), TABLES)
    wait_until(lambda: follower.get_info()["disk_cache_bytes"] > 0, "the disk holds a pack")
    wait_until(lambda: cluster.store.list_objects("members"), "the primary stores the members")
    assert [follower.stop(), primary.stop()] == [0, 0]
    for key in ["nodes", "backup-nodes"]:  # Version 0.3.0 writes only `members`.
        cluster.store.delete_object(key)

    primary.restart()
    primary.wait_until_primary()
    if disk_state == "replaced":
        (cluster.directory / "cache").rename(cluster.directory / "old-cache")
        follower.arguments[0] = str(binary)
        follower.restart()
        primary.wait_for_info(cache_members_connected=1)
    result = run_command(cluster, "purge")
    assert (result.returncode, "--forget unrecorded" in result.stdout) == (3, True), result.stdout + result.stderr
    result = run_command(cluster, "purge", caches_only=True, forget="unrecorded")
    assert result.returncode == 3
    (name,) = re.findall(r"not erased: (?:disk cache|an earlier disk cache of node) ([\w.:]+)", result.stdout)
    result = run_command(cluster, "purge", caches_only=True, forget=name)
    assert result.returncode == 0, result.stdout
    restart_with_binary(primary, binary)
    run_successfully(cluster, "purge")


def test_repeated_copy_migrates_the_backup(cluster, binary, released_binary):
    cluster.start_store()
    backup_url = format_store_url(cluster.store_port)
    source_url = backup_url + "-source"
    primary = start_released_primary(cluster, released_binary, store=source_url, create_format=4)
    for cluster.binary in [released_binary, binary]:
        primary.wait_for_checkpoint(primary.connect().write("TABLE.CREATE", str(cluster.binary)))
        run_successfully(cluster, "copy", store=source_url, to=backup_url)
    cluster.binary = released_binary
    run_successfully(cluster, "inspect", verify=True)
    follower = cluster.start_follower()
    assert follower.has_info(stored_format=5)
    assert len(read_tables(follower.connect())) == 2


def test_versions_only_accepts_a_backup_of_format_3(cluster):
    upload_fixture(cluster, "backup-0.3.0")
    assert "the bucket is not versioned" in run_successfully(cluster, "purge", versions_only=True)
