"""`fstore status`."""

import json
import threading

import pytest

from harness.client import Client
from harness.process import Process, run_program
from harness.store import format_store_url
from harness.waiting import wait_until

EXIT_STATUSES = {"healthy": 0, "unknown": 1, "degraded": 3, "no_primary": 4}


def build_command(cluster, *arguments):
    interval = [] if "--interval" in arguments else ["--interval", "100ms"]
    return [cluster.binary, "status", "--store", format_store_url(cluster.store_port), *interval, *arguments]


def wait_for_report(cluster, health, *arguments, node_count=None):
    def read_report():
        result = run_program(*build_command(cluster, "--json", *arguments))
        report = json.loads(result.stdout)
        assert result.returncode == EXIT_STATUSES[report["health"]]
        return report if report["health"] == health and node_count in (None, len(report["nodes"])) else None

    return wait_until(read_report, f"the cluster is {health} with {node_count} nodes")


def get_states(report):
    return {node["address"]: (node["role"], node["state"]) for node in report["nodes"]}


@pytest.mark.sanitizer
def test_every_node_is_shown_with_its_load(cluster):
    primary = cluster.start_primary()
    idle, busy = cluster.start_follower(promotable=bool(cluster.log_nodes)), cluster.start_follower()
    position = primary.connect().write("TABLE.CREATE", "table")
    is_stopped = threading.Event()

    def read_rows():
        with Client(busy.port) as reader:
            while not is_stopped.is_set():
                reader.call_pipelined([["ROW.GET", "table", "key"]] * 50)

    thread = threading.Thread(target=read_rows)
    thread.start()
    try:
        busy.wait_for_info(applied_position=position)
        idle.wait_for_info(applied_position=position)
        wait_until(lambda: busy.get_info()["reads_total"] > 0, "reads are served")
        alias = f"localhost:{idle.port}"
        report = wait_for_report(cluster, "healthy", "--node", alias, "--interval", "1s", node_count=3)
    finally:
        is_stopped.set()
        thread.join()
    nodes = {node["address"]: node for node in report["nodes"]}
    assert [nodes[node.address]["role"] for node in [primary, idle, busy]] == ["primary", "follower", "follower"]
    assert {(node["position"], node["lag_positions"]) for node in nodes.values()} == {(position, 0)}
    assert (nodes[idle.address]["reads_per_second"], nodes[idle.address]["hit_percent"]) == (0, None)
    assert nodes[busy.address]["reads_per_second"] > 0
    assert nodes[busy.address]["read_p99_us"] > 0
    assert (nodes[busy.address]["hit_percent"], nodes[busy.address]["client_count"]) == (100, 1)

    lines = run_program(*build_command(cluster)).stdout.splitlines()
    assert lines[2].split()[:4] == ["NODE", "ROLE", "STATE", "POSITION"]
    assert lines[3].split()[:4] == [primary.address, "primary", "serving", str(position)]


def test_failed_nodes_stay_visible(cluster):
    primary = cluster.start_primary()
    paused, follower = cluster.start_follower(promotable=bool(cluster.log_nodes)), cluster.start_follower()
    wait_for_report(cluster, "healthy", node_count=3)
    paused.pause()
    report = wait_for_report(cluster, "degraded", "--timeout", "500ms")
    assert get_states(report)[paused.address] == (None, "unreachable")
    paused.kill()
    wait_until(lambda: primary.get_info()["connected_followers"] == 1, "the primary notices the failure")
    assert get_states(wait_for_report(cluster, "degraded"))[paused.address] == (None, "unreachable")

    primary.kill()
    report = wait_for_report(cluster, "no_primary")
    assert get_states(report) == {primary.address: (None, "unreachable")}
    assert "--node" in report["problems"][0]
    report = wait_for_report(cluster, "no_primary", "--node", follower.address)
    assert get_states(report)[follower.address] == ("follower", "serving")


def test_stopped_follower_is_no_failure(cluster):
    cluster.start_primary()
    followers = [cluster.start_follower(), cluster.start_follower(cache_dir=cluster.directory / "cache")]
    cluster.start_follower(cache_dir=cluster.directory / "other-cache")
    wait_for_report(cluster, "healthy", node_count=4)
    for follower in followers:
        assert follower.stop() == 0
    wait_for_report(cluster, "healthy", node_count=2)
    wait_for_report(cluster, "degraded", "--node", followers[0].address)

    followers[0].restart()
    wait_for_report(cluster, "healthy", node_count=3)
    wait_until(lambda: followers[0].address.encode() in get_node_list(cluster), "the primary records the follower")
    followers[0].kill()
    assert get_states(wait_for_report(cluster, "degraded"))[followers[0].address] == (None, "unreachable")


@pytest.mark.page_store
def test_throttling_is_reported_although_retries_succeed(cluster):
    primary = cluster.start_primary()
    cluster.page_store.set_faults({"fault": "status_503", "probability": 0.2})
    writer = primary.connect()
    writer.write("TABLE.CREATE", "orders")

    def is_throttling_reported():
        writer.write("ROW.PUT", "orders", "key", "value")
        return json.loads(run_program(*build_command(cluster, "--json")).stdout)["nodes"][0][
            "store_throttled_per_second"
        ]

    wait_until(is_throttling_reported, "fstore status shows the throttling")
    info = primary.get_info()
    assert min(info[f"store_{name}_total"] for name in ("throttled", "retries", "gets", "puts", "listings")) > 0


def get_node_list(cluster):
    return b"".join(cluster.store.get_object(key) for key in cluster.store.list_objects("nodes"))


def test_watch_follows_a_failover_and_a_store_outage(cluster, tmp_path):
    primary = cluster.start_primary()
    follower = cluster.start_follower(promotable=True, failover_timeout="1h")
    command = build_command(cluster, "--watch", "--json", "--timeout", "500ms")
    watch = cluster.own_process(Process(command, tmp_path / "watch.log"))

    def wait_for_line(health, states):
        def has_line():
            lines = watch.read_log().split("\n")[-2:-1]
            return any((report["health"], get_states(report)) == (health, states) for report in map(json.loads, lines))

        wait_until(has_line, f"the watch shows {health} and {states}")

    wait_for_line("healthy", {primary.address: ("primary", "serving"), follower.address: ("follower", "serving")})
    primary.kill()
    wait_for_line("no_primary", {primary.address: (None, "unreachable"), follower.address: ("follower", "serving")})
    assert follower.connect().call("PROMOTE") == "OK"
    states = {primary.address: (None, "unreachable"), follower.address: ("primary", "serving")}
    wait_for_line("degraded", states)
    cluster.store.pause()
    wait_for_line("unknown", states)


def test_empty_store_is_unknown(cluster):
    cluster.start_store()
    assert "no fstore database" in wait_for_report(cluster, "unknown")["problems"][0]


def test_credentials_and_the_monitor_right_are_required(cluster, tmp_path):
    users_path = tmp_path / "users"
    for user, rights in [("operator", "monitor"), ("merchant", "read=a:*")]:
        result = run_program(
            cluster.binary, "user", "set", user, "--users-file", users_path, "--rights", rights, "--generate-password"
        )
        (tmp_path / user).write_text(result.stdout)
    cluster.start_store()
    primary = cluster.spawn_node("primary", users_file=users_path)
    wait_for_report(cluster, "healthy", "--user", "operator", "--password-file", tmp_path / "operator")
    report = wait_for_report(cluster, "unknown", "--user", "merchant", "--password-file", tmp_path / "merchant")
    assert report["problems"] == [f"{primary.address}: this user lacks the right 'monitor'"]
    for arguments in [[], ["--user", "operator", "--password-file", tmp_path / "merchant"]]:
        assert get_states(wait_for_report(cluster, "unknown", *arguments)) == {primary.address: (None, "denied")}
