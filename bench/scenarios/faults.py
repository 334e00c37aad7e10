"""The failures of a cluster. Each function returns once it has undone its failure."""

import os
import subprocess
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path

from bench.machine import run_command
from bench.systems import Fstore
from harness.cluster import Node

NAMESPACE_VARIABLE = "FSTORE_BENCH_NAMESPACE"
STALL_S = 0.02

Fault = Callable[[Fstore, float], None]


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


def restart_until_ready(fstore: Fstore, node: Node) -> None:
    fstore.restart_node(node)
    fstore.cluster.wait_for_info(node, ready=1)


def kill_follower(fstore: Fstore, duration_s: float) -> None:
    fstore.followers[0].kill()
    time.sleep(duration_s)
    restart_until_ready(fstore, fstore.followers[0])


def empty_follower(fstore: Fstore, duration_s: float) -> None:
    fstore.followers[0].kill()
    fstore.detach_disk_cache(0)
    restart_until_ready(fstore, fstore.followers[0])
    time.sleep(duration_s)


def pause_node(node: Node, duration_s: float) -> None:
    node.pause()
    time.sleep(duration_s)
    node.resume()


def cut_off_follower(fstore: Fstore, duration_s: float) -> None:
    """Drops all packets from and to the port on which the follower serves clients and peers."""

    def change_rules(verb: str) -> None:
        for side in ["sport", "dport"]:
            run_command(
                "ip", "rule", verb, "priority", "10", "ipproto", "tcp", side, str(fstore.followers[0].port), "blackhole"
            )

    change_rules("add")
    time.sleep(duration_s)
    change_rules("delete")


def set_node_cpus(node: Node, cpus: Sequence[int]) -> None:
    for task in Path(f"/proc/{node.popen.pid}/task").iterdir():
        with suppress(ProcessLookupError):
            os.sched_setaffinity(int(task.name), cpus)


def slow_down_follower(fstore: Fstore, duration_s: float) -> None:
    """Confines the follower to one CPU, which a busy loop also uses."""
    cpus = fstore.settings.cpus.followers[0]
    set_node_cpus(fstore.followers[0], cpus[:1])
    subprocess.run(["taskset", "-c", str(cpus[0]), "timeout", str(duration_s), "sh", "-c", "while :; do :; done"])
    set_node_cpus(fstore.followers[0], cpus)


def throttle_node(node: Node, duration_s: float) -> None:
    """Pauses `node` for half of the time, as a CPU quota does."""
    for _ in range(round(duration_s / STALL_S / 2)):
        pause_node(node, STALL_S)
        time.sleep(STALL_S)


def restart_followers(fstore: Fstore, _duration_s: float) -> None:
    for follower in fstore.followers:
        follower.stop()
        restart_until_ready(fstore, follower)


def restore_primary(fstore: Fstore) -> None:
    """This planned switchover is part of the measurement."""
    fstore.cluster.wait_for_info(fstore.primary, role="follower", ready=1)
    with fstore.cluster.connect(fstore.primary.port) as client:
        assert (reply := client.call("PROMOTE")) == "OK", reply


def kill_primary(fstore: Fstore, duration_s: float) -> None:
    fstore.primary.kill()
    time.sleep(duration_s)
    fstore.cluster.wait_for_info(fstore.followers[0], state="serving", role="primary")
    fstore.restart_node(fstore.primary)
    restore_primary(fstore)


def pause_primary(fstore: Fstore, duration_s: float) -> None:
    fstore.primary.pause()
    time.sleep(duration_s)
    fstore.cluster.wait_for_info(fstore.followers[0], state="serving", role="primary")
    fstore.primary.resume()
    restore_primary(fstore)


def kill_log_node(fstore: Fstore, duration_s: float) -> None:
    """The node stays down, so that its return is measured apart."""
    fstore.log_nodes[0].kill()
    time.sleep(duration_s)


def restart_log_node(fstore: Fstore, duration_s: float) -> None:
    fstore.restart_node(fstore.log_nodes[0])
    time.sleep(duration_s)


def replace_log_node(fstore: Fstore, duration_s: float) -> None:
    fstore.log_nodes[0].kill()
    fstore.log_nodes[0] = fstore.start_log_node()
    fstore.cluster.set_log_members(fstore.log_nodes)
    time.sleep(duration_s)


@contextmanager
def reject_store_requests(fstore: Fstore) -> Iterator[None]:
    fstore.cluster.page_store.set_faults({"fault": "status_503"})
    try:
        yield
    finally:
        fstore.cluster.page_store.set_faults()


def interrupt_store(fstore: Fstore, duration_s: float) -> None:
    with reject_store_requests(fstore):
        time.sleep(duration_s)


FOLLOWER_FAULTS: dict[str, Fault] = {
    "none": lambda _, duration_s: time.sleep(duration_s),
    "paused": lambda fstore, duration_s: pause_node(fstore.followers[0], duration_s),
    "cut-off": cut_off_follower,
    "slow": slow_down_follower,
    "throttled": lambda fstore, duration_s: throttle_node(fstore.followers[0], duration_s),
    "killed": kill_follower,
    "rolling": restart_followers,
    "empty": empty_follower,
}
PRIMARY_FAULTS: dict[str, Fault] = {"primary-killed": kill_primary, "primary-paused": pause_primary}
LOG_NODE_FAULTS: dict[str, Fault] = {
    "log-node-paused": lambda fstore, duration_s: pause_node(fstore.log_nodes[0], duration_s),
    "log-node-slow": lambda fstore, duration_s: throttle_node(fstore.log_nodes[0], duration_s),
    "log-node-killed": kill_log_node,
    "log-node-restarted": restart_log_node,
    "log-node-replaced": replace_log_node,
}
ALL_FAULTS = FOLLOWER_FAULTS | PRIMARY_FAULTS | LOG_NODE_FAULTS
ALL_FAULTS |= {"store-outage": interrupt_store, "recovery": FOLLOWER_FAULTS["none"]}
