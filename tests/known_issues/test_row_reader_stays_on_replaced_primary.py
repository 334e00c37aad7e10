"""A replaced primary refuses row reads but keeps their connection, so a Sentinel client stays on it."""

import pytest

from harness.client import get_error_code
from harness.store import format_store_url
from harness.waiting import wait_until

pytestmark = pytest.mark.known_issue("only the refusal of a string command closes the connection")


def test_replaced_primary_closes_the_connection_of_a_row_reader(cluster, has_trigger):
    cluster.uses_log_nodes = False
    cluster.start_store()
    store_proxy = cluster.start_proxy(cluster.store_port)
    replaced = cluster.start_primary(store=format_store_url(store_proxy.port))
    successor = cluster.start_follower(promotable=True)
    replaced.wait_for_info(connected_followers=1)
    reader, sentinel = replaced.connect(), replaced.connect()
    reader.write("TABLE.CREATE", "orders")
    command = ["ROW.GET", "orders", "1", "LATEST"] if has_trigger else ["GET", "session"]
    assert not get_error_code(reader.call(*command))
    store_proxy.block()
    assert successor.connect().call("PROMOTE") == "OK"
    wait_until(lambda: sentinel.call("SENTINEL", "MASTERS") == [], "the replaced primary names no primary")

    assert get_error_code(reader.call(*command)) == "STALE"
    reader.socket.settimeout(2)
    assert reader.stream.read() == b""
