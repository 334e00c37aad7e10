"""LOG.READ and LOG.WAIT have the positions, waits and limits of other reads, on a node and through a router."""

import socket
import time

import pytest

from harness.client import WAIT, Client, get_error_code
from harness.router import spawn_router, start_router
from harness.waiting import wait_until

MIB = 1 << 20
HOUR_MS = 3_600_000


@pytest.fixture(params=["node", "router"])
def start_server(request, cluster):
    """Returns the server to which clients connect, and the last position."""

    def start(**options):
        primary = cluster.start_primary(create_history="1h", **(options if request.param == "node" else {}))
        with Client(primary.port) as client:
            position = client.write("TABLE.CREATE", "orders")
        return (primary if request.param == "node" else start_router(cluster, **options)), position

    return start


def make_unanswered_command(name, position, wait_ms):
    return [name, position if name == "LOG.READ" else position + 1000, "WAIT", wait_ms]


def test_routed_feed_is_not_caught_up_without_a_delivered_write(cluster):
    primary = cluster.start_primary(use_proxies=True, create_history="1h")
    follower = cluster.start_follower()
    router = spawn_router(cluster, [primary.address, follower.address])
    router.wait_for_info(has_primary=1, healthy_nodes=2)
    writer, other_client = router.connect(), router.connect()
    cursor = writer.write("TABLE.CREATE", "shop:orders")
    primary.peer_proxy.set_round_trip_time(0.1)  # Only the follower uses it.
    for index, consumer in enumerate([writer, other_client] * 3):
        follower.connect().read("TABLE.LIST", "AFTER", cursor, *WAIT)
        position = writer.write("ROW.PUT", "shop:orders", index, "paid")
        reply = consumer.call("LOG.READ", cursor, "PREFIX", "shop:", "WAIT", 0)
        assert get_error_code(reply) == "BEHIND" or reply[0] == position, reply
        cursor = position


def test_routed_read_is_not_below_the_reply_to_log_wait(cluster):
    writer = cluster.start_primary(use_proxies=True).connect()
    for _ in range(2):
        cluster.start_follower(use_proxies=True)
    tables = [f"shop{index}:orders" for index in range(8)]
    writer.write("TABLE.CREATE", *tables)
    client = start_router(cluster).connect()
    client.read("TABLE.LIST", *WAIT)
    for table in tables * 25:
        position = writer.write("ROW.PUT", table, "key", "value")
        stored_position = client.write("LOG.WAIT", position, *WAIT)
        assert client.read("ROW.GET", table, "key", *WAIT).position >= stored_position


@pytest.mark.parametrize("name", ["LOG.READ", "LOG.WAIT"])
def test_half_close_shortens_the_wait(start_server, name):
    server, position = start_server()
    client = Client(server.port, timeout_s=30)
    client.send(*make_unanswered_command(name, position, HOUR_MS))
    client.socket.shutdown(socket.SHUT_WR)
    reply = client.receive()
    assert reply == [position, []] if name == "LOG.READ" else get_error_code(reply) == "BEHIND"


@pytest.mark.parametrize("name", ["LOG.READ", "LOG.WAIT"])
def test_closed_clients_release_their_slots(start_server, name):
    server, position = start_server(max_clients=10)
    monitor = server.connect()
    clients = [server.connect() for _ in range(5)]
    for client in clients:
        assert client.call("PING") == "PONG"
        client.send(*make_unanswered_command(name, position, HOUR_MS))
        client.close()
    wait_until(lambda: monitor.get_info()["connected_clients"] == 1, "the sessions end", timeout_s=30)


def test_pipelined_log_waits_are_refused_after_one_wait(start_server):
    """One WAIT for each would take 100 s."""
    server, position = start_server()
    start_time = time.monotonic()
    replies = server.connect().call_pipelined([make_unanswered_command("LOG.WAIT", position, 500)] * 200)
    assert {get_error_code(reply) for reply in replies} == {"BEHIND"}
    assert 0.5 <= time.monotonic() - start_time < 50


def test_waiting_consumers_do_not_all_pass_the_limit_of_read_bytes(cluster):
    tenants_path = cluster.directory / "tenants"
    tenants_path.write_text("shop read-bytes=10KiB\n")
    primary = cluster.start_primary(create_history="1h", tenants_file=tenants_path)
    writer = primary.connect()
    cursor = writer.write("TABLE.CREATE", "shop:orders")
    consumers = [primary.connect() for _ in range(20)]
    for consumer in consumers:
        consumer.send("LOG.READ", cursor, "PREFIX", "shop:", *WAIT)
    # This takes longer than the arrival of the other requests.
    assert writer.call("LOG.READ", cursor, "PREFIX", "shop:", "WAIT", 300) == [cursor, []]
    writer.write("ROW.PUT", "shop:orders", "key", bytes(MIB))
    codes = [get_error_code(consumer.receive()) for consumer in consumers]
    assert (codes.count(None), codes.count("UNAVAILABLE")) == (1, 19)
