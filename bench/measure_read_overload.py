#!/usr/bin/python3
"""Sends one reader thread more cached reads than it can serve, and checks every answer.

Run it as `PYTHONPATH=.:tests bench/measure_read_overload.py`. A closed loop finds the capacity, and open loops then
send multiples of it. docs/performance.md has the results.
"""

import argparse
import os
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from threading import Event

from bench.measure_scale import DEFAULT_BINARY, Metrics, open_cluster, run_bench

from harness.cluster import Node

SAMPLE_INTERVAL_S = 0.01
MIXES: dict[str, dict[str, object]] = {
    "scans": {"scan_percent": 100, "mget_percent": 0},
    "shop": {"scan_percent": 10, "mget_percent": 5, "maxstale_percent": 20},
}


def find_last_reply_time(follower: Node, stopped: Event) -> float:
    """Returns the boot time at which the follower had last served or refused a read."""
    last_count, last_time = 0, 0.0
    with follower.connect() as client:
        while not stopped.wait(SAMPLE_INTERVAL_S):
            info = client.get_info()
            if (count := info["reads_total"] + info["reads_refused_total"]) != last_count:
                last_count, last_time = count, time.clock_gettime(time.CLOCK_BOOTTIME)
    return last_time


def measure_load(options: argparse.Namespace, nodes: list[Node], load: dict[str, object]) -> tuple[int, str]:
    """Returns the reads that were served per second until the backlog was empty, and a description."""
    common = {"data_size": "128MiB", "write_rate": 0, "schema_change_rate": 0, "roaming_sessions": 0}
    common |= {"sessions": options.sessions, "threads": options.generator_threads, "read_timeout": "1m"}
    common |= {"warmup": "0s", "duration": f"{options.duration}s", "skip_verification": True}
    stopped = Event()
    with ThreadPoolExecutor(1) as pool:
        last_reply_time = pool.submit(find_last_reply_time, nodes[1], stopped)
        try:
            report = run_bench(options, nodes, common | load)
        finally:
            stopped.set()
    elapsed_s = last_reply_time.result() - report["measurement_start_boot_ms"] / 1000
    reads: Metrics = report["reads"]
    served_rate = round((reads["count"] - reads["failed"]) / elapsed_s)
    answers, failures = reads["time_to_answer"], reads["time_to_failure"]
    return served_rate, (
        f"{served_rate}/s failed {100 * reads['failed'] / reads['count']:.0f}%"
        f" answer {answers['p50_ms']:.0f}/{answers['p99_ms']:.0f}"
        f" fail {failures['p50_ms']:.0f}/{failures['p99_ms']:.0f}"
        f" recovery {elapsed_s - options.duration:.2f} send_delay_p99 {report['send_delay']['p99_ms']:.0f}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--fstore", type=Path, default=DEFAULT_BINARY)
    parser.add_argument("--generator", type=Path, default=DEFAULT_BINARY, help="the fstore that sends the load")
    parser.add_argument("--generator-threads", type=int, default=12)
    parser.add_argument("--mixes", nargs="+", choices=MIXES, default=list(MIXES))
    parser.add_argument("--factors", nargs="+", type=float, default=[1.5, 3], help="multiples of the capacity")
    parser.add_argument("--sessions", type=int, default=250)
    parser.add_argument("--duration", type=int, default=3, help="seconds of each load")
    options = parser.parse_args()
    reader_cpu, *other_cpus = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, other_cpus)
    print("times are p50/p99 in ms; recovery is the seconds from the end of the load until its last reply")
    with open_cluster(options) as cluster:
        nodes = [
            cluster.start_primary(memory_cache="2GiB"),
            cluster.start_follower(memory_cache="2GiB", threads=1, reader_cpus=reader_cpu),
        ]
        # Loads the data, and then fills the follower's cache.
        measure_load(options, nodes, MIXES["scans"] | {"pipeline": 16, "zipf": 0})
        for mix in options.mixes:
            load = MIXES[mix] | {"skip_load": True}
            capacity, description = measure_load(options, nodes, load | {"pipeline": 16})
            print(mix, "closed", description, flush=True)
            for factor in options.factors:
                _, description = measure_load(options, nodes, load | {"read_rate": round(factor * capacity)})
                print(mix, f"{factor}x", description, flush=True)


if __name__ == "__main__":
    main()
