"""The one way in which benchmarks start a page store, nodes and routers."""

import itertools
import socket
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path

from bench.machine import WAIT_TIMEOUT_S, MeasurementError, Server
from bench.settings import Metrics, Options
from harness.client import Client
from harness.cluster import Cluster, Node
from harness.ports import LOOPBACK
from harness.router import spawn_router
from harness.waiting import wait_until

CLIENT_USER = "admin"
PASSWORD_LOG2_COST = 15  # That of `fstore user set`.
MIN_FILLED_PERCENT = 99  # The newest packs are always in flight.


class MeasuredCluster(Cluster):
    """Its nodes have the product's default options, and its servers take `ports` in the order of their starts."""

    def __init__(self, binary: Path, directory: Path, ports: Iterator[int]) -> None:
        self._ports = ports
        directory.mkdir(parents=True, exist_ok=True)
        super().__init__(binary, directory)
        self.default_node_options = {}
        self.connect: Callable[[int], Client] = Client  # Takes a port, and logs in if that is required.
        self._client_options: Options = {}
        self._router_options: Options = {}

    def require_login(self, uses_tls: bool) -> None:
        """Applies to the nodes and routers that start afterwards."""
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
        credentials.write_users_file()
        self.connect = connect
        self.default_node_options |= select_options(credentials.get_node_options())
        self._router_options = select_options(credentials.get_node_options()) | {"users_file": False}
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
