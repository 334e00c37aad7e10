"""Merges of runs have strict priority, so one tenant's bulk update starves the base merge of another tenant."""

import random
import threading
import time

import pytest

from harness.default_cluster import use_default_options
from harness.load import load_rows, put_rows, wait_for_merges

pytestmark = pytest.mark.known_issue("merges are not scheduled by tenant", is_long=True)

BULK_TABLES = [f"bulk:table{index}" for index in range(32)]
BULK_TABLE_MB = 128
ORDER_COUNT = 64_000
DURATION_S = 45
RANDOM_BYTES = random.Random(1).randbytes(1 << 20)


def make_value(byte_count):
    offset = random.randrange(len(RANDOM_BYTES) - byte_count)
    return RANDOM_BYTES[offset : offset + byte_count]


def test_bulk_update_does_not_stop_writes_of_other_tenant(cluster, has_trigger):
    """Tenant `shop` updates 3 MB/s in a table of 64 MB. The trigger is a bulk insert of tenant `bulk`."""
    use_default_options(cluster, retention="6s", snapshot_timeout="5s")  # These only save disk space.
    primary = cluster.start_primary()
    client = primary.connect()
    client.write("TABLE.CREATE", "shop:orders", *BULK_TABLES)
    for first_index in range(0, ORDER_COUNT, 8000):
        load_rows(
            client, "shop:orders", [(b"%08d" % (first_index + offset), make_value(1000)) for offset in range(8000)]
        )
    for table in BULK_TABLES if has_trigger else []:
        for first_index in range(0, BULK_TABLE_MB, 32):
            load_rows(client, table, [(b"a%08d" % (first_index + offset), b"x" * 10**6) for offset in range(32)])
    wait_for_merges(client)
    is_stopping = threading.Event()

    def insert_bulk_rows(connection, tables):
        while not is_stopping.is_set():
            rows = [(b"k%08d" % random.randrange(100_000), make_value(4000)) for _ in range(300)]
            put_rows(connection, tables[0], rows)
            tables.append(tables.pop(0))

    threads = [
        threading.Thread(target=insert_bulk_rows, args=(primary.connect(), BULK_TABLES[index::8]))
        for index in range(8 if has_trigger else 0)
    ]
    for thread in threads:
        thread.start()
    try:
        start_time = time.monotonic()
        while (send_time := time.monotonic()) < start_time + DURATION_S:
            rows = [(b"%08d" % random.randrange(ORDER_COUNT), make_value(1000)) for _ in range(300)]
            reply = put_rows(client, "shop:orders", rows)
            assert isinstance(reply, int), (
                "expected that the writes of tenant shop (3 MB/s) commit during a bulk insert of tenant bulk, got "
                f"{reply!r} for a write that was sent after {send_time - start_time:.0f} s and waited "
                f"{time.monotonic() - send_time:.1f} s"
            )
            time.sleep(max(0, send_time + 0.1 - time.monotonic()))
    finally:
        is_stopping.set()
        for thread in threads:
            thread.join()
