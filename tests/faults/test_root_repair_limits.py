"""The repair of a damaged or outdated root."""

import time
from datetime import UTC, datetime

import pytest

from harness.releases import start_released_primary
from harness.repair import (
    delete_log_without_backup,
    repair_root_and_restart,
    start_primary_without_backups,
)
from harness.request_gate import start_request_gate
from harness.store import format_store_url
from harness.transfer import SHORT_RETENTION, run_command, run_successfully, start_command
from harness.waiting import wait_until

pytestmark = pytest.mark.page_store


def damage_root(cluster):
    cluster.store.put_object("root", cluster.store.get_object("root")[:-1])


def wait_until_writable(primary):
    wait_until(lambda: isinstance(primary.connect().call("ROW.PUT", "t", "key", "value"), int), "a write commits")


def get_window(cluster):
    return run_successfully(cluster, "history").splitlines()[0]


@pytest.mark.log_nodes
def test_repair_of_the_root_preserves_the_window(cluster):
    primary = cluster.start_primary(use_proxies=True, create_history="1h")
    primary.wait_for_checkpoint(primary.connect().write("TABLE.CREATE", "t"))
    primary.pause()
    primary.peer_proxy.refuse_new_connections()
    run_successfully(cluster, "history", keep="3d")
    assert get_window(cluster) == "window: 3d"
    damage_root(cluster)
    primary.resume()
    repair_root_and_restart(cluster, primary)
    wait_until_writable(primary)
    assert get_window(cluster) == "window: 3d"


@pytest.mark.released
def test_repair_of_the_root_preserves_the_stored_format(cluster, released_binary):
    primary = start_released_primary(cluster, released_binary, create_format=4)
    primary.wait_for_checkpoint(primary.connect().write("TABLE.CREATE", "t"))
    gate = start_request_gate(cluster)
    gate.hold_from("PUT", "/root")
    upgrade = start_command(cluster, "upgrade", store=format_store_url(gate.port))
    gate.wait_until_holding()
    primary.pause()
    gate.release_requests()
    assert upgrade.wait_for_exit() == 0, upgrade.read_log()
    damage_root(cluster)
    primary.resume()
    repair_root_and_restart(cluster, primary)
    wait_until_writable(primary)
    assert "already has stored format 5" in run_successfully(cluster, "upgrade")


@pytest.mark.log_nodes
def test_restoring_the_backup_of_the_root_preserves_the_window(cluster):
    primary = cluster.start_primary(create_history="0s", **SHORT_RETENTION)
    outdated_root = cluster.store.get_object("root")
    primary.wait_for_checkpoint(primary.connect().write("TABLE.CREATE", "t"))
    wait_until(lambda: cluster.store.list_objects("history/"), "a backup of the root is stored")
    primary.kill()
    run_successfully(cluster, "history", keep="3d")
    assert get_window(cluster) == "window: 3d"
    cluster.store.put_object("root", outdated_root)  # As MinIO applies a late update.
    cluster.start_primary()
    assert get_window(cluster) == "window: 3d"


@pytest.mark.log_nodes
def test_window_is_set_again_if_the_repair_precedes_the_backup(cluster):
    primary = cluster.start_primary(use_proxies=True, create_history="1h")
    primary.wait_for_checkpoint(primary.connect().write("TABLE.CREATE", "t"))
    primary.pause()
    primary.peer_proxy.refuse_new_connections()
    gate = start_request_gate(cluster)
    gate.hold_from("PUT", ".root")
    tool = start_command(cluster, "history", keep="3d", store=format_store_url(gate.port))
    gate.wait_until_holding()
    damage_root(cluster)
    primary.resume()
    repair_root_and_restart(cluster, primary)
    wait_until_writable(primary)
    assert get_window(cluster) == "window: 1h"
    gate.release_requests()
    assert tool.wait_for_exit() == 0, tool.read_log()
    assert get_window(cluster) == "window: 3d"


@pytest.mark.released
def test_repeated_upgrade_stores_the_backup_that_the_first_run_could_not(cluster, released_binary):
    primary = start_released_primary(cluster, released_binary, create_format=4)
    primary.wait_for_checkpoint(primary.connect().write("TABLE.CREATE", "t"))
    outdated_root = cluster.store.get_object("root")
    cluster.page_store.set_faults({"fault": "status_503", "methods": ["PUT"], "key_contains": ".root"})
    upgrade = start_command(cluster, "upgrade")
    cluster.page_store.wait_for_injections(1)
    upgrade.kill()
    primary.kill()
    cluster.page_store.set_faults()
    assert "already has stored format 5" in run_successfully(cluster, "upgrade")
    cluster.store.put_object("root", outdated_root)
    assert cluster.start_primary().has_info(stored_format=5)


@pytest.mark.released
def test_upgrade_succeeds_on_a_slow_store(cluster, released_binary):
    primary = start_released_primary(cluster, released_binary, create_format=4)
    primary.wait_for_checkpoint(primary.connect().write("TABLE.CREATE", "t"))
    gate = start_request_gate(cluster)
    gate.admit_request = lambda _: time.sleep(0.9)
    assert "from 4 to 5" in run_successfully(cluster, "upgrade", store=format_store_url(gate.port))


def test_primary_that_restores_its_root_preserves_the_window(cluster):
    former = cluster.start_primary(create_history="1h")
    former.wait_for_checkpoint(former.connect().write("TABLE.CREATE", "t"))
    former.kill()
    outdated_root = cluster.store.get_object("root")
    primary = cluster.start_primary(use_proxies=True)
    primary.pause()
    primary.peer_proxy.refuse_new_connections()
    run_successfully(cluster, "history", keep="3d")
    cluster.store.put_object("root", outdated_root)
    primary.resume()
    wait_until_writable(primary)
    assert get_window(cluster) == "window: 3d"


@pytest.mark.log_nodes
def test_starting_node_leaves_a_damaged_root_to_the_repair(cluster):
    primary = cluster.start_primary(create_history="1h")
    follower = cluster.start_follower()
    primary.wait_for_checkpoint(primary.connect().write("TABLE.CREATE", "t"))
    run_successfully(cluster, "history", keep="3d")  # Stores a backup of the root.
    follower.wait_for_checkpoint(primary.connect().write("ROW.PUT", "t", "first", "value"))
    primary.pause()
    cluster.store.put_object("root", b"damaged")
    assert cluster.spawn_node("follower").wait_for_exit() == 1
    assert cluster.store.get_object("root") == b"damaged"
    primary.resume()
    repair_root_and_restart(cluster, primary)
    wait_until_writable(primary)
    assert follower.connect().read_latest("ROW.SCAN", "t", "KEYSONLY") == [b"first", b"key"]


@pytest.mark.log_nodes
def test_restoring_an_outdated_root_recovers_the_terms_after_its_backup(cluster):
    primary = cluster.start_primary(create_history="1h")
    outdated_root = cluster.store.get_object("root")
    primary.wait_for_checkpoint(primary.connect().write("TABLE.CREATE", "t"))
    run_successfully(cluster, "history", keep="3d")
    for term in range(1, 4):
        primary.wait_for_checkpoint(primary.connect().write("ROW.PUT", "t", term, "value"))
        primary.restart()
        primary.wait_until_primary()
    last_term = primary.get_info()["term"]
    primary.kill()
    cluster.store.put_object("root", outdated_root)
    primary = cluster.start_primary()
    assert primary.get_info()["term"] > last_term
    assert primary.connect().read_latest("ROW.SCAN", "t", "KEYSONLY") == [b"1", b"2", b"3"]
    assert get_window(cluster) == "window: 3d"
    run_successfully(cluster, "inspect", verify=True)


@pytest.mark.log_nodes
def test_damaged_root_is_not_replaced_by_a_backup_whose_log_was_collected(cluster):
    primary = cluster.start_primary(create_history="0s", **SHORT_RETENTION)
    primary.wait_for_checkpoint(primary.connect().write("TABLE.CREATE", "t"))
    wait_until(lambda: cluster.store.list_objects("history/"), "a backup of the root is stored")
    cluster.page_store.set_faults({"fault": "status_507", "methods": ["PUT"], "key_contains": ".root"})
    primary.wait_for_checkpoint(primary.connect().write("ROW.PUT", "t", "key", "value"))
    delete_log_without_backup(cluster)
    primary.kill()
    cluster.page_store.set_faults()
    cluster.store.put_object("root", b"damaged")
    assert cluster.spawn_node("primary").wait_for_exit() == 1
    assert cluster.store.get_object("root") == b"damaged"


def roll_back_root_without_backup(cluster):
    """Returns the outdated root. Its newest checkpoint is kept, and the log after that has been collected."""
    primary = cluster.start_primary(create_history="0s", **SHORT_RETENTION)
    primary.wait_for_checkpoint(primary.connect().write("TABLE.CREATE", "t"))
    run_successfully(cluster, "history", keep="1h")
    outdated_root = cluster.store.get_object("root")
    primary.wait_for_checkpoint(primary.connect().write("ROW.PUT", "t", "key", "value"))
    run_successfully(cluster, "history", keep="0s")
    wait_until(lambda: not cluster.store.list_objects("log/"), "the log is collected")
    primary.kill()
    for key in cluster.store.list_objects("history/"):
        cluster.store.delete_object(key)
    cluster.store.put_object("root", outdated_root)
    return outdated_root


def test_window_of_an_outdated_root_is_not_changed(cluster):
    outdated_root = roll_back_root_without_backup(cluster)
    result = run_command(cluster, "history", keep="0s")
    assert result.returncode == 1
    assert "rolled the root back" in result.stderr
    assert cluster.store.get_object("root") == outdated_root


def test_copy_of_a_past_state_refuses_an_outdated_root(cluster):
    roll_back_root_without_backup(cluster)
    time = datetime.now(UTC).isoformat(timespec="milliseconds")
    result = run_command(
        cluster, "copy", to=format_store_url(cluster.store_port) + "-copy", at=time, retry_timeout="1s"
    )
    assert result.returncode == 1, result.stdout
    assert "rolled the root back" in result.stderr


def test_collector_of_a_full_store_keeps_the_packs_after_an_outdated_root(cluster):
    primary = start_primary_without_backups(cluster, create_history="0s", **SHORT_RETENTION)
    candidate = cluster.start_follower(promotable=True, **SHORT_RETENTION)
    candidate.wait_for_checkpoint(primary.connect().write("TABLE.CREATE", "t"))
    candidate.pause()
    primary.restart()
    primary.wait_until_primary()
    outdated_root = cluster.store.get_object("root")
    primary.wait_for_checkpoint(primary.connect().write("ROW.PUT", "t", "key", "value"))
    delete_log_without_backup(cluster)
    primary.kill()
    packs = cluster.store.list_objects("packs/")
    cluster.store.put_object("root", outdated_root)
    candidate.resume()
    wait_until(lambda: "rolled the root back" in candidate.read_log(), "the candidate has claimed a term")
    cluster.page_store.set_faults({"fault": "status_507", "methods": ["PUT"]})
    assert run_command(cluster, "history", keep="0s", retry_timeout="5s").returncode == 1
    assert cluster.store.list_objects("packs/") == packs
