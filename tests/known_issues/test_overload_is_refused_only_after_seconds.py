"""A node refuses no read in the first 2 s of an overload, so the reads of that time wait for seconds."""

import math
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.client import encode_command

pytestmark = pytest.mark.known_issue(
    "the start of an overload cannot be told from a stall or a cold cache", is_long=True
)

DELETED_ROW_COUNT = 6000
COSTLY_SCAN = ["ROW.SCAN", "orders", "LIMIT", 1]  # It steps over the deleted rows.
CLIENT_COUNT = 16
DURATION_S = 6
MAX_DELAY_S = 0.5


def measure_scan_time_s(client):
    start_time = time.monotonic()
    client.call_pipelined([COSTLY_SCAN] * 20)
    return (time.monotonic() - start_time) / 20


def measure_max_delay_s(client):
    """Each ECHO has the time at which it was sent."""
    max_delay_s = 0.0
    while (reply := client.receive()) != "PONG":
        if isinstance(reply, bytes):
            max_delay_s = max(max_delay_s, time.monotonic() - float(reply))
    return max_delay_s


def test_reads_are_answered_or_refused_promptly(cluster, has_trigger):
    """Open-loop clients send three times the capacity of the only reader thread, or a tenth of it in the control."""
    writer = cluster.start_primary(checkpoint_interval="1h").connect()
    writer.write("TABLE.CREATE", "orders")
    writer.write("ROW.PUT", "orders", "last", "value")
    writer.write("ROW.DEL", "orders", *(f"deleted{index}" for index in range(DELETED_ROW_COUNT)))
    follower = cluster.start_follower(threads=1)
    clients = [follower.connect() for _ in range(CLIENT_COUNT)]
    for client in clients:
        client.read_latest(*COSTLY_SCAN)
    round_time_s = CLIENT_COUNT * min(measure_scan_time_s(clients[0]) for _ in range(20)) / (3 if has_trigger else 0.1)
    scan_count = math.ceil(0.005 / round_time_s)

    with ThreadPoolExecutor(CLIENT_COUNT) as executor:
        delays_s = executor.map(measure_max_delay_s, clients)
        deadline = time.monotonic() + DURATION_S
        while time.monotonic() < deadline:
            requests = encode_command(COSTLY_SCAN) * scan_count + encode_command(["ECHO", str(time.monotonic())])
            for client in clients:
                client.socket.sendall(requests)
            time.sleep(scan_count * round_time_s)
        for client in clients:
            client.send("PING")
        max_delay_s = max(delays_s)
    shed_count = follower.get_info()["reads_shed_total"]
    assert max_delay_s < MAX_DELAY_S, f"a read waited {max_delay_s:.1f} s, and {shed_count} were refused"
