"""The tools retry replies that are damaged in transit."""

import time

import pytest

from harness.store import PREFIX, format_store_url
from harness.transfer import (
    generate_tables,
    run_command,
    run_successfully,
    start_command,
    write_shuffled_file,
    write_tables,
)

pytestmark = pytest.mark.page_store


@pytest.mark.log_nodes
@pytest.mark.parametrize("report", [[], ["--verify"], ["--tables"], ["--checkpoints"], ["--diff", 0, 1]])
def test_inspect_retries_a_manifest_that_gets_all_corrupt_replies(cluster, report):
    primary = cluster.start_primary()
    primary.wait_for_checkpoint(primary.connect().write("TABLE.CREATE", "t"))
    primary.kill()
    key = min(key for key in cluster.store.list_objects("checkpoints/") if "manifest" in key)
    cluster.page_store.set_faults({"fault": "corrupt_body", "key_contains": key, "count": 4})
    run_successfully(cluster, "inspect", *report)
    cluster.page_store.wait_for_injections(4)


@pytest.mark.log_nodes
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


def start_primary_with_checkpoint(cluster):
    primary = cluster.start_primary(create_history="1h", retention="2s", snapshot_timeout="1s")
    primary.wait_for_checkpoint(write_tables(primary.connect(), generate_tables("t", [500])))


def run_with_transient_corruption(cluster, key, command):
    """Returns the exit code of `command`. GET replies for `key` are corrupt for 3 s."""
    options = {"to": format_store_url(cluster.store_port) + "2"} if command == "copy" else {}
    cluster.page_store.set_faults({"fault": "corrupt_body", "methods": ["GET"], "key_contains": key})
    tool = start_command(cluster, command, **options)
    cluster.page_store.wait_for_injections(1)
    time.sleep(3)
    cluster.page_store.set_faults()
    return tool.wait_for_exit()


@pytest.mark.log_nodes
@pytest.mark.parametrize(("command", "key"), [("copy", "packs/"), ("purge", "checkpoints/"), ("upgrade", "/root")])
def test_copy_purge_and_upgrade_retry_corrupt_replies(cluster, command, key):
    start_primary_with_checkpoint(cluster)
    assert run_with_transient_corruption(cluster, key, command) == 0


@pytest.mark.log_nodes
@pytest.mark.parametrize("key", ["root", "copy"])
def test_copy_retries_corrupt_metadata_of_the_destination(cluster, key):
    start_primary_with_checkpoint(cluster)
    if key == "root":
        run_successfully(cluster, "copy", to=format_store_url(cluster.store_port) + "2")
    assert run_with_transient_corruption(cluster, f"{PREFIX}2/{key}", "copy") == 0


@pytest.mark.log_nodes
@pytest.mark.parametrize("key", ["checkpoints/", "root"])
def test_verification_names_no_object_that_is_corrupted_in_transit(cluster, key):
    start_primary_with_checkpoint(cluster)
    cluster.page_store.set_faults({"fault": "corrupt_body", "methods": ["GET"], "key_contains": key})
    result = run_command(cluster, "inspect", "--verify")
    assert result.returncode == 1, result
    assert ("object 'root'" if key == "root" else "corrupted in transit") in result.stderr
    cluster.page_store.set_faults()
    run_successfully(cluster, "inspect", "--verify")
