"""The router or HAProxy beside each generator, for --path."""

import os
from collections.abc import Iterator
from contextlib import contextmanager

from bench.haproxy import format_configuration
from bench.settings import Options
from harness.ports import LOOPBACK

from .machine import Machine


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
        proxy = machine.run_fstore(
            name, ["router"], {"nodes": ",".join([machine.primary_address, *followers]), "listen": address}
        )
    else:
        path = machine.directory / f"{name}.cfg"
        path.write_text(format_configuration(address, followers, len(os.sched_getaffinity(0)), "redis-check", 500))
        proxy = machine.run_server(name, ["haproxy", "-db", "-f", path])
    with proxy:
        yield {"routers": address}
