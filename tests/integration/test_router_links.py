"""What a node does to the links of routers and to their streams."""

import re
import signal
import struct
import threading
from contextlib import closing, suppress
from http.client import HTTPConnection

import pytest

from harness.client import WAIT, encode_command, get_error_code
from harness.router import spawn_router, start_router
from harness.security import wait_for_log
from harness.waiting import wait_until

MIB = 1 << 20
PING_FRAME = struct.pack("<IIQ", 9 | 8 << 8, 0, 0)


def start_secure_router(secure, primary, **options):
    router = spawn_router(
        secure.cluster, [primary.address], **secure.get_node_options() | {"users_file": False} | options
    )
    wait_until(lambda: secure.connect(router.port, "admin"), "the router accepts a login")
    return router


def open_link(client):
    topology = client.call("TOPOLOGY")
    return client.call("LINK", topology[topology.index(b"node_id") + 1], 0, 65536)


def test_link_needs_a_right_of_a_router_and_ends_without_it(secure):
    primary = secure.start_primary()
    assert get_error_code(open_link(secure.connect(primary.port, "shop1"))) == "NOPERM"
    link = secure.connect(primary.port, "admin")
    assert open_link(link) == "OK"
    link.socket.sendall(PING_FRAME)
    assert PING_FRAME in iter(lambda: link.stream.read(len(PING_FRAME)), b"")
    secure.set_rights("admin", "write=*")
    link.stream.read()  # Until the node closes it.


def test_router_without_the_right_for_links_is_unready_until_it_gets_it(secure):
    primary = secure.start_primary()
    secure.set_rights("shop2", "read=none:*")
    primary.send_signal(signal.SIGHUP)
    wait_for_log(primary, "reloaded the users")
    metrics_port = secure.cluster.reserve_ports()
    router = spawn_router(
        secure.cluster,
        [primary.address],
        metrics_listen=f"127.0.0.1:{metrics_port}",
        tls_cert=secure.certificate.path,
        tls_key=secure.certificate.key_path,
        **secure.get_client_options("shop2"),
    )

    def get_readiness_status():
        with closing(HTTPConnection("127.0.0.1", metrics_port)) as connection:
            connection.request("GET", "/readyz")
            return connection.getresponse().status

    wait_for_log(router, "LINK needs a --user with the right monitor or replicate")
    assert get_readiness_status() == 503
    secure.set_rights("shop2", "monitor")
    wait_until(lambda: get_readiness_status() == 200, "the router is ready")
    secure.connect(router.port, "admin").write("TABLE.CREATE", "orders")


def test_client_kill_on_a_node_closes_the_routed_connection(secure):
    primary = secure.start_primary()
    router = start_secure_router(secure, primary)
    client, other_client = secure.connect(router.port, "shop1"), secure.connect(router.port, "shop2")
    operator = secure.connect(primary.port, "admin")
    client.send("ROW.GET", "shop1:orders", "key", "AFTER", 1000, *WAIT)
    other_client.send("ROW.GET", "shop2:orders", "key", "AFTER", 1, *WAIT)

    def list_client_ids():
        return re.findall(rb"^id=(\d+) .* user=shop1$", operator.call("CLIENT", "LIST"), re.MULTILINE)

    def has_waiting_read():
        return re.search(rb"idle=[1-9].* user=shop1$", operator.call("CLIENT", "LIST"), re.MULTILINE)

    wait_until(has_waiting_read, "the read waits on the node")
    assert operator.call("CLIENT", "KILL", "USER", "shop1") >= 1
    with pytest.raises(ConnectionError):
        client.receive()
    wait_until(lambda: not list_client_ids(), "the streams are closed")
    operator.write("TABLE.CREATE", "shop2:orders")
    assert other_client.receive()[2] is None


def find_routed_id(operator, user):
    """The id of the only client of `user` that has used a stream of the node."""
    (client_id,) = set(re.findall(rf"^id=(\d+) .* user={user}$".encode(), operator.call("CLIENT", "LIST"), re.M))
    return client_id


def test_client_kill_with_an_id_closes_that_routed_connection(secure):
    primary = secure.start_primary()
    client = secure.connect(start_secure_router(secure, primary).port, "shop2")
    operator = secure.connect(primary.port, "admin")
    client.read("TABLE.LIST")
    assert operator.call("CLIENT", "KILL", "ID", find_routed_id(operator, "shop2")) == 1
    with suppress(ConnectionResetError):
        assert client.stream.read(1) == b""


def test_client_kill_with_an_id_spares_the_next_client_of_the_stream(secure):
    primary = secure.start_primary()
    router = start_secure_router(secure, primary, threads=1)
    previous_client = secure.connect(router.port, "shop2")
    operator = secure.connect(primary.port, "admin")
    previous_client.read("TABLE.LIST")
    previous_id = find_routed_id(operator, "shop2")
    client = secure.connect(router.port, "shop2")
    client.read("TABLE.LIST")
    client.send("ROW.GET", "shop2:orders", "key", "AFTER", 1, *WAIT)
    operator.call("CLIENT", "KILL", "ID", previous_id, "USER", "shop2")
    operator.write("TABLE.CREATE", "shop2:orders")
    assert client.receive()[2] is None


def test_slow_log_of_a_router_with_users_has_no_keys(secure):
    """The router cannot know whether the caller may still read the table."""
    primary = secure.start_primary()
    client = secure.connect(start_secure_router(secure, primary, slowlog_threshold="10ms").port, "shop1")
    client.expect_error("BEHIND", "ROW.GET", "shop1:sessions", "secret", "AFTER", 99, "WAIT", 20)
    secure.set_rights("shop1", "read=catalog:*")
    primary.send_signal(signal.SIGHUP)
    wait_for_log(primary, "reloaded the users")
    assert [entry[3][:-1] for entry in client.call("SLOWLOG", "GET")] == [[b"ROW.GET", b"shop1:sessions"]]


def receive_slowly(client, is_finished):
    """At a rate above that at which a node closes the connection."""
    try:
        while not is_finished.wait(0.1):
            client.socket.recv(64 << 10)
    except OSError:
        pass


@pytest.mark.heavy
def test_write_that_is_refused_before_its_end_affects_no_other_request(cluster):
    """Slow receivers hold the tenant's memory, so the primary refuses a write that the router is still sending."""
    primary = cluster.start_primary(threads=2, memory_cache="1GiB", write_timeout="3s")
    router = start_router(cluster)
    writer = primary.connect()
    writer.write("TABLE.CREATE", "shop:files", "other:orders")
    wait_until(lambda: not get_error_code(writer.call("ROW.PUT", "shop:files", "large", bytes(15 * MIB))), "it commits")
    is_finished = threading.Event()
    cluster.add_cleanup(is_finished.set)
    for _ in range(6):
        receiver = primary.connect()
        receiver.send("ROW.MGET", 4, *["shop:files", "large"] * 4)
        threading.Thread(target=receive_slowly, args=(receiver, is_finished), daemon=True).start()

    # The router releases its list of attempts only if that has had over 64 of them.
    commands = [["ROW.PUT", "shop:files", index, "value"] for index in range(100)]
    commands.append(["ROW.PUT", "shop:files", "upload", bytes(6 * MIB)])
    client, other_client = router.connect(), router.connect()

    def is_upload_refused():
        client.socket.sendall(b"".join(map(encode_command, commands)))
        reply = [client.receive() for _ in commands][-1]
        return get_error_code(reply) == "UNAVAILABLE" and "memory" in reply.text

    wait_until(is_upload_refused, "the primary refuses the upload")
    for index in range(20):
        other_client.write("ROW.PUT", "other:orders", index, "value")
    assert client.read("ROW.GET", "other:orders", 19, *WAIT).result == b"value"
    assert router.get_info()["upstreams_closed_total"] == 0
