"""One tenant's use of --client-buffer-limit does not stop the requests of another."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.client import encode_command, get_error_code
from harness.waiting import wait_until

MIB = 1 << 20


def check_increments(client, key, read_count, is_finished):
    """Checks that an increment is applied unless it is refused. Returns the last value."""
    for _ in range(read_count):
        client.receive()
    value = 0
    while value == 0 or not is_finished.is_set():
        write_reply, read_reply = client.receive(), client.receive()
        if get_error_code(write_reply) != "UNAVAILABLE":
            value += 1
            assert write_reply[1] == value, key
        assert get_error_code(read_reply) == "UNAVAILABLE" or int(read_reply[2] or 0) == value
    return value


@pytest.mark.heavy
@pytest.mark.parametrize(("limit", "keys", "row_count"), [("256MiB", ["first", "second"], 1), ("128MiB", ["first"], 3)])
def test_long_pipelines_do_not_starve_a_large_request(cluster, limit, keys, row_count):
    """With the lower limit, the unexecuted requests alone exceed the share of their tenant, so some are refused."""
    primary = cluster.start_primary(memory_cache="1GiB", client_buffer_limit=limit, write_timeout="60s")
    client = primary.connect()
    client.write("TABLE.CREATE", "bulk:stock", "quiet:files")
    client.write("ROW.PUT", "bulk:stock", "description", bytes(4000))
    read_count, is_finished, futures = 5000, threading.Event(), []
    with ThreadPoolExecutor(2) as pool:
        try:
            for key in keys:
                update = encode_command(["ROW.INCRBY", "bulk:stock", key, 1])
                update += encode_command(["ROW.GET", "bulk:stock", key])
                reads = encode_command(["ROW.GET", "bulk:stock", "description", "AFTER", 0]) * read_count
                bulk_client = primary.connect()
                bulk_client.socket.sendall(reads + update * (50 * MIB // len(update)))
                futures.append(pool.submit(check_increments, bulk_client, key, read_count, is_finished))
            client.write("ROW.PUT", "quiet:files", *["video", bytes(16 * MIB)] * row_count)
        finally:
            is_finished.set()
    assert all(future.result() > 0 for future in futures)


def test_unanswered_small_writes_are_charged_for_their_memory(cluster):
    primary = cluster.start_primary(client_buffer_limit="1GiB", write_timeout="80s")
    primary.connect().write("TABLE.CREATE", "orders")
    initial_info = primary.get_info()
    if not initial_info.get("heap_allocated_bytes"):
        pytest.skip("the allocator of this build reports no heap size")
    cluster.page_store.set_faults({"fault": "stall", "methods": ["PUT"]})
    connection_count, write_count = 40, 8000
    for _ in range(connection_count):
        primary.connect().socket.sendall(encode_command(["ROW.PUT", "orders", "k", "v"]) * write_count)
    expected_count = initial_info["writes_total"] + connection_count * write_count
    wait_until(lambda: primary.get_info()["writes_total"] == expected_count, "all writes are submitted")
    info = primary.get_info()
    uncommitted_log_bytes = 32 * MIB
    assert (
        info["heap_allocated_bytes"] - initial_info["heap_allocated_bytes"]
        <= info["client_buffer_bytes"] + uncommitted_log_bytes
    )


def test_write_that_waits_for_memory_gets_a_reply_within_the_write_timeout(cluster):
    primary = cluster.start_primary(client_buffer_limit="128MiB", write_timeout="1s")
    holder, writer = primary.connect(), primary.connect()
    holder.write("TABLE.CREATE", "files")
    request = ["ROW.PUT", "files", "video", bytes(16 * MIB)]
    assert holder.call_pipelined([["MULTI"], *[request] * 3]) == ["OK", *["QUEUED"] * 3]
    writer.socket.settimeout(4)
    reply = writer.call(*request)
    assert isinstance(reply, int) or get_error_code(reply) in ("UNAVAILABLE", "INDETERMINATE")


def start_primary_without_free_memory(cluster, write_timeout):
    """Returns the primary and a connection whose open transaction holds the memory for large requests."""
    primary = cluster.start_primary(client_buffer_limit="128MiB", write_timeout=write_timeout)
    holder = primary.connect()
    holder.write("TABLE.CREATE", "files")
    request = ["ROW.PUT", "files", "video", bytes(16 * MIB)]
    assert holder.call_pipelined([["MULTI"], *[request] * 3]) == ["OK", *["QUEUED"] * 3]
    return primary, holder


@pytest.mark.parametrize("value_bytes", [100_000, MIB])
def test_write_that_is_refused_for_memory_aborts_its_transaction(cluster, value_bytes):
    primary, _holder = start_primary_without_free_memory(cluster, "1s")
    small_write = ["ROW.PUT", "files", "small", 1]
    # These rows need over 256 KiB as mutations, even if the request itself needs no grant.
    large_write = ["ROW.PUT", "files", "large", bytes(value_bytes), *["key", ""] * 1500]
    # Further open transactions take the memory that remains for requests of this size.
    while primary.connect().call_pipelined([["MULTI"], small_write, large_write])[-1] == "QUEUED":
        pass
    replies = primary.connect().call_pipelined([["MULTI"], small_write, large_write, small_write, ["EXEC"]])
    assert replies[:2] + replies[3:4] == ["OK", "QUEUED", "QUEUED"]
    assert [get_error_code(reply) for reply in replies[2::2]] == ["UNAVAILABLE", "EXECABORT"]
    assert primary.connect().read_latest("ROW.COUNT", "files") == 0


def test_wait_for_memory_and_wait_for_the_store_share_the_write_timeout(cluster):
    primary, holder = start_primary_without_free_memory(cluster, "4s")
    writer = primary.connect()
    cluster.store.pause()
    with ThreadPoolExecutor(1) as executor:
        start_time = time.monotonic()
        reply = executor.submit(writer.call, "ROW.PUT", "files", "photo", bytes(MIB))
        time.sleep(2.5)
        holder.close()
        assert get_error_code(reply.result()) in ("UNAVAILABLE", "INDETERMINATE")
        assert time.monotonic() - start_time < 5.5
