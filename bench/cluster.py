"""The harness's cluster, adapted to measurements."""

import itertools
import socket
from collections.abc import Iterator, Sequence
from pathlib import Path

from bench.peers.machine import WAIT_TIMEOUT_S, MeasurementError
from harness.cluster import Cluster, Node
from harness.ports import LOOPBACK
from harness.waiting import wait_until

# Garbage collection then reaches its steady state within a run.
SHORT_RETENTION: dict[str, object] = {"retention": "10s", "snapshot-timeout": "5s"}


class MeasuredCluster(Cluster):
    """Its nodes have the product's default options, and its servers take `ports` in the order of their starts."""

    def __init__(self, binary: Path, directory: Path, ports: Iterator[int]) -> None:
        self._ports = ports
        directory.mkdir(parents=True, exist_ok=True)
        super().__init__(binary, directory)
        self.default_node_options = {}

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


def wait_until_warm(node: Node) -> None:
    wait_until(lambda: node.has_info(warm=1), f"{node} is warm", WAIT_TIMEOUT_S)
