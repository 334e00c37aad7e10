"""A purge exits with 0 although a deleted key remains in a place that it does not reach."""

import pytest

from harness.erasure import MarkerSearch
from harness.standby import Copier
from harness.store import format_store_url
from harness.transfer import SHORT_RETENTION, read_objects, replace_objects, run_command
from harness.waiting import wait_until

SECRET = b"secret-of-a-customer"


def start_database(cluster):
    cluster.uses_log_nodes = False
    primary = cluster.start_primary(create_history="0s", **SHORT_RETENTION)
    client = primary.connect()
    client.write("TABLE.CREATE", "users")
    primary.wait_for_checkpoint(client.write("ROW.PUT", "users", SECRET, "value"))
    return primary


@pytest.mark.known_issue("the store has no record of its standbys", is_strict=True)
def test_purge_does_not_succeed_while_a_standby_has_the_row(cluster, standby, has_trigger):
    """The copier is stopped. In the control, --standby names its store."""
    client = start_database(cluster).connect()
    copier = Copier(cluster, standby)
    copier.wait_for_position(client.get_info()["applied_position"], "checkpoint_position")
    assert copier.process.stop() == 0
    client.write("TABLE.DROP", "users")
    options = {} if has_trigger else {"standby": format_store_url(standby.store_port), "timeout": "5s"}
    result = run_command(cluster, "purge", **options)
    is_reported = result.returncode != 0 and "on the standby" in result.stdout
    assert is_reported or not MarkerSearch(SECRET).search_store(standby.store), result.stdout + result.stderr


# Not strict: a late PUT of the list of nodes can outlast the rollback.
@pytest.mark.known_issue("after a rollback, the store has no record of the disk")
def test_purge_does_not_succeed_while_a_disk_from_before_a_rollback_has_the_row(cluster, tmp_path, has_trigger):
    """The store is rolled back to a state that precedes the first start of the node with the disk."""
    primary, search = start_database(cluster), MarkerSearch(SECRET)
    search.search_store(cluster.store)
    assert primary.stop() == 0
    objects = read_objects(cluster)
    primary.restart()
    primary.wait_until_primary()
    follower = cluster.start_follower(cache_dir=tmp_path / "cache", disk_cache="64MiB", **SHORT_RETENTION)
    wait_until(lambda: search.search_files(tmp_path / "cache"), "the disk has the row")
    wait_until(
        lambda: any(
            follower.address.encode() in cluster.store.get_object(key) for key in cluster.store.list_objects("nodes")
        ),
        "the store lists the follower",
    )
    assert (follower.stop(), primary.stop()) == (0, 0)
    if has_trigger:
        replace_objects(cluster, objects)

    primary.restart()
    primary.wait_until_primary()
    primary.connect().write("TABLE.DROP", "users")
    result = run_command(cluster, "purge", timeout="5s")
    assert follower.address in result.stdout or not search.search_files(tmp_path / "cache"), result.stdout
