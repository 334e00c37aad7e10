"""After exit status 0, the store has every write that the node has acknowledged or taken over."""

import json
import signal
import time

import pytest

from harness.transfer import run_command
from harness.waiting import wait_until

pytestmark = pytest.mark.page_store

ROW_COUNT = 20


def write_unstored_rows(cluster, primary):
    client = primary.connect()
    primary.wait_for_checkpoint(client.write("TABLE.CREATE", "t"))
    cluster.page_store.set_faults({"fault": "status_503", "methods": ["PUT"], "key_contains": "/log/"})
    for index in range(ROW_COUNT):
        client.write("ROW.PUT", "t", index, "value")


def send_sigterm(node):
    node.send_signal(signal.SIGTERM)
    wait_until(lambda: "stopping on signal" in node.read_log(), f"{node} has received the signal")


def has_note_on_log_nodes(cluster):
    notes = json.loads(run_command(cluster, "inspect", json=True).stdout).get("notes", [])
    return any("log nodes" in note for note in notes)


def assert_store_is_complete(cluster):
    assert cluster.run_log_command().stdout.startswith("writes commit in the store")
    assert not has_note_on_log_nodes(cluster)
    for node in cluster.log_nodes:
        node.kill()
    assert cluster.start_primary().connect().read_latest("ROW.COUNT", "t") == ROW_COUNT


def test_primary_outlasts_a_store_outage(cluster):
    cluster.uses_log_nodes = True
    primary = cluster.start_primary(write_timeout="4s")
    write_unstored_rows(cluster, primary)
    send_sigterm(primary)
    time.sleep(3)  # The outage exceeds half of --write-timeout.
    cluster.page_store.set_faults()
    assert primary.wait_for_exit() == 0
    assert_store_is_complete(cluster)


def test_second_signal_reports_the_unstored_writes(cluster):
    cluster.uses_log_nodes = True
    primary = cluster.start_primary()
    write_unstored_rows(cluster, primary)
    send_sigterm(primary)
    assert primary.stop() == 1
    assert "may be only on the log nodes" in primary.read_log()
    assert has_note_on_log_nodes(cluster)


def test_follower_that_is_stopped_during_its_takeover_stores_the_log(cluster):
    cluster.uses_log_nodes = True
    primary = cluster.start_primary()
    follower = cluster.start_follower(promotable=True)
    write_unstored_rows(cluster, primary)
    assert follower.connect().read_latest("ROW.COUNT", "t") == ROW_COUNT
    send_sigterm(primary)
    follower.wait_for_info(term=2)
    send_sigterm(follower)
    cluster.page_store.set_faults()
    assert [primary.wait_for_exit(), follower.wait_for_exit()] == [0, 0]
    assert_store_is_complete(cluster)


@pytest.mark.page_store
def test_stopped_candidate_whose_claim_is_not_stored_reports_the_unstored_writes(cluster):
    cluster.uses_log_nodes = True
    primary = cluster.start_primary()
    follower = cluster.start_follower(promotable=True)
    client = primary.connect()
    primary.wait_for_checkpoint(client.write("TABLE.CREATE", "t"))
    cluster.page_store.set_faults({"fault": "status_503", "methods": ["PUT"]})
    position = client.write("ROW.PUT", "t", "key", "value")
    follower.wait_for_info(applied_position=position)
    primary.kill()
    wait_until(lambda: "taking over from term 1" in follower.read_log(), "the follower is taking over")
    assert follower.stop() == 1
    assert "may be only on the log nodes" in follower.read_log()


@pytest.mark.parametrize("command", ["follower", "primary"])
def test_node_that_is_stopped_before_its_claim_reports_the_unstored_writes(cluster, command):
    """Without the log nodes, no attempt reaches its claim."""
    cluster.uses_log_nodes = True
    primary = cluster.start_primary()
    write_unstored_rows(cluster, primary)
    for process in [primary, *cluster.log_nodes]:
        process.kill()
    node = cluster.spawn_node(command, **({"promotable": True} if command == "follower" else {}))
    wait_until(lambda: "no replication stream" in node.read_log(), "the node has read the root")
    send_sigterm(node)
    assert node.stop() == 1
    assert "may be only on the log nodes" in node.read_log()


def test_follower_of_a_running_primary_exits_with_0(cluster):
    cluster.uses_log_nodes = True
    primary = cluster.start_primary()
    follower = cluster.start_follower(promotable=True, failover_timeout="1h")
    write_unstored_rows(cluster, primary)
    assert follower.stop() == 0
