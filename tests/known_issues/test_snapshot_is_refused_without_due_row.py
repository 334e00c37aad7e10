"""A follower that proves its freshness from the store refuses fresh snapshots once the database has had a deadline."""

import time

import pytest

from harness.client import get_error_code

pytestmark = pytest.mark.known_issue("a snapshot does not know the earliest deadline of its rows")


def test_follower_without_primary_begins_a_fresh_snapshot(cluster, has_trigger):
    """No row has a deadline any more. In the control, none has ever had one."""
    cluster.uses_log_nodes = False
    primary, follower = cluster.start_primary(), cluster.start_follower()
    writer = primary.connect()
    assert writer.call("SET", "token", "anna", *(["EX", 3600] if has_trigger else [])) == "OK"
    writer.write("TABLE.DROP", "redis:0")
    writer.write("TABLE.CREATE", "orders")
    primary.kill()
    time.sleep(2.5)

    assert follower.connect().read_latest("ROW.SCAN", "orders") == []
    options = [["LATEST"], ["MAXSTALE", 2000]]
    codes = [get_error_code(follower.connect().call("SNAPSHOT.BEGIN", *option, "WAIT", 3000)) for option in options]
    assert codes == [None, None]
