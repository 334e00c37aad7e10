"""A planned switchover on a slow store, where the claim loses to a checkpoint or takes effect late."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.client import get_error_code
from harness.load import run_writers
from harness.request_gate import GateRequestHandler, start_request_gate
from harness.router import start_router
from harness.store import BUCKET, PREFIX, format_store_url
from harness.waiting import wait_until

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


@pytest.mark.log_nodes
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


@pytest.mark.log_nodes
@pytest.mark.page_store
def test_switchover_on_a_slow_store_fails_no_write(cluster):
    primary, successor = cluster.start_primary(), cluster.start_follower(promotable=True)
    primary.connect().write("TABLE.CREATE", "table")
    router = start_router(cluster)
    time.sleep(2)  # For the store check.
    cluster.page_store.set_faults({"fault": "stall", "delay_ms": 300})

    def collect_errors(node):
        client, errors = node.connect(), set()
        while not promotion.done():
            if get_error_code(reply := client.call("ROW.PUT", "table", "key", "value")):
                errors.add(reply.text)
        return errors

    with ThreadPoolExecutor(3) as executor:
        promotion = executor.submit(successor.connect().call, "PROMOTE")
        direct_errors, routed_errors = executor.map(collect_errors, [primary, router])
    assert promotion.result() == "OK"
    assert routed_errors == set()
    assert all(error.startswith(f"READONLY primary={successor.address}") for error in direct_errors), direct_errors


def test_late_claim_on_log_nodes_decides_every_write(cluster):
    cluster.uses_log_nodes = True
    primary = cluster.start_primary(write_timeout="60s")
    successor = cluster.start_follower(promotable=True, failover_timeout="1h", use_proxies=True)
    client = primary.connect()
    successor.wait_for_checkpoint(client.write("TABLE.CREATE", "t"))
    with run_writers(primary, writer_count=8) as reply_counts:
        successor.store_proxy.reject_requests("PUT", f"/{BUCKET}/{PREFIX}/root", status=503)
        promotion = successor.connect()
        promotion.send("PROMOTE")
        wait_until(lambda: "resuming writes" in primary.read_log(), "the suspension expires")
        successor.store_proxy.heal()
        assert promotion.receive() == "OK"
        wait_until(lambda: reply_counts["READONLY"], "the old primary refuses a write")
    assert set(reply_counts) == {"OK", "READONLY"}, reply_counts
