"""A routed read reflects the replies that the router has delivered on other connections."""

import pytest

from harness.router import spawn_router, start_router
from harness.waiting import wait_until


def test_pool_reads_its_writes_while_the_follower_is_behind(cluster):
    primary = cluster.start_primary(use_proxies=True)
    primary.connect().write("TABLE.CREATE", "a:orders", "b:orders", "c:orders")
    follower = cluster.start_follower(use_proxies=True)
    router = spawn_router(cluster, [primary.address, follower.address], threads=2)
    router.wait_for_info(has_primary=1, healthy_nodes=2)
    writer, *readers = (router.connect() for _ in range(7))
    for reader in readers:
        reader.read("ROW.GET", "a:orders", "key", "WAIT", 30_000)
    primary.peer_proxy.block()
    follower.store_proxy.block()
    position, _ = writer.call_transaction(
        ["ROW.PUT", "a:orders", "key", "new"], ["TABLE.RENAME", "b:orders", "d:orders"]
    )
    reads = [
        (["ROW.GET", "a:orders", "key"], b"new"),
        (["ROW.GET", "a:orders", "key", "AFTER", 0], b"new"),
        (["ROW.MGET", 2, "c:orders", "key", "a:orders", "key"], [None, b"new"]),
        (["ROW.COUNT", "d:orders"], 0),
        (["TABLE.LIST", "PREFIX", "b:"], []),
        (["SNAPSHOT.BEGIN"], "OK"),
    ]
    for reader, (command, _) in zip(readers, reads, strict=True):
        reader.send(*command)
    for reader, (command, expected) in zip(readers, reads, strict=True):
        actual_position, _, result = reader.receive()
        assert (actual_position >= position, result) == (True, expected), command


@pytest.mark.parametrize("is_rolled_back", [False, True])
def test_router_serves_after_all_nodes_were_replaced(cluster, is_rolled_back):
    primary = cluster.start_primary()
    router = start_router(cluster)
    client = router.connect()
    primary.wait_for_checkpoint(client.write("TABLE.CREATE", "a:orders"))
    objects = {key: cluster.store.find_object(key) for key in cluster.store.list_objects()}
    for _ in range(10):
        client.write("ROW.PUT", "a:orders", "key", "new")
    primary.kill()
    if is_rolled_back:
        for key in cluster.store.list_objects():
            cluster.store.delete_object(key)
        for key, body in objects.items():
            if body is not None:
                cluster.store.put_object(key, body)
    primary.restart()
    primary.wait_until_primary()
    client = router.connect()
    reply = wait_until(lambda: client.read("ROW.GET", "a:orders", "key"), "the router serves a read")
    assert reply.result == (None if is_rolled_back else b"new")
