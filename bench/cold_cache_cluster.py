"""The restartable processes that the scenarios of cold_cache.py run on."""

import argparse
import json
import os
import re
import shutil
import socket
import subprocess
import tempfile
import time
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any

from bench.peers.machine import format_cpus

HOST = "127.0.0.1"
STARTUP_TIMEOUT_S = 120
THREAD_COUNT = 2
PROGRESS_LINE = re.compile(r" *(-?\d+) s +reads")

Report = dict[str, Any]


class Server:
    """One restartable fstore process."""

    def __init__(self, arguments: Sequence[object], port: int, log_path: Path) -> None:
        self.port = port
        self.address = f"{HOST}:{port}"
        self._arguments = [*map(str, arguments), "--listen", self.address]
        self._log_path = log_path
        self.start()

    def start(self) -> None:
        with self._log_path.open("ab") as log:
            self._process = subprocess.Popen(self._arguments, stdout=log, stderr=log)

    def kill(self) -> None:
        self._process.kill()
        self._process.wait()

    def get_info(self) -> dict[str, str]:
        with socket.create_connection((HOST, self.port)) as connection, connection.makefile("rb") as reply:
            connection.sendall(b"*1\r\n$4\r\nINFO\r\n")
            text = reply.read(int(reply.readline()[1:] or 0)).decode()
        return dict(re.findall(r"^(\w+):(.*)\r$", text, re.MULTILINE))

    def wait_until(self, is_ready: Callable[[], object]) -> None:
        deadline = time.monotonic() + STARTUP_TIMEOUT_S
        while self._process.poll() is None and time.monotonic() < deadline:
            try:
                if is_ready():
                    return
            except ConnectionError:
                pass
            time.sleep(0.01)
        raise SystemExit(f"{self.address} did not become ready; see {self._log_path}")

    def wait_for_info(self, name: str, value: str) -> None:
        self.wait_until(lambda: self.get_info().get(name) == value)

    def wait_until_listening(self) -> None:
        def is_listening() -> bool:
            with socket.create_connection((HOST, self.port)):
                return True

        self.wait_until(is_listening)

    def get_cpu_seconds(self) -> Counter[str]:
        """The keys are thread names without their numbers."""
        seconds: Counter[str] = Counter()
        for task in Path(f"/proc/{self._process.pid}/task").iterdir():
            name = re.sub(r"-\d+$", "", (task / "comm").read_text().strip())
            seconds[name] += int((task / "schedstat").read_text().split()[0]) / 1e9  # type: ignore[assignment]
        return seconds

    def pin_threads(self, cpu: int) -> None:
        for task in Path(f"/proc/{self._process.pid}/task").iterdir():
            os.sched_setaffinity(int(task.name), {cpu})

    def get_peak_resident_mib(self) -> int:
        status = Path(f"/proc/{self._process.pid}/status").read_text()
        return int(re.findall(r"VmHWM:\s*(\d+)", status)[0]) // 1024


class Cluster:
    def __init__(self, options: argparse.Namespace, store_directory: Path, cache_directory: Path) -> None:
        self.options = options
        self.followers: list[Server] = []
        self._store_directory = store_directory
        self._cache_directory = cache_directory
        self._servers: list[Server] = []

    def load_dataset(self) -> None:
        """Imports the rows without store latency and without followers, unless an earlier run left them."""
        marker = self._store_directory / f"loaded-{self.options.data_mib}MiB-{self.options.value_format}"
        if marker.exists():
            return
        self.start_store_and_primary("none")
        arguments = ["--load-only", "--load-threads", len(os.sched_getaffinity(0)), *self._get_dataset_arguments()]
        with (self.options.output_directory / "import.log").open("w") as log:
            subprocess.run([self.options.generator, "bench", *map(str, arguments)], stdout=log, stderr=log, check=True)
        self.stop()
        marker.touch()

    def start_store_and_primary(self, profile: str, *store_arguments: object) -> None:
        arguments = ["page-store", "--data-dir", self._store_directory, "--latency-profile", profile, *store_arguments]
        self.store = self._start_server("page-store", 0, arguments)
        self.store.wait_until_listening()
        self.store_address = self.store.address
        self.primary = self._start_node("primary", 1, ["primary", "--memory-cache", f"{self.options.primary_mib}MiB"])
        self.primary.wait_for_info("state", "serving")

    def start_followers(self, memory_mib: int, disk_mib: int) -> None:
        """Replaces the followers. Their disk caches start empty, and `disk_mib` 0 means none."""
        for follower in self.followers:
            follower.kill()
        self.followers = []
        for index in range(self.options.followers):
            self.clear_disk_cache(index)
            arguments: list[object] = ["follower", "--memory-cache", f"{memory_mib}MiB"]
            if disk_mib:
                arguments += ["--cache-dir", self.get_cache_directory(index), "--disk-cache", f"{disk_mib}MiB"]
            if cpus := self.options.reader_cpus[index * THREAD_COUNT : (index + 1) * THREAD_COUNT]:
                arguments += ["--reader-cpus", format_cpus(cpus)]
            self.followers.append(self._start_node(f"follower-{index}", 2 + index, arguments))
        for follower in self.followers:
            follower.wait_for_info("warm", "1")

    def get_cache_directory(self, follower_index: int) -> Path:
        return self._cache_directory / f"cache-{follower_index}"

    def clear_disk_cache(self, follower_index: int) -> None:
        shutil.rmtree(self.get_cache_directory(follower_index), ignore_errors=True)

    def move_disk_cache_away(self, follower_index: int) -> None:
        """The next start finds an empty disk. Deleting gigabytes instead would delay that start by seconds."""
        self.get_cache_directory(follower_index).rename(tempfile.mkdtemp(dir=self._cache_directory))

    def stop(self) -> None:
        for server in self._servers:
            server.kill()
        self.followers = []

    def run_bench(
        self,
        name: str,
        arguments: Sequence[object],
        handle_second: Callable[[int], object] = lambda _: None,
        uses_dataset: bool = True,
    ) -> Report:
        """Calls `handle_second` after each second of the workload. Exits if an answer is wrong."""
        options = self.options
        command = [options.generator, "bench", "--json", "--skip-verification", "--primary", self.primary.address]
        if self.followers:
            command += ["--followers", ",".join(follower.address for follower in self.followers)]
        if uses_dataset:
            command += ["--skip-load", *self._get_dataset_arguments(), *options.bench_arguments]
        if options.generator_cpus and "--read-rate" not in arguments:
            command += ["--reader-cpus", format_cpus(options.generator_cpus), "--spin", "1ms"]
        command += arguments
        command += [] if "--read-rate" in arguments else ["--read-rate", options.read_rate]
        report_path = options.output_directory / f"{name}.json"
        with report_path.open("w") as output, report_path.with_suffix(".log").open("w") as log:
            process = subprocess.Popen(list(map(str, command)), stdout=output, stderr=subprocess.PIPE, text=True)
            try:
                for line in process.stderr or []:
                    print(line, end="", file=log, flush=True)
                    if match := PROGRESS_LINE.match(line):
                        handle_second(int(match[1]))
                if process.wait() != 0:
                    raise SystemExit(f"fstore bench failed; see {log.name}")
            finally:
                process.kill()
        report: Report = json.loads(report_path.read_text())
        return report

    def _get_dataset_arguments(self) -> list[str]:
        content = ["--data-size", f"{self.options.data_mib}MiB", "--value-format", self.options.value_format]
        return ["--store", f"http://{self.store.address}/fstore", *content]

    def _start_node(self, name: str, port_offset: int, arguments: list[object]) -> Server:
        common = ["--store", f"http://{self.store_address}/fstore", "--threads", THREAD_COUNT]
        return self._start_server(
            name, port_offset, [*arguments, *common, "--retention", "10s", "--snapshot-timeout", "5s"]
        )

    def _start_server(self, name: str, port_offset: int, arguments: list[object]) -> Server:
        log_path = self.options.output_directory / f"{name}.log"
        self._servers.append(Server([self.options.fstore, *arguments], self.options.base_port + port_offset, log_path))
        return self._servers[-1]


@contextmanager
def start_cluster(options: argparse.Namespace) -> Iterator[Cluster]:
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="fstore-cold-cache.")))
        cluster = Cluster(options, options.store_directory or directory / "store", directory)
        stack.callback(cluster.stop)
        yield cluster
