"""After a very late root update, a deposed primary publishes a checkpoint whose packs its successor has deleted."""

from contextlib import suppress

import pytest

from harness.store import BUCKET, PREFIX
from harness.transfer import SHORT_RETENTION, read_tables, run_successfully
from harness.waiting import wait_until

pytestmark = pytest.mark.page_store


@pytest.mark.parametrize("has_successor_checkpoint", [False, True])
def test_checkpoint_of_deposed_primary_loses_no_write(cluster, has_successor_checkpoint):
    deposed = cluster.start_primary(use_proxies=True)
    client = deposed.connect()
    deposed.wait_for_checkpoint(client.write("TABLE.CREATE", "orders"))
    deposed.store_proxy.hold_request(f"PUT /{BUCKET}/{PREFIX}/root ".encode())
    client.write("ROW.PUT", "orders", 1, "paid")
    wait_until(lambda: deposed.store_proxy.is_holding_request, "the checkpoint is being published")
    deposed.pause()
    unpublished_packs = set(cluster.store.list_objects("packs/"))
    outdated_root = cluster.store.get_object("root")
    assert unpublished_packs

    if not has_successor_checkpoint:
        fault = {"fault": "status_503", "methods": ["PUT"], "key_contains": "checkpoints/0000000002/"}
        cluster.page_store.set_faults(fault)
    successor = cluster.start_primary(**SHORT_RETENTION)
    position = successor.connect().write("ROW.PUT", "orders", 2, "paid")
    if has_successor_checkpoint:
        successor.wait_for_checkpoint(position)
    wait_until(lambda: not unpublished_packs & set(cluster.store.list_objects("packs/")), "they are collected")
    successor.kill()
    cluster.page_store.set_faults()
    cluster.store.put_object("root", outdated_root)
    deposed.store_proxy.heal()
    wait_until(lambda: cluster.store.get_object("root") != outdated_root, "the checkpoint is published")
    deposed.kill()

    def is_primary_or_has_exited():
        with suppress(OSError, AssertionError):  # It can exit between the two checks.
            return not successor.is_running() or successor.has_info(role="primary", state="serving")
        return False

    successor.restart()
    wait_until(is_primary_or_has_exited, "the node has taken over, or has restored the root and exited")
    if not successor.is_running():
        assert "restored it from" in successor.read_log()
        successor.wait_for_exit()
        successor.restart()
        successor.wait_until_primary()
    assert read_tables(successor.connect()) == {b"orders": {b"1": b"paid", b"2": b"paid"}}
    run_successfully(cluster, "inspect", verify=True)
