"""S3 may answer a listing with a page that has no objects and a continuation token."""

from urllib.request import Request, urlopen

import pytest

from harness.request_gate import start_request_gate
from harness.store import format_store_url
from harness.transfer import generate_tables, read_tables, run_command, write_tables

pytestmark = pytest.mark.page_store
TABLES = generate_tables("t", [100])


@pytest.fixture
def store_url(cluster):
    """The URL of a stopped database, whose listings all begin with an empty page."""
    cluster.start_store()
    gate = start_request_gate(cluster)
    gate.has_empty_first_pages = True
    url = format_store_url(gate.port)
    primary = cluster.start_primary(store=url)
    primary.wait_for_checkpoint(write_tables(primary.connect(), TABLES))
    primary.kill()
    return url


@pytest.mark.log_nodes
def test_database_is_taken_over(cluster, store_url):
    assert read_tables(cluster.start_primary(store=store_url).connect()) == TABLES


@pytest.mark.log_nodes
def test_no_database_is_created_among_the_objects_of_one_without_a_root(cluster, store_url):
    cluster.store.delete_object("root")
    objects = cluster.store.list_objects("")
    primary = cluster.spawn_node("primary", store=store_url)
    assert primary.wait_for_exit() == 1
    assert "the prefix is not empty" in primary.read_log()
    assert cluster.store.list_objects("") == objects


@pytest.mark.log_nodes
def test_inspect_tells_a_lost_root_from_an_empty_prefix(cluster, store_url):
    cluster.store.delete_object("root")
    result = run_command(cluster, "inspect", store=store_url)
    assert result.returncode != 0
    assert "names no fstore database" not in result.stdout + result.stderr


def test_copy_refuses_an_occupied_destination(cluster, store_url):
    assert run_command(cluster, "copy", to=store_url + "-backup").returncode == 0
    for key in ["root", "copy"]:
        assert urlopen(Request(f"{store_url}-backup/{key}", method="DELETE")).status == 204
    result = run_command(cluster, "copy", to=store_url + "-backup")
    assert (result.returncode, "holds other objects" in result.stderr) == (1, True), result.stderr
