"""`fstore purge --timeout` also limits the retries of a single request."""

import time

import pytest

from harness.transfer import run_command


@pytest.mark.log_nodes
@pytest.mark.page_store
@pytest.mark.parametrize("has_pending_write", [False, True])
def test_purge_on_a_full_store_fails_after_its_timeout(cluster, has_pending_write):
    primary = cluster.start_primary()
    client = primary.connect()
    client.write("TABLE.CREATE", "t")
    primary.wait_for_checkpoint(client.write("ROW.PUT", "t", "a", "1", "b", "2"))
    primary.wait_for_checkpoint(client.write("ROW.DEL", "t", "a"))
    cluster.page_store.set_faults({"fault": "status_507", "methods": ["PUT"]})
    if has_pending_write:
        client.send("ROW.PUT", "t", "c", "3")
    start_time = time.monotonic()
    result = run_command(cluster, "purge", timeout="2s")
    assert time.monotonic() - start_time < 20
    assert result.returncode == 1
    assert "InsufficientStorage" in result.stderr


@pytest.mark.log_nodes
@pytest.mark.page_store
@pytest.mark.parametrize(
    ("method", "key"), [("GET", "root"), ("GET", "checkpoints/"), ("LIST", "log/"), ("PUT", "challenges/")]
)
def test_purge_fails_after_its_timeout_if_a_request_gets_no_reply(cluster, method, key):
    primary = cluster.start_primary()
    primary.wait_for_checkpoint(primary.connect().write("TABLE.CREATE", "t"))
    cluster.page_store.set_faults({"fault": "stall", "methods": [method], "key_contains": key})
    start_time = time.monotonic()
    result = run_command(cluster, "purge", timeout="2s")
    assert time.monotonic() - start_time < 9, result.stderr  # The default timeout of a request is 10 s or more.
    assert result.returncode == 1
