"""A cached read on an open routed connection is served in a store outage."""

import os
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.client import get_error_code
from harness.router import start_router
from harness.waiting import TIMEOUT_S

TABLES = [f"shop{index}:orders" for index in range(24)]
ROW_COUNT = 60


def get_checkpoint_ids(clients):
    return [client.get_info()["checkpoint_id"] for client in clients]


def pause_store(cluster, writer, followers):
    """Pauses the store while only one of `followers` has adopted the newest checkpoint."""
    clients = [follower.connect() for follower in followers]
    for _ in range(30):
        previous_id = max(get_checkpoint_ids(clients))
        writer.write("ROW.PUT", "counter", "key", os.urandom(8))
        deadline = time.monotonic() + TIMEOUT_S
        while max(get_checkpoint_ids(clients)) == previous_id:
            assert time.monotonic() < deadline, f"no follower adopted a checkpoint after {previous_id}"
        cluster.store.pause()
        time.sleep(0.5)
        checkpoint_ids = get_checkpoint_ids(clients)
        if checkpoint_ids.count(max(checkpoint_ids)) == 1:
            return checkpoint_ids
        cluster.store.resume()
        time.sleep(1)
    raise AssertionError("the followers adopted 30 checkpoints at the same time")


@pytest.mark.page_store
@pytest.mark.heavy
def test_cached_reads_are_served_if_the_outage_begins_between_two_adoptions(cluster):
    cluster.start_store("s3")
    primary = cluster.start_primary(memory_cache="6MiB")  # Too small to prewarm the whole database.
    writer = primary.connect()
    writer.write("TABLE.CREATE", "counter", *TABLES, *[table + ":empty" for table in TABLES])
    writes = [("ROW.PUT", table, row, os.urandom(10_000)) for table in TABLES for row in range(ROW_COUNT)]
    primary.wait_for_checkpoint(writer.call_transaction(*writes)[0])
    primary.kill()
    primary.restart()  # Its cache is now empty, as for rows that were written long ago.
    primary.wait_until_primary()
    followers = [cluster.start_follower(memory_cache="6MiB") for _ in range(4)]
    router = start_router(cluster)
    time.sleep(4)  # The slow start of the router's weights.

    # Each row is cached on its tenant's first follower. Hedges and the second choice also cache some elsewhere.
    clients = [router.connect() for _ in TABLES]

    def fill_caches(client, table):
        for row in [*range(ROW_COUNT - 20, ROW_COUNT)] * 2:
            client.read("ROW.GET", table, row)

    with ThreadPoolExecutor(len(TABLES)) as executor:
        list(executor.map(fill_caches, clients, TABLES))
    print("checkpoint ids:", pause_store(cluster, primary.connect(), followers))

    def read_rows(client, table):
        # Like a pooled connection, each serves several tenants. These reads need no page.
        for other_table in TABLES:
            client.read("ROW.COUNT", other_table + ":empty")
        start_time = time.monotonic()
        return get_error_code(client.call("ROW.GET", table, ROW_COUNT - 1)), round(time.monotonic() - start_time, 1)

    with ThreadPoolExecutor(len(TABLES)) as executor:
        results = list(executor.map(read_rows, clients, TABLES))
    cluster.store.resume()
    print(results)
    assert [error_code for error_code, _ in results if error_code] == []
