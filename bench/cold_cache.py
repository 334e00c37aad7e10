#!/usr/bin/python3
"""Measures restarts, data larger than the caches, the disk cache, and p99 against hit rate.

Each scenario starts its own page store, primary and followers, runs `fstore bench`, and prints JSON lines. Full
reports, logs and plots go to --output-directory. docs/caching.md describes the scenarios.
"""

import argparse
import json
import os
import re
import shutil
import socket
import subprocess
import tempfile
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import Any

MIB = 1 << 20
HOST = "127.0.0.1"
STARTUP_TIMEOUT_S = 120
P99_TARGET_MS = 5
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
            text = reply.read(int(reply.readline()[1:])).decode()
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

    def reset_peak_resident_size(self) -> None:
        Path(f"/proc/{self._process.pid}/clear_refs").write_text("5")

    def get_peak_resident_mib(self) -> int:
        status = Path(f"/proc/{self._process.pid}/status").read_text()
        return int(re.findall(r"VmHWM:\s*(\d+)", status)[0]) // 1024


class Cluster:
    def __init__(self, options: argparse.Namespace, directory: Path) -> None:
        self.options = options
        self.followers: list[Server] = []
        self._directory = directory
        self._servers: list[Server] = []

    def start_store_and_primary(self, profile: str) -> None:
        arguments = ["page-store", "--data-dir", self._directory / "store", "--latency-profile", profile]
        self.store = self._start_server("page-store", 0, arguments)
        self.store.wait_until_listening()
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
            self.followers.append(self._start_node(f"follower-{index}", 2 + index, arguments))
        for follower in self.followers:
            follower.wait_for_info("warm", "1")

    def get_cache_directory(self, follower_index: int) -> Path:
        return self._directory / f"cache-{follower_index}"

    def clear_disk_cache(self, follower_index: int) -> None:
        shutil.rmtree(self.get_cache_directory(follower_index), ignore_errors=True)

    def evict_disk_caches_from_kernel(self) -> None:
        """Makes the next reads of the disk caches go to the device, except for pages that are not written back yet."""
        for path in self._directory.glob("cache-*/*"):
            with path.open("rb") as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    def stop(self) -> None:
        for server in self._servers:
            server.kill()

    def run_bench(
        self, name: str, arguments: Sequence[object], handle_second: Callable[[int], object] = lambda _: None
    ) -> Report:
        """Calls `handle_second` after each second of the workload. Exits if an answer is wrong."""
        options = self.options
        command = [
            *[options.fstore, "bench", "--json", "--skip-verification", "--primary", self.primary.address],
            *["--followers", ",".join(follower.address for follower in self.followers)],
            *["--data-size", f"{options.data_mib}MiB", *arguments, *options.bench_arguments],
            *([] if "--read-rate" in arguments else ["--read-rate", options.read_rate]),
        ]
        report_path = options.output_directory / f"{name}.json"
        with report_path.open("w") as output, report_path.with_suffix(".log").open("w") as log:
            process = subprocess.Popen(list(map(str, command)), stdout=output, stderr=subprocess.PIPE, text=True)
            try:
                for line in process.stderr or []:
                    print(line, end="", file=log, flush=True)
                    if match := PROGRESS_LINE.match(line):
                        if int(match[1]) == 0:
                            self._print_and_reset_peak_resident_size(name)
                        handle_second(int(match[1]))
                if process.wait() != 0:
                    raise SystemExit(f"fstore bench failed; see {log.name}")
            finally:
                process.kill()
        report: Report = json.loads(report_path.read_text())
        return report

    def _print_and_reset_peak_resident_size(self, name: str) -> None:
        peak_mib = max(follower.get_peak_resident_mib() for follower in self.followers)
        print_result(name, peak_resident_mib_before_measurement=peak_mib)
        for server in [self.primary, *self.followers]:
            server.reset_peak_resident_size()

    def _start_node(self, name: str, port_offset: int, arguments: list[object]) -> Server:
        common = ["--store", f"http://{self.store.address}/fstore", "--threads", 2]
        return self._start_server(
            name, port_offset, [*arguments, *common, "--retention", "10s", "--snapshot-timeout", "5s"]
        )

    def _start_server(self, name: str, port_offset: int, arguments: list[object]) -> Server:
        log_path = self.options.output_directory / f"{name}.log"
        self._servers.append(Server([self.options.fstore, *arguments], self.options.base_port + port_offset, log_path))
        return self._servers[-1]


@contextmanager
def start_cluster(options: argparse.Namespace) -> Iterator[Cluster]:
    with tempfile.TemporaryDirectory(prefix="fstore-cold-cache.") as directory:
        cluster = Cluster(options, Path(directory))
        try:
            cluster.start_store_and_primary("s3")
            yield cluster
        finally:
            cluster.stop()


def print_result(name: str, **fields: object) -> None:
    rounded = {key: round(value, 4) if isinstance(value, float) else value for key, value in fields.items()}
    print(json.dumps({"run": name, **rounded}), flush=True)


def print_summary(name: str, cluster: Cluster, report: Report) -> None:
    """The counters are those of the first follower."""
    primary, follower = report["nodes"][0]["info"], report["nodes"][1]["info"]
    seconds, log_bytes = report["seconds"], follower["log_bytes_total"]
    print_result(
        name,
        p50_ms=report["reads"]["p50_ms"],
        p99_ms=report["reads"]["p99_ms"],
        failed_reads=report["reads"]["failed"],
        hit_rate=1 - follower["reads_store_miss_total"] / follower["reads_total"],
        disk_hits_per_second=follower["disk_cache_hits_total"] / seconds,
        disk_written_mib_per_second=follower["disk_cache_bytes_written_total"] / MIB / seconds,
        store_requests_per_second=follower["store_requests_total"] / seconds,
        adoptions=follower["adoptions_total"],
        write_amplification=primary["store_bytes_written_total"] / log_bytes if log_bytes else None,
        read_amplification=follower["store_bytes_read_total"] / log_bytes if log_bytes else None,
        peak_resident_mib=max(server.get_peak_resident_mib() for server in cluster.followers),
        primary_peak_resident_mib=cluster.primary.get_peak_resident_mib(),
    )


def restart_followers(cluster: Cluster, name: str, count: int, keeps_disk: bool, restarts_store: bool) -> None:
    followers = cluster.followers[:count]
    for index, follower in enumerate(followers):
        follower.kill()
        if not keeps_disk:
            cluster.clear_disk_cache(index)
    if restarts_store:
        cluster.store.kill()
        cluster.store.start()
        cluster.store.wait_until_listening()
    start_time = time.monotonic()
    for follower in followers:
        follower.start()
    elapsed_s = {}
    for field, value in [("state", "serving"), ("warm", "1")]:
        for follower in followers:
            follower.wait_for_info(field, value)
        elapsed_s[field] = time.monotonic() - start_time
    print_result(name, serving_after_s=elapsed_s["state"], warm_after_s=elapsed_s["warm"])


def plot_restarts(series: dict[str, list[Report]], path: Path) -> None:
    from matplotlib.figure import Figure

    figure = Figure(figsize=(9, 6), layout="constrained")
    read_axes, lag_axes = figure.subplots(2, sharex=True)
    for axes, field, label in [(read_axes, "read_p99_ms", "read p99 (ms)"), (lag_axes, "lag_p99_ms", "lag p99 (ms)")]:
        for name, points in series.items():
            axes.semilogy(range(1, len(points) + 1), [point[field] or None for point in points], ".-", label=name)
        axes.axhline(P99_TARGET_MS, color="gray", linestyle=":")
        axes.set_ylabel(label)
    read_axes.legend()
    lag_axes.set_xlabel("second after SIGKILL; a failed read counts as 5 s")
    figure.savefig(path)


def run_restart_scenario(cluster: Cluster) -> None:
    options = cluster.options
    cluster.start_followers(options.memory_mib, options.disk_mib)
    cases = [
        ("one follower, disk cache kept", 1, True, False),
        ("one follower, empty disk", 1, False, False),
        ("all followers, empty disks, cold store", options.followers, False, True),
    ]
    restarts = {
        options.duration_s * (index + 1): threading.Thread(target=restart_followers, args=(cluster, *case))
        for index, case in enumerate(cases)
    }
    duration = f"{options.duration_s * (len(cases) + 1)}s"
    report = cluster.run_bench(
        "restart", ["--duration", duration], lambda second: restarts[second].start() if second in restarts else None
    )
    series = {}
    for (name, count, *_), second in zip(cases, restarts, strict=True):
        points = [point if count > 1 else point["nodes"][1] for point in report["series"] if point["second"] > second]
        points = series[name] = points[: options.duration_s - 1]
        p99_ms = [round(point["read_p99_ms"], 2) for point in points]
        is_fast = [0 < value < P99_TARGET_MS for value in p99_ms]
        recovery_s = next((index for index in range(len(is_fast)) if is_fast[index : index + 3] == [True] * 3), None)
        lag_ms = [round(point["lag_p99_ms"], 1) for point in points]
        print_result(name, p99_under_5_ms_after_s=recovery_s, p99_ms=p99_ms, lag_p99_ms=lag_ms)
    plot_restarts(series, options.output_directory / "restart.svg")
    print_result("restart", peak_resident_mib=max(server.get_peak_resident_mib() for server in cluster.followers))


def run_large_scenario(cluster: Cluster) -> None:
    """Reads of cold rows dominate the store traffic, so the cost of adoption is measured in runs with few reads."""
    options = cluster.options
    cluster.start_followers(options.memory_mib, options.disk_mib)
    common = ["--duration", f"{options.duration_s}s", "--warmup", f"{options.duration_s}s"]
    runs = {
        "moving-hot-set": ["--hot-set-period", f"{options.duration_s}s"],
        "shop-writes": ["--skip-load", "--read-rate", "10"],
        "scattered-writes": ["--skip-load", "--read-rate", "10", "--write-pattern", "scattered"],
    }
    for name, arguments in runs.items():
        print_summary(name, cluster, cluster.run_bench(name, [*common, *arguments]))


def run_disk_scenario(cluster: Cluster) -> None:
    options = cluster.options
    cluster.start_followers(options.memory_mib, options.disk_mib)
    common = ["--duration", f"{options.duration_s}s", "--warmup", f"{options.duration_s}s"]
    print_summary("disk-in-kernel-cache", cluster, cluster.run_bench("disk-in-kernel-cache", common))
    report = cluster.run_bench(
        "disk-on-device", [*common, "--skip-load"], lambda _: cluster.evict_disk_caches_from_kernel()
    )
    print_summary("disk-on-device", cluster, report)


def run_hit_rate_scenario(cluster: Cluster) -> None:
    options = cluster.options
    cluster.start_followers(options.memory_mib, 0)
    cluster.run_bench("hit-rate-load", ["--duration", "1s", "--warmup", "0s"])
    common = ["--skip-load", "--write-rate", "0", "--duration", f"{options.duration_s}s"]
    for profile in ["page-server", "s3-express", "s3"]:
        cluster.stop()
        cluster.start_store_and_primary(profile)
        for percent in options.memory_percents:
            cluster.start_followers(options.data_mib * percent // 100, 0)
            name = f"{profile}-memory-{percent}-percent"
            print_summary(name, cluster, cluster.run_bench(name, [*common, "--warmup", f"{options.duration_s}s"]))


# The function, and the default data size, memory limit and disk cache size in MiB.
SCENARIOS = {
    "restart": (run_restart_scenario, 2048, 4096, 4096),
    "large": (run_large_scenario, 32768, 1024, 7168),
    "disk": (run_disk_scenario, 4096, 1024, 7168),
    "hit-rate": (run_hit_rate_scenario, 2048, 1024, 0),
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Unknown options go to fstore bench.")
    parser.add_argument("scenario", choices=SCENARIOS)
    parser.add_argument("--fstore", type=Path, default=Path(__file__).parent.parent / "build/release/bin/fstore")
    parser.add_argument("--output-directory", type=Path, default=Path("build/cold-cache"))
    parser.add_argument("--base-port", type=int, default=7400)
    parser.add_argument("--followers", type=int, default=1)
    parser.add_argument("--read-rate", type=int, default=40000, help="per follower")
    parser.add_argument("--duration-s", type=int, default=40, help="of each phase")
    parser.add_argument("--primary-mib", type=int, default=4096, help="memory limit of the primary")
    parser.add_argument("--memory-percents", type=int, nargs="+", default=[25, 50, 75, 100, 125, 150])
    size_names = ["data_mib", "memory_mib", "disk_mib"]
    for name in size_names:
        parser.add_argument("--" + name.replace("_", "-"), type=int, help="the default depends on the scenario")
    options, bench_arguments = parser.parse_known_args()
    options.bench_arguments = bench_arguments
    run_scenario, *default_sizes = SCENARIOS[options.scenario]
    for name, size in zip(size_names, default_sizes, strict=True):
        if getattr(options, name) is None:
            setattr(options, name, size)
    options.output_directory.mkdir(parents=True, exist_ok=True)
    with start_cluster(options) as cluster:
        run_scenario(cluster)


if __name__ == "__main__":
    main()
