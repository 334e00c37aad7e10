"""With any requests, a follower with --memory-cache 512MiB stays within 1 GiB.

A tenant has loaded its catalog in transactions of 200,000 small rows. Consumers then read that log
at 2 MiB/s each. In the
trigger they are at different cursors, and in the control at the same one. A LOG.READ that waits for the memory of its
reply keeps its decoded segments, which no limit counts.
"""

import socket
import threading
import time

import pytest

from harness.client import encode_command
from harness.default_cluster import use_default_options_and_history

pytestmark = pytest.mark.known_issue("no budget covers the feed's chunks", is_long=True)

TRANSACTION_COUNT = 100
ROW_COUNT = 200_000
MAX_RESIDENT_MIB = 1024
DURATION_S = 25


def read_record(port, cursor, is_stopped):
    """Repeats the request after a refusal, as docs/change-feed.md says."""
    first_byte = b"-"
    while first_byte == b"-" and not is_stopped.is_set():
        with socket.create_connection(("127.0.0.1", port), timeout=60) as connection:
            connection.sendall(encode_command(["LOG.READ", cursor, "PREFIX", "acme:"]) + encode_command(["QUIT"]))
            first_byte = connection.recv(1)
            while connection.recv(1 << 20, socket.MSG_WAITALL) and first_byte == b"*" and not is_stopped.wait(0.5):
                pass


def test_feed_stays_within_memory_limit(cluster, has_trigger):
    use_default_options_and_history(cluster)
    primary = cluster.start_primary()
    writer = primary.connect()
    positions = [writer.write("TABLE.CREATE", "acme:stock")]
    request = encode_command(["ROW.PUT", "acme:stock", *(field for key in range(ROW_COUNT) for field in (key, "5"))])
    for _ in range(TRANSACTION_COUNT):
        writer.socket.sendall(request)
        positions.append(writer.receive())
    primary.wait_for_checkpoint(positions.pop())
    follower = cluster.start_follower(memory_cache="512MiB")

    is_stopped = threading.Event()
    for cursor in positions if has_trigger else [positions[0]] * TRANSACTION_COUNT:
        threading.Thread(target=read_record, args=(follower.port, cursor, is_stopped), daemon=True).start()
    time.sleep(DURATION_S)
    is_stopped.set()
    peak_mib = follower.get_peak_resident_bytes() >> 20
    print(f"the peak resident memory is {peak_mib} MiB")
    assert peak_mib <= MAX_RESIDENT_MIB, f"expected at most {MAX_RESIDENT_MIB} MiB of resident memory, got {peak_mib}"
