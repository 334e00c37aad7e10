"""The store and the log are shared fairly among tenants, "however many connections they have".

The tenant `busy` reads the feed at old cursors, on 32 connections in the trigger and on one in the
control. The consumer
of the tenant `quiet` is three seconds of log behind, which it reads in about 1 s on an idle node, and in 2 s with an
equal share.
"""

import random
import threading
import time
from contextlib import suppress

import pytest

from harness.client import Client, ErrorReply
from harness.default_cluster import start_default_nodes

pytestmark = pytest.mark.known_issue("the feed's streams are not shared by tenant", is_long=True)

WRITE_COUNT = 300
MISSED_COUNT = 60
TIMEOUT_S = 25


def read_old_changes(port, cursors, seed, is_stopped):
    generator = random.Random(seed)
    with suppress(OSError), Client(port) as client:
        while not is_stopped.is_set():
            client.call("LOG.READ", generator.choice(cursors), "PREFIX", "busy:")


def test_consumer_catches_up_beside_busy_tenant(cluster, has_trigger):
    primary, follower = start_default_nodes(cluster, follower_count=1)
    writer = primary.connect()
    positions = [writer.write("TABLE.CREATE", "busy:orders", "quiet:orders", "others:images")]
    for index in range(WRITE_COUNT):
        writer.write("ROW.PUT", "others:images", index % 10, "v" * 1_000_000)
        positions.append(writer.write("ROW.PUT", "quiet:orders", index, "paid"))
        time.sleep(0.03)
    follower.wait_for_checkpoint(positions[-1])

    is_stopped = threading.Event()
    for seed in range(32 if has_trigger else 1):
        arguments = (follower.port, positions[:-100], seed, is_stopped)
        threading.Thread(target=read_old_changes, args=arguments, daemon=True).start()
    time.sleep(1)
    consumer, cursor, record_count, errors = follower.connect(), positions[-MISSED_COUNT - 1], 0, []
    start_time = time.monotonic()
    while record_count < MISSED_COUNT and time.monotonic() - start_time < TIMEOUT_S:
        reply = consumer.call("LOG.READ", cursor, "PREFIX", "quiet:")
        if isinstance(reply, ErrorReply):
            errors.append(reply.text)
        else:
            cursor, record_count = reply[0], record_count + len(reply[1])
            time.sleep(0.02)  # The consumer processes the batch.
    is_stopped.set()
    print(f"{record_count} records in {time.monotonic() - start_time:.1f} s")
    assert record_count == MISSED_COUNT, (
        f"expected {MISSED_COUNT} records in {TIMEOUT_S} s, got {record_count} and {len(errors)} errors: {set(errors)}"
    )
