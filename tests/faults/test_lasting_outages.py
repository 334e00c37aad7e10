"""Faults of one node, link or object, which must not stop the writes or a follower indefinitely."""

import time

import pytest

from harness.client import WAIT
from harness.store import BUCKET, PREFIX, format_store_url
from harness.transfer import generate_tables, write_tables
from harness.waiting import wait_until

pytestmark = pytest.mark.page_store


def test_follower_that_reaches_only_the_store_does_not_depose_an_idle_primary(cluster):
    primary = cluster.start_primary(use_proxies=True)
    cluster.start_follower()
    wait_until(lambda: primary.connect().call("ROLE")[2], "the follower is subscribed")
    primary.peer_proxy.refuse_new_connections()
    cluster.start_follower(promotable=True, failover_timeout="5s")
    time.sleep(11)
    assert primary.has_info(role="primary", term=1)


@pytest.mark.log_nodes
def test_isolated_primary_does_not_take_the_role_back_from_the_only_other_node(cluster):
    isolated = cluster.start_primary(use_proxies=True, failover_timeout="500ms")
    successor = cluster.start_follower(use_proxies=True, promotable=True, failover_timeout="500ms")
    for node in cluster.nodes:
        node.peer_proxy.block()
    wait_until(lambda: successor.get_info()["term"] > 1, "the follower takes over")
    time.sleep(5)
    assert isolated.has_info(role="follower")


@pytest.mark.log_nodes
def test_primary_without_read_access_is_replaced_while_a_client_writes(cluster):
    primary = cluster.start_primary(use_proxies=True)
    follower = cluster.start_follower(promotable=True)
    client = primary.connect()
    client.write("TABLE.CREATE", "t")
    primary.store_proxy.reject_requests("GET")

    def write_and_check_role():
        client.send("ROW.PUT", "t", "key", "value")
        return follower.has_info(role="primary")

    wait_until(write_and_check_role, "the follower takes over")


@pytest.mark.log_nodes
@pytest.mark.parametrize("status", [None, 400])
def test_primary_that_cannot_read_packs_is_replaced(cluster, status):
    first = cluster.start_primary()
    first.wait_for_checkpoint(write_tables(first.connect(), generate_tables("t", [100])))
    first.kill()
    store_proxy = cluster.start_proxy(cluster.store_port)
    store_proxy.reject_requests("GET", f"/{BUCKET}/{PREFIX}/packs/", status)
    client = cluster.start_primary(store=format_store_url(store_proxy.port), page_fetch_timeout="1s").connect()
    follower = cluster.start_follower(promotable=True)
    deadline = time.monotonic() + 12
    while not follower.has_info(role="primary"):
        reply = client.call("ROW.GET", "t0", "key0")
        assert time.monotonic() < deadline, f"no takeover, and ROW.GET replies {reply!r:.200}"
        time.sleep(0.1)


@pytest.mark.log_nodes
def test_replaced_primary_without_the_store_does_not_report_master(cluster):
    replaced = cluster.start_primary(use_proxies=True)
    successor = cluster.start_follower(promotable=True)
    client = replaced.connect()
    wait_until(lambda: client.call("ROLE")[2], "the follower is subscribed")
    replaced.store_proxy.block()
    assert successor.connect().call("PROMOTE") == "OK"
    wait_until(lambda: client.call("SENTINEL", "MASTERS") == [], "the replaced primary names no primary", 15)
    assert client.call("ROLE")[0] != b"master"


@pytest.mark.log_nodes
@pytest.mark.parametrize("path_prefix", ["/", f"/{BUCKET}/{PREFIX}/root"])
def test_restarted_primary_without_write_access_follows_a_successor(cluster, path_prefix):
    primary = cluster.start_primary(use_proxies=True)
    follower = cluster.start_follower(promotable=True)
    primary.kill()
    primary.store_proxy.reject_requests("PUT", path_prefix)
    primary.restart()
    follower.wait_until_primary()
    primary.wait_until_serving()


def test_lagging_follower_skips_a_checkpointed_segment_that_the_store_cannot_deliver(cluster):
    primary = cluster.start_primary(use_proxies=True, create_history="1h")
    follower = cluster.start_follower(promotable=True)
    follower.pause()
    primary.peer_proxy.block()
    client = primary.connect()
    client.write("TABLE.CREATE", "t")
    for value in range(5):
        position = client.write("ROW.PUT", "t", "key", value)
    primary.wait_for_checkpoint(position)
    primary.kill()
    key = sorted(cluster.store.list_objects("log/0000000001/"))[4]
    cluster.page_store.set_faults({"fault": "status_503", "methods": ["GET"], "key_contains": key})
    follower.resume()
    follower.wait_until_primary()
    assert follower.connect().read_latest("ROW.GET", "t", "key") == b"4"


def test_follower_that_waits_for_an_adoption_reports_no_store_error(cluster):
    primary = cluster.start_primary(use_proxies=True, memory_cache="1GiB", checkpoint_interval="50ms")
    primary.peer_proxy.block()
    follower = cluster.start_follower()
    client = primary.connect()
    client.write("TABLE.CREATE", "t")
    cluster.page_store.set_faults({"fault": "stall", "methods": ["GET"], "key_contains": ".manifest"})
    for index in range(10):
        position = client.write("ROW.PUT", "t", index, b"x" * (15 << 20))
    follower.connect().read("TABLE.LIST", "AFTER", position - 2, *WAIT)
    follower.connect().expect_error("BEHIND", "TABLE.LIST", "AFTER", position, "WAIT", 2000)
    assert "overlay" not in str(follower.get_info().get("last_store_error"))


@pytest.mark.heavy
def test_follower_that_catches_up_on_large_segments_stays_within_its_memory_bound(cluster):
    primary = cluster.start_primary(memory_cache="1GiB", write_timeout="60s")
    follower = cluster.start_follower(memory_cache="512MiB")
    client = primary.connect()
    follower.wait_for_checkpoint(client.write("TABLE.CREATE", "t"))
    follower.pause()
    for index in range(40):  # They open the follower's window of parallel requests.
        client.write("ROW.PUT", "t", index, "small")
    value = b"x" * (16 << 20)
    for _ in range(50):
        position = client.write("ROW.PUT", "t", "first", value, "second", value)
    follower.resume()
    follower.wait_for_checkpoint(position)
    assert follower.get_peak_resident_bytes() < 1 << 30
