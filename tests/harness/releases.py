"""Databases and nodes of earlier releases."""

import re
from pathlib import Path

from harness.cluster import Cluster, Node
from harness.envelope import CHECKSUM_BYTES, append_checksum
from harness.process import Process

FIXTURES_DIRECTORY = Path(__file__).parents[1] / "fixtures"
# A log node's file is valid only at its address. These ports are outside the range of the other tests.
FIXTURE_LOG_ADDRESSES = [f"127.0.0.2:{port}" for port in (10997, 10998, 10999)]


def replace_node_addresses(body: bytes) -> bytes:
    """Nodes and tools connect to the addresses in the store. Those of a fixture may now belong to any process.

    Each gets port 0, on which nothing can listen, and keeps its length. Consecutive addresses stay distinct.
    """
    content, count = re.subn(
        rb"127\.0\.0\.1:([1-9][0-9]{3,4})",
        lambda match: b"127.0.0.%d:%s" % (2 + int(match[1]) % 8, b"0" * len(match[1])),
        body[:-CHECKSUM_BYTES],
    )
    return append_checksum(content) if count else body


def upload_fixture(cluster: Cluster, name: str, prefix: str = "") -> None:
    """Stores the objects of tests/fixtures/`name`. It first starts the store, unless that runs."""
    objects_directory = FIXTURES_DIRECTORY / name / "objects"
    store = cluster.store if cluster.has_store() else cluster.start_store()
    for path in filter(Path.is_file, objects_directory.rglob("*")):
        key = prefix + path.relative_to(objects_directory).as_posix()
        store.put_object(key, replace_node_addresses(path.read_bytes()))


def start_released_primary(cluster: Cluster, released_binary: Path, **options: object) -> Node:
    """Its next restart uses `cluster.binary`."""
    binary, cluster.binary = cluster.binary, released_binary
    primary = cluster.start_primary(**options)
    cluster.binary, primary.arguments[0] = binary, str(binary)
    if "create_format" in options:
        index = primary.arguments.index("--create-format")
        del primary.arguments[index : index + 2]
    return primary


def restart_with_binary(node: Node, binary: Path, *new_arguments: object) -> None:
    assert node.stop() == 0
    node.arguments = [str(binary), *node.arguments[1:], *map(str, new_arguments)]
    node.restart()
    node.wait_until_serving()


def assert_stops_at_newer_format(process: Process) -> None:
    assert process.wait_for_exit() == 1
    assert "needs a newer fstore" in process.read_log().splitlines()[-1]
