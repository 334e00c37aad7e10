import socket

import pytest

from harness.ports import LOOPBACK, format_address
from harness.process import run_program
from harness.store import format_store_url
from harness.waiting import wait_until

pytestmark = pytest.mark.sanitizer

NODE_COMMANDS = ["primary", "follower"]


def test_version(binary):
    result = run_program(binary, "--version")
    assert result.returncode == 0
    assert result.stdout.startswith("fstore 0.")


@pytest.mark.parametrize("command", ["page-store", "primary", "follower", "cluster", "bench"])
def test_help(binary, command):
    assert command in run_program(binary, "--help").stdout
    result = run_program(binary, command, "--help")
    assert result.returncode == 0
    assert f"fstore {command}" in result.stdout


@pytest.mark.parametrize(
    ("arguments", "expected_text"),
    [
        ("", "subcommand"),
        ("primary --listen {listen}", "--store"),
        ("follower --listen {listen} --store not-a-url", "not-a-url"),
        ("follower --listen {listen} --store http://{listen}", "bucket"),
        ("follower --store {store} --listen 7400x", "7400x"),
        ("follower --store {store} --listen {listen} --no-such-option", "--no-such-option"),
        ("follower --store {store} --listen {listen} --threads 0", "--threads"),
        ("follower --store {store} --listen {listen} --memory-cache 12parsecs", "--memory-cache"),
        ("primary --store {store} --listen {listen} --checkpoint-interval 5", "--checkpoint-interval"),
        ("primary --store {store} --listen {listen} --checkpoint-interval 0s", "--checkpoint-interval"),
        ("primary --store {store} --listen {listen} --retention 1s --snapshot-timeout 30s", "--retention"),
        ("primary --store {store} --listen {wildcard}", "--allow-anonymous"),
        ("page-store --listen {wildcard} --data-dir {directory}", "--allow-anonymous"),
        ("page-store --listen {listen} --data-dir {directory} --latency-profile tape", "tape"),
        ("page-store --listen {listen} --data-dir /dev/null/store", "/dev/null/store"),
        ("cluster", "--data-dir"),
        ("cluster --data-dir {directory} --followers -1", "--followers"),
        ("cluster --data-dir {directory} --base-port 65535", "--base-port"),
        ("cluster --data-dir /dev/null/cluster", "/dev/null/cluster"),
    ],
)
def test_invalid_option_is_named_in_the_error(cluster, arguments, expected_text):
    port = cluster.reserve_ports()
    values = {
        "store": format_store_url(cluster.store_port),
        "listen": format_address(port),
        "wildcard": f"0.0.0.0:{port}",
        "directory": cluster.directory / "store",
    }
    result = run_program(cluster.binary, *(argument.format(**values) for argument in arguments.split()))
    assert result.returncode != 0
    assert expected_text.lower() in result.stderr.lower()


@pytest.mark.parametrize("command", NODE_COMMANDS)
def test_port_in_use_does_not_disturb_the_cluster(cluster, command):
    primary = cluster.start_primary()
    node = cluster.spawn_node(command, listen=primary.address)
    assert node.wait_for_exit() > 0
    assert f"{primary.address}: Address already in use" in node.read_log()
    primary.connect().write("TABLE.CREATE", "table")


def test_page_store_port_in_use(cluster):
    address = format_address(cluster.store_port)
    with socket.create_server((LOOPBACK, cluster.store_port)):
        result = run_program(
            cluster.binary, "page-store", "--listen", address, "--data-dir", cluster.directory / "store"
        )
    assert result.returncode != 0
    assert f"{address}: Address already in use" in result.stderr


@pytest.mark.parametrize("command", NODE_COMMANDS)
def test_unreachable_store_is_reported_and_retried(cluster, command):
    node = cluster.spawn_node(command)
    node.wait_for_info(state="recovering")
    client = node.connect()
    store_port = str(cluster.store_port)
    wait_until(lambda: store_port in client.expect_error("LOADING", "TABLE.LIST").text, "LOADING names the store")
    wait_until(lambda: "connect" in node.read_log().lower(), "the log names the cause")
    client.expect_error("LOADING", "ROW.GET", "table", "key", "AFTER", 0, "WAIT", 0)
    client.expect_error("LOADING", "PING")
    assert client.call("ROLE") == [b"slave", b"", 0, b"connect", -1]
    assert "applied_position" not in client.get_info()

    cluster.start_store()
    if command == "follower":
        cluster.start_primary()
    node.wait_until_serving()
    assert client.read_latest("TABLE.LIST") == []


@pytest.mark.parametrize(("command", "expected_status"), [("primary", 1), ("follower", 0)])
def test_node_without_a_store_stops_on_sigterm(cluster, command, expected_status):
    """Status 0 of a primary would claim that no log node has unstored writes."""
    node = cluster.spawn_node(command)
    node.wait_for_info(state="recovering")
    assert node.stop() == expected_status
    assert ("stopped before it had read the root" in node.read_log()) == (command == "primary")


def test_follower_waits_for_the_primary_to_initialize_the_prefix(cluster):
    cluster.start_store()
    follower = cluster.spawn_node("follower")
    follower.wait_for_info(state="recovering")
    follower.connect().expect_error("LOADING", "TABLE.LIST")
    cluster.start_primary().connect().write("TABLE.CREATE", "table")
    follower.wait_until_serving()
    assert follower.connect().read_latest("TABLE.LIST") == [b"table"]


@pytest.mark.parametrize(("command", "key"), [("primary", "photos/1.jpg"), ("primary", "root"), ("follower", "root")])
def test_prefix_with_foreign_objects_is_refused_and_unchanged(cluster, command, key):
    store = cluster.start_store()
    body = b"This object belongs to another application."
    store.put_object(key, body)
    node = cluster.spawn_node(command)
    assert node.wait_for_exit() > 0
    assert key in node.read_log()
    assert store.list_objects() == {key: len(body)}
    assert store.get_object(key) == body


def test_database_without_its_root_is_not_reinitialized(cluster):
    primary = cluster.start_primary()
    primary.wait_for_checkpoint(primary.connect().write("TABLE.CREATE", "table"))
    assert primary.stop() == 0
    cluster.store.delete_object("root")
    objects = cluster.store.list_objects()
    primary.restart()
    assert primary.wait_for_exit() > 0
    assert cluster.store.list_objects() == objects


def test_second_primary_follows_the_first(cluster):
    first = cluster.start_primary(failover_timeout="60s")
    second = cluster.spawn_node("primary", failover_timeout="60s")
    second.wait_for_info(state="serving", role="follower")
    first.connect().write("TABLE.CREATE", "table")
    assert first.address in second.connect().expect_error("READONLY", "TABLE.DROP", "table").text


def test_prefixes_of_one_bucket_are_independent(cluster):
    first = cluster.start_primary().connect()
    second = cluster.start_primary(store=format_store_url(cluster.store_port) + "-2").connect()
    first.write("TABLE.CREATE", "first")
    second.write("TABLE.CREATE", "second")
    assert (first.read_latest("TABLE.LIST"), second.read_latest("TABLE.LIST")) == ([b"first"], [b"second"])
