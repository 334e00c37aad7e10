"""A clock that is briefly behind, without any write, does not change the times of kept checkpoints."""

import json
import time
from datetime import UTC, datetime, timedelta

import pytest

from harness.clock import preload_clock_library
from harness.transfer import run_successfully
from harness.waiting import wait_until

pytestmark = pytest.mark.page_store


def list_kept_checkpoints(cluster):
    return json.loads(run_successfully(cluster, "history", json=True))["checkpoints"]


@pytest.mark.log_nodes
def test_times_stay_restorable_after_a_slow_clock_without_writes(cluster, tmp_path):
    """The forward steps simulate two hours."""
    set_clock_offset = preload_clock_library(cluster, tmp_path)
    set_clock_offset(-7200)
    primary = cluster.start_primary(create_history="24h")
    wait_until(lambda: len(list_kept_checkpoints(cluster)) == 1, "the history starts")
    client = primary.connect()
    set_clock_offset(-1200)
    primary.wait_for_checkpoint(client.write("TABLE.CREATE", "orders"))
    wait_until(lambda: len(list_kept_checkpoints(cluster)) == 2, "a checkpoint is kept")
    client.write("ROW.PUT", "orders", "1", "original")
    time.sleep(0.05)
    target_time = (datetime.now(UTC) - timedelta(seconds=1200)).isoformat(timespec="milliseconds")
    time.sleep(0.05)
    primary.wait_for_checkpoint(client.write("ROW.PUT", "orders", "1", "overwritten"))
    set_clock_offset(0)
    wait_until(lambda: len(list_kept_checkpoints(cluster)) == 3, "the last checkpoint is kept")

    set_clock_offset(-3600)
    time.sleep(3)  # Several updates of the history.
    set_clock_offset(0)
    assert "original" in run_successfully(cluster, "export", prefix="orders", at=target_time)
