"""Fixtures of a primary and a follower that tests share. Each test uses its own table names."""

import uuid
from collections.abc import Iterator
from contextlib import closing
from pathlib import Path

import pytest

from harness.client import LATEST, Client
from harness.cluster import Cluster, Node
from harness.security import SecureCluster


@pytest.fixture(scope="session")
def shared_cluster(
    binary: Path, tmp_path_factory: pytest.TempPathFactory, pytestconfig: pytest.Config
) -> Iterator[Cluster]:
    with closing(Cluster(binary, tmp_path_factory.mktemp("shared"), pytestconfig.getoption("--store"))) as cluster:
        cluster.start_primary(write_timeout="60s")
        cluster.start_follower()
        yield cluster


@pytest.fixture
def primary(shared_cluster: Cluster) -> Node:
    return shared_cluster.nodes[0]


@pytest.fixture
def follower(shared_cluster: Cluster) -> Node:
    return shared_cluster.nodes[1]


@pytest.fixture(params=["primary", "follower"])
def node(request: pytest.FixtureRequest, primary: Node, follower: Node) -> Node:
    return primary if request.param == "primary" else follower


@pytest.fixture
def writer(primary: Node) -> Iterator[Client]:
    with Client(primary.port) as client:
        yield client


@pytest.fixture
def reader(node: Node) -> Iterator[Client]:
    """A connection to each role in turn, past the wait of a first read."""
    with Client(node.port) as client:
        client.read("TABLE.LIST", "LIMIT", 1, *LATEST)
        yield client


@pytest.fixture
def secure(cluster: Cluster) -> Iterator[SecureCluster]:
    """An empty cluster of this test alone, whose nodes require TLS and authentication."""
    with closing(SecureCluster(cluster)) as secure_cluster:
        yield secure_cluster


@pytest.fixture
def name() -> str:
    """A table name, or a prefix of table names, that no other test uses."""
    return uuid.uuid4().hex


@pytest.fixture
def table(writer: Client, name: str) -> str:
    writer.write("TABLE.CREATE", name)
    return name
