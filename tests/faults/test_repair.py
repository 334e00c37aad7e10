"""`fstore repair`. The other tests of a damaged or outdated root also use it."""

import pytest

from harness.client import ErrorReply
from harness.repair import (
    REFUSED_BACKUPS,
    assert_primary_refuses_to_start,
    damage_object,
    list_root_backups,
    repair_database,
)
from harness.transfer import SHORT_RETENTION, read_tables, run_command, run_successfully
from harness.waiting import wait_until

pytestmark = pytest.mark.page_store


def write_checkpoints(primary, checkpoint_count):
    """Returns the position of each write. The keys of table `t` are their indexes."""
    client = primary.connect()
    client.write("TABLE.CREATE", "t")
    positions = []
    for index in range(checkpoint_count):
        positions.append(client.write("ROW.PUT", "t", index, "value"))
        primary.wait_for_checkpoint(positions[-1])
    return positions


def make_tables(row_count):
    return {b"t": {b"%d" % index: b"value" for index in range(row_count)}}


def write_log_tail(cluster, **options):
    """Checkpoints row 0, and leaves rows 1 to 3 in the log. Returns the primary, and the positions and segment keys."""
    primary = cluster.start_primary(checkpoint_interval="100ms", **options)
    positions = write_checkpoints(primary, 1)
    primary.kill()
    primary = cluster.start_primary(checkpoint_interval="1h")
    cluster.page_store.set_faults({"fault": "stall", "methods": ["PUT"], "key_contains": "/packs/"})
    keys = [None]
    for index in range(1, 4):
        positions.append(primary.connect().write("ROW.PUT", "t", index, "value"))
        keys.append(max(cluster.store.list_objects("log/")))
    return primary, positions, keys


def kill_and_clear_faults(cluster, primary):
    primary.kill()
    cluster.page_store.set_faults()


@pytest.mark.log_nodes
@pytest.mark.parametrize("history", ["0s", "1h"])
@pytest.mark.parametrize("root_state", ["damaged", "missing"])
def test_lost_root_is_rebuilt_with_every_write_and_the_history(cluster, root_state, history):
    primary = cluster.start_primary(create_history=history, **SHORT_RETENTION | {"checkpoint_interval": "50ms"})
    positions = write_checkpoints(primary, 40)
    primary.connect().write("ROW.PUT", "t", 40, "value")
    primary.kill()
    damage_object(cluster, "root") if root_state == "damaged" else cluster.store.delete_object("root")
    assert_primary_refuses_to_start(cluster)
    assert f"the root is {root_state}" in repair_database(cluster)
    primary = cluster.start_primary(**SHORT_RETENTION)
    assert read_tables(primary.connect()) == make_tables(41)
    primary.connect().read("ROW.GET", "t", 0, "AFTER", positions[-1])
    wait_until(lambda: len(list_root_backups(cluster)) == 1, "the garbage is collected")
    run_successfully(cluster, "inspect", verify=True)
    if history != "0s":
        run_successfully(cluster, "restore", position=positions[20], replace=True)
        assert read_tables(primary.connect()) == make_tables(21)


def test_healthy_database_is_not_changed(cluster):
    primary, _, _ = write_log_tail(cluster)
    kill_and_clear_faults(cluster, primary)
    objects, root = cluster.store.list_objects(), cluster.store.get_object("root")
    assert "nothing to repair" in run_successfully(cluster, "repair", apply=True, accept_data_loss=True)
    assert (cluster.store.list_objects(), cluster.store.get_object("root")) == (objects, root)


def test_prefix_without_a_database_is_refused(cluster):
    cluster.start_store()
    cluster.store.put_object("root", b"of another program")
    result = run_command(cluster, "repair", apply=True, accept_data_loss=True)
    assert result.returncode == 1
    assert "neither a readable root nor a backup" in result.stderr
    assert cluster.store.get_object("root") == b"of another program"


@pytest.mark.log_nodes
@pytest.mark.parametrize("is_root_damaged", [False, True])
def test_repair_is_refused_while_a_primary_runs(cluster, is_root_damaged):
    write_checkpoints(cluster.start_primary(checkpoint_interval="100ms"), 1)
    if is_root_damaged:
        cluster.store.put_object("root", b"damaged")
    result = run_command(cluster, "repair", apply=True)
    assert result.returncode == 1
    assert "is running; stop it" in result.stderr
    assert (cluster.store.get_object("root") == b"damaged") == is_root_damaged


def test_paused_primary_commits_nothing_after_a_repair(cluster):
    former, _, keys = write_log_tail(cluster)
    client = former.connect()
    former.pause()
    client.send("ROW.PUT", "t", "late", "value")
    cluster.store.delete_object(keys[2])
    run_successfully(cluster, "repair", apply=True, accept_data_loss=True, timeout="3s")
    cluster.page_store.set_faults()
    former.resume()
    assert former.wait_for_exit() == 1
    assert read_tables(cluster.start_primary().connect()) == make_tables(2)


@pytest.mark.log_nodes
def test_lost_manifest_of_the_root_is_replaced_by_the_log(cluster):
    primary = cluster.start_primary(create_history="1h", checkpoint_interval="100ms")
    write_checkpoints(primary, 4)
    primary.kill()
    cluster.store.delete_object(sorted(key for key in cluster.store.list_objects() if key.endswith(".manifest"))[-2])
    assert_primary_refuses_to_start(cluster)
    assert "is unreadable" in repair_database(cluster)
    assert read_tables(cluster.start_primary().connect()) == make_tables(4)
    run_successfully(cluster, "inspect", verify=True)


@pytest.mark.parametrize("history", ["0s", "1h"])
@pytest.mark.parametrize("segment_state", ["damaged", "missing"])
def test_writes_from_a_lost_segment_on_are_discarded_and_their_tokens_diverge(cluster, segment_state, history):
    primary, positions, keys = write_log_tail(cluster, create_history=history)
    kill_and_clear_faults(cluster, primary)
    damage_object(cluster, keys[2]) if segment_state == "damaged" else cluster.store.delete_object(keys[2])
    assert "run fstore repair" in assert_primary_refuses_to_start(cluster, keys[2])
    assert f"loss: any write after position {positions[1]}," in repair_database(cluster, loses_data=True)
    primary = cluster.start_primary(checkpoint_interval="100ms")
    assert read_tables(primary.connect()) == make_tables(2)
    later_positions = [primary.connect().write("ROW.PUT", "t", index, "value") for index in range(2, 6)]
    primary.wait_for_checkpoint(later_positions[-1])
    for client in [primary.connect(), cluster.start_follower().connect()]:
        client.read("ROW.GET", "t", 1, "AFTER", positions[1])
        for position in positions[2:]:
            client.expect_error("DIVERGED", "ROW.GET", "t", 1, "AFTER", position)
    run_successfully(cluster, "inspect", verify=True)
    if history != "0s":
        run_successfully(cluster, "history")
        for position, row_count in [
            (later_positions[0], 3),
            (positions[1], 2),
            (positions[0], 1),
            (positions[0] - 1, 0),
        ]:
            run_successfully(cluster, "restore", position=position, replace=True)
            assert read_tables(primary.connect()) == make_tables(row_count)
        assert run_command(cluster, "restore", position=positions[3], replace=True).returncode == 1


def test_writes_that_a_running_follower_has_applied_are_not_discarded(cluster):
    primary, positions, keys = write_log_tail(cluster)
    follower = cluster.start_follower()
    follower.connect().read("ROW.GET", "t", 3, "AFTER", positions[3])
    kill_and_clear_faults(cluster, primary)
    cluster.page_store.set_faults({"fault": "status", "status": 403, "methods": ["PUT"], "key_contains": keys[2]})
    cluster.store.delete_object(keys[2])
    result = run_command(cluster, "repair", apply=True, accept_data_loss=True, node=follower.address)
    assert result.returncode == 1
    assert f"has applied position {positions[3]}" in result.stderr


@pytest.mark.parametrize("refused_key_part", ["/log/", ".packs-", ".root", ".manifest", ".catalog", "/root"])
def test_interrupted_repair_can_be_repeated(cluster, refused_key_part):
    primary, positions, keys = write_log_tail(cluster, create_history="1h")
    primary.kill()
    cluster.store.delete_object(keys[2])
    cluster.page_store.set_faults(
        {"fault": "status", "status": 403, "methods": ["PUT"], "key_contains": refused_key_part}
    )
    assert run_command(cluster, "repair", apply=True, accept_data_loss=True).returncode == 1
    cluster.page_store.set_faults()
    run_successfully(cluster, "repair", apply=True, accept_data_loss=True)
    client = cluster.start_primary().connect()
    assert read_tables(client) == make_tables(2)
    client.read("ROW.GET", "t", 1, "AFTER", positions[1])
    client.expect_error("DIVERGED", "ROW.GET", "t", 1, "AFTER", positions[2])
    run_successfully(cluster, "inspect", verify=True)


@pytest.mark.parametrize("refused_key_part", [".catalog", "/root"])
def test_segment_that_is_put_back_after_an_interrupted_repair_is_kept(cluster, refused_key_part):
    primary, positions, keys = write_log_tail(cluster, create_history="1h")
    primary.kill()
    body = cluster.store.get_object(keys[2])
    cluster.store.delete_object(keys[2])
    cluster.page_store.set_faults(
        {"fault": "status", "status": 403, "methods": ["PUT"], "key_contains": refused_key_part}
    )
    assert run_command(cluster, "repair", apply=True, accept_data_loss=True).returncode == 1
    cluster.page_store.set_faults()
    assert f"loss: any write after position {positions[1]}" in run_command(cluster, "repair").stdout
    cluster.store.put_object(keys[2], body)
    assert_primary_refuses_to_start(cluster)
    assert "loss: none" in run_successfully(cluster, "repair", apply=True)
    client = cluster.start_primary().connect()
    assert read_tables(client) == make_tables(4)
    client.read("ROW.GET", "t", 3, "AFTER", positions[3])
    run_successfully(cluster, "inspect", verify=True)


def test_truncation_is_kept_once_a_primary_has_continued_from_it(cluster):
    primary, _, keys = write_log_tail(cluster)
    kill_and_clear_faults(cluster, primary)
    cluster.store.delete_object(keys[2])
    repair_database(cluster, loses_data=True)
    cluster.page_store.set_faults(REFUSED_BACKUPS)
    primary = cluster.start_primary(checkpoint_interval="1h")
    primary.connect().write("ROW.PUT", "t", 2, "value")
    kill_and_clear_faults(cluster, primary)
    damage_object(cluster, "root")
    repair_database(cluster)
    assert read_tables(cluster.start_primary().connect()) == make_tables(3)


@pytest.mark.parametrize("is_put_back", [False, True])
def test_feed_skips_the_writes_that_a_repair_has_discarded(cluster, is_put_back):
    primary, positions, keys = write_log_tail(cluster, create_history="1h")
    kill_and_clear_faults(cluster, primary)
    body = cluster.store.get_object(keys[2])
    cluster.store.delete_object(keys[2])
    repair_database(cluster, loses_data=True)
    primary = cluster.start_primary(checkpoint_interval="100ms")
    client = primary.connect()
    end_position = client.write("ROW.PUT", "t", "later", "value")
    primary.wait_for_checkpoint(end_position)
    if is_put_back:
        cluster.store.put_object(keys[2], body)
    cursor, changed_keys = positions[0] - 1, []
    while cursor != end_position:
        reply = client.call("LOG.READ", cursor, "WAIT", 10_000)
        assert not isinstance(reply, ErrorReply), (reply, changed_keys)
        cursor = reply[0]
        changed_keys += [change[2] for _, changes in reply[1] for change in changes]
    assert changed_keys == [b"0", b"1", b"later"]


@pytest.mark.parametrize("fault", ["status_503", "corrupt_body"])
def test_failing_store_is_not_taken_for_a_damaged_one(cluster, fault):
    primary, _, _ = write_log_tail(cluster)
    primary.kill()
    root = cluster.store.get_object("root")
    cluster.page_store.set_faults({"fault": fault, "methods": ["GET"]})
    assert run_command(cluster, "repair", apply=True, accept_data_loss=True).returncode == 1
    cluster.page_store.set_faults()
    assert cluster.store.get_object("root") == root
