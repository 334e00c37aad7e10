"""Concurrent counts of a cold table read ahead more than their tenant's client memory, and most of them time out."""

import pytest

from harness.client import get_error_code
from harness.default_cluster import use_default_options
from harness.load import load_rows, wait_for_merges

pytestmark = [
    pytest.mark.known_issue("a count holds client memory for the pages that it reads ahead", is_long=True),
    pytest.mark.page_store,
]

ROW_COUNT = 48_000
ROW_VALUE = b"x" * 16_000


def test_concurrent_counts_are_answered(cluster, has_trigger):
    """30 counts start at once, or 4 in the control."""
    use_default_options(cluster, retention="12s", snapshot_timeout="10s")  # These only save disk space.
    cluster.start_store("s3", get_median="80ms", get_p99="250ms", bandwidth="0")
    writer = cluster.start_primary().connect()
    writer.write("TABLE.CREATE", "reports:orders")
    for first_index in range(0, ROW_COUNT, 3000):
        rows = [(b"%08d" % index, ROW_VALUE) for index in range(first_index, first_index + 3000)]
        load_rows(writer, "reports:orders", rows)
    wait_for_merges(writer)
    follower = cluster.start_follower()

    readers = [follower.connect() for _ in range(30 if has_trigger else 4)]
    for reader in readers:
        reader.send("ROW.COUNT", "reports:orders")
    errors = [reply for reader in readers if get_error_code(reply := reader.receive())]
    assert not errors, f"{len(errors)} of {len(readers)} counts failed: {errors[0]}"
