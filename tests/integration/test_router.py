"""`fstore router` as a process: discovery, users, TLS, monitoring and stopping."""

import signal
import socket
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest
import redis
from test_identity import copy_prefix, replace_primary, start_original
from test_monitoring import Endpoint

import fstore
from harness.client import LATEST, encode_command, get_error_code
from harness.ports import LOOPBACK, is_listening
from harness.process import run_program
from harness.router import spawn_router, start_router
from harness.security import format_user_line, get_password, wait_for_log
from harness.transfer import IMPORTED_PACK_PREFIX, run_command
from harness.waiting import wait_until

MIB = 1 << 20


@pytest.fixture(scope="module")
def router(shared_cluster):
    process = start_router(shared_cluster, threads=2)
    yield process
    assert process.stop() == 0


def test_stock_client(router, name):
    client = redis.Redis(LOOPBACK, router.port)
    position = client.execute_command("TABLE.CREATE", name)
    transaction = client.pipeline().execute_command("ROW.PUT", name, "a", "1").execute_command("ROW.DEL", name, "b")
    assert min(transaction.execute()) > position
    assert client.execute_command("ROW.SCAN", name)[2] == [b"a", b"1"]
    assert client.execute_command("ROLE")[0] == b"master"
    with pytest.raises(redis.ResponseError, match="this is a router"):
        client.execute_command("PROMOTE")


def test_lists_and_kills_the_clients_of_all_threads(router, name):
    clients = [router.connect() for _ in range(3)]
    for client in clients[1:]:
        assert client.call("CLIENT", "SETNAME", name) == "OK"
    assert clients[0].call("CLIENT", "LIST").count(f" name={name} ".encode()) == 2
    for client in clients[1:]:
        assert clients[0].call_pipelined([["CLIENT", "KILL", "ID", client.call("CLIENT", "ID")], ["PING"]]) == [
            1,
            "PONG",
        ]
        assert client.stream.read() == b""


def test_planned_switchovers_fail_no_write(cluster):
    cluster.start_store("s3")
    nodes = [cluster.start_primary(), cluster.start_follower(promotable=True)]
    client = start_router(cluster).connect()
    client.write("TABLE.CREATE", "table")
    with ThreadPoolExecutor(1) as executor:
        values = []
        for node in reversed(nodes):
            node.wait_for_info(
                role="follower", primary_address=next(other for other in nodes if other is not node).address
            )
            promotion = executor.submit(node.connect().call, "PROMOTE")
            while not promotion.done():
                replies = client.call_pipelined([["ROW.INCRBY", "table", "counter", 1]] * 10)
                assert not any(map(get_error_code, replies)), replies
                values += [value for _, value in replies]
            assert promotion.result() == "OK"
    assert values == list(range(1, len(values) + 1))


def test_python_client(router, name):
    with fstore.Client(router.address) as client:
        session = client.create_session()
        session.create_tables(name)
        with session.open_transaction() as transaction:
            transaction.compare_and_set(name, "key", expected=None, value="old")
        with session.open_snapshot() as snapshot:
            session.put(name, "key", "new")
            assert snapshot.get(name, "key") == b"old"
        assert session.get(name, "key") == b"new"
        with pytest.raises(fstore.ConflictError):
            session.compare_and_set(name, "key", expected="old", value=None)


def test_finds_the_nodes_through_one_follower_and_refuses_a_copy(cluster):
    primary = start_original(cluster)
    seed, other = cluster.start_follower(), cluster.start_follower()
    router = spawn_router(cluster, [seed.address])
    router.wait_for_info(healthy_nodes=3, has_primary=1)

    copy = replace_primary(cluster, primary, copy_prefix(cluster))
    client = router.connect()
    wait_until(lambda: b"state=unverified" in client.call("INFO", "nodes"), "the router reaches the copy")
    client.send("ROW.PUT", "table", "key", "new")
    cluster.start_primary()
    if get_error_code(client.receive()) == "UNAVAILABLE":
        client.write("ROW.PUT", "table", "key", "new")
    assert other.connect().read_latest("ROW.GET", "table", "key") == b"new"
    assert copy.get_info()["writes_total"] == 0


@pytest.mark.sanitizer
def test_users_and_tls_on_both_sides(secure):
    primary = secure.start_primary()
    follower = secure.start_follower()
    options = secure.get_node_options()
    del options["users_file"]
    endpoint = Endpoint(secure.cluster)
    router = spawn_router(secure.cluster, [primary.address], metrics_listen=endpoint.address, **options)
    wait_until(lambda: endpoint.scrape_metrics()["fstore_router_healthy_nodes"] == 2, "the router finds the follower")

    client = secure.connect(router.port)
    client.expect_error("NOAUTH", "PING")
    client.expect_error("WRONGPASS", "AUTH", "shop1", "wrong")
    assert client.call("HELLO", 3, "AUTH", "shop1", get_password("shop1"))[b"proto"] == 3
    value = b"v" * 4 * MIB
    client.call_transaction(["TABLE.CREATE", "shop1:orders"], ["ROW.PUT", "shop1:orders", "key", value])
    assert client.read_latest("ROW.GET", "shop1:orders", "key") == value
    assert primary.address.encode() not in client.call("INFO")

    other_client = secure.connect(router.port, "shop2")
    other_client.expect_error("NOPERM", "ROW.GET", "shop1:orders", "key")
    assert b"shop1" not in other_client.call("CLIENT", "LIST")
    assert other_client.call("CLIENT", "KILL", "USER", "shop1") == 0
    assert other_client.read_latest("TABLE.LIST") == []
    assert [other_client.call("MULTI"), other_client.call("TABLE.CREATE", "shop2:orders")] == ["OK", "QUEUED"]
    other_client.expect_error("NOPERM", "TABLE.DROP", "shop1:orders")
    other_client.expect_error("EXECABORT", "EXEC")

    secure.user_lines["shop1"] = format_user_line("shop1", "read=shop1:*", "changed")
    secure.write_users_file()
    for node in (primary, follower):
        wait_for_log(node, "reloaded the users")
    client.expect_error("NOAUTH", "ROW.GET", "shop1:orders", "key")
    client.expect_error("WRONGPASS", "AUTH", "shop1", get_password("shop1"))
    assert client.call("AUTH", "shop1", "changed") == "OK"
    client.expect_error("NOPERM", "ROW.DEL", "shop1:orders", "key")
    assert router.stop(signal.SIGINT) == 0


def test_logs_why_it_cannot_use_a_node(secure):
    primary = secure.start_primary()
    wait_for_log(spawn_router(secure.cluster, [primary.address], tls_ca=secure.authority.path), "NOAUTH")
    wait_for_log(spawn_router(secure.cluster, [primary.address], tls=True), "certificate was rejected")


@pytest.mark.parametrize(
    ("options", "message"),
    [(["--nodes", "host"], "--nodes"), (["--nodes", f"{LOOPBACK}:1", "--listen", "0.0.0.0:1"], "--allow-anonymous")],
)
def test_invalid_options(binary, options, message):
    result = run_program(binary, "router", *options)
    assert result.returncode == 1
    assert message in result.stderr


@pytest.mark.sanitizer
def test_readiness_and_draining(cluster):
    primary = cluster.start_primary(use_proxies=True, write_timeout="60s")
    primary.peer_proxy.block()
    endpoint = Endpoint(cluster)
    seed_address = f"{LOOPBACK}:{primary.peer_proxy.port}"
    router = spawn_router(cluster, [seed_address], metrics_listen=endpoint.address, drain_period="2s")
    endpoint.wait_for_response("/readyz", 503, "no node serves reads")
    client = router.connect()
    client.expect_error("LOADING", "PING")
    primary.peer_proxy.heal()
    endpoint.wait_for_response("/readyz", 200, "ready")
    assert endpoint.send_request("/healthz") == (200, "ok")

    primary.store_proxy.block()
    client.send("TABLE.CREATE", "table")
    wait_until(lambda: endpoint.scrape_metrics()["fstore_router_writes_total"] == 1, "the write has arrived")
    router.send_signal(signal.SIGTERM)
    endpoint.wait_for_response("/readyz", 503, "draining")
    wait_until(lambda: not is_listening(router.port), "the router stops listening")
    primary.store_proxy.heal()
    assert isinstance(client.receive(), int)
    assert client.stream.read() == b""
    client.close()
    assert router.wait_for_exit() == 0


def test_memory_is_bounded_while_clients_neither_finish_nor_read(shared_cluster, table):
    router = start_router(shared_cluster, client_buffer_limit="32MiB")
    client = router.connect()
    client.write("ROW.PUT", table, "large", b"v" * MIB, "small", "v")
    requests = [
        encode_command(["ROW.GET", table, "large", "AFTER", 0]) * 64,
        encode_command(["ROW.PUT", table, "key", b"v" * 16 * MIB])[:-1],
        b"MULTI\r\n" + encode_command(["ROW.PUT", table, "key", b"v" * MIB]) * 32,
        b"COMMAND\r\n" * MIB,
    ] * 16  # They amount to over 2 GiB.

    def send_request(request):
        connection = router.connect().socket
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        connection.settimeout(2)
        with suppress(OSError):
            connection.sendall(request)

    with ThreadPoolExecutor(len(requests)) as executor:
        list(executor.map(send_request, requests))
    assert router.get_info()["client_buffer_bytes"] > 16 * MIB
    assert client.read("ROW.GET", table, "small", *LATEST).result == b"v"
    assert router.get_peak_resident_bytes() < 400 * MIB
    router.kill()


def connect_routed_user(secure):
    """Returns the primary and a routed client of shop1."""
    primary = secure.start_primary()
    router = spawn_router(secure.cluster, [primary.address], **secure.get_node_options() | {"users_file": False})
    client = wait_until(lambda: secure.connect(router.port, "shop1"), "the router accepts the login")
    client.write("TABLE.CREATE", "shop1:orders", "shop1:carts")
    return primary, client


@pytest.mark.parametrize("reads_before_login", [False, True])
def test_new_login_inside_a_snapshot_ends_noauth(secure, reads_before_login):
    primary, client = connect_routed_user(secure)
    client.read("SNAPSHOT.BEGIN")
    secure.user_lines["shop1"] = format_user_line("shop1", "read=shop1:*")  # The same password with a new salt.
    secure.write_users_file()
    wait_for_log(primary, "reloaded the users")
    if reads_before_login:
        client.expect_error("NOAUTH", "ROW.GET", "shop1:orders", "key")
    assert client.call("AUTH", "shop1", get_password("shop1")) == "OK"
    for _ in range(2):
        client.expect_error("EXPIRED", "ROW.GET", "shop1:orders", "key")
    assert client.call("SNAPSHOT.END") == "OK"
    assert client.read_latest("ROW.GET", "shop1:orders", "key") is None


@pytest.mark.parametrize(("rights", "expected_code"), [("write=shop1:carts*", "EXECABORT"), ("write=shop1:*", None)])
def test_transaction_needs_the_rights_at_its_exec(secure, rights, expected_code):
    primary, routed_client = connect_routed_user(secure)
    routed_client.write("TABLE.CREATE", "shop1:carts2")
    transactions = [
        (routed_client, ["ROW.PUT", "shop1:orders", "key", "value"]),
        (secure.connect(primary.port, "shop1"), ["ROW.PUT", "shop1:orders", "key", "value"]),
        (secure.connect(primary.port, "shop1"), ["TABLE.RENAME", "shop1:carts2", "shop1:renamed"]),
    ]
    for client, command in transactions:
        assert client.call("MULTI") == "OK"
        assert client.call("ROW.PUT", "shop1:carts", "key", "value", "key2", "value") == "QUEUED"
        assert client.call(*command) == "QUEUED"
    secure.set_rights("shop1", rights)
    wait_for_log(primary, "reloaded the users")
    assert [get_error_code(client.call("EXEC")) for client, _ in transactions] == [expected_code] * 3
    value = secure.connect(primary.port, "admin").read_latest("ROW.GET", "shop1:carts", "key")
    assert value == (None if expected_code else b"value")


def test_import_commit_needs_its_right_at_exec(secure):
    primary, routed_client = connect_routed_user(secure)
    secure.set_rights("shop1", "write=shop1:* import")
    wait_for_log(primary, "reloaded the users")
    options = secure.get_client_options("shop1") | {"table": "shop1:new", "stage": True}
    import_id = int(run_command(secure.cluster, "import", standard_input="key,value\na,b\n", **options).stdout)
    store = secure.cluster.store
    command = ["IMPORT.COMMIT", import_id, store.get_object(max(store.list_objects(IMPORTED_PACK_PREFIX)))]
    clients = [routed_client, secure.connect(primary.port, "shop1")]
    for client in clients:
        assert [client.call("MULTI"), client.call(*command)] == ["OK", "QUEUED"]
    secure.set_rights("shop1", "write=shop1:*")
    wait_for_log(primary, "reloaded the users", 2)
    for client in clients:
        client.expect_error("EXECABORT", "EXEC")
