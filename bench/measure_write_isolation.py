#!/usr/bin/python3
"""Lets one tenant flood the primary with each kind of write, and reports how long other clients wait.

Run it as `PYTHONPATH=.:tests bench/measure_write_isolation.py`. docs/performance.md has the results.
"""

import argparse
import json
import multiprocessing
import random
import subprocess
import threading
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

from bench.measure_scale import DEFAULT_BINARY, MIB, NODE_OPTIONS, Metrics, open_cluster
from harness.client import LATEST, Argument, Client, encode_command, get_error_code
from harness.cluster import Cluster, Node, format_options
from harness.store import format_store_url

PROBE_INTERVAL_S = 0.05
SETTLING_PERIOD_S = 3
UPLOAD_STALL = {"fault": "stall", "methods": ["PUT"], "key_contains": "packs/", "delay_ms": 4000}
INCREMENT_CLIENT_COUNT = 200
INCREMENT_STOCK = 20_000

Commands = list[list[Argument]]


def make_scattered_put(table: str, generator: random.Random, row_count: int, value_bytes: int) -> list[Argument]:
    rows = (
        (b"%012d%04x" % (generator.randrange(1_000_000), generator.getrandbits(16)), generator.randbytes(value_bytes))
        for _ in range(row_count)
    )
    return ["ROW.PUT", table, *(field for row in rows for field in row)]


def make_schema_changes(table: str, generator: random.Random) -> Commands:
    names = [f"{table}-{generator.getrandbits(64):x}" for _ in range(2000)]
    return [[command, name] for command in ("TABLE.CREATE", "TABLE.DROP") for name in names]


def make_large_transaction(table: str, generator: random.Random) -> Commands:
    return [make_scattered_put(table, generator, 1_000_000, 16)]


def make_burst(table: str, generator: random.Random) -> Commands:
    return [make_scattered_put(table, generator, 116_000, 500)]


def make_large_value(table: str, generator: random.Random) -> Commands:
    return [make_scattered_put(table, generator, 1, 16 * MIB)]


def make_scattered_rows(table: str, generator: random.Random) -> Commands:
    return [make_scattered_put(table, generator, 10, 500) for _ in range(2000)]


class Scenario(NamedTuple):
    make_pipeline: Callable[[str, random.Random], Commands]
    connection_count: int = 1
    repeats: bool = False  # Each connection sends its pipeline again and again.
    stalls_uploads: bool = False


SCENARIOS = {
    "million-rows": Scenario(make_large_transaction),
    "burst": Scenario(make_burst),
    "stalled-bursts": Scenario(make_burst, 4, stalls_uploads=True),
    "large-values": Scenario(make_large_value, 8, repeats=True),
    "scattered-rows": Scenario(make_scattered_rows, 8, repeats=True),
    "schema-changes": Scenario(make_schema_changes, 8, repeats=True),
}


def send_flood(
    port: int, table: str, scenario: Scenario, seed: int, duration_s: float, start: threading.Barrier
) -> Counter[str]:
    commands = scenario.make_pipeline(table, random.Random(seed))
    pipeline = b"".join(map(encode_command, commands))
    outcomes: Counter[str] = Counter()
    with Client(port) as client:
        start.wait()
        end_time = time.monotonic() + duration_s
        while not outcomes or (scenario.repeats and time.monotonic() < end_time):
            client.socket.sendall(pipeline)
            outcomes.update(get_error_code(client.receive()) or "committed" for _ in commands)
    return outcomes


def run_probe(node: Node, command: list[Argument], stopped: threading.Event) -> Metrics:
    durations_ms = []
    failure_count = 0
    with Client(node.port) as client:
        while not stopped.wait(PROBE_INTERVAL_S):
            start_time = time.monotonic()
            failure_count += get_error_code(client.call(*command)) is not None
            durations_ms.append(round((time.monotonic() - start_time) * 1000))
    durations_ms.sort()
    return {"median_ms": durations_ms[len(durations_ms) // 2], "max_ms": durations_ms[-1], "failed": failure_count}


def load_large_table(options: argparse.Namespace, cluster: Cluster) -> str:
    """Returns the name of the largest of 32 tables, which has about 2.3 GB."""
    data = {"merchants": 4, "data_size": "16GiB", "value_format": "padded", "table_prefix": "flood:"}
    arguments = format_options({"store": format_store_url(cluster.store_port), "log_level": "warning", **data})
    subprocess.run([options.generator, "bench", "--load-only", *arguments], check=True, stdout=subprocess.DEVNULL)
    names: list[bytes] = cluster.nodes[0].connect().read_latest("TABLE.LIST", "PREFIX", "flood:")
    return names[0].decode()


def measure_flood(options: argparse.Namespace, cluster: Cluster, scenario: Scenario) -> Metrics:
    primary, follower = cluster.nodes
    table = load_large_table(options, cluster)
    follower.wait_for_checkpoint(primary.connect().write("ROW.PUT", "other:rows", "key", "value"))
    probes: dict[str, tuple[Node, list[Argument]]] = {
        "other_write": (primary, ["ROW.PUT", "other:rows", "key", "value"]),
        "other_large_write": (primary, ["ROW.PUT", "other:rows", "large", bytes(MIB // 2)]),
        "same_table_write": (primary, ["ROW.PUT", table, "key", "value"]),
        "maxstale_read": (follower, ["ROW.GET", "other:rows", "key", "AFTER", 0, "MAXSTALE", 1000, "WAIT", 0]),
    }
    stopped = threading.Event()
    context = multiprocessing.get_context("spawn")
    connection_count = scenario.connection_count
    with (
        context.Manager() as manager,
        ProcessPoolExecutor(connection_count, context) as processes,
        ThreadPoolExecutor(len(probes)) as threads,
    ):
        start = manager.Barrier(connection_count + 1)  # type: ignore[attr-defined]
        floods = [
            processes.submit(send_flood, primary.port, table, scenario, seed, options.duration, start)
            for seed in range(connection_count)
        ]
        start.wait()
        if scenario.stalls_uploads:
            cluster.page_store.set_faults(UPLOAD_STALL)
        results = {name: threads.submit(run_probe, *probe, stopped) for name, probe in probes.items()}
        try:
            outcomes = sum((flood.result() for flood in floods), Counter[str]())
            time.sleep(SETTLING_PERIOD_S)
        finally:
            stopped.set()
    peak_mib = primary.get_peak_resident_bytes() // MIB
    return {"flood": outcomes, "peak_mib": peak_mib} | {name: result.result() for name, result in results.items()}


def measure_increments(cluster: Cluster) -> Metrics:
    primary, follower = cluster.nodes
    primary.connect().write("ROW.PUT", "other:rows", "stock", INCREMENT_STOCK)

    def buy_until_sold_out(client: Client) -> list[int]:
        values = []
        while not get_error_code(reply := client.call("ROW.INCRBY", "other:rows", "stock", -1, "MIN", 0)):
            values.append(reply[1])
        return values

    clients = [primary.connect() for _ in range(INCREMENT_CLIENT_COUNT)]
    start_time = time.monotonic()
    with ThreadPoolExecutor(len(clients)) as threads:
        values = [value for client_values in threads.map(buy_until_sold_out, clients) for value in client_values]
    duration_s = time.monotonic() - start_time
    stock = follower.connect().read("ROW.GET", "other:rows", "stock", *LATEST).result
    if sorted(values) != list(range(INCREMENT_STOCK)) or stock != b"0":
        raise SystemExit(f"{len(values)} of {INCREMENT_STOCK} units were sold, and the stock is {stock}")
    return {"increments_per_s": round(INCREMENT_STOCK / duration_s)}


def main() -> None:
    names = [*SCENARIOS, "increments"]
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--scenarios", nargs="+", choices=names, default=names)
    parser.add_argument("--fstore", type=Path, default=DEFAULT_BINARY)
    parser.add_argument("--generator", type=Path, default=DEFAULT_BINARY, help="the fstore that loads the table")
    parser.add_argument("--latency-profile", default="s3")
    parser.add_argument("--duration", type=float, default=8, help="seconds of each repeating flood")
    options = parser.parse_args()
    for name in options.scenarios:
        with open_cluster(options) as cluster:
            cluster.start_store(options.latency_profile)
            cluster.start_primary(memory_cache="1GiB", write_timeout="10s", **NODE_OPTIONS).connect().write(
                "TABLE.CREATE", "other:rows"
            )
            cluster.start_follower(memory_cache="1GiB", **NODE_OPTIONS)
            metrics = (
                measure_flood(options, cluster, SCENARIOS[name]) if name in SCENARIOS else measure_increments(cluster)
            )
        print(json.dumps({"scenario": name} | metrics, separators=(",", ":")), flush=True)


if __name__ == "__main__":
    main()
