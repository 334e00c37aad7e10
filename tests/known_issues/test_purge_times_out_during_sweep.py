"""A purge waits for the sweep of a table as one item, so --timeout ends it although the sweep progresses."""

import os
import time

import pytest

from harness.transfer import SHORT_RETENTION, run_command, run_successfully

pytestmark = pytest.mark.known_issue("a purge neither paces nor observes the sweep of one table", is_long=True)

ROW_COUNT = 100_000  # Of 100 bytes each.
TIME_TO_LIVE_S = 10


def test_timeout_allows_a_sweep_that_progresses(cluster, tmp_path, has_trigger):
    """The primary reads 500 kB/s from the store. In the control, the same rows are deleted, and a merge reads them."""
    primary = cluster.start_primary(create_history="0s", **SHORT_RETENTION)
    path = tmp_path / "rows.csv"
    path.write_text("key,value\n" + "".join(f"{index:06},{os.urandom(45).hex()}\n" for index in range(ROW_COUNT)))
    run_successfully(cluster, "import", path, table="sessions")
    client = primary.connect()
    keys = [f"{index:06}" for index in range(0, ROW_COUNT, 100)]
    rows = [field for key in keys for field in (key, "value")]
    deadline = time.monotonic() + TIME_TO_LIVE_S
    if has_trigger:
        client.write("ROW.PUTEX", "sessions", TIME_TO_LIVE_S * 1000, *rows)
        run_successfully(cluster, "purge")  # It merges the rows into the base.
    else:
        primary.wait_for_checkpoint(client.write("ROW.DEL", "sessions", *keys))
    assert primary.stop() == 0
    old_address = primary.address
    primary = cluster.start_primary(use_proxies=True, memory_cache="4MiB", **SHORT_RETENTION)
    primary.store_proxy.limit_replies(500_000)
    time.sleep(max(0, deadline - time.monotonic()) + 2)

    result = run_command(cluster, "purge", timeout="8s", rate="256KiB", forget=old_address)
    assert result.returncode == 0, result.stdout + result.stderr
