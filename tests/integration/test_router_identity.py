"""Which database and which checkpoint the replies of a router name."""

from contextlib import closing

import pytest
from test_identity import format_url

from harness.client import WAIT
from harness.cluster import Cluster
from harness.proxy import Proxy
from harness.router import spawn_router, start_router
from harness.security import wait_for_log
from harness.store import format_store_url
from harness.transfer import read_objects
from harness.waiting import wait_until


def test_all_threads_use_the_database_of_most_seeds(cluster):
    seeds = [cluster.start_primary(), cluster.start_follower()]
    seeds.insert(0, cluster.start_primary(store=format_url(cluster, "other")))
    expected_id = seeds[1].get_info()["database_id"]
    for _ in range(5):
        router = spawn_router(cluster, [seed.address for seed in seeds], threads=4)
        router.wait_for_info(ready=1)
        for client in [router.connect() for _ in range(8)]:
            assert wait_until(lambda c=client: c.get_info()["database_id"], "the thread has a database") == expected_id
        router.kill()


def test_refuses_a_duplicate_that_replaces_its_only_seed(cluster, tmp_path):
    """With the same bucket and prefix, the duplicate has the database id of the original."""
    cluster.uses_log_nodes = False
    original = cluster.start_primary()
    router = start_router(cluster)
    client = router.connect()
    original.wait_for_checkpoint(client.write("TABLE.CREATE", "orders"))
    (tmp_path / "other").mkdir()
    with closing(Cluster(cluster.binary, tmp_path / "other")) as other:
        store = other.start_store()
        for key, body in read_objects(cluster).items():
            store.put_object(key, body)
        client.write("ROW.PUT", "orders", "1001", "paid")
        original.kill()
        duplicate = other.spawn_node("primary", listen=original.address)
        duplicate.port = original.port
        duplicate.wait_until_primary()
        router.connect().expect_error("UNAVAILABLE", "ROW.GET", "orders", "1001", "WAIT", 2000)
        wait_for_log(router, "no verified node has had its --store")
    original.restart()
    assert router.connect().read("ROW.GET", "orders", "1001", *WAIT).result == b"paid"


@pytest.mark.xfail(
    reason="a duplicate under the same store URL reports what a restarted node would",
    strict=True,
    raises=AssertionError,
)
def test_refuses_a_duplicate_under_the_url_of_the_original(cluster, tmp_path):
    cluster.uses_log_nodes = False
    cluster.start_store()
    proxy = cluster.start_proxy(cluster.store_port)
    primary = cluster.start_primary(store=format_store_url(proxy.port))
    router = start_router(cluster)
    client = router.connect()
    primary.wait_for_checkpoint(client.write("TABLE.CREATE", "orders"))
    (tmp_path / "other").mkdir()
    with closing(Cluster(cluster.binary, tmp_path / "other")) as other:
        store = other.start_store()
        for key, body in read_objects(cluster).items():
            store.put_object(key, body)
        client.write("ROW.PUT", "orders", "1001", "paid")
        primary.kill()
        proxy.close()
        with closing(Proxy(proxy.port, other.store_port)):
            primary.restart()
            primary.wait_until_primary()
            router.connect().expect_error("UNAVAILABLE", "ROW.GET", "orders", "1001", "WAIT", 2000)


def test_reply_names_a_checkpoint_that_the_serving_node_has_adopted(cluster):
    primary, follower = cluster.start_primary(), cluster.start_follower(use_proxies=True)
    router = start_router(cluster)
    client = router.connect()
    wait_until(lambda: follower.get_info()["primary_id"], "the follower has verified the primary")
    follower.store_proxy.block()
    follower.peer_proxy.block()
    position = primary.connect().write("TABLE.CREATE", "table")
    primary.wait_for_checkpoint(position)
    read = ["ROW.GET", "table", "key", "AFTER", position]
    adopted_id = follower.connect().read(*read, *WAIT).checkpoint_id
    newest_id = client.read(*read, *WAIT).checkpoint_id
    assert adopted_id < newest_id
    primary.kill()
    follower.peer_proxy.heal()
    assert router.connect().read(*read, *WAIT).checkpoint_id == adopted_id
    assert client.read(*read, *WAIT).checkpoint_id == adopted_id


def test_uses_a_restarted_primary_while_the_only_follower_has_lost_the_store(cluster):
    primary, follower = cluster.start_primary(), cluster.start_follower(use_proxies=True)
    router = start_router(cluster)
    follower.store_proxy.block()
    primary.restart()
    primary.wait_until_primary()
    wait_until(lambda: router.has_info(term=2, has_primary=1), "the router uses the restarted primary", 8)


def test_uses_a_restarted_primary_that_the_only_follower_cannot_reach(cluster):
    primary, follower = cluster.start_primary(use_proxies=True), cluster.start_follower()
    router = spawn_router(cluster, [primary.address, follower.address])
    router.wait_for_info(has_primary=1, healthy_nodes=2)
    primary.peer_proxy.block()  # Only the follower depends on the advertised address.
    primary.restart()
    primary.wait_until_primary()
    router.wait_for_info(term=2, has_primary=1, healthy_nodes=2)
    router.connect().write("TABLE.CREATE", "table")


def test_follows_a_restart_of_all_nodes_after_its_seeds_are_retired(cluster):
    primary, seed = cluster.start_primary(), cluster.start_follower()
    router = spawn_router(cluster, [seed.address])
    router.wait_for_info(healthy_nodes=2, has_primary=1)
    seed.kill()
    primary.restart()
    primary.wait_until_primary()
    wait_until(lambda: router.get_info()["term"] > 1, "the router uses the restarted primary", 5)
    router.connect().write("TABLE.CREATE", "table")
