"""A lost pack and a damaged manifest that was never published must not stop the other tables."""

import pytest

from harness.transfer import generate_tables, write_tables
from harness.waiting import wait_until

pytestmark = pytest.mark.page_store


@pytest.mark.log_nodes
def test_node_starts_after_two_unpublished_checkpoints(cluster):
    def list_manifests():
        return {key for key in cluster.store.list_objects("checkpoints/") if key.endswith(".manifest")}

    primary = cluster.start_primary()
    client = primary.connect()
    primary.wait_for_checkpoint(write_tables(client, generate_tables("a", [300])))
    pack_key = min(cluster.store.list_objects("packs/"))
    primary.wait_for_checkpoint(write_tables(client, generate_tables("b", [300])))
    primary.kill()
    for value in range(2):  # Each primary dies between the PUTs of a manifest and the root.
        manifests = list_manifests()
        cluster.page_store.set_faults(
            {"fault": "status", "status": 500, "methods": ["PUT"], "key_contains": f"checkpoints/{value + 2:010}/"}
        )
        primary = cluster.start_primary()
        primary.connect().write("ROW.PUT", "b0", "key", value)
        cluster.page_store.set_faults({"fault": "status", "status": 500, "methods": ["PUT"], "key_contains": "root"})
        wait_until(lambda manifests=manifests: list_manifests() - manifests, "a manifest is stored")
        primary.kill()
    cluster.page_store.set_faults()
    cluster.store.delete_object(pack_key)
    cluster.store.put_object(max(list_manifests()), b"damaged")

    node = cluster.spawn_node("primary")

    def has_refused():
        return "rolled the root back" in node.read_log()

    wait_until(lambda: has_refused() or node.has_info(state="serving", role="primary"), "the node starts or refuses")
    assert not has_refused()
    assert node.connect().read_latest("ROW.GET", "b0", "key") == b"1"
