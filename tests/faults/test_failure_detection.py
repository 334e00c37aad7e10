"""A follower takes over only if it can do what the primary cannot."""

import os
import time

import pytest

from harness.security import SecureCluster
from harness.waiting import wait_until

pytestmark = pytest.mark.page_store

MIB = 1 << 20


def assert_term_lasts(cluster, duration_s, run_step=lambda: None):
    for _ in range(int(duration_s / 0.1)):
        run_step()
        assert [node.get_info()["term"] for node in cluster.nodes] == [1] * len(cluster.nodes)
        time.sleep(0.1)


def start_follower_with_resettable_stream(cluster, primary):
    """Starts a follower, and then a promotable one. Returns the connections of the second one to `primary`."""
    cluster.start_follower()
    primary.wait_for_info(connected_followers=1)
    other_connections = primary.peer_proxy.list_connections()
    cluster.start_follower(promotable=True, failover_timeout="2s")
    primary.wait_for_info(connected_followers=2)
    return primary.peer_proxy.list_connections() - other_connections


@pytest.mark.parametrize("uses_log_nodes", [False, True], ids=["store", "log_nodes"])
def test_isolated_primary_is_replaced_while_rows_expire(cluster, uses_log_nodes):
    cluster.uses_log_nodes = uses_log_nodes
    primary = cluster.start_primary(use_proxies=True)
    candidate = cluster.start_follower(promotable=True)
    commands = [["SET", f"session:{index}", "user", "PX", 500 + 100 * index] for index in range(3000)]
    assert primary.connect().call_pipelined(commands) == ["OK"] * len(commands)
    position = primary.get_info()["applied_position"]
    wait_until(lambda: candidate.get_info()["applied_position"] > position, "rows expire")

    primary.peer_proxy.block()
    candidate.wait_until_primary()
    assert candidate.connect().call("SET", "cart:1", "kettle") == "OK"


@pytest.mark.log_nodes
def test_follower_whose_connections_are_reset_does_not_take_over(cluster):
    primary = cluster.start_primary(use_proxies=True)
    connections = start_follower_with_resettable_stream(cluster, primary)
    primary.peer_proxy.refuse_new_connections()
    primary.peer_proxy.close_connections(connections)
    assert_term_lasts(cluster, 5)


# Not strict: a slow follower takes over only after the observed period.
@pytest.mark.xfail(reason="without a third node, a refused connection cannot be told from an exit in time")
def test_only_follower_whose_connections_are_reset_does_not_depose_a_busy_primary(cluster):
    primary = cluster.start_primary(use_proxies=True)
    client = primary.connect()
    client.write("TABLE.CREATE", "orders")
    cluster.start_follower(promotable=True, failover_timeout="2s")
    primary.wait_for_info(connected_followers=1)
    primary.peer_proxy.refuse_new_connections()
    primary.peer_proxy.close_connections(primary.peer_proxy.list_connections())
    assert_term_lasts(cluster, 3, lambda: client.write("ROW.PUT", "orders", "1001", "paid"))


def test_slow_upload_does_not_defeat_the_veto(cluster):
    cluster.uses_log_nodes = True
    primary = cluster.start_primary(use_proxies=True)
    client = primary.connect()
    client.write("TABLE.CREATE", "orders")
    connections = start_follower_with_resettable_stream(cluster, primary)
    cluster.page_store.set_faults({"fault": "stall", "methods": ["PUT"], "key_contains": "/log/"})
    client.write("ROW.PUT", "orders", "1001", "open")
    cluster.page_store.wait_for_injections(1)
    primary.peer_proxy.refuse_new_connections()
    primary.peer_proxy.close_connections(connections)
    assert_term_lasts(cluster, 5, lambda: client.write("ROW.PUT", "orders", "1001", "paid"))


def test_slow_store_does_not_depose_a_primary_on_log_nodes(cluster):
    """The segment takes 24 s to upload, and the first trial starts after about 11 s."""
    cluster.uses_log_nodes = True
    cluster.start_store("s3", bandwidth="128KiB")
    primary = cluster.start_primary()
    cluster.start_follower(promotable=True)
    client = primary.connect()
    client.write("TABLE.CREATE", "images")
    client.write("ROW.PUT", "images", "key", os.urandom(3 * MIB))
    assert_term_lasts(cluster, 16)


def test_outage_that_ends_before_the_first_trial_does_not_depose_the_primary(cluster):
    """The outage ends after the second PUT of a pack, at 6 s. Trials start at 12 s, and the third PUT at 17 s."""
    primary = cluster.start_primary()
    follower = cluster.start_follower(promotable=True, use_proxies=True)
    client = primary.connect()
    follower.wait_for_checkpoint(client.write("TABLE.CREATE", "orders"))
    cluster.page_store.set_faults({"fault": "stall", "methods": ["PUT"], "key_contains": "/packs/", "count": 2})
    follower.store_proxy.block()
    position = client.write("ROW.PUT", "orders", "1001", "open")
    cluster.page_store.wait_for_injections(2)
    follower.store_proxy.heal()
    follower.wait_for_checkpoint(position)
    assert follower.has_info(role="follower", term=1)


def test_follower_whose_logins_are_delayed_does_not_take_over(cluster):
    """The primary takes frequent logins with a wrong password for guesses, and delays each by a second."""
    secure = SecureCluster(cluster)
    cluster.add_cleanup(secure.close)
    primary = secure.start_primary()
    password_path = cluster.directory / "outdated.password"
    password_path.write_text("outdated\n")
    follower = secure.start_follower(promotable=True, password_file=password_path, failover_timeout="500ms")
    for _ in range(100):
        assert secure.get_info(follower)["term"] == secure.get_info(primary)["term"] == 1
        time.sleep(0.1)


@pytest.mark.log_nodes
@pytest.mark.page_store
def test_partition_does_not_pause_the_expiry_of_a_primary_that_clients_write_to(cluster):
    primary = cluster.start_primary(use_proxies=True)
    cluster.start_follower(promotable=True, failover_timeout="12s")
    client = primary.connect()
    commands = [["SET", f"session:{index}", "user", "PX", 250 * (index + 1)] for index in range(400)]
    assert client.call_pipelined(commands) == ["OK"] * len(commands)
    primary.peer_proxy.block()
    for _ in range(8):
        assert client.call("SET", "cart", "kettle") == "OK"
        time.sleep(3)
    assert "pausing expiry" not in primary.read_log()
    assert primary.has_info(role="primary", term=1)
