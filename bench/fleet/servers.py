"""The store and the nodes. Each function runs on its own thread, and starts its servers through a MeasuredCluster."""

import argparse
import os
import shutil
import subprocess
import tempfile
import time
from contextlib import closing
from itertools import count
from pathlib import Path

from bench.cluster import MeasuredCluster, wait_for_checkpoint
from bench.machine import MeasurementError, print_progress
from bench.settings import Options
from harness.cluster import Node, format_options
from harness.process import Process, build_environment
from harness.store import format_store_url

from .machine import Machine, get_dataset_options, get_loaded_directory, is_listening
from .schedule import PRIMARY, STANDBY, NodeName

THROTTLE_PERIOD_S = 0.02
THROTTLE_FACTOR = 10
LISTENER_POLL_INTERVAL_S = 0.005
REFILL_PHASES = {"cold-start", "disk-loss"}


def load_store(arguments: argparse.Namespace) -> None:
    """Creates the page store's directory from which every run starts, unless it exists."""
    if (loaded_directory := get_loaded_directory(arguments)).exists():
        return
    print_progress(f"loading {arguments.data_mib} MiB into {loaded_directory}")
    loaded_directory.parent.mkdir(parents=True, exist_ok=True)
    with (
        tempfile.TemporaryDirectory(dir=loaded_directory.parent) as directory,
        closing(MeasuredCluster(arguments.fstore, Path(directory), count(arguments.base_port))) as cluster,
    ):
        primary = cluster.start_primary()
        options = get_dataset_options(arguments) | {"store": format_store_url(cluster.store_port), "load-only": True}
        command = [arguments.fstore, "bench", *format_options(options)]
        loader = subprocess.run(command, env=build_environment(), capture_output=True, text=True)
        if loader.returncode != 0:
            raise MeasurementError(f"loading exited with {loader.returncode}: {loader.stderr[-800:]}")
        wait_for_checkpoint(primary)
        primary.stop()
        cluster.store.stop()
        (cluster.directory / "store").rename(loaded_directory)


def wait_for_end(machine: Machine, process: Process) -> None:
    """A server outlives the generators, which wait for their last replies."""
    while machine.get_time() < machine.schedule.end + 2:
        process.assert_running()
        machine.sleep_until(machine.get_time() + 0.2)


def run_store(machine: Machine) -> None:
    arguments = machine.arguments
    loaded_directory = get_loaded_directory(arguments)
    if not loaded_directory.exists():
        raise MeasurementError(f"{loaded_directory} does not exist; run the command load on this machine first")
    with (
        tempfile.TemporaryDirectory(dir=loaded_directory.parent) as directory,
        machine.open_cluster("store", machine.store_address) as cluster,
    ):
        # The page store never changes a file, so the copy can consist of hard links.
        shutil.copytree(loaded_directory / "objects", Path(directory, "objects"), copy_function=os.link)
        options: Options = {"data_dir": directory, "total_bandwidth": f"{arguments.store_mib_per_s}MiB"}
        options |= machine.get_listen_options(machine.store_address)
        wait_for_end(machine, cluster.start_store(arguments.latency_profile, **options))


def record_pack_bytes(machine: Machine) -> None:
    for phase in (phase for phase in machine.schedule.phases if phase.name in REFILL_PHASES):
        machine.sleep_until(phase.start - 2)
        report = machine.run_tool("inspect", "--store", machine.store_url)
        machine.add_record("packs", second=phase.start, pack_bytes=report["pack_bytes"])


def throttle_process(machine: Machine, process: Process, end: float) -> None:
    """To its peers, a process that runs for a fraction of the time looks like one with a slow disk or link."""
    while machine.get_time() < end:
        process.pause()
        time.sleep(THROTTLE_PERIOD_S * (THROTTLE_FACTOR - 1) / THROTTLE_FACTOR)
        process.resume()
        machine.sleep_until(machine.get_time() + THROTTLE_PERIOD_S / THROTTLE_FACTOR)


def get_node_options(machine: Machine, name: NodeName) -> Options:
    """Returns all but those of the disk cache."""
    arguments, address = machine.arguments, machine.get_node_address(name)
    memory_mib = arguments.memory_mib if name.role == "follower" else max(arguments.memory_mib, 1024)
    options: Options = {"store": machine.store_url, "advertise": address, **machine.get_listen_options(address)}
    options |= {"cache-only": name.role == "cache", "promotable": name == STANDBY, "memory-cache": f"{memory_mib}MiB"}
    settings: Options = arguments.node_option | dict(getattr(arguments, f"{name.role}_option"))
    return options | settings


def set_log_members(machine: Machine) -> None:
    addresses = [machine.get_node_address(NodeName("log", index)) for index in range(machine.arguments.log_nodes)]
    for address in [machine.primary_address, *addresses]:
        machine.wait_for_listener(address)
    while True:  # The command times out if the primary's check of the store is slow.
        try:
            return machine.run_command("log", "--store", machine.store_url, "--nodes", ",".join(addresses))
        except MeasurementError:
            if machine.get_time() > 0:
                raise
            machine.sleep_until(machine.get_time() + 1)


def run_node(machine: Machine, name: NodeName) -> None:
    arguments, address = machine.arguments, machine.get_node_address(name)
    # An existing store keeps its packs and its log nodes after a run, so their files are needed again.
    directory = (arguments.directory if arguments.store else machine.directory) / f"fstore-fleet-{name}"
    disk_options: Options = {}
    if name.role != "primary" or arguments.primary_disk:
        disk_options = {"cache-dir": directory, "disk-cache": f"{arguments.disk_mib}MiB"}
    if name.role != "log" and name != PRIMARY:
        machine.wait_for_listener(machine.primary_address)
    elif not arguments.store:
        machine.wait_for_listener(machine.store_address)

    def spawn_node(has_disk: bool) -> Node:
        if name.role == "log":
            return cluster.spawn_log_node(data_dir=directory, busy_poll=False, **machine.get_listen_options(address))
        options = (disk_options if has_disk else {}) | get_node_options(machine, name)
        return cluster.spawn_node("primary" if name == PRIMARY else "follower", False, **options)

    if name.role == "follower":
        machine.pin_thread(is_follower=True)
    events = machine.schedule.list_events(name)
    node: Node | None = None
    with machine.open_cluster(str(name), address) as cluster:
        for index, event in enumerate(events):
            machine.sleep_until(event.second)
            if event.action == "delete-disk":
                shutil.rmtree(directory)
            elif node is None:
                start = machine.get_time()
                node = spawn_node(event.action == "start")
                while not is_listening(address):
                    node.assert_running()
                    machine.sleep_until(machine.get_time() + LISTENER_POLL_INTERVAL_S)
                if name.role == "follower":
                    times = {"second": event.second, "start": start, "end": machine.get_time()}
                    machine.add_record("start", follower=name.number, **times)
            elif event.action in {"kill", "terminate"}:
                if event.action == "kill":
                    node.kill()
                elif (exit_status := node.stop()) != 0:
                    raise MeasurementError(f"{name} exited with {exit_status} on SIGTERM")
                node = None
            elif event.action == "throttle":
                throttle_process(machine, node, events[index + 1].second)
            elif event.action == "pause":
                node.pause()
            else:
                node.resume()
        if node:
            wait_for_end(machine, node)
