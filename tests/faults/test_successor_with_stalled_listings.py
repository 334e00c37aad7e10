"""A successor whose listings hang after its claim is replaced by a healthy node."""

import signal
import threading
import time

from harness.client import Client
from harness.request_gate import GateRequestHandler, start_request_gate
from harness.store import format_store_url
from harness.waiting import wait_until

TAKEOVER_TIMEOUT_S = 30


class ListingFaultHandler(GateRequestHandler):
    def do_GET(self):  # noqa: N802
        if self.server.stalls_listings and "list-type=" in self.path:
            self.server.is_closed.wait()
            raise ConnectionResetError
        self.forward_request()


def test_successor_that_cannot_list_is_replaced(cluster):
    primary = cluster.start_primary()
    gate = start_request_gate(cluster)
    gate.RequestHandlerClass, gate.stalls_listings, gate.is_closed = ListingFaultHandler, False, threading.Event()
    cluster.add_cleanup(gate.is_closed.set)
    successor = cluster.start_follower(promotable=True, store=format_store_url(gate.port))
    with Client(primary.port) as client:
        successor.wait_for_checkpoint(client.write("TABLE.CREATE", "t"))
    time.sleep(2)  # For the store check.

    gate.stalls_listings = True
    assert primary.stop(signal.SIGTERM) == 0
    primary.restart()
    start_time = time.monotonic()

    def try_write():
        with Client(primary.port) as client:
            return isinstance(client.call("ROW.PUT", "t", "key", "value"), int)

    wait_until(try_write, "a write commits", 200)
    assert time.monotonic() - start_time < TAKEOVER_TIMEOUT_S
