"""With log nodes, only the stream has the end of the log. A follower has to get there from the store."""

import os

import pytest

from harness.client import WAIT
from harness.cluster import format_options
from harness.security import SecureCluster
from harness.waiting import wait_until

pytestmark = pytest.mark.page_store

MIB = 1 << 20


def test_follower_continues_with_the_stream_once_the_store_has_filled_a_gap(cluster):
    """The store stays more than the primary's buffer of 32 MiB behind, as a slow one does under heavy writes."""
    cluster.uses_log_nodes = True
    options = {"memory_cache": "2GiB"}
    primary = cluster.start_primary(**options)
    client = primary.connect()
    client.write("TABLE.CREATE", "images")
    value = os.urandom(MIB)

    def write_more_than_the_buffer():
        return [client.write("ROW.PUT", "images", index, value) for index in range(40)][-1]

    follower = cluster.start_follower(**options)
    primary.wait_for_info(connected_followers=1)
    follower.pause()
    primary.wait_for_info(connected_followers=0)
    write_more_than_the_buffer()
    primary.wait_for_info(log_unstored_bytes=0)

    log_read_fault = {"fault": "stall", "methods": ["GET"], "key_contains": "/log/"}
    log_write_fault = {"fault": "status_503", "methods": ["PUT"], "key_contains": "/log/"}
    cluster.page_store.set_faults(log_read_fault, log_write_fault)
    follower.resume()
    primary.wait_for_info(connected_followers=1)
    position = write_more_than_the_buffer()
    cluster.page_store.set_faults(log_write_fault)
    assert follower.connect().read("ROW.GET", "images", 0, "LATEST", *WAIT).position >= position


def test_follower_that_cannot_verify_the_primary_serves_the_stored_log(cluster):
    cluster.uses_log_nodes = True
    primary = cluster.start_primary()
    client = primary.connect()
    client.write("TABLE.CREATE", "orders")
    primary.wait_for_checkpoint(client.write("ROW.PUT", "orders", "1001", "paid"))
    cluster.page_store.set_faults({"fault": "status_507", "methods": ["PUT"]})
    assert cluster.start_follower().connect().read_latest("ROW.GET", "orders", "1001") == b"paid"


def test_follower_subscribes_to_a_primary_at_max_clients(cluster):
    cluster.uses_log_nodes = True
    primary = cluster.start_primary(max_clients=10)
    monitor = primary.connect()
    monitor.write("TABLE.CREATE", "orders")

    def is_client_rejected():
        return primary.connect().call("PING") != "PONG" and monitor.get_info()["connected_clients"] == 10

    wait_until(is_client_rejected, "clients hold all connections")
    assert cluster.start_follower().connect().read_latest("TABLE.LIST") == [b"orders"]
    assert "max number of clients" in primary.connect().call("PING").text


def test_tls_is_enabled_one_process_at_a_time_if_the_log_nodes_come_first(cluster):
    cluster.uses_log_nodes = True
    secure = SecureCluster(cluster)
    cluster.add_cleanup(secure.close)
    certificate = secure.certificate
    options = {"tls_cert": certificate.path, "tls_key": certificate.key_path}
    primary = cluster.start_primary()
    writer = primary.connect()
    writer.write("TABLE.CREATE", "orders")
    for index, node in enumerate(cluster.log_nodes):
        node.arguments += format_options(options)
        node.restart()
        writer.write("ROW.PUT", "orders", index, "open")

    follower = cluster.spawn_node("follower", **options, tls_ca=secure.authority.path, promotable=True)
    client = wait_until(lambda: secure.connect(follower.port), "the follower listens")
    wait_until(lambda: client.get_info()["state"] == "serving", "the follower serves")
    writer.write("ROW.PUT", "orders", "later", "open")
    assert client.read_latest("ROW.COUNT", "orders") == 4
    assert client.call("PROMOTE") == "OK"
    wait_until(lambda: "writes commit on the log nodes" in follower.read_log(), "the log nodes are used again")
    client.write("ROW.PUT", "orders", "with TLS", "open")


# Not strict: a primary whose log nodes are slow moves its commits to the store.
@pytest.mark.xfail(reason="with --tls-cert, a follower reaches neither a primary nor log nodes without TLS")
def test_first_follower_with_tls_serves_the_stored_log(cluster):
    cluster.uses_log_nodes = True
    secure = SecureCluster(cluster)
    cluster.add_cleanup(secure.close)
    position = cluster.start_primary().connect().write_to_store("TABLE.CREATE", "orders")
    certificate = secure.certificate
    options = {"tls_cert": certificate.path, "tls_key": certificate.key_path, "tls_ca": secure.authority.path}
    follower = cluster.spawn_node("follower", **options)
    reader = wait_until(lambda: secure.connect(follower.port), "the follower listens")
    reader.read("TABLE.LIST", "AFTER", position, "WAIT", 5000)


@pytest.mark.log_nodes
@pytest.mark.page_store
def test_write_that_is_rejected_at_max_clients_changes_nothing(cluster):
    primary = cluster.start_primary(max_clients=10)
    monitor = primary.connect()
    monitor.write("TABLE.CREATE", "jobs")

    def is_client_rejected():
        return primary.connect().call("PING") != "PONG" and monitor.get_info()["connected_clients"] == 10

    wait_until(is_client_rejected, "clients hold all connections")
    primary.connect().expect_error("ERR", "ROW.PUT", "jobs", "1", "REPLICATE")
    assert monitor.read_latest("ROW.GET", "jobs", "1") is None


def test_follower_that_is_cut_off_from_the_primary_serves_every_acknowledged_write(cluster):
    """It reaches the store and the log nodes."""
    cluster.uses_log_nodes = True
    primary = cluster.start_primary(use_proxies=True, checkpoint_interval="1h")
    follower = cluster.start_follower()
    client = primary.connect()
    client.write("TABLE.CREATE", "orders")
    primary.peer_proxy.block()
    for index in range(0, 10, 2):
        client.write("ROW.PUT", "orders", index, "open")
        client.write("ROW.PUT", "orders", index + 1, "open")
        assert follower.connect().read_latest("ROW.COUNT", "orders") == index + 2
