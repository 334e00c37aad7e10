"""A cluster of the last release is upgraded node by node under load, and `fstore upgrade` raises its format 4."""

import json
import os
import random
from functools import partial

import pytest

from harness.client import LATEST, get_error_code
from harness.ports import format_address
from harness.releases import assert_stops_at_newer_format, restart_with_binary, start_released_primary
from harness.request_gate import start_request_gate
from harness.router import start_router
from harness.scenario import Scenario, call_until_answered
from harness.store import format_store_url
from harness.transfer import (
    generate_tables,
    read_tables,
    run_command,
    run_successfully,
    start_command,
    write_shuffled_file,
    write_tables,
)
from harness.waiting import wait_until
from harness.workload import Workload

TABLES = generate_tables("t", [5000, 2], value_bytes=500)


def verify_progress(scenario):
    """Requires every node to adopt a new checkpoint and to have all markers, and the workload to go on."""
    _, position = scenario.write_marker()
    for node in scenario.nodes:
        scenario.assert_markers(node)
        node.wait_for_checkpoint(position)
    scenario.workload.wait_for_progress()


def switch_primary(scenario, node):
    """Also requires that the other nodes receive the log from `node`, and not only from the store."""
    assert node.connect().call("PROMOTE") == "OK"
    node.wait_for_info(role="primary", connected_followers=len(scenario.nodes) - 1)
    verify_progress(scenario)


def wait_for_disk_hit(node):
    wait_until(lambda: node.get_info()["disk_cache_hits_total"] > 0, f"{node} reads from its cache directory")


def get_stored_format(cluster):
    return json.loads(run_successfully(cluster, "inspect", json=True))["format_version"]


def assert_upgrade_is_refused(cluster, expected_text):
    result = run_command(cluster, "upgrade", timeout="2s")
    assert (result.returncode, expected_text in result.stderr) == (1, True), result.stderr
    assert get_stored_format(cluster) == 4


@pytest.mark.released
def test_versions_take_over_from_each_other(cluster, binary, released_binary):
    cluster.binary = released_binary
    primary = cluster.start_primary()
    cluster.binary = binary
    follower = cluster.start_follower(promotable=True)
    tables = []
    for action in ["kill", "kill", "stop", "stop"]:
        primary.wait_for_info(connected_followers=1)
        tables.append(b"t%d" % len(tables))
        primary.connect().write("TABLE.CREATE", tables[-1])
        getattr(primary, action)()
        follower.wait_until_primary()
        assert follower.connect().read_latest("TABLE.LIST") == tables
        primary.restart()
        primary, follower = follower, primary


@pytest.mark.released
def test_log_nodes_are_upgraded_with_writes_that_the_store_lacks(cluster, binary, released_binary):
    cluster.binary = released_binary
    primary = cluster.start_primary(use_proxies=True)
    log_nodes = cluster.log_nodes or cluster.enable_log_nodes()
    cluster.binary = binary
    follower = cluster.start_follower(promotable=True, failover_timeout="1h")
    primary.store_proxy.reject_requests("PUT", status=503)
    follower.pause()
    write_tables(primary.connect(), TABLES)
    for node in [primary, *log_nodes]:
        node.kill()
    for node in log_nodes:
        node.arguments[0] = str(binary)
        node.restart()
    follower.resume()
    wait_until(lambda: follower.connect().call("PROMOTE") == "OK", "the follower takes over")
    assert read_tables(follower.connect()) == TABLES

    # A primary of the last release commits on the new log nodes, and a follower of it recovers from them.
    primary.store_proxy.heal()
    primary.restart()
    primary.wait_for_info(state="serving", role="follower")
    follower.wait_for_info(log_commits_on="log_nodes")
    position = follower.connect().write("ROW.PUT", "t1", "key", "value")
    follower.kill()
    primary.wait_until_primary()
    primary.wait_for_info(log_commits_on="log_nodes")
    assert primary.connect().read("ROW.GET", "t1", "key", "AFTER", position).result == b"value"


@pytest.mark.released
def test_released_cluster_is_upgraded_node_by_node_under_load(cluster, binary, released_binary):
    cluster.binary = released_binary
    scenario = Scenario(cluster, is_long=False)
    workload_options = {"binary": binary, "value_format": "json"}
    for first in scenario.run_rounds(promotable_count=2, workload_options=workload_options):
        second, third = scenario.get_other_nodes(first)
        cluster.binary = binary
        for node in [third, second]:
            cache_directory = cluster.directory / f"cache-{node.port}"
            restart_with_binary(node, released_binary, "--cache-dir", cache_directory, "--disk-cache", "256MiB")
        wait_for_disk_hit(third)

        restart_with_binary(second, binary)
        verify_progress(scenario)
        switch_primary(scenario, second)
        restart_with_binary(third, binary)
        switch_primary(scenario, first)
        wait_for_disk_hit(third)

        # A node can go back, with the directory that the new version has used.
        restart_with_binary(third, released_binary)
        wait_for_disk_hit(third)
        switch_primary(scenario, third)
        switch_primary(scenario, second)
        for node in [third, first]:
            restart_with_binary(node, binary)
        verify_progress(scenario)
        wait_for_disk_hit(third)
        for cluster.binary in [released_binary, binary]:
            run_successfully(cluster, "inspect", verify=True)

        assert "already has stored format 5" in run_successfully(cluster, "upgrade")
        verify_progress(scenario)
        switch_primary(scenario, third)
    run_successfully(cluster, "inspect", verify=True)


@pytest.mark.released
def test_versions_share_their_disk_caches_and_keep_them(cluster, binary, released_binary):
    generator = random.Random(0)
    tables = {b"t%d" % table: {b"%d" % row: generator.randbytes(4096) for row in range(512)} for table in range(12)}
    cluster.binary = released_binary
    primary = cluster.start_primary()
    for name, rows in tables.items():
        primary.wait_for_checkpoint(write_tables(primary.connect(), {name: rows}))
    options = {"memory_cache": "2MiB", "cache_copies": 2, "disk_cache": "256MiB"}
    members = [
        cluster.spawn_node("follower", cache_dir=cluster.directory / f"cache-{index}", **options) for index in range(4)
    ]
    readers = [cluster.start_follower(memory_cache="2MiB") for cluster.binary in [released_binary, binary]]

    def reads_without_store(node):
        with node.connect() as client:
            before = client.get_info()
            assert read_tables(client) == tables
            return before["warm"] == 1 and node.has_info(reads_store_miss_total=before["reads_store_miss_total"])

    def wait_until_disks_serve_all_reads():
        for node in members + readers:
            wait_until(partial(reads_without_store, node), f"{node} reads every row from the disks")

    wait_until_disks_serve_all_reads()
    for node in [*members[:2], primary, *members[2:]]:
        restart_with_binary(node, binary)
        wait_until_disks_serve_all_reads()
        info = node.get_info()
        assert info["fill_store_bytes_total"] + info["fill_peer_bytes_total"] == 0


@pytest.mark.released
def test_released_router_serves_during_the_upgrade_of_the_nodes(cluster, binary, released_binary):
    cluster.start_store()
    cluster.binary = released_binary
    first, second = cluster.start_primary(), cluster.start_follower(promotable=True)
    write_tables(first.connect(), TABLES)
    routers = [start_router(cluster)]
    cluster.binary = binary
    workload = Workload(cluster, cluster.nodes, is_long=False, routers=",".join(each.address for each in routers))

    def verify_routers():
        workload.wait_for_progress()
        for router in routers:
            position = call_until_answered(router, "ROW.DEL", "t1", "absent")
            assert call_until_answered(router, "ROW.COUNT", "t1", "AFTER", position)[0] >= position

    verify_routers()
    restart_with_binary(second, binary)
    verify_routers()
    assert second.connect().call("PROMOTE") == "OK"
    verify_routers()
    restart_with_binary(first, binary)
    routers.append(start_router(cluster))  # Routers are upgraded after the nodes.
    verify_routers()
    for node in [second, first]:
        assert node.connect().call("PROMOTE") == "OK"
        verify_routers()
    workload.finish()
    assert TABLES.items() <= read_tables(cluster.start_follower().connect()).items()
    run_successfully(cluster, "inspect", verify=True)


@pytest.mark.released
def test_tools_work_with_nodes_of_the_other_version(cluster, binary, released_binary, tmp_path):
    primary = cluster.start_primary()
    for node_binary, cluster.binary in [(released_binary, binary), (binary, released_binary)]:
        restart_with_binary(primary, node_binary)
        run_successfully(cluster, "import", write_shuffled_file(tmp_path / "input", {b"t": {b"k": b"v"}}), replace=True)
        assert json.loads(run_successfully(cluster, "export"))["value"] == "v"
        wait_until(lambda: run_command(cluster, "status", interval="10ms").returncode == 0, "the cluster is healthy")


@pytest.mark.released
@pytest.mark.page_store
def test_running_programs_of_an_older_release_stop_when_the_format_is_raised(
    cluster, binary, released_binary, format_4_binary, tmp_path
):
    """The upgrade cannot see a paused follower whose address refuses connections, an importer or an exporter."""
    primary = start_released_primary(cluster, released_binary, create_format=4)
    client = primary.connect()
    write_tables(client, TABLES)
    cluster.binary = format_4_binary
    follower = cluster.start_follower(
        promotable=True, failover_timeout="1h", advertise=format_address(cluster.reserve_ports())
    )
    reader = follower.connect()
    reader.read("TABLE.LIST", *LATEST)
    os.mkfifo(tmp_path / "pipe")
    exporter = start_command(cluster, "export", output=tmp_path / "pipe", threads=1)
    with (tmp_path / "pipe").open() as pipe:
        exported_text = pipe.readline()
        cluster.page_store.set_faults({"fault": "stall", "methods": ["PUT"], "key_contains": "packs/2"})
        importer = start_command(cluster, "import", write_shuffled_file(tmp_path / "input", {b"old": {b"k": b"v"}}))
        cluster.page_store.wait_for_injections(1)
        follower.pause()
        primary.wait_for_info(connected_followers=0)

        cluster.binary = binary
        run_successfully(cluster, "upgrade", timeout="2s")
        cluster.page_store.set_faults()
        assert_stops_at_newer_format(importer)
        new_tables = {b"new0": {b"key%d" % index: b"compressible " * 20 for index in range(100)}}
        run_successfully(cluster, "import", write_shuffled_file(tmp_path / "input", new_tables))
        primary.wait_for_checkpoint(client.write("ROW.PUT", "t1", "key0", "new value"))
        exported_text += pipe.read()

    # The export has a checkpoint of format 4, and so is complete.
    assert exporter.wait_for_exit() == 0
    rows = [row for row in map(json.loads, exported_text.splitlines()) if "key" in row]
    assert {(row["table"].encode(), row["key"].encode(), row["value"].encode()) for row in rows} == {
        (name, *row) for name, table in TABLES.items() for row in table.items()
    }
    follower.resume()
    for name, expected_value in [("t1", b"new value"), ("new0", new_tables[b"new0"][b"key0"])]:
        try:
            reply = reader.call("ROW.GET", name, "key0", *LATEST)
        except ConnectionError:
            break
        assert get_error_code(reply) in {"STALE", "UNAVAILABLE"} or reply[2] == expected_value
    assert_stops_at_newer_format(follower)
    assert read_tables(client).keys() == TABLES.keys() | new_tables.keys()


@pytest.mark.released
def test_upgrade_needs_a_primary_and_is_idempotent(cluster, released_binary):
    primary = start_released_primary(cluster, released_binary, create_format=4)
    assert primary.has_info(stored_format=4, newest_stored_format=5)
    primary.kill()
    assert_upgrade_is_refused(cluster, "only the primary knows the members")
    primary.arguments[0] = str(released_binary)
    primary.restart()
    primary.wait_until_primary()
    term = primary.get_info()["term"]
    assert "from 4 to 5" in run_successfully(cluster, "upgrade")
    assert "already has stored format 5" in run_successfully(cluster, "upgrade")
    primary.wait_for_checkpoint(write_tables(primary.connect(), TABLES))
    assert primary.has_info(stored_format=5, term=term)
    assert json.loads(run_successfully(cluster, "status", json=True, interval="10ms"))["stored_format"] == 5


@pytest.mark.page_store
@pytest.mark.released
def test_upgrade_reports_a_store_that_refuses_the_root(cluster, released_binary):
    start_released_primary(cluster, released_binary, create_format=4)
    cluster.page_store.set_faults({"fault": "status_507", "methods": ["PUT"], "key_contains": "root"})
    assert_upgrade_is_refused(cluster, "updating the root")


def test_new_database_has_the_newest_format(cluster):
    cluster.start_primary()
    assert get_stored_format(cluster) == 5


@pytest.mark.page_store
@pytest.mark.released
def test_one_stalled_put_does_not_fail_the_upgrade(cluster, released_binary):
    start_released_primary(cluster, released_binary, create_format=4)
    # After an inconclusive trial, the store check waits for the reply to each PUT. Its first round has 32.
    rule = {"methods": ["PUT"], "key_contains": "checkpoints/0000000000/"}
    cluster.page_store.set_faults(
        rule | {"fault": "status", "status": 412, "count": 32}, rule | {"fault": "stall", "count": 1}
    )
    run_successfully(cluster, "upgrade")
    cluster.page_store.wait_for_injections(1)
    assert get_stored_format(cluster) == 5


@pytest.mark.released
def test_upgrade_refuses_while_an_old_follower_is_paused(cluster, binary, released_binary, format_4_binary):
    primary = start_released_primary(cluster, released_binary, create_format=4)
    cluster.binary = format_4_binary
    follower = cluster.start_follower()
    cluster.binary = binary
    wait_until(lambda: "follower0" in primary.get_info(), "the primary lists the follower")
    follower.pause()
    wait_until(lambda: "connected=0" in primary.get_info()["follower0"], "the follower's stream has ended")
    assert_upgrade_is_refused(cluster, f"needs a newer fstore on {follower.address}")


@pytest.mark.released
def test_upgrade_refuses_while_a_follower_of_an_earlier_term_is_paused(
    cluster, binary, released_binary, format_4_binary
):
    start_released_primary(cluster, released_binary, create_format=4)
    cluster.binary = released_binary
    successor = cluster.start_follower(promotable=True)
    cluster.binary = format_4_binary
    follower = cluster.start_follower()
    cluster.binary = binary
    (key,) = wait_until(lambda: cluster.store.list_objects("nodes"), "the object `nodes` exists")
    wait_until(lambda: follower.address.encode() in cluster.store.get_object(key), "`nodes` lists it")
    follower.pause()
    assert successor.connect().call("PROMOTE") == "OK"
    assert_upgrade_is_refused(cluster, f"cannot tell which fstore runs on {follower.address}")
    follower.kill()
    run_successfully(cluster, "upgrade")
    assert get_stored_format(cluster) == 5


@pytest.mark.page_store
@pytest.mark.released
def test_upgrade_refuses_while_the_list_of_nodes_is_unreadable(cluster, released_binary):
    start_released_primary(cluster, released_binary, create_format=4)
    wait_until(lambda: cluster.store.list_objects("nodes"), "the object `nodes` exists")
    cluster.page_store.set_faults({"fault": "corrupt_body", "methods": ["GET"], "key_contains": "/nodes"})
    assert_upgrade_is_refused(cluster, "cannot read the list of nodes")


@pytest.mark.page_store
@pytest.mark.released
def test_repeated_upgrade_succeeds_on_a_full_store(cluster, released_binary):
    start_released_primary(cluster, released_binary, create_format=4)
    run_successfully(cluster, "upgrade")
    cluster.page_store.set_faults({"fault": "status_507", "methods": ["PUT"]})
    assert "already has stored format 5" in run_successfully(cluster, "upgrade")


@pytest.mark.page_store
@pytest.mark.released
def test_upgrade_survives_a_takeover(cluster, released_binary):
    start_released_primary(cluster, released_binary, create_format=4)
    binary, cluster.binary = cluster.binary, released_binary
    follower, gate = cluster.start_follower(promotable=True), start_request_gate(cluster)
    cluster.binary = binary
    gate.hold_from("PUT", "/checkpoints/0000000000/")
    upgrade = start_command(cluster, "upgrade", store=format_store_url(gate.port), timeout="60s")
    gate.wait_until_holding()
    assert follower.connect().call("PROMOTE") == "OK"
    gate.release_requests()
    assert upgrade.wait_for_exit() == 0
    assert get_stored_format(cluster) == 5
