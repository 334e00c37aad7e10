"""A prefix that another tool has duplicated does not pass for the original."""

import json
from contextlib import closing

import pytest

import fstore
from harness.cluster import Cluster
from harness.releases import start_released_primary
from harness.router import start_router
from harness.scenario import call_until_answered
from harness.store import format_store_url
from harness.transfer import (
    read_objects,
    read_tables,
    replace_objects,
    run_command,
    run_successfully,
    write_tables,
)
from harness.waiting import wait_until

TABLES = {b"orders": {b"1001": b"placed"}}
WITH_STORED_FORMATS = pytest.mark.parametrize("stored_format", [5, pytest.param(4, marks=pytest.mark.released)])


def start_original(cluster, **options):
    """Returns a primary whose store does not change until its next write, and its position."""
    primary = cluster.start_primary(**options)
    position = write_tables(primary.connect(), TABLES)
    primary.wait_for_checkpoint(position)
    return primary, position


def duplicate_prefix(cluster):
    for key, body in read_objects(cluster).items():
        cluster.store.put_object(f"duplicate/{key}", body)
    return format_store_url(cluster.store_port) + "/duplicate"


def create_database(cluster, request, stored_format):
    """The next primary migrates format 4."""
    if stored_format == 4:
        released_primary = start_released_primary(cluster, request.getfixturevalue("released_binary"), create_format=4)
        assert released_primary.stop() == 0


@WITH_STORED_FORMATS
def test_duplicate_refuses_the_later_tokens_of_the_original(cluster, request, stored_format):
    create_database(cluster, request, stored_format)
    original, shared_token = start_original(cluster)
    original_term = original.get_info()["term"]
    url = duplicate_prefix(cluster)
    foreign_token = original.connect().write("ROW.PUT", "orders", "1001", "paid")
    original.wait_for_checkpoint(foreign_token)
    early_follower = cluster.start_follower(store=url)
    database_id = early_follower.get_info()["database_id"]
    primary = cluster.start_primary(store=url)
    own_token = primary.connect().write("ROW.PUT", "orders", "2001", "placed")
    primary.wait_for_checkpoint(own_token)
    for node in [primary, early_follower, cluster.start_follower(store=url)]:
        client = node.connect()
        for token in [shared_token, own_token]:
            assert client.read("ROW.GET", "orders", "1001", "AFTER", token, "WAIT", 60_000).result == b"placed"
        client.expect_error("DIVERGED", "ROW.GET", "orders", "1001", "AFTER", foreign_token)
        assert node.has_info(database_id=database_id)
    assert not original.has_info(database_id=database_id)
    assert original.has_info(role="primary", term=original_term)


def test_duplicate_keeps_its_history_and_its_identity(cluster):
    _, shared_position = start_original(cluster, create_history="1h")
    url = duplicate_prefix(cluster)
    primary = cluster.start_primary(store=url)
    database_id = primary.get_info()["database_id"]
    own_position = primary.connect().write("ROW.PUT", "orders", "1001", "shipped")
    primary.kill()
    primary.restart()
    primary.wait_until_primary()
    assert primary.has_info(database_id=database_id, applied_position=own_position)
    wait_until(lambda: run_command(cluster, "status", store=url, interval="10ms").returncode == 0, "it is healthy")
    assert json.loads(run_successfully(cluster, "inspect", store=url, json=True))["copied_position"] == shared_position

    assert "no state at position" in run_command(cluster, "export", store=url, position=shared_position + 1).stderr
    for position, value in [(shared_position, b"placed"), (own_position, b"shipped"), (own_position - 1, b"placed")]:
        run_successfully(cluster, "restore", store=url, position=position, replace=True)
        assert read_tables(primary.connect()) == {b"orders": {b"1001": value}}
    run_successfully(cluster, "inspect", store=url, verify=True)
    for _ in range(2):
        run_successfully(cluster, "copy", store=url, to=url + "-backup")
    assert "did not make from" in run_command(cluster, "copy", to=url + "-backup").stderr


def test_python_client_refuses_a_duplicate_at_the_address_of_the_original(cluster):
    original, _ = start_original(cluster)
    url = duplicate_prefix(cluster)
    with fstore.Client([original.address], retry_timeout=1) as client:
        session = client.create_session()
        session.put("orders", "1001", "paid")
        original.kill()
        duplicate = cluster.spawn_node("primary", store=url, listen=original.address)
        duplicate.port = original.port
        duplicate.wait_until_primary()
        duplicate.connect().write("ROW.PUT", "orders", "2001", "placed")
        with pytest.raises(fstore.UnavailableError, match="serves database"):
            session.get("orders", "1001")


def test_duplicate_with_the_same_bucket_and_prefix_refuses_the_later_tokens_of_the_original(cluster, tmp_path):
    original, _ = start_original(cluster)
    (tmp_path / "other").mkdir()
    with closing(Cluster(cluster.binary, tmp_path / "other")) as other:
        store = other.start_store()
        for key, body in read_objects(cluster).items():
            store.put_object(key, body)
        if cluster.log_nodes:  # The original may erase the generation before the duplicate has read it.
            other.accept_loss_of_log()
        client = other.start_primary().connect()
        token = original.connect().write("ROW.PUT", "orders", "1001", "paid")
        client.write("ROW.PUT", "orders", "2001", "placed")
        client.expect_error("DIVERGED", "ROW.GET", "orders", "1001", "AFTER", token)


def test_follower_of_a_duplicate_with_the_same_bucket_and_prefix_ignores_the_nodes_of_the_original(cluster, tmp_path):
    cluster.uses_log_nodes = False  # With them, a follower needs a primary.
    original, _ = start_original(cluster)
    (tmp_path / "other").mkdir()
    with closing(Cluster(cluster.binary, tmp_path / "other")) as other:
        store = other.start_store()
        for key, body in read_objects(cluster).items():
            store.put_object(key, body)
        original.connect().write("ROW.PUT", "orders", "1001", "paid")
        assert other.start_follower().connect().read_latest("ROW.GET", "orders", "1001") == b"placed"


def roll_back(cluster, primary, objects):
    """Log nodes lose their disks too, or they would supply the last writes again."""
    primary.kill()
    replace_objects(cluster, objects)
    for node in cluster.log_nodes:
        node.kill()
        cluster.get_log_file_path(node).unlink()
        node.restart()
    if cluster.log_nodes:
        cluster.accept_loss_of_log()
    primary.restart()
    primary.wait_until_primary()


def write_in_new_term(primary, key, value):
    primary.kill()
    primary.restart()
    primary.wait_until_primary()
    return primary.connect().write("ROW.PUT", "orders", key, value)


def test_store_that_was_rolled_back_refuses_the_tokens_of_lost_writes(cluster):
    primary, first_token = start_original(cluster)
    valid_tokens = [first_token, write_in_new_term(primary, "1002", "placed")]
    primary.wait_for_checkpoint(valid_tokens[-1])
    objects = read_objects(cluster)
    lost_tokens = [primary.connect().write("ROW.PUT", "orders", "1001", "paid")]
    lost_tokens += [write_in_new_term(primary, "1001", value) for value in ["packed", "shipped"]]
    backup_url = format_store_url(cluster.store_port) + "/backup"
    run_successfully(cluster, "copy", to=backup_url)
    objects |= {key: body for key, body in read_objects(cluster).items() if key.startswith("backup/")}
    roll_back(cluster, primary, objects)
    early_follower = cluster.start_follower()
    valid_tokens += [primary.connect().write("ROW.PUT", "orders", key, "placed") for key in range(4)]

    def check_tokens(client):
        for token in valid_tokens:
            assert client.read("ROW.GET", "orders", "1001", "AFTER", token, "WAIT", 60_000).result == b"placed"
        for token in lost_tokens:
            client.expect_error("DIVERGED", "ROW.GET", "orders", "1001", "AFTER", token)
            client.expect_error("DIVERGED", "LOG.WAIT", token)

    for server in [primary, early_follower, start_router(cluster)]:
        check_tokens(server.connect())
    # A node that starts from a checkpoint, and a copy, get the gaps from the catalog.
    valid_tokens.append(write_in_new_term(primary, "2001", "placed"))
    primary.wait_for_checkpoint(valid_tokens[-1])
    check_tokens(cluster.start_follower().connect())
    url = format_store_url(cluster.store_port) + "/copy"
    run_successfully(cluster, "copy", to=url)
    check_tokens(cluster.start_primary(store=url).connect())
    assert "the source has lost writes" in run_command(cluster, "copy", to=backup_url).stderr


@WITH_STORED_FORMATS
def test_router_that_runs_through_a_rollback_refuses_only_the_lost_token(cluster, request, stored_format):
    create_database(cluster, request, stored_format)
    primary, _ = start_original(cluster)
    router = start_router(cluster)
    objects = read_objects(cluster)
    token = call_until_answered(router, "ROW.PUT", "orders", "1001", "paid")
    roll_back(cluster, primary, objects)
    call_until_answered(router, "ROW.PUT", "orders", "2001", "placed")
    assert call_until_answered(router, "ROW.GET", "orders", "1001")[2] == b"placed"
    router.connect().expect_error("DIVERGED", "ROW.GET", "orders", "1001", "AFTER", token)


def test_history_spans_the_gap_of_a_term(cluster):
    primary, last_position = start_original(cluster, create_history="1h")
    position = write_in_new_term(primary, "1001", "paid")
    assert "no state at position" in run_command(cluster, "export", position=last_position + 1).stderr
    for target, value in [(last_position, b"placed"), (position, b"paid"), (position - 1, b"placed")]:
        run_successfully(cluster, "restore", position=target, replace=True)
        assert read_tables(primary.connect()) == {b"orders": {b"1001": value}}
    run_successfully(cluster, "inspect", verify=True)


def test_disk_cache_is_not_warm_with_the_packs_of_a_store_that_was_rolled_back(cluster, tmp_path):
    primary, _ = start_original(cluster)
    objects = read_objects(cluster)
    follower = cluster.start_follower(cache_dir=tmp_path / "cache", disk_cache="64MiB", memory_cache="1MiB")

    def write_value(value):
        """Both histories store it in the first pack of term 2."""
        primary.wait_until_primary()
        position = write_tables(primary.connect(), {b"t": {b"key": value}})
        primary.wait_for_checkpoint(position)
        return position

    primary.restart()
    follower.wait_for_checkpoint(write_value(b"old"))
    wait_until(lambda: b"keyold" in (tmp_path / "cache/fstore-cache.packs").read_bytes(), "the disk has the pack")
    assert follower.stop() == 0
    roll_back(cluster, primary, objects)
    write_value(b"new")
    follower.restart()
    wait_until(lambda: b"keynew" in (tmp_path / "cache/fstore-cache.packs").read_bytes(), "the disk has the new pack")
    follower.wait_for_info(warm=1, cache_coverage_percent=100)
    assert follower.connect().read_latest("ROW.GET", "t", "key") == b"new"
    assert follower.get_info()["disk_cache_errors_total"] == 0
