#!/usr/bin/python3
"""Measures for how long writes stop when the primary is killed, paused, replaced by PROMOTE or stopped.

The cluster has default options, two promotable followers and a router, and runs the shop workload on 16,000 tables.
Run it as `PYTHONPATH=.:tests bench/time_failover.py`. journal/role-state-machine.md has the results.
"""

import argparse
import itertools
import signal
import statistics
import subprocess
import tempfile
import threading
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

from bench.cluster import MeasuredCluster
from bench.measure_scale import DEFAULT_BINARY
from harness.client import Client
from harness.cluster import Cluster, Node, format_options
from harness.process import Process
from harness.router import start_router
from harness.waiting import wait_until

FAULT_SIGNALS = {"kill": signal.SIGKILL, "pause": signal.SIGSTOP}
EVENTS = [*FAULT_SIGNALS, "promote", "stop"]
RETRY_DELAY_S = 0.005


class Write(NamedTuple):
    start_time: float
    end_time: float
    error: str


def write_continuously(port: int, stopped: threading.Event) -> list[Write]:
    """Ends early if the node closes the connection."""
    writes = []
    with Client(port) as client:
        while not stopped.wait(RETRY_DELAY_S):
            start_time = time.monotonic()
            try:
                reply = client.call("ROW.PUT", "probe", port, "value")
            except (OSError, EOFError):
                break
            writes.append(Write(start_time, time.monotonic(), "" if isinstance(reply, int) else reply.text))
    return writes


def summarize_writes(writes: list[Write], event: str, event_time: float) -> tuple[float, list[str]]:
    """Returns the time without a commit, and the errors other than a redirection to a named primary."""
    errors = [write.error for write in writes if write.error and not write.error.startswith("READONLY primary=127.")]
    commits = [write for write in writes if not write.error]
    if event in FAULT_SIGNALS:
        return min(write.end_time for write in commits if write.start_time > event_time) - event_time, errors
    end_times = sorted(write.end_time for write in commits)
    return max(later - earlier for earlier, later in itertools.pairwise(end_times)), errors


def measure_event(nodes: list[Node], router: Node, event: str) -> dict[str, tuple[float, list[str]]]:
    primary = next(node for node in nodes if node.has_info(role="primary"))
    followers = [node for node in nodes if node is not primary]
    primary.wait_for_info(connected_followers=len(followers))
    time.sleep(4)
    stopped = threading.Event()
    with ThreadPoolExecutor(len(nodes) + 1) as pool:
        routed, *direct = [pool.submit(write_continuously, node.port, stopped) for node in [router, *nodes]]
        try:
            time.sleep(1)
            event_time = time.monotonic()
            if event == "promote":
                followers[0].connect().send("PROMOTE")
            else:
                primary.send_signal(FAULT_SIGNALS.get(event, signal.SIGTERM))
            wait_until(lambda: any(node.has_info(role="primary") for node in followers), "a follower takes over")
            time.sleep(3)
        finally:
            stopped.set()
            if event == "pause":
                primary.resume()
    if event in ("kill", "stop"):
        primary.wait_for_exit()
        primary.restart()
    primary.wait_for_info(role="follower", state="serving")
    # A client that follows redirections writes only to these two nodes.
    used = [
        future for node, future in zip(nodes, direct, strict=True) if node is primary or node.has_info(role="primary")
    ]
    return {
        "direct": summarize_writes([write for future in used for write in future.result()], event, event_time),
        "routed": summarize_writes(routed.result(), event, event_time),
    }


def start_workload(cluster: Cluster, router: Node, options: argparse.Namespace) -> Process:
    primary, *followers = cluster.nodes
    data: dict[str, object] = {"primary": primary.address, "merchants": options.merchants, "data_size": "128MiB"}
    command = [str(options.fstore), "bench", "--no-progress", *format_options(data)]
    subprocess.run([*command, "--load-only"], check=True, capture_output=True)
    load: dict[str, object] = {
        "followers": ",".join(node.address for node in followers),
        "routers": router.address,
        "read_rate": options.read_rate,
        "write_rate": options.write_rate,
        "sessions": 25,
        "duration": "1h",
    }
    command += ["--skip-load", "--route-writes", *format_options(load)]
    position = primary.get_info()["applied_position"]
    workload = cluster.own_process(Process(command, cluster.directory / "workload.log"))
    wait_until(lambda: bool(primary.get_info()["applied_position"] > position + 100), "the workload writes", 300)
    return workload


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--fstore", type=Path, default=DEFAULT_BINARY)
    parser.add_argument("--first-port", type=int, default=7400)
    parser.add_argument("--rounds", type=int, default=5)
    parser.add_argument("--merchants", type=int, default=2000, help="each has 8 tables")
    parser.add_argument("--read-rate", type=int, default=5000, help="per follower")
    parser.add_argument("--write-rate", type=int, default=10_000)
    options = parser.parse_args()
    results = defaultdict(list)
    with tempfile.TemporaryDirectory() as directory:
        cluster = MeasuredCluster(options.fstore, Path(directory), itertools.count(options.first_port))
        try:
            cluster.start_store("s3")
            nodes = [cluster.start_primary(), *(cluster.start_follower(promotable=True) for _ in range(2))]
            nodes[0].connect().write("TABLE.CREATE", "probe")
            router = start_router(cluster)
            workload = start_workload(cluster, router, options)
            for event in EVENTS * options.rounds:
                for route, (duration_s, errors) in measure_event(nodes, router, event).items():
                    print(f"{event} {route}: {duration_s:.3f} s, errors {sorted(set(errors))}", flush=True)
                    results[event, route].append((duration_s, len(errors)))
                workload.assert_running()
        finally:
            cluster.close()
    for (event, route), samples in results.items():
        durations = [duration_s for duration_s, _ in samples]
        failures = "" if event in FAULT_SIGNALS else f", {sum(count for _, count in samples)} failed writes"
        print(f"{event} {route}: median {statistics.median(durations):.3f} s, maximum {max(durations):.3f} s{failures}")


if __name__ == "__main__":
    main()
