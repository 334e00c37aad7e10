"""The memory and the work of writes that return their rows' old values, or write them again."""

import os
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.client import ErrorReply, encode_command, get_error_code
from harness.waiting import wait_until

# A thread's pool for small buffers then has 12 MiB, the queue for conditions 16 MiB, and the output share 32 MiB.
NODE_OPTIONS = {"threads": 8, "memory_cache": "1GiB"}


def send_without_receiving(node, commands):
    client = node.connect()
    client.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 16)
    client.socket.sendall(b"".join(encode_command(command) for command in commands))
    return client


@pytest.mark.parametrize(("key_count", "value_bytes"), [(4, 16 << 20), (250, 400 << 10)])
def test_slow_receiver_gets_every_deleted_value(cluster, key_count, value_bytes):
    primary = cluster.start_primary(write_timeout="60s", **NODE_OPTIONS)
    writer = primary.connect()
    values = [os.urandom(value_bytes) for _ in range(key_count)]
    assert writer.call_pipelined(["SET", *entry] for entry in enumerate(values)) == ["OK"] * key_count

    client = send_without_receiving(primary, (["GETDEL", key] for key in range(key_count)))
    wait_until(lambda: writer.call("DBSIZE") < key_count, "the first value is deleted")
    time.sleep(0.5)  # The node looks for clients to close every 100 ms.
    assert writer.call("DBSIZE") > 0, "expected the later deletions to wait until the first replies are sent"
    assert [client.receive() == value for value in values] == [True] * key_count
    assert primary.get_info()["clients_evicted_total"] == 0


def test_stalled_receiver_is_closed_when_other_writes_need_its_memory(cluster):
    primary = cluster.start_primary(write_timeout="60s", **NODE_OPTIONS)
    writer = primary.connect()
    value = os.urandom(16 << 20)
    assert writer.call_pipelined(["SET", key, value] for key in ("first", "second", "third")) == ["OK"] * 3
    stalled_client = send_without_receiving(primary, [["GETEX", key, "EX", 3600] for key in ("first", "second")])
    wait_until(lambda: writer.call("TTL", "second") > 0, "the write that exceeds the output share has committed")
    assert writer.call("GETDEL", "third") == value
    assert primary.get_info()["clients_evicted_total"] == 1
    stalled_client.close()


@pytest.mark.parametrize(
    ("unreceived_count", "table", "value_bytes"),
    [(1, "redis:pages", 300 << 10), (1, "other:pages", 6 << 20), (4, "redis:pages", 3 << 20)],
)
def test_write_does_not_wait_for_receiver_of_old_values(cluster, unreceived_count, table, value_bytes):
    """A write that waited would have the receiver closed."""
    primary = cluster.start_primary(write_timeout="60s", **NODE_OPTIONS)
    writer = primary.connect()
    writer.write("TABLE.CREATE", table)
    writer.write("ROW.PUT", table, "home", bytes(value_bytes))
    keys, value = range(unreceived_count), bytes(16 << 20)
    assert {writer.call("SET", key, value) for key in keys} == {"OK"}
    receiver = send_without_receiving(primary, (["GETEX", key, "EX", 3600] for key in keys))
    wait_until(lambda: writer.call("TTL", keys[:2][-1]) > 0, "the writes that get memory have committed")

    writer.write("ROW.EXPIRE", table, "home", 3_600_000)
    assert primary.get_info()["clients_evicted_total"] == 0
    assert all(receiver.receive() == value for _ in keys)


@pytest.mark.parametrize(
    ("key", "expected_value"),
    [("version", b"1"), ("home", b""), ("home", bytes(1100))],
    ids=["other", "empty", "large"],
)
def test_conflicting_transactions_copy_no_value(cluster, key, expected_value):
    """A copy for each transaction would be 250 GiB, which takes longer than the write timeout."""
    client = cluster.start_primary(**NODE_OPTIONS).connect()
    client.write("TABLE.CREATE", "pages")
    client.write("ROW.PUT", "pages", "home", bytes(16 << 20), "version", "2")
    transaction = [
        ["MULTI"],
        *[["ROW.EXPIRE", "pages", "home", 3_600_000]] * 2,
        ["ROW.CAS", "pages", key, "EXPECT", expected_value, "PUT", "2"],
        ["EXEC"],
    ]
    replies = client.call_pipelined(8000 * transaction)
    assert {get_error_code(reply) for reply in replies[len(transaction) - 1 :: len(transaction)]} == {"CONFLICT"}


@pytest.mark.parametrize("value_bytes", [10, 2000])
def test_condition_sees_the_value_that_its_transaction_has_rewritten(cluster, value_bytes):
    client = cluster.start_primary().connect()
    value = os.urandom(value_bytes)
    client.write("TABLE.CREATE", "pages")
    client.write("ROW.PUT", "pages", "home", value)
    expire = ["ROW.EXPIRE", "pages", "home", 3_600_000]
    other_value = os.urandom(value_bytes)
    for commands, new_value in [
        ([expire], value),
        ([expire, expire], value),
        ([expire, ["ROW.PUT", "pages", "home", other_value], expire], other_value),
    ]:
        for expected in [b"", b"other", value, other_value]:
            compare = ["ROW.CAS", "pages", "home", "EXPECT", expected, "PUT", value]
            reply = client.call_transaction(*commands, compare)
            assert get_error_code(reply) == (None if expected == new_value else "CONFLICT")
    client.call_transaction(expire, expire)
    assert client.read("ROW.GET", "pages", "home").result == value


def test_pipeline_of_expire_copies_no_value_that_it_does_not_write(cluster):
    """A copy for each command would be 250 GiB, which takes longer than the write timeout."""
    client = cluster.start_primary(**NODE_OPTIONS).connect()
    assert client.call("SET", "page", os.urandom(16 << 20), "EX", 3600) == "OK"
    assert set(client.call_pipelined([["EXPIRE", "page", 60, "NX"]] * 8000)) == {0}


def test_pipeline_of_expire_on_large_value_does_not_stop_other_tenant(cluster):
    primary = cluster.start_primary(write_timeout="4s", **NODE_OPTIONS)
    other_tenant = primary.connect()
    other_tenant.write("TABLE.CREATE", "shop2:orders")
    assert other_tenant.call("SET", "page", bytes(16 << 20)) == "OK"
    with ThreadPoolExecutor(1) as executor:
        burst = executor.submit(primary.connect().call_pipelined, [["EXPIRE", "page", 3600]] * 8000)
        while not burst.done():
            other_tenant.write("ROW.PUT", "shop2:orders", "1001", "paid")
        assert 1 in burst.result()


@pytest.mark.page_store
def test_endless_pipeline_of_expire_leaves_memory_to_other_tenant(cluster):
    in_flight_count = 200
    cluster.start_store("s3")
    primary = cluster.start_primary(**NODE_OPTIONS)
    client, loader = primary.connect(), primary.connect()
    client.write("TABLE.CREATE", "shop1:pages", "shop2:pages")
    client.write("ROW.PUT", "shop2:pages", "home", bytes(400 << 10))
    loader.write("ROW.PUT", "shop1:pages", "home", bytes(200 << 10))
    has_started, is_finished = threading.Event(), threading.Event()

    def keep_writes_in_flight():
        for _ in range(in_flight_count):
            loader.send("ROW.EXPIRE", "shop1:pages", "home", 3_600_000)
        while not is_finished.is_set():
            loader.receive()
            has_started.set()
            loader.send("ROW.EXPIRE", "shop1:pages", "home", 3_600_000)

    with ThreadPoolExecutor(1) as executor:
        load = executor.submit(keep_writes_in_flight)
        try:
            assert has_started.wait(30)
            for _ in range(3):
                client.write("ROW.EXPIRE", "shop2:pages", "home", 3_600_000)
        finally:
            is_finished.set()
        load.result()


@pytest.mark.parametrize("first_commands", [[], [["ROW.PUT", "other:table", "key", "value"]]], ids=["alone", "second"])
def test_old_value_of_empty_key_counts_toward_write_bytes(cluster, tmp_path, first_commands):
    tenants_path = tmp_path / "tenants"
    tenants_path.write_text("redis write-bytes=1MiB\n")
    client = cluster.start_primary(tenants_file=tenants_path).connect()
    client.write("TABLE.CREATE", "other:table")
    assert client.call("SET", "", bytes(1 << 20)) == "OK"
    replies = (client.call_transaction(*first_commands, ["GETEX", "", "EX", 3600]) for _ in range(50))
    refusal = next((reply for reply in replies if isinstance(reply, ErrorReply)), None)
    assert get_error_code(refusal) == "UNAVAILABLE"
    assert "write-bytes" in refusal.text


def test_writes_that_need_only_existence_do_not_fetch_large_values(cluster):
    key_count, value_bytes = 400, 100_000
    primary = cluster.start_primary()
    client = primary.connect()
    client.call_pipelined(["SET", f"page{index}", os.urandom(value_bytes), "EX", 3600] for index in range(key_count))
    primary.wait_for_checkpoint(client.write("TABLE.CREATE", "marker"))
    assert primary.stop() == 0
    primary = cluster.start_primary(memory_cache="16MiB", checkpoint_interval="1h")
    primary.wait_for_info(warm=1)
    client = primary.connect()
    start_bytes = client.get_info()["store_bytes_read_total"]

    assert client.call("SETNX", "page0", "new") == 0
    assert client.call("SET", "page1", "new", "XX", "KEEPTTL") == "OK"
    assert 1800 < client.call("TTL", "page1") <= 3600
    assert client.call("DEL", "page", *(f"page{index}" for index in range(key_count))) == key_count
    assert client.call("DBSIZE") == 0
    assert client.get_info()["store_bytes_read_total"] - start_bytes < key_count * value_bytes / 4
