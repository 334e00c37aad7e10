"""A copy that was reported complete stays whole and never goes backward, and a run spares other databases."""

import random
import time

import pytest

from harness.releases import upload_fixture
from harness.request_gate import start_request_gate
from harness.store import format_store_url
from harness.transfer import SHORT_RETENTION, read_tables, run_command, run_successfully, start_command, write_tables
from harness.waiting import wait_until

pytestmark = pytest.mark.page_store

OLD_TABLES = {b"old": {b"key": b"old value"}}
SECRET = random.Random(1).randbytes(64)
NEW_TABLES = {b"new": {b"key": b"new value"}}


def format_backup_url(port):
    return format_store_url(port) + "/backup"


def read_copy(cluster, url):
    run_successfully(cluster, "inspect", store=url, verify=True)
    follower = cluster.start_follower(store=url)
    tables = read_tables(follower.connect())
    follower.kill()
    return tables


@pytest.mark.log_nodes
@pytest.mark.parametrize(("method", "path_part"), [("GET", "/root"), ("PUT", "/copy"), ("PUT", "/root")])
def test_overtaken_run_does_not_roll_the_backup_back(cluster, method, path_part):
    client, gate = cluster.start_primary().connect(), start_request_gate(cluster)
    url = format_backup_url(cluster.store_port)
    write_tables(client, OLD_TABLES)
    run_successfully(cluster, "copy", to=url)
    gate.hold_from(method, path_part)
    earlier_run = start_command(cluster, "copy", to=format_backup_url(gate.port))
    gate.wait_until_holding()
    write_tables(client, NEW_TABLES)
    run_successfully(cluster, "copy", to=url)
    gate.release_requests()
    assert earlier_run.wait_for_exit() == 1
    assert read_copy(cluster, url) == OLD_TABLES | NEW_TABLES


@pytest.mark.log_nodes
def test_late_deletions_of_a_run_that_went_back_spare_the_next_backup(cluster):
    client, gate = cluster.start_primary(create_history="1h").connect(), start_request_gate(cluster)
    url = format_backup_url(cluster.store_port)
    position = write_tables(client, OLD_TABLES)
    write_tables(client, NEW_TABLES)
    run_successfully(cluster, "copy", to=url)
    gate.hold_from("DELETE", "/")
    earlier_run = start_command(cluster, "copy", to=format_backup_url(gate.port), position=position)
    gate.wait_until_holding()
    run_successfully(cluster, "copy", to=url)
    keys = cluster.store.list_objects("backup/").keys()
    assert sum("/checkpoints/" in key for key in keys) == 4
    gate.release_requests()
    earlier_run.wait_for_exit()
    assert cluster.store.list_objects("backup/").keys() == keys
    assert read_copy(cluster, url) == OLD_TABLES | NEW_TABLES


def test_source_that_lost_the_end_of_its_log_does_not_roll_the_backup_back(cluster):
    cluster.uses_log_nodes = False  # With them, a copy without a primary needs --position.
    primary = cluster.start_primary(checkpoint_interval="1h", create_history="1h")
    url = format_backup_url(cluster.store_port)
    position = write_tables(primary.connect(), OLD_TABLES)
    keys = cluster.store.list_objects("log/").keys()
    write_tables(primary.connect(), NEW_TABLES)
    primary.kill()
    run_successfully(cluster, "copy", to=url)
    for key in cluster.store.list_objects("log/").keys() - keys:
        cluster.store.delete_object(key)
    result = run_command(cluster, "copy", to=url)
    assert (result.returncode, "the source has lost writes" in result.stderr) == (1, True)
    assert read_copy(cluster, url) == OLD_TABLES | NEW_TABLES
    run_successfully(cluster, "copy", to=url, position=position)
    assert read_copy(cluster, url) == OLD_TABLES


@pytest.mark.log_nodes
def test_run_spares_the_database_that_was_created_during_its_claim(cluster):
    client, gate = cluster.start_primary().connect(), start_request_gate(cluster)
    url = format_backup_url(cluster.store_port)
    write_tables(client, OLD_TABLES)
    gate.hold_from("PUT", "/copy")
    run = start_command(cluster, "copy", to=format_backup_url(gate.port))
    gate.wait_until_holding()
    primary = cluster.start_primary(store=url)
    primary.wait_for_checkpoint(write_tables(primary.connect(), NEW_TABLES))
    gate.release_requests()
    assert run.wait_for_exit() == 1
    assert read_copy(cluster, url) == NEW_TABLES


@pytest.mark.log_nodes
def test_copy_of_a_backup_is_repeated_incrementally(cluster):
    client = cluster.start_primary().connect()
    url = format_backup_url(cluster.store_port)
    for tables in [OLD_TABLES, NEW_TABLES]:
        write_tables(client, tables)
        run_successfully(cluster, "copy", to=url)
        output = run_successfully(cluster, "copy", store=url, to=url + "-offsite")
    assert "kept 1," in output
    assert read_copy(cluster, url + "-offsite") == OLD_TABLES | NEW_TABLES


@pytest.mark.log_nodes
def test_run_spares_a_started_copy_whose_root_is_lost(cluster):
    write_tables(cluster.start_primary().connect(), OLD_TABLES)
    url = format_backup_url(cluster.store_port)
    run_successfully(cluster, "copy", to=url)
    recovered = cluster.start_primary(store=url)
    recovered.wait_for_checkpoint(write_tables(recovered.connect(), NEW_TABLES))
    recovered.kill()
    root = cluster.store.get_object("backup/root")
    cluster.store.delete_object("backup/root")
    assert run_command(cluster, "copy", to=url).returncode == 1
    cluster.store.put_object("backup/root", root)
    assert read_copy(cluster, url) == OLD_TABLES | NEW_TABLES


@pytest.mark.log_nodes
def test_run_replaces_a_damaged_claim(cluster):
    write_tables(cluster.start_primary().connect(), OLD_TABLES)
    url = format_backup_url(cluster.store_port)
    run_successfully(cluster, "copy", to=url)
    cluster.store.put_object("backup/copy", cluster.store.get_object("backup/copy")[:-1])
    assert "wrote 0 packs" in run_successfully(cluster, "copy", to=url)


@pytest.mark.log_nodes
@pytest.mark.parametrize("prefix", ["packs/", "checkpoints/", "copy"])
def test_run_replaces_an_object_that_the_store_cannot_deliver(cluster, prefix):
    write_tables(cluster.start_primary().connect(), OLD_TABLES)
    url, gate = format_backup_url(cluster.store_port), start_request_gate(cluster)
    run_successfully(cluster, "copy", to=url)
    gate.damaged_key = min(cluster.store.list_objects(f"backup/{prefix}"))
    run_successfully(cluster, "copy", to=format_backup_url(gate.port), verify_all=True, retry_timeout="1s")
    assert read_copy(cluster, format_backup_url(gate.port)) == OLD_TABLES


@pytest.mark.log_nodes
def test_run_frees_the_space_of_an_unfinished_run_before_it_writes_packs(cluster):
    client = cluster.start_primary().connect()
    url, gates = format_backup_url(cluster.store_port), [start_request_gate(cluster) for _ in range(2)]
    write_tables(client, OLD_TABLES)
    run_successfully(cluster, "copy", to=url)
    packs = cluster.store.list_objects("backup/packs/")
    write_tables(client, {b"staging": {b"key": b"value"}})
    gates[0].hold_from("PUT", "/root")
    unfinished_run = start_command(cluster, "copy", to=format_backup_url(gates[0].port))
    gates[0].wait_until_holding()
    client.write("TABLE.DROP", "staging")
    write_tables(client, NEW_TABLES)
    gates[1].hold_from("PUT", "/packs/")
    run = start_command(cluster, "copy", to=format_backup_url(gates[1].port))
    gates[1].wait_until_holding()
    assert cluster.store.list_objects("backup/packs/") == packs

    gates[0].release_requests()
    assert unfinished_run.wait_for_exit() == 1
    assert read_copy(cluster, url) == OLD_TABLES
    gates[1].release_requests()
    assert run.wait_for_exit() == 0
    assert read_copy(cluster, url) == OLD_TABLES | NEW_TABLES


@pytest.mark.log_nodes
def test_run_succeeds_after_an_unfinished_first_run_has_filled_the_destination(cluster):
    client, gate = cluster.start_primary(create_history="1h").connect(), start_request_gate(cluster)
    interrupt_run(cluster, write_tables(client, OLD_TABLES), "PUT", "/root")
    remnant_keys = cluster.store.list_objects("backup/packs/").keys()
    client.write("TABLE.DROP", "old")
    write_tables(client, NEW_TABLES)
    gate.hold_from("PUT", "/packs/")
    run = start_command(cluster, "copy", to=format_backup_url(gate.port), retry_timeout="2s")
    gate.wait_until_holding()
    if remnant_keys & cluster.store.list_objects("backup/packs/").keys():  # There is space for one run's packs.
        cluster.page_store.set_faults({"fault": "status_507", "methods": ["PUT"], "key_contains": "backup/packs/"})
    gate.release_requests()
    assert run.wait_for_exit() == 0, run.read_log()
    assert read_copy(cluster, format_backup_url(cluster.store_port)) == NEW_TABLES


@pytest.mark.log_nodes
def test_late_root_of_an_unfinished_first_run_is_refused_once_its_packs_are_deleted(cluster):
    client = cluster.start_primary().connect()
    url, gates = format_backup_url(cluster.store_port), [start_request_gate(cluster) for _ in range(2)]
    write_tables(client, OLD_TABLES)
    gates[0].hold_from("PUT", "/root")
    first_run = start_command(cluster, "copy", to=format_backup_url(gates[0].port))
    gates[0].wait_until_holding()
    client.write("TABLE.DROP", "old")
    write_tables(client, NEW_TABLES)
    gates[1].hold_from("PUT", "/packs/")
    second_run = start_command(cluster, "copy", to=format_backup_url(gates[1].port))
    gates[1].wait_until_holding()
    second_run.kill()
    assert cluster.store.list_objects("backup/packs/") == {}
    gates[0].release_requests()
    assert first_run.wait_for_exit() == 1
    assert cluster.spawn_node("primary", store=url).wait_for_exit() == 1
    run_successfully(cluster, "copy", to=url)
    assert read_copy(cluster, url) == NEW_TABLES


@pytest.mark.log_nodes
def test_late_checkpoint_of_a_run_whose_claim_is_lost_spares_the_next_backup(cluster):
    client, gate = cluster.start_primary().connect(), start_request_gate(cluster)
    url = format_backup_url(cluster.store_port)
    write_tables(client, OLD_TABLES)
    run_successfully(cluster, "copy", to=url)
    gate.hold_from("PUT", "/checkpoints/")
    earlier_run = start_command(cluster, "copy", to=format_backup_url(gate.port))
    gate.wait_until_holding()
    cluster.store.delete_object("backup/copy")
    write_tables(client, NEW_TABLES)
    run_successfully(cluster, "copy", to=url)
    gate.release_requests()
    assert earlier_run.wait_for_exit() == 1
    assert read_copy(cluster, url) == OLD_TABLES | NEW_TABLES


@pytest.mark.log_nodes
def test_history_command_on_a_full_backup_spares_the_objects_of_a_running_copy(cluster):
    client, gate = cluster.start_primary().connect(), start_request_gate(cluster)
    url = format_backup_url(cluster.store_port)
    write_tables(client, OLD_TABLES)
    run_successfully(cluster, "copy", to=url)
    write_tables(client, NEW_TABLES)
    gate.hold_from("PUT", "/root")
    run = start_command(cluster, "copy", to=format_backup_url(gate.port))
    gate.wait_until_holding()
    cluster.page_store.set_faults({"fault": "status_507", "methods": ["PUT"], "key_contains": "backup/"})
    assert run_command(cluster, "history", store=url, keep="0", retry_timeout="5s").returncode == 1
    cluster.page_store.set_faults()
    gate.release_requests()
    assert run.wait_for_exit() == 0, run.read_log()
    assert read_copy(cluster, url) == OLD_TABLES | NEW_TABLES


def interrupt_run(cluster, position, method, path_part):
    gate = start_request_gate(cluster)
    gate.hold_from(method, path_part)
    run = start_command(cluster, "copy", to=format_backup_url(gate.port), position=position)
    gate.wait_until_holding()
    run.kill()


def check_purge_after_interrupted_run(cluster, position, method, path_part):
    url = format_backup_url(cluster.store_port)
    interrupt_run(cluster, position, method, path_part)

    cluster.start_primary(store=url, **SHORT_RETENTION).connect().write("TABLE.DROP", "erased")
    run_successfully(cluster, "history", store=url, keep="0")
    output = run_successfully(cluster, "purge", store=url, forget="unrecorded")
    assert "the store no longer holds the purged rows" in output
    assert [key for key in cluster.store.list_objects("backup/packs/") if SECRET in cluster.store.get_object(key)] == []
    assert read_copy(cluster, url) == OLD_TABLES


@pytest.mark.log_nodes
@pytest.mark.parametrize(("method", "path_part"), [("PUT", "/root"), ("DELETE", "/")])
def test_purge_deletes_the_objects_of_an_interrupted_run(cluster, method, path_part):
    client = cluster.start_primary(create_history="1h").connect()
    position = write_tables(client, OLD_TABLES | {b"erased": {b"key": SECRET}})
    run_successfully(cluster, "copy", to=format_backup_url(cluster.store_port))
    check_purge_after_interrupted_run(cluster, position, method, path_part)


@pytest.mark.log_nodes
@pytest.mark.parametrize(("method", "path_part"), [("PUT", "/root"), ("DELETE", "/")])
def test_purge_deletes_the_objects_of_an_interrupted_run_to_a_released_backup(cluster, method, path_part):
    upload_fixture(cluster, "backup-0.3.0")
    position = cluster.start_primary().get_info()["applied_position"]
    check_purge_after_interrupted_run(cluster, position, method, path_part)


@pytest.mark.log_nodes
def test_released_backup_is_updated_incrementally(cluster):
    upload_fixture(cluster, "backup-0.3.0")
    cluster.start_primary()
    url = format_backup_url(cluster.store_port)
    assert "wrote 0 packs" in run_successfully(cluster, "copy", to=url)
    assert read_copy(cluster, url) == OLD_TABLES | {b"erased": {b"key": SECRET}}


def test_copy_alternates_between_two_released_backups(cluster):
    upload_fixture(cluster, "sibling-backups-0.3.0")
    url = format_backup_url(cluster.store_port)
    for name in "ab":
        run_successfully(cluster, "copy", store=f"{url}-{name}", to=url)
        assert read_copy(cluster, url) == {b"t": {b"key": name.encode()}}
    assert "wrote 0 packs" in run_successfully(cluster, "copy", store=f"{url}-b", to=url)


@pytest.mark.xfail(reason="only fstore purge deletes the objects of other key namespaces", strict=True)
def test_primary_collects_the_packs_of_an_interrupted_run(cluster):
    position = write_tables(cluster.start_primary(create_history="1h").connect(), OLD_TABLES)
    url = format_backup_url(cluster.store_port)
    run_successfully(cluster, "copy", to=url)
    keys = cluster.store.list_objects("backup/packs/").keys()
    interrupt_run(cluster, position, "PUT", "/root")
    remnant_keys = cluster.store.list_objects("backup/packs/").keys() - keys
    cluster.start_primary(store=url, **SHORT_RETENTION)
    wait_until(lambda: remnant_keys.isdisjoint(cluster.store.list_objects("backup/packs/")), "the packs are deleted", 5)


@pytest.mark.log_nodes
def test_primary_of_a_copy_spares_the_objects_of_a_later_database(cluster):
    source = cluster.start_primary()
    source.wait_for_checkpoint(write_tables(source.connect(), OLD_TABLES))
    url = format_store_url(cluster.store_port) + "-target"
    run_successfully(cluster, "copy", to=url)
    old_primary = cluster.start_primary(store=url, retention="3s", snapshot_timeout="1s")
    old_primary.pause()
    source.kill()
    # An S3 tool copies in key order, so the root is last.
    cluster.store.copy_objects(cluster.store.list_objects().keys() - {"root"}, "database-target")
    old_primary.resume()
    time.sleep(5)  # Over one retention period.
    old_primary.kill()
    cluster.store.copy_objects(["root"], "database-target")
    run_successfully(cluster, "inspect", store=url, verify=True)
