"""The router or HAProxy beside each generator, for --path."""

import os
import re
from collections.abc import Iterator
from contextlib import closing, contextmanager
from http.client import HTTPConnection

from bench.haproxy import format_configuration
from bench.settings import Metrics, Options
from harness.ports import LOOPBACK

from .machine import SAMPLE_TIMEOUT_S, Machine, split_address


def fetch_router_counters(address: str) -> Metrics:
    """Returns its histogram of reads in the form that fetch_counters() gives a node's."""
    with closing(HTTPConnection(*split_address(address), timeout=SAMPLE_TIMEOUT_S)) as connection:
        connection.request("GET", "/metrics")
        text = connection.getresponse().read().decode()
    counters: Metrics = {"reads_total": 0}
    for bound, count in re.findall(
        r'^fstore_router_read_duration_seconds_bucket\{le="(.*)"\} (.*)$', text, re.MULTILINE
    ):
        counters[f"read_le_{1e6 * float(bound):.0f}_total"] = float(count) - counters["reads_total"]
        counters["reads_total"] = float(count)
    for total in re.findall(r"^fstore_router_read_duration_seconds_sum (.*)$", text, re.MULTILINE):
        counters["read_sum_us_total"] = 1e6 * float(total)
    return counters


@contextmanager
def run_proxy(machine: Machine, follower: int) -> Iterator[Options]:
    """Yields the options of the generator that would otherwise read from `follower` alone."""
    arguments, name = machine.arguments, f"{machine.arguments.path}-{follower}"
    if arguments.path == "direct":
        yield {}
        return
    followers = list(map(machine.get_follower_address, machine.schedule.list_followers()))
    address = f"{LOOPBACK}:{arguments.base_port + len(arguments.hosts) + len(followers) + follower}"
    if arguments.path == "router":
        options: Options = {"nodes": ",".join([machine.primary_address, *followers]), "listen": address}
        options["metrics-listen"] = machine.get_router_metrics_address(follower)
        proxy = machine.run_fstore(name, ["router"], options)
    else:
        path = machine.directory / f"{name}.cfg"
        path.write_text(format_configuration(address, followers, len(os.sched_getaffinity(0)), "redis-check", 500))
        proxy = machine.run_server(name, ["haproxy", "-db", "-f", path])
    with proxy:
        yield {"routers": address}
