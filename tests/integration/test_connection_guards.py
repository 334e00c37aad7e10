"""Clients, with or without a login, do not keep probes or other users out."""

import http.client
import select
import socket
from contextlib import ExitStack, closing, suppress

import pytest

from harness.client import Client, encode_command, get_error_code
from harness.ports import LOOPBACK, format_address
from harness.router import spawn_router
from harness.security import format_user_line, get_password
from harness.waiting import wait_until


def test_idle_http_connections_do_not_block_probes(cluster):
    port = cluster.reserve_ports()
    cluster.start_primary(metrics_listen=format_address(port))
    with ExitStack() as resources:
        for _ in range(300):
            resources.enter_context(socket.create_connection((LOOPBACK, port)))
        probe = resources.enter_context(closing(http.client.HTTPConnection(LOOPBACK, port, timeout=30)))
        probe.request("GET", "/healthz")
        assert probe.getresponse().status == 200


def test_topology_does_not_wait_for_queued_client_lists(cluster):
    primary = cluster.start_primary(threads=1)
    *listing_clients, prober = clients = [primary.connect() for _ in range(600)]
    for client in clients:
        assert client.call("PING") == "PONG"

    def count_overtaken_lists(name):
        primary.pause()
        for client in listing_clients:
            client.send("CLIENT", "LIST")
        prober.socket.sendall(encode_command(["TOPOLOGY"]) + encode_command(["CLIENT", "SETNAME", name]))
        primary.resume()
        # The name shows which lists were produced after the reply to the later request.
        return sum(name in client.receive() for client in listing_clients)

    # In one round, all lists may be finished while the reader thread is preempted.
    assert any(count_overtaken_lists(b"round-%d" % index) > 20 for index in range(8))


def log_in(port, user):
    with Client(port) as client:
        return client.call("AUTH", user, get_password(user)) == "OK"


def test_node_at_max_clients_admits_routers_and_tools(cluster):
    """The router has more connections than the node accepts above its limit at a time."""
    primary = cluster.start_primary(max_clients=10)
    primary.connect().write("TABLE.CREATE", "orders")
    wait_until(lambda: primary.connect().call("PING") != "PONG", "clients hold all connections")
    router = spawn_router(cluster, [primary.address], threads=24)
    router.wait_for_info(has_primary=1)
    wait_until(lambda: router.get_info()["upstreams_opened_total"] >= 48, "each thread has its two links")
    wait_until(lambda: not get_error_code(router.connect().call("ROW.PUT", "orders", 1, "paid")), "a write commits")
    wait_until(lambda: isinstance(primary.connect().call("CLIENT", "LIST"), bytes), "an operator lists the clients")
    assert "max number of clients" in primary.connect().call("PING").text


def test_only_users_with_an_operator_right_exceed_max_clients(secure):
    secure.cluster.start_store()
    node = secure.cluster.spawn_node("primary", max_clients=10, users_file=secure.users_path)

    def call_commands(user, *commands):
        return node.connect().call_pipelined([["AUTH", user, get_password(user)], *commands])[-1]

    def is_rejected(user, *commands):
        return "max number of clients" in str(call_commands(user, *commands))

    wait_until(lambda: is_rejected("shop1"), "clients hold all connections")
    wait_until(lambda: not get_error_code(call_commands("admin", ["INFO"], ["IDENTIFY"])), "a tool is admitted")
    wait_until(lambda: is_rejected("admin", ["INFO"], ["PING"]), "an operator's client is rejected")
    assert "max number of clients" in node.connect().call("TOPOLOGY").text


@pytest.mark.parametrize("uses_tls", [False, True])
def test_anonymous_connections_give_way_at_max_clients(secure, uses_tls):
    secure.cluster.start_store()
    options = secure.get_node_options() if uses_tls else {"users_file": secure.users_path}
    node = secure.cluster.spawn_node("primary", max_clients=20, auth_timeout="1h", **options)

    def connect_user():
        client = secure.connect(node.port) if uses_tls else node.connect()
        return client if client.call("AUTH", "shop1", get_password("shop1")) == "OK" else None

    first_client = wait_until(connect_user, "the node listens")
    for _ in range(30):
        node.connect()
    wait_until(connect_user, "a user logs in", timeout_s=30)
    assert first_client.call("ECHO", "open") == b"open"


@pytest.mark.parametrize("target", ["node", "router"])
def test_connections_of_a_deleted_user_are_evicted_at_max_clients(secure, target):
    secure.cluster.start_store()
    login_options = {name: value for name, value in secure.get_client_options("node").items() if name != "tls_ca"}
    options = {"max_clients": 20, "auth_timeout": "1h", **login_options}
    node_options = options if target == "node" else login_options
    server = secure.cluster.spawn_node("primary", users_file=secure.users_path, **node_options)
    if target == "router":
        server = spawn_router(secure.cluster, [server.address], **options)

    def connect_user(user):
        with suppress(OSError):
            client = server.connect()
            if client.call("AUTH", user, get_password(user)) == "OK":
                return client
            client.close()
        return None

    valid_client = wait_until(lambda: connect_user("shop2"), "shop2 logs in")
    for _ in range(25):
        connect_user("shop1")
    assert connect_user("shop2") is None
    del secure.user_lines["shop1"]
    secure.set_rights("shop2", "read=shop2:*")  # A change of rights keeps the login.
    for _ in range(10):
        wait_until(lambda: connect_user("shop2"), "shop2 logs in again", timeout_s=15)
    assert valid_client.call("ECHO", "open") == b"open"


# Not strict: the queue of passwords can have a free slot when the login arrives.
@pytest.mark.parametrize(
    ("flood_host", "name_count"),
    [
        ("127.0.0.1", 1),
        ("127.0.0.2", 200),
        pytest.param(
            "127.0.0.1", 200, marks=pytest.mark.xfail(reason="all names of one host take turns", strict=False)
        ),
    ],
)
def test_wrong_passwords_do_not_block_a_first_login(secure, flood_host, name_count):
    secure.user_lines["shop1"] = format_user_line("shop1", "write=shop1:*", log2_cost=15)
    secure.write_users_file()
    secure.cluster.start_store()
    node = secure.cluster.spawn_node("primary", users_file=secure.users_path, threads=1)
    wait_until(lambda: log_in(node.port, "admin"), "the node listens")
    client = node.connect()
    with ExitStack() as resources:
        connections = [
            resources.enter_context(socket.create_connection((LOOPBACK, node.port), 30, (flood_host, 0)))
            for _ in range(199)
        ]
        for index, connection in enumerate(connections):
            connection.sendall(encode_command(["AUTH", f"shop{2 + index % name_count}", f"wrong-{index}"]))
        while connections:  # Until the queue is full.
            connection = select.select(connections, [], [], 30)[0][0]
            connections.remove(connection)
            if connection.recv(100).startswith(b"-UNAVAILABLE"):
                break
        assert client.call("AUTH", "shop1", get_password("shop1")) == "OK"
