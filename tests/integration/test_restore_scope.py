"""`fstore restore` stays within one tenant, and `--dry-run` lists its changes."""

import pytest

from harness.request_gate import start_request_gate
from harness.store import format_store_url
from harness.transfer import (
    IMPORTED_PACK_PREFIX,
    read_tables,
    run_command,
    run_successfully,
    start_command,
    write_tables,
)

NODE_OPTIONS = {"create_history": "1h", "checkpoint_interval": "50ms"}
OLD_ROWS = {b"key": b"old"}
NEW_ROWS = {b"key": b"new"}


def write_two_versions(client, *names):
    """Returns the position of the old version."""
    position = write_tables(client, dict.fromkeys(names, OLD_ROWS))
    for name in names:
        client.write("ROW.PUT", name, "key", "new")
    return position


def assert_refusal(cluster, expected_text, *arguments, **options):
    result = run_command(cluster, "restore", *arguments, **options)
    assert (result.returncode, expected_text in result.stderr) == (1, True), result.stderr


def test_replace_crosses_tenants_only_on_request(cluster):
    client = cluster.start_primary(**NODE_OPTIONS).connect()
    position = write_two_versions(client, b"shop1:orders", b"shop10:orders", b"shop20:orders")
    client.write("TABLE.CREATE", "shop30:orders")
    tables = read_tables(client)
    options = {"position": position, "replace": True}
    for arguments, tenants in [
        (["--prefix", "shop1"], '"shop1", "shop10"'),
        (["--prefix", "shop1", "--dry-run"], '"shop1", "shop10"'),
        (["--prefix", "shop2"], '"shop20"'),
        (["--prefix", "shop3"], '"shop30"'),
        (["--prefix", "shop20"], '"shop20"'),  # shop200 could be created before the commit.
        (["--prefix", ""], '"shop1", "shop10", "shop20", "shop30"'),
        (["--prefix", "shop1:", "--rename-prefix", "shop2"], '"shop20", "shop2orders"'),
        (["--prefix", "shop1", "--rename-prefix", "copy:"], '"shop1", "shop10"'),
        (["--rename-prefix", "shop3"], '"shop30", "shop3shop1", "shop3shop10", "shop3shop20"'),
    ]:
        assert_refusal(cluster, f"matches tables of {tenants};", *arguments, **options)
    assert read_tables(client) == tables

    run_successfully(cluster, "restore", prefix="shop1:ord", **options)
    assert read_tables(client) == tables | {b"shop1:orders": OLD_ROWS}
    run_successfully(cluster, "restore", prefix="shop1", multiple_tenants=True, **options)
    assert read_tables(client) == tables | {b"shop1:orders": OLD_ROWS, b"shop10:orders": OLD_ROWS}
    run_successfully(cluster, "restore", **options)
    assert read_tables(client) == dict.fromkeys([b"shop1:orders", b"shop10:orders", b"shop20:orders"], OLD_ROWS)


def test_a_restore_copies_tables_of_other_tenants_only_on_request(cluster):
    client = cluster.start_primary(**NODE_OPTIONS).connect()
    position = write_two_versions(client, b"shop1:0:t", b"shop10:t", b"shop20:t", b"shop30:t")
    client.write("TABLE.DROP", "shop1:0:t", "shop10:t", "shop30:t")
    tables = read_tables(client)
    all_tenants = '"shop1", "shop10", "shop20", "shop30"'
    for arguments, tenants in [
        (["--prefix", "shop1"], '"shop1", "shop10"'),
        (["--prefix", "shop1", "--dry-run"], '"shop1", "shop10"'),
        (["--prefix", "shop3"], '"shop30"'),
        (["--prefix", "shop1", "--rename-prefix", "shop1:old"], '"shop1", "shop10"'),
        (["--prefix", "shop1:", "--rename-prefix", "shop2"], '"shop20"'),
        (["--prefix", "", "--rename-prefix", "shop1:old-"], all_tenants),
        (["--rename-prefix", "shop1:old-"], all_tenants),
        (["--rename-prefix", "shop20:", "--replace"], all_tenants),
    ]:
        assert_refusal(cluster, f"matches tables of {tenants};", *arguments, position=position)
    assert read_tables(client) == tables

    run_successfully(cluster, "restore", prefix="shop30", position=position)
    run_successfully(cluster, "restore", prefix="shop10", rename_prefix="shop3", position=position)
    run_successfully(cluster, "restore", prefix="shop1", multiple_tenants=True, position=position)
    run_successfully(cluster, "restore", rename_prefix="old-", position=position)
    names = b"shop30:t shop3:t shop1:0:t shop10:t old-shop1:0:t old-shop10:t old-shop20:t old-shop30:t".split()
    assert read_tables(client) == tables | dict.fromkeys(names, OLD_ROWS)


@pytest.mark.parametrize(("separator", "depth"), [(":", 2), ("/", 2), ("%", 0)])
def test_the_tenant_options_of_the_primary_apply(cluster, separator, depth):
    client = cluster.start_primary(tenant_separator=separator, tenant_depth=depth, **NODE_OPTIONS).connect()
    tenant = f"eu{separator}shop1"
    own_table, other_table = f"{tenant}{separator}t".encode(), f"{tenant}0{separator}t".encode()
    options = {"position": write_two_versions(client, own_table, other_table), "replace": True}
    assert_refusal(cluster, f'"{tenant}", "{tenant}0";', prefix=tenant, **options)
    run_successfully(cluster, "restore", prefix=tenant + separator, **options)
    assert read_tables(client) == {own_table: OLD_ROWS, other_table: NEW_ROWS}


def test_a_tenant_that_is_created_before_the_commit_is_kept(cluster):
    client = cluster.start_primary(**NODE_OPTIONS).connect()
    options = {"position": write_two_versions(client, b"shop1:orders"), "replace": True}
    assert_refusal(cluster, "not limited to one tenant", prefix="shop1", **options)
    gate = start_request_gate(cluster)
    gate.hold_from("PUT", IMPORTED_PACK_PREFIX)
    restore = start_command(cluster, "restore", prefix="shop1:", store=format_store_url(gate.port), **options)
    gate.wait_until_holding()
    write_tables(client, {b"shop10:orders": NEW_ROWS, b"shop1:later": NEW_ROWS})
    gate.release_requests()
    assert restore.wait_for_exit() == 0
    assert read_tables(client) == {b"shop1:orders": OLD_ROWS, b"shop10:orders": NEW_ROWS}


def test_a_dry_run_lists_the_changes_and_writes_no_record(cluster):
    client = cluster.start_primary(**NODE_OPTIONS).connect()
    position = write_two_versions(client, b"a:dropped", b"a:kept", b"b:other")
    client.write("TABLE.DROP", "a:dropped")
    end_position = client.write("TABLE.CREATE", "a:new\nline")
    tables = read_tables(client)
    options = {"prefix": "a:", "position": position, "dry_run": True}
    assert run_successfully(cluster, "restore", replace=True, **options).splitlines() == [
        'create "a:dropped"',
        'replace "a:kept"',
        'drop "a:new\\nline"',
        f"a restore from position {position} would create 1, replace 1 and drop 1 tables",
    ]
    lines = run_successfully(cluster, "restore", rename_prefix="b:", **options).splitlines()
    assert lines[:-1] == ['create "b:dropped"', 'create "b:kept"']
    assert_refusal(cluster, '"a:kept" exists', **options)
    assert_refusal(cluster, "in the future", at="2999-01-01T00:00:00Z", dry_run=True)
    assert_refusal(cluster, "end of the log", position=end_position + 1, dry_run=True)
    assert read_tables(client) == tables
    assert client.write("TABLE.CREATE", "next") == end_position + 1


def test_the_commit_of_an_import_crosses_tenants_only_on_request(cluster):
    client = cluster.start_primary().connect()
    tables = {b"shop10:orders": OLD_ROWS}
    write_tables(client, tables)
    result = run_command(cluster, "import", table="shop1:orders", stage=True, standard_input="key,value\nkey,new\n")
    contents = cluster.store.get_object(max(cluster.store.list_objects(IMPORTED_PACK_PREFIX)))
    command = ["IMPORT.COMMIT", int(result.stdout), contents, "REPLACE", "PREFIX"]
    for prefix in ["shop1", ""]:
        position = client.read("TABLE.LIST", "LATEST").position
        conflict = client.expect_error("CONFLICT", *command, prefix)
        assert "not limited to one tenant" in conflict.text
        assert conflict.position >= position
    assert read_tables(client) == tables
    client.write(*command, "shop1", "MULTITENANT")
    assert read_tables(client) == {b"shop1:orders": NEW_ROWS}
