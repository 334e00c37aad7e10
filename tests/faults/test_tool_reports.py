"""The positions, damaged objects and health that the tools print are true after faults."""

import json
import random

import pytest

from harness.proxy import Direction
from harness.request_gate import start_request_gate
from harness.store import format_store_url
from harness.transfer import (
    IMPORTED_PACK_PREFIX,
    SHORT_RETENTION,
    generate_tables,
    read_tables,
    run_command,
    run_successfully,
    start_command,
    write_shuffled_file,
    write_tables,
)
from harness.waiting import wait_until

pytestmark = pytest.mark.page_store


@pytest.mark.log_nodes
@pytest.mark.parametrize("command", ["restore", "import"])
def test_a_commit_whose_reply_was_lost_can_be_undone(cluster, tmp_path, command):
    primary = cluster.start_primary(use_proxies=True, create_history="1h")
    client, proxy = primary.connect(), primary.peer_proxy
    old_tables = {b"acme:t": {b"key": b"old"}}
    client.write("TABLE.CREATE", "other:t")
    arguments = ["--prefix", "acme:", "--position", write_tables(client, old_tables)]
    if command == "import":
        arguments = [write_shuffled_file(tmp_path / "input", old_tables)]
    client.write("ROW.PUT", "acme:t", "key", "new")

    cluster.page_store.set_faults({"fault": "stall", "methods": ["LIST"], "key_contains": IMPORTED_PACK_PREFIX})
    tool = start_command(cluster, command, *arguments, replace=True)
    cluster.page_store.wait_for_injections(1)
    proxy.block(Direction.REPLIES)
    cluster.page_store.set_faults()
    wait_until(lambda: read_tables(client, "acme:") == old_tables, "the commit takes effect")
    for key in range(3):
        client.write("ROW.PUT", "other:t", key, "value")
    proxy.drop_connections()
    proxy.heal()
    assert tool.wait_for_exit() == 0
    (report,) = (line for line in tool.read_log().splitlines() if line.startswith(("restored", "imported")))
    run_successfully(cluster, "restore", prefix="acme:", position=int(report.split()[-1]) - 1, replace=True)
    assert read_tables(client, "acme:") == {b"acme:t": {b"key": b"new"}}
    assert "old" in run_successfully(cluster, "export", prefix="acme:", position=report.split()[-1])


@pytest.mark.log_nodes
def test_a_repeated_commit_can_be_undone(cluster, tmp_path):
    primary = cluster.start_primary(create_history="1h")
    client = primary.connect()
    old_tables = {b"acme:t": {b"key": b"old"}}
    write_tables(client, old_tables)
    path = write_shuffled_file(tmp_path / "input", {b"acme:t": {b"key": b"new"}})
    import_id = run_successfully(cluster, "import", path, stage=True).strip()
    run_successfully(cluster, "import", commit=import_id, replace=True)
    primary.wait_for_checkpoint(client.write("TABLE.CREATE", "other:t"))
    report = run_successfully(cluster, "import", commit=import_id, replace=True)
    run_successfully(cluster, "restore", prefix="acme:", position=int(report.split()[-1]) - 1, replace=True)
    assert read_tables(client, "acme:") == old_tables, report


@pytest.mark.log_nodes
def test_repeated_commits_print_the_position_of_the_first(cluster, tmp_path):
    primary = cluster.start_primary(create_history="1h", checkpoint_interval="50ms")
    client = primary.connect()
    reports = {}
    for name in [b"a", b"b", b"c", b"d", b"e"]:
        path = write_shuffled_file(tmp_path / "input", {name: {b"key": b"value"}})
        import_id = run_successfully(cluster, "import", path, stage=True).strip()
        primary.wait_for_checkpoint(client.write("TABLE.CREATE", name))
        reports[import_id] = run_successfully(cluster, "import", commit=import_id, replace=True)
    for import_id, report in reports.items():
        repeated_report = run_successfully(cluster, "import", commit=import_id, replace=True)
        assert repeated_report.split()[-3:] == report.split()[-3:]
    assert "at or before position" in run_successfully(cluster, "import", "--commit", *reports, replace=True)


@pytest.mark.log_nodes
def test_a_restore_into_an_empty_prefix_can_be_undone(cluster):
    client = cluster.start_primary(create_history="1h", checkpoint_interval="50ms").connect()
    tables = {b"acme:t": {b"key": b"value"}}
    position = write_tables(client, tables)
    report = run_successfully(cluster, "restore", prefix="acme:", position=position, rename_prefix="copy:")
    options = {"position": int(report.split()[-1]) - 1, "replace": True}
    assert run_command(cluster, "restore", prefix="mistyped:", rename_prefix="copy:", **options).returncode == 1
    assert read_tables(client, "copy:")
    run_successfully(cluster, "restore", prefix="copy:", **options)
    assert read_tables(client) == read_tables(cluster.start_follower().connect()) == tables
    run_successfully(cluster, "inspect", verify=True)


@pytest.mark.log_nodes
@pytest.mark.parametrize("arguments", [[], ["--prefix", "acme:"]])
def test_a_tenant_at_its_stored_bytes_limit_does_not_block_a_restore(cluster, tmp_path, arguments):
    (tmp_path / "tenants").write_text("acme stored-bytes=10KiB\n")
    client = cluster.start_primary(
        create_history="1h", checkpoint_interval="50ms", tenants_file=tmp_path / "tenants"
    ).connect()
    tables = generate_tables("acme:", [2]) | generate_tables("other:", [2])
    position = write_tables(client, tables)
    client.write("ROW.PUT", "acme:0", "large", "x" * 20_000)
    wait_until(lambda: not isinstance(client.call("ROW.PUT", "acme:0", "k", "v"), int), "the tenant is at its limit")
    options = {"position": position, "replace": True}
    addition = run_command(cluster, "restore", prefix="acme:", rename_prefix="acme:old-", retry_timeout="1s", **options)
    assert (addition.returncode, "stored-bytes" in addition.stderr) == (1, True), addition.stderr
    run_successfully(cluster, "restore", *arguments, **options)
    assert read_tables(client) == tables


@pytest.mark.parametrize("damages_seal", [False, True])
def test_verification_names_each_damaged_segment_of_the_history(cluster, damages_seal):
    for term in (1, 2):
        primary = cluster.start_primary(create_history="1h", checkpoint_interval="50ms")
        client = primary.connect()
        primary.wait_for_checkpoint(
            max(client.write_to_store("TABLE.CREATE", f"{term}-{index}") for index in range(10))
        )
        primary.kill()
    first_keys, second_keys = (sorted(cluster.store.list_objects(f"log/{term:010}/")) for term in (1, 2))
    missing_keys = {first_keys[3], second_keys[6]}
    corrupt_keys = {first_keys[-1] if damages_seal else second_keys[0], second_keys[5]}
    for key in missing_keys:
        cluster.store.delete_object(key)
    for key in corrupt_keys:
        cluster.store.put_object(key, b"damage" + cluster.store.get_object(key)[6:])
    report = json.loads(run_command(cluster, "inspect", verify=True, json=True).stdout)
    assert {finding["object"] for finding in report["damage"]} == missing_keys | corrupt_keys


@pytest.mark.log_nodes
@pytest.mark.parametrize("report", ["--tables", "--checkpoints"])
def test_a_collected_manifest_is_not_damage_but_a_lost_one_is(cluster, report):
    primary = cluster.start_primary(**SHORT_RETENTION)
    client = primary.connect()
    primary.wait_for_checkpoint(client.write("TABLE.CREATE", "t"))

    def list_manifests():
        return sorted(key for key in cluster.store.list_objects("checkpoints/") if "manifest" in key)

    first_key = list_manifests()[0]
    cluster.page_store.set_faults({"fault": "stall", "methods": ["GET"], "key_contains": first_key})
    inspector = start_command(cluster, "inspect", report)
    cluster.page_store.wait_for_injections(1)
    inspector.pause()
    wait_until(
        lambda: client.write("ROW.PUT", "t", "k", "v") and first_key not in list_manifests(),
        "the manifest is collected",
    )
    cluster.page_store.set_faults()
    inspector.resume()
    assert inspector.wait_for_exit() == 0, inspector.read_log()

    primary.kill()
    for key in list_manifests() if report == "--checkpoints" else cluster.store.list_objects("checkpoints/"):
        cluster.store.delete_object(key)
    assert run_command(cluster, "inspect", report).returncode == 3


@pytest.mark.log_nodes
def test_verification_reports_a_lost_pack_that_moves_into_the_history(cluster):
    primary = cluster.start_primary(checkpoint_interval="50ms")
    client = primary.connect()
    primary.wait_for_checkpoint(write_tables(client, {b"t": {b"key": b"value"}}))
    run_successfully(cluster, "history", keep="1h")
    wait_until(
        lambda: json.loads(run_successfully(cluster, "inspect", verify=True, json=True))["kept_checkpoint_count"],
        "the history has a checkpoint",
    )
    (key,) = cluster.store.list_objects("packs/")
    cluster.store.delete_object(key)
    cluster.page_store.set_faults({"fault": "stall", "methods": ["GET"], "key_contains": key})
    inspector = start_command(cluster, "inspect", verify=True)
    cluster.page_store.wait_for_injections(1)
    inspector.pause()
    primary.wait_for_checkpoint(client.write("TABLE.DROP", "t"))
    cluster.page_store.set_faults()
    inspector.resume()
    assert inspector.wait_for_exit() == 3
    assert "damaged: packs/" in inspector.read_log()


@pytest.mark.heavy
def test_verification_reports_packs_that_the_store_does_not_deliver(cluster):
    primary = cluster.start_primary(checkpoint_interval="50ms")
    for name in (b"a", b"b"):
        primary.wait_for_checkpoint(write_tables(primary.connect(), {name: {b"key": b"value"}}))
    primary.kill()
    cluster.page_store.set_faults({"fault": "truncate_body", "methods": ["GET"], "key_contains": "packs/"})
    result = run_command(cluster, "inspect", verify=True, json=True)
    assert result.returncode == 3, result.stderr
    assert {table for finding in json.loads(result.stdout)["damage"] for table in finding["tables"]} == {"a", "b"}


@pytest.mark.heavy
def test_verification_does_not_report_interrupted_transfers_as_damage(cluster):
    primary = cluster.start_primary(checkpoint_interval="50ms")
    rows = {b"%d" % index: random.Random(index).randbytes(1000) for index in range(300)}
    primary.wait_for_checkpoint(write_tables(primary.connect(), {b"t": rows}))
    primary.kill()
    gate = start_request_gate(cluster)
    gate.max_body_size = 100_000
    result = run_command(cluster, "inspect", store=format_store_url(gate.port), verify=True)
    assert (result.returncode, "damaged:" in result.stdout) == (1, False), result.stdout


@pytest.mark.log_nodes
def test_no_checkpoint_of_a_recovered_copy_is_shown_without_the_copied_tables(cluster):
    write_tables(cluster.start_primary(checkpoint_interval="50ms").connect(), {b"a": {}, b"b": {b"key": b"value"}})
    url = format_store_url(cluster.store_port) + "-copy"
    run_successfully(cluster, "copy", to=url)
    primary = cluster.start_primary(store=url, checkpoint_interval="50ms")
    client = primary.connect()
    for index in range(13):
        primary.wait_for_checkpoint(client.write("ROW.PUT", "a", "key", index))
    checkpoints = json.loads(run_successfully(cluster, "inspect", store=url, checkpoints=True, json=True))[
        "checkpoints"
    ]
    assert checkpoints[-1]["is_available"]
    for checkpoint in (checkpoint["id"] for checkpoint in checkpoints if checkpoint["is_available"]):
        report = json.loads(
            run_successfully(cluster, "inspect", store=url, tables=True, checkpoint=checkpoint, json=True)
        )
        assert [table["name"] for table in report["tables"]] == ["a", "b"]


@pytest.mark.parametrize("table_count", [1, 17_000])
def test_no_checkpoint_omits_tables_after_an_older_catalog_has_lost_its_last_shard(cluster, table_count):
    primary = cluster.start_primary(checkpoint_interval="50ms", retention="1h")
    client = primary.connect()
    names = [f"t{index}" for index in range(table_count)]

    def write_and_list_shards():
        primary.wait_for_checkpoint(client.call_transaction(*(["TABLE.TRUNCATE", name] for name in names))[-1])
        return sorted(key for key in cluster.store.list_objects("checkpoints/") if "catalog" in key)

    def count_catalogs():
        return sum(key.endswith("-0") for key in write_and_list_shards())

    client.write("TABLE.CREATE", *names)
    wait_until(lambda: count_catalogs() >= 3, "the root names a later catalog than the first")
    shards = write_and_list_shards()
    primary.kill()
    cluster.store.delete_object([key for key in shards if key.startswith(shards[0].removesuffix("0"))][-1])
    report = json.loads(run_successfully(cluster, "inspect", checkpoints=True, json=True))
    assert report["checkpoints"][-1]["is_available"]
    for checkpoint in report["checkpoints"]:
        if checkpoint["is_available"] and checkpoint["position"] > 0:
            text = run_successfully(cluster, "inspect", tables=True, checkpoint=checkpoint["id"], json=True)
            assert len(json.loads(text)["tables"]) == table_count, checkpoint


def read_node_states(cluster):
    result = run_command(cluster, "status", json=True, interval="100ms")
    return result.returncode, {node["address"]: node["state"] for node in json.loads(result.stdout)["nodes"]}


def wait_until_nodes_are_stored(cluster, addresses):
    def are_all_nodes_stored():
        lists = b"".join(
            cluster.store.get_object(key) for key in cluster.store.list_objects() if key.startswith("nodes")
        )
        return all(address.encode() in lists for address in addresses)

    wait_until(are_all_nodes_stored, "the primary has stored the list of nodes")


@pytest.mark.log_nodes
def test_status_shows_the_nodes_that_failed_before_a_failover(cluster):
    primary = cluster.start_primary()
    successor, follower = cluster.start_follower(promotable=True), cluster.start_follower()
    states = {node.address: "serving" for node in (primary, successor, follower)}
    wait_until(lambda: read_node_states(cluster) == (0, states), "the cluster is healthy")
    wait_until_nodes_are_stored(cluster, states)
    follower.kill()
    primary.kill()
    successor.wait_until_primary()
    wait_until(lambda: read_node_states(cluster)[1].get(successor.address) == "serving", "the successor is serving")
    assert read_node_states(cluster) == (3, states | {primary.address: "unreachable", follower.address: "unreachable"})
    follower.restart()
    primary.restart()
    wait_until(lambda: read_node_states(cluster) == (0, states), "the cluster is healthy again")


@pytest.mark.log_nodes
def test_verification_reports_the_lost_last_shard_of_an_older_catalog(cluster):
    primary = cluster.start_primary(checkpoint_interval="50ms")
    client = primary.connect()

    def write_and_list_older_catalogs():
        primary.wait_for_checkpoint(client.write("TABLE.TRUNCATE", "t"))
        return sorted(key for key in cluster.store.list_objects("checkpoints/") if "catalog" in key)[:-1]

    client.write("TABLE.CREATE", "t")
    key = wait_until(write_and_list_older_catalogs, "a second catalog is written")[0]
    for _ in range(3):  # A later root names it.
        write_and_list_older_catalogs()
    primary.kill()
    assert run_command(cluster, "inspect", verify=True).returncode == 0
    cluster.store.delete_object(key)
    result = run_command(cluster, "inspect", verify=True)
    assert result.returncode == 3
    assert key in result.stdout
