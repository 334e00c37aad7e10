"""The position in a router's reply to ROLE never decreases."""

import time

import pytest

from harness.router import start_router


@pytest.mark.page_store
def test_position_in_role_does_not_decrease_while_the_only_node_recovers(cluster):
    primary = cluster.start_primary()
    router = start_router(cluster)
    position = router.connect().write("TABLE.CREATE", "t")
    client = router.connect()
    client.read_latest("TABLE.LIST")
    assert client.call("ROLE")[1] == position
    primary.kill()
    cluster.page_store.set_faults({"fault": "stall", "methods": ["GET"], "key_contains": "/log/"})
    primary.restart()
    for _ in range(40):
        assert client.call("ROLE")[1] == position
        time.sleep(0.05)
