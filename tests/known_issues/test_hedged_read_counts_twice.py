"""Both nodes to which a router has sent a read add it to their tenant's usage."""

import json
import time

import pytest

from harness.proxy import Direction
from harness.router import start_router
from harness.transfer import run_successfully
from harness.waiting import wait_until

# Not strict: the cancellation can reach the first node before the read has run.
pytestmark = pytest.mark.known_issue("a node does not know whether the router uses its reply")

READ_COUNT = 200


def test_usage_equals_the_number_of_reads(cluster, has_trigger):
    """The replies of the followers are delayed during the last read. The control has no hedging."""
    cluster.start_primary().connect().write("TABLE.CREATE", "shop:orders")
    followers = [cluster.start_follower(use_proxies=True) for _ in range(2)]
    router = start_router(cluster, no_hedging=not has_trigger)
    client = router.connect()
    for _ in range(READ_COUNT):
        client.read("ROW.GET", "shop:orders", "1")
    if has_trigger:
        for follower in followers:
            follower.peer_proxy.block(Direction.REPLIES)
        client.send("ROW.GET", "shop:orders", "1")
        wait_until(lambda: router.get_info()["reads_hedged_total"] > 0, "the router hedges", 5)
        for follower in followers:
            follower.peer_proxy.heal()
    else:
        client.send("ROW.GET", "shop:orders", "1")
    assert isinstance(client.receive(), list)

    def count_reads():
        tenants = json.loads(run_successfully(cluster, "usage", json=True))["tenants"]
        return sum(tenant["reads"] for tenant in tenants)

    time.sleep(1.5)  # The threads of a node publish their counters periodically.
    assert count_reads() == READ_COUNT + 1
