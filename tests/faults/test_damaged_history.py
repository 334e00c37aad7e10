"""A lost or undeliverable object must not affect the states and tools that do not need it."""

import json
import time

import pytest

from harness.store import format_store_url
from harness.transfer import (
    IMPORTED_PACK_PREFIX,
    SHORT_RETENTION,
    generate_tables,
    read_tables,
    run_successfully,
    write_shuffled_file,
    write_tables,
)
from harness.waiting import wait_until

UNDELIVERABLE = {"fault": "status_503", "methods": ["GET"]}


def import_table(cluster, name):
    """Waits until the history keeps the checkpoint that commits the import."""
    path = write_shuffled_file(cluster.directory / "rows.jsonl", {name: {b"key": b"value"}})
    position = int(run_successfully(cluster, "import", path).split()[-1])

    def is_kept():
        return json.loads(run_successfully(cluster, "history", json=True))["checkpoints"][-1]["position"] >= position

    wait_until(is_kept, "the checkpoint is kept")


def test_position_after_a_lost_segment_stays_restorable(cluster):
    primary = cluster.start_primary(create_history="1h", **SHORT_RETENTION)
    client = primary.connect()
    client.write("TABLE.CREATE", "orders")
    for index in range(5):
        primary.wait_for_checkpoint(client.write("ROW.PUT", "orders", index, "value"))
    cluster.store.delete_object(sorted(cluster.store.list_objects("log/"))[3])
    import_table(cluster, b"first")
    position = client.write("ROW.PUT", "orders", "later", "value")
    import_table(cluster, b"second")
    time.sleep(3)  # The primary thins the history.
    run_successfully(cluster, "export", position=position, retry_timeout="2s")


@pytest.mark.log_nodes
def test_position_after_a_damaged_page_stays_restorable(cluster):
    primary = cluster.start_primary(create_history="1h", **SHORT_RETENTION)
    client = primary.connect()
    import_table(cluster, b"orders")
    [key] = cluster.store.list_objects(IMPORTED_PACK_PREFIX)
    for index in range(8):
        primary.wait_for_checkpoint(client.write("ROW.PUT", "orders", "key", index))
    body = cluster.store.get_object(key)
    cluster.store.put_object(key, bytes([body[0] ^ 1]) + body[1:])
    import_table(cluster, b"second")
    position = client.write("ROW.PUT", "orders", "later", "value")
    import_table(cluster, b"third")
    wait_until(lambda: "not thinning" in primary.read_log(), "the primary finds the damaged page", 30)
    run_successfully(cluster, "export", position=position, retry_timeout="2s")


@pytest.mark.log_nodes
def test_copy_of_a_position_needs_no_pack_of_a_dropped_table(cluster):
    client = cluster.start_primary(create_history="1h").connect()
    import_table(cluster, b"damaged")
    for key in cluster.store.list_objects(IMPORTED_PACK_PREFIX):
        cluster.store.delete_object(key)
    position = client.write("TABLE.DROP", "damaged")
    url = format_store_url(cluster.store_port) + "-backup"
    run_successfully(cluster, "copy", to=url, position=position, retry_timeout="2s")


@pytest.mark.log_nodes
def test_copy_without_the_lost_pack_of_a_dropped_table_has_all_other_rows(cluster):
    primary = cluster.start_primary(create_history="1h")
    client, tables = primary.connect(), generate_tables("kept:", [3000, 1])
    primary.wait_for_checkpoint(write_tables(client, tables | generate_tables("shared:", [500])))
    import_table(cluster, b"damaged")
    for key in cluster.store.list_objects(IMPORTED_PACK_PREFIX):
        cluster.store.delete_object(key)
    for name in [b"damaged", *generate_tables("shared:", [500])]:
        client.write("TABLE.DROP", name)
    changed_name = next(iter(tables))
    tables[changed_name][b"later"] = b"value"
    position = client.write("ROW.PUT", changed_name, "later", "value")
    url = format_store_url(cluster.store_port) + "-backup"
    for _ in range(2):
        run_successfully(cluster, "copy", to=url, position=position, retry_timeout="2s")
        run_successfully(cluster, "inspect", store=url, verify=True)
    assert read_tables(cluster.start_primary(store=url).connect()) == tables


def test_copy_of_a_position_after_the_newest_checkpoint_needs_no_earlier_segment(cluster):
    primary = cluster.start_primary(create_history="1h")
    client = primary.connect()
    client.write("TABLE.CREATE", "orders")
    position = client.write("ROW.PUT", "orders", "key", "checkpointed")
    primary.wait_for_checkpoint(position)
    primary.kill()
    for key in cluster.store.list_objects("log/"):
        if b"checkpointed" in cluster.store.get_object(key):
            cluster.store.delete_object(key)
    url = format_store_url(cluster.store_port) + "-backup"
    run_successfully(cluster, "copy", to=url, position=position)
    assert read_tables(cluster.start_primary(store=url).connect()) == {b"orders": {b"key": b"checkpointed"}}


@pytest.mark.log_nodes
@pytest.mark.page_store
def test_copy_replaces_an_undeliverable_claim(cluster):
    cluster.start_primary()
    url = format_store_url(cluster.store_port) + "-backup"
    run_successfully(cluster, "copy", to=url)
    cluster.page_store.set_faults(UNDELIVERABLE | {"key_contains": "backup/copy"})
    run_successfully(cluster, "copy", to=url, retry_timeout="2s")


@pytest.mark.log_nodes
@pytest.mark.page_store
def test_purge_succeeds_with_an_undeliverable_list_of_members(cluster):
    cluster.start_primary(**SHORT_RETENTION)
    cluster.page_store.set_faults(UNDELIVERABLE | {"key_contains": "/members"})
    run_successfully(cluster, "purge", retry_timeout="2s")
