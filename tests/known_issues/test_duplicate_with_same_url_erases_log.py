"""A duplicate whose store has the URL of the original's store erases the original's writes on the log nodes."""

import time

import pytest

from harness.cluster import Cluster
from harness.transfer import read_objects, replace_objects
from harness.waiting import wait_until

# Not strict: a slow duplicate is killed before it deletes the generation.
pytestmark = [pytest.mark.known_issue("a generation identifies its store only by the URL"), pytest.mark.page_store]

VALUE = b"only on the log nodes"


def test_duplicate_keeps_the_unstored_writes_of_its_original(cluster, has_trigger):
    """The stores use one port in turn, as two machines can at the same time. In the control, their ports differ."""
    cluster.uses_log_nodes = True
    primary = cluster.start_primary()
    client = primary.connect()
    primary.wait_for_checkpoint(client.write("TABLE.CREATE", "orders"))
    cluster.page_store.set_faults({"fault": "status_503", "methods": ["PUT"]})
    client.write("ROW.PUT", "orders", "1", VALUE)
    primary.kill()
    objects = read_objects(cluster)
    cluster.store.stop()

    (cluster.directory / "duplicate").mkdir()
    duplicate = Cluster(cluster.binary, cluster.directory / "duplicate")
    cluster.add_cleanup(duplicate.close)
    if has_trigger:
        duplicate.store_port = cluster.store_port
    duplicate.start_store()
    replace_objects(duplicate, objects)
    duplicate.start_primary().wait_for_info(log_members_working=3)
    time.sleep(7)  # A primary deletes earlier generations every 5 s.
    duplicate.nodes[0].kill()
    duplicate.store.stop()

    cluster.store.restart()
    cluster.store.wait_until_serving()
    successor = cluster.spawn_node("primary")
    wait_until(lambda: "primary of term" in successor.read_log() or "--recover" in successor.read_log(), "it decides")
    assert "primary of term" in successor.read_log(), f"expected a takeover, got: {successor.read_log()[-600:]}"
    successor.wait_until_primary()
    assert successor.connect().read_latest("ROW.GET", "orders", "1") == VALUE
