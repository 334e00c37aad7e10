"""The store loses a log object, denies that one exists, or ignores the condition of a PUT."""

import time
from contextlib import closing, suppress

import pytest

from harness.client import WAIT, get_error_code
from harness.cluster import Cluster
from harness.releases import start_released_primary
from harness.repair import list_root_backups
from harness.request_gate import start_request_gate
from harness.store import BUCKET, PREFIX, format_store_url
from harness.transfer import run_command, run_successfully
from harness.waiting import wait_until

pytestmark = pytest.mark.page_store

NO_CHECKPOINTS = {"checkpoint_interval": "1h"}
NO_SUCH_KEY = {"fault": "status", "status": 404, "code": "NoSuchKey", "methods": ["GET"]}
ROOT_PATH = f"/{BUCKET}/{PREFIX}/root"


@pytest.fixture
def backup(binary, tmp_path):
    (tmp_path / "backup").mkdir()
    with closing(Cluster(binary, tmp_path / "backup")) as cluster:
        cluster.start_store()
        yield cluster


def write_rows(node, row_count):
    """Position N is in the Nth segment, and has N - 1 rows."""
    client = node.connect()
    client.write("TABLE.CREATE", "t")
    for index in range(row_count):
        client.write("ROW.PUT", "t", index, "value")


def list_first_term(cluster):
    return sorted(cluster.store.list_objects("log/0000000001/"))


def read_node_lists(cluster):
    return b"".join(map(cluster.store.get_object, cluster.store.list_objects("nodes")))


def count_rows(node):
    return node.connect().read_latest("ROW.COUNT", "t")


def wait_for_error_or_service(node, text):
    wait_until(lambda: text in node.read_log() or node.has_info(state="serving"), f"{node} serves or logs {text}")


@pytest.fixture
def primary(cluster, request, stored_format):
    binary = request.getfixturevalue("format_4_binary" if stored_format < 5 else "binary")
    return start_released_primary(cluster, binary, **NO_CHECKPOINTS, create_format=stored_format)


@pytest.mark.parametrize(
    ("stored_format", "lost_count", "later_count"),
    [
        (5, 1, 1),
        (5, 40, 1),
        (5, 66, 16),
        (5, 66, 1),
        pytest.param(4, 40, 1, marks=pytest.mark.released),
        pytest.param(3, 1, 32, marks=pytest.mark.released),
    ],
)
def test_restart_after_lost_segments_waits_until_they_are_put_back(cluster, primary, lost_count, later_count):
    write_rows(primary, 4 + lost_count + later_count)
    primary.kill()
    lost_objects = {key: cluster.store.get_object(key) for key in list_first_term(cluster)[5 : 5 + lost_count]}
    for key in lost_objects:
        cluster.store.delete_object(key)
    remaining_keys = list_first_term(cluster)

    primary.restart()
    for node in (primary, cluster.spawn_node("follower")):
        wait_for_error_or_service(node, min(lost_objects))
        assert node.has_info(state="recovering", term=1)
    assert list_first_term(cluster) == remaining_keys
    verification = run_command(cluster, "inspect", verify=True)
    assert verification.returncode == 3
    assert min(lost_objects) in verification.stdout

    for key, body in lost_objects.items():
        cluster.store.put_object(key, body)
    primary.wait_until_primary()
    assert count_rows(primary) == 4 + lost_count + later_count


def test_damaged_segment_after_an_empty_slot_blocks_a_start_because_it_could_prove_a_loss(cluster):
    primary = cluster.start_primary(**NO_CHECKPOINTS)
    write_rows(primary, 3)
    primary.kill()
    empty_key, damaged_key = list_first_term(cluster)[-2:]
    cluster.store.delete_object(empty_key)
    cluster.store.put_object(damaged_key, cluster.store.get_object(damaged_key)[:-1])
    primary.restart()
    wait_for_error_or_service(primary, damaged_key)
    assert primary.has_info(state="recovering")
    cluster.store.delete_object(damaged_key)
    primary.wait_until_primary()
    assert count_rows(primary) == 1


@pytest.mark.parametrize("history", ["0", "1h"])
def test_copy_names_a_lost_segment_and_the_position_that_it_can_copy(cluster, backup, history):
    primary = cluster.start_primary(**NO_CHECKPOINTS, create_history=history)
    write_rows(primary, 40)
    primary.kill()
    lost_key = list_first_term(cluster)[5]
    cluster.store.delete_object(lost_key)
    result = run_command(cluster, "copy", to=format_store_url(backup.store_port))
    assert result.returncode == 1
    assert lost_key in result.stderr
    assert "--position 5" in result.stderr
    run_successfully(cluster, "copy", to=format_store_url(backup.store_port), position=5)
    assert count_rows(backup.start_primary()) == 4


def test_copy_includes_a_segment_that_the_store_denies_once(cluster, backup):
    primary = cluster.start_primary(**NO_CHECKPOINTS)
    write_rows(primary, 3)
    primary.kill()
    cluster.page_store.set_faults(NO_SUCH_KEY | {"key_contains": list_first_term(cluster)[-1], "count": 1})
    run_successfully(cluster, "copy", to=format_store_url(backup.store_port))
    cluster.page_store.wait_for_injections(1)
    assert count_rows(backup.start_follower()) == 3


@pytest.mark.parametrize("counts_by_index", [{1: 2, 30: 2}, {1: 3}, {39: 3}])
def test_copy_has_all_acknowledged_writes_after_false_not_found_replies(cluster, backup, counts_by_index):
    primary = cluster.start_primary(**NO_CHECKPOINTS)
    write_rows(primary, 40)
    primary.kill()
    keys = list_first_term(cluster)[-40:]
    cluster.page_store.set_faults(
        *(NO_SUCH_KEY | {"key_contains": keys[index], "count": count} for index, count in counts_by_index.items())
    )
    run_successfully(cluster, "copy", to=format_store_url(backup.store_port))
    assert count_rows(backup.start_follower()) == 40


def test_copy_fails_while_the_store_denies_a_listed_segment(cluster, backup):
    primary = cluster.start_primary(**NO_CHECKPOINTS)
    write_rows(primary, 3)
    primary.kill()
    key = list_first_term(cluster)[-1]
    cluster.page_store.set_faults(NO_SUCH_KEY | {"key_contains": key})
    result = run_command(cluster, "copy", to=format_store_url(backup.store_port), retry_timeout="1s")
    assert result.returncode == 1
    assert key in result.stderr


@pytest.mark.parametrize("index", [5, -1])
def test_follower_that_applied_an_undeliverable_segment_takes_over(cluster, index):
    primary = cluster.start_primary(**NO_CHECKPOINTS)
    follower = cluster.start_follower(promotable=True)
    write_rows(primary, 20)
    assert count_rows(follower) == 20
    key = list_first_term(cluster)[index]
    cluster.page_store.set_faults({"fault": "status_503", "methods": ["GET"], "key_contains": key})
    primary.kill()
    follower.wait_until_primary()
    follower.wait_for_checkpoint(follower.connect().write("ROW.PUT", "t", "key", "value"))
    assert count_rows(cluster.start_follower()) == 21


@pytest.mark.released
def test_late_segment_of_a_replaced_database_proves_no_loss(cluster, format_4_binary):
    replaced = start_released_primary(cluster, format_4_binary, **NO_CHECKPOINTS, create_format=3)
    write_rows(replaced, 80)
    replaced.kill()
    late_objects = {key: cluster.store.get_object(key) for key in list_first_term(cluster)[-3:]}
    for key in cluster.store.list_objects():
        cluster.store.delete_object(key)
    primary = start_released_primary(cluster, format_4_binary, **NO_CHECKPOINTS, create_format=3)
    write_rows(primary, 3)
    for key, body in late_objects.items():
        cluster.store.put_object(key, body)
    primary.restart()
    wait_for_error_or_service(primary, "is missing")
    assert "is missing" not in primary.read_log()
    assert count_rows(primary) == 3


def test_one_false_not_found_proves_no_freshness(cluster):
    primary = cluster.start_primary(**NO_CHECKPOINTS, use_proxies=True)
    write_rows(primary, 0)
    primary.peer_proxy.block()
    follower = cluster.start_follower()
    writer, reader = primary.connect(), follower.connect()
    for value in range(10):
        reader.read_latest("ROW.GET", "t", "key")
        follower.pause()
        position = writer.write("ROW.PUT", "t", "key", value)
        cluster.page_store.set_faults(NO_SUCH_KEY | {"key_contains": list_first_term(cluster)[-1], "count": 1})
        follower.resume()
        assert reader.read("ROW.GET", "t", "key", "LATEST", *WAIT).position == position


def test_persistent_false_not_found_proves_no_freshness(cluster):
    primary = cluster.start_primary(**NO_CHECKPOINTS, use_proxies=True)
    write_rows(primary, 0)
    primary.peer_proxy.block()
    reader = cluster.start_follower().connect()
    cluster.page_store.set_faults(NO_SUCH_KEY | {"key_contains": "/log/"})
    position = primary.connect().write("ROW.PUT", "t", "key", "value")
    reply = reader.call("ROW.GET", "t", "key", "LATEST", "WAIT", 5000)
    assert get_error_code(reply) == "STALE" or reply[0] == position


@pytest.mark.parametrize("is_lost", [True, False])
def test_follower_that_applied_a_damaged_segment_takes_over_from_a_restarted_primary(cluster, is_lost):
    primary = cluster.start_primary(**NO_CHECKPOINTS)
    follower = cluster.start_follower(promotable=True)
    write_rows(primary, 40)
    assert count_rows(follower) == 40
    key = list_first_term(cluster)[5]
    if is_lost:
        cluster.store.delete_object(key)
    else:
        cluster.store.put_object(key, cluster.store.get_object(key)[:-1])
    primary.restart()
    follower.wait_until_primary()
    primary.wait_until_serving()
    assert count_rows(primary) == 40


def test_successor_restores_the_lost_segments_that_it_has_applied(cluster):
    cluster.uses_log_nodes = False
    primary = cluster.start_primary(create_history="1h", **NO_CHECKPOINTS)
    successor = cluster.start_follower(promotable=True, failover_timeout="1h", **NO_CHECKPOINTS)
    write_rows(primary, 5)
    assert count_rows(successor) == 5
    primary.kill()
    keys = list_first_term(cluster)
    for key in (keys[2], *keys[-2:]):
        cluster.store.delete_object(key)

    assert successor.connect().call("PROMOTE") == "OK"
    assert list_first_term(cluster)[:-1] == keys
    successor.connect().write("ROW.PUT", "t", "later", "value")
    successor.kill()
    assert count_rows(cluster.start_primary()) == 6


@pytest.mark.parametrize("command", ["primary", "follower"])
def test_starting_node_waits_for_a_paused_follower_that_has_the_lost_segments(cluster, command):
    cluster.uses_log_nodes = False
    primary = cluster.start_primary(**NO_CHECKPOINTS)
    holder = cluster.start_follower()
    write_rows(primary, 1)
    assert count_rows(holder) == 1
    wait_until(lambda: holder.address.encode() in read_node_lists(cluster), "the store lists the follower")
    primary.kill()
    cluster.store.delete_object(list_first_term(cluster)[-1])
    holder.pause()
    node = cluster.spawn_node(command)
    wait_until(lambda: "loaded checkpoint" in node.read_log(), "the node reads the log")
    time.sleep(1.5)  # The length of the pause.
    was_serving = node.has_info(state="serving")
    holder.resume()

    if command == "primary":
        node.wait_until_primary()
        assert count_rows(node) == 1
    else:
        assert not was_serving
        wait_until(lambda: "has applied it" in node.read_log(), "the follower reports the lost segment")


@pytest.mark.xfail(
    raises=AssertionError, reason="a takeover does not wait for a paused follower without a limit", strict=True
)
def test_lost_segments_survive_a_long_pause_of_the_follower_that_has_them(cluster):
    cluster.uses_log_nodes = False
    primary = cluster.start_primary(**NO_CHECKPOINTS)
    holder = cluster.start_follower()
    write_rows(primary, 1)
    assert count_rows(holder) == 1
    wait_until(lambda: holder.address.encode() in read_node_lists(cluster), "the store lists the follower")
    primary.kill()
    cluster.store.delete_object(list_first_term(cluster)[-1])
    holder.pause()
    successor = cluster.start_primary()
    holder.kill()
    assert count_rows(successor) == 1


@pytest.mark.parametrize("lost_count", [1, 20])
def test_successor_restores_lost_last_segments_from_a_follower(cluster, lost_count):
    primary = cluster.start_primary(**NO_CHECKPOINTS)
    follower = cluster.start_follower()
    write_rows(primary, lost_count)
    assert count_rows(follower) == lost_count
    wait_until(lambda: follower.address.encode() in read_node_lists(cluster), "the store lists the follower")
    primary.kill()
    for key in list_first_term(cluster)[1:]:
        cluster.store.delete_object(key)

    successor = cluster.start_primary(**NO_CHECKPOINTS)
    successor.connect().write("ROW.PUT", "t", "later", "value")
    assert count_rows(successor) == lost_count + 1
    assert count_rows(follower) == lost_count + 1


@pytest.mark.parametrize("lost_count", [1, 20])
def test_follower_does_not_combine_lost_last_segments_with_the_next_term(cluster, lost_count):
    primary = cluster.start_primary(**NO_CHECKPOINTS)
    follower = cluster.start_follower()
    write_rows(primary, lost_count)
    assert count_rows(follower) == lost_count
    primary.kill()
    lost_keys = list_first_term(cluster)[1:]
    for key in lost_keys:
        cluster.store.delete_object(key)

    follower.pause()  # The successor would restore the segments from it.
    successor = cluster.start_primary(**NO_CHECKPOINTS)
    follower.resume()
    wait_until(lambda: "object 'log/" in follower.read_log(), "the follower names the damage")
    for key in ("a", "b", "c"):
        successor.connect().write("ROW.PUT", "t", key, "value")
        follower.connect().expect_error("STALE", "ROW.COUNT", "t", "LATEST", "WAIT", 300)
    successor.kill()
    cluster.start_primary()
    if lost_count == 1:  # The first checkpoint is ahead of the follower, and replaces its state.
        assert count_rows(follower) == 3
    else:
        assert follower.wait_for_exit() == 1
        assert f"this node has applied '{lost_keys[-1]}'" in follower.read_log()


@pytest.mark.parametrize("is_seal_lost", [False, True])
def test_deposed_primary_that_replaces_the_seal_commits_nothing(cluster, backup, is_seal_lost):
    deposed = cluster.start_primary(**NO_CHECKPOINTS, use_proxies=True, write_timeout="60s")
    write_rows(deposed, 1)
    lagging_follower = cluster.start_follower()
    lagging_follower.pause()
    deposed.store_proxy.reject_requests("GET", ROOT_PATH)
    deposed.peer_proxy.block()
    successor = cluster.start_primary(**NO_CHECKPOINTS)
    successor.connect().write("ROW.PUT", "t", "successor", "value")
    successor.kill()

    seal_key = list_first_term(cluster)[-1]
    if is_seal_lost:
        cluster.store.delete_object(seal_key)
    else:
        cluster.page_store.set_faults({"fault": "ignore_if_none_match", "key_contains": seal_key, "count": 1})
    client = deposed.connect()
    # Without a term, the write is refused before it reaches the log if the takeover has taken over 7.5 s.
    client.call("CLIENT", "TERM", 1)
    client.send("ROW.PUT", "t", "deposed", "value")
    wait_until(lambda: b"deposed" in (cluster.store.find_object(seal_key) or b""), "the seal is replaced")

    expected_keys = [b"0", b"successor"]
    run_successfully(cluster, "copy", to=format_store_url(backup.store_port))
    lagging_follower.resume()
    for node in (lagging_follower, cluster.start_follower(), backup.start_follower()):
        assert node.connect().read_latest("ROW.SCAN", "t", "KEYSONLY") == expected_keys
    deposed.store_proxy.heal()
    assert get_error_code(client.receive()) == "INDETERMINATE"
    deposed.wait_for_info(role="primary", term=3)
    assert client.read_latest("ROW.SCAN", "t", "KEYSONLY") == expected_keys


def test_deposed_primary_commits_nothing_after_both_the_root_and_the_seal_are_replaced(cluster):
    deposed = cluster.start_primary(**NO_CHECKPOINTS)
    write_rows(deposed, 0)
    deposed.pause()
    old_root = cluster.store.get_object("root")
    successor = cluster.start_primary(**NO_CHECKPOINTS)
    successor.connect().write("ROW.PUT", "t", "successor", "value")
    successor.kill()
    cluster.store.put_object("root", old_root)
    cluster.page_store.set_faults({"fault": "ignore_if_none_match", "key_contains": "/log/"})
    deposed.resume()
    deposed.connect().expect_error("INDETERMINATE", "ROW.PUT", "t", "deposed", "value")


@pytest.mark.parametrize("keeps_log_nodes", [False, True])
def test_switch_of_a_deposed_primary_commits_nothing_after_the_root_and_the_seal_are_replaced(cluster, keeps_log_nodes):
    cluster.uses_log_nodes = True
    deposed = cluster.start_primary(**NO_CHECKPOINTS, use_proxies=True)
    client = deposed.connect()
    deposed.store_proxy.reject_requests("PUT")
    client.write("TABLE.CREATE", "t")
    deposed.pause()
    old_root = cluster.store.get_object("root")
    successor = cluster.start_primary(**NO_CHECKPOINTS)
    successor.connect().write_to_store("ROW.PUT", "t", "successor", "value")
    for node in [successor] if keeps_log_nodes else [successor, *cluster.log_nodes]:
        node.kill()
    cluster.store.put_object("root", old_root)
    cluster.page_store.set_faults({"fault": "ignore_if_none_match", "key_contains": "/log/"})
    deposed.store_proxy.heal()
    client.send("ROW.PUT", "t", "deposed", "value")
    deposed.resume()
    with suppress(ConnectionError):  # It exits once it has found the successor's segment.
        assert get_error_code(client.receive())
    deposed.popen.kill()
    deposed.wait_for_exit()


def test_primary_acknowledges_no_write_into_a_replaced_database(cluster):
    old_primary = cluster.start_primary(**NO_CHECKPOINTS, use_proxies=True, write_timeout="3s")
    write_rows(old_primary, 5)
    old_primary.store_proxy.reject_requests("GET", ROOT_PATH)
    wait_until(lambda: "/root" in old_primary.read_log(), "a read of the root has failed")
    for key in cluster.store.list_objects():
        cluster.store.delete_object(key)
    cluster.start_primary()
    old_primary.connect().expect_error("INDETERMINATE", "ROW.PUT", "t", "late", "value")


@pytest.mark.log_nodes
def test_primary_restores_a_root_that_a_late_update_of_an_earlier_term_replaced(cluster):
    primary = cluster.start_primary()
    write_rows(primary, 1)
    primary.kill()
    old_root = cluster.store.get_object("root")
    successor = cluster.start_primary()
    follower = cluster.start_follower()
    client = successor.connect()
    follower.wait_for_checkpoint(client.write("ROW.PUT", "t", "before", "value"))

    cluster.store.put_object("root", old_root)
    follower.wait_for_checkpoint(client.write("ROW.PUT", "t", "after", "value"))
    assert successor.has_info(role="primary", term=2)
    assert count_rows(cluster.start_follower()) == 3


@pytest.mark.log_nodes
def test_primary_restores_a_root_that_its_own_late_update_replaced(cluster):
    primary = cluster.start_primary(use_proxies=True, checkpoint_interval="50ms")
    follower = cluster.start_follower()
    client = primary.connect()
    follower.wait_for_checkpoint(client.write("TABLE.CREATE", "t"))
    primary.store_proxy.hold_request(f"PUT {ROOT_PATH} ".encode())
    for key in range(3):
        follower.wait_for_checkpoint(client.write("ROW.PUT", "t", key, "value"))

    cluster.page_store.set_faults({"fault": "ignore_if_match", "key_contains": "/root"})
    assert primary.store_proxy.is_holding_request
    primary.store_proxy.heal()
    wait_until(lambda: not primary.is_running() or "restored" in primary.read_log(), "the primary reacts")
    cluster.page_store.set_faults()
    assert primary.is_running(), primary.read_log()
    follower.wait_for_checkpoint(client.write("ROW.PUT", "t", "after", "value"))
    assert count_rows(cluster.start_follower()) == 4


@pytest.mark.log_nodes
def test_deposed_primary_does_not_restore_its_root(cluster):
    cluster.start_primary().kill()
    old_root = cluster.store.get_object("root")
    deposed = cluster.start_primary()
    deposed.wait_for_checkpoint(deposed.connect().write("TABLE.CREATE", "t"))
    deposed.pause()
    successor = cluster.start_primary()
    successor.connect().write("ROW.PUT", "t", "key", "value")
    successor.kill()
    cluster.store.put_object("root", old_root)
    deposed.resume()
    wait_until(lambda: not deposed.is_running() or "restored" in deposed.read_log(), "it reacts to the root")
    assert cluster.store.get_object("root") == old_root
    assert deposed.wait_for_exit() == 1


def test_resumed_follower_proves_no_freshness_before_adjacent_lost_segments(cluster):
    primary = cluster.start_primary(**NO_CHECKPOINTS, use_proxies=True)
    primary.peer_proxy.block()
    follower = cluster.start_follower()
    follower.pause()
    write_rows(primary, 40)
    primary.kill()
    for key in list_first_term(cluster)[5:7]:
        cluster.store.delete_object(key)
    time.sleep(1)
    follower.resume()
    follower.connect().expect_error("STALE", "ROW.COUNT", "t", "LATEST")


def test_recently_current_follower_proves_no_freshness_before_many_lost_segments(cluster):
    primary = cluster.start_primary(**NO_CHECKPOINTS, use_proxies=True)
    primary.peer_proxy.block()
    follower = cluster.start_follower()
    list_first_term(cluster)  # Creates the S3 client, which is slow, before the pause.
    reader = follower.connect()
    for _ in range(3):
        reader.read_latest("TABLE.LIST")
    follower.pause()
    write_rows(primary, 44)
    primary.kill()
    for key in list_first_term(cluster)[:40]:
        cluster.store.delete_object(key)
    reader.send("TABLE.LIST", "LATEST", "WAIT", 3000)
    follower.resume()
    assert get_error_code(reader.receive()) == "STALE"


def test_resumed_follower_does_not_continue_lost_last_segments_in_the_history(cluster):
    primary = cluster.start_primary(create_history="1h")
    follower = cluster.start_follower()
    follower.wait_for_checkpoint(primary.connect().write("TABLE.CREATE", "kept"))
    primary.kill()
    # The next two terms both start with an empty segment, so their positions agree.
    primary = cluster.start_primary(**NO_CHECKPOINTS)
    primary.connect().write("TABLE.CREATE", "lost")
    assert follower.connect().read_latest("TABLE.LIST") == [b"kept", b"lost"]
    primary.kill()
    follower.pause()
    for key in cluster.store.list_objects("log/0000000002/"):
        cluster.store.delete_object(key)
    successor = cluster.start_primary()
    successor.connect().write("TABLE.CREATE", "t")
    successor.wait_for_checkpoint(successor.connect().write("ROW.PUT", "t", "key", "value"))
    follower.resume()
    assert follower.connect().read_latest("TABLE.LIST") == [b"kept", b"t"]


def test_node_starts_after_the_root_was_rolled_back_to_a_collected_checkpoint(cluster):
    primary = cluster.start_primary(retention="300ms", snapshot_timeout="100ms")
    old_root = cluster.store.get_object("root")
    primary.wait_for_checkpoint(primary.connect().write("TABLE.CREATE", "t"))
    wait_until(lambda: not list_first_term(cluster), "the log is collected")
    primary.kill()
    cluster.store.put_object("root", old_root)
    assert cluster.start_follower().connect().read_latest("TABLE.LIST") == [b"t"]


@pytest.mark.parametrize("has_backup", [False, True])
def test_terms_are_not_reused_after_the_root_was_rolled_back(cluster, has_backup):
    primary = cluster.start_primary(**NO_CHECKPOINTS)  # Without a backup, a later manifest would block the start.
    write_rows(primary, 0)
    old_root = cluster.store.get_object("root")
    for term in (2, 3):
        primary.restart()
        primary.wait_until_primary()
        primary.connect().write("ROW.PUT", "t", term, "value")
    wait_until(lambda: cluster.store.list_objects("history/0000000003/"), "the third term has a backup of the root")
    primary.kill()
    for key in [] if has_backup else list_root_backups(cluster):
        cluster.store.delete_object(key)
    cluster.store.put_object("root", old_root)
    primary.restart()
    primary.wait_until_primary()
    assert primary.has_info(term=5 if has_backup else 4)  # Restoring the backup takes a term.
    assert count_rows(primary) == 2


@pytest.mark.log_nodes
def test_follower_does_not_take_over_while_a_manifest_is_lost(cluster):
    primary = cluster.start_primary()
    follower = cluster.start_follower(promotable=True)
    position = primary.connect().write("TABLE.CREATE", "t")
    for node in (primary, follower):
        node.wait_for_checkpoint(position)
    key = max(key for key in cluster.store.list_objects("checkpoints/0000000001/") if ".manifest" in key)
    manifest = cluster.store.get_object(key)
    cluster.store.delete_object(key)
    assert "catalog" in follower.connect().expect_error("UNAVAILABLE", "PROMOTE").text
    assert primary.has_info(role="primary", term=1)
    cluster.store.put_object(key, manifest)
    assert follower.connect().call("PROMOTE") == "OK"


def test_successor_restores_lost_segments_from_the_log_nodes(cluster):
    cluster.uses_log_nodes = True
    primary = cluster.start_primary(create_history="1h", checkpoint_interval="1h")
    successor = cluster.start_follower(promotable=True, failover_timeout="1h", checkpoint_interval="1h")
    client = primary.connect()
    client.write_to_store("TABLE.CREATE", "orders")
    for index in range(7):
        position = client.write_to_store("ROW.PUT", "orders", index, "in a lost segment" if index in (0, 2) else "paid")
    assert successor.connect().read_latest("ROW.COUNT", "orders") == 7
    primary.kill()
    for key in cluster.store.list_objects("log/"):
        if b"lost segment" in cluster.store.get_object(key):
            cluster.store.delete_object(key)

    assert successor.connect().call("PROMOTE") == "OK"
    successor.connect().write_to_store("ROW.PUT", "orders", "later", "paid")
    result = run_command(cluster, "export", position=position, retry_timeout="2s")
    assert result.stdout.count("in a lost segment") == 2, result.stderr
    assert run_command(cluster, "inspect", verify=True).returncode == 0


def test_successor_restores_the_last_segment_of_the_log_nodes(cluster):
    """The store loses it after the candidate has read it, so the seal follows it."""
    cluster.uses_log_nodes = True
    primary = cluster.start_primary(create_history="1h", checkpoint_interval="1h")
    gate = start_request_gate(cluster)
    options = {"store": format_store_url(gate.port), "failover_timeout": "1h", "checkpoint_interval": "1h"}
    successor = cluster.start_follower(promotable=True, **options)
    client = primary.connect()
    client.write_to_store("TABLE.CREATE", "orders")
    position = client.write_to_store("ROW.PUT", "orders", 1, "in a lost segment")
    primary.kill()
    [key] = (key for key in cluster.store.list_objects("log/") if b"lost segment" in cluster.store.get_object(key))

    gate.hold_from("PUT", "/log/0000000001/")
    promotion = successor.connect()
    promotion.send("PROMOTE")
    gate.wait_until_holding()
    cluster.store.delete_object(key)
    gate.release_requests()
    assert promotion.receive() == "OK"
    promotion.write_to_store("ROW.PUT", "orders", 2, "paid")
    result = run_command(cluster, "export", position=position, retry_timeout="2s")
    assert "in a lost segment" in result.stdout, result.stderr
    assert run_command(cluster, "inspect", verify=True).returncode == 0


def start_idle_cluster_on_log_nodes(cluster):
    """Returns the primary, a follower, and the key of the segment with the last write, which no checkpoint has."""
    cluster.uses_log_nodes = True
    primary = cluster.start_primary(checkpoint_interval="1h")
    successor = cluster.start_follower(promotable=True, failover_timeout="1h")
    client = primary.connect()
    client.write_to_store("TABLE.CREATE", "orders")
    time.sleep(0.5)  # Until then, the follower may still read the log from the store.
    successor.wait_for_info(applied_position=client.write_to_store("ROW.PUT", "orders", "1", "paid"))
    return primary, successor, max(cluster.store.list_objects("log/"))


@pytest.mark.parametrize("keeps_log_nodes", [False, True])
def test_successor_needs_no_lost_last_segment_of_a_replaced_generation(cluster, keeps_log_nodes):
    primary, successor, key = start_idle_cluster_on_log_nodes(cluster)
    if keeps_log_nodes:
        cluster.log_nodes[0].restart()
    else:
        assert cluster.run_log_command(store_only=True).returncode == 0
    wait_until(lambda: max(cluster.store.list_objects("log/")) > key, "a segment follows the switch")
    time.sleep(0.2)  # For a heartbeat, which the reply to the next read follows.
    assert successor.connect().read_latest("ROW.GET", "orders", "1") == b"paid"
    cluster.store.delete_object(key)
    primary.kill()
    assert successor.connect().call("PROMOTE") == "OK"
    assert successor.connect().read_latest("ROW.GET", "orders", "1") == b"paid"


# Not strict: a follower that has already read the segment from the store does not need it again.
@pytest.mark.xfail(reason="a follower reads the slot of its last batch from the store")
def test_successor_needs_no_damaged_last_segment_of_the_log_nodes(cluster):
    primary, successor, key = start_idle_cluster_on_log_nodes(cluster)
    cluster.store.put_object(key, cluster.store.get_object(key)[:-1])
    primary.kill()
    successor.connect().send("PROMOTE")
    wait_until(lambda: successor.has_info(role="primary"), "the follower takes over", timeout_s=5)


@pytest.mark.parametrize("uses_log_nodes", [False, True])
def test_deposed_primary_serves_no_stale_read(cluster, uses_log_nodes):
    """Its late update replaces the root while no later primary runs."""
    cluster.uses_log_nodes = uses_log_nodes
    deposed = cluster.start_primary(**NO_CHECKPOINTS)
    client = deposed.connect()
    client.write("TABLE.CREATE", "orders")
    client.write("ROW.PUT", "orders", "1", "open")
    for node in cluster.log_nodes:  # Their replies to a confirmation then arrive during the pause.
        node.pause()
    time.sleep(0.15)
    deposed.pause()
    for node in cluster.log_nodes:
        node.resume()
    old_root = cluster.store.get_object("root")
    successor = cluster.start_primary(**NO_CHECKPOINTS)
    successor.connect().write("ROW.PUT", "orders", "1", "paid")
    successor.kill()
    time.sleep(1)  # A shorter pause is a known issue.
    cluster.store.put_object("root", old_root)
    client.send("ROW.GET", "orders", "1", "LATEST")
    deposed.resume()
    try:
        reply = client.receive()
    except ConnectionError:  # A switch of its log nodes has met the seal, which ends the node.
        return
    finally:
        deposed.popen.kill()
        deposed.wait_for_exit()
    assert get_error_code(reply) or reply[2] == b"paid", f"expected the acknowledged value or a refusal, got {reply}"
