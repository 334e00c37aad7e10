"""The router at the limits of requests, memory and time."""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.client import WAIT, encode_command, get_error_code
from harness.router import spawn_router, start_router
from harness.security import wait_for_log
from harness.waiting import wait_until

MIB = 1 << 20
MAX_REQUEST_BYTES = 64 * MIB
MAX_ARGUMENT_COUNT = 1 << 22


def test_read_at_the_request_limit_is_served(cluster):
    cluster.start_primary()
    client = start_router(cluster).connect()
    client.write("TABLE.CREATE", "t")
    key_count = MAX_REQUEST_BYTES // 2016 - 1
    command = ["ROW.MGET", key_count, *["t", b"k" * 2000] * key_count, *WAIT]
    missing_bytes = MAX_REQUEST_BYTES - len(encode_command(command))
    command[3] += b"k" * (missing_bytes // 2)
    command[5] += b"k" * (missing_bytes - missing_bytes // 2)
    assert len(encode_command(command)) == MAX_REQUEST_BYTES
    client.write("ROW.PUT", "t", command[3], "value")
    assert client.read(*command).result[0] == b"value"


def test_read_at_the_argument_limit_is_served(cluster):
    cluster.start_primary()
    client = start_router(cluster).connect()
    key_count = MAX_ARGUMENT_COUNT // 2 - 1
    header = b"*%d\r\n$8\r\nROW.MGET\r\n$7\r\n%d\r\n" % (MAX_ARGUMENT_COUNT, key_count)
    client.socket.sendall(header + b"$1\r\nt\r\n$1\r\nk\r\n" * key_count)
    assert get_error_code(client.receive()) == "NOTABLE"


def test_transaction_over_the_operation_limit_gets_an_error_that_names_it(cluster):
    cluster.start_primary()
    client = start_router(cluster).connect()
    deletion = ["ROW.DEL", "table", *range(600_000)]
    assert [client.call("MULTI"), client.call(*deletion)] == ["OK", "QUEUED"]
    assert "1048576 operations" in client.expect_error("ERR", *deletion).text
    client.expect_error("EXECABORT", "EXEC")


def test_transaction_with_more_framing_than_arguments_commits(cluster):
    cluster.start_primary(write_timeout="60s")
    client = start_router(cluster).connect()
    table, key, operation_count = "shop000:counters", "product-01", 1 << 20
    client.write("TABLE.CREATE", table)
    increment = encode_command(["ROW.INCRBY", table, key, "0000000001", "MIN", -(10**9), "MAX", 10**10])
    request = encode_command(["MULTI"]) + increment * operation_count + encode_command(["EXEC"])
    assert len(request) > 2 * MAX_REQUEST_BYTES
    with ThreadPoolExecutor() as executor:
        executor.submit(client.socket.sendall, request)
        assert {get_error_code(client.receive()) for _ in range(operation_count + 2)} == {None}
    assert int(client.read_latest("ROW.GET", table, key)) == operation_count


def test_large_passwords_are_not_kept(cluster):
    cluster.start_primary()
    router = start_router(cluster)
    for index in range(100):
        assert router.connect().call("AUTH", "default", str(index).ljust(4 * MIB)) == "OK"
    assert router.get_peak_resident_bytes() < 300 * MIB


def test_snapshot_expires_after_the_timeout_of_its_node(cluster):
    cluster.start_primary(snapshot_timeout="500ms")
    router = start_router(cluster)
    client = router.connect()
    client.read("SNAPSHOT.BEGIN", *WAIT)
    wait_until(lambda: get_error_code(client.call("TABLE.LIST")), "the snapshot expires", 20)
    client.expect_error("EXPIRED", "TABLE.LIST")
    assert client.call("SNAPSHOT.END") == "OK"
    client.read("TABLE.LIST", *WAIT)


def test_stopping_router_answers_every_received_request(cluster):
    cluster.start_store("s3")
    primary = cluster.start_primary()
    router = start_router(cluster)
    client = router.connect()
    client.write("TABLE.CREATE", "t")
    pair_count = 1500
    client.socket.sendall(b"ROW.INCRBY t k 1\nROW.GET t k\n" * pair_count)
    replies = [client.receive() for _ in range(4)]
    router.send_signal(signal.SIGTERM)
    replies += [client.receive() for _ in range(2 * pair_count - 4)]
    client.close()
    assert router.wait_for_exit() == 0
    codes = [get_error_code(reply) for reply in replies[::2]]
    assert set(codes) == {None, "UNAVAILABLE"}
    assert int(primary.connect().read_latest("ROW.GET", "t", "k")) == codes.count(None)


def test_blocked_lookup_of_one_seed_delays_no_other_connection(cluster, monkeypatch):
    """glibc opens HOSTALIASES, here a FIFO, before it queries a name server, and `attempts:0` prevents the query."""
    primary = cluster.start_primary()
    fifo_path = cluster.directory / "aliases"
    monkeypatch.setenv("HOSTALIASES", str(fifo_path))
    monkeypatch.setenv("RES_OPTIONS", "attempts:0")
    router = spawn_router(cluster, [f"retired-node:{cluster.reserve_ports()}", primary.address])
    try:
        router.wait_for_info(has_primary=1)
        os.mkfifo(fifo_path)
        wait_for_log(router, "timeout while resolving")
        router.connect().write("TABLE.CREATE", "table")
    finally:
        router.kill()


@pytest.mark.parametrize("zero_count", [9160, 9190, 100_000])
def test_slow_read_with_a_padded_count_is_logged(cluster, zero_count):
    cluster.start_primary()
    client = start_router(cluster, slowlog_threshold="10ms").connect()
    client.expect_error("BEHIND", "ROW.MGET", "0" * zero_count + "1", "orders", "key", "AFTER", 99, "WAIT", 20)
    assert client.call("SLOWLOG", "GET", 1)[0][3][:-1] == [b"ROW.MGET", b"orders", b"key"]


@pytest.mark.parametrize(
    "commands", [[["GETEX", "page"]], [["MULTI"], ["GET", "page"], ["EXEC"]]], ids=["getex", "multi"]
)
def test_values_in_the_replies_to_writes_wait_for_a_slow_client(cluster, commands):
    value, request_count = bytes(50 << 10), 3000
    cluster.start_primary()
    router = start_router(cluster)
    client = router.connect()
    assert client.call("SET", "page", value) == "OK"
    initial_bytes = router.get_peak_resident_bytes()
    client.socket.sendall(b"".join(map(encode_command, commands)) * request_count)
    time.sleep(2)  # The primary can answer all requests meanwhile.
    for _ in range(request_count):
        assert [client.receive() for _ in commands][-1] in (value, [value])
    assert router.get_peak_resident_bytes() - initial_bytes < 48 * MIB


@pytest.mark.page_store
def test_steady_reads_that_wait_for_proofs_are_not_throttled(cluster):
    """The connection sends 1,000 reads a second without waiting, and each takes about 45 ms on an idle node."""
    cluster.start_store(latency_profile="s3")
    cluster.start_primary()
    for _ in range(2):
        cluster.start_follower()
    client = start_router(cluster).connect()
    batch_count, batch_size = 2000, 4

    def send_reads():
        start_time = time.monotonic()
        for index in range(batch_count):
            time.sleep(max(0, start_time + index * batch_size / 1000 - time.monotonic()))
            client.socket.sendall(encode_command(["GET", "missing"]) * batch_size)

    with ThreadPoolExecutor() as executor:
        executor.submit(send_reads)
        assert {client.receive() for _ in range(batch_count * batch_size)} == {None}
