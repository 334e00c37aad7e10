"""A purge does not call a disk erased that still has rows of the history which it served before."""

import secrets
import time

import pytest

from harness.erasure import MarkerSearch
from harness.store import format_store_url
from harness.transfer import SHORT_RETENTION, read_objects, replace_objects, run_command, run_successfully
from harness.waiting import wait_until

MARKER = secrets.token_hex(24).encode()
ROLLBACK_DELAY_S = 10  # See docs/stores.md#deletions.


@pytest.mark.page_store
def test_purge_names_the_log_nodes_with_writes_of_the_source(cluster):
    cluster.uses_log_nodes = False
    primary = cluster.start_primary(checkpoint_interval="1s")
    log_nodes = cluster.enable_log_nodes()
    client = primary.connect()
    client.write("TABLE.CREATE", "t")
    url = format_store_url(cluster.store_port) + "-backup"
    run_successfully(cluster, "copy", to=url)
    cluster.page_store.set_faults({"fault": "status_503", "methods": ["PUT"], "key_contains": "checkpoints/"})
    client.write("ROW.PUT", "t", "1", MARKER)
    primary.kill()
    cluster.page_store.set_faults()

    cluster.start_primary(store=url, **SHORT_RETENTION)
    assert cluster.run_log_command(store=url, nodes=",".join(node.address for node in log_nodes)).returncode == 0
    result = run_command(cluster, "purge", store=url)
    addresses = [node.address for node in log_nodes if MARKER in cluster.read_log_file(node)]
    assert addresses
    assert result.returncode == 3, result
    for address in addresses:
        assert f"not erased: log node {address}: it holds writes of the database" in result.stdout


def test_purge_erases_a_cached_pack_of_a_discarded_history(cluster, tmp_path):
    """Both histories have a term 2, and so packs with the same ids."""
    directory, search = tmp_path / "cache", MarkerSearch(MARKER)
    cache_options = {"cache_only": True, "cache_dir": directory, "disk_cache": "64MiB"} | SHORT_RETENTION
    primary = cluster.start_primary(create_history="0s", **SHORT_RETENTION)
    primary.wait_for_checkpoint(primary.connect().write("TABLE.CREATE", "acme:users", "other:orders"))
    assert primary.stop() == 0
    objects = read_objects(cluster)

    def write_in_new_term(table, value):
        primary.restart()
        primary.wait_until_primary()
        primary.wait_for_checkpoint(primary.connect().write("ROW.PUT", table, "anna", value))

    write_in_new_term("acme:users", MARKER)
    search.search_store(cluster.store)
    cache_node = cluster.spawn_node("follower", **cache_options)
    wait_until(lambda: search.search_files(directory), "the disk has the pack")
    assert (cache_node.stop(), primary.stop()) == (0, 0)
    time.sleep(ROLLBACK_DELAY_S)
    replace_objects(cluster, objects)

    write_in_new_term("other:orders", secrets.token_hex(20))
    cache_node.restart()
    cache_node.wait_for_info(cache_coverage_percent=100)
    primary.connect().write("TABLE.DROP", "acme:users")
    run_successfully(cluster, "purge", prefix="acme:", node=cache_node.address)
    assert search.search_files(directory) == []
