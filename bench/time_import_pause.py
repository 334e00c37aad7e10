#!/usr/bin/python3
"""Imports very many tables into a serving database, then replaces them, and reports how long other clients wait.

Run it as `PYTHONPATH=.:tests bench/time_import_pause.py`.
journal/performance-0.2.0.md has the results.
"""

import argparse
import json
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from bench.measure_scale import DEFAULT_BINARY, NODE_OPTIONS, Metrics, open_cluster
from harness.client import LATEST, Argument, Client, get_error_code
from harness.cluster import Cluster, Node
from harness.transfer import format_command

PROBE_INTERVAL_S = 0.02


def find_longest_wait_s(node: Node, command: list[Argument], stopped: threading.Event) -> float:
    """Returns the longest time between two answers that are not errors."""
    longest_wait_s = 0.0
    answer_time = time.monotonic()
    with Client(node.port) as client:
        while not stopped.wait(PROBE_INTERVAL_S):
            is_answered = not get_error_code(client.call(*command))
            longest_wait_s = max(longest_wait_s, time.monotonic() - answer_time)
            answer_time = time.monotonic() if is_answered else answer_time
    return round(longest_wait_s, 2)


def time_import(cluster: Cluster, input_path: Path, replaces: bool) -> Metrics:
    primary, follower = cluster.nodes
    stopped = threading.Event()
    with ThreadPoolExecutor() as pool:
        write_wait = pool.submit(find_longest_wait_s, primary, ["ROW.PUT", "probe", "key", "value"], stopped)
        read_wait = pool.submit(find_longest_wait_s, follower, ["ROW.GET", "probe", "key", *LATEST], stopped)
        try:
            command = format_command(cluster, "import", input_path, replace=replaces)
            output = subprocess.run(list(map(str, command)), check=True, capture_output=True, text=True).stdout
            for node in cluster.nodes:
                node.wait_for_checkpoint(int(output.split()[-1]))
        finally:
            stopped.set()
    return {"replaces": replaces, "write_wait_s": write_wait.result(), "latest_read_wait_s": read_wait.result()}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--fstore", type=Path, default=DEFAULT_BINARY)
    parser.add_argument("--table-count", type=int, default=1_000_000)
    options = parser.parse_args()
    with open_cluster(options) as cluster:
        input_path = cluster.directory / "tables.csv"
        rows = (f"shop{index:010},key,value\n" for index in range(options.table_count))
        input_path.write_text("table,key,value\n" + "".join(rows))
        cluster.start_store("s3")
        cluster.start_primary(memory_cache="4GiB", **NODE_OPTIONS).connect().write("TABLE.CREATE", "probe")
        follower = cluster.start_follower(memory_cache="4GiB", **NODE_OPTIONS)
        for replaces in (False, True):
            print(json.dumps(time_import(cluster, input_path, replaces)), flush=True)
        table_count = follower.get_info()["table_count"]
        if table_count != options.table_count + 1:
            raise SystemExit(f"the follower has {table_count} tables, expected {options.table_count + 1}")


if __name__ == "__main__":
    main()
