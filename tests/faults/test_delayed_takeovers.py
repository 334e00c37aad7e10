"""What the nodes do while a takeover waits for the store, or is not yet due."""

import time

import pytest

from harness.waiting import wait_until

pytestmark = pytest.mark.page_store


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
