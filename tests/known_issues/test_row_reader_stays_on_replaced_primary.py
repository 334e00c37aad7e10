"""An isolated primary refuses row reads but keeps their connection, so a Sentinel client stays on it."""

import pytest

from harness.client import get_error_code
from harness.waiting import wait_until

pytestmark = pytest.mark.known_issue(
    "an isolated primary cannot tell its replacement from an outage of the store", is_long=True
)


def test_replaced_primary_closes_the_connection_of_a_row_reader(cluster, has_trigger):
    cluster.uses_log_nodes = False
    replaced = cluster.start_primary(use_proxies=True)
    successor = cluster.start_follower(promotable=True)
    replaced.wait_for_info(connected_followers=1)
    reader, sentinel = replaced.connect(), replaced.connect()
    reader.write("TABLE.CREATE", "orders")
    command = ["ROW.GET", "orders", "1", "LATEST"] if has_trigger else ["GET", "session"]
    assert not get_error_code(reader.call(*command))
    replaced.store_proxy.block()
    replaced.peer_proxy.block()
    successor.wait_until_primary()
    wait_until(lambda: sentinel.call("SENTINEL", "MASTERS") == [], "the replaced primary names no primary")

    assert get_error_code(reader.call(*command)) == "STALE"
    reader.socket.settimeout(2)
    assert reader.stream.read() == b""
