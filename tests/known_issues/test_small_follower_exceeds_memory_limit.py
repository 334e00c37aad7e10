"""A follower that starts while the overlay exceeds its memory holds all log after the newest checkpoint."""

import os

import pytest

from harness.load import MIB

pytestmark = [
    pytest.mark.known_issue("a follower's memory bounds the overlay only once it is connected", is_long=True),
    pytest.mark.page_store,
]

LIMIT_BYTES = 128 * MIB
MAX_RESIDENT_BYTES = LIMIT_BYTES + 256 * MIB
BATCH_COUNT = 400  # Of 1 MiB each.


def test_follower_stays_near_its_memory_limit(cluster, has_trigger):
    """The primary has 4 GiB, and its checkpoints stall. In the control, one follows each 20 MiB."""
    primary = cluster.start_primary(memory_cache="4GiB")
    client = primary.connect()
    primary.wait_for_checkpoint(client.write("TABLE.CREATE", "images"))
    if has_trigger:
        cluster.page_store.set_faults({"fault": "stall", "methods": ["PUT"], "key_contains": "checkpoints/"})
    for index in range(BATCH_COUNT):
        rows = (field for row in range(64) for field in (f"{index:04}-{row:02}", os.urandom(MIB // 64)))
        position = client.write("ROW.PUT", "images", *rows)
        if not has_trigger and index % 20 == 0:
            primary.wait_for_checkpoint(position)
    follower = cluster.start_follower(memory_cache=LIMIT_BYTES)
    follower.connect().read_latest("TABLE.LIST")
    peak_bytes = follower.get_peak_resident_bytes()
    assert peak_bytes <= MAX_RESIDENT_BYTES, f"a follower with --memory-cache 128MiB reached {peak_bytes // MIB} MiB"
