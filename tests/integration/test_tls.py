import random
import re
import resource
import shutil
import socket
import ssl
from contextlib import ExitStack, closing
from pathlib import Path

import pytest

from harness.client import WAIT, Client
from harness.cluster import format_options
from harness.ports import LOOPBACK, format_address, is_listening
from harness.process import ACCESS_KEY, SECRET_KEY, Process, run_program
from harness.proxy import Proxy
from harness.security import Authority, TlsClient, format_user_line, get_password, wait_for_log
from harness.waiting import wait_until

pytestmark = pytest.mark.sanitizer

MIB = 1 << 20
SMALL_WORKLOAD = {"merchants": 8, "data_size": "256KiB", "read_rate": 500, "write_rate": 100, "sessions": 8}


@pytest.fixture(params=["untrusted", "expired", "wrong-address", "wrong-host"])
def invalid_certificate(request, secure):
    """A certificate, and a pattern for the cause of its rejection."""
    if request.param == "untrusted":
        return Authority(secure.cluster.directory, "other").issue_certificate("invalid"), "unable to get local issuer"
    if request.param == "expired":
        return secure.authority.issue_certificate("invalid", remaining_days=-1), "certificate has expired"
    host = "127.0.0.2" if request.param == "wrong-address" else "other.invalid"
    return secure.authority.issue_certificate("invalid", host), "mismatch|no alternative certificate subject name"


def run_benchmark(secure, primary_address, **options):
    options = {"primary": primary_address, "duration": "1s", "warmup": "200ms"} | SMALL_WORKLOAD | options
    return run_program(secure.cluster.binary, "bench", *format_options(secure.get_client_options("admin") | options))


def test_clients_and_followers_reject_an_invalid_certificate(secure, invalid_certificate):
    certificate, cause = invalid_certificate
    secure.cluster.start_store()
    primary = secure.spawn_node("primary", certificate)
    follower = secure.start_follower()
    wait_for_log(follower, "certificate was rejected")
    assert re.search(cause, follower.read_log())
    with pytest.raises(ssl.SSLCertVerificationError):
        secure.connect(primary.port)
    result = run_benchmark(secure, primary.address)
    assert result.returncode == 1
    assert re.search(cause, result.stderr)


def test_host_name_is_verified(secure):
    secure.cluster.start_store()
    certificates = [secure.authority.issue_certificate(host, host) for host in ("localhost", "other.invalid")]
    address = f"localhost:{secure.cluster.reserve_ports()}"
    for certificate, is_accepted in zip(certificates, [True, False], strict=True):
        primary = secure.spawn_node("primary", certificate, listen=address)
        result = run_benchmark(secure, address, duration="100ms")
        assert (result.returncode == 0) == is_accepted, result.stderr
        assert ("hostname mismatch" in result.stderr) != is_accepted
        primary.stop()


def start_node_on_tls_store(secure, resources, certificate, secret_key=SECRET_KEY):
    """The store is a page store that requires signatures, behind a proxy that terminates TLS."""
    cluster = secure.cluster
    store_options = {"listen": format_address(cluster.store_port), "data_dir": cluster.directory / "store"}
    keys = {"FSTORE_PAGE_STORE_ACCESS_KEY_ID": ACCESS_KEY, "FSTORE_PAGE_STORE_SECRET_ACCESS_KEY": SECRET_KEY}
    arguments = [cluster.binary, "page-store", *format_options(store_options)]
    cluster.own_process(Process(arguments, cluster.directory / "page-store.log", keys))
    wait_until(lambda: is_listening(cluster.store_port), "the page store listens")
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(*certificate)
    proxy = resources.enter_context(closing(Proxy(cluster.reserve_ports(), cluster.store_port, context)))

    port = cluster.reserve_ports()
    options = {"store": f"https://{format_address(proxy.port)}/bucket", "listen": format_address(port)}
    environment = {"AWS_CA_BUNDLE": str(secure.authority.path), "AWS_SECRET_ACCESS_KEY": secret_key}
    arguments = [cluster.binary, "primary", *format_options(options)]
    return cluster.own_process(Process(arguments, cluster.directory / "primary.log", environment)), port


def test_store_is_used_over_tls_with_a_custom_authority(secure):
    with ExitStack() as resources:
        _, port = start_node_on_tls_store(secure, resources, secure.certificate)
        client = resources.enter_context(wait_until(lambda: Client(port), "the node listens"))
        wait_until(lambda: isinstance(client.call("TABLE.CREATE", "table"), int), "the node accepts a write")
        position = client.write("ROW.PUT", "table", "key", bytes(MIB))
        wait_until(lambda: client.get_info()["checkpoint_position"] >= position, "the node writes a checkpoint")


def test_store_with_an_invalid_certificate_is_rejected(secure, invalid_certificate):
    certificate, cause = invalid_certificate
    with ExitStack() as resources:
        node, _ = start_node_on_tls_store(secure, resources, certificate)
        assert node.wait_for_exit() == 1
        assert re.search(cause, node.read_log())


def test_store_rejects_a_wrong_signature(secure):
    with ExitStack() as resources:
        node, _ = start_node_on_tls_store(secure, resources, secure.certificate, "wrong-secret-key")
        assert node.wait_for_exit() == 1
        assert "SignatureDoesNotMatch" in node.read_log()
        assert "wrong-secret-key" not in node.read_log()


def test_mismatch_between_tls_and_plaintext_is_reported(secure):
    primary = secure.start_primary()
    assert "requires TLS" in primary.connect().expect_error("NOAUTH", "AUTH", "admin", get_password("admin")).text
    follower = secure.cluster.start_follower()
    wait_for_log(follower, "requires TLS")
    result = run_benchmark(secure, follower.address)
    assert "does not use TLS" in result.stderr


@pytest.mark.parametrize("version", [ssl.TLSVersion.TLSv1_2, ssl.TLSVersion.TLSv1_3])
def test_requests_and_replies_of_any_size_cross_tls(secure, version):
    secure.tls_context.maximum_version = version
    primary = secure.start_primary(memory_cache="256MiB")
    follower = secure.start_follower(memory_cache="256MiB")
    generator = random.Random(1)
    sizes = [0, 1, 16383, 16384, 16385, 65536, 16 * MIB, *(generator.randrange(100_000) for _ in range(100))]
    values = [generator.randbytes(size) for size in sizes]
    writes = [["ROW.PUT", "table", key, value] for key, value in enumerate(values)]
    position = secure.connect(primary.port, "admin").call_pipelined([["TABLE.CREATE", "table"], *writes])[-1]
    reads = [["ROW.GET", "table", key, "AFTER", position, *WAIT] for key in range(len(values))]
    assert [reply[2] for reply in secure.connect(follower.port, "admin").call_pipelined(reads)] == values


def test_certificate_is_reloaded_and_open_connections_continue(secure):
    primary = secure.start_primary()
    client = secure.connect(primary.port, "admin")

    def get_served_name():
        return secure.connect(primary.port).socket.getpeercert()["subject"][0][0][1]

    expired = secure.authority.issue_certificate("expired", remaining_days=-1)
    renewed = secure.authority.issue_certificate("renewed")
    for source, target in zip(expired, secure.certificate, strict=True):
        shutil.copy(source, target)
    wait_for_log(primary, "has expired")
    shutil.copy(renewed.path, secure.certificate.path)
    wait_for_log(primary, "key values mismatch")
    assert get_served_name() == "node"
    shutil.copy(renewed.key_path, secure.certificate.key_path)
    wait_until(lambda: get_served_name() == "renewed", "the node serves the new certificate")
    assert client.call("PING") == "PONG"


def test_stalled_handshakes_do_not_keep_clients_out(secure):
    primary = secure.start_primary(threads=4, auth_timeout="1h")
    descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    with ExitStack() as resources:
        for _ in range(1100):
            resources.enter_context(socket.create_connection((LOOPBACK, primary.port))).sendall(b"\x16\x03\x01")
        assert secure.connect(primary.port, "admin").call("PING") == "PONG"
        assert secure.get_info(primary)["tls_handshake_failures_total"] > 0


def test_newest_queued_handshake_starts_first(secure):
    primary = secure.start_primary(threads=1, auth_timeout="1h")
    descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    active_limit = 1024
    with ExitStack() as resources:
        for _ in range(6 * active_limit):
            resources.enter_context(socket.create_connection((LOOPBACK, primary.port))).sendall(b"\x16\x03\x01")
        # In the order of arrival, all stalled handshakes would have timed out by now.
        assert secure.connect(primary.port, "admin").get_info()["tls_handshake_failures_total"] < 5 * active_limit


def test_connection_without_a_login_is_closed_after_the_timeout(secure):
    primary = secure.start_primary(auth_timeout="1s")
    authenticated = secure.connect(primary.port, "admin")
    silent, incomplete, anonymous = primary.connect(), primary.connect(), secure.connect(primary.port)
    incomplete.socket.sendall(b"\x16\x03\x01")
    for client in (silent, incomplete, anonymous):
        with pytest.raises(ConnectionResetError):
            client.receive()
    assert authenticated.call("PING") == "PONG"


@pytest.mark.parametrize(
    ("options", "code"),
    [({"user": False, "password_file": False}, "NOAUTH"), ({"user": "shop1"}, "WRONGPASS"), (None, "NOPERM")],
)
def test_refused_follower_gets_no_stream_and_does_not_take_over(secure, options, code):
    primary = secure.start_primary()
    options = options or secure.get_client_options("admin")
    follower = secure.spawn_node("primary", failover_timeout="500ms", **options)
    wait_for_log(follower, f"REPLICATE was refused: '-{code}")
    reader = secure.connect(follower.port, "admin")
    secure.wait_for_info(follower, state="serving")
    # The primary writes nothing during this wait of several failover timeouts.
    reader.expect_error("BEHIND", "TABLE.LIST", "AFTER", 1 << 50, "WAIT", 1500)
    secure.connect(primary.port, "admin").write("TABLE.CREATE", "table")
    assert reader.read_latest("TABLE.LIST") == [b"table"]
    assert reader.get_info()["term"] == 1


def test_replication_follows_changes_of_its_user_and_password(secure):
    primary = secure.start_primary()
    follower = secure.start_follower()
    wait_until(lambda: secure.get_info(primary)["connected_followers"] == 1, "the follower has a stream")
    secure.set_rights("node", "monitor")
    wait_until(lambda: secure.get_info(primary)["connected_followers"] == 0, "the primary ends the stream")

    secure.user_lines["node"] = format_user_line("node", "replicate", "new password")
    secure.write_users_file()
    Path(secure.get_client_options("node")["password_file"]).write_text("new password")
    wait_for_log(follower, "reloaded the replication credentials")
    wait_until(lambda: secure.get_info(primary)["connected_followers"] == 1, "the follower reconnects")


def test_failover_and_promotion_with_tls_and_users(secure):
    primary = secure.start_primary()
    candidate, follower = secure.start_follower(promotable=True), secure.start_follower()
    secure.connect(primary.port, "shop1").write("TABLE.CREATE", "shop1:orders")
    reader = secure.connect(follower.port, "shop1")
    primary.kill()
    secure.wait_for_info(candidate, role="primary", state="serving")
    secure.connect(candidate.port, "shop1").write("ROW.PUT", "shop1:orders", "1", "after failover")
    primary.restart()
    secure.wait_for_info(primary, role="follower", state="serving")
    assert secure.connect(primary.port, "admin").call("PROMOTE") == "OK"
    secure.connect(primary.port, "shop1").write("ROW.PUT", "shop1:orders", "2", "after promotion")
    assert reader.read_latest("ROW.SCAN", "shop1:orders") == [b"1", b"after failover", b"2", b"after promotion"]
    wait_until(lambda: secure.get_info(primary)["connected_followers"] == 2, "both followers have a stream")


def test_cluster_command_passes_the_options_on(secure):
    cluster = secure.cluster
    base_port = cluster.reserve_ports(3)
    options = {"data_dir": cluster.directory / "store", "followers": 1, "base_port": base_port}
    options |= secure.get_node_options()
    result = run_program(cluster.binary, "cluster", *format_options(options | {"user": "shop1"}))
    assert result.returncode == 1
    assert "WRONGPASS" in result.stderr

    arguments = [cluster.binary, "cluster", *format_options(options | {"password_file": False})]
    environment = {"FSTORE_PASSWORD": get_password("node")}
    process = cluster.own_process(Process(arguments, cluster.directory / "cluster.log", environment))
    wait_until(lambda: "ready " in process.read_log(), "the cluster is ready")
    for name in ("primary", "follower-0"):
        process_id = (cluster.directory / "store" / f"{name}.pid").read_text().strip()
        assert get_password("node") not in Path(f"/proc/{process_id}/cmdline").read_text()
    with TlsClient(base_port + 2, secure.tls_context) as client:
        client.expect_error("NOAUTH", "PING")
    result = run_benchmark(secure, format_address(base_port + 1), followers=format_address(base_port + 2))
    assert result.returncode == 0, result.stdout + result.stderr
    assert process.stop() == 0
