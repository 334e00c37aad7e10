"""The cluster, the data set and the generator of the scenarios in cold_cache.py."""

import argparse
import itertools
import json
import os
import re
import shutil
import subprocess
import tempfile
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any

from bench.cluster import SHORT_RETENTION, MeasuredCluster, wait_until_warm
from harness.cluster import Node
from harness.cpus import format_cpus
from harness.process import Process
from harness.store import format_store_url

THREAD_COUNT = 2
PROGRESS_LINE = re.compile(r" *(-?\d+) s +reads")

Report = dict[str, Any]


def pin_threads(process: Process, cpu: int) -> None:
    for task in Path(f"/proc/{process.popen.pid}/task").iterdir():
        os.sched_setaffinity(int(task.name), {cpu})


def get_peak_resident_mib(process: Process) -> int:
    status = Path(f"/proc/{process.popen.pid}/status").read_text()
    return int(re.findall(r"VmHWM:\s*(\d+)", status)[0]) // 1024


class Cluster:
    def __init__(self, options: argparse.Namespace, store_directory: Path, cache_directory: Path) -> None:
        self.options = options
        self.followers: list[Node] = []
        self._store_directory = store_directory
        self._cache_directory = cache_directory
        self._resources = ExitStack()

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

    def start_store_and_primary(self, profile: str, **store_options: object) -> None:
        options = self.options
        self.servers = MeasuredCluster(options.fstore, options.output_directory, itertools.count(options.base_port))
        self._resources.callback(self.servers.close)
        self.servers.default_node_options = SHORT_RETENTION | {"threads": THREAD_COUNT}
        self.store = self.servers.start_store(profile, data_dir=self._store_directory, **store_options)
        self.follower_store_port = self.store.port
        self.primary = self.servers.start_primary(memory_cache=f"{options.primary_mib}MiB")

    def start_followers(self, memory_mib: int, disk_mib: int) -> None:
        """Replaces the followers. Their disk caches start empty, and `disk_mib` 0 means none."""
        for follower in self.followers:
            follower.kill()
        self.followers = []
        for index in range(self.options.followers):
            self.clear_disk_cache(index)
            options: dict[str, Any] = {"memory_cache": f"{memory_mib}MiB"}
            options["store"] = format_store_url(self.follower_store_port)
            if disk_mib:
                options |= {"cache_dir": self.get_cache_directory(index), "disk_cache": f"{disk_mib}MiB"}
            if cpus := self.options.reader_cpus[index * THREAD_COUNT : (index + 1) * THREAD_COUNT]:
                options["reader_cpus"] = format_cpus(cpus)
            self.followers.append(self.servers.spawn_node("follower", **options))
        for follower in self.followers:
            wait_until_warm(follower)

    def get_cache_directory(self, follower_index: int) -> Path:
        return self._cache_directory / f"cache-{follower_index}"

    def clear_disk_cache(self, follower_index: int) -> None:
        shutil.rmtree(self.get_cache_directory(follower_index), ignore_errors=True)

    def move_disk_cache_away(self, follower_index: int) -> None:
        """The next start finds an empty disk. Deleting gigabytes instead would delay that start by seconds."""
        self.get_cache_directory(follower_index).rename(tempfile.mkdtemp(dir=self._cache_directory))

    def stop(self) -> None:
        self._resources.close()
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
        return ["--store", format_store_url(self.store.port), *content]


@contextmanager
def start_cluster(options: argparse.Namespace) -> Iterator[Cluster]:
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="fstore-cold-cache.")))
        cluster = Cluster(options, options.store_directory or directory / "store", directory)
        stack.callback(cluster.stop)
        yield cluster
