"""The root is damaged, or replaced with an earlier version."""

import time

import pytest

from harness.repair import (
    SEAL_BYTES,
    assert_primary_refuses_to_start,
    delete_log_without_backup,
    list_root_backups,
    repair_database,
    repair_root_and_restart,
    start_primary_without_backups,
)
from harness.request_gate import start_request_gate
from harness.store import format_store_url
from harness.transfer import SHORT_RETENTION, run_command, run_successfully, start_command
from harness.waiting import wait_until

pytestmark = pytest.mark.page_store


def wait_until_writable(node):
    wait_until(lambda: isinstance(node.connect().call("ROW.PUT", "t", "after", "value"), int), "a write commits", 30)


def assert_store_has_keys(cluster, expected_keys):
    assert cluster.start_follower().connect().read_latest("ROW.SCAN", "t", "KEYSONLY") == expected_keys
    run_successfully(cluster, "inspect", verify=True)


def write_first_row(primary):
    client = primary.connect()
    client.write("TABLE.CREATE", "t")
    return client.write("ROW.PUT", "t", "before", "value")


@pytest.mark.log_nodes
def test_primary_rewrites_a_root_that_the_store_cannot_deliver(cluster):
    gate = start_request_gate(cluster)
    primary = cluster.start_primary(store=format_store_url(gate.port))
    primary.wait_for_checkpoint(write_first_row(primary))
    time.sleep(1)
    gate.damaged_key = "/root"
    wait_until_writable(primary)
    assert primary.has_info(role="primary", term=1)
    assert_store_has_keys(cluster, [b"after", b"before"])


@pytest.mark.log_nodes
@pytest.mark.parametrize(("has_checkpoint", "size"), [(False, -1), (True, -1), (True, 0)])
def test_repair_restores_a_root_that_was_overwritten_with_a_damaged_object(cluster, has_checkpoint, size):
    primary = cluster.start_primary(**({} if has_checkpoint else {"checkpoint_interval": "1h"}))
    follower = cluster.start_follower()
    position = write_first_row(primary)
    if has_checkpoint:
        follower.wait_for_checkpoint(position)
    wait_until(lambda: list_root_backups(cluster), "the root has a backup")
    cluster.store.put_object("root", cluster.store.get_object("root")[:size])
    repair_root_and_restart(cluster, primary)
    wait_until_writable(primary)
    assert follower.connect().read_latest("ROW.GET", "t", "after") == b"value"
    assert_store_has_keys(cluster, [b"after", b"before"])


@pytest.mark.log_nodes
def test_deposed_primary_does_not_repair_the_root_of_its_successor(cluster):
    deposed = cluster.start_primary()
    deposed.wait_for_checkpoint(write_first_row(deposed))
    deposed.pause()
    successor = cluster.start_primary()
    successor.wait_for_checkpoint(successor.connect().write("ROW.PUT", "t", "successor", "value"))
    successor.pause()
    cluster.store.put_object("root", b"damaged")
    deposed.resume()
    time.sleep(3)
    assert cluster.store.get_object("root") == b"damaged"
    deposed.kill()
    successor.resume()
    repair_root_and_restart(cluster, successor)
    wait_until_writable(successor)
    assert_store_has_keys(cluster, [b"after", b"before", b"successor"])


@pytest.mark.log_nodes
def test_primary_does_not_write_its_root_into_a_prefix_with_other_objects(cluster):
    primary = cluster.start_primary()
    primary.wait_for_checkpoint(write_first_row(primary))
    primary.pause()
    for key in cluster.store.list_objects():
        cluster.store.delete_object(key)
    cluster.store.put_object("root", b"of another program")
    primary.resume()
    time.sleep(3)
    assert cluster.store.get_object("root") == b"of another program"


def test_primary_does_not_replace_a_root_that_is_damaged_only_in_transit(cluster):
    gate = start_request_gate(cluster)
    primary = cluster.start_primary(store=format_store_url(gate.port), use_proxies=True)
    primary.wait_for_checkpoint(write_first_row(primary))
    primary.peer_proxy.refuse_new_connections()
    candidate_gate = start_request_gate(cluster)
    candidate_gate.hold_from("PUT", "/log/")
    primary.pause()
    cluster.spawn_node("primary", store=format_store_url(candidate_gate.port))
    candidate_gate.wait_until_holding()
    claim = cluster.store.get_object("root")
    gate.corrupt_key = "/root"
    primary.resume()
    time.sleep(4)
    assert cluster.store.get_object("root") == claim


@pytest.mark.log_nodes
@pytest.mark.parametrize("has_checkpoint", [False, True])
def test_nodes_exit_when_the_placeholder_of_a_copy_replaces_their_root(cluster, has_checkpoint):
    gate = start_request_gate(cluster)
    source_url = format_store_url(cluster.store_port) + "-source"
    source = cluster.start_primary(store=source_url)
    source.wait_for_checkpoint(write_first_row(source))
    nodes = [cluster.start_primary(), cluster.start_follower(promotable=True)]
    if has_checkpoint:
        nodes[1].wait_for_checkpoint(nodes[0].connect().write("TABLE.CREATE", "deleted"))
    for node in nodes:
        node.pause()
    while keys := cluster.store.list_objects():
        for key in keys:
            cluster.store.delete_object(key)
    gate.hold_from("PUT", "/packs/")
    copy = start_command(cluster, "copy", store=source_url, to=format_store_url(gate.port))
    gate.wait_until_holding()
    placeholder = cluster.store.get_object("root")
    for node in nodes:
        node.resume()
    assert [node.wait_for_exit() for node in nodes] == [1, 1]
    assert cluster.store.get_object("root") == placeholder
    gate.release_requests()
    assert copy.wait_for_exit() == 0, copy.read_log()
    assert cluster.start_primary().connect().read_latest("TABLE.LIST") == [b"t"]


def roll_back_root_after_collection(cluster, term_count, has_backups=True, **options):
    """The database then has the keys `before`, and one for each term."""
    options |= SHORT_RETENTION
    primary = cluster.start_primary(**options) if has_backups else start_primary_without_backups(cluster, **options)
    old_root = cluster.store.get_object("root")
    write_first_row(primary)
    for term in range(1, term_count + 1):
        if term > 1:
            primary.restart()
            primary.wait_until_primary()
        primary.wait_for_checkpoint(primary.connect().write("ROW.PUT", "t", term, "value"))
    if has_backups:
        wait_until(
            lambda: max(cluster.store.list_objects("log/").values(), default=0) <= SEAL_BYTES, "the log is collected"
        )
    else:
        delete_log_without_backup(cluster)
    primary.kill()
    cluster.page_store.set_faults()
    cluster.store.put_object("root", old_root)


@pytest.mark.parametrize("term_count", [1, 3])
def test_primary_recovers_every_write_after_the_root_was_rolled_back(cluster, term_count):
    roll_back_root_after_collection(cluster, term_count, create_history="0s")
    primary = cluster.start_primary()
    wait_until_writable(primary)
    assert_store_has_keys(cluster, [b"%d" % (index + 1) for index in range(term_count)] + [b"after", b"before"])


def test_nothing_uses_an_outdated_root_that_has_no_backup(cluster):
    roll_back_root_after_collection(cluster, 1, has_backups=False, create_history="0s")
    result = run_command(cluster, "copy", to=format_store_url(cluster.store_port) + "-copy", retry_timeout="1s")
    assert result.returncode == 1
    assert "rolled the root back" in result.stderr
    assert "rolled the root back" in run_command(cluster, "inspect", verify=True).stdout
    for node in [cluster.spawn_node("primary"), cluster.spawn_node("follower")]:
        wait_until(lambda node=node: "rolled the root back" in node.read_log(), "the node names the cause")
        node.connect().expect_error("LOADING", "TABLE.LIST")


@pytest.mark.parametrize(
    ("fault", "key_part"), [("status_503", ".manifest"), ("corrupt_body", ".manifest"), ("status_503", "/log/")]
)
def test_failed_reads_do_not_end_the_refusal_of_an_outdated_root(cluster, fault, key_part):
    roll_back_root_after_collection(cluster, 1, has_backups=False, create_history="0s")
    outdated_root = cluster.store.get_object("root")
    node = cluster.spawn_node("primary")
    wait_until(lambda: "rolled the root back" in node.read_log(), "the node names the cause")
    cluster.page_store.set_faults({"fault": fault, "methods": ["GET"], "key_contains": key_part})
    time.sleep(8)  # Longer than the attempts of one request.
    cluster.page_store.set_faults()
    time.sleep(2)
    assert cluster.store.get_object("root") == outdated_root
    node.connect().expect_error("LOADING", "TABLE.LIST")


@pytest.mark.parametrize("collected_index", [0, 1])
@pytest.mark.parametrize("has_second_term", [False, True])
def test_outdated_root_with_a_partly_collected_log_is_refused(cluster, has_second_term, collected_index):
    primary = start_primary_without_backups(cluster, create_history="0s", retention="1h")
    if has_second_term:  # Otherwise, the log of the outdated root starts at sequence 0.
        primary.wait_for_checkpoint(primary.connect().write("TABLE.CREATE", "t"))
    outdated_root, earlier_log = cluster.store.get_object("root"), cluster.store.list_objects("log/")
    if has_second_term:
        primary.restart()
        primary.wait_until_primary()
    for index in range(3):
        primary.wait_for_checkpoint(primary.connect().write("TABLE.CREATE", f"t{index}"))
    primary.kill()
    log = cluster.store.list_objects("log/")
    segment_keys = sorted(key for key, size in log.items() if key not in earlier_log and size > SEAL_BYTES)
    cluster.store.delete_object(segment_keys[collected_index])
    cluster.store.put_object("root", outdated_root)
    node = cluster.spawn_node("primary")
    wait_until(lambda: "is missing" in node.read_log() or "primary of term" in node.read_log(), "the node decides")
    assert "rolled the root back" in node.read_log()
    assert cluster.store.get_object("root") == outdated_root


def test_repair_recovers_from_an_outdated_root_that_has_no_backup(cluster):
    roll_back_root_after_collection(cluster, 1, has_backups=False, create_history="0s")
    assert_primary_refuses_to_start(cluster)
    repair_database(cluster)
    cluster.start_primary()
    assert_store_has_keys(cluster, [b"1", b"before"])


@pytest.mark.log_nodes
def test_only_the_newest_backups_of_the_root_stay(cluster):
    primary = cluster.start_primary(create_history="0s", **SHORT_RETENTION)
    write_first_row(primary)
    keys = set()

    def write_and_list_backups():
        primary.connect().write("ROW.PUT", "t", "key", "value")
        keys.update(list_root_backups(cluster))
        return len(keys) >= 4

    wait_until(write_and_list_backups, "several backups are written")
    wait_until(lambda: len(list_root_backups(cluster)) == 1, "one backup remains")


@pytest.mark.log_nodes
@pytest.mark.parametrize("fault", ["status_503", "status_507"])
def test_outdated_backup_of_the_root_is_not_restored(cluster, fault):
    primary = cluster.start_primary(create_history="0s", **SHORT_RETENTION)
    old_root = cluster.store.get_object("root")
    write_first_row(primary)
    wait_until(lambda: list_root_backups(cluster), "a backup is written")
    cluster.page_store.set_faults({"fault": fault, "methods": ["PUT"], "key_contains": ".root"})
    primary.wait_for_checkpoint(primary.connect().write("ROW.PUT", "t", "after", "value"))
    delete_log_without_backup(cluster)
    primary.kill()
    cluster.page_store.set_faults()
    cluster.store.put_object("root", old_root)
    node = cluster.spawn_node("primary")
    wait_until(lambda: "rolled the root back" in node.read_log(), "the node names the cause")
    node.connect().expect_error("LOADING", "TABLE.LIST")
    assert cluster.store.get_object("root") == old_root


def test_failed_backup_of_the_root_is_retried_without_further_deletions(cluster):
    primary = start_primary_without_backups(cluster, create_history="0s", **SHORT_RETENTION)
    old_root = cluster.store.get_object("root")
    write_first_row(primary)
    delete_log_without_backup(cluster)
    time.sleep(2)  # The remaining garbage is collected.
    cluster.page_store.wait_for_injections(1)
    cluster.page_store.set_faults()
    wait_until(lambda: list_root_backups(cluster), "a backup is written", 10)
    primary.kill()
    cluster.store.put_object("root", old_root)
    assert cluster.start_primary().connect().read_latest("ROW.SCAN", "t", "KEYSONLY") == [b"before"]


def test_follower_that_may_not_write_the_root_waits_for_another_node_to_restore_it(cluster):
    roll_back_root_after_collection(cluster, 1, create_history="0s")
    cluster.page_store.set_faults(
        {"fault": "status", "status": 403, "code": "AccessDenied", "methods": ["PUT"], "key_contains": "/root"}
    )
    follower = cluster.spawn_node("follower")
    wait_until(lambda: "AccessDenied" in follower.read_log(), "the store refuses the follower")
    cluster.page_store.set_faults()
    cluster.start_primary()
    follower.wait_until_serving()
