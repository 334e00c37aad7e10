"""The store lists the log slowly, as MinIO does with a long history, or not at all."""

import time

import pytest

from harness.ports import format_address
from harness.waiting import wait_until

pytestmark = pytest.mark.page_store

LOG_LISTINGS = {"methods": ["LIST"], "key_contains": "/log/"}


def delay_log_listings(cluster, delay_ms):
    cluster.page_store.set_faults(LOG_LISTINGS | {"fault": "stall", "delay_ms": delay_ms})


@pytest.mark.log_nodes
@pytest.mark.parametrize("listing_delay_ms", [900, 2000])
@pytest.mark.parametrize("fault", ["partition", "rejected_puts"])
def test_primary_without_store_is_replaced(cluster, fault, listing_delay_ms):
    primary = cluster.start_primary(use_proxies=True)
    follower = cluster.start_follower(promotable=True)
    client = primary.connect()
    follower.wait_for_checkpoint(client.write("TABLE.CREATE", "t"))
    time.sleep(2)
    delay_log_listings(cluster, listing_delay_ms)
    if fault == "partition":
        primary.store_proxy.block()
    else:
        primary.store_proxy.reject_requests("PUT")
    client.send("ROW.PUT", "t", "key", "value")
    wait_until(lambda: follower.has_info(role="primary"), "the follower takes over", timeout_s=70)


@pytest.mark.log_nodes
def test_one_of_three_candidates_replaces_a_killed_primary(cluster):
    primary = cluster.start_primary()
    followers = [cluster.start_follower(promotable=True) for _ in range(3)]
    followers[0].wait_for_checkpoint(primary.connect().write("TABLE.CREATE", "t"))
    delay_log_listings(cluster, 6000)  # Longer than any one attempt of another request.
    primary.kill()
    wait_until(lambda: any(node.has_info(role="primary") for node in followers), "a follower takes over", timeout_s=70)
    time.sleep(8)
    assert [node.get_info()["term"] for node in followers] == [2, 2, 2]


@pytest.mark.log_nodes
def test_follower_claims_no_term_while_listings_fail(cluster):
    primary = cluster.start_primary()
    follower = cluster.start_follower(promotable=True)
    follower.wait_for_checkpoint(primary.connect().write("TABLE.CREATE", "t"))
    cluster.page_store.set_faults(LOG_LISTINGS | {"fault": "status_503"})
    primary.kill()
    time.sleep(8)
    assert follower.has_info(term=1)
    cluster.page_store.set_faults()
    follower.wait_until_primary()


def test_follower_serves_soon_after_an_outage_that_followed_a_truncated_listing(cluster):
    primary = cluster.start_primary(advertise=format_address(cluster.reserve_ports()))
    client = primary.connect()
    primary.wait_for_checkpoint(client.write("TABLE.CREATE", "t"))
    cluster.page_store.set_faults(LOG_LISTINGS | {"fault": "stall"})
    follower = cluster.spawn_node("follower")
    time.sleep(1)
    cluster.page_store.wait_for_injections(1)
    for _ in range(1200):
        client.write("ROW.PUT", "t", "key", "value")
    cluster.page_store.set_faults(LOG_LISTINGS | {"fault": "status_503"})  # Releases the stalled listing.
    time.sleep(1)
    cluster.page_store.set_faults({"fault": "status_503"})
    time.sleep(15)
    cluster.page_store.set_faults()
    wait_until(lambda: follower.has_info(state="serving"), "the follower serves", timeout_s=30)


@pytest.mark.log_nodes
def test_primary_without_checkpoints_is_not_deposed_while_listings_fail(cluster):
    client = cluster.start_primary().connect()
    follower = cluster.start_follower(promotable=True)
    follower.wait_for_checkpoint(client.write("TABLE.CREATE", "t"))
    time.sleep(2)  # The follower's store check ends.
    failed_puts = {"fault": "status_503", "methods": ["PUT"], "key_contains": "/packs/0000000001/"}
    cluster.page_store.set_faults(failed_puts, LOG_LISTINGS | {"fault": "status_503"})
    client.write("ROW.PUT", "t", "key", "value")
    time.sleep(25)
    assert follower.has_info(term=1)
    client.write("ROW.PUT", "t", "key", "value")


def test_successor_of_a_stopping_primary_claims_its_term_without_a_listing(cluster):
    primary = cluster.start_primary()
    follower = cluster.start_follower(promotable=True, failover_timeout="60s")
    follower.wait_for_checkpoint(primary.connect().write("TABLE.CREATE", "t"))
    time.sleep(2)  # The follower's store check ends.
    cluster.page_store.set_faults(LOG_LISTINGS | {"fault": "stall"})
    primary.stop()
    wait_until(lambda: follower.has_info(term=2), "the follower claims the term", timeout_s=20)
    cluster.page_store.set_faults()
    follower.wait_until_primary()


@pytest.mark.log_nodes
@pytest.mark.parametrize("directory", ["/log/", "/checkpoints/"])
def test_promotion_deposes_no_primary_while_listings_fail(cluster, directory):
    client = cluster.start_primary().connect()
    follower = cluster.start_follower(promotable=True)
    follower.wait_for_checkpoint(client.write("TABLE.CREATE", "t"))
    time.sleep(2)  # The follower's store check ends.
    cluster.page_store.set_faults(LOG_LISTINGS | {"fault": "status_503", "key_contains": directory})
    follower.connect().expect_error("UNAVAILABLE", "PROMOTE")
    assert follower.has_info(term=1)
    client.write("ROW.PUT", "t", "key", "value")
    cluster.page_store.set_faults()
    assert follower.connect().call("PROMOTE") == "OK"


@pytest.mark.log_nodes
@pytest.mark.parametrize(
    "fault", [{"fault": "stall", "delay_ms": 20_000}, {"fault": "status_503"}], ids=["slow", "503"]
)
def test_manifests_are_collected_despite_the_listings_of_the_log(cluster, fault):
    primary = cluster.start_primary(retention="2s", snapshot_timeout="500ms", checkpoint_interval="50ms")
    client = primary.connect()
    primary.wait_for_checkpoint(client.write("TABLE.CREATE", "t"))
    keys = cluster.store.list_objects("checkpoints/0000000001/").keys()
    assert keys
    cluster.page_store.set_faults(LOG_LISTINGS | fault)
    for index in range(60):
        primary.wait_for_checkpoint(client.write("ROW.PUT", "t", index, "value"))
    wait_until(lambda: keys.isdisjoint(cluster.store.list_objects("checkpoints/")), "the manifests are deleted", 90)
