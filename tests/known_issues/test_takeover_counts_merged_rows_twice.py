"""After a takeover during a merge, `stored-bytes` counts the rows that the merge had copied twice."""

import os

import pytest

from harness.load import MIB, load_rows, wait_for_merges
from harness.waiting import wait_until

pytestmark = pytest.mark.known_issue("a merge's progress is only in the primary's memory", is_long=True)

ROW_COUNT = 80_000
ROWS_PER_WRITE = 4000


def write_rows(client, indexes):
    for first in range(0, len(indexes), ROWS_PER_WRITE):
        rows = [(b"%08d" % index, os.urandom(1000)) for index in indexes[first : first + ROWS_PER_WRITE]]
        load_rows(client, "shop:orders", rows)


def test_tenant_below_its_limit_can_write(cluster, tmp_path, has_trigger):
    """The table has about 117 MiB. The control has no takeover."""
    (tmp_path / "tenants").write_text("shop stored-bytes=122MiB")
    cluster.start_store("s3")
    primary = cluster.start_primary(tenants_file=tmp_path / "tenants", memory_cache="256MiB")
    client = primary.connect()
    client.write("TABLE.CREATE", "shop:orders")
    write_rows(client, range(0, 2 * ROW_COUNT, 2))
    wait_for_merges(client)
    rows = [(b"%08d" % index, os.urandom(1000)) for index in range(1, 2 * ROW_COUNT, 4)]
    primary.wait_for_checkpoint(load_rows(client, "shop:orders", rows))
    wait_until(lambda: 0 < client.get_info()["merge_pending_bytes"] < 20 * MIB, "half of the rows are merged", 20)
    if has_trigger:
        primary.kill()
        primary.restart()
        primary.wait_until_primary()
    primary.connect().write("ROW.PUT", "shop:orders", "key", "value")
