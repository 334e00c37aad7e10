"""A stock library's write that is in transit when a stopped primary exits gets no reply, so it is indeterminate."""

from contextlib import suppress

import pytest

from harness.client import Client, get_error_code
from harness.proxy import Direction

pytestmark = pytest.mark.known_issue("RESP2 has no message without a request", is_strict=True)


def test_write_in_transit_is_refused(cluster, has_trigger):
    """In the control, the write arrives after a switchover, while the former primary still runs."""
    primary, follower = cluster.start_primary(), cluster.start_follower(promotable=True)
    proxy = cluster.start_proxy(primary.port)
    with Client(proxy.port) as client:
        client.write("TABLE.CREATE", "orders")
        proxy.block(Direction.REQUESTS)
        client.send("ROW.PUT", "orders", "1", "paid")
        if has_trigger:
            assert primary.stop() == 0
        else:
            assert follower.connect().call("PROMOTE") == "OK"
            primary.wait_for_info(primary_address=follower.address)
        proxy.heal()
        reply = None
        with suppress(ConnectionError):
            reply = client.receive()
    assert get_error_code(reply) in ("READONLY", "UNAVAILABLE"), f"expected a refusal, got {reply}"
