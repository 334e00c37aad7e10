"""`fstore inspect --verify` reports an intact object as missing after a false "not found"."""

import pytest

from harness.transfer import run_command

pytestmark = [pytest.mark.known_issue("it does not confirm an absence with a listing"), pytest.mark.page_store]


def test_intact_database_is_verified(cluster, has_trigger):
    primary = cluster.start_primary()
    client = primary.connect()
    client.write("TABLE.CREATE", "orders")
    primary.wait_for_checkpoint(client.write("ROW.PUT", "orders", "1", "paid"))
    assert primary.stop() == 0
    if has_trigger:
        rule = {"fault": "status", "status": 404, "code": "NoSuchKey", "methods": ["GET"], "key_contains": "/packs/"}
        cluster.page_store.set_faults(rule | {"count": 2})
    result = run_command(cluster, "inspect", verify=True)
    assert result.returncode == 0, result.stdout + result.stderr
