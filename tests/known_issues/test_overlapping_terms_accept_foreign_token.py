"""A duplicate with the same name and its original accept each other's tokens where their terms overlap."""

import pytest

from harness.client import get_error_code
from harness.transfer import read_objects, replace_objects
from harness.waiting import wait_until

pytestmark = pytest.mark.known_issue("a token does not name its term", is_long=True)

MAX_WRITE_COUNT = 200_000
BATCH_SIZE = 2000


def test_token_of_a_missing_write_is_refused(cluster, standby, has_trigger):
    """Both terms begin at almost the same time. In the control, the earlier one stays below the later one."""
    cluster.uses_log_nodes = False
    original = cluster.start_primary()
    original.connect().write("TABLE.CREATE", "orders")
    assert original.stop() == 0
    replace_objects(standby, read_objects(cluster))
    nodes = [original, standby.start_primary()]

    def begin_close_terms():
        for node in nodes:
            node.restart()
        for node in nodes:
            node.wait_until_primary()
        clients = [node.connect() for node in nodes]
        for client in clients:
            client.send("ROW.PUT", "orders", f"first-{client.socket.getpeername()[1]}", "paid")
        positions = [client.receive() for client in clients]
        terms = sorted(zip(positions, nodes, strict=True), key=lambda term: term[0])
        return 0 < terms[1][0] - terms[0][0] < MAX_WRITE_COUNT and terms

    (position, earlier), (token, later) = wait_until(begin_close_terms, "both terms begin at close positions")
    client = earlier.connect()
    while has_trigger and position < token:
        position = client.call_pipelined([["ROW.PUT", "orders", "other", "open"]] * BATCH_SIZE)[-1]
    reply = client.call("ROW.GET", "orders", f"first-{later.port}", "AFTER", token)
    assert get_error_code(reply) in ("BEHIND", "DIVERGED"), f"expected a refusal of the token {token}, got {reply}"
