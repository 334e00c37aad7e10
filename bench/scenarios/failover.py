"""Measures for how long writes stop when the primary changes. journal/role-state-machine.md has the results."""

import itertools
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

from bench.machine import MeasurementError
from bench.scenario import Phases, Scenario
from bench.settings import LOG_NODE_COUNT, Metrics, add_option
from bench.systems import System, require_fstore
from bench.workload import describe_checks, run_generator
from harness.client import Client
from harness.cluster import Node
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


def measure_failover(system: System) -> Phases:
    fstore = require_fstore(system)
    if not isinstance(system.proxy, Node) or fstore.cluster.get_client_options():
        raise MeasurementError("this scenario needs --paths router, without users or TLS")
    router = system.proxy
    fstore.primary.connect().call("TABLE.CREATE", "probe")
    phases: dict[str, Metrics] = {}

    def measure_events(second: int) -> bool:
        for event in system.settings.events if second == 1 else []:
            for route, (duration_s, errors) in measure_event(fstore.cluster.nodes, router, event).items():
                phases[f"{event} {route}"] = {"write_outage_s": duration_s, "failed_writes": len(errors)}
        return second == 1

    report = run_generator(fstore, {"route-writes": True, "duration": "1d"}, measure_events)
    yield from ((name, metrics | describe_checks(report)) for name, metrics in phases.items())


FAILOVER = Scenario(
    "the time without a commit when the primary is killed, paused, replaced or stopped",
    measure_failover,
    ["write_outage_s", "failed_writes"],
    {
        "paths": ["router"],
        "followers": 2,
        "log_nodes": LOG_NODE_COUNT,
        "promotable_count": 2,
        "cached": True,
        "data_mib": 128,
        "memory_mib": 1024,
        "bench_option": [("read-rate", 5000), ("sessions", 25)],
    },
    lambda parser: add_option(parser, "--events", EVENTS, "in order", nargs="+", choices=EVENTS),
)
