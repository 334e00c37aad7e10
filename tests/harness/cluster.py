import shutil
import subprocess
from collections.abc import Callable, Mapping, Sequence
from contextlib import ExitStack
from pathlib import Path
from typing import Any, TypeVar

from harness.client import Client
from harness.ports import format_address, reserve_ports
from harness.process import SANITIZER_REPORT, Process, run_program
from harness.proxy import Proxy
from harness.store import MinioStore, PageStore, SeaweedStore, Store, format_store_url
from harness.waiting import wait_until

ProcessType = TypeVar("ProcessType", bound=Process)

DEFAULT_NODE_OPTIONS: dict[str, object] = {"threads": 2, "memory_cache": "64MiB", "checkpoint_interval": "200ms"}


def format_options(options: dict[str, object]) -> list[str]:
    """Converts {"memory_cache": "1GiB", "promotable": True} to command-line arguments."""
    arguments = []
    for name, value in options.items():
        if value is not False:
            arguments += ["--" + name.replace("_", "-"), *([] if value is True else [str(value)])]
    return arguments


class Node(Process):
    """A primary or a follower. With proxies, its store traffic and other nodes' connections to it can be blocked."""

    store_proxy: Proxy
    peer_proxy: Proxy

    def __init__(
        self,
        port: int,
        arguments: Sequence[object],
        log_path: Path,
        resources: ExitStack,
        environment: Mapping[str, str] = {},
    ) -> None:
        super().__init__(arguments, log_path, environment)
        self.port = port
        self.address = format_address(port)
        self._resources = resources

    def connect(self) -> Client:
        """Returns a connection that is closed with the cluster at the latest."""
        return self._resources.enter_context(Client(self.port))

    def get_info(self) -> dict[str, Any]:
        self.assert_running()
        with Client(self.port, timeout_s=10) as client:
            return client.get_info()

    def has_info(self, **expected_fields: object) -> bool:
        info = self.get_info()
        return all(info.get(name) == value for name, value in expected_fields.items())

    def wait_for_info(self, **expected_fields: object) -> None:
        wait_until(lambda: self.has_info(**expected_fields), f"{self} reports {expected_fields}")

    def wait_until_serving(self) -> None:
        self.wait_for_info(state="serving")

    def wait_until_primary(self) -> None:
        self.wait_for_info(state="serving", role="primary")

    def wait_for_checkpoint(self, position: int) -> None:
        wait_until(
            lambda: int(self.get_info().get("checkpoint_position", -1)) >= position,
            f"{self} adopts a checkpoint at position {position} or later",
        )


class Cluster:
    """Owns a store, nodes, proxies and ports. Closing it fails if a process crashed or a sanitizer reported."""

    def __init__(self, binary: Path, directory: Path, store_kind: str = "page-store") -> None:
        self.binary = binary
        self.directory = directory
        self.nodes: list[Node] = []
        self.log_nodes: list[Node] = []
        self.uses_log_nodes = False  # The first start_primary() then makes writes commit on three log nodes.
        self.default_node_options = DEFAULT_NODE_OPTIONS
        self.node_environment: dict[str, str] = {}
        self.log_node_environment: dict[str, str] = {}
        self._store_kind = store_kind
        self._resources = ExitStack()
        self._store: Store | None = None
        self.store_port = self.reserve_ports()

    @property
    def store(self) -> Store:
        assert self._store, "start_store() was not called"
        return self._store

    def has_store(self) -> bool:
        return self._store is not None

    @property
    def page_store(self) -> PageStore:
        assert isinstance(self._store, PageStore), "the test needs the page_store marker"
        return self._store

    def reserve_ports(self, port_count: int = 1) -> int:
        return reserve_ports(self._resources, port_count)

    def own_process(self, process: ProcessType) -> ProcessType:
        self._resources.callback(process.close)
        return process

    def add_cleanup(self, cleanup: Callable[[], None]) -> None:
        self._resources.callback(cleanup)

    def start_proxy(self, target_port: int) -> Proxy:
        proxy = Proxy(self.reserve_ports(), target_port)
        self._resources.callback(proxy.close)
        return proxy

    def start_store(self, latency_profile: str = "none", **options: object) -> Store:
        if self._store_kind == "minio":
            self._store = self.own_process(MinioStore(self.store_port, self.directory))
        elif self._store_kind == "seaweedfs":
            first_internal_port = self.reserve_ports(len(SeaweedStore.INTERNAL_PORT_OPTIONS))
            self._store = self.own_process(SeaweedStore(self.store_port, first_internal_port, self.directory))
        else:
            options = {"data_dir": self.directory / "store", "latency_profile": latency_profile} | options
            options.setdefault("listen", format_address(self.store_port))
            store = PageStore(self.binary, self.store_port, self.directory, format_options(options))
            self._store = self.own_process(store)
        self._store.wait_until_serving()
        return self._store

    def spawn_node(self, command: str, use_proxies: bool = False, **options: object) -> Node:
        """Starts `fstore primary` or `fstore follower` without waiting for it to serve."""
        port = self.reserve_ports()
        addresses = {"listen": format_address(port), "store": format_store_url(self.store_port)}
        if use_proxies:
            store_proxy, peer_proxy = self.start_proxy(self.store_port), self.start_proxy(port)
            addresses |= {"store": format_store_url(store_proxy.port), "advertise": format_address(peer_proxy.port)}
        arguments = [self.binary, command, *format_options(self.default_node_options | addresses | options)]
        log_path = self.directory / f"node-{len(self.nodes)}-{command}.log"
        node = self.own_process(Node(port, arguments, log_path, self._resources, self.node_environment))
        if use_proxies:
            node.store_proxy, node.peer_proxy = store_proxy, peer_proxy
        self.nodes.append(node)
        return node

    def start_primary(self, **options: Any) -> Node:
        """Starts the store too, if it is not running."""
        if not self._store:
            self.start_store()
        node = self.spawn_node("primary", **options)
        node.wait_until_primary()
        if self.uses_log_nodes and not self.log_nodes and node.has_info(stored_format=5):
            self.enable_log_nodes(**({"store": options["store"]} if "store" in options else {}))
        return node

    def start_follower(self, **options: Any) -> Node:
        node = self.spawn_node("follower", **options)
        node.wait_until_serving()
        return node

    def spawn_log_node(self, **options: object) -> Node:
        """Starts `fstore log-node` in a zone of its own, without waiting for it. It is not one of `nodes`."""
        port = self.reserve_ports()
        name = f"log-node-{port}"
        defaults = {"listen": format_address(port), "data_dir": self.directory / name, "zone": name, "busy_poll": "0s"}
        arguments = [self.binary, "log-node", *format_options(defaults | options)]
        node = Node(port, arguments, self.directory / f"{name}.log", self._resources, self.log_node_environment)
        self.log_nodes.append(self.own_process(node))
        return self.log_nodes[-1]

    def start_log_node(self, **options: object) -> Node:
        node = self.spawn_log_node(**options)

        def is_serving() -> bool:
            node.assert_running()
            return "serving disk" in node.read_log()

        wait_until(is_serving, f"{node} serves")
        return node

    def get_log_file_path(self, log_node: Node) -> Path:
        return self.directory / f"log-node-{log_node.port}" / "fstore-log"

    def read_log_file(self, log_node: Node) -> bytes:
        return self.get_log_file_path(log_node).read_bytes()

    def run_log_command(self, **options: object) -> subprocess.CompletedProcess[str]:
        """Runs `fstore log`."""
        return run_program(self.binary, "log", *format_options({"store": format_store_url(self.store_port)} | options))

    def accept_loss_of_log(self) -> None:
        """Runs `fstore log --recover`."""
        result = self.run_log_command(recover=True, accept_data_loss=True)
        assert result.returncode == 0, result.stderr

    def enable_log_nodes(self, log_node_options: Mapping[str, object] = {}, **client_options: object) -> list[Node]:
        """Starts three log nodes, and returns once writes commit on them."""
        nodes = [self.start_log_node(**log_node_options) for _ in range(3)]
        result = self.run_log_command(nodes=",".join(node.address for node in nodes), **client_options)
        assert result.returncode == 0, result.stderr
        return nodes

    def list_log_paths(self) -> list[Path]:
        """Includes the logs that `fstore cluster` keeps in its data directory."""
        return sorted([*self.directory.glob("*.log"), *self.directory.glob("store/*.log")])

    def close(self) -> None:
        try:
            self._resources.close()
        finally:
            logs = {log_path: log_path.read_text(errors="replace") for log_path in self.list_log_paths()}
            shutil.rmtree(self.directory / "store", ignore_errors=True)
            for path in self.directory.glob("**/fstore-log"):
                path.unlink()
        for log_path, log in logs.items():
            if report := SANITIZER_REPORT.search(log):
                raise AssertionError(f"sanitizer report in {log_path}:\n{log[report.start() :][:12000]}")
