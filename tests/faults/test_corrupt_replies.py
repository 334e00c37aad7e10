"""The tools retry replies that are damaged in transit."""

import time

import pytest

from harness.transfer import run_successfully, start_command, write_shuffled_file

pytestmark = pytest.mark.page_store


@pytest.mark.parametrize("report", [[], ["--verify"], ["--tables"], ["--checkpoints"], ["--diff", 0, 1]])
def test_inspect_retries_a_manifest_that_gets_all_corrupt_replies(cluster, report):
    primary = cluster.start_primary()
    primary.wait_for_checkpoint(primary.connect().write("TABLE.CREATE", "t"))
    primary.kill()
    key = min(key for key in cluster.store.list_objects("checkpoints/") if "manifest" in key)
    cluster.page_store.set_faults({"fault": "corrupt_body", "key_contains": key, "count": 4})
    run_successfully(cluster, "inspect", *report)
    cluster.page_store.wait_for_injections(4)


@pytest.mark.parametrize(("fault_duration_s", "options"), [(1, {}), (11, {"retry_timeout": "1m"})])
def test_import_and_export_retry_a_corrupt_root(cluster, tmp_path, fault_duration_s, options):
    primary = cluster.start_primary()
    primary.kill()
    cluster.page_store.set_faults({"fault": "corrupt_body", "key_contains": "/root"})
    path = write_shuffled_file(tmp_path / "input", {b"t": {b"key": b"value"}})
    tools = [start_command(cluster, "import", path, **options), start_command(cluster, "export", **options)]
    cluster.page_store.wait_for_injections(1)
    time.sleep(fault_duration_s)
    cluster.page_store.set_faults()
    primary.restart()
    assert [tool.wait_for_exit() for tool in tools] == [0, 0]


def test_an_export_of_a_past_state_retries_a_corrupt_segment(cluster):
    client = cluster.start_primary(create_history="1h").connect()
    client.write("TABLE.CREATE", "t")
    position = client.write("ROW.PUT", "t", "key", "old")
    key = min(cluster.store.list_objects("log/0000000001/"))
    cluster.page_store.set_faults({"fault": "corrupt_body", "methods": ["GET"], "key_contains": key, "count": 8})
    assert "old" in run_successfully(cluster, "export", position=position)
    cluster.page_store.wait_for_injections(8)
