"""The store, the primary with the writer, and followers with their readers. Each function runs on its own thread."""

import argparse
import json
import os
import shutil
import signal
import tempfile
import time
import urllib.request
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import asdict
from functools import partial
from pathlib import Path

from bench.peers.machine import MeasurementError, Process, compute_busy_percent, print_progress, sample_cpus
from bench.peers.system import HOST, Metrics, Server, run_command
from bench.peers.systems import fetch_info

from ..settings import Options, format_options
from .machine import (
    FIRST_FOLLOWER_MACHINE,
    GENERATOR_START_S,
    PRIMARY_MACHINE,
    SAMPLE_TIMEOUT_S,
    STORE_MACHINE,
    Machine,
    fetch_counters,
    get_dataset_options,
    get_loaded_directory,
    is_listening,
    run_process,
)
from .proxy import run_proxy
from .schedule import Schedule

CHECKED_READ_RATE = 200
PROBE_RATE = 1000
THROTTLE_PERIOD_S = 0.02
THROTTLE_FACTOR = 10
REFILL_PHASES = {"cold-start", "disk-loss"}


def load_store(arguments: argparse.Namespace) -> None:
    """Creates the page store's directory from which every run starts, unless it exists."""
    if (loaded_directory := get_loaded_directory(arguments)).exists():
        return
    print_progress(f"loading {arguments.data_mib} MiB into {loaded_directory}")
    loaded_directory.parent.mkdir(parents=True, exist_ok=True)
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=loaded_directory.parent)))

        def start_fstore(command: str, options: Options) -> Process:
            words = [arguments.fstore, command, *format_options(options)]
            return stack.enter_context(run_process(words, directory / f"{command}.log"))

        def start_server(command: str, options: Options, port: int) -> Server:
            if is_listening(address := f"{HOST}:{port}"):
                raise MeasurementError(f"port {port} is in use; choose another --base-port")
            return Server(start_fstore(command, options | {"listen": address}), port).wait_for_listener()

        options: Options = {"data-dir": directory / "store", "latency-profile": "none"}
        store = start_server("page-store", options, arguments.base_port)
        options = {"store": f"http://{store.address}/fstore"}
        primary = start_server("primary", options, arguments.base_port + 1)
        primary.process.wait_until(lambda: fetch_info(primary)["role"] == "primary")
        loader = start_fstore("bench", options | get_dataset_options(arguments) | {"load-only": ""})
        if loader.popen.wait() != 0:
            raise loader.create_error(f"exited with {loader.popen.returncode}")
        position = int(fetch_info(primary)["applied_position"])
        primary.process.wait_until(lambda: int(fetch_info(primary)["checkpoint_position"]) >= position)
        for server in (primary, store):
            server.process.stop(signal.SIGTERM)
        (directory / "store").rename(loaded_directory)


def wait_for_end(machine: Machine, process: Process) -> None:
    """A server outlives the generators, which wait for their last replies."""
    while machine.get_time() < machine.schedule.end + 2:
        if process.popen.poll() is not None:
            raise process.create_error(f"exited with {process.popen.returncode}")
        machine.sleep_until(machine.get_time() + 0.2)


def run_store(machine: Machine) -> None:
    arguments = machine.arguments
    loaded_directory = get_loaded_directory(arguments)
    if not loaded_directory.exists():
        raise MeasurementError(f"{loaded_directory} does not exist; run the command load on this machine first")
    with tempfile.TemporaryDirectory(dir=loaded_directory.parent) as directory:
        # The page store never changes a file, so the copy can consist of hard links.
        shutil.copytree(loaded_directory / "objects", Path(directory, "objects"), copy_function=os.link)
        options: Options = {
            "data-dir": directory,
            "listen": f"{arguments.listen_host}:{arguments.base_port}",
            "allow-anonymous": "",
            "latency-profile": arguments.latency_profile,
            "total-bandwidth": f"{arguments.store_mib_per_s}MiB",
        }
        with machine.run_fstore("store", ["page-store"], options) as store:
            for phase in (phase for phase in machine.schedule.phases if phase.name in REFILL_PHASES):
                machine.sleep_until(phase.start - 2)
                report = json.loads(run_command(arguments.fstore, "inspect", "--json", "--store", machine.store_url))
                machine.add_record("packs", second=phase.start, pack_bytes=report["pack_bytes"])
            wait_for_end(machine, store)


def fetch_store_counters(machine: Machine) -> Metrics:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"http://{machine.store_address}/_stats", timeout=SAMPLE_TIMEOUT_S) as response:
        return dict(json.load(response))


def get_disk_options(machine: Machine, cache_directory: Path) -> Options:
    return {"cache-dir": cache_directory, "disk-cache": f"{machine.arguments.disk_mib}MiB"}


def run_primary(machine: Machine) -> None:
    machine.wait_for_listener(machine.store_address)
    options: Options = {"memory-cache": f"{max(machine.arguments.memory_mib, 1024)}MiB"}
    if machine.arguments.primary_disk:
        options |= get_disk_options(machine, machine.directory / "primary")
    options |= machine.get_node_options(machine.primary_address) | dict(machine.arguments.primary_option)
    with machine.run_fstore("primary", ["primary"], options) as primary:
        wait_for_end(machine, primary)


def run_writer(machine: Machine) -> None:
    """It also reads from the initial followers at a low rate, and checks each of those answers against its writes."""
    arguments = machine.arguments
    machine.sleep_until(-2 * arguments.warmup_seconds)
    options = get_dataset_options(arguments) | {
        "store": machine.store_url,
        "primary": machine.primary_address,
        "skip-load": "",
        "skip-verification": "",
        "write-rate": arguments.write_rate,
        "read-rate": CHECKED_READ_RATE,
        "sessions": 4,
    }
    if followers := range(machine.schedule.initial_follower_count):
        options["followers"] = ",".join(map(machine.get_follower_address, followers))
    machine.run_generator("writes", options, "writes", machine.schedule.end)


def throttle_process(machine: Machine, process: Process, end: float) -> None:
    """To its peers, a process that runs for a fraction of the time looks like one with a slow disk or link."""
    while machine.get_time() < end:
        process.popen.send_signal(signal.SIGSTOP)
        time.sleep(THROTTLE_PERIOD_S * (THROTTLE_FACTOR - 1) / THROTTLE_FACTOR)
        process.popen.send_signal(signal.SIGCONT)
        machine.sleep_until(machine.get_time() + THROTTLE_PERIOD_S / THROTTLE_FACTOR)


def run_follower(machine: Machine, follower: int) -> None:
    arguments, address = machine.arguments, machine.get_follower_address(follower)
    cache_directory = machine.directory / f"follower-{follower}"
    disk_options = get_disk_options(machine, cache_directory)
    options: Options = {"memory-cache": f"{arguments.memory_mib}MiB"}
    options |= machine.get_node_options(address) | dict(arguments.follower_option)
    machine.wait_for_listener(machine.primary_address)
    events = machine.schedule.list_events(follower)
    process: Process | None = None
    with ExitStack() as stack:
        for index, event in enumerate(events):
            machine.sleep_until(event.second)
            if event.action == "delete-disk":
                shutil.rmtree(cache_directory)
            elif event.action == "detach-disk":  # For the next start only.
                disk_options = {}
            elif process is None:
                start, name = machine.get_time(), f"follower-{follower}-{index}"
                process = stack.enter_context(machine.run_fstore(name, ["follower"], disk_options | options))
                disk_options = get_disk_options(machine, cache_directory)
                process.wait_until(partial(is_listening, address), poll_interval_s=0.005)
                machine.add_record("start", follower=follower, second=event.second, start=start, end=machine.get_time())
            elif process.popen.poll() is not None:
                raise process.create_error(f"exited with {process.popen.returncode}")
            elif event.action in {"kill", "terminate"}:
                process.stop(signal.SIGKILL if event.action == "kill" else signal.SIGTERM)
                if event.action == "terminate" and process.popen.returncode != 0:
                    raise process.create_error(f"exited with {process.popen.returncode} on SIGTERM")
                process = None
            elif event.action == "throttle":
                throttle_process(machine, process, events[index + 1].second)
            else:
                process.popen.send_signal(signal.SIGSTOP if event.action == "pause" else signal.SIGCONT)
        if process:
            wait_for_end(machine, process)


def run_readers(machine: Machine, follower: int) -> None:
    """They run on their follower's machine, so that only the follower's own requests cross the network."""
    arguments, events = machine.arguments, machine.schedule.list_events(follower)
    options = get_dataset_options(arguments) | {
        "null-target": "",
        "store": machine.store_url,
        "followers": machine.get_follower_address(follower),
        "read-rate": arguments.read_rate,
        "sessions": arguments.sessions,
        "history": os.devnull,  # With a history, it parses the replies and so follows the newest rows.
    }
    end = events[-1].second if events[-1].action == "terminate" else machine.schedule.end
    with run_proxy(machine, follower) as proxy_options:
        machine.sleep_until(max(events[0].second, -arguments.warmup_seconds) - GENERATOR_START_S)
        machine.run_generator("reads", options | proxy_options, "reads", end, follower=follower)


def run_null_server(machine: Machine) -> None:
    port = machine.get_null_server_address(machine.index).rpartition(":")[2]
    options: Options = {"listen": f"{machine.arguments.listen_host}:{port}", "threads": 1, "busy-poll": 0}
    with machine.run_fstore(f"null-server-{machine.index}", ["bench", "null-server"], options) as server:
        wait_for_end(machine, server)


def probe_network(machine: Machine) -> None:
    """Measures the round trip to the null server of the next machine with followers."""
    next_machine = machine.index + 1 if machine.index + 1 < len(machine.arguments.hosts) else FIRST_FOLLOWER_MACHINE
    options: Options = {"null-target": "", "followers": machine.get_null_server_address(next_machine)}
    options |= {"read-rate": min(PROBE_RATE, machine.arguments.read_rate), "sessions": 4}
    options |= {"scan-percent": 0, "mget-percent": 0}
    machine.sleep_until(-1 - GENERATOR_START_S)
    machine.run_generator("network", options, "reads", machine.schedule.end)


def sample_machine(machine: Machine) -> None:
    samples = [sample_cpus()]

    def fetch_usage() -> Metrics:
        samples.append(sample_cpus())
        return {"busy_percent": compute_busy_percent(samples.pop(0), samples[0], sorted(os.sched_getaffinity(0)))}

    machine.sample_each_second("cpu", fetch_usage)


def list_tasks(machine: Machine) -> list[Callable[[], None]]:
    tasks: list[Callable[[], None]] = [partial(sample_machine, machine)]
    if machine.index == STORE_MACHINE:
        fetch = partial(fetch_store_counters, machine)
        return [*tasks, partial(run_store, machine), partial(machine.sample_each_second, "store", fetch)]
    if machine.index == PRIMARY_MACHINE:
        tasks.append(partial(machine.sample_each_second, "primary", partial(fetch_counters, machine.primary_address)))
        return [*tasks, partial(run_primary, machine), partial(run_writer, machine)]
    for follower in machine.schedule.list_followers():
        if machine.get_follower_machine(follower) == machine.index:
            fetch = partial(fetch_counters, machine.get_follower_address(follower))
            tasks.append(partial(machine.sample_each_second, "follower", fetch, follower=follower))
            tasks += [partial(run_follower, machine, follower), partial(run_readers, machine, follower)]
    return [*tasks, partial(run_null_server, machine), partial(probe_network, machine)]


def run_machine(arguments: argparse.Namespace, schedule: Schedule) -> bool:
    """Returns whether all tasks succeeded. A failed task does not end the others, whose records are still useful."""
    for path in (arguments.directory, arguments.output_directory):
        path.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(prefix="fstore-fleet.", dir=arguments.directory) as directory:
        machine = Machine(arguments, schedule, Path(directory))
        if machine.get_time() > -2 * arguments.warmup_seconds:
            raise MeasurementError(f"--start-time must be at least {2 * arguments.warmup_seconds} s in the future")
        machine.add_record(
            "plan",
            cpu_count=len(os.sched_getaffinity(0)),
            machine_count=len(arguments.hosts),
            start_time=arguments.start_time,
            store_mib_per_s=arguments.store_mib_per_s,
            phases=[asdict(phase) for phase in schedule.phases],
        )

        def run_task(task: Callable[[], None]) -> bool:
            try:
                task()
            except Exception as error:
                machine.add_record("error", message=f"{error!r}")
                print_progress(f"machine {machine.index}: {error}")
                return False
            return True

        tasks = list_tasks(machine)
        with ThreadPoolExecutor(len(tasks)) as pool:
            try:
                has_succeeded = all(list(pool.map(run_task, tasks)))
            finally:
                machine.is_cancelled.set()
        machine.add_record("end")
        return has_succeeded
