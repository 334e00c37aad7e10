"""A duplicated prefix has objects that its own log did not write."""

import pytest

from harness.erasure import MarkerSearch
from harness.repair import (
    repair_database,
)
from harness.request_gate import start_request_gate
from harness.store import format_store_url
from harness.transfer import IMPORTED_PACK_PREFIX, SHORT_RETENTION, read_tables, run_successfully, write_tables
from harness.waiting import wait_until

pytestmark = pytest.mark.page_store

MARKER = b"erased-customer@example.com"


def read_objects(cluster, prefix=""):
    return {key: body for key in cluster.store.list_objects(prefix) if (body := cluster.store.find_object(key))}


def replace_objects(cluster, objects, prefix=""):
    for key in cluster.store.list_objects(prefix):
        cluster.store.delete_object(key)
    for key, body in objects.items():
        cluster.store.put_object(prefix + key, body)


def test_purge_erases_the_packs_of_an_import_that_the_log_lacks(cluster):
    """The original begins a restore after an S3 tool has listed `log/` and before it lists `packs/`."""
    original = cluster.start_primary(create_history="1h", **SHORT_RETENTION)
    kept_tables = {b"other": {b"key": b"value"}}
    position = write_tables(original.connect(), kept_tables | {b"customers": {b"1": MARKER}})
    original.wait_for_checkpoint(position)
    assert original.stop() == 0
    objects = read_objects(cluster)
    original.restart()
    original.wait_until_primary()
    run_successfully(cluster, "restore", position=position, replace=True)
    assert original.stop() == 0
    replace_objects(cluster, objects | read_objects(cluster, IMPORTED_PACK_PREFIX))
    assert cluster.store.list_objects(IMPORTED_PACK_PREFIX)

    original.restart()
    original.wait_until_primary()
    original.connect().write("TABLE.DROP", "customers")
    run_successfully(cluster, "history", keep=0)
    assert "no longer holds" in run_successfully(cluster, "purge")
    assert MarkerSearch(MARKER).search_store(cluster.store) == []
    assert read_tables(cluster.start_follower().connect()) == kept_tables


def test_repair_starts_a_duplicate_despite_a_late_segment_of_the_previous_duplicate(cluster):
    original = cluster.start_primary()
    original.wait_for_checkpoint(original.connect().write("TABLE.CREATE", "t"))
    assert original.stop() == 0
    objects = read_objects(cluster)
    replace_objects(cluster, objects, "duplicate/")
    gate = start_request_gate(cluster)
    first = cluster.start_primary(store=format_store_url(gate.port) + "/duplicate")
    client = first.connect()
    first.wait_for_checkpoint(max(client.write("ROW.PUT", "t", "key", index) for index in range(50)))
    gate.hold_from("PUT", "/log/")
    client.send("ROW.PUT", "t", "key", "in flight")
    gate.wait_until_holding()
    first.kill()

    replace_objects(cluster, objects, "duplicate/")
    second = cluster.start_primary(store=format_store_url(cluster.store_port) + "/duplicate")
    second.connect().write("ROW.PUT", "t", "key", "acknowledged")
    gate.release_requests()
    second.kill()
    repair_database(cluster, loses_data=True, store=format_store_url(cluster.store_port) + "/duplicate")
    second.restart()
    wait_until(lambda: second.has_info(state="serving", role="primary"), "the primary has restarted", 10)
    assert second.connect().read_latest("ROW.GET", "t", "key") == b"acknowledged"
