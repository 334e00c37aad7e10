import json
import random
import re
import time

import pytest

from harness.erasure import MarkerSearch
from harness.store import format_store_url
from harness.transfer import (
    SHORT_RETENTION,
    generate_tables,
    read_tables,
    run_command,
    run_successfully,
    start_command,
    write_tables,
)
from harness.waiting import wait_until

MARKER = b"Zq7xK9vW2mJ4pR8tYb5N"


def make_value(index, text):
    return json.dumps({"order": index, "customer": text, "status": "delivered" * 8}).encode()


def make_rows(row_count):
    generator = random.Random(row_count)
    return {b"key%05d" % index: make_value(index, generator.randbytes(40).hex()) for index in range(row_count)}


def start_nodes(cluster, **primary_options):
    primary = cluster.start_primary(
        cache_dir=cluster.directory / "caches/primary", **SHORT_RETENTION, **primary_options
    )
    follower = cluster.start_follower(
        cache_dir=cluster.directory / "caches/follower", promotable=True, **SHORT_RETENTION
    )
    return primary, follower


def plant_merchant(primary):
    """Its few pages share a dense pack with another merchant's, which garbage collection never rewrites."""
    client = primary.connect()
    kept_rows = make_rows(6000)
    name = b"leaver:" + MARKER
    position = client.call_transaction(
        ["TABLE.CREATE", name, "stayer:orders"],
        ["ROW.PUT", "stayer:orders", *(field for row in kept_rows.items() for field in row)],
        *(["ROW.PUT", name, MARKER + b"%d" % index, make_value(index, MARKER.decode())] for index in range(200)),
    )[0]
    primary.wait_for_checkpoint(position)
    return name, {b"stayer:orders": kept_rows}


def expect_marker_everywhere(cluster, cache_count=2):
    search = MarkerSearch(MARKER)
    assert any(key.startswith("packs/") for key in search.search_store(cluster.store))
    wait_until(
        lambda: len({path.parent for path in search.search_files(cluster.directory / "caches")}) == cache_count,
        "each disk has the marker",
    )
    return search


def expect_no_marker(cluster, search):
    assert search.search_store(cluster.store) == []
    assert search.search_files(cluster.directory / "caches") == []


@pytest.mark.sanitizer
@pytest.mark.parametrize("options", [{}, {"dropped_only": True}], ids=["all", "dropped_only"])
def test_dropped_merchant_is_in_no_object_or_cache_file(cluster, options):
    primary, follower = start_nodes(cluster)
    cluster.spawn_node("follower", cache_only=True, cache_dir=cluster.directory / "caches/peer", **SHORT_RETENTION)
    name, expected_tables = plant_merchant(primary)
    assert follower.connect().read_latest("ROW.GET", name, MARKER + b"1")
    # As if a node that has since been removed had saved it.
    cluster.store.put_object(f"hot-sets/{cluster.store.get_key_namespace()}0123456789abcdef", MARKER)
    primary.wait_for_checkpoint(primary.connect().write("TABLE.DROP", name))
    search = expect_marker_everywhere(cluster, cache_count=3)

    output = run_successfully(cluster, "purge", **options)
    assert "erased the caches of 3 nodes" in output
    assert "the store no longer holds the purged rows" in output
    expect_no_marker(cluster, search)
    assert cluster.store.list_objects("hot-sets/")
    assert read_tables(follower.connect()) == expected_tables
    run_successfully(cluster, "inspect", verify=True)


@pytest.mark.parametrize("options", [{}, {"prefix": "shop:"}], ids=["all", "prefix"])
def test_deleted_and_overwritten_rows_and_their_keys_are_erased(cluster, tmp_path, options):
    primary, follower = start_nodes(cluster)
    client = primary.connect()
    # The first key of a table is in every interior page above it.
    deleted_keys = [MARKER, b"key03000" + MARKER]
    rows = make_rows(6000) | dict.fromkeys(deleted_keys, b"x") | dict.fromkeys([b"key01000", b"key02000"], MARKER)
    tables = {b"other:orders": make_rows(3000), b"shop:carts": {b"cart": MARKER}, b"shop:orders": rows}
    primary.wait_for_checkpoint(write_tables(client, tables))
    for key in [*deleted_keys, b"key01000"]:
        assert follower.connect().read_latest("ROW.GET", "shop:orders", key) == rows.pop(key)
        primary.wait_for_checkpoint(client.write("ROW.DEL", "shop:orders", key))
    rows[b"key02000"] = b"new"
    tables[b"shop:carts"] = {}
    client.write("TABLE.TRUNCATE", "shop:carts")
    (tmp_path / "rows.jsonl").write_text(json.dumps({"table": "shop:new", "key": "a", "value": MARKER.decode()}))
    import_id = run_successfully(cluster, "import", tmp_path / "rows.jsonl", stage=True).strip()
    search = expect_marker_everywhere(cluster)
    run_successfully(cluster, "import", abort=import_id)
    client.write("ROW.PUT", "shop:orders", "key02000", "new")

    run_successfully(cluster, "purge", **options)
    expect_no_marker(cluster, search)
    assert read_tables(follower.connect()) == tables


def test_history_is_reported_and_releases_the_rows_when_it_ends(cluster):
    primary, _ = start_nodes(cluster, create_history="1h")
    name, _ = plant_merchant(primary)
    search = expect_marker_everywhere(cluster)
    position = primary.connect().write("TABLE.DROP", name)

    output = run_successfully(cluster, "purge")
    assert re.search(
        r"the history may hold purged rows until \d{4}-\S+ at the latest, or until the next start of a primary\n"
        r"each can be restored for \w+ from.*\na longer window, .* can postpone both times",
        output,
    )
    assert search.search_files(cluster.directory / "caches") == []
    assert MARKER.decode() in run_successfully(cluster, "export", position=position - 1, prefix="leaver:")
    run_successfully(cluster, "history", keep="0")
    wait_until(lambda: not search.search_store(cluster.store), "no object has the marker")


def test_restarted_node_does_not_download_a_purged_import(cluster, tmp_path):
    primary, follower = start_nodes(cluster, create_history="1h")
    (tmp_path / "rows.jsonl").write_text(json.dumps({"table": "t", "key": "a", "value": MARKER.decode()}))
    run_successfully(cluster, "import", tmp_path / "rows.jsonl")
    search = expect_marker_everywhere(cluster)
    primary.connect().write("TABLE.DROP", "t")
    run_successfully(cluster, "purge")

    follower.restart()
    follower.wait_until_serving()
    time.sleep(2)  # Eight listings of the imports.
    assert search.search_files(cluster.directory / "caches") == []


def test_recovered_copy_is_purged_before_its_first_write(cluster):
    write_tables(cluster.start_primary(**SHORT_RETENTION).connect(), {b"t": {b"key": b"value"}})
    url = f"{format_store_url(cluster.store_port)}-copy"
    run_successfully(cluster, "copy", to=url)
    cluster.start_primary(store=url, **SHORT_RETENTION)
    assert "the store no longer holds" in run_successfully(cluster, "purge", store=url, timeout="15s")


def test_unreachable_node_is_named_and_erased_later(cluster):
    primary, follower = start_nodes(cluster)
    name, _ = plant_merchant(primary)
    search = expect_marker_everywhere(cluster)
    primary.wait_for_info(connected_followers=1)
    follower.kill()
    primary.connect().write("TABLE.DROP", name)

    result = run_command(cluster, "purge")
    assert result.returncode == 3, result.stderr
    assert f"not erased: node {follower.address}" in result.stdout
    assert {path.parent.name for path in search.search_files(cluster.directory / "caches")} == {"follower"}
    follower.restart()
    follower.wait_until_serving()
    run_successfully(cluster, "purge", caches_only=True, node=follower.address)
    expect_no_marker(cluster, search)


def replace_primary_and_purge(cluster):
    """Returns the old primary, whose disk still has the marker, and the search for that."""
    primary = cluster.start_primary(cache_dir=cluster.directory / "caches/primary", **SHORT_RETENTION)
    name, _ = plant_merchant(primary)
    search = expect_marker_everywhere(cluster, cache_count=1)
    wait_until(lambda: cluster.store.list_objects("members"), "the primary stores the members")
    primary.kill()
    successor = cluster.start_primary(cache_dir=cluster.directory / "caches/successor", **SHORT_RETENTION)
    time.sleep(2)  # It replaces the stored members.
    successor.connect().write("TABLE.DROP", name)
    result = run_command(cluster, "purge")
    assert result.returncode == 3, result.stdout
    assert f"not erased: node {primary.address}" in result.stdout
    return primary, search


def test_disk_that_returns_at_another_address_erases_itself(cluster):
    primary, search = replace_primary_and_purge(cluster)
    cluster.start_follower(cache_dir=cluster.directory / "caches/primary", **SHORT_RETENTION)
    wait_until(lambda: not search.search_files(cluster.directory / "caches"), "no cache file has the marker")
    result = run_command(cluster, "purge", caches_only=True)  # The tool cannot distinguish a moved disk from a clone.
    assert result.returncode == 3, result.stdout
    assert f"not erased: node {primary.address}" in result.stdout
    assert result.stdout.count("not erased:") == 1
    run_successfully(cluster, "purge", caches_only=True, forget=primary.address)
    run_successfully(cluster, "purge", caches_only=True)


def test_missing_disk_is_named_until_it_is_forgotten(cluster):
    primary, _ = replace_primary_and_purge(cluster)
    cluster.spawn_node("follower", listen=primary.address, **SHORT_RETENTION)
    expected = f"not erased: an earlier disk cache of node {primary.address}"
    wait_until(lambda: expected in run_command(cluster, "purge", caches_only=True).stdout, "the disk is named")
    run_successfully(cluster, "purge", caches_only=True, forget=primary.address)
    run_successfully(cluster, "purge")


def test_members_of_a_cluster_that_no_longer_has_disks_are_named_until_they_are_forgotten(cluster):
    primary = cluster.start_primary(cache_dir=cluster.directory / "caches/primary", **SHORT_RETENTION)
    wait_until(lambda: cluster.store.list_objects("members"), "the primary stores the members")
    primary.kill()
    # As after a primary of 0.3.0.
    for key in cluster.store.list_objects("nodes") | cluster.store.list_objects("backup-nodes"):
        cluster.store.delete_object(key)
    cluster.start_primary(**SHORT_RETENTION)
    result = run_command(cluster, "purge")
    assert result.returncode == 3, result.stdout
    (disk_id,) = re.findall("not erased: disk cache ([0-9a-f]+)", result.stdout)
    run_successfully(cluster, "purge", caches_only=True, forget=disk_id)
    run_successfully(cluster, "purge")


def test_purge_survives_a_failover_and_can_be_repeated_after_a_kill(cluster):
    primary, follower = start_nodes(cluster)
    name, expected_tables = plant_merchant(primary)
    client = primary.connect()
    for table, rows in generate_tables("other:", [400] * 6).items():
        primary.wait_for_checkpoint(write_tables(client, {table: rows | {MARKER: MARKER}}))
        client.write("ROW.DEL", table, MARKER)
        expected_tables[table] = rows
    search = expect_marker_everywhere(cluster)
    client.write("TABLE.DROP", name)

    killed = start_command(cluster, "purge", rate="100KiB")
    wait_until(lambda: "rewriting packs" in killed.read_log(), "the purge reports progress")
    killed.kill()
    primary.kill()
    result = run_command(cluster, "purge")
    assert "the store no longer holds the purged rows" in result.stdout, result.stderr
    assert result.returncode == 3
    assert f"not erased: node {primary.address}:" in result.stdout
    assert result.stdout.count("not erased:") == 1
    assert search.search_store(cluster.store) == []
    assert read_tables(follower.connect()) == expected_tables


def test_mistakes_are_named_and_nested_copies_are_spared(cluster):
    write_tables(cluster.start_primary(**SHORT_RETENTION).connect(), {b"acme:orders": {b"key": b"value"}})
    urls = [f"{format_store_url(cluster.store_port)}/{name}/copy" for name in ["hot-sets", "challenges"]]
    for url in urls:
        run_successfully(cluster, "copy", to=url)
    assert 'no table\'s name starts with "acme:*"' in run_successfully(cluster, "purge", prefix="acme:*")
    assert run_command(cluster, "purge", node="localhost").returncode == 2
    for url in [*urls, format_store_url(cluster.store_port)]:
        assert re.search(r"kept checkpoint count +0", run_successfully(cluster, "inspect", store=url, verify=True))


def test_purge_needs_its_right(secure):
    primary = secure.start_primary(**SHORT_RETENTION)
    options = secure.get_client_options("shop1")
    for rights, message in [("monitor", "the right 'purge'"), ("purge export", "the right 'monitor'")]:
        secure.set_rights("shop1", rights)
        wait_until(lambda message=message: message in run_command(secure.cluster, "purge", **options).stderr, message)
    secure.set_rights("shop1", "purge monitor")
    wait_until(lambda: run_command(secure.cluster, "purge", **options).returncode == 0, "the purge succeeds")
    client = secure.connect(primary.port, "shop1")
    for arguments in [["MERGE", 1], ["CACHE", 1, 2], ["ALL", 1], ["REWRITE", 1, "x"], ["REWRITE", 1, *range(1025)]]:
        client.expect_error("ERR", "PURGE", *arguments)


def test_erased_hot_set_is_reported_once(cluster):
    cluster.start_primary(**SHORT_RETENTION).connect().write("TABLE.CREATE", "t")
    cluster.store.put_object(f"hot-sets/{cluster.store.get_key_namespace()}0123456789abcdef", MARKER)
    assert ["hot sets of 1 nodes" in run_successfully(cluster, "purge") for _ in range(2)] == [True, False]
