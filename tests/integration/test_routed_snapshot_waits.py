"""The refused reads of pipelined snapshots share one WAIT, also if other reads succeed between them."""

import time

import pytest

from harness.client import get_error_code
from harness.router import start_router

SNAPSHOT_COUNT = 30


@pytest.mark.parametrize("options", [["MAXSTALE", 60_000], ["LATEST"]])
def test_snapshots_with_a_successful_read_share_one_wait(cluster, options):
    cluster.start_primary().connect().write("TABLE.CREATE", "stock")
    cluster.start_follower()
    client = start_router(cluster).connect()
    client.read_latest("ROW.GET", "stock", "item")
    commands = [
        ["SNAPSHOT.BEGIN", "WAIT", 30_000],
        ["ROW.GET", "stock", "item", *options],
        ["ROW.GET", "stock", "item", "MAXSTALE", 0, "WAIT", 1000],
        ["SNAPSHOT.END"],
    ]
    start_time = time.monotonic()
    replies = client.call_pipelined(commands * SNAPSHOT_COUNT)
    duration_s = time.monotonic() - start_time
    assert [get_error_code(reply) for reply in replies] == [None, None, "STALE", None] * SNAPSHOT_COUNT
    assert duration_s < SNAPSHOT_COUNT / 2
