"""`fstore copy --follow`: the standby advances, survives interruptions, and can replace its source."""

import json
import math
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import pytest

from harness.erasure import MarkerSearch
from harness.ports import format_address
from harness.releases import upload_fixture
from harness.request_gate import start_request_gate
from harness.router import spawn_router
from harness.standby import Copier, get_log_end
from harness.store import BUCKET, PREFIX, format_store_url
from harness.transfer import (
    IMPORTED_PACK_PREFIX,
    SHORT_RETENTION,
    generate_tables,
    read_objects,
    read_tables,
    replace_objects,
    run_command,
    run_successfully,
    write_shuffled_file,
    write_tables,
)
from harness.waiting import TIMEOUT_S, wait_until

FAST_COLLECTION = {"retention": "1s", "snapshot_timeout": "200ms", "checkpoint_interval": "100ms"}
WAIT_MS = int(TIMEOUT_S * 1000)
MARKER = b"Zq7xK9vW2mJ4pR8tYb5N"
TABLES = {b"t": {b"key": b"old"}}


def promote_and_read_tables(standby, copier):
    tables = read_tables(standby.start_primary().connect())
    assert copier.process.wait_for_exit() == 0
    return tables


def read_row(client, key, token):
    return client.read("ROW.GET", "t", key, "AFTER", token, "WAIT", WAIT_MS).result


@contextmanager
def write_continuously(node):
    """Yields the list of the positions of the writes. Write N puts the key N."""
    positions = []
    stop_event = threading.Event()

    def write_rows():
        client = node.connect()
        while not stop_event.wait(0.002):
            positions.append(client.write("ROW.PUT", "t", len(positions), "value"))

    with ThreadPoolExecutor() as executor:
        future = executor.submit(write_rows)
        try:
            yield positions
        finally:
            stop_event.set()
        future.result()


@pytest.mark.sanitizer
@pytest.mark.parametrize("uses_log_nodes", [False, True])
def test_standby_follows_a_failover_and_replaces_the_source(cluster, standby, tmp_path, uses_log_nodes):
    cluster.uses_log_nodes = uses_log_nodes
    cluster.start_primary().kill()  # The standby lacks the log of this term.
    primary = cluster.start_primary()
    tables = generate_tables("shop:", [500, 0]) | TABLES
    copier = Copier(cluster, standby)
    copier.wait_for_position(write_tables(primary.connect(), tables))
    follower = standby.start_follower()
    reader = follower.connect()
    assert reader.read("ROW.GET", "t", "key").result == b"old"
    reader.expect_error("STALE", "ROW.GET", "t", "key", "LATEST", "WAIT", 300)
    reader.expect_error("STALE", "ROW.GET", "t", "key", "MAXSTALE", 60_000, "WAIT", 300)

    primary.kill()
    writer = cluster.start_primary().connect()
    imported_tables = generate_tables("imported:", [500])
    run_successfully(cluster, "import", write_shuffled_file(tmp_path / "rows.jsonl", imported_tables))
    copied_token = writer.write("ROW.PUT", "t", "key", "new")
    assert read_row(reader, "key", copied_token) == b"new"
    follower.wait_for_checkpoint(copied_token)
    assert copier.get_metric("resynchronizations_total") == 1
    assert copier.process.stop() == 0
    run_successfully(standby, "inspect", verify=True)
    lost_token = writer.write("ROW.PUT", "t", "key", "lost")

    successor = standby.start_primary()
    own_token = successor.connect().write("ROW.PUT", "t", "other", "own")
    for node in [successor, follower, standby.start_follower()]:
        client = node.connect()
        assert read_row(client, "key", own_token) == read_row(client, "key", copied_token) == b"new"
        client.expect_error("DIVERGED", "ROW.GET", "t", "key", "AFTER", lost_token)
        assert read_tables(client) == tables | imported_tables | {b"t": {b"key": b"new", b"other": b"own"}}
    successor.kill()
    assert read_row(standby.start_primary().connect(), "other", own_token) == b"own"
    run_successfully(standby, "inspect", verify=True)
    # The source's primary and log nodes are unaffected.
    assert read_row(writer, "key", writer.write("ROW.PUT", "t", "key", "source")) == b"source"


def test_primary_on_the_standby_ends_the_copying_at_an_exact_position(cluster, standby):
    primary = cluster.start_primary(checkpoint_interval="100ms")
    write_tables(primary.connect(), {b"t": {}})
    copier = Copier(cluster, standby)
    with write_continuously(primary) as positions:
        wait_until(lambda: len(positions) > 20, "the source has writes")
        copier.wait_for_position(positions[-1])
        # The candidate reads the log, and its claim is then held while the copier adds segments and roots.
        gate = start_request_gate(standby)
        gate.hold_from("PUT", "/root")
        successor = standby.spawn_node("primary", store=format_store_url(gate.port))
        gate.wait_until_holding()
        copier.wait_for_position(positions[-1] + 1)
        gate.release_requests()
        successor.wait_until_primary()
        assert copier.process.wait_for_exit() == 0
    positions.append(primary.connect().write("ROW.PUT", "t", len(positions), "value"))
    client = successor.connect()
    row_count = len(read_tables(client)[b"t"])
    assert read_row(client, row_count - 1, positions[row_count - 1]) == b"value"
    client.expect_error("DIVERGED", "ROW.GET", "t", "key", "AFTER", positions[row_count])
    run_successfully(standby, "inspect", verify=True)


@pytest.mark.parametrize("path_part", ["/log/", "/packs/", "/root"])
def test_late_requests_of_the_copier_do_not_change_a_promoted_standby(cluster, standby, path_part):
    primary = cluster.start_primary()
    writer = primary.connect()
    gate = start_request_gate(standby)
    copier = Copier(cluster, standby, to=format_store_url(gate.port))
    copier.wait_for_position(write_tables(writer, TABLES))
    gate.hold_from("PUT", path_part)
    writer.write("ROW.PUT", "t", "key", "held")
    gate.wait_until_holding()
    primary.kill()
    lost_token = cluster.start_primary().connect().write("ROW.PUT", "t", "lost", "value")
    successor = standby.start_primary()
    successor.wait_for_checkpoint(successor.connect().write("ROW.PUT", "t", "own", "value"))
    expected_tables = read_tables(successor.connect())
    gate.release_requests()
    assert copier.process.wait_for_exit() == 0
    successor.kill()
    client = standby.start_primary().connect()
    assert read_tables(client) == expected_tables
    client.expect_error("DIVERGED", "ROW.GET", "t", "key", "AFTER", lost_token)
    run_successfully(standby, "inspect", verify=True)


@pytest.mark.parametrize("is_collected", [False, True])
def test_root_of_the_copier_that_the_store_applies_after_a_switch_loses_no_write(cluster, standby, is_collected):
    """MinIO can ignore the condition of a late PUT."""
    writer = cluster.start_primary().connect()
    copier = Copier(cluster, standby)
    copier.wait_for_position(write_tables(writer, TABLES), "checkpoint_position")
    copier.process.kill()
    late_root = standby.store.get_object("root")
    successor = standby.start_primary(**SHORT_RETENTION if is_collected else {})
    token = successor.connect().write("ROW.PUT", "t", "key", "own")
    wait_until(lambda: any(key.endswith(".root") for key in standby.store.list_objects("history/")), "it has a backup")
    if is_collected:
        wait_until(lambda: all(size < 20 for size in standby.store.list_objects("log/").values()), "only seals remain")
    successor.kill()
    standby.store.put_object("root", late_root)

    copier.process.restart()
    assert copier.process.wait_for_exit() == 1
    assert "has had a primary" in copier.process.read_log()
    assert read_row(standby.start_primary().connect(), "key", token) == b"own"
    run_successfully(standby, "inspect", verify=True)


def test_killed_copier_holds_nothing_and_resumes_after_the_log_is_collected(cluster, standby):
    primary = cluster.start_primary(create_history="0", **FAST_COLLECTION)
    writer = primary.connect()
    write_tables(writer, generate_tables("dropped:", [1000]))
    copier = Copier(cluster, standby, retention="1s")
    copier.wait_for_position(write_tables(writer, TABLES))
    copier.wait_for_position(writer.write("ROW.PUT", "t", "key", "copied"), "checkpoint_position")
    reader = standby.start_follower().connect()
    copier.process.kill()

    primary.kill()
    primary.restart()
    primary.wait_until_primary()
    writer = primary.connect()
    writer.write("TABLE.DROP", "dropped:0")
    primary.wait_for_checkpoint(writer.write("ROW.PUT", "t", "key", "skipped"))
    token = writer.write("ROW.PUT", "t", "key", "new")
    run_successfully(cluster, "purge", dropped_only=True)
    wait_until(lambda: sum(cluster.store.list_objects("packs/").values()) < 100_000, "the source frees the table")

    copier.process.restart()
    assert read_row(reader, "key", token) == b"new"
    assert copier.get_metric("resynchronizations_total") > 0
    wait_until(lambda: sum(standby.store.list_objects("packs/").values()) < 100_000, "the standby frees the table")
    assert read_row(reader, "key", writer.write("ROW.PUT", "t", "key", "newest")) == b"newest"
    assert promote_and_read_tables(standby, copier) == {b"t": {b"key": b"newest"}}
    run_successfully(standby, "inspect", verify=True)


def test_copier_that_resumes_copies_the_catalogs_of_the_missed_checkpoints(cluster, standby):
    primary = cluster.start_primary(checkpoint_interval="20ms")
    writer = primary.connect()
    copier = Copier(cluster, standby)
    copier.wait_for_position(write_tables(writer, TABLES))
    assert copier.process.stop() == 0

    def count_catalogs():
        return sum(key.endswith(".catalog-0") for key in cluster.store.list_objects("checkpoints/"))

    expected_count = count_catalogs() + 3
    while True:
        primary.wait_for_checkpoint(position := writer.write("ROW.PUT", "t", "key", "new"))
        if count_catalogs() >= expected_count:
            break
    copier.process.restart()
    copier.wait_for_position(position, "checkpoint_position")
    assert copier.get_metric("resynchronizations_total") == 0
    run_successfully(standby, "inspect", verify=True)


def test_interrupted_first_copy_is_resumed_and_is_no_database(cluster, standby):
    tables = generate_tables("shop:", [500])
    position = write_tables(cluster.start_primary().connect(), tables)
    gate = start_request_gate(standby)
    gate.hold_from("PUT", "/checkpoints/")
    copier = Copier(cluster, standby, to=format_store_url(gate.port), lease="1s")
    gate.wait_until_holding()
    assert copier.get_metric("lag_seconds") == math.inf
    copier.process.kill()
    gate.release_requests()
    assert standby.spawn_node("primary").wait_for_exit() == 1
    assert run_command(cluster, "copy", to=format_store_url(standby.store_port)).returncode == 1
    copier.process.restart()
    copier.wait_for_position(position)
    assert promote_and_read_tables(standby, copier) == tables


def test_lag_grows_during_an_outage_and_copying_resumes(cluster, standby):
    writer = cluster.start_primary().connect()
    proxy = cluster.start_proxy(standby.store_port)
    copier = Copier(cluster, standby, to=format_store_url(proxy.port), retry_timeout="1s")
    copier.wait_for_position(write_tables(writer, TABLES))
    proxy.reject_requests("PUT", status=503)
    token = writer.write("ROW.PUT", "t", "key", "new")
    wait_until(lambda: 2 < copier.get_metric("lag_seconds") < math.inf, "the lag exceeds 2 s")
    assert copier.get_metric("position") < token
    proxy.heal()
    copier.wait_for_position(token)
    wait_until(lambda: copier.get_metric("lag_seconds") < 2, "the lag falls below 2 s")


def test_checkpoint_lag_grows_while_only_the_log_is_copied(cluster, standby):
    writer = cluster.start_primary().connect()
    proxy = cluster.start_proxy(standby.store_port)
    copier = Copier(cluster, standby, to=format_store_url(proxy.port))
    copier.wait_for_position(write_tables(writer, TABLES), "checkpoint_position")
    proxy.reject_requests("PUT", f"/{BUCKET}/{PREFIX}/packs/", status=503)
    copier.wait_for_position(writer.write("ROW.PUT", "t", "key", "new"))
    wait_until(lambda: 2 < copier.get_metric("checkpoint_lag_seconds") < math.inf, "the lag exceeds 2 s")
    proxy.heal()
    wait_until(lambda: copier.get_metric("checkpoint_lag_seconds") < 2, "the lag falls below 2 s")


def test_purge_reaches_the_standby(cluster, standby):
    writer = cluster.start_primary(create_history="0", **FAST_COLLECTION).connect()
    search = MarkerSearch(b"personal-data")
    copier = Copier(cluster, standby, retention="1s")
    copier.wait_for_position(write_tables(writer, TABLES))
    position = write_tables(writer, {b"personal-data-table": {b"key": b"personal-data"}})
    copier.wait_for_position(
        max(position, writer.write("ROW.PUT", "t", "gone", "personal-data")), "checkpoint_position"
    )
    assert search.search_store(standby.store)
    writer.write("TABLE.DROP", "personal-data-table")
    writer.write("ROW.DEL", "t", "gone")
    run_successfully(cluster, "purge")
    wait_until(lambda: not search.search_store(standby.store), "the standby has no purged row")
    assert promote_and_read_tables(standby, copier) == TABLES


def start_caching_follower(standby, search, name):
    """Returns once its disk has the marker."""
    directory = standby.directory / "caches" / name
    follower = standby.start_follower(cache_dir=directory, **SHORT_RETENTION)
    wait_until(lambda: search.search_files(directory), f"the disk of {follower} has the marker")
    return follower


def plant_marker(writer, standby, copier):
    position = write_tables(writer, {b"dropped": {b"key": MARKER}} | generate_tables("kept:", [200]))
    copier.wait_for_position(position, "checkpoint_position")
    search = MarkerSearch(MARKER)
    assert search.search_store(standby.store)
    return search


def test_purge_erases_the_caches_of_running_and_returning_followers(cluster, standby):
    writer = cluster.start_primary(**SHORT_RETENTION).connect()
    copier = Copier(cluster, standby, retention="400ms")
    search = plant_marker(writer, standby, copier)
    stopped = start_caching_follower(standby, search, "stopped")
    stopped.kill()
    start_caching_follower(standby, search, "running")
    standby.store.put_object(f"hot-sets/{standby.store.get_key_namespace()}{0:016}", MARKER)
    writer.write("TABLE.DROP", "dropped")
    run_successfully(cluster, "purge", dropped_only=True)
    stopped.restart()
    wait_until(lambda: not search.search_files(standby.directory / "caches"), "no disk has the marker")
    wait_until(lambda: not search.search_store(standby.store), "no object has the marker")


def test_purge_waits_for_the_standby_and_reports_what_it_misses(cluster, standby):
    writer = cluster.start_primary(**SHORT_RETENTION).connect()
    copier = Copier(cluster, standby, retention="400ms")
    search = plant_marker(writer, standby, copier)
    follower = start_caching_follower(standby, search, "follower")
    url, absent_address = format_store_url(standby.store_port), format_address(standby.reserve_ports())
    assert "name it as --standby" in run_command(standby, "purge").stderr
    assert "independent database" in run_command(cluster, "purge", standby=format_store_url(cluster.store_port)).stderr

    copier.process.pause()
    writer.write("TABLE.DROP", "dropped")
    result = run_command(cluster, "purge", standby=url, timeout="3s")
    assert (result.returncode, "once its copier runs" in result.stdout) == (3, True), result.stderr
    copier.process.resume()
    result = run_command(cluster, "purge", standby=url, standby_node=f"{follower.address},{absent_address}")
    assert (result.returncode, f"not erased: node {absent_address}" in result.stdout) == (3, True), result.stderr
    assert not search.search_files(standby.directory / "caches")
    assert not search.search_store(standby.store)
    run_successfully(cluster, "purge", caches_only=True, standby=url, standby_node=follower.address)


def test_token_of_a_term_that_the_standby_lacks_is_diverged_before_the_first_write(cluster, standby):
    primary = cluster.start_primary()
    copier = Copier(cluster, standby)
    copier.wait_for_position(copied_token := write_tables(primary.connect(), TABLES))
    copier.process.kill()
    primary.kill()
    lost_token = cluster.start_primary().connect().write("ROW.PUT", "t", "key", "lost")
    client = standby.start_primary().connect()
    client.expect_error("DIVERGED", "ROW.GET", "t", "key", "AFTER", lost_token)
    client.expect_error("DIVERGED", "LOG.READ", lost_token, "WAIT", 0)
    assert read_row(client, "key", copied_token) == b"old"


@pytest.mark.parametrize(("is_copier_restarted", "uses_log_nodes"), [(False, False), (True, False), (False, True)])
def test_standby_keeps_the_log_that_a_rollback_of_the_source_has_removed(
    cluster, standby, is_copier_restarted, uses_log_nodes
):
    cluster.uses_log_nodes = uses_log_nodes
    primary = cluster.start_primary(checkpoint_interval="1h")
    writer = primary.connect()
    copier = Copier(cluster, standby)
    copier.wait_for_position(0)
    copier.wait_for_position(write_tables(writer, TABLES))
    objects = read_objects(cluster)
    tokens = [writer.write("ROW.PUT", "t", "key", index) for index in range(10)]
    copier.wait_for_position(tokens[-1])
    primary.kill()
    (copier.process.kill if is_copier_restarted else copier.process.pause)()
    replace_objects(cluster, objects)
    if uses_log_nodes:
        for node in cluster.log_nodes:  # They would restore the removed writes.
            node.kill()
        # It has nothing to do if the primary was committing in the store.
        cluster.run_log_command(recover=True, accept_data_loss=True)
    successor = cluster.start_primary(**SHORT_RETENTION)
    successor.wait_for_checkpoint(successor.connect().write("ROW.PUT", "t", "other", "value"))
    if is_copier_restarted:
        wait_until(lambda: len(cluster.store.list_objects("log/0000000001/")) == 1, "only the seal is left")
    (copier.process.restart if is_copier_restarted else copier.process.resume)()
    assert copier.process.wait_for_exit() == 1
    assert "rolled back" in copier.process.read_log()
    assert read_tables(standby.start_primary().connect()) == {b"t": {b"key": b"9"}}


def test_packs_of_an_import_are_copied_before_it_commits(cluster, standby, tmp_path):
    writer = cluster.start_primary().connect()
    proxy = cluster.start_proxy(cluster.store_port)
    copier = Copier(cluster, standby, store=format_store_url(proxy.port))
    copier.wait_for_position(write_tables(writer, TABLES))
    tables = generate_tables("imported:", [500])
    proxy.reject_requests("GET", f"/{BUCKET}/{PREFIX}/{IMPORTED_PACK_PREFIX}", status=503)
    import_id = int(run_successfully(cluster, "import", write_shuffled_file(tmp_path / "a.jsonl", tables), stage=True))
    packs = cluster.store.list_objects(IMPORTED_PACK_PREFIX)
    wait_until(lambda: copier.get_metric("pending_import_packs") == len(packs), "the copier has listed the packs")
    proxy.heal()
    wait_until(lambda: copier.get_metric("pending_import_packs") == 0, "the copier has copied the packs")
    assert standby.store.list_objects(IMPORTED_PACK_PREFIX) == packs
    # A restarted copier keeps them too: the source has only their last checksums left, which it compares.
    copier.process.kill()
    del packs[max(packs)]  # The list of the tables.
    for key, size in packs.items():
        cluster.store.put_object(key, cluster.store.get_object(key)[-8:].rjust(size, b"\0"))
    copier.process.restart()
    run_successfully(cluster, "import", commit=import_id)
    copier.wait_for_position(writer.write("ROW.PUT", "t", "key", "old"), "checkpoint_position")
    assert promote_and_read_tables(standby, copier) == TABLES | tables


def test_follower_of_a_standby_is_healthy(cluster, standby):
    position = write_tables(cluster.start_primary().connect(), TABLES)
    copier = Copier(cluster, standby)
    copier.wait_for_position(position)
    follower = standby.start_follower(cache_dir=standby.directory / "cache")
    follower.wait_for_info(follows_standby=1, ready=1, warm=1)
    status = json.loads(run_successfully(standby, "status", json=True, node=follower.address))
    assert (status["health"], status["problems"]) == ("standby", [])
    assert json.loads(run_successfully(standby, "usage", json=True, node=follower.address))["problems"] == []
    assert "no replication stream" not in follower.read_log()
    standby.start_primary()
    follower.wait_for_info(follows_standby=0)
    assert copier.process.wait_for_exit() == 0


@pytest.mark.parametrize("uses_log_nodes", [False, True])
def test_planned_switch_and_the_way_back_lose_nothing(cluster, standby, uses_log_nodes):
    cluster.uses_log_nodes = uses_log_nodes
    source, primary = cluster, cluster.start_primary()
    source_url, tokens = format_store_url(cluster.store_port), [write_tables(primary.connect(), TABLES)]
    for target, url in [(standby, format_store_url(standby.store_port)), (cluster, source_url + "/returned")]:
        copier = Copier(source, target, to=url)
        copier.wait_for_position(tokens[-1])
        tokens.append(primary.connect().write("ROW.PUT", "t", "key", len(tokens)))
        assert primary.stop() == 0
        copier.wait_for_position(get_log_end(source))
        source, primary = target, target.start_primary(store=url)
        assert copier.process.wait_for_exit() == 0
        assert {read_row(primary.connect(), "key", token) for token in tokens} == {b"%d" % (len(tokens) - 1)}


def test_promotable_follower_of_a_standby_takes_over_only_on_request(cluster, standby):
    writer = cluster.start_primary().connect()
    copier = Copier(cluster, standby)
    copier.wait_for_position(write_tables(writer, TABLES))
    follower = standby.start_follower(promotable=True, failover_timeout="200ms")
    router_node = spawn_router(standby, [follower.address])
    router_node.wait_for_info(healthy_nodes=1)
    router = router_node.connect()
    router.expect_error("STALE", "ROW.GET", "t", "key", "MAXSTALE", 60_000, "WAIT", 1500)
    assert read_row(router, "key", writer.write("ROW.PUT", "t", "key", "new")) == b"new"
    assert follower.has_info(role="follower")
    follower.connect().call("PROMOTE")
    follower.wait_until_primary()
    assert copier.process.wait_for_exit() == 0
    assert read_tables(follower.connect()) == {b"t": {b"key": b"new"}}


def test_other_contents_of_the_destination_are_refused(cluster, standby):
    position = write_tables(cluster.start_primary().connect(), TABLES)
    source_url, standby_url = format_store_url(cluster.store_port), format_store_url(standby.store_port)
    standby.store.put_object("foreign/file", b"data")
    run_successfully(cluster, "copy", to=standby_url + "/backup")
    standby.start_primary(store=standby_url + "/other")
    upload_fixture(standby, "format-4", "old/")
    Copier(cluster, standby, to=standby_url + "/standby").wait_for_position(position)
    for store, destination, follow, message in [
        (source_url, standby_url + "/foreign", True, "holds other objects"),
        (source_url, standby_url + "/backup", True, "holds a backup"),
        (source_url, standby_url + "/other", True, "has had a primary"),
        (source_url, source_url, True, "has had a primary"),
        (standby_url + "/other", standby_url + "/standby", True, "standby of another database"),
        (standby_url + "/standby", standby_url + "/empty", True, "a source that has had a primary"),
        (standby_url + "/old", standby_url + "/empty", True, "needs stored format 5"),
        (source_url, standby_url + "/standby", False, "holds a standby"),
    ]:
        result = run_command(cluster, "copy", store=store, to=destination, **({"follow": True} if follow else {}))
        assert (result.returncode, message in result.stderr) == (1, True), result.stderr
    assert not standby.store.list_objects("empty/")
