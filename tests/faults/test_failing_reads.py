"""GETs fail or are slow for one directory, one object or one connection."""

import json
import time
from urllib.parse import parse_qsl, urlsplit

import pytest

from harness.request_gate import start_request_gate
from harness.store import BUCKET, PREFIX, format_store_url
from harness.transfer import generate_tables, run_successfully, write_tables
from harness.waiting import wait_until

pytestmark = pytest.mark.page_store

UNDELIVERABLE = {"fault": "status_503", "methods": ["GET"]}
RESTART_TIMEOUT_S = 30


@pytest.mark.parametrize("directory", ["log", "checkpoints"])
def test_primary_that_cannot_read_a_directory_is_replaced_while_a_client_writes(cluster, directory):
    primary = cluster.start_primary(use_proxies=True, write_timeout="2s")
    follower = cluster.start_follower(promotable=True)
    primary.connect().write("TABLE.CREATE", "t")
    primary.store_proxy.reject_requests("GET", f"/{BUCKET}/{PREFIX}/{directory}/")

    def write_and_check_role():
        primary.connect().call("ROW.PUT", "t", "key", "value")
        return follower.has_info(role="primary")

    wait_until(write_and_check_role, "the follower takes over", timeout_s=30)
    follower.wait_for_checkpoint(follower.connect().write("ROW.PUT", "t", "key", "value"))


@pytest.mark.log_nodes
@pytest.mark.parametrize("directory", ["log", "checkpoints"])
def test_directory_that_no_node_can_read_causes_no_takeover(cluster, directory):
    primary = cluster.start_primary(write_timeout="2s")
    follower = cluster.start_follower(promotable=True)
    client = primary.connect()
    follower.wait_for_checkpoint(client.write("TABLE.CREATE", "t"))
    cluster.page_store.set_faults(UNDELIVERABLE | {"key_contains": f"/{directory}/"})
    client.call("ROW.PUT", "t", "key", "value")
    time.sleep(7)
    cluster.page_store.set_faults()
    time.sleep(6)
    follower.wait_for_checkpoint(client.write("ROW.PUT", "t", "key", "value"))
    assert primary.has_info(role="primary", term=1)


class TricklingWriter:
    """Sends an HTTP head at once, and one byte of the body every `interval_s`."""

    def __init__(self, file, interval_s):
        self.file = file
        self.interval_s = interval_s

    def __getattr__(self, name):
        return getattr(self.file, name)

    def write(self, data):
        if data.startswith(b"HTTP/"):
            return self.file.write(data)
        for byte in data:
            self.file.write(bytes([byte]))
            time.sleep(self.interval_s)
        return len(data)


@pytest.mark.log_nodes
@pytest.mark.parametrize(("path_part", "interval_s"), [("/checkpoints/0000000001/", 3), ("start-after=", 1)])
def test_restart_does_not_wait_for_one_slow_download(cluster, path_part, interval_s):
    cluster.start_store()
    gate = start_request_gate(cluster)
    primary = cluster.start_primary(store=format_store_url(gate.port))
    primary.wait_for_checkpoint(primary.connect().write("TABLE.CREATE", "t"))
    primary.kill()
    admit_request, slow_requests = gate.admit_request, []

    def slow_down_first_match(request):
        if request.command == "GET" and path_part in request.path and not slow_requests:
            slow_requests.append(request)
            request.wfile = TricklingWriter(request.wfile, interval_s)
        admit_request(request)

    gate.admit_request = slow_down_first_match
    deadline = time.monotonic() + RESTART_TIMEOUT_S
    primary.restart()
    primary.wait_until_primary()
    assert time.monotonic() < deadline
    assert slow_requests


@pytest.mark.log_nodes
def test_idle_primary_replaces_a_damaged_manifest(cluster):
    primary = cluster.start_primary()
    primary.wait_for_checkpoint(primary.connect().write("TABLE.CREATE", "t"))
    key = max(key for key in cluster.store.list_objects("checkpoints/0000000001/") if key.endswith(".manifest"))
    cluster.store.put_object(key, cluster.store.get_object(key)[:-1])
    assert cluster.start_follower().connect().read_latest("TABLE.LIST") == [b"t"]


def test_history_is_summarized_although_its_oldest_segment_is_undeliverable(cluster):
    primary = cluster.start_primary(create_history="1h")
    for table in ("a", "b", "c"):
        primary.wait_for_checkpoint(primary.connect().write("TABLE.CREATE", table))
    primary.kill()
    expected = json.loads(run_successfully(cluster, "history", json=True))
    key = min(cluster.store.list_objects("log/0000000001/"))
    cluster.page_store.set_faults(UNDELIVERABLE | {"key_contains": key})
    actual = json.loads(run_successfully(cluster, "history", json=True, retry_timeout="2s"))
    assert actual["checkpoints"] == expected["checkpoints"]


@pytest.mark.log_nodes
@pytest.mark.page_store
def test_two_outages_of_the_whole_store_cause_no_takeover(cluster):
    """The primary reads no pack between them, so it reports one long failure."""
    primary = cluster.start_primary(memory_cache="2MiB")
    primary.wait_for_checkpoint(write_tables(primary.connect(), generate_tables("t", [3000, 3000])))
    primary.restart()
    primary.wait_until_primary()
    cluster.start_follower(promotable=True)
    primary.wait_for_info(connected_followers=1)
    term = primary.get_info()["term"]
    client = primary.connect()
    for table, outage_s, pause_s in [("t0", 3.75, 8), ("t1", 0.5, 4)]:
        cluster.page_store.set_faults({"fault": "status_503"})
        client.send("ROW.SCAN", table, "LIMIT", 3000, "AFTER", 0)
        time.sleep(outage_s)
        cluster.page_store.set_faults()
        client.receive()
        time.sleep(pause_s)
        assert primary.has_info(role="primary", term=term)


@pytest.mark.log_nodes
def test_no_listing_starts_before_its_prefix(cluster):
    """SeaweedFS then ignores the prefix, so that a takeover lists every pack."""
    cluster.start_store()
    gate = start_request_gate(cluster)
    admit_request, listings = gate.admit_request, []

    def record_listing(request):
        if "prefix" in (query := dict(parse_qsl(urlsplit(request.path).query))):
            listings.append(query)
        admit_request(request)

    gate.admit_request = record_listing
    primary = cluster.start_primary(store=format_store_url(gate.port))
    primary.wait_for_checkpoint(primary.connect().write("TABLE.CREATE", "t"))
    primary.kill()
    primary.restart()
    primary.wait_until_primary()
    assert any(query["prefix"].endswith("/history/") for query in listings)
    assert [query for query in listings if query.get("start-after", query["prefix"]) < query["prefix"]] == []
