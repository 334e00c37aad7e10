"""Reads beyond the CPU capacity of a follower with one reader thread."""

import math
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from threading import Event, Semaphore

import pytest

from harness.client import encode_command, get_error_code

ROW_COUNT = 6000
OVERLOAD_FACTOR = 5
# It steps over the deleted rows: much work for a small request and a small reply.
COSTLY_SCAN = ["ROW.SCAN", "orders", "LIMIT", 1]
EXPECTED_ROWS = [b"last", b"value"]
BURST_FAILURE_REASON = "a sender of large bursts is taken for a bulk pipeline, and is slowed down instead of refused"


@pytest.fixture
def follower(cluster):
    writer = cluster.start_primary(checkpoint_interval="1h").connect()
    writer.write("TABLE.CREATE", "orders")
    writer.write("ROW.PUT", "orders", "last", "value")
    writer.write("ROW.DEL", "orders", *(f"deleted{index}" for index in range(ROW_COUNT)))
    return cluster.start_follower(threads=1)


def measure_scan_time_s(client):
    """Loads are sized by it, because sanitizers make a scan many times slower."""
    client.read_latest(*COSTLY_SCAN)
    start_time = time.monotonic()
    client.call_pipelined([COSTLY_SCAN] * 20)
    return (time.monotonic() - start_time) / 20


def receive_until_pong(client, refused):
    """Returns the replies. Each is the right answer, a refusal, or an ECHO's."""
    replies = []
    while (reply := client.receive()) != "PONG":
        if get_error_code(reply):
            assert reply.text == "UNAVAILABLE the node is overloaded"
            refused.set()
        replies.append(reply)
    return replies


# Not strict: the size of the bursts depends on the machine's load.
@pytest.mark.parametrize(
    "keeps_schedule",
    [False, pytest.param(True, marks=pytest.mark.xfail(reason=BURST_FAILURE_REASON, strict=False))],
)
def test_open_loop_clients_are_refused_and_others_are_served(follower, keeps_schedule):
    """A sender that keeps its schedule makes up for each delay with a burst."""
    clients = [follower.connect() for _ in range(16)]
    bystander = follower.connect()
    refused = Event()
    # A measurement that is preempted would give a load below the capacity.
    round_time_s = len(clients) * min(measure_scan_time_s(bystander) for _ in range(20)) / OVERLOAD_FACTOR
    scan_count = math.ceil(0.005 / round_time_s)
    with ThreadPoolExecutor(len(clients)) as pool:
        futures = [pool.submit(receive_until_pong, client, refused) for client in clients]
        next_round_time = time.monotonic()
        deadline = next_round_time + 10
        round_count = 0
        while not refused.is_set() and time.monotonic() < deadline:
            next_round_time = (next_round_time if keeps_schedule else time.monotonic()) + scan_count * round_time_s
            for client in clients:
                client.socket.sendall(encode_command(COSTLY_SCAN) * scan_count + encode_command(["ECHO", round_count]))
            round_count += 1
            time.sleep(max(0, next_round_time - time.monotonic()))
        assert bystander.read_latest(*COSTLY_SCAN) == EXPECTED_ROWS
        for client in clients:
            client.send("PING")
        all_replies = [future.result() for future in futures]

    refusal_count = 0
    for replies in all_replies:
        assert replies[scan_count :: scan_count + 1] == [b"%d" % index for index in range(round_count)]
        del replies[scan_count :: scan_count + 1]
        assert all(get_error_code(reply) or reply[2] == EXPECTED_ROWS for reply in replies)
        refusal_count += sum(get_error_code(reply) is not None for reply in replies)
    assert follower.get_info()["reads_shed_total"] == refusal_count > 0
    assert all(client.read(*COSTLY_SCAN).result == EXPECTED_ROWS for client in clients)


# Not strict: the node refuses if it happens to receive a burst in small parts.
@pytest.mark.xfail(reason=BURST_FAILURE_REASON, strict=False)
def test_open_loop_client_with_large_bursts_is_refused(follower):
    client = follower.connect()
    scan_count = (80 << 10) // len(encode_command(COSTLY_SCAN))
    interval_s = scan_count * min(measure_scan_time_s(client) for _ in range(20)) / OVERLOAD_FACTOR

    def send_bursts():
        while True:
            client.socket.sendall(encode_command(COSTLY_SCAN) * scan_count)
            time.sleep(interval_s)

    refused = Event()
    with ThreadPoolExecutor(2) as pool:
        pool.submit(send_bursts)
        pool.submit(receive_until_pong, client, refused)
        is_refused = refused.wait(8)
        client.socket.shutdown(socket.SHUT_RDWR)  # It ends both threads.
    assert is_refused


def send_pipelines(client, depth):
    return [reply for _ in range(3) for reply in client.call_pipelined([COSTLY_SCAN] * depth)]


def send_sliding_window(client, depth):
    client.socket.sendall(encode_command(COSTLY_SCAN) * depth)
    return [client.call(*COSTLY_SCAN) for _ in range(2 * depth)] + [client.receive() for _ in range(depth)]


@pytest.mark.parametrize("send_reads", [send_pipelines, send_sliding_window])
def test_closed_loop_clients_saturate_the_node_without_refusals(follower, send_reads):
    clients = [follower.connect() for _ in range(24)]
    bulk_reader = follower.connect()
    depth = math.ceil(0.4 / len(clients) / measure_scan_time_s(bulk_reader))  # A standing queue of 0.4 s.
    with ThreadPoolExecutor(len(clients) + 1) as pool:
        bulk_replies = pool.submit(bulk_reader.call_pipelined, [["ROW.GET", "orders", "last"]] * 100_000)
        for replies in pool.map(send_reads, clients, [depth] * len(clients)):
            assert [reply[2] for reply in replies] == [EXPECTED_ROWS] * (3 * depth)
        assert {reply[2] for reply in bulk_replies.result()} == {b"value"}
    assert follower.get_info()["reads_shed_total"] == 0


def test_pipeline_in_one_piece_is_not_refused_on_a_slow_link(follower):
    """It arrives like the bursts of an open-loop client, as with a TCP window of 80 KiB and a round trip of 20 ms."""
    client = follower.connect()
    scan_count = (80 << 10) // len(encode_command(COSTLY_SCAN))

    def send_pipeline():
        for _ in range(100):
            client.socket.sendall(encode_command(COSTLY_SCAN) * scan_count)
            time.sleep(0.02)

    refused = Event()
    with ThreadPoolExecutor(2) as pool:
        pool.submit(send_pipeline)
        pool.submit(receive_until_pong, client, refused)
        is_refused = refused.wait(8)
        client.socket.shutdown(socket.SHUT_RDWR)  # It ends both threads.
    assert not is_refused


# Not strict: how fast the window fills depends on the machine's load.
@pytest.mark.heavy
@pytest.mark.xfail(reason="a window that fills slowly looks like a growing backlog", strict=False)
def test_bounded_window_that_fills_slowly_is_not_refused(cluster):
    node = cluster.start_primary(threads=1, memory_cache="512MiB")
    writer = node.connect()
    writer.write("TABLE.CREATE", "t")
    for start in range(0, 4 * 10**5, 10**5):
        rows = [part for index in range(start, start + 10**5) for part in (b"%08d" % index, b"paid")]
        position = writer.write("ROW.PUT", "t", *rows)
    node.wait_for_checkpoint(position)
    deadline = time.monotonic() + 14

    def send_requests(client, window):
        while window.acquire(timeout=30) and time.monotonic() < deadline:
            client.send("ROW.COUNT", "t", "FROM", "!")
            time.sleep(0.04)
        client.send("PING")

    def count_refusals(client):
        window, refusal_count = Semaphore(128), 0
        executor.submit(send_requests, client, window)
        while (reply := client.receive()) != "PONG":
            refusal_count += get_error_code(reply) is not None
            window.release()
        return refusal_count

    with ThreadPoolExecutor(16) as executor:
        assert sum(executor.map(count_refusals, [node.connect() for _ in range(8)])) == 0
