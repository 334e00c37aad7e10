import os
import re
import signal
import socket

import pytest

from harness.client import Client
from harness.cluster import format_options
from harness.ports import LOOPBACK, format_address, is_listening
from harness.process import Process, run_program
from harness.waiting import wait_until

FOLLOWER_COUNT = 2
MEMBER_NAMES = ["page-store", "primary", "follower-0", "follower-1", "router"]


class ClusterCommand:
    def __init__(self, cluster, log_node_count=0):
        self.cluster = cluster
        self.directory = cluster.directory / "store"
        base_port = cluster.reserve_ports(len(MEMBER_NAMES) + log_node_count)
        self.ports = range(base_port, base_port + len(MEMBER_NAMES) + log_node_count)
        options = {"data_dir": self.directory, "followers": FOLLOWER_COUNT, "base_port": base_port}
        self.arguments = [cluster.binary, "cluster", *format_options(options), "--router-port", self.ports[-1]]

    def start(self, *options):
        """Returns the process and the fields of its `ready` line."""
        log_path = self.cluster.directory / "cluster.log"
        log_path.unlink(missing_ok=True)
        process = self.cluster.own_process(Process([*self.arguments, *options], log_path))

        def find_ready_line():
            process.assert_running()
            return re.search(r"^ready (.*)\n", process.read_log(), re.MULTILINE)

        line = wait_until(find_ready_line, "the cluster is ready")[1]
        return process, dict(field.split("=") for field in line.split())

    def wait_until_stopped(self):
        wait_until(lambda: not any(map(is_listening, self.ports)), "every child has stopped")


@pytest.fixture
def command(cluster):
    return ClusterCommand(cluster)


@pytest.mark.sanitizer
def test_serves_when_ready_and_keeps_data_across_restarts(command):
    process, fields = command.start()
    addresses = [format_address(port) for port in command.ports]
    assert fields == {
        "store": f"http://{addresses[0]}/fstore",
        "primary": addresses[1],
        "followers": ",".join(addresses[2:-1]),
    }
    assert f"\nrouter={addresses[-1]}\n" in process.read_log()
    with Client(command.ports[-1]) as writer:
        writer.write("TABLE.CREATE", "table")
    assert process.stop() == 0
    assert not any(map(is_listening, command.ports))
    assert {path.name for path in command.directory.glob("*.*")} == {f"{name}.log" for name in MEMBER_NAMES}

    command.start()
    for port in command.ports[1:]:
        with Client(port) as reader:
            assert reader.read("TABLE.LIST", "AFTER", 0).result == [b"table"]


@pytest.mark.parametrize(
    "signal_number", [signal.SIGINT, signal.SIGHUP, signal.SIGKILL], ids=lambda number: number.name
)
def test_children_stop_with_the_cluster(command, signal_number):
    process, _ = command.start()
    process.stop(signal_number)
    command.wait_until_stopped()


def test_killed_child_is_reported_and_the_others_continue(command):
    process, _ = command.start()
    os.kill(int((command.directory / "follower-0.pid").read_text()), signal.SIGKILL)
    wait_until(lambda: "follower-0 was killed by signal 9" in process.read_log(), "the cluster prints a notice")
    with Client(command.ports[1]) as writer, Client(command.ports[3]) as reader:
        writer.write("TABLE.CREATE", "table")
        assert reader.read_latest("TABLE.LIST") == [b"table"]
    assert process.stop() == 0


def test_port_in_use(command):
    with socket.create_server((LOOPBACK, command.ports[2])):
        result = run_program(*command.arguments)
    assert result.returncode != 0
    assert f"{format_address(command.ports[2])}: Address already in use" in result.stderr


def test_router_takes_no_port_beside_a_chosen_base_port(command):
    del command.arguments[-2:]
    process, _ = command.start()
    port = int(re.search(r"^router=.*:(\d+)$", process.read_log(), re.MULTILINE)[1])
    assert abs(port - command.ports[0]) > 1000
    with Client(port) as client:
        client.write("TABLE.CREATE", "table")


@pytest.mark.parametrize("options", [["--latency-profile", "tape"], ["--", "--no-such-option"]], ids=" ".join)
def test_child_that_fails_during_startup_is_an_error(command, options):
    result = run_program(*command.arguments, *options)
    assert result.returncode != 0
    assert "during startup" in result.stderr
    assert options[-1] in result.stderr
    assert not any(map(is_listening, command.ports))


def test_data_directory_in_use(cluster, command):
    command.start()
    result = run_program(*ClusterCommand(cluster).arguments)
    assert result.returncode != 0
    assert "in use by another cluster" in result.stderr
    assert all((command.directory / f"{name}.pid").exists() for name in MEMBER_NAMES)


@pytest.mark.sanitizer
def test_log_nodes_keep_writes_through_a_crash_and_can_be_left_out(cluster):
    command = ClusterCommand(cluster, log_node_count=3)
    process, fields = command.start("--log-nodes", 3)
    result = run_program(cluster.binary, "log", "--store", fields["store"])
    assert result.stdout.startswith("writes commit on the log nodes")
    assert result.returncode == 0, result.stdout
    with Client(command.ports[-1]) as writer:
        writer.write("TABLE.CREATE", "first")
        os.kill(int((command.directory / "page-store.pid").read_text()), signal.SIGKILL)
        writer.write("TABLE.CREATE", "second")
    for name in ["follower-0", "primary"]:
        os.kill(int((command.directory / f"{name}.pid").read_text()), signal.SIGKILL)
    process.kill()
    command.wait_until_stopped()

    result = run_program(*command.arguments)
    assert result.returncode == 1
    assert "with the same --base-port, --followers and --log-nodes" in result.stderr
    process, _ = command.start("--log-nodes", 3)
    assert process.stop() == 0

    command.start()
    assert run_program(cluster.binary, "log", "--store", fields["store"]).stdout == "writes commit in the store\n"
    assert not list(command.directory.glob("*/fstore-log"))
    with Client(command.ports[-1]) as reader:
        assert reader.read_latest("TABLE.LIST") == [b"first", b"second"]
