"""With healthy drives, MinIO 2025.01.20 applies a PUT with If-Match to an object that does not exist."""

from contextlib import closing, suppress

import pytest

from harness.client import get_error_code
from harness.cluster import Cluster
from harness.erasure import MarkerSearch
from harness.request_gate import start_request_gate
from harness.requirements import require_program
from harness.store import format_store_url
from harness.transfer import run_successfully, start_command, write_tables

MARKER = b"erased-customer@example.com"


@pytest.fixture
def cluster(binary, tmp_path):
    require_program("minio")
    with closing(Cluster(binary, tmp_path, "minio")) as empty_cluster:
        empty_cluster.start_store()
        yield empty_cluster


def test_old_primary_does_not_recreate_its_root_during_a_recovery(cluster):
    """The operator empties the prefix and copies a backup into it while the old primary is cut off from the store."""
    node_gate, copy_gate = start_request_gate(cluster), start_request_gate(cluster)
    backup_url = format_store_url(cluster.store_port) + "-backup"
    old_primary = cluster.start_primary(store=format_store_url(node_gate.port))
    client = old_primary.connect()
    old_primary.wait_for_checkpoint(write_tables(client, {b"orders": {b"1": b"placed"}}))
    run_successfully(cluster, "copy", to=backup_url)
    node_gate.hold_from("PUT", "/root")
    writer = old_primary.connect()
    writer.send("ROW.PUT", "orders", "2", "placed")  # The gate may hold the read that confirms it.
    node_gate.wait_until_holding()

    for key in cluster.store.list_objects():
        cluster.store.delete_object(key)
    copy_gate.hold_from("PUT", "/packs/")  # Stands for the duration of a large copy.
    copy = start_command(cluster, "copy", store=backup_url, to=format_store_url(copy_gate.port))
    copy_gate.wait_until_holding()
    node_gate.release_requests()
    with suppress(ConnectionError):  # The node may exit before the write times out.
        assert get_error_code(client.call("ROW.PUT", "orders", "3", "lost")) in ("INDETERMINATE", "UNAVAILABLE")
    assert old_primary.wait_for_exit() != 0
    copy_gate.release_requests()
    assert copy.wait_for_exit() == 0
    assert cluster.start_primary().connect().read_latest("ROW.GET", "orders", "1") == b"placed"


def delete_key_of_delayed_hot_set(cluster, source_url):
    """Kills a follower with a PUT of its hot set in flight. It runs on a copy unless `source_url` is the default."""
    options = {"retention": "2s", "snapshot_timeout": "1s"}
    primary, gate = cluster.start_primary(store=source_url, **options), start_request_gate(cluster)
    client = primary.connect()
    primary.wait_for_checkpoint(write_tables(client, {b"customers": {MARKER: b"1", b"other": b"2"}}))
    if source_url != (url := format_store_url(cluster.store_port)):
        run_successfully(cluster, "copy", store=source_url, to=url)
    admit_request = gate.admit_request

    def hold_conditional_put(request):
        if "hot-sets/" in request.path and request.headers.get("If-Match"):
            gate.hold_from("PUT", "hot-sets/")
        admit_request(request)

    gate.admit_request = hold_conditional_put
    follower = cluster.start_follower(store=format_store_url(gate.port), **options)
    assert follower.connect().read_latest("ROW.GET", "customers", MARKER) == b"1"
    gate.wait_until_holding()
    follower.kill()

    client.write("ROW.DEL", "customers", MARKER)
    return follower, gate


def expect_erasure(cluster, gate):
    assert MarkerSearch(MARKER).search_store(cluster.store) == []
    gate.release_requests()
    assert MarkerSearch(MARKER).search_store(cluster.store) == []


def test_late_hot_set_put_does_not_undo_a_purge(cluster):
    follower, gate = delete_key_of_delayed_hot_set(cluster, format_store_url(cluster.store_port))
    assert "no longer holds" in run_successfully(cluster, "purge", forget=follower.address)
    expect_erasure(cluster, gate)


def test_late_hot_set_put_does_not_restore_a_purged_key_in_a_backup(cluster):
    url = format_store_url(cluster.store_port)
    _, gate = delete_key_of_delayed_hot_set(cluster, url + "-source")
    run_successfully(cluster, "purge", store=url + "-source")
    run_successfully(cluster, "copy", store=url + "-source", to=url)
    expect_erasure(cluster, gate)


def test_purge_of_a_recovered_backup_overwrites_the_hot_sets_of_other_key_namespaces(cluster):
    """A deletion would let MinIO apply the delayed PUT of a follower on an earlier state of the backup."""
    url = format_store_url(cluster.store_port)
    source = cluster.start_primary(store=url + "-source")
    source.wait_for_checkpoint(write_tables(source.connect(), {b"customers": {b"other": b"2"}}))
    run_successfully(cluster, "copy", store=url + "-source", to=url)
    key = "hot-sets/1234567890120123456789abcdef"
    cluster.store.put_object(key, MARKER)
    cluster.start_primary(retention="2s", snapshot_timeout="1s")
    run_successfully(cluster, "purge")
    assert key in cluster.store.list_objects("hot-sets/")
    assert MARKER not in cluster.store.get_object(key)
