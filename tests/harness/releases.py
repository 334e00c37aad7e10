"""Databases and nodes of earlier releases."""

from pathlib import Path

from harness.cluster import Cluster, Node
from harness.process import Process

FIXTURES_DIRECTORY = Path(__file__).parents[1] / "fixtures"


def upload_fixture(cluster: Cluster, name: str) -> None:
    """Starts the store with the objects of tests/fixtures/`name`."""
    objects_directory = FIXTURES_DIRECTORY / name / "objects"
    store = cluster.start_store()
    for path in filter(Path.is_file, objects_directory.rglob("*")):
        store.put_object(path.relative_to(objects_directory).as_posix(), path.read_bytes())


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
