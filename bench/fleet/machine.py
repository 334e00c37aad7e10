"""What every role does on its machine: it starts processes at the times of the schedule, and records their counters."""

import argparse
import json
import os
import random
import re
import signal
import socket
import subprocess
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import closing, contextmanager, suppress
from http.client import HTTPException
from itertools import repeat
from pathlib import Path

from bench.cluster import MeasuredCluster
from bench.machine import MeasurementError, get_boot_time_s
from bench.machine import Process as Tool
from bench.settings import Metrics, Options
from harness.cluster import format_options
from harness.ports import LOOPBACK
from harness.process import Process, build_environment
from harness.store import BUCKET, PREFIX

from .schedule import PRIMARY, STANDBY, NodeName, Schedule

STORE_MACHINE, PRIMARY_MACHINE, FIRST_FOLLOWER_MACHINE = 0, 1, 2
SAMPLE_TIMEOUT_S = 0.8
# The generator's first second begins this long after it is started.
GENERATOR_START_S = 0.22
NODE_FIELDS = re.compile(
    r"^((?:process_id|process_cpu_ms_total|process_rss_bytes|ready|warm|adoption_backlog|staleness_ms"
    r"|checkpoint_id|checkpoints_written_total|cache_\w+_percent|reader_cpu_ms_total|merge_\w+_bytes"
    r"|reads_(?:store_miss_|disk_|peer_)?total"
    r"|store_bytes_\w+|log_bytes_total|peer_\w+|fill_\w+|disk_cache_bytes)):([\d.]+)\r$",
    re.MULTILINE,
)
NODE_HISTOGRAMS = re.compile(
    r"^(read_\w+|disk_read|disk_queue_wait|cpu_queue_wait)_duration:count=\d+,(.*)\r$", re.MULTILINE
)
REQUEST_FIELDS = ["count", "failed", "p50_ms", "p99_ms", "p999_ms", "outcomes"]


def split_address(address: str) -> tuple[str, int]:
    host, _, port = address.rpartition(":")
    return host, int(port)


def fetch_counters(address: str) -> Metrics:
    with (
        socket.create_connection(split_address(address), SAMPLE_TIMEOUT_S) as connection,
        connection.makefile("rb") as file,
    ):
        connection.sendall(b"INFO\r\n")
        if not (header := file.readline()).startswith(b"$"):
            raise ConnectionError(f"{address} answered INFO with {header!r}")
        text = file.read(int(header[1:])).decode()
    counters = {name: float(value) for name, value in NODE_FIELDS.findall(text)}
    for name, items in NODE_HISTOGRAMS.findall(text):
        counters |= {f"{name}_{key}_total": int(value) for key, value in re.findall(r"(\w+)=(\d+)", items)}
    return counters


def fetch_local_counters(address: str) -> Metrics:
    counters = fetch_counters(address)
    if "process_id" in counters:
        counters["descriptor_count"] = len(list(Path(f"/proc/{counters['process_id']:.0f}/fd").iterdir()))
    return counters


def is_listening(address: str) -> bool:
    with suppress(OSError), socket.create_connection(split_address(address), SAMPLE_TIMEOUT_S):
        return True
    return False


def get_dataset_options(arguments: argparse.Namespace) -> Options:
    options: Options = {"merchants": arguments.merchants, "data-size": f"{arguments.data_mib}MiB"}
    return options | dict(arguments.bench_option)


def get_loaded_directory(arguments: argparse.Namespace) -> Path:
    parent: Path = arguments.store_directory or arguments.directory
    return parent / f"fstore-fleet-{arguments.data_mib}MiB-{arguments.merchants}"


def list_other_nodes(arguments: argparse.Namespace) -> list[NodeName]:
    """Each has a machine of its own. They are the last of --hosts, in this order."""
    nodes = [STANDBY] if arguments.standby else []
    nodes += [NodeName("log", index) for index in range(arguments.log_nodes)]
    return nodes + [NodeName("cache", index) for index in range(arguments.cache_nodes)]


def count_extra_machines(arguments: argparse.Namespace) -> int:
    """Returns the number of --hosts after those of the followers."""
    return int(arguments.client_machines) + len(list_other_nodes(arguments))


class Machine:
    """Times are in seconds from --start-time. Its methods are thread-safe."""

    def __init__(self, arguments: argparse.Namespace, schedule: Schedule, directory: Path) -> None:
        self.arguments = arguments
        self.schedule = schedule
        self.index: int = arguments.machine
        self.directory = directory
        self.store_address = self.get_address(STORE_MACHINE, 0)
        self.primary_address = self.get_address(PRIMARY_MACHINE, 1)
        self.store_url: str = arguments.store or f"http://{self.store_address}/{BUCKET}/{PREFIX}"
        self.follower_machines = range(FIRST_FOLLOWER_MACHINE, len(arguments.hosts) - count_extra_machines(arguments))
        first_client_machine = self.follower_machines.stop
        self.client_machines = range(first_client_machine, first_client_machine + arguments.client_machines)
        self.nodes_by_machine = {PRIMARY_MACHINE: PRIMARY} | dict(
            enumerate(list_other_nodes(arguments), self.client_machines.stop)
        )
        # Without a page store, the first machine is free, and the writer can outlast a failure of the primary's.
        self.writer_machine = STORE_MACHINE if arguments.store else PRIMARY_MACHINE
        # It follows the ports of the followers and their proxies.
        self.history_address = self.get_address(
            self.writer_machine, len(arguments.hosts) + 2 * len(schedule.list_followers())
        )
        # An existing store needs the caller's credentials instead of the harness's.
        self._environment = build_environment() | (dict(os.environ) if arguments.store else {})
        self._cpus = sorted(os.sched_getaffinity(0))
        self.is_cancelled = threading.Event()
        self._records_path: Path = arguments.output_directory / f"machine-{self.index}.jsonl"
        if self.get_time() < 0:  # A later start continues after a failure of the machine.
            self._records_path.write_text("")
        self._lock = threading.Lock()

    def get_address(self, machine: int, port_offset: int) -> str:
        return f"{self.arguments.hosts[machine]}:{self.arguments.base_port + port_offset}"

    def get_null_server_address(self, machine: int) -> str:
        return self.get_address(machine, machine)

    def get_follower_machine(self, follower: int) -> int:
        """Added followers share the machines that the initial ones leave free, if there are any."""
        machines = self.follower_machines
        if follower >= (initial_count := self.schedule.initial_follower_count):
            machines, follower = machines[initial_count:] or machines, follower - initial_count
        return machines[follower % len(machines)]

    def get_reader_machine(self, follower: int) -> int:
        machines = self.client_machines
        return machines[follower % len(machines)] if machines else self.get_follower_machine(follower)

    def get_follower_address(self, follower: int) -> str:
        return self.get_address(self.get_follower_machine(follower), len(self.arguments.hosts) + follower)

    def get_router_metrics_address(self, follower: int) -> str:
        return f"{LOOPBACK}:{split_address(self.history_address)[1] + 1 + follower}"

    def pin_thread(self, is_follower: bool) -> None:
        """With --follower-cpus, the calling thread and its children get those CPUs, or all others."""
        if count := self.arguments.follower_cpus:
            os.sched_setaffinity(0, self._cpus[:count] if is_follower else self._cpus[count:] or self._cpus)

    def get_node_address(self, node: NodeName) -> str:
        if node.role == "follower":
            return self.get_follower_address(node.number)
        machine = next(index for index, name in self.nodes_by_machine.items() if name == node)
        return self.get_address(machine, machine)

    def get_time(self) -> float:
        return time.time() - float(self.arguments.start_time)

    def sleep_until(self, second: float) -> None:
        if self.is_cancelled.wait(max(0, second - self.get_time())):
            raise MeasurementError("cancelled")

    def wait_for_listener(self, address: str) -> None:
        while not is_listening(address):
            if self.get_time() > 0:
                raise MeasurementError(f"nothing listens on {address} at --start-time")
            self.sleep_until(self.get_time() + 0.1)

    def add_record(self, kind: str, **fields: object) -> None:
        with self._lock, self._records_path.open("a") as file:
            print(json.dumps({"kind": kind, "machine": self.index, **fields}), file=file)

    def sample_each_second(self, kind: str, fetch: Callable[[], Metrics], **fields: object) -> None:
        """A record of second N holds the counters at its end. A process that does not answer has none."""
        while (second := int(self.get_time() // 1)) < self.schedule.end:
            self.sleep_until(second + 1)
            with suppress(OSError, HTTPException):
                self.add_record(kind, second=second, **fields, **fetch())

    def get_listen_options(self, address: str) -> Options:
        return {"listen": f"{self.arguments.listen_host}:{split_address(address)[1]}", "allow-anonymous": True}

    @contextmanager
    def open_cluster(self, name: str, address: str) -> Iterator[MeasuredCluster]:
        """Yields the owner of the successive processes at `address`. They also end with the calling thread."""
        directory = self.arguments.output_directory / name
        with closing(MeasuredCluster(self.arguments.fstore, directory, repeat(split_address(address)[1]))) as cluster:
            cluster.node_environment = self._environment
            yield cluster

    def run_server(self, name: str, command: Sequence[object]) -> closing[Process]:
        """For servers other than the store and the nodes."""
        return closing(Process(command, self.arguments.output_directory / f"{name}.log", self._environment))

    def run_fstore(self, name: str, command: Sequence[str], options: Options) -> closing[Process]:
        return self.run_server(name, [self.arguments.fstore, *command, *format_options(options)])

    def run_command(self, *words: str) -> None:
        result = subprocess.run([self.arguments.fstore, *words], env=self._environment, capture_output=True, text=True)
        if result.returncode != 0:
            raise MeasurementError(f"fstore {words[0]} exited with {result.returncode}: {result.stderr[-800:]}")

    def run_tool(self, *words: str | Path) -> Metrics:
        """Returns the JSON result of an fstore subcommand, and as `passed` whether its exit code was 0."""
        command = [self.arguments.fstore, *words, "--json"]
        result = subprocess.run(command, env=self._environment, capture_output=True, text=True)
        if not result.stdout:
            raise MeasurementError(f"fstore {words[0]} exited with {result.returncode}: {result.stderr[-800:]}")
        return dict(json.loads(result.stdout), passed=result.returncode == 0)

    def run_generator(self, name: str, options: Options, requests: str, end: float, **fields: object) -> None:
        """Runs until second `end`. Then it adds a record of kind `name` for each second of `requests`."""
        defaults: Options = {"json": True, "no-progress": True, "report-interval": 1, "warmup": "0s", "duration": "1d"}
        options = defaults | {"seed": random.randrange(1 << 32)} | options
        log_path = self.directory / f"{'-'.join(map(str, [name, *fields.values()]))}.log"
        command = ["setpriv", "--pdeathsig", "KILL", self.arguments.fstore, "bench", *format_options(options)]
        boot_second = self.get_time() - get_boot_time_s()
        with log_path.with_suffix(".json").open("w+") as output:
            tool = Tool(command, sorted(os.sched_getaffinity(0)), log_path, stdout=output, env=self._environment)
            try:
                while self.get_time() < end + 0.5 and tool.popen.poll() is None:
                    self.sleep_until(self.get_time() + 0.1)
                tool.stop(signal.SIGINT)
            finally:
                tool.stop(signal.SIGKILL)
            output.seek(0)
            if not (text := output.read()):
                raise tool.create_error(f"exited with {tool.popen.returncode}")
        for interval in (json.loads(line) for line in log_path.read_text().splitlines() if line.startswith("{")):
            start = boot_second + interval["end_boot_ms"] / 1000 - 1
            counts = {field: interval[requests][field] for field in REQUEST_FIELDS}
            self.add_record(name, second=round(start), start=round(start, 3), **fields, **counts)
        report = json.loads(text)
        summary = {field: report.get(field) for field in ("passed", "error", "verdict", "send_delay")}
        if name == "reads":
            totals = {field: report[field] for field in ("reads", "latest_reads", "first_reads", "send_delay")}
            minutes = report["read_p99_ms_by_minute"]
            self.add_record("minutes", p99_ms=minutes, read_count=report["reads"]["count"], **totals)
        self.add_record("check", generator=log_path.stem, **summary)
