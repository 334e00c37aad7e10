"""The 256 KiB for small writes are divided among all limited tables in advance, so a write of 10 kB gets none."""

import random
import threading
import time

import pytest

from harness.default_cluster import use_default_options
from harness.load import load_rows, put_rows, wait_for_merges

pytestmark = pytest.mark.known_issue("the reserve for small writes is divided in advance", is_long=True)

TABLES = [f"shop:table{index}" for index in range(32)]
TABLE_MB = 96
DURATION_S = 40
RANDOM_BYTES = random.Random(1).randbytes(1 << 20)


def make_value(byte_count):
    offset = random.randrange(len(RANDOM_BYTES) - byte_count)
    return RANDOM_BYTES[offset : offset + byte_count]


def test_small_write_commits_while_many_tables_are_limited(cluster, has_trigger):
    """Beside a bulk insert, one client writes a row every second: 10 kB with the trigger, and 1 kB in the control."""
    use_default_options(cluster, retention="6s", snapshot_timeout="5s")  # These only save disk space.
    primary = cluster.start_primary()
    client = primary.connect()
    client.write("TABLE.CREATE", *TABLES)
    for table in TABLES:
        for first_index in range(0, TABLE_MB, 32):
            load_rows(client, table, [(b"a%08d" % (first_index + offset), b"x" * 10**6) for offset in range(32)])
    wait_for_merges(client)
    is_stopping = threading.Event()

    def insert_bulk_rows(connection, tables):
        while not is_stopping.is_set():
            rows = [(b"k%08d" % random.randrange(100_000), make_value(4000)) for _ in range(300)]
            put_rows(connection, tables[0], rows)
            tables.append(tables.pop(0))

    threads = [
        threading.Thread(target=insert_bulk_rows, args=(primary.connect(), TABLES[index::8])) for index in range(8)
    ]
    for thread in threads:
        thread.start()
    value = make_value(10_000 if has_trigger else 1000)
    try:
        end_time = time.monotonic() + DURATION_S
        while time.monotonic() < end_time:
            reply = client.call("ROW.PUT", random.choice(TABLES), "settings", value)
            assert isinstance(reply, int), (
                f"expected that the only small write of a checkpoint ({len(value)} bytes of the "
                f"promised 128 KiB) commits, "
                f"got {reply!r} with {client.get_info()['merge_limited_tables']} limited tables"
            )
            time.sleep(1)
    finally:
        is_stopping.set()
        for thread in threads:
            thread.join()
