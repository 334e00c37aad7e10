"""A running copier leaves its lease if the primary crashes before the lease's checkpoint, and no successor answers."""

import time

import pytest

from harness.store import format_store_url
from harness.transfer import SHORT_RETENTION, run_command, start_command, write_tables

pytestmark = [
    pytest.mark.page_store,
    pytest.mark.known_issue("the copier makes one attempt to end a lease that has no checkpoint", is_long=True),
]


def test_purge_does_not_wait_for_the_lease(cluster, standby, has_trigger):
    primary = cluster.start_primary(create_history="0s", **SHORT_RETENTION)
    primary.wait_for_checkpoint(write_tables(primary.connect(), {b"t": {b"key": b"value"}}))
    cluster.page_store.set_faults({"fault": "status_503", "methods": ["PUT"], "key_contains": "/checkpoints/"})
    start_command(cluster, "copy", to=format_store_url(standby.store_port), follow=True)
    cluster.page_store.wait_for_injections(1)
    primary.kill()
    cluster.page_store.set_faults()
    time.sleep(7 if has_trigger else 0)  # The copier pings the primary after 5 s.
    primary = cluster.start_primary(**SHORT_RETENTION)
    time.sleep(3)
    primary.connect().write("ROW.DEL", "t", "key")

    assert "leases" not in run_command(cluster, "purge", timeout="10s").stdout
