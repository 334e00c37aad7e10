"""Faults at a time when acknowledged writes are only on the log nodes."""

import itertools
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from random import Random

import pytest

from harness.client import WAIT, get_error_code
from harness.ports import format_address
from harness.volatile_disk import preload_volatile_disk
from harness.waiting import wait_until

pytestmark = pytest.mark.page_store

# A follower takes over only on PROMOTE, or once the primary has exited.
NODE_OPTIONS = {"use_proxies": True, "failover_timeout": "1h", "memory_cache": "1GiB", "write_timeout": "60s"}
WRITER_COUNT = 4
SLOT_DURATION_S = 0.25


def stop_uploads(primary):
    """Returns once all further writes are only on three log nodes."""
    primary.wait_for_info(log_members_working=3)
    primary.store_proxy.block()
    primary.store_proxy.drop_connections()
    primary.store_proxy.refuse_new_connections()


def start_successor(cluster, **options):
    return cluster.start_primary(**NODE_OPTIONS | {"failover_timeout": "1s"} | options)


def increment_until_disconnected(client, key, acknowledged_values):
    with suppress(OSError):
        for size in itertools.cycle([1, 20_000]):
            commands = [("ROW.PUT", "counters", "padding", bytes(size)), ("ROW.INCRBY", "counters", key, 1)]
            _, (_, acknowledged_values[key]) = client.call_transaction(*commands)


@pytest.mark.parametrize("skips_sync", [False, True])
def test_power_loss_on_all_machines(cluster, skips_sync):
    """With `skips_sync`, it shows that the test notices log nodes that acknowledge unsynced writes."""
    controls = preload_volatile_disk(cluster)
    cluster.uses_log_nodes = True
    primary = cluster.start_primary(**NODE_OPTIONS)
    primary.connect().write("TABLE.CREATE", "counters")
    primary.connect().write("LOG.WAIT", primary.get_info()["applied_position"], *WAIT)
    stop_uploads(primary)
    if skips_sync:
        controls.skip_path.touch()
    acknowledged_values = dict.fromkeys(range(WRITER_COUNT), 0)
    with ThreadPoolExecutor(WRITER_COUNT) as executor:
        for key in acknowledged_values:
            executor.submit(increment_until_disconnected, primary.connect(), key, acknowledged_values)
        try:
            wait_until(lambda: min(acknowledged_values.values()) >= 20, "each writer has made 20 increments")
            # A log node that acknowledges a batch before its sync has ended would do so now.
            controls.hold_path.touch()
            time.sleep(0.5)
        finally:
            for process in [*cluster.log_nodes, primary]:
                process.send_signal(signal.SIGKILL)
    for process in [*cluster.log_nodes, primary]:
        process.wait_for_exit()
    for path in controls:
        path.unlink(missing_ok=True)
    cluster.get_log_file_path(cluster.log_nodes[0]).unlink()
    for node in cluster.log_nodes:
        node.restart()

    client = start_successor(cluster).connect()
    for key, acknowledged_value in acknowledged_values.items():
        value = int(client.read_latest("ROW.GET", "counters", key) or 0)
        assert value == 0 if skips_sync else value in (acknowledged_value, acknowledged_value + 1)


@pytest.mark.parametrize("has_applied_tail", [False, True])
def test_large_transaction_and_schema_changes(cluster, has_applied_tail):
    """The tail exceeds what the primary buffers for its stream, and one batch exceeds a member's window."""
    cluster.uses_log_nodes = True
    primary = cluster.start_primary(**NODE_OPTIONS)
    follower = cluster.start_follower(**NODE_OPTIONS, promotable=has_applied_tail)
    client = primary.connect()
    client.write("TABLE.CREATE", "renamed", "truncated", "dropped")
    client.write("ROW.PUT", "truncated", "old", "")
    stop_uploads(primary)
    rows = {b"%02d" % index: Random(index).randbytes(1 << 20) for index in range(40)}
    assert isinstance(client.call_transaction(*(("ROW.PUT", "renamed", *row) for row in rows.items())), list)
    client.write("TABLE.RENAME", "renamed", "large")
    client.write("TABLE.TRUNCATE", "truncated")
    client.write("TABLE.DROP", "dropped")
    position = client.write("ROW.PUT", "truncated", "new", "")
    if has_applied_tail:
        follower.connect().read("ROW.GET", "truncated", "new", "AFTER", position, *WAIT)
    else:
        follower.restart()
    primary.kill()

    if has_applied_tail:
        assert get_error_code(follower.connect().call("PROMOTE")) is None
    successor = follower if has_applied_tail else start_successor(cluster)
    for node in [successor, follower, cluster.start_follower(**NODE_OPTIONS)]:
        node.wait_until_serving()
        client = node.connect()
        assert client.read_latest("TABLE.LIST") == [b"large", b"truncated"]
        assert client.read_latest("ROW.MGET", 2, "truncated", "old", "truncated", "new") == [None, b""]
        assert all(client.read_latest("ROW.GET", "large", key) == value for key, value in rows.items())


def test_deposed_primary_without_a_store_proves_nothing(cluster):
    """It reaches the log nodes and its follower, and neither of the two can read the root."""
    cluster.uses_log_nodes = True
    primary = cluster.start_primary(**NODE_OPTIONS | {"write_timeout": "2s"})
    follower = cluster.start_follower(**NODE_OPTIONS)
    candidate = cluster.start_follower(**NODE_OPTIONS, promotable=True)
    writers = [primary.connect() for _ in range(3)]
    stop_uploads(primary)
    writers[0].write("TABLE.CREATE", "table")
    writers[0].write("ROW.PUT", "table", "key", "old")
    assert follower.connect().read_latest("ROW.GET", "table", "key") == b"old"
    follower.store_proxy.block()
    primary.pause()
    assert get_error_code(candidate.connect().call("PROMOTE")) is None
    candidate.wait_until_primary()
    candidate.connect().write("ROW.CAS", "table", "key", "EXPECT", "old", "PUT", "new")

    readers = []
    for node, options in itertools.product([primary, follower], [(), ("LATEST",), ("AFTER", 0, "LATEST")]):
        readers.append(node.connect())
        readers[-1].send("ROW.GET", "table", "key", *options, "WAIT", 2000)
    writers[0].send("ROW.CAS", "table", "key", "EXPECT", "old", "PUT", "lost")
    writers[1].send("ROW.CAS", "table", "key", "EXPECT", "new", "DEL")
    writers[2].send("TABLE.CREATE", "table")
    primary.resume()
    assert {get_error_code(reader.receive()) for reader in readers} <= {"STALE", "UNAVAILABLE"}
    assert {get_error_code(writer.receive()) for writer in writers} <= {"INDETERMINATE", "UNAVAILABLE", "READONLY"}
    for node in (primary, follower):
        node.store_proxy.heal()
    for node in (primary, follower):
        assert node.connect().read_latest("ROW.GET", "table", "key") == b"new"


def test_second_candidate_finds_a_longer_tail(cluster):
    """The uncommitted batches continue a slot that the first candidate has stored, and then start another one."""
    primary = cluster.start_primary(**NODE_OPTIONS, checkpoint_interval="1h")
    links = [cluster.start_proxy(cluster.start_log_node().port) for _ in range(3)]
    assert cluster.run_log_command(nodes=",".join(format_address(link.port) for link in links)).returncode == 0
    follower = cluster.start_follower(**NODE_OPTIONS)
    first, second = [
        cluster.start_follower(**NODE_OPTIONS, promotable=True, checkpoint_interval="1h") for _ in range(2)
    ]
    client = primary.connect()
    client.write("TABLE.CREATE", "table")
    stop_uploads(primary)
    # After an idle period, the first write closes its slot at once.
    for _ in range(2):
        client.write("ROW.PUT", "table", "0", "committed")
    for link in links[1:]:
        link.drop_connections()
    for key in "12":
        client.send("ROW.PUT", "table", key, f"uncommitted {key}")
        time.sleep(2 * SLOT_DURATION_S)
    wait_until(lambda: b"uncommitted 2" in cluster.read_log_file(cluster.log_nodes[0]), "one member has both batches")
    primary.kill()

    links[0].block()
    term = first.get_info()["term"] + 1
    cluster.page_store.set_faults(
        {"fault": "lose_reply", "hang": True, "methods": ["PUT"], "key_contains": f"/log/{term:010}/"}
    )
    first.connect().send("PROMOTE")
    cluster.page_store.wait_for_injections(1)
    time.sleep(SLOT_DURATION_S)
    first.kill()
    cluster.page_store.set_faults()
    links[0].heal()
    links[1].block()
    second.connect().send("PROMOTE")
    second.wait_until_primary()
    second.connect().write("ROW.PUT", "table", "3", "later")
    read = ("ROW.MGET", 4, *(part for key in "0123" for part in ("table", key)))
    values = second.connect().read_latest(*read)
    # The writes survive if the machine is so slow that the first one starts a slot.
    assert values in (
        [b"committed", *middle, b"later"] for middle in ([None] * 2, [b"uncommitted 1", b"uncommitted 2"])
    )
    for node in (follower, cluster.start_follower(**NODE_OPTIONS)):
        assert node.connect().read_latest(*read) == values
