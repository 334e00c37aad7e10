import re
import signal
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from harness.client import WAIT, Client, get_error_code
from harness.ports import LOOPBACK, format_address
from harness.process import Process
from harness.requirements import require_program
from harness.waiting import TIMEOUT_S, wait_until

CONFIGURATION = (Path(__file__).parents[2] / "examples/haproxy/haproxy.cfg").read_text()
# The check that is usual for Redis, and a socket for the servers' states.
TEST_SECTIONS = r"""
global
  stats socket 127.0.0.1:6381
backend redis_master
  option tcp-check
  tcp-check send PING\r\n
  tcp-check expect string +PONG
  tcp-check send info\ replication\r\n
  tcp-check expect string role:master
  tcp-check send QUIT\r\n
  tcp-check expect string +OK
  server node1 127.0.0.1:7401
  server node2 127.0.0.1:7402
  server node3 127.0.0.1:7403
"""


class Deployment:
    """Three nodes that can be the primary, behind the example's configuration with only its ports changed."""

    def __init__(self, cluster, drain_period="3s"):
        require_program("haproxy")
        self.nodes = cluster.nodes
        ports = {port: cluster.reserve_ports() for port in [6379, 6380, 6381, 9401, 9402, 9403]}
        for index in range(3):
            options = {"metrics_listen": format_address(ports[9401 + index]), "drain_period": drain_period}
            options |= {"failover_timeout": "10s"}
            node = cluster.start_follower(promotable=True, **options) if index else cluster.start_primary(**options)
            ports[7401 + index] = node.port
        self.write_port, self.read_port, self._state_port = ports[6379], ports[6380], ports[6381]
        path = cluster.directory / "haproxy.cfg"
        text = CONFIGURATION + TEST_SECTIONS
        path.write_text(re.sub(r"\b\d{4}\b", lambda match: str(ports.get(int(match[0]), match[0])), text))
        cluster.own_process(Process(["haproxy", "-db", "-f", path], cluster.directory / "haproxy.log"))

    def list_usable_servers(self):
        with socket.create_connection((LOOPBACK, self._state_port), TIMEOUT_S) as connection:
            connection.sendall(b"show stat\n")
            return set(re.findall(r"^(\w+),node(\d),(?:[^,]*,){15}UP", connection.makefile().read(), re.MULTILINE))

    def list_expected_servers(self):
        return {
            (backend, str(index + 1))
            for index, node in enumerate(self.nodes)
            for backend in (
                ["primary", "primary_reads", "redis_master"] if node.has_info(role="primary") else ["followers"]
            )
        }

    def wait_for_checks(self):
        wait_until(
            lambda: len(servers := self.list_usable_servers()) == 5 and servers == self.list_expected_servers(),
            "HAProxy has one primary and two followers",
        )

    def write(self, *command):
        with Client(self.write_port) as client:
            return client.write(*command)


def read_until_stopped(port, is_stopped):
    """Opens a connection for every three reads, and repeats none. Returns the values in the order of their reads."""
    position, values = 0, []
    while not is_stopped.wait(0.002):
        with Client(port) as client:
            for _ in range(3):
                position, _, value = client.read("ROW.GET", "table", "key", "AFTER", position, *WAIT)
                values.append(int(value))
    return values


def test_rolling_restart_fails_no_read(cluster):
    deployment = Deployment(cluster)
    deployment.wait_for_checks()
    deployment.write("TABLE.CREATE", "table")
    deployment.write("ROW.PUT", "table", "key", 0)
    for node in cluster.nodes:
        node.connect().read_latest("TABLE.LIST")

    is_stopped = threading.Event()
    with ThreadPoolExecutor() as executor:
        readers = [executor.submit(read_until_stopped, deployment.read_port, is_stopped) for _ in range(4)]
        try:
            for index, node in enumerate(cluster.nodes):
                deployment.write("ROW.PUT", "table", "key", index + 1)
                assert node.stop() == 0
                node.restart()
                node.wait_for_info(ready=1)
                deployment.wait_for_checks()
        finally:
            is_stopped.set()
    for values in (reader.result() for reader in readers):
        assert values == sorted(values)
        assert {1, 2, 3} <= set(values)


def test_write_port_closes_the_connections_to_a_former_primary(cluster):
    deployment = Deployment(cluster)
    deployment.wait_for_checks()
    with Client(deployment.write_port) as client:
        client.write("TABLE.CREATE", "table")
        assert cluster.nodes[1].connect().call("PROMOTE") == "OK"
        with suppress(ConnectionResetError):
            assert client.stream.read(1) == b""
    deployment.wait_for_checks()
    deployment.write("ROW.PUT", "table", "key", 1)


def test_write_port_closes_the_connections_to_a_paused_primary_after_two_check_timeouts(cluster):
    deployment = Deployment(cluster)
    deployment.wait_for_checks()
    with Client(deployment.write_port) as client:
        client.write("TABLE.CREATE", "table")
        pause_time = time.monotonic()
        cluster.nodes[0].pause()
        with suppress(ConnectionResetError):
            assert client.stream.read(1) == b""
        assert 3 < time.monotonic() - pause_time < 8
    for node in cluster.nodes:
        node.kill()


def test_write_port_keeps_the_connections_to_a_draining_primary(cluster):
    deployment = Deployment(cluster, drain_period="1h")
    deployment.wait_for_checks()
    with Client(deployment.write_port) as client:
        client.write("TABLE.CREATE", "table")
        cluster.nodes[0].send_signal(signal.SIGTERM)
        backends = {("primary", "1"), ("primary_reads", "1")}
        wait_until(lambda: not backends & deployment.list_usable_servers(), "HAProxy has removed the node")
        assert client.read_latest("TABLE.LIST") == [b"table"]
    for node in cluster.nodes:
        node.kill()


def test_writer_leaves_a_draining_primary(cluster):
    deployment = Deployment(cluster, drain_period="1h")
    deployment.wait_for_checks()
    with Client(deployment.write_port) as client:
        client.write("TABLE.CREATE", "table")
        cluster.nodes[0].send_signal(signal.SIGTERM)
        cluster.nodes[0].wait_for_info(role="follower")
        time.sleep(2)
        error_codes = []
        with suppress(ConnectionError):
            for _ in range(10):
                error_codes.append(get_error_code(client.call("ROW.PUT", "table", "key", 1)))
    for node in cluster.nodes:
        node.kill()
    assert error_codes != ["READONLY"] * 10


def test_primary_without_a_successor_drains_its_recent_connections(cluster):
    primary = cluster.start_primary(drain_period="1h")
    with Client(primary.port) as client:
        client.write("TABLE.CREATE", "table")
        primary.send_signal(signal.SIGTERM)
        primary.wait_for_info(draining=1)
        time.sleep(1)  # Without a drain period, the node exits within this time.
        assert client.read_latest("TABLE.LIST") == [b"table"]
    assert primary.wait_for_exit() == 0


def test_primary_without_a_successor_accepts_connections_until_haproxy_has_noticed(cluster):
    primary = cluster.start_primary(drain_period="1h")
    time.sleep(0.5)  # The harness's connections are closed.
    primary.send_signal(signal.SIGTERM)
    time.sleep(0.5)  # The interval of the example's checks.
    with Client(primary.port) as client:
        assert client.read_latest("TABLE.LIST") == []
    assert primary.wait_for_exit() == 0
