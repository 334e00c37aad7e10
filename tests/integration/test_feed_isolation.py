"""Consumers at old cursors stay within a node's memory, and share the history by tenant."""

import random
import re
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.client import encode_command
from harness.default_cluster import use_default_options_and_history
from harness.feed import read_feed
from harness.load import MIB
from harness.waiting import poll_until, wait_until

pytestmark = pytest.mark.page_store


def test_consumers_that_wait_for_memory_keep_no_segments(cluster):
    """Each record takes 9 MB when it is decoded. The consumers do not receive their replies."""
    use_default_options_and_history(cluster)
    primary = cluster.start_primary(write_timeout="60s")
    writer = primary.connect()
    positions = [writer.write("TABLE.CREATE", "acme:stock")]
    row_count = 100_000
    request = encode_command(["ROW.PUT", "acme:stock", *(field for key in range(row_count) for field in (key, "5"))])
    for _ in range(60):
        writer.socket.sendall(request)
        positions.append(writer.receive())
    primary.wait_for_checkpoint(positions.pop())
    follower = cluster.start_follower(client_buffer_limit="128MiB", page_fetch_timeout="60s")

    consumers = [follower.connect() for _ in positions]
    for consumer, cursor in zip(consumers, positions, strict=True):
        consumer.send("LOG.READ", cursor, "PREFIX", "acme:", "WAIT", 60_000)

    def has_stopped_reading():
        byte_count = follower.get_info()["store_bytes_read_total"]
        return not poll_until(lambda: follower.get_info()["store_bytes_read_total"] > byte_count + MIB, 0.5)

    wait_until(has_stopped_reading, "all consumers have their replies or wait for memory")
    assert follower.get_peak_resident_bytes() < 400 * MIB
    for consumer in consumers:
        consumer.close()
    changes = [[b"put", b"acme:stock", b"%d" % key, b"5"] for key in sorted(range(row_count), key=str)]
    assert read_feed(follower.connect(), positions[-1], positions[-1] + 1) == [[positions[-1] + 1, changes]]


def test_consumer_gets_its_share_of_the_history_beside_a_tenant_with_many_connections(cluster):
    use_default_options_and_history(cluster)
    primary = cluster.start_primary(checkpoint_interval="200ms")
    follower = cluster.start_follower(page_fetch_timeout="60s")
    writer = primary.connect()
    positions = [writer.write("TABLE.CREATE", "busy:orders", "quiet:orders", "others:images")]
    value = random.Random(0).randbytes(MIB // 2)
    positions += [writer.write("ROW.PUT", "others:images", "image", value) for _ in range(200)]
    follower.wait_for_checkpoint(positions[-1])
    missed_count = 100
    for _ in range(missed_count):
        writer.write("ROW.PUT", "others:images", "image", value)
    end_position = writer.write("ROW.PUT", "quiet:orders", "1001", "paid")
    follower.wait_for_checkpoint(end_position)
    is_finished = threading.Event()

    def read_old_changes(seed):
        generator = random.Random(seed)
        with follower.connect() as client:
            while not is_finished.is_set():
                client.call("LOG.READ", generator.choice(positions[:-50]), "PREFIX", "busy:")

    with ThreadPoolExecutor(32) as executor:
        try:
            for seed in range(32):
                executor.submit(read_old_changes, seed)
            start_bytes = follower.get_info()["store_bytes_read_total"]
            wait_until(
                lambda: follower.get_info()["store_bytes_read_total"] > start_bytes + 32 * MIB, "the history is in use"
            )
            request = ["LOG.READ", positions[-1], "PREFIX", "quiet:", "WAIT", 60_000]
            first_info, reply, last_info = follower.connect().call_pipelined([["INFO"], request, ["INFO"]])
        finally:
            is_finished.set()
    assert reply[1] == [[end_position, [[b"put", b"quiet:orders", b"1001", b"paid"]]]]
    first, last = (int(re.search(rb"store_bytes_read_total:(\d+)", info)[1]) for info in (first_info, last_info))
    # The ratio is at least 8 if the streams have equal shares.
    assert (last - first) / (missed_count * len(value)) < 7
