"""Running followers and further faults after a repair that has truncated the log."""

import pytest

from harness.repair import assert_primary_refuses_to_start, damage_object, list_database_objects, repair_database
from harness.standby import Copier
from harness.store import format_store_url
from harness.transfer import read_tables, run_command, run_successfully
from harness.waiting import wait_until

pytestmark = pytest.mark.page_store


def start_primary_after_last_checkpoint(cluster):
    """The checkpoint has the empty table `t`, and all later writes stay in the log."""
    primary = cluster.start_primary(checkpoint_interval="100ms", create_history="1h")
    primary.wait_for_checkpoint(primary.connect().write("TABLE.CREATE", "t"))
    primary.kill()
    return cluster.start_primary(checkpoint_interval="1h")


def write_rows(cluster, primary, keys):
    """Returns the position and the segment key of each row."""
    client = primary.connect()
    return [(client.write("ROW.PUT", "t", key, "value"), max(cluster.store.list_objects("log/"))) for key in keys]


def test_follower_does_not_load_a_repair_checkpoint_below_its_position(cluster):
    primary = start_primary_after_last_checkpoint(cluster)
    follower = cluster.start_follower()
    position, _ = write_rows(cluster, primary, "12")[-1]
    follower.connect().read("ROW.COUNT", "t", "AFTER", position, "WAIT", 10_000)
    follower.pause()
    primary.kill()
    primary = cluster.start_primary(checkpoint_interval="1h")
    ((_, damaged_key),) = write_rows(cluster, primary, "3")
    primary.kill()
    damage_object(cluster, damaged_key)
    follower.resume()
    wait_until(lambda: damaged_key in follower.read_log(), "the follower retries the damaged segment")
    run_successfully(cluster, "repair", apply=True, accept_data_loss=True)

    def count_loaded_checkpoints():
        return follower.read_log().count("loaded checkpoint")

    wait_until(lambda: not follower.is_running() or count_loaded_checkpoints() > 1, "the follower reads the new root")
    assert count_loaded_checkpoints() == 1
    follower.wait_for_exit()
    assert read_tables(cluster.start_follower().connect())[b"t"].keys() == {b"1", b"2"}


def test_second_repair_does_not_restore_discarded_writes(cluster):
    primary = start_primary_after_last_checkpoint(cluster)
    (kept_position, _), (discarded_position, lost_key), _ = write_rows(cluster, primary, "123")
    primary.kill()
    body = cluster.store.get_object(lost_key)
    cluster.store.delete_object(lost_key)
    repair_database(cluster, loses_data=True)
    cluster.store.put_object(lost_key, body)
    cluster.store.delete_object(max(key for key in cluster.store.list_objects("checkpoints/") if ".catalog" in key))
    assert f"loss: any write after position {kept_position}," in repair_database(cluster, loses_data=True)
    client = cluster.start_primary().connect()
    assert read_tables(client)[b"t"].keys() == {b"1"}
    client.write("ROW.PUT", "t", "4", "value")
    client.read("ROW.COUNT", "t", "AFTER", kept_position)
    client.expect_error("DIVERGED", "ROW.COUNT", "t", "AFTER", discarded_position)


def test_lost_last_segment_of_a_repair_is_detected_and_copied_again(cluster, standby):
    primary = start_primary_after_last_checkpoint(cluster)
    _, _, (_, lost_key), _ = write_rows(cluster, primary, "1234")
    primary.kill()
    cluster.store.delete_object(lost_key)
    repair_database(cluster, loses_data=True)
    copied_key = max(cluster.store.list_objects("log/"))
    cluster.store.delete_object(copied_key)
    assert copied_key in assert_primary_refuses_to_start(cluster)
    verification = run_command(cluster, "inspect", verify=True)
    assert (verification.returncode, copied_key in verification.stdout) == (3, True), verification
    copy = run_command(cluster, "copy", to=format_store_url(standby.store_port), retry_timeout="1s")
    assert (copy.returncode, copied_key in copy.stderr) == (1, True), copy
    assert copied_key in repair_database(cluster, loses_data=True)
    assert read_tables(cluster.start_primary().connect())[b"t"].keys() == {b"1", b"2"}


def test_second_repair_does_not_restore_a_discarded_checkpoint(cluster):
    primary = start_primary_after_last_checkpoint(cluster)
    _, (_, lost_key), (position, _) = write_rows(cluster, primary, "123")
    earlier_keys = cluster.store.list_objects("checkpoints/").keys()
    primary.kill()
    primary = cluster.start_primary(checkpoint_interval="100ms")
    primary.wait_for_checkpoint(position)
    primary.kill()
    cluster.start_primary(checkpoint_interval="1h").kill()  # Its backup of the root has that checkpoint.
    later_keys = list_database_objects(cluster).keys() - earlier_keys
    bodies = {key: cluster.store.get_object(key) for key in later_keys if key.startswith("checkpoints/")}
    for key in [lost_key, *bodies]:
        cluster.store.delete_object(key)
    repair_database(cluster, loses_data=True)
    cluster.store.delete_object(max(key for key in cluster.store.list_objects("checkpoints/") if ".catalog" in key))
    for key, body in bodies.items():
        cluster.store.put_object(key, body)
    run_successfully(cluster, "repair", apply=True, accept_data_loss=True)
    assert read_tables(cluster.start_primary().connect())[b"t"].keys() == {b"1"}


def test_second_repair_keeps_the_writes_after_a_lost_catalog_of_the_first(cluster):
    primary = start_primary_after_last_checkpoint(cluster)
    _, _, (_, lost_key), _ = write_rows(cluster, primary, "1234")
    primary.kill()
    cluster.store.delete_object(lost_key)
    run_successfully(cluster, "repair", apply=True, accept_data_loss=True)
    catalog_key = max(key for key in cluster.store.list_objects("checkpoints/") if ".catalog" in key)
    primary = cluster.start_primary(checkpoint_interval="100ms")
    client = primary.connect()
    for row_key in "567":
        position = client.write("ROW.PUT", "t", row_key, "value")
        primary.wait_for_checkpoint(position)
    expected_tables = read_tables(client)
    primary.kill()
    cluster.store.delete_object(catalog_key)

    run_successfully(cluster, "repair", apply=True, accept_data_loss=True)

    client = cluster.start_primary().connect()
    client.read("ROW.GET", "t", "7", "AFTER", position)
    assert read_tables(client) == expected_tables


def test_repair_of_a_standby_needs_an_accepted_loss(cluster, standby):
    client = cluster.start_primary(checkpoint_interval="100ms").connect()
    client.write("TABLE.CREATE", "t")
    copier = Copier(cluster, standby)
    for key in "123":
        copier.wait_for_position(client.write("ROW.PUT", "t", key, "value"), "checkpoint_position")
    assert copier.process.stop() == 0
    # The copier may have stored the last one without its root.
    for key in sorted(key for key in standby.store.list_objects("checkpoints/") if key.endswith(".manifest"))[-2:]:
        standby.store.delete_object(key)

    result = run_command(standby, "repair", apply=True)

    assert (result.returncode, "refuses a repaired standby" in result.stdout) == (3, True), result
    copier.process.restart()
    position = client.write("ROW.PUT", "t", "4", "value")
    copier.wait_for_position(position, "checkpoint_position")
    standby.start_follower().connect().read("ROW.GET", "t", "4", "AFTER", position)


def test_copy_does_not_replace_a_backup_of_discarded_writes(cluster, standby):
    primary = start_primary_after_last_checkpoint(cluster)
    _, _, (_, lost_key), _ = write_rows(cluster, primary, "1234")
    primary.kill()
    backup_url = format_store_url(standby.store_port)
    run_successfully(cluster, "copy", to=backup_url)
    cluster.store.delete_object(lost_key)
    run_successfully(cluster, "repair", apply=True, accept_data_loss=True)
    primary = cluster.start_primary(checkpoint_interval="1h")
    write_rows(cluster, primary, "5")
    primary.kill()

    result = run_command(cluster, "copy", to=backup_url)

    assert (result.returncode, "the source has lost writes" in result.stderr) == (1, True), result
    assert read_tables(standby.start_primary().connect())[b"t"].keys() == {b"1", b"2", b"3", b"4"}
