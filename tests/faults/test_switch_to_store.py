"""A primary that loses its log nodes moves its writes to the store if, and only if, the store can take them."""

import time

import pytest

from harness.client import get_error_code
from harness.waiting import wait_until

pytestmark = pytest.mark.page_store


@pytest.fixture
def primary(cluster):
    cluster.uses_log_nodes = True
    node = cluster.start_primary(write_timeout="2s")
    node.wait_for_checkpoint(node.connect().write("TABLE.CREATE", "orders"))
    return node


def wait_for_commit(primary):
    client = primary.connect()
    wait_until(lambda: not get_error_code(client.call("ROW.PUT", "orders", "1001", "paid")), "a write commits")


def test_writes_stay_on_briefly_paused_log_nodes_while_the_store_fails_puts(cluster, primary):
    cluster.page_store.set_faults({"fault": "status_503", "methods": ["PUT"]})
    for node in cluster.log_nodes[:2]:
        node.pause()
    wait_until(lambda: primary.get_info()["log_members_working"] < 2, "the primary misses two log nodes")
    time.sleep(1)  # A switch would start meanwhile.
    for node in cluster.log_nodes[:2]:
        node.resume()
    wait_for_commit(primary)


def test_writes_move_to_a_store_with_slow_gets(cluster, primary):
    cluster.page_store.set_faults({"fault": "stall", "delay_ms": 1100, "methods": ["GET"]})
    for node in cluster.log_nodes[:2]:
        node.kill()
    wait_until(lambda: "writes commit in the store" in primary.read_log(), "the primary switches to the store")
    cluster.page_store.set_faults()
    wait_for_commit(primary)
