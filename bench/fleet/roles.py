"""The generators, and the tasks of each machine. Each task runs on its own thread."""

import argparse
import os
import socket
import tempfile
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict
from functools import partial
from pathlib import Path

from bench.cluster import fetch_store_counters
from bench.machine import MeasurementError, compute_busy_percent, print_progress, sample_cpus
from bench.settings import Metrics, Options

from .answers import check_answers, get_history_path, send_write_history
from .machine import (
    FIRST_FOLLOWER_MACHINE,
    GENERATOR_START_S,
    SAMPLE_TIMEOUT_S,
    STORE_MACHINE,
    Machine,
    fetch_local_counters,
    get_dataset_options,
)
from .proxy import fetch_router_counters, run_proxy
from .schedule import STANDBY, NodeName, Schedule
from .servers import record_pack_bytes, run_node, run_store, set_log_members, wait_for_end

CHECKED_READ_RATE = 200
PROBE_RATE = 1000


def get_generator_options(machine: Machine) -> Options:
    # The readers recognize this run's values by the writer's id.
    options: Options = {"store": machine.store_url, "writer-id": machine.arguments.start_time}
    return options | get_dataset_options(machine.arguments)


def run_writer(machine: Machine) -> None:
    """It also reads from the initial followers at a low rate, and checks each of those answers against its writes."""
    arguments = machine.arguments
    machine.sleep_until(-2 * arguments.warmup_seconds)
    options = get_generator_options(machine) | {
        "primary": machine.primary_address,
        "skip-load": True,
        "skip-verification": True,
        "write-rate": arguments.write_rate,
        "read-rate": CHECKED_READ_RATE,
        "sessions": 4,
    }
    # It sends writes only to the nodes that it knows, so the standby is among them.
    nodes = [NodeName("follower", index) for index in range(machine.schedule.initial_follower_count)]
    if nodes := [*nodes, STANDBY] if arguments.standby else nodes:
        options["followers"] = ",".join(map(machine.get_node_address, nodes))
    if arguments.check_answers:
        options["history"] = get_history_path(machine, "writes")
    # It outlasts the readers, so that its history has every write that they can have seen.
    machine.run_generator("writes", options | dict(arguments.writer_option), "writes", machine.schedule.end + 0.5)
    if arguments.check_answers:
        send_write_history(machine)


def get_setup_end(arguments: argparse.Namespace) -> int:
    """Returns the second at which the first generator starts."""
    return int(-2 * arguments.warmup_seconds - arguments.network_seconds)


def measure_bare_network(machine: Machine, follower: int) -> None:
    """Sends the readers' load to the null server on the machine of `follower`, before any other load starts."""
    arguments = machine.arguments
    options: Options = {"null-target": True, "read-rate": arguments.read_rate, "sessions": arguments.sessions}
    options["followers"] = machine.get_null_server_address(machine.get_follower_machine(follower))
    machine.sleep_until(get_setup_end(arguments))
    machine.run_generator("bare-network", options, "reads", -2 * arguments.warmup_seconds - 1, follower=follower)


def run_readers(machine: Machine, follower: int) -> None:
    """Without --client-machines they run beside their follower, so that only its own requests cross the network."""
    arguments, events = machine.arguments, machine.schedule.list_events(NodeName("follower", follower))
    options = get_generator_options(machine) | {
        "null-target": True,
        "followers": machine.get_follower_address(follower),
        "read-rate": arguments.read_rate,
        "sessions": arguments.sessions,
        # With any history, it parses the replies and so follows the newest rows.
        "history": get_history_path(machine, f"reads-{follower}") if arguments.check_answers else os.devnull,
    }
    end = events[-1].second if events[-1].action == "terminate" else machine.schedule.end
    machine.pin_thread(is_follower=False)
    if arguments.network_seconds:
        measure_bare_network(machine, follower)
    with run_proxy(machine, follower) as proxy_options:
        machine.sleep_until(max(events[0].second, -arguments.warmup_seconds) - GENERATOR_START_S)
        machine.run_generator(
            "reads", options | proxy_options | dict(arguments.reader_option), "reads", end, follower=follower
        )


def run_null_server(machine: Machine) -> None:
    port = machine.get_null_server_address(machine.index).rpartition(":")[2]
    options: Options = {"listen": f"{machine.arguments.listen_host}:{port}", "threads": 2, "busy-poll": 0}
    with machine.run_fstore(f"null-server-{machine.index}", ["bench", "null-server"], options) as server:
        wait_for_end(machine, server)


def probe_network(machine: Machine) -> None:
    """Measures the round trip to the null server of the next machine with followers."""
    next_machine = machine.index + 1 if machine.index + 1 in machine.follower_machines else FIRST_FOLLOWER_MACHINE
    options: Options = {"null-target": True, "followers": machine.get_null_server_address(next_machine)}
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


def list_read_followers(machine: Machine) -> list[int]:
    """Returns the followers whose readers run on this machine."""
    return [index for index in machine.schedule.list_followers() if machine.get_reader_machine(index) == machine.index]


def list_tasks(machine: Machine) -> list[Callable[[], None]]:
    tasks: list[Callable[[], None]] = [partial(sample_machine, machine)]

    def add_node(node: NodeName) -> None:
        fetch = partial(fetch_local_counters, machine.get_node_address(node))
        tasks.append(partial(machine.sample_each_second, node.role, fetch, **{str(node.role): node.number}))
        tasks.append(partial(run_node, machine, node))

    if machine.index == STORE_MACHINE:
        tasks.append(partial(record_pack_bytes, machine))
        if not machine.arguments.store:
            fetch = partial(fetch_store_counters, machine.store_address, SAMPLE_TIMEOUT_S)
            tasks += [partial(run_store, machine), partial(machine.sample_each_second, "store", fetch)]
    elif machine.index in machine.follower_machines:
        for follower in machine.schedule.list_followers():
            if machine.get_follower_machine(follower) == machine.index:
                add_node(NodeName("follower", follower))
        tasks += [partial(run_null_server, machine), partial(probe_network, machine)]
    elif machine.index in machine.nodes_by_machine:
        add_node(machine.nodes_by_machine[machine.index])
    if machine.index == machine.writer_machine:
        tasks.append(partial(run_writer, machine))
        if machine.arguments.log_nodes:
            tasks.append(partial(set_log_members, machine))
    for follower in list_read_followers(machine):
        tasks.append(partial(run_readers, machine, follower))
        if machine.arguments.path == "router":
            fetch = partial(fetch_router_counters, machine.get_router_metrics_address(follower))
            tasks.append(partial(machine.sample_each_second, "router", fetch, router=follower))
    return tasks


def run_machine(arguments: argparse.Namespace, schedule: Schedule) -> bool:
    """Returns whether all tasks succeeded. A failed task does not end the others, whose records are still useful."""
    for path in (arguments.directory, arguments.output_directory):
        path.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(prefix="fstore-fleet.", dir=arguments.directory) as directory:
        machine = Machine(arguments, schedule, Path(directory))
        has_only_a_node = machine.index in machine.nodes_by_machine and machine.index != machine.writer_machine
        if machine.get_time() > get_setup_end(arguments) and not has_only_a_node:
            raise MeasurementError(f"--start-time must be at least {-get_setup_end(arguments)} s in the future")
        machine.add_record(
            "plan",
            host=socket.gethostname(),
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
        if has_succeeded and arguments.check_answers and (followers := list_read_followers(machine)):
            has_succeeded = run_task(partial(check_answers, machine, followers))
        machine.add_record("end")
        return has_succeeded
