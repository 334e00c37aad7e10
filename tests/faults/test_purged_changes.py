"""The feed returns no purged row when the store misreports or damages the object `purges`."""

import time

import pytest

from harness.client import ErrorReply, get_error_code
from harness.repair import damage_object
from harness.store import format_store_url
from harness.transfer import run_command, run_successfully

FALSE_NOT_FOUND = {"fault": "status", "status": 404, "code": "NoSuchKey", "methods": ["GET"], "key_contains": "purges"}


@pytest.fixture
def cursor(cluster):
    """The position before a purged row of the tenant `acme`."""
    writer = cluster.start_primary(create_history="24h", retention="2s", snapshot_timeout="1s").connect()
    position = writer.write("TABLE.CREATE", "acme:customers", "globex:customers")
    writer.write("ROW.PUT", "acme:customers", "7", "personal data")
    writer.write("ROW.DEL", "acme:customers", "7")
    run_successfully(cluster, "purge", prefix="acme:")
    return position


def read_changes(cluster, cursor, prefix="acme:"):
    return cluster.nodes[0].connect().call("LOG.READ", cursor, "PREFIX", prefix, "WAIT", 30_000)


@pytest.mark.log_nodes
@pytest.mark.page_store
@pytest.mark.parametrize(("count", "expected_code"), [(1, "EXPIRED"), (1000, "UNAVAILABLE")])
def test_false_not_found(cluster, cursor, count, expected_code):
    cluster.page_store.set_faults(FALSE_NOT_FOUND | {"count": count})
    assert get_error_code(read_changes(cluster, cursor)) == expected_code


@pytest.mark.log_nodes
def test_damage_is_reported_and_stops_no_later_cursor(cluster, cursor):
    damage_object(cluster, *cluster.store.list_objects("purges"))
    assert get_error_code(read_changes(cluster, cursor)) == "EXPIRED"
    [primary] = cluster.nodes
    position = primary.connect().write("ROW.PUT", "globex:customers", "1", "after the purge")
    primary.wait_for_checkpoint(position)
    assert not isinstance(reply := read_changes(cluster, position - 1, "globex:"), ErrorReply), reply
    assert "damaged: purges" in run_command(cluster, "inspect", verify=True).stdout


@pytest.mark.log_nodes
def test_next_purge_replaces_the_damaged_object(cluster, cursor):
    damage_object(cluster, *cluster.store.list_objects("purges"))
    run_successfully(cluster, "purge", prefix="globex:")
    assert get_error_code(read_changes(cluster, cursor)) == "EXPIRED"
    run_successfully(cluster, "inspect", verify=True)


@pytest.mark.log_nodes
def test_object_is_truncated_after_each_purge(cluster, cursor):
    [key], writer = cluster.store.list_objects("purges"), cluster.nodes[0].connect()
    cluster.store.put_object(key, b"")
    assert get_error_code(read_changes(cluster, cursor)) == "EXPIRED"
    later_cursor = writer.write("ROW.PUT", "acme:customers", "8", "personal data") - 1
    writer.write("ROW.DEL", "acme:customers", "8")
    run_successfully(cluster, "purge", prefix="acme:")
    cluster.store.put_object(key, b"")
    time.sleep(1.5)  # The feed hides changes from a second after a purge.
    assert get_error_code(read_changes(cluster, later_cursor)) == "EXPIRED"


def test_lost_object_is_reported(cluster, cursor):
    cluster.store.delete_object(*cluster.store.list_objects("purges"))
    assert get_error_code(read_changes(cluster, cursor)) == "EXPIRED"
    assert "damaged: purges" in run_command(cluster, "inspect", verify=True).stdout


@pytest.mark.released
def test_release_ignores_the_marker(cluster, cursor, released_binary):
    assert cluster.store.list_objects("purge-marker")
    cluster.binary = released_binary
    cluster.start_follower()
    run_successfully(cluster, "inspect", verify=True)
    run_successfully(cluster, "copy", to=format_store_url(cluster.store_port) + "-copy")
    assert cluster.nodes[0].stop() == 0
    run_successfully(cluster, "repair")


def test_next_purge_replaces_the_lost_object(cluster, cursor):
    cluster.store.delete_object(*cluster.store.list_objects("purges"))
    run_successfully(cluster, "purge", prefix="globex:")
    assert get_error_code(read_changes(cluster, cursor)) == "EXPIRED"
    run_successfully(cluster, "inspect", verify=True)
