"""A planned change of the primary leaves no write indeterminate."""

import signal
import threading
from concurrent.futures import ThreadPoolExecutor
from itertools import count

import pytest

from harness.client import Client, get_error_code
from harness.request_gate import start_request_gate
from harness.store import format_store_url
from harness.waiting import wait_until

WRITER_COUNT = 16


def write_until_refused(port, writer, started):
    """Returns the keys of the committed writes, and the first error."""
    keys = []
    with Client(port) as client:
        for index in count():
            key = b"%02d:%06d" % (writer, index)
            reply = client.call("ROW.PUT", "orders", key, "")
            if get_error_code(reply):
                break
            keys.append(key)
            if index == 1:
                started.release()
    return keys, reply


@pytest.mark.page_store
@pytest.mark.parametrize("trigger", ["promote", "sigterm"])
def test_switchover_commits_or_refuses_every_write(cluster, trigger):
    cluster.start_store("s3")
    primary = cluster.start_primary()
    candidate = cluster.start_follower(promotable=True, failover_timeout="10min")
    primary.connect().write("TABLE.CREATE", "orders")
    primary.wait_for_info(connected_followers=1)
    started = threading.Semaphore(0)
    with ThreadPoolExecutor(WRITER_COUNT) as executor:
        writers = [executor.submit(write_until_refused, primary.port, index, started) for index in range(WRITER_COUNT)]
        for _ in writers:
            started.acquire(timeout=30)
        if trigger == "promote":
            candidate.connect().call("PROMOTE")
        else:
            primary.send_signal(signal.SIGTERM)
        results = [writer.result() for writer in writers]

    if trigger == "sigterm":
        assert primary.wait_for_exit() == 0
    assert {error.code for _, error in results} == {"READONLY"}
    candidate.wait_until_primary()
    stored_keys = candidate.connect().read_latest("ROW.SCAN", "orders", "LIMIT", 100_000)[::2]
    assert stored_keys == [key for keys, _ in results for key in keys]


@pytest.mark.page_store
def test_node_that_gets_sigterm_during_its_takeover_hands_over(cluster):
    primary = cluster.start_primary()
    gate = start_request_gate(cluster)
    candidate = cluster.start_follower(store=format_store_url(gate.port), promotable=True, drain_period="60s")
    standby = cluster.start_follower(promotable=True, failover_timeout="60s")
    gate.hold_from("PUT", "/root")
    primary.kill()
    gate.wait_until_holding()
    candidate.send_signal(signal.SIGTERM)
    wait_until(lambda: "drain period" in candidate.read_log(), "the candidate drains")
    assert candidate.connect().call("PING") == "PONG"
    gate.release_requests()
    wait_until(lambda: standby.has_info(role="primary"), "the standby takes over", 20)
    candidate.kill()
