"""The memory of relocation is bounded, however large the interior pages of a table's trees are."""

import random
import threading
import time

import pytest

from harness.default_cluster import use_default_options
from harness.load import MIB, load_rows, put_rows, wait_for_merges

ROW_COUNT = 720_000
ROW_BYTES = 4096
DURATION_S = 40
MAX_RESIDENT_BYTES = 1536 * MIB  # docs/caching.md#memory-limit: a primary with 512 MiB and any requests.


def test_inserts_with_long_keys_keep_primary_within_memory_limit(cluster, pytestconfig):
    """Loads sorted rows, and then inserts random ones. Relocation searches the large index of every run."""
    if not pytestconfig.getoption("--long"):
        pytest.skip("needs --long")

    def make_row(index):
        return (b"%010d" % index).ljust(ROW_BYTES, b"."), b""

    use_default_options(cluster, retention="6s", snapshot_timeout="5s")  # These only save disk space.
    primary = cluster.start_primary()
    client = primary.connect()
    client.write("TABLE.CREATE", "paths")
    for first_index in range(0, ROW_COUNT, 8000):
        load_rows(client, "paths", [make_row(first_index + offset) for offset in range(8000)])
    wait_for_merges(client)
    is_stopping = threading.Event()

    def insert_rows(connection):
        while not is_stopping.is_set():
            put_rows(connection, "paths", [make_row(ROW_COUNT + random.randrange(10**9)) for _ in range(4000)])

    threads = [threading.Thread(target=insert_rows, args=(primary.connect(),)) for _ in range(2)]
    for thread in threads:
        thread.start()
    end_time = time.monotonic() + DURATION_S
    while time.monotonic() < end_time and primary.get_peak_resident_bytes() <= MAX_RESIDENT_BYTES:
        time.sleep(0.2)
    is_stopping.set()
    for thread in threads:
        thread.join()

    peak_bytes = primary.get_peak_resident_bytes()
    print(f"peak: {peak_bytes // MIB} MiB")
    assert peak_bytes <= MAX_RESIDENT_BYTES, (
        f"expected at most {MAX_RESIDENT_BYTES // MIB} MiB resident on a primary with --memory-cache 512MiB, got "
        f"{peak_bytes // MIB} MiB while two clients inserted batches of 16 MB"
    )
