"""A node starts as the primary while the store refuses PUTs."""

import time

import pytest

pytestmark = pytest.mark.page_store


def test_node_that_serves_reads_survives_a_transient_403(cluster):
    primary = cluster.start_primary()
    primary.connect().write("TABLE.CREATE", "t")
    cluster.page_store.set_faults({"fault": "status_507", "methods": ["PUT"]})
    primary.restart()
    primary.wait_until_serving()
    cluster.page_store.set_faults({"fault": "status", "status": 403, "code": "AccessDenied"})
    time.sleep(3)
    assert primary.is_running()
    cluster.page_store.set_faults()
    primary.wait_until_primary()


@pytest.mark.log_nodes
def test_delayed_claim_does_not_depose_a_recovered_primary(cluster):
    primary = cluster.start_primary()
    primary.wait_for_checkpoint(primary.connect().write("TABLE.CREATE", "t"))
    cluster.page_store.set_faults({"fault": "status_503", "methods": ["PUT"]})
    primary.pause()
    cluster.spawn_node("primary")
    time.sleep(3)
    primary.resume()
    time.sleep(15)
    cluster.page_store.set_faults()
    time.sleep(6)
    assert primary.has_info(role="primary", term=1)
