"""A GET that wrongly answers "not found" ends no node or tool, and disables nothing."""

import time

import pytest

from harness.scenario import call_until_answered
from harness.transfer import generate_tables, read_tables, run_command, run_successfully, write_shuffled_file
from harness.waiting import wait_until

pytestmark = pytest.mark.page_store

FALSE_NOT_FOUND = {"fault": "status", "status": 404, "code": "NoSuchKey", "methods": ["GET"]}
TABLES = generate_tables("shop:", [100])


def write_input(cluster):
    return write_shuffled_file(cluster.directory / "rows.jsonl", TABLES)


@pytest.mark.log_nodes
def test_follower_takes_over_after_its_store_check_has_missed_objects(cluster):
    primary = cluster.start_primary()
    cluster.page_store.set_faults(FALSE_NOT_FOUND | {"key_contains": "checkpoints/0000000000/"})
    follower = cluster.start_follower(promotable=True)
    wait_until(lambda: "did not find the object" in follower.get_info().get("last_store_error", ""), "the check fails")
    cluster.page_store.set_faults()
    primary.kill()
    follower.wait_until_primary()


@pytest.mark.parametrize(
    "fault", [FALSE_NOT_FOUND | {"count": 4}, {"fault": "corrupt_body", "count": 13}], ids=["not_found", "corrupt"]
)
def test_follower_starts_after_false_replies_for_the_root(cluster, fault):
    cluster.start_primary().kill()
    cluster.page_store.set_faults(fault | {"key_contains": "/root"})
    cluster.start_follower()
    cluster.page_store.wait_for_injections(fault["count"])


@pytest.mark.log_nodes
def test_running_primary_outlasts_false_replies_for_the_root(cluster):
    primary = cluster.start_primary()
    cluster.page_store.set_faults(FALSE_NOT_FOUND | {"key_contains": "/root"})
    end_time = time.monotonic() + 6  # A node takes about 3 s to conclude that its root was deleted.
    primary.connect().send("TABLE.CREATE", "first")
    wait_until(lambda: time.monotonic() > end_time and cluster.page_store.get_injection_count() > 24, "GETs fail")
    cluster.page_store.set_faults()
    assert primary.is_running(), primary.read_log()
    call_until_answered(primary, "TABLE.CREATE", "second")


@pytest.mark.log_nodes
@pytest.mark.parametrize("count", [1, 2])
def test_import_commits_after_its_marker_was_not_found(cluster, count):
    primary = cluster.start_primary()
    cluster.page_store.set_faults(FALSE_NOT_FOUND | {"key_contains": ".open", "count": count})
    run_successfully(cluster, "import", write_input(cluster))
    assert cluster.page_store.get_injection_count() == count
    assert read_tables(primary.connect()) == TABLES


@pytest.mark.log_nodes
@pytest.mark.parametrize("key_part", ["packs/", "/root"])
def test_export_is_complete_after_an_object_was_not_found(cluster, key_part):
    primary = cluster.start_primary()
    run_successfully(cluster, "import", write_input(cluster))
    assert read_tables(primary.connect()) == TABLES
    expected_output = run_successfully(cluster, "export")
    cluster.page_store.set_faults(FALSE_NOT_FOUND | {"key_contains": key_part, "count": 3})
    assert run_successfully(cluster, "export") == expected_output
    assert cluster.page_store.get_injection_count() == 3


@pytest.mark.log_nodes
@pytest.mark.parametrize("key_part", ["/packs/", "/checkpoints/", "/log/", "/root"])
def test_intact_database_is_verified_and_has_a_history(cluster, key_part):
    primary = cluster.start_primary(create_history="1h")
    client = primary.connect()
    client.write("TABLE.CREATE", "orders")
    primary.wait_for_checkpoint(client.write("ROW.PUT", "orders", "1", "paid"))
    assert primary.stop() == 0
    for command, options in [("inspect", {"verify": True}), ("history", {}), ("history", {"prefix": "orders"})]:
        cluster.page_store.set_faults(FALSE_NOT_FOUND | {"key_contains": key_part, "count": 1})
        run_successfully(cluster, command, **options)
    cluster.page_store.set_faults(FALSE_NOT_FOUND | {"key_contains": key_part, "count": 5})
    result = run_command(cluster, "inspect", verify=True)
    assert result.returncode in (0, 1), f"expected no damage, got: {result.stdout}"
