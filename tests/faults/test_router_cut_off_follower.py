"""A router avoids a follower without a stream from the primary, whose fresh reads wait for the store."""

from harness.router import start_router
from harness.waiting import wait_until


def test_router_ranks_a_cut_off_follower_as_lagging_until_it_has_a_stream(cluster):
    cluster.uses_log_nodes = True
    primary = cluster.start_primary(use_proxies=True)
    cluster.start_follower()
    primary.connect().write("TABLE.CREATE", "orders")
    router = start_router(cluster)
    router.wait_for_info(healthy_nodes=2)
    router.connect().write("ROW.PUT", "orders", 1, "open")
    old_connections = primary.peer_proxy.list_connections()
    follower = cluster.start_follower()
    follower.connect().read_latest("ROW.COUNT", "orders")
    router.wait_for_info(healthy_nodes=3)

    primary.peer_proxy.refuse_new_connections()
    primary.peer_proxy.close_connections(primary.peer_proxy.list_connections() - old_connections)
    writer, reader = primary.connect(), follower.connect()

    def is_fresh_follower_avoided():
        writer.write("ROW.PUT", "orders", 1, "paid")
        reply = reader.call("ROW.COUNT", "orders", "LATEST")
        return isinstance(reply, list) and router.get_info()["healthy_nodes"] == 2

    wait_until(lambda: all(is_fresh_follower_avoided() for _ in range(20)), "the router avoids the follower")
    primary.peer_proxy.heal()
    router.wait_for_info(healthy_nodes=3)
