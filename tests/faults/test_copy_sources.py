"""`fstore copy` and `fstore history` on a source without a usable primary, or one that began as a copy."""

import pytest

from harness.store import format_store_url
from harness.transfer import read_tables, run_command, run_successfully, write_tables

TABLES = {b"orders": {b"key": b"value"}}


def copy_and_read_tables(cluster, **options):
    url = format_store_url(cluster.store_port) + "-backup"
    run_successfully(cluster, "copy", to=url, **options)
    return read_tables(cluster.start_follower(store=url).connect())


def restart_as_follower(node):
    if node.has_info(log_commits_on="log_nodes"):  # After a crash, a follower would need a primary.
        assert node.stop() == 0
    node.arguments[1] = "follower"
    node.restart()
    node.wait_until_serving()


@pytest.mark.log_nodes
@pytest.mark.page_store
def test_copy_succeeds_if_the_source_has_no_space_for_a_checkpoint(cluster):
    primary = cluster.start_primary(checkpoint_interval="1h")
    write_tables(primary.connect(), TABLES)
    cluster.page_store.set_faults({"fault": "status_507", "methods": ["PUT"], "key_contains": "database/checkpoints/"})
    assert copy_and_read_tables(cluster, retry_timeout="5s") == TABLES


@pytest.mark.log_nodes
def test_copy_succeeds_while_the_former_primary_runs_as_a_follower(cluster):
    node = cluster.start_primary()
    write_tables(node.connect(), TABLES)
    restart_as_follower(node)
    assert copy_and_read_tables(cluster, retry_timeout="5s") == TABLES


@pytest.mark.log_nodes
def test_keep_zero_succeeds_while_the_former_primary_runs_as_a_follower(cluster):
    node = cluster.start_primary()
    run_successfully(cluster, "history", keep="1h")
    node.wait_for_checkpoint(write_tables(node.connect(), TABLES))
    restart_as_follower(node)
    run_successfully(cluster, "history", keep="0", retry_timeout="5s")


@pytest.mark.log_nodes
def test_started_copy_does_not_replace_the_backup_of_its_origin(cluster):
    client = cluster.start_primary(create_history="1h").connect()
    staging_url, backup_url = (f"{format_store_url(cluster.store_port)}-{name}" for name in ("staging", "backup"))
    write_tables(client, TABLES)
    run_successfully(cluster, "copy", to=staging_url)
    client.write("ROW.PUT", "orders", "key", "newer")
    run_successfully(cluster, "copy", to=backup_url)
    first_position = cluster.start_follower(store=staging_url).connect().read("ROW.GET", "orders", "key").position
    cluster.start_primary(store=staging_url).connect().write("ROW.PUT", "orders", "key", "staging")

    result = run_command(cluster, "copy", store=staging_url, to=backup_url, position=first_position)
    assert "which fstore copy did not make from" in result.stderr
    assert read_tables(cluster.start_follower(store=backup_url).connect()) == {b"orders": {b"key": b"newer"}}


@pytest.mark.log_nodes
@pytest.mark.page_store
def test_unfinished_copy_of_a_backup_continues_after_a_primary_has_started_on_it(cluster):
    recovered_url, backup_url = (f"{format_store_url(cluster.store_port)}-{name}" for name in ("recovered", "backup"))
    write_tables(cluster.start_primary().connect(), TABLES)
    run_successfully(cluster, "copy", to=recovered_url)
    cluster.page_store.set_faults({"fault": "status_503", "methods": ["PUT"], "key_contains": "backup/packs/"})
    assert run_command(cluster, "copy", store=recovered_url, to=backup_url, retry_timeout="1s").returncode == 1
    cluster.page_store.set_faults()
    cluster.start_primary(store=recovered_url)
    assert copy_and_read_tables(cluster, store=recovered_url) == TABLES
