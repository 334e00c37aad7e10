"""A node that is stopped while it tries to take over reports the writes that only the log nodes have."""

import time

import pytest

from harness.transfer import read_objects

pytestmark = [pytest.mark.page_store, pytest.mark.known_issue("the exit status depends on a claim", is_long=True)]

MARKER = b"acknowledged-row"


def test_stopped_candidate_reports_unstored_writes(cluster, has_trigger):
    """Only in the control can the follower read the root, and so reach its claim."""
    cluster.uses_log_nodes = True
    primary, candidate = cluster.start_primary(), cluster.start_follower(promotable=True)
    client = primary.connect()
    primary.wait_for_checkpoint(client.write("TABLE.CREATE", "t"))
    cluster.page_store.set_faults({"fault": "status_503", "methods": ["PUT"]})
    candidate.wait_for_info(applied_position=client.write("ROW.PUT", "t", "key", MARKER))
    if has_trigger:
        cluster.page_store.set_faults({"fault": "status_503", "methods": ["PUT", "GET"]})
    primary.kill()
    time.sleep(5)
    exit_status = candidate.stop()
    cluster.page_store.set_faults()
    assert exit_status == 1 or any(MARKER in body for body in read_objects(cluster).values())
