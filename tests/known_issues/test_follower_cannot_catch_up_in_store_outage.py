"""With log nodes, a follower that is far behind refuses LATEST in an outage of the store."""

import os

import pytest

from harness.client import get_error_code

# Not strict: the sockets' buffers decide how much of the log reaches the paused follower.
pytestmark = pytest.mark.known_issue("the primary keeps only 32 MiB of log for its followers")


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
