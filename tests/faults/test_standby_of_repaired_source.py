"""A standby that has the root of a repaired source, but not the log up to the repair's position gap."""

import pytest

from harness.request_gate import start_request_gate
from harness.standby import Copier
from harness.store import format_store_url
from harness.transfer import run_successfully

pytestmark = pytest.mark.page_store


def create_lagging_standby(cluster, standby):
    primary = cluster.start_primary(checkpoint_interval="100ms", create_history="1h")
    primary.wait_for_checkpoint(primary.connect().write("TABLE.CREATE", "orders"))
    primary.kill()
    primary = cluster.start_primary(checkpoint_interval="1h")
    segment_keys = []
    for key in "123":
        primary.connect().write("ROW.PUT", "orders", key, "paid")
        segment_keys.append(max(cluster.store.list_objects("log/")))
    primary.kill()
    cluster.store.delete_object(segment_keys[1])
    run_successfully(cluster, "repair", apply=True, accept_data_loss=True)
    gate = start_request_gate(standby)
    gate.hold_from("PUT", "/log/")
    copier = Copier(cluster, standby, to=format_store_url(gate.port))
    gate.wait_until_holding()
    copier.process.kill()


def test_promoted_standby_refuses_a_token_from_the_end_of_the_gap(cluster, standby):
    create_lagging_standby(cluster, standby)
    source_reply = cluster.start_primary().connect().read("ROW.GET", "orders", "1")
    assert source_reply.result == b"paid"

    client = standby.start_primary().connect()
    client.expect_error("DIVERGED", "ROW.GET", "orders", "1", "AFTER", source_reply.position)


# Not strict: the positions of both gaps are random.
@pytest.mark.released
@pytest.mark.xfail(reason="version 0.5.0 does not merge overlapping position gaps")
def test_released_follower_refuses_a_later_token_of_the_source(cluster, standby, released_binary):
    create_lagging_standby(cluster, standby)
    token = cluster.start_primary().connect().write("ROW.PUT", "orders", "later", "paid")
    standby.start_primary()
    standby.binary = released_binary
    standby.start_follower().connect().expect_error("DIVERGED", "ROW.GET", "orders", "later", "AFTER", token)
