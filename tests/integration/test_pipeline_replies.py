"""Each request of a pipeline gets its reply: in a store outage, and when the connection ends."""

import signal
import time
from contextlib import suppress

from harness.client import encode_command, get_error_code
from harness.router import start_router
from harness.waiting import wait_until

WRITE_AND_READ = [["ROW.INCRBY", "stock", "item", 1], ["ROW.GET", "stock", "item", "AFTER", 0]]


def test_writes_between_reads_share_one_timeout(cluster):
    client = cluster.start_primary(write_timeout="2s", checkpoint_interval="1h").connect()
    wait_until(lambda: get_error_code(client.call("TABLE.CREATE", "stock")) in (None, "EXISTS"), "the table exists")
    cluster.page_store.set_faults({"fault": "stall", "methods": ["PUT"]})
    codes = [get_error_code(reply) for reply in client.call_pipelined(WRITE_AND_READ * 4)]
    # A write with a timeout of its own would enter the log, and so be INDETERMINATE too.
    assert codes == ["INDETERMINATE", None] + ["UNAVAILABLE", None] * 3
    cluster.page_store.set_faults()
    wait_until(lambda: isinstance(client.call("ROW.PUT", "stock", "item", 0), int), "the connection writes again")


def test_a_pipeline_of_successful_writes_may_outlast_the_timeout(cluster):
    cluster.start_store("s3")
    client = cluster.start_primary(write_timeout="5s").connect()
    client.write("TABLE.CREATE", "stock")
    client.socket.sendall(b"".join(map(encode_command, WRITE_AND_READ)) * 400)
    deadline = time.monotonic() + 6
    for count in range(1, 401):
        assert (client.receive()[1], client.receive()[2]) == (count, b"%d" % count)
        if time.monotonic() > deadline:
            break


def test_late_input_does_not_destroy_the_last_replies(writer, table):
    value = bytes(400_000)  # It exceeds the client's receive buffer, and fits into the node's send buffer.
    writer.write("ROW.PUT", table, "key", value)
    writer.socket.sendall(encode_command(["ROW.GET", table, "key", "AFTER", 0]) + encode_command(["QUIT"]))
    time.sleep(2)  # The client is slow.
    with suppress(OSError):
        writer.send("PING")
    assert writer.receive()[2] == value
    assert writer.receive() == "OK"


def get_slow_read_percentage(client):
    problem = client.get_info().get("problem_reads_slow", "0%")
    return float(problem.partition("%")[0].split()[-1])


def test_reads_behind_a_wait_for_freshness_are_not_slow(cluster):
    cluster.start_store("s3")
    cluster.start_primary().connect().write("TABLE.CREATE", "stock")
    client = cluster.start_follower(threads=1).connect()
    for _ in range(30):
        client.call_pipelined([["ROW.GET", "stock", "item", "LATEST", "WAIT", 30_000]] * 50)
        time.sleep(0.05)
    # A busy machine delays some reads, but not almost all.
    assert get_slow_read_percentage(client) < 90


def test_reads_behind_a_write_are_not_slow(cluster):
    cluster.start_store("s3")
    client = cluster.start_primary(threads=1).connect()
    client.write("TABLE.CREATE", "stock")
    for _ in range(80):
        client.call_pipelined(WRITE_AND_READ)
    assert get_slow_read_percentage(client) < 90


def test_routed_snapshots_share_one_wait(cluster):
    cluster.start_primary().connect().write("TABLE.CREATE", "stock")
    cluster.start_follower()
    client = start_router(cluster).connect()

    def build_snapshot_commands(*options):
        return [["SNAPSHOT.BEGIN", "WAIT", 30_000], ["ROW.GET", "stock", "item", *options], ["SNAPSHOT.END"]]

    start_time = time.monotonic()
    replies = client.call_pipelined(
        build_snapshot_commands("MAXSTALE", 0, "WAIT", 1000) * 30 + build_snapshot_commands("MAXSTALE", 60_000)
    )
    assert time.monotonic() - start_time < 15
    *refusals, last_reply = replies[1::3]
    assert [get_error_code(reply) for reply in refusals] == ["STALE"] * 30
    assert last_reply[2] is None


def test_a_stopping_node_answers_the_transaction_that_it_is_receiving(cluster):
    primary = cluster.start_primary(threads=1)
    client, idle_client = primary.connect(), primary.connect()
    idle_client.write("TABLE.CREATE", "stock")
    assert client.call_pipelined([["MULTI"], ["ROW.PUT", "stock", "item", 1]]) == ["OK", "QUEUED"]
    primary.send_signal(signal.SIGTERM)
    assert idle_client.socket.recv(1) == b""
    client.expect_error("READONLY", "EXEC")
    assert primary.wait_for_exit() == 0
