"""LOG.READ across failovers and faults of the store."""

import random
import threading

import pytest

from harness.client import Client, get_error_code
from harness.feed import TRANSIENT_ERROR_CODES, read_feed, replay_records
from harness.transfer import read_tables
from harness.waiting import wait_until

TABLE_NAMES = [f"shop{shop}:{table}" for shop in range(2) for table in "abc"]


def generate_transaction(generator):
    """Its first write commits, unless a later one names a table that does not exist."""
    commands = [["ROW.INCRBY", "counter", "count", 1]]
    for _ in range(generator.randint(1, 2)):
        table, key = generator.choice(TABLE_NAMES), generator.randrange(20)
        choices = [
            ["ROW.PUT", table, key, generator.randbytes(generator.choice([5, 2000]))],
            ["ROW.DEL", table, key],
            ["TABLE.CREATE", table],
            ["TABLE.RENAME", table, table[:-1] + generator.choice("abc")],
            ["TABLE.TRUNCATE", table],
            ["TABLE.DROP", table],
        ]
        commands += generator.choices(choices, [20, 5, 4, 2, 1, 1])
    return commands


class Background:
    """Repeats `run_step` with a connection to one of `nodes`, and changes the node after an error and now and then."""

    def __init__(self, nodes, seed, run_step):
        self._is_stopped = False
        self._error = None
        self._thread = threading.Thread(target=self._run, args=(nodes, random.Random(seed), run_step), daemon=True)
        self._thread.start()

    def _run(self, nodes, generator, run_step):
        while not self._is_stopped:
            try:
                with Client(generator.choice(nodes).port) as client:
                    while not self._is_stopped and run_step(client, generator) and generator.random() < 0.97:
                        pass
            except OSError:
                pass
            except AssertionError as error:
                self._error = error
                return

    def stop(self):
        self._is_stopped = True
        self._thread.join()
        assert self._error is None


class Consumer:
    def __init__(self, prefix):
        self.prefix, self.cursor, self.records = prefix, 0, []

    def read_batch(self, client, generator):
        limit = generator.choice([1, 7, 1000])
        reply = client.call("LOG.READ", self.cursor, "PREFIX", self.prefix, "LIMIT", limit, "WAIT", 100)
        if not isinstance(reply, list):
            assert reply.code in TRANSIENT_ERROR_CODES, reply
            return False
        self.cursor = reply[0]
        self.records += reply[1]
        return True


@pytest.mark.sanitizer
@pytest.mark.parametrize("uses_log_nodes", [False, True], ids=["store", "log-nodes"])
def test_consumers_get_every_change_once_across_failovers(cluster, uses_log_nodes):
    cluster.uses_log_nodes = uses_log_nodes
    nodes = [
        cluster.start_primary(create_history="24h"),
        cluster.start_follower(promotable=True),
        cluster.start_follower(promotable=True),
    ]
    nodes[0].connect().write("TABLE.CREATE", "counter", *TABLE_NAMES)
    acknowledged_positions = []

    def write_transaction(client, generator):
        reply = client.call_pipelined([["MULTI"], *generate_transaction(generator), ["EXEC"]])[-1]
        if isinstance(reply, list):
            acknowledged_positions.append(reply[-1])
        return isinstance(reply, list) or reply.code in ("NOTABLE", "EXISTS")

    def wait_for_writes():
        count = len(acknowledged_positions) + 40
        wait_until(lambda: len(acknowledged_positions) >= count, "writes commit")
        return wait_until(lambda: next((node for node in nodes if node.has_info(role="primary")), None), "a primary")

    consumers = [Consumer(""), Consumer("shop0:"), Consumer("shop1:")]
    writers = [Background(nodes, seed, write_transaction) for seed in range(2)]
    readers = [Background(nodes, seed, consumer.read_batch) for seed, consumer in enumerate(consumers)]
    try:
        for _ in range(2):
            wait_for_writes().restart()
        primary = wait_for_writes()
        for writer in writers:
            writer.stop()
        client = primary.connect()
        # It follows every write whose outcome is unknown.
        end_position = client.write("TABLE.CREATE", "end")
        wait_until(lambda: min(consumer.cursor for consumer in consumers) >= end_position, "the consumers finish")
    finally:
        for thread in writers + readers:
            thread.stop()

    records = consumers[0].records
    assert set(acknowledged_positions) <= {position for position, _ in records}
    counts = [int(change[3]) for _, changes in records for change in changes if change[:2] == [b"put", b"counter"]]
    assert counts == list(range(1, len(counts) + 1))
    late_client = cluster.start_follower().connect()
    for consumer in consumers:
        assert replay_records(consumer.records, {}) == read_tables(client, consumer.prefix)
        assert read_feed(late_client, 0, end_position, "PREFIX", consumer.prefix, "LIMIT", 1000) == consumer.records


@pytest.mark.page_store
def test_batches_that_only_log_nodes_have(cluster):
    cluster.uses_log_nodes = True
    primary = cluster.start_primary(create_history="24h")
    follower = cluster.start_follower()
    writer, early_reader, late_reader = primary.connect(), primary.connect(), follower.connect()
    cursor = writer.write("TABLE.CREATE", "orders")
    assert early_reader.call("LOG.READ", cursor, "WAIT", 0) == [cursor, []]
    cluster.page_store.set_faults({"fault": "status_503", "methods": ["PUT"]})
    position = writer.write("ROW.PUT", "orders", "1", "unstored")
    expected = [[position, [[b"put", b"orders", b"1", b"unstored"]]]]
    assert read_feed(early_reader, cursor, position) == expected

    # This node had no consumer when it applied the batch, so it waits for the store.
    late_reader.read("ROW.GET", "orders", "1", "AFTER", position, "WAIT", 30_000)
    late_reader.send("LOG.READ", cursor)
    cluster.page_store.set_faults()
    reply = late_reader.receive()
    assert reply == [position, expected] or reply.code == "UNAVAILABLE"
    assert read_feed(late_reader, cursor, position) == expected


@pytest.mark.log_nodes
def test_isolated_node_ends_a_long_wait(cluster):
    primary = cluster.start_primary(create_history="24h")
    cursor = primary.connect().write("TABLE.CREATE", "orders")
    reader = cluster.start_follower().connect()
    reader.send("LOG.READ", cursor, "WAIT", 3_600_000)
    cluster.store.pause()
    primary.pause()
    assert reader.receive() == [cursor, []]


def test_lost_segment_is_never_skipped(cluster):
    cluster.uses_log_nodes = False  # Each write then has a segment of its own.
    primary = cluster.start_primary(create_history="24h")
    writer = primary.connect()
    writer.write("TABLE.CREATE", "orders")
    positions = [writer.write("ROW.PUT", "orders", index, f"value-{index}") for index in range(3)]
    primary.wait_for_checkpoint(positions[-1])
    [lost_key] = (key for key in cluster.store.list_objects("log/") if b"value-1" in cluster.store.get_object(key))
    cluster.store.delete_object(lost_key)

    reader = cluster.start_follower().connect()
    assert read_feed(reader, 0, positions[0])[-1][0] == positions[0]
    wait_until(
        lambda: "no longer has the segment" in reader.expect_error("UNAVAILABLE", "LOG.READ", positions[0]).text,
        "the node reports the segment",
    )


def test_waiting_consumer_learns_that_its_cursor_is_a_lost_write(cluster):
    cluster.uses_log_nodes = True
    primary = cluster.start_primary(use_proxies=True, create_history="1h")
    follower = cluster.start_follower(use_proxies=True)
    primary.store_proxy.reject_requests("PUT")
    cursor = primary.connect().write("TABLE.CREATE", "lost")
    follower.wait_for_info(applied_position=cursor)
    follower.store_proxy.block()
    for node in [primary, *cluster.log_nodes]:
        node.kill()
    cluster.accept_loss_of_log()
    successor = cluster.start_primary()
    for name in ("first", "second"):
        successor.wait_for_checkpoint(successor.connect().write("TABLE.CREATE", name))
    client = follower.connect()
    client.send("LOG.READ", cursor)
    follower.store_proxy.heal()
    while (reply := client.receive()) == [cursor, []]:
        client.send("LOG.READ", cursor)
    assert get_error_code(reply) == "DIVERGED", reply
