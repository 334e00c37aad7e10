"""A rollback, a repair or a switch to a standby leaves two histories, which must not be taken for each other."""

import json
import os
import time

import pytest

from harness.repair import repair_database
from harness.standby import Copier, get_log_end
from harness.store import format_store_url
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
)
from harness.waiting import wait_until

pytestmark = pytest.mark.page_store

STALLED_CHECKPOINTS = {"fault": "stall", "methods": ["PUT"], "key_contains": "/packs/0"}


@pytest.fixture(autouse=True)
def _use_default_history(cluster, monkeypatch):
    monkeypatch.setenv("FSTORE_CREATE_HISTORY", "")
    cluster.uses_log_nodes = False  # They would restore the removed writes.


def restart_primary(primary):
    primary.restart()
    primary.wait_until_primary()
    return primary.connect()


def delete_segment_with(cluster, marker):
    keys = cluster.store.list_objects("log/")
    cluster.store.delete_object(next(key for key in keys if marker in cluster.store.get_object(key)))


@pytest.mark.parametrize("later_checkpoint_count", [3, 5, 45])
def test_copier_refuses_a_source_that_has_used_its_term_again(cluster, standby, later_checkpoint_count):
    """The source reaches the id of the standby's checkpoint, passes it, or no longer retains it."""
    primary = cluster.start_primary(checkpoint_interval="20ms")
    copier = Copier(cluster, standby)
    copier.wait_for_position(primary.connect().write("TABLE.CREATE", "orders", "payments"), "checkpoint_position")
    assert primary.stop() == 0
    objects = read_objects(cluster)
    writer = restart_primary(primary)
    for index in range(3):
        copier.wait_for_position(writer.write("ROW.PUT", "payments", index, "paid"), "checkpoint_position")
    expected_tables = read_tables(writer)
    assert primary.stop() == 0
    assert copier.process.stop() == 0
    replace_objects(cluster, objects)
    writer = restart_primary(primary)
    for index in range(later_checkpoint_count):
        primary.wait_for_checkpoint(writer.write("ROW.PUT", "orders", index, "open"))

    standby_objects = read_objects(standby)
    copier.process.restart()
    assert copier.process.wait_for_exit(30) == 1
    assert "rolled back" in copier.process.read_log()
    assert read_objects(standby) == standby_objects
    assert read_tables(standby.start_primary().connect()) == expected_tables


def test_copier_compares_the_packs_of_histories_without_writes(cluster, standby):
    """Both histories have the same purge, which writes packs with the same names and sizes, but other bytes."""
    tables = ["a:orders", "b:orders"]
    primary = cluster.start_primary(create_history="0s", **SHORT_RETENTION)
    client = primary.connect()
    client.write("TABLE.CREATE", *tables)
    for table in tables:
        rows = (field for key in range(4000) for field in (f"{key:04}", os.urandom(100)))
        primary.wait_for_checkpoint(client.write("ROW.PUT", table, *rows))
    for table in tables:
        position = client.write("ROW.DEL", table, "0001")
        primary.wait_for_checkpoint(position)
    assert primary.stop() == 0
    objects = read_objects(cluster)

    def purge_in_new_term():
        primary.restart()
        primary.wait_until_primary()
        run_successfully(cluster, "purge", prefix="a:")

    purge_in_new_term()
    assert primary.stop() == 0
    copier = Copier(cluster, standby)
    copier.wait_for_position(position, "checkpoint_position")
    assert copier.process.stop() == 0
    old_root = standby.store.get_object("root")
    replace_objects(cluster, objects)
    purge_in_new_term()
    for _ in range(3):  # The source then no longer retains the checkpoint of the standby.
        run_successfully(cluster, "purge", dropped_only=True)
    assert primary.stop() == 0

    copier.process.restart()
    wait_until(lambda: not copier.process.is_running() or standby.store.get_object("root") != old_root, "it decides")
    copier.process.popen.terminate()  # It may have refused the source.
    copier.process.wait_for_exit()
    result = run_command(standby, "inspect", verify=True)
    assert result.returncode == 0, result.stdout


@pytest.mark.parametrize("is_copier_restarted", [False, True])
def test_copier_replaces_a_pack_of_another_history(cluster, standby, tmp_path, is_copier_restarted):
    """The source has that pack under the name of the import's, until the importer replaces it."""
    primary = cluster.start_primary()
    run_successfully(cluster, "export")  # The table ids of the next two leases have the same encoded size.
    path = write_shuffled_file(tmp_path / "rows.jsonl", {b"products": {b"key": b"foreign"}})
    run_successfully(cluster, "import", path, stage=True)
    foreign_keys = cluster.store.list_objects(IMPORTED_PACK_PREFIX).keys()
    foreign_pack = cluster.store.get_object(min(foreign_keys))
    copier = Copier(cluster, standby)
    copier.wait_for_position(0)
    write_shuffled_file(path, {b"products": {b"key": b"correct"}})
    copier.process.pause()
    import_id = run_successfully(cluster, "import", path, stage=True).strip()
    key = min(cluster.store.list_objects(IMPORTED_PACK_PREFIX).keys() - foreign_keys)
    pack = cluster.store.get_object(key)
    assert len(pack) == len(foreign_pack)
    cluster.store.put_object(key, foreign_pack)
    copier.process.resume()
    wait_until(lambda: standby.store.find_object(key) == foreign_pack, "the standby has the foreign pack")
    if is_copier_restarted:
        copier.process.kill()
    cluster.store.put_object(key, pack)
    run_successfully(cluster, "import", commit=import_id)
    if is_copier_restarted:
        copier.process.restart()

    copier.wait_for_position(primary.connect().write("TABLE.CREATE", "orders"), "checkpoint_position")
    assert copier.process.stop() == 0
    assert standby.store.get_object(key) == pack
    run_successfully(standby, "inspect", verify=True)


def test_commit_of_an_import_that_a_repair_has_discarded_fails(cluster, tmp_path):
    first_path = write_shuffled_file(tmp_path / "first.jsonl", {b"first": {b"key": b"new"}})
    second_path = write_shuffled_file(tmp_path / "second.jsonl", {b"second": {b"key": b"unconfirmed"}})
    primary = cluster.start_primary()
    client = primary.connect()
    client.write("TABLE.CREATE", "first", "second")
    primary.wait_for_checkpoint(client.write("ROW.PUT", "second", "key", "live"))
    cluster.page_store.set_faults(STALLED_CHECKPOINTS)
    client.write("ROW.PUT", "first", "key", "discarded")
    first_id = run_successfully(cluster, "import", first_path, stage=True).strip()
    primary.kill()
    cluster.page_store.set_faults()
    delete_segment_with(cluster, b"discarded")
    repair_database(cluster, loses_data=True)
    client = restart_primary(primary)

    assert run_successfully(cluster, "import", second_path, stage=True).strip() != first_id
    assert run_command(cluster, "import", replace=True, commit=first_id).returncode == 1
    assert read_tables(client) == {b"first": {}, b"second": {b"key": b"live"}}


def test_promoted_standby_does_not_issue_the_import_ids_of_its_source(cluster, standby, tmp_path):
    primary = cluster.start_primary()
    copier = Copier(cluster, standby)
    copier.wait_for_position(primary.connect().write("TABLE.CREATE", "orders"), "checkpoint_position")
    assert copier.process.stop() == 0
    path = write_shuffled_file(tmp_path / "rows.jsonl", generate_tables("products:", [5]))
    lost_ids = [int(run_successfully(cluster, "import", path, stage=True)) for _ in range(2)]
    standby.start_primary()
    assert int(run_successfully(standby, "import", path, stage=True)) > max(lost_ids)


# Not strict: in a slow run, the clock passes the ids.
@pytest.mark.parametrize(
    "earlier_import_count", [0, pytest.param(60, marks=pytest.mark.xfail(reason="the ids are ahead of the clock"))]
)
def test_rolled_back_store_does_not_issue_an_import_id_again(cluster, tmp_path, earlier_import_count):
    path = write_shuffled_file(tmp_path / "rows.jsonl", generate_tables("products:", [5]))
    primary = cluster.start_primary()
    if earlier_import_count > 0:
        client = restart_primary(primary)
        for _ in range(earlier_import_count):
            client.call("IMPORT.BEGIN")
    assert primary.stop() == 0
    objects = read_objects(cluster)
    restart_primary(primary)
    lost_id = run_successfully(cluster, "import", path, stage=True)
    assert primary.stop() == 0
    replace_objects(cluster, objects)
    time.sleep(2.2)  # Import ids count seconds, and the primary can take its clock for up to 1.1 s ahead.
    client = restart_primary(primary)
    assert run_successfully(cluster, "import", path, stage=True) != lost_id
    assert run_command(cluster, "import", replace=True, commit=lost_id.strip()).returncode == 1
    assert read_tables(client) == {}


def test_copy_from_before_a_switch_refuses_later_tokens(cluster, standby):
    """Its gap contains that of the switch. The count of earlier gaps makes a binary search probe the inner one."""
    primary = cluster.start_primary()
    primary.connect().write("TABLE.CREATE", "orders")
    for index in range(3):
        position = restart_primary(primary).write("ROW.PUT", "orders", index, "open")
    copier = Copier(cluster, standby)
    copier.wait_for_position(position, "checkpoint_position")
    assert primary.stop() == 0
    switch_position = get_log_end(cluster)
    copier.wait_for_position(switch_position)
    writer = standby.start_primary().connect()
    assert copier.process.wait_for_exit() == 0
    oldest_position = wait_until(
        lambda: json.loads(run_successfully(standby, "history", json=True))["oldest_position"], "the history starts"
    )
    token = writer.write("ROW.PUT", "orders", 0, "paid")
    copy_url = format_store_url(standby.store_port) + "-copy"
    run_successfully(standby, "copy", to=copy_url, position=max(switch_position, oldest_position))
    standby.start_primary(store=copy_url).connect().expect_error("DIVERGED", "ROW.GET", "orders", 0, "AFTER", token)


def test_copy_refuses_the_token_of_a_later_term_of_its_source(cluster):
    primary = cluster.start_primary()
    primary.connect().write("TABLE.CREATE", "orders")
    copy_url = format_store_url(cluster.store_port) + "-copy"
    run_successfully(cluster, "copy", to=copy_url)
    token = restart_primary(primary).write("ROW.PUT", "orders", 1, "paid")
    cluster.start_primary(store=copy_url).connect().expect_error("DIVERGED", "ROW.GET", "orders", 1, "AFTER", token)


def test_copies_of_one_source_begin_their_terms_far_apart(cluster):
    """Otherwise one soon reaches the tokens of the other. Their gaps contain the whole Unix time."""
    cluster.start_primary().connect().write("TABLE.CREATE", "orders")
    positions = []
    for index in range(3):
        url = f"{format_store_url(cluster.store_port)}-copy{index}"
        run_successfully(cluster, "copy", to=url)
        positions.append(cluster.start_primary(store=url).connect().write("ROW.PUT", "orders", 1, index))
    # Three random numbers below 2^44 are this close with a probability of 1e-8. It is 17 minutes in microseconds.
    assert max(positions) - min(positions) > 10**9


def test_repair_refuses_the_token_of_a_discarded_later_term(cluster):
    primary = cluster.start_primary()
    client = primary.connect()
    primary.wait_for_checkpoint(client.write("TABLE.CREATE", "orders"))
    cluster.page_store.set_faults(STALLED_CHECKPOINTS)
    client.write("ROW.PUT", "orders", 1, "discarded")
    token = restart_primary(primary).write("ROW.PUT", "orders", 2, "paid")
    primary.kill()
    cluster.page_store.set_faults()
    delete_segment_with(cluster, b"discarded")
    repair_database(cluster, loses_data=True)
    restart_primary(primary).expect_error("DIVERGED", "ROW.GET", "orders", 2, "AFTER", token)
