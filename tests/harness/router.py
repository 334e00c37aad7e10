from collections.abc import Sequence

from harness.cluster import Cluster, Node, format_options
from harness.ports import format_address


def spawn_router(cluster: Cluster, seed_addresses: Sequence[str], **options: object) -> Node:
    """Starts `fstore router` without waiting for it. It is not one of `cluster.nodes`."""
    port = cluster.reserve_ports()
    defaults = {"nodes": ",".join(seed_addresses), "listen": format_address(port), "threads": 1}
    arguments = [cluster.binary, "router", *format_options(defaults | options)]
    return cluster.own_process(Node(port, arguments, cluster.directory / f"router-{port}.log", cluster._resources))


def get_advertised_address(node: Node) -> str:
    return format_address(node.peer_proxy.port) if hasattr(node, "peer_proxy") else node.address


def start_router(cluster: Cluster, **options: object) -> Node:
    """Starts a router whose seeds are the running nodes, and waits until it uses them all."""
    nodes = [node for node in cluster.nodes if node.is_running()]
    router = spawn_router(cluster, [get_advertised_address(node) for node in nodes], **options)
    router.wait_for_info(has_primary=1, healthy_nodes=len(nodes))
    return router
