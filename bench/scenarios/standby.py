"""Measures what the loss of the source costs a standby. journal/standby.md has the results."""

import argparse
import itertools
import math
import threading
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

from bench.cluster import MeasuredCluster
from bench.machine import WAIT_TIMEOUT_S, MeasurementError
from bench.scenario import Phases, Scenario
from bench.settings import LOG_NODE_COUNT, Metrics, add_option
from bench.systems import Fstore, System, require_fstore
from bench.workload import describe_checks, describe_requests, run_generator
from harness.client import Client
from harness.cluster import format_options
from harness.ports import format_address, is_listening
from harness.process import Process
from harness.store import format_store_url
from harness.waiting import wait_until

PROBE_INTERVAL_S = 0.01
PORT_COUNT = 3  # Of the standby's store and primary, and the copier's metrics.


def fetch_lag_s(metrics_port: int) -> float:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"http://{format_address(metrics_port)}/metrics", timeout=WAIT_TIMEOUT_S) as response:
        lines = response.read().decode().splitlines()
    return next(float(line.split()[1]) for line in lines if line.startswith("fstore_standby_lag_seconds "))


def start_copier(fstore: Fstore, standby: MeasuredCluster, metrics_port: int) -> Process:
    """Returns once the standby is current."""
    source, settings = fstore.cluster, fstore.settings
    ports = {"source": source.store_port, "standby": standby.store_port}
    remote_site = "standby" if settings.copier_site == "source" else "source"
    source.round_trip_us = settings.store_round_trip_ms * 1000
    ports[remote_site] = source.start_delay_proxy(ports[remote_site])
    options = {"store": format_store_url(ports["source"]), "to": format_store_url(ports["standby"]), "follow": True}
    options["metrics-listen"] = format_address(metrics_port)
    copier = standby.own_process(
        Process([fstore.binary, "copy", *format_options(options)], fstore.create_log_path("copier"))
    )

    def is_current() -> bool:
        copier.assert_running()
        return is_listening(metrics_port) and math.isfinite(fetch_lag_s(metrics_port))

    wait_until(is_current, "the standby is current", WAIT_TIMEOUT_S)
    return copier


def write_probes(port: int, stopped: threading.Event) -> list[float]:
    """Returns the times of the acknowledgments. Write N stores the value N."""
    acknowledgment_times: list[float] = []
    with Client(port) as client:
        while not acknowledgment_times or not stopped.wait(PROBE_INTERVAL_S):
            client.write("ROW.PUT", "probe", "standby", len(acknowledgment_times))
            acknowledgment_times.append(time.monotonic())
    return acknowledgment_times


def promote_standby(standby: MeasuredCluster, copier: Process) -> tuple[float, Metrics, int]:
    """Returns the time of the loss, the metrics, and the index of the first lost probe.

    To the standby, a killed copier is the same as the loss of the source's bucket and nodes.
    """
    copier.kill()
    loss_time = time.monotonic()
    primary = standby.spawn_node("primary")
    standby.wait_for_info(primary, role="primary", state="serving")
    client = primary.connect()
    client.write("ROW.PUT", "probe", "promoted", "value")
    metrics = {"write_outage_s": time.monotonic() - loss_time}
    return loss_time, metrics, int(client.read_latest("ROW.GET", "probe", "standby") or -1) + 1


def measure_standby(system: System) -> Phases:
    fstore, settings = require_fstore(system), system.settings
    if fstore.cluster.get_client_options():
        raise MeasurementError("this scenario needs a cluster without users or TLS")
    fstore.primary.connect().call_pipelined([("TABLE.CREATE", "probe"), ("ROW.DEL", "probe", "standby")])
    ports = itertools.count(fstore.cluster.reserve_ports(PORT_COUNT))
    with closing(MeasuredCluster(fstore.binary, settings.store_directory / "standby", ports)) as standby:
        standby.start_store(settings.latency_profile)
        metrics_port = standby.reserve_ports()
        copier = start_copier(fstore, standby, metrics_port)
        lags_s = []
        promotions: list[tuple[float, Metrics, int]] = []

        def handle_second(second: int) -> bool:
            if not promotions:
                lags_s.append(fetch_lag_s(metrics_port))
                if second >= settings.seconds:
                    promotions.append(promote_standby(standby, copier))
                    return True
            return False

        stopped = threading.Event()
        with ThreadPoolExecutor() as pool:
            probes = pool.submit(write_probes, fstore.primary.port, stopped)
            try:
                report = run_generator(fstore, {"duration": "1d"}, handle_second)
            finally:
                stopped.set()
        loss_time, metrics, first_lost_index = promotions[0]
        lost_times = probes.result()[first_lost_index:]
        metrics["lost_s"] = loss_time - min([loss_time, *lost_times])
        metrics |= {"max_lag_s": max(lags_s), "lag_s_by_second": lags_s}
        yield "loss", describe_requests(report) | describe_checks(report) | metrics


def add_options(parser: argparse.ArgumentParser) -> None:
    add_option(parser, "--store-round-trip-ms", 70, "between the two stores")
    add_option(parser, "--copier-site", "standby", "the store near the copier", choices=["source", "standby"])


STANDBY = Scenario(
    "the writes lost, and the time until writes resume, when a standby replaces its source after --seconds",
    measure_standby,
    ["writes_per_s", "max_lag_s", "lost_s", "write_outage_s"],
    {
        "systems": ["fstore"],
        "followers": 1,
        "log_nodes": LOG_NODE_COUNT,
        "cached": True,
        "data_mib": 128,
        "memory_mib": 1024,
        "bench_option": [("read-rate", 1000), ("sessions", 16)],
    },
    add_options,
)
