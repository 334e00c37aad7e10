"""MinIO answers NoSuchBucket for a mistyped bucket, and also while its drive is unavailable."""

import pytest

from harness.transfer import SHORT_RETENTION, run_successfully
from harness.waiting import wait_until

pytestmark = pytest.mark.page_store

NO_SUCH_BUCKET = {"fault": "status", "status": 404, "code": "NoSuchBucket"}


def test_running_nodes_treat_a_missing_bucket_as_an_outage(cluster):
    primary = cluster.start_primary()
    follower = cluster.start_follower(promotable=True)
    primary.connect().write("TABLE.CREATE", "t")
    cluster.page_store.set_faults(NO_SUCH_BUCKET)
    wait_until(lambda: all("NoSuchBucket" in node.read_log() for node in cluster.nodes), "both nodes log the error")
    follower.connect().expect_error("STALE", "TABLE.LIST", "LATEST")
    cluster.page_store.set_faults()
    assert follower.connect().call("PROMOTE") == "OK"
    follower.connect().write("ROW.PUT", "t", "key", "value")
    assert primary.connect().read_latest("ROW.GET", "t", "key") == b"value"


@pytest.mark.parametrize("command", ["primary", "follower"])
def test_starting_node_exits_and_writes_nothing(cluster, command):
    cluster.start_store()
    cluster.page_store.set_faults(NO_SUCH_BUCKET | {"methods": ["GET", "LIST"]})
    node = cluster.spawn_node(command)
    assert node.wait_for_exit() == 1
    assert "NoSuchBucket" in node.read_log()
    assert "create the bucket" in node.read_log()
    cluster.page_store.set_faults()
    assert cluster.store.list_objects() == {}


@pytest.mark.log_nodes
def test_purge_repeats_a_deletion_after_a_missing_bucket(cluster):
    cluster.start_primary(**SHORT_RETENTION).connect().write("TABLE.CREATE", "t")
    cluster.store.put_object("hot-set", b"a purged key")
    cluster.page_store.set_faults(NO_SUCH_BUCKET | {"methods": ["DELETE"], "key_contains": "hot-set", "count": 2})
    run_successfully(cluster, "purge")
    assert cluster.store.find_object("hot-set") is None
    cluster.page_store.wait_for_injections(2)
