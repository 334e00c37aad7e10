"""A candidate whose claim loses to a checkpoint asks the primary to suspend its writes again before it retries."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.client import get_error_code
from harness.request_gate import GateRequestHandler, start_request_gate
from harness.store import format_store_url

REQUEST_DELAY_S = 3.2
CLAIM_DELAY_S = 0.8
SEAL_BYTES = 14


class DelayingHandler(GateRequestHandler):
    def do_GET(self):  # noqa: N802
        if "/checkpoints/" in self.path and self.server.is_slow:
            time.sleep(REQUEST_DELAY_S)
        self.forward_request()

    def do_PUT(self):  # noqa: N802
        if self.path.endswith("/root") and self.server.delays_claim:
            self.server.delays_claim = False
            time.sleep(CLAIM_DELAY_S)
        elif "/log/" in self.path and self.server.is_slow and self.headers["Content-Length"] == str(SEAL_BYTES):
            time.sleep(REQUEST_DELAY_S)
        self.forward_request()


@pytest.mark.page_store
def test_repeated_claim_leaves_no_write_indeterminate(cluster):
    cluster.start_store("s3")
    primary = cluster.start_primary(checkpoint_interval="400ms")
    gate = start_request_gate(cluster)
    gate.RequestHandlerClass, gate.is_slow, gate.delays_claim = DelayingHandler, False, True
    successor = cluster.start_follower(promotable=True, store=format_store_url(gate.port))
    client = primary.connect()
    client.write("TABLE.CREATE", "table")
    time.sleep(3)  # For the store check.

    gate.is_slow = True
    error_codes = set()
    with ThreadPoolExecutor() as executor:
        promotion = executor.submit(successor.connect().call, "PROMOTE")
        while not promotion.done():
            error_codes.add(get_error_code(client.call("ROW.PUT", "table", "key", "value")))
    assert promotion.result() == "OK"
    assert "INDETERMINATE" not in error_codes
