"""A purge erases the copies of segments, which a primary of the last release does not collect."""

import pytest

from harness.transfer import SHORT_RETENTION, read_objects, run_successfully

pytestmark = [pytest.mark.page_store, pytest.mark.released]

MARKER = b"purged-customer-4711"
UNKNOWN_COPIES = pytest.mark.xfail(reason="the fstore purge of 0.5.0 does not know copies of segments", strict=True)


def list_keys_with_marker(cluster):
    return [key for key, body in read_objects(cluster).items() if MARKER in body]


@pytest.mark.parametrize("is_tool_released", [False, pytest.param(True, marks=UNKNOWN_COPIES)])
def test_purge_under_a_released_primary_erases_segment_copies(cluster, released_binary, is_tool_released):
    cluster.uses_log_nodes = False
    node = cluster.start_primary(checkpoint_interval="1h")
    client = node.connect()
    client.write("TABLE.CREATE", "t")
    client.write("ROW.PUT", "t", "key", MARKER)
    node.kill()
    # The first takeover ends between its claim and its seal, so the second copies the last segments.
    cluster.page_store.set_faults({"fault": "status_503", "methods": ["PUT"], "key_contains": "/log/"})
    node.restart()
    node.wait_for_info(term=2)
    node.kill()
    cluster.page_store.set_faults()
    node.restart()
    node.wait_until_primary()
    assert node.stop() == 0
    assert any(key.endswith(".copy") for key in list_keys_with_marker(cluster))

    current_binary, cluster.binary = cluster.binary, released_binary
    cluster.start_primary(**SHORT_RETENTION).connect().write("TABLE.DROP", "t")
    if not is_tool_released:
        cluster.binary = current_binary
    # The stopped node may have run for long enough to be listed.
    output = run_successfully(cluster, "purge", timeout="15s", forget=node.address)
    assert "the store no longer holds the purged rows" in output
    assert list_keys_with_marker(cluster) == []
    run_successfully(cluster, "inspect", verify=True)
