"""The copier retries what is transient, resynchronizes past damage, and keeps deleting the standby's garbage."""

import pytest

from harness.erasure import MarkerSearch
from harness.repair import damage_object
from harness.standby import Copier, get_log_end
from harness.transfer import read_tables, replace_objects, run_successfully, write_tables
from harness.waiting import wait_until

pytestmark = pytest.mark.page_store

MARKER = b"Zq7xK9vW2mJ4pR8tYb5N"
FAST_CHECKPOINTS = {"checkpoint_interval": "20ms"}


def start_copying(cluster, standby, primary_options=FAST_CHECKPOINTS, **options):
    """Returns the primary, a connection to it, and a copier that has the table `orders`."""
    primary = cluster.start_primary(create_history="24h", **primary_options)
    writer = primary.connect()
    copier = Copier(cluster, standby, **options)
    copier.wait_for_position(writer.write("TABLE.CREATE", "orders"), "checkpoint_position")
    wait_until(lambda: "the standby is current" in copier.process.read_log(), "the copier follows the log")
    return primary, writer, copier


def find_marked_keys(cluster, prefix):
    return [key for key in MarkerSearch(MARKER).search_store(cluster.store) if key.startswith(prefix)]


@pytest.mark.log_nodes
@pytest.mark.parametrize("store_name", ["source", "standby"])
@pytest.mark.parametrize(("status", "code"), [(400, "KMS.ThrottlingException"), (404, "NoSuchKey")])
def test_copier_survives_a_transient_status(cluster, standby, store_name, status, code):
    primary, writer, copier = start_copying(cluster, standby)
    assert primary.stop() == 0
    store = (cluster if store_name == "source" else standby).page_store
    count = 4 if code == "NoSuchKey" else 14
    fault = {"fault": "status", "status": status, "code": code, "methods": ["GET"], "key_contains": "/root"}
    store.set_faults(fault | {"count": count})
    wait_until(lambda: not copier.process.is_running() or store.get_injection_count() >= count, "the fault has ended")
    copier.process.assert_running()
    writer = cluster.start_primary().connect()
    copier.wait_for_position(writer.write("ROW.PUT", "orders", 1, "paid"), "checkpoint_position")


@pytest.mark.log_nodes
def test_copier_exits_if_another_database_replaces_the_emptied_source(cluster, standby):
    primary, _, copier = start_copying(cluster, standby)
    assert primary.stop() == 0
    replace_objects(cluster, {})
    wait_until(lambda: "starting again" in copier.process.read_log(), "the copier has seen the empty prefix")
    cluster.start_primary()
    assert copier.process.wait_for_exit(30) == 1
    assert "has replaced" in copier.process.read_log()


def test_copier_skips_a_damaged_segment_of_the_source(cluster, standby):
    primary, writer, copier = start_copying(cluster, standby)
    assert copier.process.stop() == 0
    primary.wait_for_checkpoint(writer.write("ROW.PUT", "orders", 1, MARKER))
    primary.wait_for_checkpoint(position := writer.write("ROW.PUT", "orders", 2, "paid"))
    damage_object(cluster, *find_marked_keys(cluster, "log/"))
    copier.process.restart()
    copier.wait_for_position(position, "checkpoint_position")
    assert copier.process.stop() == 0
    assert read_tables(standby.start_primary().connect()) == read_tables(writer)


@pytest.mark.parametrize("kind", ["segment", "manifest"])
def test_copier_replaces_a_damaged_object_of_the_standby(cluster, standby, kind):
    _, writer, copier = start_copying(cluster, standby)
    standby.page_store.set_faults({"fault": "stall", "methods": ["PUT"], "key_contains": "/packs/"})
    position = writer.write("ROW.PUT", "orders", 1, MARKER)
    wait_until(lambda: get_log_end(standby) == position, "the standby's log is ahead of its checkpoint")
    copier.process.kill()
    standby.page_store.set_faults()
    manifest_keys = [key for key in standby.store.list_objects("checkpoints/") if key.endswith(".manifest")]
    damage_object(standby, max(manifest_keys if kind == "manifest" else find_marked_keys(standby, "log/")))

    copier.process.restart()
    copier.wait_for_position(writer.write("ROW.PUT", "orders", 2, "paid"), "checkpoint_position")
    assert copier.process.stop() == 0
    run_successfully(standby, "inspect", verify=True)
    assert read_tables(standby.start_primary().connect()) == read_tables(writer)


@pytest.mark.log_nodes
@pytest.mark.parametrize("fault", ["restart", "late_put"])
def test_copier_deletes_a_released_pack_above_all_live_ones(cluster, standby, fault):
    _, writer, copier = start_copying(cluster, standby, retention="1s")
    copier.wait_for_position(write_tables(writer, {b"customers": {b"anna": MARKER}}), "checkpoint_position")
    [key] = find_marked_keys(standby, "packs/")
    pack = standby.store.get_object(key)
    writer.write("TABLE.DROP", "customers")
    wait_until(lambda: not standby.store.find_object(key), "the copier deletes the pack")
    if fault == "restart":
        assert copier.process.stop() == 0
    standby.store.put_object(key, pack)
    if fault == "restart":
        copier.process.restart()
    wait_until(lambda: not standby.store.find_object(key), "the copier deletes the pack again", 60)


def test_copier_deletes_garbage_while_each_step_needs_a_full_catalog(cluster, standby):
    """It is paused for more checkpoints than the source's root retains, but for less than its retention."""
    primary, writer, copier = start_copying(cluster, standby, retention="8s")
    copier.wait_for_position(write_tables(writer, {b"customers": {b"anna": MARKER}}), "checkpoint_position")
    keys = find_marked_keys(standby, "packs/") + find_marked_keys(standby, "log/")
    writer.write("TABLE.DROP", "customers")

    def run_step():
        copier.process.pause()
        for _ in range(70):
            primary.wait_for_checkpoint(position := writer.write("ROW.PUT", "orders", 1, "paid"))
        copier.process.resume()
        copier.wait_for_position(position, "checkpoint_position")
        return not any(map(standby.store.find_object, keys))

    wait_until(run_step, "the standby has deleted the dropped row")


def test_copier_continues_after_a_successor_has_stored_a_lost_segment_again(cluster, standby):
    cluster.uses_log_nodes = False  # It enables them itself.
    primary = cluster.start_primary(checkpoint_interval="1h", create_history="24h")
    cluster.enable_log_nodes()
    writer = primary.connect()
    copier = Copier(cluster, standby)
    copier.wait_for_position(writer.write_to_store("TABLE.CREATE", "orders"))
    copier.wait_for_position(writer.write_to_store("ROW.PUT", "orders", "1", "restored"))
    primary.kill()
    copier.process.stop()
    cluster.store.delete_object(max(cluster.store.list_objects("log/")))

    writer = cluster.start_primary(**FAST_CHECKPOINTS).connect()
    position = writer.write_to_store("ROW.PUT", "orders", "2", "later")
    copier = Copier(cluster, standby)
    copier.wait_for_position(position)
    copier.process.stop()  # Otherwise it exits once the standby has a primary.
    assert read_tables(standby.start_primary().connect()) == {b"orders": {b"1": b"restored", b"2": b"later"}}
