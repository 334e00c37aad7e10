"""Writes that return values, from routed clients whose replies wait on the primary."""

import random
import signal
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.client import Client, encode_command, get_error_code
from harness.router import start_router
from harness.waiting import wait_until

MIB = 1 << 20


@pytest.mark.log_nodes
@pytest.mark.parametrize("trigger", ["promote", "sigterm"])
def test_planned_switchover_loses_no_value_of_getdel(cluster, trigger):
    keys, value = [f"job{index}" for index in range(300)], bytes(100_000)
    primary = cluster.start_primary()
    follower = cluster.start_follower(promotable=True)
    writer = primary.connect()
    for start in range(0, len(keys), 50):
        assert set(writer.call_pipelined(["SET", key, value] for key in keys[start : start + 50])) == {"OK"}
    router = start_router(cluster)
    router.wait_for_info(has_primary=1)
    term = primary.get_info()["term"]

    client = router.connect()
    client.socket.sendall(b"".join(encode_command(["GETDEL", key]) for key in keys))
    wait_until(lambda: writer.call("EXISTS", *keys) <= len(keys) - 100, "the replies exceed the socket buffers")
    if trigger == "promote":
        assert follower.connect().call("PROMOTE") == "OK"
    else:
        primary.send_signal(signal.SIGTERM)
        assert primary.wait_for_exit() == 0
    wait_until(lambda: router.get_info()["term"] > term, "the router sees the new term")
    time.sleep(2)  # A superseded primary has 1.5 s to reply.

    replies = [client.receive() for _ in keys]
    follower.wait_until_primary()
    reader = follower.connect()
    lost_count = sum(
        reply != value and not reader.call("EXISTS", key) for key, reply in zip(keys, replies, strict=True)
    )
    assert lost_count == 0


@pytest.mark.parametrize("target", ["node", "router"])
def test_stopping_primary_waits_for_a_steady_receiver_of_values(cluster, target):
    """Beyond what the router and the sockets hold, the client needs over 2 s."""
    keys, value = [f"job{index}" for index in range(60)], bytes(MIB)
    primary = cluster.start_primary(memory_cache="4GiB")
    writer = primary.connect()
    assert {writer.call("SET", key, value) for key in keys} == {"OK"}
    client = (primary if target == "node" else start_router(cluster, client_buffer_limit="16MiB")).connect()
    client.socket.sendall(b"".join(encode_command(["GETDEL", key]) for key in keys))
    wait_until(lambda: writer.call("EXISTS", *keys) < len(keys), "a write commits")
    deleted_count = len(keys) - writer.call("EXISTS", *keys)
    primary.send_signal(signal.SIGTERM)
    for _ in range(deleted_count):
        assert client.receive() == value
        time.sleep(0.1)
    client.close()
    assert primary.wait_for_exit() == 0


@pytest.mark.log_nodes
def test_primary_does_not_evict_the_stream_of_a_steady_receiver(cluster):
    """The router needs no further reply until its client has received the first, which takes over 5 s."""
    keys, value = ["job1", "job2", "job3"], bytes(16 * MIB)
    primary = cluster.start_primary(memory_cache="1GiB")
    writer = primary.connect()
    for key in [*keys, "page"]:
        assert writer.call("SET", key, value) == "OK"
    client = start_router(cluster).connect()
    client.socket.sendall(b"".join(encode_command(["GETDEL", key]) for key in keys))

    header = client.stream.readline()
    assert header == b"$%d\r\n" % len(value)
    writer.send("EXPIRE", "page", 3600)  # It needs the memory of the replies.
    chunk_count, chunk_bytes = 64, 128 << 10
    for _ in range(chunk_count):
        client.stream.read(chunk_bytes)
        time.sleep(0.11)
    client.stream.read(len(value) + 2 - chunk_count * chunk_bytes)
    value_count = 1 + sum(client.receive() == value for _ in keys[1:])
    assert primary.get_info()["clients_evicted_total"] == 0
    assert value_count == len(keys) - primary.connect().call("EXISTS", *keys)


@pytest.mark.log_nodes
def test_writes_with_values_succeed_above_the_buffer_limit(cluster):
    """The requests exceed the limit. The replies in the router cannot double it, which would close connections."""
    client_count, value = 12, bytes(300_000)
    commands = [["GETEX", "large"]] * 20 + [["SET", "other", value, "GET"]] * 15
    cluster.start_primary(write_timeout="30s")
    router = start_router(cluster, client_buffer_limit="16MiB")
    assert router.connect().call("SET", "large", value) == "OK"
    requests = b"".join(map(encode_command, commands))

    def run_pipeline(_):
        with Client(router.port) as client, ThreadPoolExecutor(1) as sender:
            sender.submit(client.socket.sendall, requests)
            return [get_error_code(client.receive()) for _ in commands]

    with ThreadPoolExecutor(client_count) as executor:
        counts = Counter(code for codes in executor.map(run_pipeline, range(client_count)) for code in codes)
    assert counts == {None: client_count * len(commands)}


@pytest.mark.log_nodes
@pytest.mark.parametrize("is_transaction", [False, True])
def test_every_deleted_value_reaches_its_steady_receiver(cluster, is_transaction):
    """The values are six times the router's limit. Each client receives at ten times the rate that avoids eviction."""
    chunk_bytes, keys = 128 << 10, range(16)
    values = [random.Random(key).randbytes(6 * MIB) for key in keys]
    writer = cluster.start_primary(memory_cache="1GiB").connect()
    assert {writer.call("SET", key, values[key]) for key in keys} == {"OK"}
    router = start_router(cluster, client_buffer_limit="16MiB")

    def receive_value(key):
        commands, expected = [["GETDEL", key]], b"$%d\r\n%b\r\n" % (len(values[key]), values[key])
        if is_transaction:
            commands, expected = [["MULTI"], *commands, ["EXEC"]], b"+OK\r\n+QUEUED\r\n*1\r\n" + expected
        expected += b"+PONG\r\n"
        with Client(router.port) as client:
            client.socket.sendall(b"".join(map(encode_command, [*commands, ["PING"]])))
            for offset in range(0, len(expected), chunk_bytes):
                chunk = expected[offset : offset + chunk_bytes]
                if client.stream.read(len(chunk)) != chunk:
                    return False
                time.sleep(0.06)
        return True

    with ThreadPoolExecutor(len(keys)) as executor:
        assert list(executor.map(receive_value, keys)) == [True] * len(keys)
