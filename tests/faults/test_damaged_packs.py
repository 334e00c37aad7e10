"""A damaged pack harms only its own rows, and dropping their table ends that."""

import random

import pytest

from harness.erasure import MarkerSearch
from harness.store import format_store_url
from harness.transfer import (
    SHORT_RETENTION,
    generate_tables,
    read_tables,
    run_command,
    run_successfully,
    write_tables,
)
from harness.waiting import wait_until


def flip_bit(store, key, offset):
    body = bytearray(store.get_object(key))
    body[offset] ^= 1
    store.put_object(key, bytes(body))


def assert_database_is_intact(cluster, expected_tables):
    run_successfully(cluster, "inspect", "--verify")
    run_successfully(cluster, "copy", to=format_store_url(cluster.store_port) + "-backup")
    assert read_tables(cluster.start_follower(**SHORT_RETENTION).connect()) == expected_tables


@pytest.mark.log_nodes
@pytest.mark.parametrize("damage", ["corrupt", "missing"])
def test_purge_and_copy_work_after_a_table_with_a_damaged_interior_page_is_dropped(cluster, damage):
    primary = cluster.start_primary(**SHORT_RETENTION)
    primary.wait_for_checkpoint(write_tables(primary.connect(), generate_tables("damaged:", [200])))
    primary.kill()
    sizes = cluster.store.list_objects("packs/")
    interior_key = min(sizes, key=sizes.get)
    if damage == "missing":
        cluster.store.delete_object(interior_key)
    else:
        flip_bit(cluster.store, interior_key, 100)
    assert run_command(cluster, "inspect", "--verify").returncode == 3
    primary.restart()
    primary.wait_until_primary()

    tables = generate_tables("intact:", [200])
    write_tables(primary.connect(), tables)
    primary.connect().write("TABLE.DROP", "damaged:0")
    wait_until(lambda: sizes.keys().isdisjoint(cluster.store.list_objects("packs/")), "the table's packs are deleted")
    run_successfully(cluster, "purge", prefix="intact:")
    assert_database_is_intact(cluster, tables)


@pytest.mark.log_nodes
def test_purge_rewrites_a_pack_with_a_damaged_garbage_page(cluster):
    generator = random.Random(1)
    old_value, secret, kept_value = (generator.randbytes(size) for size in (32, 32, 2000))
    primary = cluster.start_primary(**SHORT_RETENTION)
    client = primary.connect()
    values = {"updated": old_value, "dropped": secret, "kept": kept_value}
    client.write("TABLE.CREATE", *values)
    client.call_transaction(*(("ROW.PUT", table, "key", value) for table, value in values.items()))
    primary.wait_for_checkpoint(client.read("ROW.GET", "kept", "key").position)
    (key,) = cluster.store.list_objects("packs/")
    client.write("ROW.PUT", "updated", "key", "new")
    primary.wait_for_checkpoint(client.write("TABLE.DROP", "dropped"))
    flip_bit(cluster.store, key, cluster.store.get_object(key).index(old_value))

    run_successfully(cluster, "purge", "--dropped-only", timeout="30s")
    assert MarkerSearch(secret).search_store(cluster.store) == []
    assert_database_is_intact(cluster, {b"updated": {b"key": b"new"}, b"kept": {b"key": kept_value}})


@pytest.mark.log_nodes
@pytest.mark.parametrize("scope", [["--dropped-only"], ["--prefix", "kept"], []])
@pytest.mark.parametrize("damage", ["corrupt", "truncated"])
def test_purge_rewrites_a_pack_with_a_damaged_directory(cluster, damage, scope):
    generator = random.Random(1)
    secret = generator.randbytes(32)
    tables = {b"kept%d" % index: {b"%d" % row: generator.randbytes(2000) for row in range(50)} for index in range(3)}
    primary = cluster.start_primary(**SHORT_RETENTION)
    client = primary.connect()
    client.write("TABLE.CREATE", *tables, "dropped")
    writes = [("ROW.PUT", table, *row) for table, rows in tables.items() for row in rows.items()]
    client.call_transaction(*writes, ("ROW.PUT", "dropped", "key", secret))
    primary.wait_for_checkpoint(client.read("ROW.GET", "dropped", "key").position)
    (key,) = (key for key in cluster.store.list_objects("packs/") if secret in cluster.store.get_object(key))
    if damage == "corrupt":
        flip_bit(cluster.store, key, -1)
    else:
        cluster.store.put_object(key, cluster.store.get_object(key)[:-10])
    primary.wait_for_checkpoint(client.write("TABLE.DROP", "dropped"))

    run_successfully(cluster, "purge", *scope, timeout="30s")
    assert MarkerSearch(secret).search_store(cluster.store) == []
    assert_database_is_intact(cluster, tables)


@pytest.mark.log_nodes
def test_dropped_damaged_table_is_released_while_another_table_is_damaged(cluster):
    primary = cluster.start_primary(**SHORT_RETENTION)
    primary.wait_for_checkpoint(write_tables(primary.connect(), generate_tables("dropped:", [200])))
    dropped_sizes = cluster.store.list_objects("packs/")
    primary.wait_for_checkpoint(write_tables(primary.connect(), generate_tables("kept:", [200])))
    primary.kill()
    kept_sizes = dict(cluster.store.list_objects("packs/").items() - dropped_sizes.items())
    for sizes in (dropped_sizes, kept_sizes):
        cluster.store.delete_object(min(sizes, key=sizes.get))
    primary.restart()
    primary.wait_until_primary()
    primary.connect().write("TABLE.DROP", "dropped:0")
    wait_until(
        lambda: dropped_sizes.keys().isdisjoint(cluster.store.list_objects("packs/")), "its packs are deleted", 10
    )
    run_successfully(cluster, "purge", "--dropped-only", timeout="30s")
    assert list(cluster.store.list_objects("packs/")) == [max(kept_sizes, key=kept_sizes.get)]


@pytest.mark.xfail(reason="the pages below an unreadable page cannot be moved to another pack", strict=True)
def test_purge_of_a_table_that_shares_a_pack_with_the_leaves_of_a_damaged_table(cluster):
    primary = cluster.start_primary(**SHORT_RETENTION)
    client = primary.connect()
    tables = generate_tables("t", [200, 200])
    client.write("TABLE.CREATE", *tables)
    client.call_transaction(*(("ROW.PUT", table, *row) for table, rows in tables.items() for row in rows.items()))
    primary.wait_for_checkpoint(client.read("TABLE.LIST").position)
    primary.kill()
    sizes = cluster.store.list_objects("packs/")
    cluster.store.delete_object(min(sizes, key=sizes.get))
    primary.restart()
    primary.wait_until_primary()
    primary.connect().write("TABLE.DROP", "t0")
    run_successfully(cluster, "purge", "--dropped-only", timeout="10s")
