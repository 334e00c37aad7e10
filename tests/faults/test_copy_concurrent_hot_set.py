"""A repeated copy removes purged keys from the hot set that a follower on the backup saves during the run."""

import time
from threading import Event

import pytest

from harness.erasure import MarkerSearch
from harness.request_gate import start_request_gate
from harness.store import format_store_url
from harness.transfer import SHORT_RETENTION, run_successfully, start_command, write_tables
from harness.waiting import TIMEOUT_S, wait_until

MARKER = b"erased-customer@example.com"


def purge_key_sampled_on_backup(cluster, follower_store_port):
    """Returns the URL of the source, and a follower on the backup that has not yet saved a hot set."""
    url = format_store_url(cluster.store_port)
    source_url = url + "-source"
    primary = cluster.start_primary(store=source_url, create_history="0", **SHORT_RETENTION)
    client = primary.connect()
    primary.wait_for_checkpoint(write_tables(client, {b"customers": {MARKER: b"1", b"other": b"2"}}))
    run_successfully(cluster, "copy", store=source_url, to=url)
    client.write("ROW.DEL", "customers", MARKER)
    assert "no longer holds" in run_successfully(cluster, "purge", store=source_url)
    follower = cluster.start_follower(store=format_store_url(follower_store_port))
    assert follower.connect().read_latest("ROW.GET", "customers", MARKER) == b"1"  # The only read of the key.
    return source_url, follower


def is_marker_in_hot_set(cluster):
    return any(MARKER in cluster.store.get_object(key) for key in cluster.store.list_objects("hot-sets/"))


@pytest.mark.log_nodes
def test_copy_erases_a_hot_set_that_is_created_during_the_run(cluster):
    source_url, follower = purge_key_sampled_on_backup(cluster, cluster.store_port)
    gate = start_request_gate(cluster)
    gate.hold_from("PUT", "/packs/")  # Stands for the duration of a large copy.
    copy = start_command(cluster, "copy", store=source_url, to=format_store_url(gate.port))
    gate.wait_until_holding()
    wait_until(lambda: is_marker_in_hot_set(cluster), "the follower saves its hot set")
    gate.release_requests()
    assert copy.wait_for_exit() == 0
    follower.wait_for_exit()
    run_successfully(cluster, "inspect", verify=True)
    assert MarkerSearch(MARKER).search_store(cluster.store) == []


@pytest.mark.log_nodes
def test_hot_set_that_is_created_after_the_run_gets_no_keys(cluster):
    gate = start_request_gate(cluster)
    source_url, follower = purge_key_sampled_on_backup(cluster, gate.port)
    is_creation_held, is_copy_finished = Event(), Event()

    def delay_request(request):
        if request.command == "PUT" and "/hot-sets/" in request.path:
            is_creation_held.set()
            is_copy_finished.wait(TIMEOUT_S)
        elif is_creation_held.is_set():
            is_copy_finished.wait(TIMEOUT_S)
            time.sleep(2)  # Delays the exit of the follower beyond the 1 s in which it encodes the hot set.

    gate.admit_request = delay_request
    assert is_creation_held.wait(TIMEOUT_S)
    run_successfully(cluster, "copy", store=source_url, to=format_store_url(cluster.store_port))
    is_copy_finished.set()
    follower.wait_for_exit()
    assert cluster.store.list_objects("hot-sets/")
    assert MarkerSearch(MARKER).search_store(cluster.store) == []
