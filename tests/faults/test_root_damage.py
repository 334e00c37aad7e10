"""The root is damaged, or replaced with an earlier version."""

import time

import pytest

from harness.request_gate import start_request_gate
from harness.store import format_store_url
from harness.transfer import run_successfully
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


def test_primary_rewrites_a_root_that_the_store_cannot_deliver(cluster):
    gate = start_request_gate(cluster)
    primary = cluster.start_primary(store=format_store_url(gate.port))
    primary.wait_for_checkpoint(write_first_row(primary))
    time.sleep(1)
    gate.damaged_key = "/root"
    wait_until_writable(primary)
    assert primary.has_info(role="primary", term=1)
    assert_store_has_keys(cluster, [b"after", b"before"])


@pytest.mark.parametrize("has_checkpoint", [False, True])
def test_primary_restores_a_root_that_was_overwritten_with_a_damaged_object(cluster, has_checkpoint):
    primary = cluster.start_primary(**({} if has_checkpoint else {"checkpoint_interval": "1h"}))
    follower = cluster.start_follower()
    position = write_first_row(primary)
    if has_checkpoint:
        follower.wait_for_checkpoint(position)
    cluster.store.put_object("root", cluster.store.get_object("root")[:-1])
    wait_until_writable(primary)
    assert follower.connect().read_latest("ROW.GET", "t", "after") == b"value"
    assert_store_has_keys(cluster, [b"after", b"before"])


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
    wait_until_writable(successor)
    assert_store_has_keys(cluster, [b"after", b"before", b"successor"])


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
