"""After a crash and a start with another address of the store, the last log stays on the log nodes."""

import pytest

from harness.store import format_store_url
from harness.transfer import SHORT_RETENTION, run_command

# Not strict: a primary whose log nodes are slow moves its commits to the store.
pytestmark = pytest.mark.known_issue("a moved database cannot be told from a duplicate, which must not erase the log")

SECRET = b"secret-of-a-customer"


def test_purge_erases_the_log_nodes(cluster, has_trigger):
    cluster.uses_log_nodes = True
    primary = cluster.start_primary(create_history="0s", checkpoint_interval="1h")
    client = primary.connect()
    client.write("TABLE.CREATE", "users")
    client.write_to_store("ROW.PUT", "users", "anna", SECRET)
    primary.kill()

    url = format_store_url(cluster.start_proxy(cluster.store_port).port if has_trigger else cluster.store_port)
    cluster.start_primary(store=url, **SHORT_RETENTION).connect().write("TABLE.DROP", "users")
    result = run_command(cluster, "purge", store=url, timeout="3s")
    holders = [node for node in cluster.log_nodes if SECRET in cluster.read_log_file(node)]
    assert not holders, f"expected the purge to erase the log nodes, got: {result.stdout}"
