"""After a very late root update, a deposed primary can publish a checkpoint whose packs its successor has deleted."""

import pytest

from harness.store import BUCKET, PREFIX
from harness.transfer import SHORT_RETENTION
from harness.waiting import poll_until, wait_until

pytestmark = pytest.mark.known_issue("a checkpoint is published without a search for the term's seal")


def test_deposed_primary_publishes_no_checkpoint(cluster, has_trigger):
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

    successor = cluster.start_primary(**SHORT_RETENTION)
    successor.wait_for_checkpoint(successor.connect().write("ROW.PUT", "orders", 2, "paid"))
    wait_until(lambda: not unpublished_packs & set(cluster.store.list_objects("packs/")), "they are collected")
    successor.kill()
    if has_trigger:
        cluster.store.put_object("root", outdated_root)
    root = cluster.store.get_object("root")
    deposed.store_proxy.heal()
    poll_until(lambda: cluster.store.get_object("root") != root, 3)
    deposed.kill()
    assert cluster.store.get_object("root") == root, "expected no root that names the deleted packs"
