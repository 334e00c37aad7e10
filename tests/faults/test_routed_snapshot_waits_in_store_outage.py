"""A met MAXSTALE does not show that a snapshot's node can get the proof for LATEST."""

import time

import pytest

from harness.client import get_error_code
from harness.router import start_router

pytestmark = pytest.mark.page_store

SNAPSHOT_COUNT = 60


@pytest.mark.parametrize("is_routed", [False, True])
def test_latest_reads_after_a_met_bound_share_one_wait(cluster, is_routed):
    position = cluster.start_primary().connect().write("TABLE.CREATE", "stock")
    follower = cluster.start_follower()
    follower.wait_for_checkpoint(position)
    client = (start_router(cluster) if is_routed else follower).connect()
    client.read_latest("ROW.GET", "stock", "item")
    cluster.page_store.set_faults({"fault": "status", "status": 500})
    commands = [
        ["SNAPSHOT.BEGIN", "WAIT", 30_000],
        ["ROW.GET", "stock", "item", "MAXSTALE", 60_000],
        ["ROW.GET", "stock", "item", "LATEST", "WAIT", 500],
        ["SNAPSHOT.END"],
    ]
    start_time = time.monotonic()
    replies = client.call_pipelined(commands * SNAPSHOT_COUNT)
    duration_s = time.monotonic() - start_time
    assert [get_error_code(reply) for reply in replies] == [None, None, "STALE", None] * SNAPSHOT_COUNT
    assert duration_s < SNAPSHOT_COUNT / 4
