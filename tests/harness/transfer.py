"""Runs `fstore import` and `fstore export`, and reads tables through the client protocol."""

import json
import random
import subprocess
from pathlib import Path

from harness.client import Client
from harness.cluster import Cluster, format_options
from harness.process import Process, run_program
from harness.store import format_store_url
from harness.waiting import wait_until

Tables = dict[bytes, dict[bytes, bytes]]

IMPORTED_PACK_PREFIX = "packs/2"  # 2^31 plus the id of the import, which can count the seconds since 2026.
SHORT_RETENTION: dict[str, object] = {"retention": "400ms", "snapshot_timeout": "200ms", "checkpoint_interval": "50ms"}


def format_command(cluster: Cluster, command: str, *arguments: object, **options: object) -> list[object]:
    options = {"store": format_store_url(cluster.store_port)} | options
    return [cluster.binary, command, *format_options(options), *arguments]


def run_command(
    cluster: Cluster, command: str, *arguments: object, standard_input: str = "", **options: object
) -> subprocess.CompletedProcess[str]:
    return run_program(*format_command(cluster, command, *arguments, **options), standard_input=standard_input)


def run_successfully(cluster: Cluster, command: str, *arguments: object, **options: object) -> str:
    """Returns the standard output."""
    result = run_program(*format_command(cluster, command, *arguments, **options))
    assert result.returncode == 0, result.stderr
    return result.stdout


def start_command(cluster: Cluster, command: str, *arguments: object, **options: object) -> Process:
    log_path = cluster.directory / f"{command}-{len(cluster.list_log_paths())}.log"
    return cluster.own_process(Process(format_command(cluster, command, *arguments, **options), log_path))


def read_objects(cluster: Cluster) -> dict[str, bytes]:
    """The root is read first, so that the objects which it names are listed."""
    root = cluster.store.get_object("root")
    objects = {key: body for key in cluster.store.list_objects() if (body := cluster.store.find_object(key))}
    return objects | {"root": root}


def replace_objects(cluster: Cluster, objects: dict[str, bytes]) -> None:
    """Rolls the store back to the result of read_objects()."""

    def try_replace_objects() -> bool:
        for key in cluster.store.list_objects():
            cluster.store.delete_object(key)
        for key, body in objects.items():
            cluster.store.put_object(key, body)
        # The store may have completed a PUT of a killed process meanwhile.
        has_same_keys = cluster.store.list_objects().keys() == objects.keys()
        return has_same_keys and cluster.store.find_object("root") == objects.get("root")

    wait_until(try_replace_objects, "the store has only the replaced objects")


def read_tables(client: Client, prefix: str = "") -> Tables:
    tables: Tables = {}
    for name in client.read_latest("TABLE.LIST", "PREFIX", prefix, "LIMIT", 100_000):
        rows = client.read("ROW.SCAN", name, "LIMIT", 100_000).result
        tables[name] = dict(zip(rows[::2], rows[1::2], strict=True))
    return tables


def write_tables(client: Client, tables: Tables) -> int:
    """Creates `tables` through the log, and returns the last position."""
    position = client.write("TABLE.CREATE", *tables)
    for name, rows in tables.items():
        if rows:
            position = client.write("ROW.PUT", name, *(field for row in rows.items() for field in row))
    return position


def generate_tables(prefix: str, row_counts: list[int], value_bytes: int = 1000) -> Tables:
    generator = random.Random(len(row_counts))
    return {
        f"{prefix}{index}".encode(): {
            b"key%d" % key: generator.randbytes(value_bytes // 2).hex().encode() for key in range(row_count)
        }
        for index, row_count in enumerate(row_counts)
    }


def write_shuffled_file(path: Path, tables: Tables) -> Path:
    """Writes the rows of `tables`, which are text, as JSON Lines in random order."""
    lines = [
        json.dumps({"table": name.decode(), "key": key.decode(), "value": value.decode()}) + "\n"
        for name, rows in tables.items()
        for key, value in rows.items()
    ]
    random.Random(1).shuffle(lines)
    path.write_text("".join(lines))
    return path
