"""A follower without a disk reads from the disks of its peers."""

import random
from collections.abc import Callable
from typing import Any

import pytest

from harness.client import Client
from harness.cluster import Cluster, Node
from harness.security import wait_for_log
from harness.waiting import wait_until

pytestmark = pytest.mark.sanitizer

ROW_COUNT = 4000
READ_COUNT = 1000
# Far smaller than the data, so most reads need a page.
READER_OPTIONS: dict[str, Any] = {"memory_cache": "1MiB"}


def make_value(index: int) -> bytes:
    return random.Random(index).randbytes(3 << 20 if index == ROW_COUNT else 2000)


def load_rows(client: Client) -> None:
    client.write("TABLE.CREATE", "table")
    for start in range(0, ROW_COUNT + 1, 500):
        indexes = range(start, min(start + 500, ROW_COUNT + 1))
        position = client.write("ROW.PUT", "table", *[part for index in indexes for part in (index, make_value(index))])
    wait_until(lambda: client.get_info()["checkpoint_position"] >= position, "the rows are in a checkpoint")


def get_disk_options(cluster: Cluster) -> dict[str, Any]:
    return {"cache_dir": cluster.directory / f"cache-{len(cluster.nodes)}", "disk_cache": "128MiB"}


def wait_until_filled(client: Client) -> None:
    def is_filled() -> bool:
        info = client.get_info()
        return bool(info["disk_cache_bytes"] >= info["disk_cache_live_bytes"] > 0)

    wait_until(is_filled, "the disk has the database")


def wait_for_connections(client: Client, peer_count: int) -> None:
    """Each of the two reader threads has one to each peer."""
    wait_until(lambda: client.get_info()["peer_connections"] >= 2 * peer_count, "the follower reaches its peers")


def read_rows(client: Client, on_half: Callable[[], None] = lambda: None) -> dict[str, int]:
    """Checks random rows, and returns the increase of the counters."""
    before = client.get_info()
    generator = random.Random(before["reads_total"])
    for count in range(READ_COUNT):
        if count == READ_COUNT // 2:
            on_half()
        index = generator.randrange(ROW_COUNT) if count > 0 else ROW_COUNT
        assert client.read("ROW.GET", "table", index).result == make_value(index)
    return {name: value - before[name] for name, value in client.get_info().items() if name.endswith("_total")}


def assert_read_from_peers(counters: dict[str, int]) -> None:
    assert counters["reads_peer_total"] > READ_COUNT // 2
    assert counters["reads_store_miss_total"] <= READ_COUNT // 1000
    assert counters["peer_bytes_read_total"] > 2000 * counters["reads_peer_total"]


def start_peers(cluster: Cluster, peer_count: int) -> tuple[Node, list[Node]]:
    primary = cluster.start_primary()
    load_rows(primary.connect())
    peers = [cluster.start_follower(**get_disk_options(cluster)) for _ in range(peer_count)]
    for peer in peers:
        wait_until_filled(peer.connect())
    return primary, peers


@pytest.mark.parametrize("fault", [Node.kill, Node.pause], ids=["kill", "pause"])
def test_reads_avoid_the_store_while_a_peer_fails(cluster, fault):
    _, peers = start_peers(cluster, 2)
    client = cluster.start_follower(**READER_OPTIONS).connect()
    wait_for_connections(client, 2)
    assert_read_from_peers(read_rows(client))
    assert all(peer.get_info()["peer_requests_served_total"] > 0 for peer in peers)
    assert_read_from_peers(read_rows(client, lambda: fault(peers[0])))
    assert_read_from_peers(read_rows(client))
    fault(peers[1])
    assert read_rows(client)["reads_store_miss_total"] > READ_COUNT // 2


def test_peer_that_restarts_without_a_primary_is_used_again(cluster):
    primary, [peer] = start_peers(cluster, 1)
    client = cluster.start_follower(**READER_OPTIONS).connect()
    wait_for_connections(client, 1)
    primary.kill()
    peer.kill()
    wait_until(lambda: client.get_info()["peer_connections"] == 0, "the follower loses its peer")
    peer.restart()
    wait_until(lambda: read_rows(client)["reads_store_miss_total"] == 0, "the follower reads from its peer again")


def test_peers_use_tls_and_need_the_replicate_right(secure):
    primary = secure.start_primary()
    load_rows(secure.connect(primary.port, "admin"))
    peer = secure.start_follower(**get_disk_options(secure.cluster))
    wait_until_filled(secure.connect(peer.port, "admin"))
    for option in ("READS", "BACKGROUND"):
        secure.connect(peer.port).expect_error("NOAUTH", "REPLICATE", option)
        secure.connect(peer.port, "shop1").expect_error("NOPERM", "REPLICATE", option)
    secure.connect(peer.port, "node").expect_error("ERR", "REPLICATE", "OTHER")

    secure.set_rights("shop2", "replicate")
    wait_until(lambda: secure.connect(peer.port, "shop2").call("REPLICATE") == "OK", "the peer reloads its users")
    follower = secure.start_follower(**READER_OPTIONS, **secure.get_client_options("shop2"))
    client = secure.connect(follower.port, "admin")
    wait_for_connections(client, 1)
    assert_read_from_peers(read_rows(client))

    secure.set_rights("shop2", "monitor")
    wait_until(lambda: secure.connect(peer.port, "shop2").call("REPLICATE") != "OK", "the peer reloads its users")
    assert read_rows(client)["peer_bytes_read_total"] == 0
    wait_for_log(follower, "not reading from the peer")
