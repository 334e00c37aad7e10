"""With log nodes, a follower refuses LATEST in two faults although the primary commits."""

import os

import pytest

from harness.client import get_error_code

pytestmark = pytest.mark.known_issue("a follower gets its proofs and the unstored log only from the primary")


def test_follower_that_is_cut_off_from_the_primary_serves_latest(cluster, has_trigger):
    """It reaches the store and the log nodes. The control commits in the store."""
    cluster.uses_log_nodes = has_trigger
    primary = cluster.start_primary(use_proxies=True)
    follower = cluster.start_follower()
    primary.connect().write_to_store("TABLE.CREATE", "orders")
    follower.connect().read_latest("ROW.COUNT", "orders")
    primary.peer_proxy.block()
    reply = follower.connect().call("ROW.COUNT", "orders", "LATEST", "WAIT", 5000)
    assert not get_error_code(reply), reply


def test_follower_catches_up_in_an_outage_of_the_store(cluster, has_trigger):
    """It has missed 64 MiB of log, or 8 MiB in the control."""
    cluster.uses_log_nodes = True
    primary = cluster.start_primary(memory_cache="1GiB")
    follower = cluster.start_follower(memory_cache="1GiB")
    client = primary.connect()
    follower.wait_for_checkpoint(client.write("TABLE.CREATE", "images"))
    follower.pause()
    cluster.store.pause()
    for index in range(64 if has_trigger else 8):
        client.write("ROW.PUT", "images", index, os.urandom(1 << 20))
    follower.resume()
    reply = follower.connect().call("ROW.COUNT", "images", "LATEST", "WAIT", 5000)
    assert not get_error_code(reply), reply
