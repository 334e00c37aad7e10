"""What the nodes do while a takeover waits for the store, or is not yet due."""

import time

import pytest

from harness.store import BUCKET, PREFIX
from harness.transfer import SHORT_RETENTION
from harness.waiting import wait_until

pytestmark = pytest.mark.page_store


@pytest.mark.parametrize("key_part", ["", "/root"])
def test_only_node_serves_reads_while_the_store_refuses_its_takeover(cluster, key_part):
    primary = cluster.start_primary(**SHORT_RETENTION)
    client = primary.connect()
    client.write("TABLE.CREATE", "t")
    client.write("ROW.PUT", "t", "key", "value")
    primary.kill()
    cluster.page_store.set_faults({"fault": "status_507", "methods": ["PUT"], "key_contains": key_part})
    primary.restart()
    wait_until(lambda: primary.has_info(state="serving"), "the node serves reads", timeout_s=20)
    assert primary.connect().read_latest("ROW.GET", "t", "key") == b"value"
    primary.connect().expect_error("UNAVAILABLE", "ROW.PUT", "t", "key", "refused")
    cluster.page_store.set_faults()
    primary.wait_until_primary()
    client = primary.connect()
    wait_until(lambda: isinstance(client.call("ROW.PUT", "t", "key", "accepted"), int), "a write commits")


@pytest.mark.log_nodes
def test_waiting_candidate_does_not_depose_a_recovered_primary(cluster):
    primary = cluster.start_primary(use_proxies=True)
    candidate = cluster.start_follower(use_proxies=True, promotable=True)
    candidate.wait_for_checkpoint(primary.connect().write("TABLE.CREATE", "t"))
    time.sleep(2)
    candidate.store_proxy.reject_requests("PUT", f"/{BUCKET}/{PREFIX}/root")
    primary.store_proxy.block()
    time.sleep(7)
    primary.store_proxy.heal()
    time.sleep(8)  # Longer than the retries of one PUT.
    candidate.store_proxy.heal()
    time.sleep(4)
    assert primary.has_info(role="primary", term=1)


@pytest.mark.log_nodes
def test_follower_stays_fresh_if_the_primary_loses_the_store_after_an_outage(cluster):
    primary = cluster.start_primary(use_proxies=True)
    follower = cluster.start_follower(use_proxies=True)
    follower.wait_for_checkpoint(primary.connect().write("TABLE.CREATE", "t"))
    wait_until(lambda: primary.connect().call("ROLE")[2], "the follower is subscribed")
    client = follower.connect()
    for node in cluster.nodes:
        node.store_proxy.block()
    time.sleep(2.5)
    for node in cluster.nodes:
        node.store_proxy.heal()
    client.read_latest("TABLE.LIST")
    primary.store_proxy.block()
    time.sleep(1.2)
    client.read("TABLE.LIST", "MAXSTALE", 1000, "WAIT", 2000)
