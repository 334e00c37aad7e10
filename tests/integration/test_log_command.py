"""`fstore log`, LOG.WAIT, and what INFO and `fstore status` say about log nodes."""

import json
from contextlib import closing

import pytest

from harness.client import get_error_code
from harness.releases import start_released_primary
from harness.security import SecureCluster
from harness.transfer import run_command
from harness.waiting import wait_until

FAIL_PUTS = {"fault": "status_503", "methods": ["PUT"]}


def join_addresses(nodes):
    return ",".join(node.address for node in nodes)


def get_log_report(cluster, **options):
    return json.loads(cluster.run_log_command(json=True, **options).stdout)


def get_states(report):
    return {row["address"]: (row["role"], row["state"]) for row in report["nodes"]}


def assert_refusal(result, expected_text):
    assert (result.returncode, expected_text in result.stderr) == (1, True), result.stderr


@pytest.mark.sanitizer
@pytest.mark.page_store
def test_writes_move_to_log_nodes_and_back(cluster):
    primary = cluster.start_primary()
    follower = cluster.start_follower()
    writer, reader = primary.connect(), follower.connect()
    position = writer.write("TABLE.CREATE", "orders")
    assert writer.call("LOG.WAIT", position, "WAIT", 0) == position
    assert cluster.run_log_command().stdout == "writes commit in the store\n"

    log_nodes = cluster.enable_log_nodes()
    primary.wait_for_info(log_commits_on="log_nodes", log_members=3, log_members_working=3)
    cluster.page_store.set_faults(FAIL_PUTS)
    position = writer.write("ROW.PUT", "orders", "1", "secret")
    assert reader.read_latest("ROW.GET", "orders", "1") == b"secret"
    for client in (writer, reader):
        client.expect_error("BEHIND", "LOG.WAIT", position, "WAIT", 50)
    wait_until(lambda: primary.get_info()["log_unstored_bytes"] > 0, "INFO shows the write that the store lacks")
    cluster.page_store.set_faults()
    for client in (writer, reader):
        assert client.call("LOG.WAIT", position, "WAIT", 30_000) == position

    position = writer.write("ROW.PUT", "orders", "2", "secret")
    assert cluster.run_log_command(store_only=True).stdout == "writes commit in the store\n"
    assert not any(b"secret" in cluster.read_log_file(node) for node in log_nodes)
    for node in [primary, follower, *log_nodes]:
        node.kill()
    assert cluster.start_primary().connect().read_latest("ROW.COUNT", "orders") == 2


def test_log_wait_rejects_bad_arguments(cluster):
    client = cluster.start_primary().connect()
    for arguments in [(), ("x",), (-1,), (1, "WAIT"), (1, "WAIT", "x"), (1, "AFTER", 1)]:
        client.expect_error("ERR", "LOG.WAIT", *arguments)


def test_members_must_be_three_log_nodes_in_different_failure_domains(cluster):
    primary = cluster.start_primary()
    first, second, same_zone = (cluster.start_log_node(zone=zone) for zone in "aba")
    without_zone = cluster.start_log_node(zone=False)
    for third_address, expected_text in [
        (same_zone.address, "are both in zone"),
        (without_zone.address, "are on the same machine"),
        (first.address, "are the same process"),
        (f"localhost:{first.port}", "are the same process"),
        (primary.address, "is not a log node"),
        (f"127.0.0.1:{cluster.reserve_ports()}", "refused"),
        ("no-port", "no-port"),
    ]:
        assert_refusal(
            cluster.run_log_command(nodes=f"{first.address},{second.address},{third_address}"), expected_text
        )
    assert_refusal(cluster.run_log_command(nodes=join_addresses([first, second])), "at least 3")
    for options in [{"nodes": ""}, {"recover": True}, {"nodes": first.address, "store_only": True}]:
        assert cluster.run_log_command(**options).returncode == 2
    assert get_log_report(cluster)["nodes"] == []


@pytest.mark.released
def test_log_nodes_need_a_database_in_format_5(cluster, released_binary):
    cluster.start_store()
    addresses = join_addresses(cluster.start_log_node() for _ in range(3))
    assert_refusal(cluster.run_log_command(nodes=addresses), "no fstore database")
    start_released_primary(cluster, released_binary, create_format=4)
    assert_refusal(cluster.run_log_command(nodes=addresses), "run fstore upgrade")
    assert run_command(cluster, "upgrade").returncode == 0
    assert cluster.run_log_command(nodes=addresses).stdout.startswith("writes commit on the log nodes")


def test_log_node_under_a_new_address_is_not_a_removed_one(cluster):
    cluster.start_primary()
    addresses = [f"localhost:{node.port}" for node in cluster.enable_log_nodes()]
    assert get_states(get_log_report(cluster, nodes=",".join(addresses))) == dict.fromkeys(
        addresses, ("member", "open")
    )


def test_nodes_of_a_configuration_file_do_not_change_the_log(cluster, tmp_path):
    cluster.start_primary()
    (tmp_path / "fstore.conf").write_text('nodes = ["127.0.0.1:1"]\n')
    assert cluster.run_log_command(config=tmp_path / "fstore.conf").stdout == "writes commit in the store\n"


def test_status_shows_a_lost_log_node_until_it_is_replaced(cluster):
    primary = cluster.start_primary()
    *survivors, lost = cluster.enable_log_nodes()

    def get_status():
        return json.loads(run_command(cluster, "status", json=True, interval="10ms").stdout)

    assert any("no follower is --promotable" in problem for problem in get_status()["problems"])
    cluster.start_follower(promotable=True)
    wait_until(lambda: get_status()["health"] == "healthy", "the cluster is healthy")
    assert get_states(get_status()["log"]) == {node.address: ("member", "open") for node in cluster.log_nodes}
    assert lost.address in run_command(cluster, "status", interval="10ms").stdout

    lost.kill()
    primary.connect().write("TABLE.CREATE", "orders")
    assert any(lost.address in problem for problem in get_status()["problems"])
    assert cluster.run_log_command().returncode == 3
    assert_refusal(cluster.run_log_command(forget=lost.address), "is in use")
    wait_until(lambda: lost.address in primary.get_info().get("problem_log_nodes_failing", ""), "INFO names it")

    members = [*survivors, cluster.start_log_node()]
    result = cluster.run_log_command(nodes=join_addresses(members))
    assert (result.returncode, f"--forget {lost.address}" in result.stderr) == (0, True), result.stderr
    assert get_states(get_log_report(cluster))[lost.address] == ("removed", "unreachable")
    assert_refusal(cluster.run_log_command(forget="127.0.0.1:1"), "is not a log node of this database")
    assert get_states(get_log_report(cluster, forget=lost.address)) == {
        node.address: ("member", "open") for node in members
    }
    wait_until(lambda: get_status()["health"] == "healthy", "the cluster is healthy")


def test_change_without_a_primary_takes_effect_at_the_next_start(cluster):
    primary = cluster.start_primary()
    cluster.enable_log_nodes()
    primary.connect().write("TABLE.CREATE", "orders")
    primary.kill()
    assert_refusal(cluster.run_log_command(store_only=True, timeout="1s"), "there is no primary")
    successor = cluster.start_primary()
    successor.wait_for_info(log_commits_on="store")
    assert successor.connect().read_latest("TABLE.LIST") == [b"orders"]


@pytest.mark.page_store
@pytest.mark.parametrize("lost_count", [2, 3])
def test_recovery_keeps_what_the_store_and_the_surviving_log_node_have(cluster, lost_count):
    primary = cluster.start_primary()
    assert_refusal(cluster.run_log_command(recover=True, accept_data_loss=True), "nothing to recover")
    log_nodes = cluster.enable_log_nodes()
    assert_refusal(cluster.run_log_command(recover=True, accept_data_loss=True), "runs")
    writer = primary.connect()
    assert writer.call("LOG.WAIT", writer.write("TABLE.CREATE", "stored"), "WAIT", 30_000) > 0
    cluster.page_store.set_faults(FAIL_PUTS)
    writer.write("TABLE.CREATE", "unstored")
    wait_until(lambda: b"unstored" in cluster.read_log_file(log_nodes[2]), "the third log node has the write")
    log_nodes[2].kill()
    lost_position = writer.write("TABLE.CREATE", "lost")
    for node in [primary, *log_nodes[:2]]:
        node.kill()
    if lost_count == 2:
        log_nodes[2].restart()
        wait_until(lambda: log_nodes[2].has_info(role="log-node"), "the third log node serves")
    cluster.page_store.set_faults()

    successor = cluster.spawn_node("primary")
    wait_until(lambda: "fstore log --recover" in successor.read_log(), "the successor refuses to take over")
    assert not successor.has_info(role="primary")
    result = cluster.run_log_command(recover=True, accept_data_loss=True)
    assert (result.returncode, "cannot stop the old primary" in result.stdout) == (0, True), result.stderr
    successor.wait_until_primary()
    client = successor.connect()
    assert client.read_latest("TABLE.LIST") == ([b"stored", b"unstored"] if lost_count == 2 else [b"stored"])
    assert client.write("TABLE.CREATE", "later") > lost_position


@pytest.mark.sanitizer
def test_log_nodes_with_users_and_tls(cluster):
    with closing(SecureCluster(cluster)) as secure:
        primary = secure.start_primary()
        follower = secure.start_follower(promotable=True)
        path, key_path = secure.certificate
        server_options = {"users_file": secure.users_path, "tls_cert": path, "tls_key": key_path}
        log_nodes = cluster.enable_log_nodes(server_options, **secure.get_client_options("admin"))
        assert get_log_report(cluster, **secure.get_client_options("admin"))["problems"] == []
        report = get_log_report(cluster, **secure.get_client_options("shop1"))
        assert get_states(report) == {node.address: ("member", "denied") for node in log_nodes}

        writer = secure.connect(primary.port, "shop1")
        position = writer.write("TABLE.CREATE", "shop1:orders")
        assert not get_error_code(writer.call("LOG.WAIT", position, "WAIT", 30_000))
        writer.write("ROW.PUT", "shop1:orders", "1", "paid")
        primary.kill()
        secure.wait_for_info(follower, role="primary", log_members_working=3)
        assert secure.connect(follower.port, "shop1").read_latest("ROW.GET", "shop1:orders", "1") == b"paid"
