"""The replies with which Redis clients and load balancers find the primary."""

import re
import signal
import time
from contextlib import closing

import pytest
import redis

from harness.client import Client
from harness.ports import LOOPBACK
from harness.router import start_router
from harness.security import SecureCluster, get_password
from harness.waiting import wait_until

HOST = LOOPBACK.encode()
GET_ADDRESS = ("SENTINEL", "get-master-addr-by-name", "fstore")


def list_roles(client, *sections):
    return re.findall(r"^role:(\w+)", client.call("INFO", *sections).decode(), re.MULTILINE)


def receive_push(client, protocol):
    assert client.stream.read(1) == (b">" if protocol == 3 else b"*")
    return [client.receive() for _ in range(int(client.stream.readline()))]


@pytest.fixture
def nodes(cluster):
    options = {"failover_timeout": "60s"}
    primary, follower = cluster.start_primary(**options), cluster.start_follower(promotable=True, **options)
    primary.wait_for_info(connected_followers=1)
    follower.wait_for_info(ready=1, primary_address=primary.address)
    return primary, follower


def test_info_has_one_role_in_the_vocabulary_of_its_section(cluster, nodes):
    primary, follower = nodes
    expected_roles = {primary: ("primary", "master"), follower: ("follower", "slave")}
    for server, (role, redis_role) in (expected_roles | {start_router(cluster): ("router", "master")}).items():
        client = server.connect()
        for sections in [(), ("server",), ("all",), ("replication", "server")]:
            assert list_roles(client, *sections) == [role]
        assert list_roles(client, "replication") == [redis_role]
        assert server.has_info(redis_version="6.0.0", redis_mode="standalone", loading=0, cluster_enabled=0)
    assert primary.has_info(connected_slaves=1, slave0=f"ip={LOOPBACK},port={follower.port},state=online")
    assert follower.has_info(master_host=LOOPBACK, master_port=primary.port, master_link_status="up")
    info = follower.get_info()
    assert (info["used_memory"], info["maxmemory"]) == (info["heap_allocated_bytes"], 64 << 20)


def test_recovering_node_is_loading_and_names_no_node(cluster):
    cluster.start_store()
    follower = cluster.spawn_node("follower")
    follower.wait_for_info(loading=1, master_link_status="down")
    client = follower.connect()
    assert client.call(*GET_ADDRESS) is None
    assert client.call("SENTINEL", "REPLICAS", "fstore") == []


@pytest.mark.sanitizer
def test_queries_name_only_a_verified_primary(nodes):
    primary, follower = nodes
    for node in nodes:
        client = node.connect()
        assert client.call(*GET_ADDRESS) == [HOST, b"%d" % primary.port]
        client.call("HELLO", 3)
        master = client.call("SENTINEL", "MASTER", "fstore")
        assert master.items() >= {b"name": b"fstore", b"port": b"%d" % primary.port, b"flags": b"master"}.items()
        assert client.call("SENTINEL", "MASTERS") == [master]
        [replica] = client.call("SENTINEL", "SLAVES", "fstore")
        assert replica.items() >= {b"ip": HOST, b"port": b"%d" % follower.port, b"flags": b"slave"}.items()
        assert client.call("SENTINEL", "SENTINELS", "fstore") == []

    assert "expected 'fstore'" in client.expect_error("ERR", "SENTINEL", "MASTER", "mymaster").text
    client.expect_error("ERR", "SENTINEL", "MASTER")
    client.expect_error("ERR", "SENTINEL", "FAILOVER", "fstore")


def test_follower_without_a_primary_names_none(cluster):
    primary, follower = cluster.start_primary(), cluster.start_follower()
    follower.wait_for_info(master_link_status="up")
    primary.kill()
    follower.wait_for_info(master_link_status="down")
    client = follower.connect()
    assert client.call(*GET_ADDRESS) is None
    assert client.call("SENTINEL", "MASTERS") == []
    client.expect_error("UNAVAILABLE", "SENTINEL", "MASTER", "fstore")


@pytest.mark.sanitizer
@pytest.mark.parametrize("protocol", [2, 3])
def test_subscribers_learn_of_a_new_primary(nodes, protocol):
    primary, follower = nodes
    subscribers = [node.connect() for node in nodes]
    for subscriber in subscribers:
        subscriber.call("HELLO", protocol)
        subscriber.send("SUBSCRIBE", "+switch-master", "+sdown")
        subscriber.send("PSUBSCRIBE", "[-+]sl*")
        assert [receive_push(subscriber, protocol) for _ in range(3)] == [
            [b"subscribe", b"+switch-master", 1],
            [b"subscribe", b"+sdown", 2],
            [b"psubscribe", b"[-+]sl*", 3],
        ]
        assert subscriber.call("PING") == ("PONG" if protocol == 3 else [b"pong", b""])
        subscriber.expect_error("ERR", "TABLE.CREATE", "table")
        subscriber.expect_error("ERR", "SUBSCRIBE", *range(30))
        subscriber.expect_error("ERR", "SUBSCRIBE", "x" * 65)
    with Client(follower.port) as closed_subscriber:
        closed_subscriber.call("PSUBSCRIBE", "*")

    assert follower.connect().call("PROMOTE") == "OK"
    old, new = (f"{LOOPBACK} {node.port}" for node in nodes)
    for subscriber in subscribers:
        assert receive_push(subscriber, protocol) == [b"message", b"+switch-master", f"fstore {old} {new}".encode()]
        payload = f"slave {primary.address} {old} @ fstore {new}".encode()
        assert receive_push(subscriber, protocol) == [b"pmessage", b"[-+]sl*", b"+slave", payload]
        subscriber.send("UNSUBSCRIBE")
        subscriber.send("PUNSUBSCRIBE", "[-+]sl*")
        assert [receive_push(subscriber, protocol)[2] for _ in range(3)] == [2, 1, 0]
        assert subscriber.read_latest("TABLE.LIST") == []


def test_sentinel_uses_tls_and_sends_no_event_to_a_deleted_user(cluster):
    with closing(SecureCluster(cluster)) as secure:
        primary, follower = secure.start_primary(), secure.start_follower(promotable=True, failover_timeout="60s")
        options = {"username": "shop1", "password": get_password("shop1"), "ssl_ca_certs": str(secure.authority.path)}
        options["ssl"] = True
        sentinel = redis.Sentinel([(LOOPBACK, node.port) for node in cluster.nodes], sentinel_kwargs=options, **options)
        assert sentinel.master_for("fstore").execute_command("TABLE.CREATE", "shop1:orders") > 0

        kept, deleted, probe = (secure.connect(primary.port, user) for user in ["shop1", "shop2", "shop2"])
        for subscriber in [kept, deleted]:
            assert subscriber.call("SUBSCRIBE", "+switch-master")[2] == 1
        del secure.user_lines["shop2"]
        secure.write_users_file()
        primary.send_signal(signal.SIGHUP)
        wait_until(lambda: probe.call("PING") != "PONG", "the user is deleted")

        assert secure.connect(follower.port, "admin").call("PROMOTE") == "OK"
        assert kept.receive()[:2] == [b"message", b"+switch-master"]
        assert deleted.stream.read(1) == b""
        assert sentinel.discover_master("fstore") == (LOOPBACK, follower.port)


def test_router_is_no_sentinel(cluster):
    cluster.start_primary()
    client = start_router(cluster).connect()
    assert "this is a router" in client.expect_error("ERR", *GET_ADDRESS).text
    client.expect_error("ERR", "SUBSCRIBE", "+switch-master")


def test_cache_only_node_is_no_replica(cluster, nodes):
    primary, follower = nodes
    cluster.spawn_node("follower", cache_only=True, cache_dir=cluster.directory / "cache", disk_cache="64MiB")
    primary.wait_for_info(connected_followers=2)
    assert redis.Sentinel([(LOOPBACK, primary.port)]).discover_slaves("fstore") == [(LOOPBACK, follower.port)]


def test_no_node_names_a_primary_during_a_long_store_outage(cluster, nodes):
    primary, follower = nodes
    cluster.store.pause()
    for node in nodes:
        wait_until(lambda node=node: node.get_info()["staleness_ms"] > 8000, "the node is stale")
        client = node.connect()
        assert client.call(*GET_ADDRESS) is None
        assert client.call("ROLE")[:3] == [b"slave", b"", 0]
        assert not node.get_info()["primary_address"]
        assert "primary=unknown" in client.expect_error("READONLY", "TABLE.CREATE", "refused").text
        assert b"replica" in client.call("HELLO", 2)
    assert redis.Sentinel([(LOOPBACK, follower.port)]).discover_slaves("fstore") == [(LOOPBACK, follower.port)]
    cluster.store.resume()
    for client in (node.connect() for node in nodes):
        wait_until(lambda client=client: client.call(*GET_ADDRESS) == [HOST, b"%d" % primary.port], "it is named")


def test_primary_that_is_replaced_by_a_node_which_could_not_verify_it_does_not_name_itself(cluster):
    replaced = cluster.start_primary(use_proxies=True)
    follower = cluster.start_follower(use_proxies=True)
    replaced.wait_for_info(connected_followers=1)
    for node in (replaced, follower):
        node.store_proxy.block()
    successor = cluster.spawn_node("follower", promotable=True)
    successor.wait_until_primary()
    client = replaced.connect()
    wait_until(lambda: client.call(*GET_ADDRESS) is None, "the replaced primary names no primary", 15)
    assert replaced.has_info(connected_followers=1)
    client.expect_error("READONLY", "TABLE.CREATE", "t")
    wait_until(lambda: follower.connect().call(*GET_ADDRESS) is None, "its follower names no primary")
    for node in (replaced, follower):
        node.store_proxy.heal()
    for client in (replaced.connect(), follower.connect()):
        wait_until(
            lambda client=client: client.call(*GET_ADDRESS) == [HOST, b"%d" % successor.port], "it names the successor"
        )


def test_replaced_primary_whose_followers_have_all_lost_the_store_does_not_name_itself(cluster):
    replaced = cluster.start_primary(use_proxies=True)
    follower = cluster.start_follower(use_proxies=True)
    replaced.wait_for_info(connected_followers=1)
    replaced.peer_proxy.refuse_new_connections()
    for node in (replaced, follower):
        node.store_proxy.block()
    cluster.start_primary().connect().write("TABLE.CREATE", "t")
    wait_until(lambda: replaced.get_info()["staleness_ms"] > 8000, "the replaced primary is stale")
    assert replaced.connect().call(*GET_ADDRESS) is None


def test_subscriber_learns_of_the_successor_of_a_primary_that_the_node_never_reached(cluster):
    primary = cluster.start_primary()
    primary.pause()
    follower = cluster.start_follower(promotable=True, failover_timeout="1h")
    subscriber = follower.connect()
    subscriber.call("SUBSCRIBE", "+switch-master")
    primary.kill()
    assert follower.connect().call("PROMOTE") == "OK"
    assert subscriber.receive()[2].decode() == f"fstore {LOOPBACK} {primary.port} {LOOPBACK} {follower.port}"


@pytest.mark.page_store
def test_replaced_primary_that_never_had_a_follower_does_not_report_master(cluster):
    replaced = cluster.start_primary(use_proxies=True)
    client = replaced.connect()
    replaced.store_proxy.block()
    replaced.peer_proxy.block()
    cluster.start_primary()
    wait_until(lambda: client.call(*GET_ADDRESS) is None, "the replaced primary names no primary", 15)
    assert client.call("ROLE")[:4] == [b"slave", b"", 0, b"connect"]
    assert b"replica" in client.call("HELLO", 2)
    assert b"role:slave" in client.call("INFO", "replication")


def test_follower_without_the_store_does_not_name_a_primary_that_was_replaced_during_a_partition(cluster):
    replaced = cluster.start_primary(use_proxies=True)
    follower = cluster.start_follower(use_proxies=True)
    successor = cluster.start_follower(promotable=True)
    replaced.wait_for_info(connected_followers=2)
    for node in (replaced, follower):
        node.store_proxy.block()
    replaced.peer_proxy.refuse_new_connections()
    replaced.peer_proxy.drop_connections()
    successor.wait_until_primary()
    time.sleep(1)
    replaced.peer_proxy.heal()
    time.sleep(10)
    assert follower.connect().call(*GET_ADDRESS) is None
