"""Open bugs of the repair of a damaged or outdated root."""

import pytest

from harness.request_gate import start_request_gate
from harness.store import format_store_url
from harness.transfer import SHORT_RETENTION, run_successfully, start_command
from harness.waiting import wait_until

pytestmark = pytest.mark.page_store


def damage_root(cluster):
    cluster.store.put_object("root", cluster.store.get_object("root")[:-1])


def wait_until_writable(primary):
    wait_until(lambda: isinstance(primary.connect().call("ROW.PUT", "t", "key", "value"), int), "a write commits")


def get_window(cluster):
    return run_successfully(cluster, "history").splitlines()[0]


@pytest.mark.xfail(reason="the primary restores the last root that it has read", strict=False)
def test_repair_of_the_root_preserves_the_window(cluster):
    primary = cluster.start_primary(use_proxies=True, create_history="1h")
    primary.wait_for_checkpoint(primary.connect().write("TABLE.CREATE", "t"))
    primary.pause()
    primary.peer_proxy.refuse_new_connections()
    run_successfully(cluster, "history", keep="3d")
    assert get_window(cluster) == "window: 3d"
    damage_root(cluster)
    primary.resume()
    wait_until_writable(primary)
    assert get_window(cluster) == "window: 3d"


@pytest.mark.xfail(reason="the primary restores the last root that it has read", strict=False)
def test_repair_of_the_root_preserves_the_stored_format(cluster):
    primary = cluster.start_primary(create_format=3)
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
    wait_until_writable(primary)
    assert "already has stored format 4" in run_successfully(cluster, "upgrade")


@pytest.mark.xfail(reason="the backup of the root is older than the change of the window", strict=False)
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


@pytest.mark.xfail(reason="only a running primary repairs the root", strict=False)
def test_primary_starts_after_the_root_was_damaged(cluster):
    primary = cluster.start_primary(create_history="0s", **SHORT_RETENTION)
    primary.wait_for_checkpoint(primary.connect().write("TABLE.CREATE", "t"))
    wait_until(lambda: cluster.store.list_objects("history/"), "a backup of the root is stored")
    primary.kill()
    damage_root(cluster)
    primary.restart()
    try:
        wait_until(lambda: primary.has_info(state="serving", role="primary"), "the node takes over", 15)
        assert primary.connect().read_latest("TABLE.LIST") == [b"t"]
    finally:  # The node may have exited, which would be an error in the teardown.
        primary.popen.kill()
        primary.wait_for_exit()
