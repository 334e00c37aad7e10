"""The retry of the root's backup must not let a paused primary change a store that was rolled back meanwhile.

The retry and the deletions both read the root. One pause during both reads must not count as the store's latency.
"""

import time

import pytest

from harness.transfer import generate_tables, read_tables, write_tables

pytestmark = pytest.mark.page_store

BACKUP_FAULT = {"fault": "status", "status": 403, "methods": ["PUT"], "key_contains": ".root"}
ROOT_GET_STALL = {"fault": "stall", "methods": ["GET"], "key_contains": "/root"}


def test_paused_primary_that_retries_the_backup_spares_a_rolled_back_store(cluster):
    cluster.start_store()
    cluster.page_store.set_faults(BACKUP_FAULT)
    primary = cluster.start_primary(create_history="0s", retention="2s", snapshot_timeout="100ms")
    tables = generate_tables("t", [3])
    primary.wait_for_checkpoint(write_tables(primary.connect(), tables))
    time.sleep(2.5)  # The first deletions cause a backup.
    primary.pause()
    objects = {key: cluster.store.get_object(key) for key in cluster.store.list_objects()}
    primary.resume()
    primary.wait_for_checkpoint(primary.connect().write("TABLE.DROP", "t0"))
    time.sleep(0.5)
    cluster.page_store.set_faults(BACKUP_FAULT, ROOT_GET_STALL)
    time.sleep(1.8)  # The deletion of the pack is due, and waits for a read of the root.
    primary.pause()
    cluster.page_store.set_faults()
    time.sleep(0.1)  # The store answers the reads.
    pack_keys = {key for key in objects if key.startswith("packs/")}
    assert pack_keys <= cluster.store.list_objects().keys(), "no DELETE was sent before the pause"

    for key in cluster.store.list_objects():
        cluster.store.delete_object(key)
    for key, body in objects.items():
        cluster.store.put_object(key, body)
    time.sleep(0.2)
    primary.resume()
    assert primary.wait_for_exit() == 1
    keys = cluster.store.list_objects().keys()
    assert keys == objects.keys(), f"deleted: {objects.keys() - keys}, added: {keys - objects.keys()}"
    assert read_tables(cluster.start_primary().connect()) == tables
