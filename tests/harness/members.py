"""Members of the shared cache, and tables that exceed a small memory cache."""

import random
from typing import Any

from harness.cluster import Cluster, Node

VALUE_BYTES = 4096
ROWS_PER_TABLE = 1024


def make_value(table_index: int, row_index: int) -> bytes:
    return random.Random(table_index * ROWS_PER_TABLE + row_index).randbytes(VALUE_BYTES)


def write_table(primary: Node, table_index: int) -> int:
    """Writes 4 MiB, and returns the position."""
    client = primary.connect()
    client.write("TABLE.CREATE", table_index)
    rows = (part for index in range(ROWS_PER_TABLE) for part in (str(index).encode(), make_value(table_index, index)))
    return client.write("ROW.PUT", table_index, *rows)


def load_tables(primary: Node, table_count: int) -> None:
    for table_index in range(table_count):
        primary.wait_for_checkpoint(write_table(primary, table_index))


def spawn_member(cluster: Cluster, **options: Any) -> Node:
    directory = cluster.directory / f"cache-{len(cluster.nodes)}"
    defaults: dict[str, Any] = {"cache_dir": directory, "disk_cache": "1GiB", "threads": 1}
    return cluster.spawn_node("follower", **defaults | options)


def count_store_misses(node: Node, table_count: int) -> int:
    """Reads and checks a sample of every table."""
    client = node.connect()
    miss_count = client.get_info()["reads_store_miss_total"]
    for table_index in range(table_count):
        for index in range(0, ROWS_PER_TABLE, 16):
            assert client.read("ROW.GET", table_index, index).result == make_value(table_index, index)
    return int(client.get_info()["reads_store_miss_total"] - miss_count)
