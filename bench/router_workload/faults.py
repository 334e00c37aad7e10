"""The failures of a fleet. Each function returns once it has undone its failure."""

import os
import subprocess
import time
from collections.abc import Callable, Sequence
from contextlib import suppress
from pathlib import Path

from bench.peers.system import run_command
from harness.cluster import Node

from .system import Fleet

NAMESPACE_VARIABLE = "FSTORE_BENCH_NAMESPACE"
STALL_S = 0.02

Fault = Callable[[Fleet, float], None]


def enter_network_namespace(command: Sequence[str]) -> None:
    """Replaces this process with `command` in a private network, so that its routing rules affect nothing else."""
    namespace = str(Path("/proc/self/ns/net").readlink())
    if os.environ.get(NAMESPACE_VARIABLE, namespace) == namespace:
        os.execvpe(
            "unshare", ["unshare", "--map-root-user", "--net", *command], os.environ | {NAMESPACE_VARIABLE: namespace}
        )
    # The rule for local addresses moves behind those that cut_off_follower() adds.
    for arguments in ["link set lo up", "rule add priority 100 table local", "rule delete priority 0"]:
        run_command("ip", *arguments.split())


def restart_until_ready(fleet: Fleet, node: Node) -> None:
    fleet.restart_node(node)
    node.wait_for_info(ready=1)


def kill_follower(fleet: Fleet, duration_s: float) -> None:
    fleet.server.kill()
    time.sleep(duration_s)
    restart_until_ready(fleet, fleet.server)


def empty_follower(fleet: Fleet, duration_s: float) -> None:
    fleet.server.kill()
    directory = fleet.first_cache_directory
    directory.rename(directory.with_suffix(".old"))  # Deleting gigabytes would load the device.
    restart_until_ready(fleet, fleet.server)
    time.sleep(duration_s)


def pause_node(node: Node, duration_s: float) -> None:
    node.pause()
    time.sleep(duration_s)
    node.resume()


def cut_off_follower(fleet: Fleet, duration_s: float) -> None:
    """Drops all packets from and to the port on which the follower serves clients and peers."""

    def change_rules(verb: str) -> None:
        for side in ["sport", "dport"]:
            run_command(
                "ip", "rule", verb, "priority", "10", "ipproto", "tcp", side, str(fleet.server.port), "blackhole"
            )

    change_rules("add")
    time.sleep(duration_s)
    change_rules("delete")


def set_node_cpus(node: Node, cpus: Sequence[int]) -> None:
    for task in Path(f"/proc/{node.popen.pid}/task").iterdir():
        with suppress(ProcessLookupError):
            os.sched_setaffinity(int(task.name), cpus)


def slow_down_follower(fleet: Fleet, duration_s: float) -> None:
    """Confines the follower to one CPU, which a busy loop also uses."""
    cpus = fleet.layout.followers[0]
    set_node_cpus(fleet.server, cpus[:1])
    subprocess.run(["taskset", "-c", str(cpus[0]), "timeout", str(duration_s), "sh", "-c", "while :; do :; done"])
    set_node_cpus(fleet.server, cpus)


def throttle_follower(fleet: Fleet, duration_s: float) -> None:
    """Pauses the follower for half of the time, as a CPU quota does."""
    for _ in range(round(duration_s / STALL_S / 2)):
        pause_node(fleet.server, STALL_S)
        time.sleep(STALL_S)


def restart_followers(fleet: Fleet, _duration_s: float) -> None:
    for follower in fleet.followers:
        follower.stop()
        restart_until_ready(fleet, follower)


def restore_primary(fleet: Fleet) -> None:
    """This planned switchover is part of the measurement."""
    fleet.primary.wait_for_info(role="follower", ready=1)
    with fleet.primary.connect() as client:
        assert (reply := client.call("PROMOTE")) == "OK", reply


def kill_primary(fleet: Fleet, duration_s: float) -> None:
    fleet.primary.kill()
    time.sleep(duration_s)
    fleet.server.wait_until_primary()
    fleet.restart_node(fleet.primary)
    restore_primary(fleet)


def pause_primary(fleet: Fleet, duration_s: float) -> None:
    fleet.primary.pause()
    time.sleep(duration_s)
    fleet.server.wait_until_primary()
    fleet.primary.resume()
    restore_primary(fleet)


FOLLOWER_FAULTS: dict[str, Fault] = {
    "none": lambda _, duration_s: time.sleep(duration_s),
    "paused": lambda fleet, duration_s: pause_node(fleet.server, duration_s),
    "cut-off": cut_off_follower,
    "slow": slow_down_follower,
    "throttled": throttle_follower,
    "killed": kill_follower,
    "rolling": restart_followers,
    "empty": empty_follower,
}
PRIMARY_FAULTS: dict[str, Fault] = {"primary-killed": kill_primary, "primary-paused": pause_primary}
