import time

import pytest


@pytest.mark.log_nodes
def test_replaced_primary_takes_over_before_it_replies_ok(cluster):
    former = cluster.start_primary(use_proxies=True, failover_timeout="1h")
    successor = cluster.start_follower(promotable=True, failover_timeout="1h")
    former.connect().write("TABLE.CREATE", "first")
    assert former.connect().call("PROMOTE") == "OK"
    assert former.get_info()["term"] == 1
    former.store_proxy.block()
    former.peer_proxy.block()
    assert successor.connect().call("PROMOTE") == "OK"

    client = former.connect()
    client.send("PROMOTE")
    time.sleep(0.3)  # The request arrives before the node can learn of its successor.
    former.store_proxy.heal()
    former.peer_proxy.heal()
    assert client.receive() == "OK"
    assert former.has_info(role="primary", term=3)
    client.write("TABLE.CREATE", "second")
