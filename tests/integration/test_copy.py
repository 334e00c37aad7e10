import re
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest

from harness.cluster import Cluster
from harness.request_gate import start_request_gate
from harness.store import format_store_url
from harness.transfer import (
    SHORT_RETENTION,
    generate_tables,
    read_tables,
    run_command,
    run_successfully,
    start_command,
    write_shuffled_file,
    write_tables,
)

SUMMARY = re.compile(r"at position (?P<position>\d+): wrote (?P<written>\d+) packs .* kept (?P<kept>\d+), deleted")


@pytest.fixture
def backup(binary, tmp_path, pytestconfig):
    """A cluster with another store, and no nodes."""
    (tmp_path / "backup").mkdir()
    with closing(Cluster(binary, tmp_path / "backup", pytestconfig.getoption("--store"))) as cluster:
        cluster.start_store()
        yield cluster


def copy_database(source, destination, **options):
    output = run_successfully(source, "copy", to=format_store_url(destination.store_port), **options)
    return {name: int(value) for name, value in SUMMARY.search(output).groupdict().items()}


def expect_refusal(source, destination, message):
    """Checks the requests instead of the objects, which a killed node's PUT in flight can still change."""
    gate = start_request_gate(destination)
    methods = set()
    gate.admit_request = lambda request: methods.add(request.command)
    result = run_command(source, "copy", to=format_store_url(gate.port))
    assert result.returncode == 1
    assert message in result.stderr
    assert methods == {"GET"}


def read_backup(backup):
    """A follower leaves the copy updatable."""
    run_successfully(backup, "inspect", verify=True)
    follower = backup.start_follower()
    tables = read_tables(follower.connect())
    follower.kill()
    return tables


@pytest.mark.sanitizer
def test_copy_under_writes_is_one_position_and_an_independent_database(cluster, backup):
    primary = cluster.start_primary(**SHORT_RETENTION)
    client = primary.connect()
    tables = generate_tables("shop:", [3000, 0, 500])
    acknowledged_position = write_tables(client, tables)
    writes = []
    with ThreadPoolExecutor() as executor:
        copy = executor.submit(copy_database, cluster, backup)
        while not copy.done():
            row = (b"key%d" % (len(writes) * 37 % 3000), b"version%d" % len(writes))
            writes.append((client.write("ROW.PUT", "shop:0", *row), row))
    position = copy.result()["position"]
    assert position >= acknowledged_position
    tables[b"shop:0"].update(row for write_position, row in writes if write_position <= position)

    restored = backup.start_primary(**SHORT_RETENTION)
    assert read_tables(restored.connect()) == tables
    assert restored.get_info()["database_id"] != primary.get_info()["database_id"]
    restored.wait_for_checkpoint(restored.connect().write("TABLE.DROP", "shop:0"))
    assert b"shop:0" in read_tables(client)
    restored.kill()
    assert list(read_tables(backup.start_primary().connect())) == [b"shop:1", b"shop:2"]
    run_successfully(backup, "inspect", verify=True)


def test_tokens_of_writes_that_the_copy_lacks_are_refused_at_once(cluster, backup):
    client = cluster.start_primary().connect()
    included_token = write_tables(client, {b"t": {b"key": b"old"}})
    copy_database(cluster, backup)
    lost_token = client.write("ROW.PUT", "t", "key", "lost")
    writer = backup.start_primary().connect()
    own_token = max(writer.write("ROW.PUT", "t", "other", index) for index in range(10))
    reader = backup.start_follower().connect()
    for token in [0, included_token, own_token]:
        assert reader.read("ROW.GET", "t", "key", "AFTER", token).result == b"old"
        reader.expect_error("DIVERGED", "ROW.GET", "t", "key", "AFTER", lost_token, "WAIT", 3_600_000)
    client.expect_error("BEHIND", "ROW.GET", "t", "key", "AFTER", own_token, "WAIT", 0)


def test_repeated_copy_transfers_only_changes_and_repairs_damage(cluster, backup, tmp_path):
    primary = cluster.start_primary(**SHORT_RETENTION)
    client = primary.connect()
    tables, dropped_tables = generate_tables("kept:", [3000]), generate_tables("dropped:", [2000])
    run_successfully(cluster, "import", write_shuffled_file(tmp_path / "rows.jsonl", tables))
    write_tables(client, dropped_tables)
    copy_database(cluster, backup)
    assert copy_database(cluster, backup)["written"] == 0

    client.write("TABLE.DROP", *dropped_tables)
    write_tables(client, {b"new": {b"key": b"value"}})
    tables[b"new"] = {b"key": b"value"}
    summary = copy_database(cluster, backup)
    packs = backup.store.list_objects("packs/")
    assert (summary["written"], summary["kept"], len(packs)) == (1, 2, 3)

    smallest, _, largest = sorted(packs, key=packs.get)
    backup.store.delete_object(smallest)
    backup.store.put_object(largest, b"damage" + backup.store.get_object(largest)[6:])
    assert copy_database(cluster, backup)["written"] == 2
    assert copy_database(cluster, backup, verify_all=True)["written"] == 0
    assert read_backup(backup) == tables


@pytest.mark.page_store
def test_killed_copy_leaves_the_previous_one_whole_and_is_continued(cluster, backup):
    client = cluster.start_primary().connect()
    old_tables, new_tables = generate_tables("old:", [1000]), generate_tables("new:", [500, 500])
    write_tables(client, old_tables)
    copy_database(cluster, backup)
    client.write("TABLE.DROP", *old_tables)
    write_tables(client, new_tables)

    backup.page_store.set_faults({"fault": "stall", "methods": ["PUT"], "key_contains": "root"})
    process = start_command(cluster, "copy", to=format_store_url(backup.store_port))
    backup.page_store.wait_for_injections(1)
    assert read_backup(backup) == old_tables
    process.kill()
    backup.page_store.kill()
    backup.page_store.restart()
    backup.page_store.wait_until_serving()
    assert copy_database(cluster, backup)["written"] == 0
    assert read_backup(backup) == new_tables


def test_copy_overwrites_no_other_database_and_no_started_copy(cluster, backup):
    source = cluster.start_primary()
    write_tables(source.connect(), {b"t": {b"key": b"value"}})
    backup.store.put_object("photo.jpg", b"bytes")
    expect_refusal(cluster, backup, "holds other objects")
    backup.store.delete_object("photo.jpg")
    copy_database(cluster, backup)
    restored = backup.start_primary(checkpoint_interval="1h")
    restored.connect().write("ROW.PUT", "t", "key", "only in the log")
    restored.kill()
    expect_refusal(cluster, backup, "has had a primary")
    assert source.stop() == 0  # It leaves nothing on log nodes.
    expect_refusal(cluster, cluster, "did not make from")
    expect_refusal(backup, cluster, "did not make from")


def test_copy_of_a_past_position_and_of_a_stopped_database(cluster, backup, tmp_path):
    primary = cluster.start_primary(create_history="1h", checkpoint_interval="1h")
    client = primary.connect()
    tables, imported_tables = generate_tables("shop:", [2000, 10, 10]), generate_tables("imported:", [100])
    write_tables(client, tables)
    run_successfully(cluster, "import", write_shuffled_file(tmp_path / "rows.jsonl", imported_tables))
    tables |= imported_tables
    client.write("TABLE.DROP", "shop:1")
    client.write("TABLE.RENAME", "shop:2", "shop:1")
    tables[b"shop:1"] = tables.pop(b"shop:2")
    position = client.write("ROW.DEL", "imported:0", "key7")
    del tables[b"imported:0"][b"key7"]
    client.write("TABLE.TRUNCATE", "shop:0")
    assert copy_database(cluster, backup, position=position)["position"] == position
    assert read_backup(backup) == tables

    position = client.write("ROW.PUT", "shop:0", "last", "only in the log")
    tables[b"shop:0"] = {b"last": b"only in the log"}
    assert client.call("LOG.WAIT", position, "WAIT", 30_000) == position
    primary.kill()
    if cluster.log_nodes:  # They might have later writes.
        refusal = run_command(cluster, "copy", to=format_store_url(backup.store_port))
        assert (refusal.returncode, f"with --position {position}" in refusal.stderr) == (1, True), refusal.stderr
    assert (
        copy_database(cluster, backup, **({"position": position} if cluster.log_nodes else {}))["position"] == position
    )

    restored_url = format_store_url(cluster.store_port) + "-restored"
    run_successfully(backup, "copy", to=restored_url)
    restored = cluster.start_primary(store=restored_url).connect()
    assert read_tables(restored) == tables
    assert restored.read("ROW.GET", "shop:0", "last", "AFTER", position).result
    restored.expect_error("DIVERGED", "TABLE.LIST", "AFTER", position + 1)
    position = restored.write("TABLE.DROP", "shop:1")
    run_successfully(cluster, "restore", store=restored_url, position=position - 1, prefix="shop:1")
    assert read_tables(restored) == tables
    run_successfully(cluster, "inspect", store=restored_url, verify=True)


def test_damaged_source_fails_the_copy(cluster, backup):
    primary = cluster.start_primary()
    primary.wait_for_checkpoint(write_tables(primary.connect(), generate_tables("shop:", [100])))
    packs = cluster.store.list_objects("packs/")
    key = max(packs, key=packs.get)
    cluster.store.put_object(key, b"damage" + cluster.store.get_object(key)[6:])
    result = run_command(cluster, "copy", to=format_store_url(backup.store_port))
    assert result.returncode == 1
    assert key in result.stderr
    assert backup.store.get_object("root") == backup.store.get_object("copy"), "the root is not the placeholder"


def test_copy_needs_the_right_export(secure, backup):
    secure.set_rights("shop2", "export")
    secure.start_primary()
    result = run_command(
        secure.cluster, "copy", to=format_store_url(backup.store_port), **secure.get_client_options("shop1")
    )
    assert result.returncode == 1
    assert "NOPERM" in result.stderr
    assert backup.store.list_objects() == {}
    copy_database(secure.cluster, backup, **secure.get_client_options("shop2"))
