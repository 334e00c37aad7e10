import random
import signal

import pytest

from harness.client import LATEST, WAIT, get_error_code
from harness.waiting import wait_until

pytestmark = pytest.mark.sanitizer


def put_rows(client, keys):
    """Returns the rows and the last position."""
    rows = {b"%05d" % key: random.Random(key).randbytes(500) for key in keys}
    positions = client.call_pipelined(["ROW.PUT", "table", key, value] for key, value in rows.items())
    assert not any(map(get_error_code, positions)), positions
    return rows, positions[-1]


def scan_rows(client, *options):
    result = client.read("ROW.SCAN", "table", "LIMIT", 100_000, *options).result
    return dict(zip(result[::2], result[1::2], strict=True))


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGTERM], ids=lambda number: number.name)
@pytest.mark.parametrize("checkpoint_interval", ["50ms", "1h"])
def test_restarted_primary_has_every_acknowledged_write(cluster, checkpoint_interval, signal_number):
    primary = cluster.start_primary(checkpoint_interval=checkpoint_interval)
    last_position = primary.connect().write("TABLE.CREATE", "table")
    expected_rows = {}
    for first_key in range(0, 900, 300):
        client = primary.connect()
        assert client.write("ROW.DEL", "table", "missing") > last_position
        rows, last_position = put_rows(client, range(first_key, first_key + 300))
        expected_rows |= rows
        assert primary.stop(signal_number) == (0 if signal_number == signal.SIGTERM else -signal.SIGKILL)
        primary.restart()
        primary.wait_until_primary()
        assert scan_rows(primary.connect(), "AFTER", 0) == expected_rows


@pytest.mark.parametrize("is_primary_running", [True, False])
@pytest.mark.parametrize("checkpoint_interval", ["50ms", "1h"])
def test_restarted_follower_never_goes_backward(cluster, checkpoint_interval, is_primary_running):
    primary = cluster.start_primary(checkpoint_interval=checkpoint_interval)
    follower = cluster.start_follower()
    writer = primary.connect()
    writer.write("TABLE.CREATE", "table")
    rows, position = put_rows(writer, range(500))
    follower.connect().read("TABLE.LIST", "AFTER", position, *WAIT)
    if not is_primary_running:
        primary.kill()

    follower.restart()
    info = wait_until(lambda: (fields := follower.get_info()) and "applied_position" in fields and fields, "it serves")
    assert info["applied_position"] >= position
    assert scan_rows(follower.connect(), "AFTER", 0) == rows
    assert scan_rows(follower.connect(), *LATEST) == rows


def test_follower_finds_a_primary_at_a_new_address(cluster):
    old_primary = cluster.start_primary()
    reader = cluster.start_follower().connect()
    old_primary.connect().write("TABLE.CREATE", "table")
    old_primary.kill()
    new_primary = cluster.start_primary()
    rows, position = put_rows(new_primary.connect(), range(10))
    assert scan_rows(reader, "AFTER", position, *WAIT) == rows
    wait_until(
        lambda: new_primary.address in reader.expect_error("READONLY", "TABLE.DROP", "table").text,
        "READONLY names the new primary",
    )


def test_data_larger_than_the_memory_cache(cluster):
    primary = cluster.start_primary(memory_cache="1MiB")
    writer = primary.connect()
    writer.write("TABLE.CREATE", "table")
    rows, position = put_rows(writer, range(8000))
    primary.wait_for_checkpoint(position)
    follower = cluster.start_follower(memory_cache="1MiB")
    reader = follower.connect()
    assert scan_rows(reader, *LATEST) == rows
    keys = random.Random(0).sample(sorted(rows), 500)
    assert [reply[2] for reply in reader.call_pipelined(["ROW.GET", "table", key] for key in keys)] == [
        rows[key] for key in keys
    ]
    assert follower.get_info()["reads_store_miss_total"] > 0


def corrupt_objects(store, prefix):
    """Flips one bit in every 1,000 bytes of each object, and returns the original bodies."""
    originals = {key: store.get_object(key) for key in store.list_objects(prefix)}
    assert originals
    for key, body in originals.items():
        corrupted = bytearray(body)
        for offset in range(min(len(body) // 2, 500), len(body), 1000):
            corrupted[offset] ^= 1
        store.put_object(key, bytes(corrupted))
    return originals


def test_corrupt_page_is_never_served(cluster):
    primary = cluster.start_primary()
    writer = primary.connect()
    writer.write("TABLE.CREATE", "table")
    rows, position = put_rows(writer, range(200))
    primary.wait_for_checkpoint(position)
    assert primary.stop() == 0
    originals = corrupt_objects(cluster.store, "packs/")

    reader = cluster.start_follower().connect()
    error = reader.expect_error("UNAVAILABLE", "ROW.GET", "table", "00100", *LATEST)
    assert "checksum" in error.text
    reader.expect_error("UNAVAILABLE", "ROW.SCAN", "table", *LATEST)

    for key, body in originals.items():
        cluster.store.put_object(key, body)
    assert scan_rows(reader, *LATEST) == rows


@pytest.mark.parametrize("command", ["primary", "follower"])
def test_corrupt_log_segment_is_never_skipped(cluster, command):
    primary = cluster.start_primary(checkpoint_interval="1h")
    writer = primary.connect()
    writer.write("TABLE.CREATE", "table")
    rows, _ = put_rows(writer, range(50))
    primary.kill()
    originals = corrupt_objects(cluster.store, "log/")

    node = cluster.spawn_node(command)
    wait_until(lambda: "log/" in node.read_log(), "the log names the corrupt segment")
    try:
        node.connect().expect_error("LOADING", "ROW.SCAN", "table", "AFTER", 0)
    except ConnectionError:
        assert node.wait_for_exit() > 0

    for key, body in originals.items():
        cluster.store.put_object(key, body)
    node.restart()
    node.wait_until_serving()
    assert scan_rows(node.connect(), *LATEST) == rows
