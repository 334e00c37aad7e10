"""Counts that start at different positions do not each keep the log of other tables."""

import pytest

from harness.default_cluster import use_default_options
from harness.load import MIB, load_rows, wait_for_merges

pytestmark = [pytest.mark.page_store, pytest.mark.heavy]

ROW_COUNT = 96_000
ROW_VALUE = b"x" * 16_000
COUNT_CLIENT_COUNT = 30
MAX_RESIDENT_BYTES = 1024 * MIB  # docs/caching.md#memory-limit: a follower with 512 MiB and any requests.


def test_long_counts_keep_follower_within_memory_limit(cluster, pytestconfig):
    """A count of a cold table starts after each write of 48 MB to another table."""
    if not pytestconfig.getoption("--long"):
        pytest.skip("needs --long")
    use_default_options(cluster, retention="12s", snapshot_timeout="10s")  # These only save disk space.
    cluster.start_store("s3", get_median="80ms", get_p99="250ms", bandwidth="0")
    writer = cluster.start_primary().connect()
    writer.write("TABLE.CREATE", "reports:orders", "shop:documents")
    for first_index in range(0, ROW_COUNT, 3000):
        rows = [(b"%08d" % index, ROW_VALUE) for index in range(first_index, first_index + 3000)]
        load_rows(writer, "reports:orders", rows)
    wait_for_merges(writer)
    follower = cluster.start_follower()

    readers = [follower.connect() for _ in range(COUNT_CLIENT_COUNT)]
    rows = [(b"%d" % index, b"y" * 500_000) for index in range(96)]
    for reader in readers:
        position = load_rows(writer, "shop:documents", rows)
        reader.send("ROW.COUNT", "reports:orders", "AFTER", position, "WAIT", 10_000)
    follower.wait_for_checkpoint(position)
    replies = [reader.receive() for reader in readers]
    assert {reply[2] for reply in replies if isinstance(reply, list)} == {ROW_COUNT}
    # The pages that so many counts read ahead exceed their tenant's client memory. None may lose its snapshot.
    assert all(isinstance(reply, list) or "--client-buffer-limit" in reply.text for reply in replies), replies

    peak_bytes = follower.get_peak_resident_bytes()
    cache_bytes = follower.get_info()["cache_capacity_bytes"]
    print(f"peak: {peak_bytes // MIB} MiB")
    assert peak_bytes <= MAX_RESIDENT_BYTES, (
        f"expected at most {MAX_RESIDENT_BYTES // MIB} MiB resident on a follower with --memory-cache 512MiB, got "
        f"{peak_bytes // MIB} MiB and a cache capacity of {cache_bytes // MIB} MiB during {COUNT_CLIENT_COUNT} counts"
    )
