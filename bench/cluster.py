"""The one way in which benchmarks start a page store, nodes and routers."""

import itertools
import json
import socket
import subprocess
import urllib.request
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path

from bench.machine import WAIT_TIMEOUT_S, MeasurementError, Server, run_command
from bench.settings import Metrics, Options
from harness.client import Client
from harness.cluster import Cluster, Node, format_options
from harness.ports import LOOPBACK, format_address, is_listening
from harness.process import Process, build_environment
from harness.router import spawn_router
from harness.store import format_store_url
from harness.waiting import wait_until

CLIENT_USER = "admin"
PASSWORD_LOG2_COST = 15  # That of `fstore user set`.
MIN_FILLED_PERCENT = 99  # The newest packs are always in flight.


class MeasuredCluster(Cluster):
    """Its nodes have the product's default options, and its servers take `ports` in the order of their starts."""

    def __init__(self, binary: Path, directory: Path, ports: Iterator[int]) -> None:
        self._ports = ports
        self._generator = binary
        self.round_trip_us = 0  # Applies to the servers that start afterwards.
        directory.mkdir(parents=True, exist_ok=True)
        super().__init__(binary, directory)
        self.default_node_options = {}
        self.connect: Callable[[int], Client] = Client  # Takes a port, and logs in if that is required.
        self._client_options: Options = {}
        self._router_options: Options = {}
        self._log_node_options: Options = {}
        self._log_node_addresses: dict[Node, str] = {}

    def require_login(self, uses_tls: bool, reader_user_count: int = 0) -> None:
        """Applies to the nodes and routers that start afterwards. `reader_user_count` is for --reader-users."""
        from harness import security  # It needs the package cryptography.

        def select_options(options: Options) -> Options:
            return {name: value for name, value in options.items() if uses_tls or not name.startswith("tls")}

        def connect(port: int) -> Client:
            client = security.TlsClient(port, credentials.tls_context) if uses_tls else Client(port)
            if (reply := client.call("AUTH", CLIENT_USER, security.get_password(CLIENT_USER))) != "OK":
                client.close()
                raise ConnectionError(f"port {port} answered AUTH with {reply}")
            return client

        credentials = security.SecureCluster(self)
        rights = security.DEFAULT_USERS[CLIENT_USER]
        credentials.user_lines[CLIENT_USER] = security.format_user_line(CLIENT_USER, rights, None, PASSWORD_LOG2_COST)
        line = security.format_generated_user_line("", "read=*", security.get_password(CLIENT_USER))
        credentials.user_lines |= {str(index): f"{CLIENT_USER}{index}{line}" for index in range(reader_user_count)}
        credentials.write_users_file()
        self.connect = connect
        self.default_node_options |= select_options(credentials.get_node_options())
        self._router_options = select_options(credentials.get_node_options()) | {"users_file": False}
        server_options = select_options(credentials.get_node_options())
        self._log_node_options = server_options | dict.fromkeys(credentials.get_client_options("node"), False)
        self._client_options = select_options(credentials.get_client_options(CLIENT_USER))

    def get_client_options(self) -> Options:
        return self._client_options

    def get_info(self, node: Node | Server) -> Metrics:
        node.assert_running()
        with self.connect(node.port) as client:
            return client.get_info()

    def wait_for_info(self, node: Node, **expected: object) -> None:
        wait_until(lambda: expected.items() <= self.get_info(node).items(), f"{node} has {expected}", WAIT_TIMEOUT_S)

    def wait_for_disk_cache(self, node: Node) -> None:
        def is_filled() -> bool:
            info = self.get_info(node)
            return float(info["cache_coverage_percent"]) >= 100 and float(info["fill_percent"]) >= MIN_FILLED_PERCENT

        wait_until(is_filled, f"the disk of {node} has its share of the database", WAIT_TIMEOUT_S)

    def start_delay_proxy(self, target_port: int, port: int = 0) -> int:
        """Returns the port at which other servers reach `target_port`."""
        if not self.round_trip_us:
            return target_port
        port = port or self.reserve_ports()
        options: Options = {"listen": format_address(port), "target": format_address(target_port)}
        options["delay"] = f"{self.round_trip_us // 2}us"
        arguments = [self._generator, "bench", "delay-proxy", *format_options(options)]
        self.own_process(Process(arguments, self.directory / f"delay-proxy-{port}.log"))
        wait_until(lambda: is_listening(port), f"the proxy listens on port {port}")
        return port

    def spawn_node(self, command: str, use_proxies: bool = False, **options: object) -> Node:
        if use_proxies or not self.round_trip_us:
            return super().spawn_node(command, use_proxies, **options)
        proxy_port = self.reserve_ports()
        node = super().spawn_node(command, False, **options | {"advertise": format_address(proxy_port)})
        self.start_delay_proxy(node.port, proxy_port)
        return node

    def start_log_member(self, data_directory: Path) -> Node:
        options = self._log_node_options | {"data_dir": data_directory, "zone": data_directory.name}
        node = self.spawn_log_node(busy_poll=False, **options)
        wait_until(lambda: is_listening(node.port), f"{node} listens")
        self._log_node_addresses[node] = format_address(self.start_delay_proxy(node.port))
        return node

    def set_log_members(self, log_nodes: Sequence[Node]) -> None:
        """Returns once writes commit on `log_nodes`, or without any in the store."""
        options: Options = {"store": format_store_url(self.store_port), "store-only": not log_nodes}
        options["nodes"] = ",".join(self._log_node_addresses[node] for node in log_nodes) or False
        run_command(self.binary, "log", *format_options(options | self._client_options), env=build_environment())

    def start_router(self, **options: object) -> Node:
        router = spawn_router(
            self, [node.address for node in self.nodes], **{"threads": False} | self._router_options | options
        )
        self.wait_for_info(router, ready=1)
        return router

    def reserve_ports(self, port_count: int = 1) -> int:
        ports = list(itertools.islice(self._ports, port_count))
        check_ports_are_free(ports)
        return ports[0]


def supports_log_nodes(binary: Path) -> bool:
    return "--nodes" in subprocess.run([binary, "log", "--help"], capture_output=True, text=True).stdout


def fetch_store_counters(address: str, timeout_s: float = WAIT_TIMEOUT_S) -> Metrics:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"http://{address}/_stats", timeout=timeout_s) as response:
        return dict(json.load(response))


def check_ports_are_free(ports: Sequence[int]) -> None:
    """Otherwise a benchmark could write to another cluster before its own servers report the conflict."""
    for port in ports:
        try:
            socket.create_server((LOOPBACK, port)).close()
        except OSError as error:
            raise MeasurementError(f"cannot listen on port {port}; choose other ports: {error}") from error


def wait_for_checkpoint(primary: Node) -> None:
    """Returns once a checkpoint holds all that `primary` has applied."""
    position = int(primary.get_info()["applied_position"])
    wait_until(
        lambda: int(primary.get_info()["checkpoint_position"]) >= position, "a checkpoint is written", WAIT_TIMEOUT_S
    )
