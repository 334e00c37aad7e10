"""A follower that proves its freshness from the store refuses fresh snapshots because of a row that is deleted."""

import time

import pytest

from harness.client import get_error_code

# Not strict: if the deletion is slow, the log time has already passed the deadline.
pytestmark = pytest.mark.known_issue("a snapshot's earliest deadline includes the rows that are not merged yet")


def test_follower_without_primary_begins_a_fresh_snapshot(cluster, has_trigger):
    """No row has a deadline any more. In the control, none has ever had one."""
    cluster.uses_log_nodes = False
    primary, follower = cluster.start_primary(checkpoint_interval="1h"), cluster.start_follower()
    writer = primary.connect()
    assert writer.call("SET", "token", "anna", *(["PX", 1000] if has_trigger else [])) == "OK"
    writer.call("DEL", "token")
    primary.kill()
    time.sleep(2.5)

    assert follower.connect().read_latest("ROW.SCAN", "redis:0") == []
    assert get_error_code(follower.connect().call("SNAPSHOT.BEGIN", "LATEST", "WAIT", 3000)) is None
