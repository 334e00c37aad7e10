"""What a follower's caches let it serve while the store does not deliver packs."""

import random
import time

import pytest

from harness.client import get_error_code
from harness.members import load_tables, spawn_member
from harness.request_gate import start_request_gate
from harness.store import format_store_url
from harness.waiting import wait_until

TABLE_COUNT = 60
ROW_COUNT = 250


@pytest.mark.log_nodes
def test_outage_during_an_adoption_keeps_the_packs_of_the_installed_checkpoint(cluster):
    primary = cluster.start_primary()
    writer = primary.connect()
    generator = random.Random(1)
    for first_table in range(0, TABLE_COUNT, 6):
        commands = []
        for table in range(first_table, first_table + 6):
            rows = (part for key in range(ROW_COUNT) for part in (key, generator.randbytes(8000)))
            commands += [["TABLE.CREATE", table], ["ROW.PUT", table, *rows]]
        position = writer.call_transaction(*commands)[0]
    primary.wait_for_checkpoint(position)
    gate = start_request_gate(cluster)
    follower = spawn_member(cluster, store=format_store_url(gate.port), memory_cache="16MiB", snapshot_timeout="1500ms")
    follower.wait_for_info(state="serving", warm=1, disk_cache_coverage_percent=100)
    reader = follower.connect()
    reader.read("ROW.GET", 0, 0)
    stored_bytes = follower.get_info()["disk_cache_bytes"]

    # The packs become sparse, so the primary rewrites them. The outage begins with the download of a rewritten one.
    gate.hold_from("GET", "/packs/")
    writer.write("TABLE.DROP", *range(1, TABLE_COUNT, 2))
    gate.wait_until_holding()
    time.sleep(4)  # Twice the time for which a released pack is kept.
    for table in range(0, TABLE_COUNT, 2):
        assert reader.read("ROW.COUNT", table).result == ROW_COUNT

    gate.release_requests()
    wait_until(lambda: follower.get_info()["disk_cache_bytes"] < stored_bytes, "the released packs are removed")


@pytest.mark.log_nodes
@pytest.mark.page_store
def test_follower_of_a_cold_fleet_is_ready_only_once_it_serves_reads(cluster):
    load_tables(cluster.start_primary(), 2)
    # A store that the fills have saturated: a page takes longer than the 5 s for which a read waits.
    cluster.page_store.set_faults({"fault": "stall", "methods": ["GET"], "key_contains": "packs/"})
    followers = [spawn_member(cluster, memory_cache="1MiB") for _ in range(2)]
    for follower in followers:
        follower.wait_until_serving()
    followers[0].wait_for_info(cache_members_connected=2)
    assert get_error_code(followers[0].connect().call("ROW.GET", 0, 0)) == "UNAVAILABLE"
    assert all(follower.has_info(ready=0, warm_percent=0) for follower in followers)
    cluster.page_store.set_faults()
    followers[0].wait_for_info(ready=1)
    assert get_error_code(followers[0].connect().call("ROW.GET", 0, 0)) is None
