"""A changed password hash ends the logins of the router's pooled connections."""

import select
import socket
from contextlib import ExitStack

import pytest

from harness.client import Client, encode_command, get_error_code
from harness.ports import LOOPBACK
from harness.router import spawn_router
from harness.security import DEFAULT_USERS, SecureCluster, format_user_line, get_password, wait_for_log
from harness.waiting import wait_until

# It exceeds the input that a node accepts without a login.
LARGE_TRANSACTION = [
    ["MULTI"],
    ["ROW.INCRBY", "shop1:t", "n", 1],
    ["ROW.PUT", "shop1:t", "key", bytes(20_000)],
    ["EXEC"],
]


def start_router(secure, primary):
    router = spawn_router(secure.cluster, [primary.address], **secure.get_node_options() | {"users_file": False})
    wait_until(lambda: secure.connect(router.port, "admin"), "the router accepts a login")
    return router


@pytest.fixture
def servers(cluster):
    secure = SecureCluster(cluster)
    primary = secure.start_primary()
    router = start_router(secure, primary)
    secure.connect(router.port, "shop1").write("TABLE.CREATE", "shop1:t")

    def set_password(password):
        secure.user_lines["shop1"] = format_user_line("shop1", DEFAULT_USERS["shop1"], password)
        secure.write_users_file()
        wait_for_log(primary, "reloaded the users")

    return lambda: secure.connect(router.port, "shop1"), set_password


def test_large_transaction_of_a_new_login_commits_once(servers):
    connect_client, set_password = servers
    set_password(get_password("shop1"))
    client = connect_client()
    assert [get_error_code(reply) for reply in client.call_pipelined(LARGE_TRANSACTION)] == [None] * 4
    assert client.read_latest("ROW.GET", "shop1:t", "n") == b"1"


def test_large_transaction_with_a_replaced_password_gets_noauth(servers):
    connect_client, set_password = servers
    client = connect_client()
    set_password("another-password")
    assert get_error_code(client.call_pipelined(LARGE_TRANSACTION)[-1]) == "NOAUTH"
    client.expect_error("NOAUTH", "PING")


def test_pipelined_large_writes_of_a_new_login_commit(cluster):
    secure = SecureCluster(cluster)
    primary = secure.start_primary()
    router = start_router(secure, primary)
    secure.connect(router.port, "shop1").write("TABLE.CREATE", "shop1:t")
    for reload_count in range(1, 21):
        secure.user_lines["shop1"] = format_user_line("shop1", DEFAULT_USERS["shop1"])
        secure.write_users_file()
        wait_for_log(primary, "reloaded the users", reload_count)
        with secure.connect(router.port, "shop1") as client:
            replies = client.call_pipelined([["ROW.PUT", "shop1:t", key, bytes(20_000)] for key in range(5)])
        assert [get_error_code(reply) for reply in replies] == [None] * 5


def test_snapshot_with_a_replaced_password_gets_noauth(servers):
    connect_client, set_password = servers
    client = connect_client()
    client.read("SNAPSHOT.BEGIN")
    set_password("another-password")
    client.expect_error("NOAUTH", "ROW.GET", "shop1:t", "key")


def test_read_of_a_missing_snapshot_with_a_replaced_password_gets_noauth(servers):
    connect_client, set_password = servers
    clients = [connect_client() for _ in range(3)]
    positions = [1, clients[1].read("SNAPSHOT.BEGIN").position + 1, clients[2].read("SNAPSHOT.BEGIN").position]
    for user in ["admin", "shop1"]:  # A change of the user closes the snapshot's connection.
        assert clients[2].call("AUTH", user, get_password(user)) == "OK"

    def get_error_codes():
        return [
            get_error_code(reply)
            for client, position in zip(clients, positions, strict=True)
            for reply in client.call_pipelined([["ROW.GET", "shop1:t", "key", "SNAPSHOT", position]] * 2)
        ]

    assert get_error_codes() == ["EXPIRED"] * 6
    set_password("another-password")
    assert get_error_codes() == ["NOAUTH"] * 6


def test_lost_snapshot_gets_expired_if_no_node_can_check_the_login(cluster):
    secure = SecureCluster(cluster)
    primary = secure.start_primary()
    client = secure.connect(start_router(secure, primary).port, "shop1")
    client.read("SNAPSHOT.BEGIN")
    primary.kill()
    for _ in range(3):
        client.expect_error("EXPIRED", "TABLE.LIST")


# Not strict: a fast machine has hashed all passwords in time.
@pytest.mark.heavy
@pytest.mark.parametrize(
    "is_successor_new",
    [False, pytest.param(True, marks=pytest.mark.xfail(raises=AssertionError, reason="it is still hashing passwords"))],
)
def test_switchover_fails_no_write_of_users_with_chosen_passwords(cluster, is_successor_new):
    secure = SecureCluster(cluster)
    users = [f"user{index}" for index in range(200)]
    line = format_user_line("", "write=*", "chosen-password", log2_cost=15)
    secure.user_lines |= {user: user + line for user in users}
    secure.write_users_file()
    router = start_router(secure, secure.start_primary())
    follower = None if is_successor_new else secure.start_follower(promotable=True)
    clients = []
    for user in users:
        clients.append(secure.connect(router.port))
        assert clients[-1].call("AUTH", user, "chosen-password") == "OK"
    clients[0].write("TABLE.CREATE", "t")
    follower = follower or secure.start_follower(promotable=True)
    assert secure.connect(follower.port, "admin").call("PROMOTE") == "OK"
    for client in clients:
        client.send("ROW.PUT", "t", "key", "value")
    assert {get_error_code(client.receive()) for client in clients} == {None}


def test_wrong_passwords_of_another_host_do_not_block_a_first_login(cluster):
    secure = SecureCluster(cluster)
    secure.user_lines["shop1"] = format_user_line("shop1", "write=shop1:*", log2_cost=15)
    secure.write_users_file()
    cluster.start_store()
    primary = cluster.spawn_node("primary", users_file=secure.users_path, threads=1)
    router = spawn_router(cluster, [primary.address], **secure.get_client_options("node") | {"tls_ca": False})
    wait_until(lambda: router.connect().call("AUTH", "admin", get_password("admin")) == "OK", "the router serves")
    with ExitStack() as resources:
        connections = [
            resources.enter_context(socket.create_connection((LOOPBACK, router.port), 30, ("127.0.0.2", 0)))
            for _ in range(199)
        ]
        for index, connection in enumerate(connections):
            connection.sendall(encode_command(["AUTH", f"shop{2 + index}", f"wrong-{index}"]))
        while connections:  # Until the queue is full.
            connection = select.select(connections, [], [], 30)[0][0]
            connections.remove(connection)
            if connection.recv(100).startswith(b"-UNAVAILABLE"):
                break
        assert resources.enter_context(Client(router.port)).call("AUTH", "shop1", get_password("shop1")) == "OK"
