"""Clusters with the product's default options, instead of the small ones of most tests."""

import shutil
import tempfile
from collections.abc import Iterator
from contextlib import closing, contextmanager
from pathlib import Path
from typing import Any

from harness.cluster import Cluster, Node


@contextmanager
def open_memory_directory() -> Iterator[Path]:
    directory = Path(tempfile.mkdtemp(prefix="fstore-test-", dir="/dev/shm"))
    try:
        yield directory
    finally:
        shutil.rmtree(directory, ignore_errors=True)


@contextmanager
def open_memory_cluster(binary: Path) -> Iterator[Cluster]:
    """Yields a cluster with the product's default options and history, whose files are in a tmpfs."""
    with open_memory_directory() as directory, closing(Cluster(binary, directory)) as cluster:
        cluster.default_node_options = {"threads": 2}
        cluster.node_environment = {"FSTORE_CREATE_HISTORY": ""}
        yield cluster


def use_default_options(cluster: Cluster, **options: object) -> None:
    """The memory cache is the smallest for which the memory bound is promised."""
    cluster.default_node_options = {"threads": 2, "memory_cache": "512MiB"} | options


def use_default_options_and_history(cluster: Cluster) -> None:
    cluster.default_node_options = {"threads": 2}
    cluster.node_environment["FSTORE_CREATE_HISTORY"] = ""


def start_default_nodes(cluster: Cluster, follower_count: int = 2, **options: Any) -> list[Node]:
    """Returns the primary, followed by the followers."""
    use_default_options_and_history(cluster)
    return [cluster.start_primary(**options), *(cluster.start_follower(**options) for _ in range(follower_count))]
