#!/usr/bin/python3
"""Measures restarts of several followers, data larger than all caches, and p99 against hit rate.

Each scenario starts its own page store, primary and followers, runs `fstore bench`, and prints JSON lines. Full
reports, logs and plots go to --output-directory.
journal/performance-0.2.0.md describes the scenarios.
"""

import argparse
import asyncio
import json
import os
import sys
import threading
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))

from bench.cluster import wait_until_warm
from bench.cold_cache_cluster import Cluster, Report, get_peak_resident_mib, pin_threads, start_cluster
from bench.peers.system import HOST
from bench.ssd_workload.usage import sample_thread_seconds
from harness.process import Process

MIB = 1 << 20
P99_TARGET_MS = 5
# A server is killed when the thread that started it exits, so these threads outlive the scenario.
RESTART_THREADS = ThreadPoolExecutor()

# A second client, whose 1 MiB of rows is read often enough to stay in memory while every checkpoint rewrites some.
CACHED_CLIENT_ARGUMENTS = [
    *["--table-prefix", "cached:", "--data-size", "1MiB", "--merchants", 4, "--zipf", 0, "--sessions", 16],
    *["--read-rate", 2000, "--write-rate", 100, "--schema-change-rate", 0, "--roaming-sessions", 0],
]


async def forward_at_limited_rate(port: int, target_port: int, requests_per_s: int) -> None:
    """A path to the store that carries `requests_per_s` in order of arrival, over all connections together."""
    next_time = 0.0

    async def copy_stream(reader: asyncio.StreamReader, writer: asyncio.StreamWriter, is_limited: bool) -> None:
        nonlocal next_time
        with suppress(ConnectionError):
            while chunk := await reader.read(MIB):
                if is_limited:
                    next_time = max(next_time, time.monotonic()) + 1 / requests_per_s
                    await asyncio.sleep(next_time - time.monotonic())
                writer.write(chunk)
        writer.close()

    async def handle_connection(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        target_reader, target_writer = await asyncio.open_connection(HOST, target_port)
        await asyncio.gather(copy_stream(reader, target_writer, True), copy_stream(target_reader, writer, False))

    await (await asyncio.start_server(handle_connection, HOST, port, backlog=4096)).serve_forever()


def print_result(name: str, **fields: object) -> None:
    rounded = {key: round(value, 4) if isinstance(value, float) else value for key, value in fields.items()}
    print(json.dumps({"run": name, **rounded}), flush=True)


def measure_workload(
    cluster: Cluster, name: str, arguments: Sequence[object] = (), handle_second: Callable[[int], object] = id
) -> None:
    """Runs the workload after its warm-up, and prints the metrics of the first follower."""
    options, server = cluster.options, cluster.followers[0]
    cpu_seconds: dict[int, dict[str, float]] = {}
    checkpoint_seconds: dict[int, float] = {}
    last_second = options.duration_s - 1

    def sample_cpu_time(second: int) -> None:
        if second in (0, last_second):
            cpu_seconds[second] = sample_thread_seconds(server.popen.pid)
            checkpoint_seconds[second] = sample_thread_seconds(cluster.primary.popen.pid)["checkpoint"]
        handle_second(second)

    times = ["--duration", f"{options.duration_s}s", "--warmup", f"{options.warmup_s}s"]
    report = cluster.run_bench(name, [*times, *arguments], sample_cpu_time)
    primary, follower = report["nodes"][0]["info"], report["nodes"][1]["info"]
    seconds, log_bytes = report["seconds"], follower["log_bytes_total"]
    cores = {
        thread: (time_s - cpu_seconds[0].get(thread, 0)) / last_second
        for thread, time_s in cpu_seconds[last_second].items()
    }
    print_result(
        name,
        **get_read_metrics(report),
        hit_rate=1 - follower["reads_store_miss_total"] / follower["reads_total"],
        disk_hits_per_s=round(follower["disk_cache_hits_total"] / seconds),
        disk_written_mib_per_s=round(follower["disk_cache_bytes_written_total"] / MIB / seconds),
        store_requests_per_s=round(follower["store_requests_total"] / seconds),
        primary_puts_per_s=round(primary["store_puts_total"] / seconds),
        primary_requests_per_s=round(primary["store_requests_total"] / seconds),
        primary_checkpoint_cores=round((checkpoint_seconds[last_second] - checkpoint_seconds[0]) / last_second, 3),
        adoptions=follower["adoptions_total"],
        write_amplification=primary["store_bytes_written_total"] / log_bytes if log_bytes else None,
        read_amplification=follower["store_bytes_read_total"] / log_bytes if log_bytes else None,
        peak_resident_mib=get_peak_resident_mib(server),
        cores={thread: round(count, 2) for thread, count in cores.items() if count >= 0.01},
    )


def get_read_metrics(report: Report) -> Report:
    names = ["p50_ms", "p99_ms", "p999_ms", "max_ms", "count", "failed"]
    return {name: report["reads"][name] for name in names} | {"send_delay_p99_ms": report["send_delay"]["p99_ms"]}


def restart_followers(cluster: Cluster, name: str, count: int, keeps_disk: bool, restarts_store: bool) -> None:
    followers = cluster.followers[:count]
    start_time = time.monotonic()
    with ThreadPoolExecutor(count + 1) as pool:
        list(pool.map(Process.kill, [*followers, cluster.store] if restarts_store else followers))
    for index in range(0 if keeps_disk else count):
        cluster.move_disk_cache_away(index)
    if restarts_store:
        cluster.store.restart()
        cluster.store.wait_until_serving()
    elapsed_s = {"start": time.monotonic() - start_time}
    for follower in followers:
        follower.restart()
    for follower in followers:
        follower.wait_until_serving()
    elapsed_s["state"] = time.monotonic() - start_time
    for follower in followers:
        wait_until_warm(follower)
    elapsed_s["warm"] = time.monotonic() - start_time
    print_result(
        name, started_after_s=elapsed_s["start"], serving_after_s=elapsed_s["state"], warm_after_s=elapsed_s["warm"]
    )


def run_with_restarts(
    cluster: Cluster, name: str, duration_s: int, restarts: dict[int, tuple[str, int, bool, bool]]
) -> Report:
    """`restarts` has the last arguments of restart_followers() by second."""
    futures = []

    def start_restart(second: int) -> None:
        if second in restarts:
            futures.append(RESTART_THREADS.submit(restart_followers, cluster, *restarts[second]))

    report = cluster.run_bench(name, ["--duration", f"{duration_s}s"], start_restart)
    for future in futures:
        future.result()
    return report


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


def start_with_dataset(cluster: Cluster, **store_options: object) -> None:
    cluster.load_dataset()
    cluster.start_store_and_primary("s3", **store_options)
    start_time = time.monotonic()
    cluster.start_followers(cluster.options.memory_mib, cluster.options.disk_mib)
    print_result("start", warm_after_s=time.monotonic() - start_time)


def run_restart_scenario(cluster: Cluster) -> None:
    options = cluster.options
    start_with_dataset(cluster)
    cases = [
        ("one follower, disk cache kept", 1, True, False),
        ("one follower, empty disk", 1, False, False),
        ("all followers, empty disks, cold store", options.followers, False, True),
    ]
    restarts = {options.duration_s * (index + 1): case for index, case in enumerate(cases)}
    report = run_with_restarts(cluster, "restart", options.duration_s * (len(cases) + 1), restarts)
    series = {}
    for (name, count, *_), second in zip(cases, restarts, strict=True):
        points = [point if count > 1 else point["nodes"][1] for point in report["series"] if point["second"] > second]
        points = series[name] = points[: options.duration_s - 1]
        p99_ms = [round(point["read_p99_ms"], 2) for point in points]
        recovery_s = max((index + 1 for index, value in enumerate(p99_ms) if not 0 < value < P99_TARGET_MS), default=0)
        lag_ms = [round(point["lag_p99_ms"], 1) for point in points]
        print_result(name, p99_under_5_ms_after_s=recovery_s, p99_ms=p99_ms, lag_p99_ms=lag_ms)
    plot_restarts(series, options.output_directory / "restart.svg")
    print_result("restart", peak_resident_mib=max(get_peak_resident_mib(server) for server in cluster.followers))


def run_saturated_scenario(cluster: Cluster) -> None:
    """All followers restart with empty disks under full load, while the store has a single CPU."""
    options = cluster.options
    start_with_dataset(cluster)
    pin_threads(cluster.store, max(os.sched_getaffinity(0)))
    report = run_with_restarts(
        cluster, "saturated", options.duration_s, {2: ("restart", options.followers, False, False)}
    )
    for name in ["reads", "writes"]:
        print_result(name, **{field: report[name][field] for field in ["count", "p99_ms", "outcomes"]})


def run_large_scenario(cluster: Cluster) -> None:
    options = cluster.options
    start_with_dataset(cluster)
    cached_arguments = [*CACHED_CLIENT_ARGUMENTS, "--warmup", "3s", "--duration", f"{options.duration_s - 5}s"]
    if len(options.generator_cpus) > 1:
        cached_arguments += ["--reader-cpus", options.generator_cpus.pop(), "--spin", "1ms"]
    with ThreadPoolExecutor(1) as pool:
        cached_reports = []

        def start_cached_client(second: int) -> None:
            if second == 0:
                cached_reports.append(pool.submit(cluster.run_bench, "cached", cached_arguments, uses_dataset=False))

        period = f"{options.warmup_s + options.duration_s // 2}s"
        measure_workload(cluster, "moving-hot-set", ["--hot-set-period", period], start_cached_client)
        print_result("cached-client", **get_read_metrics(cached_reports[0].result()))


def run_miss_scenario(cluster: Cluster) -> None:
    """Every GET takes the same time, so the latency of a read gives its number of sequential store requests."""
    request_ms = 100
    start_with_dataset(cluster, get_median=f"{request_ms}ms", get_p99=f"{request_ms}ms", cold_factor=1)
    # With many sessions a read rarely waits behind another, and roaming sessions would wait for proofs of freshness.
    arguments = ["--scan-percent", 0, "--read-rate", 1000, "--sessions", 5000, "--roaming-sessions", 0]
    measure_workload(cluster, f"gets-with-{request_ms}-ms-requests", [*arguments, "--write-rate", 1000])


def run_overload_scenario(cluster: Cluster) -> None:
    """Gets need about three times as many requests as the path to the store can carry."""
    options = cluster.options
    cluster.load_dataset()
    cluster.start_store_and_primary("s3")
    for request_rate in [100, 2000]:
        port = cluster.servers.reserve_ports()
        proxy = forward_at_limited_rate(port, cluster.store.port, request_rate)
        threading.Thread(target=asyncio.run, args=[proxy], daemon=True).start()
        cluster.follower_store_port = port
        cluster.start_followers(options.memory_mib, 0)
        arguments = ["--read-rate", 3 * request_rate, "--scan-percent", 0, "--mget-percent", 0, "--write-rate", 0]
        measure_workload(cluster, f"{request_rate}-requests-per-s", [*arguments, "--schema-change-rate", 0])


def run_traffic_scenario(cluster: Cluster) -> None:
    """Reads of cold rows would dominate the store traffic, so this run has few reads."""
    start_with_dataset(cluster)
    measure_workload(cluster, "writes", ["--read-rate", 10])


def run_hit_rate_scenario(cluster: Cluster) -> None:
    options = cluster.options
    cluster.load_dataset()
    for profile in options.profiles:
        cluster.stop()
        cluster.start_store_and_primary(profile)
        for percent in options.memory_percents:
            cluster.start_followers(options.data_mib * percent // 100, 0)
            measure_workload(cluster, f"{profile}-memory-{percent}-percent", ["--write-rate", 0])


def run_load_scenario(cluster: Cluster) -> None:
    """The follower applies a bulk load through the log, as fast as the primary commits it."""
    cluster.start_store_and_primary("s3")
    cluster.start_followers(cluster.options.memory_mib, cluster.options.disk_mib)
    arguments = ["--data-size", f"{cluster.options.data_mib}MiB", "--duration", "2s", "--read-rate", 10]
    cluster.run_bench("load", arguments, uses_dataset=False)
    print_result(
        "load",
        peak_resident_mib=get_peak_resident_mib(cluster.followers[0]),
        primary_peak_resident_mib=get_peak_resident_mib(cluster.primary),
        checkpoint_restarts=int(cluster.followers[0].get_info()["checkpoint_restarts_total"]) - 1,
    )


# The function, and the default data size, memory limit and disk cache size in MiB.
SCENARIOS = {
    "restart": (run_restart_scenario, 2048, 4096, 4096),
    "saturated": (run_saturated_scenario, 2048, 4096, 4096),
    "large": (run_large_scenario, 32768, 1024, 7168),
    "miss": (run_miss_scenario, 4096, 256, 0),
    "overload": (run_overload_scenario, 3072, 128, 0),
    "traffic": (run_traffic_scenario, 4096, 512, 512),
    "hit-rate": (run_hit_rate_scenario, 2048, 1024, 0),
    "load": (run_load_scenario, 4096, 512, 1024),
}


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, allow_abbrev=False, epilog="Unknown options go to fstore bench."
    )
    parser.add_argument("scenario", choices=SCENARIOS)
    parser.add_argument("--fstore", type=Path, default=Path(__file__).parent.parent / "build/release/bin/fstore")
    parser.add_argument("--generator", type=Path, help="the binary that runs `bench`; defaults to --fstore")
    parser.add_argument("--store-directory", type=Path, help="keeps the dataset for later runs of the same size")
    parser.add_argument("--reader-cpus", type=int, nargs="+", default=[], help="two for each follower")
    parser.add_argument("--generator-cpus", type=int, nargs="+", default=[], help="one for each generator thread")
    parser.add_argument("--output-directory", type=Path, default=Path("build/cold-cache"))
    parser.add_argument("--base-port", type=int, default=7400)
    parser.add_argument("--value-format", choices=["random", "json"], default="random")
    parser.add_argument("--followers", type=int, default=1)
    parser.add_argument("--read-rate", type=int, default=40000, help="per follower")
    parser.add_argument("--duration-s", type=int, default=40, help="of each phase")
    parser.add_argument("--warmup-s", type=int, default=20, help="before each phase")
    parser.add_argument("--primary-mib", type=int, default=4096, help="memory limit of the primary")
    parser.add_argument("--memory-percents", type=int, nargs="+", default=[25, 50, 75, 100, 125, 150])
    parser.add_argument("--profiles", nargs="+", default=["page-server", "s3-express", "s3"], help="for hit-rate")
    size_names = ["data_mib", "memory_mib", "disk_mib"]
    for name in size_names:
        parser.add_argument("--" + name.replace("_", "-"), type=int, help="the default depends on the scenario")
    options, bench_arguments = parser.parse_known_args()
    options.bench_arguments = bench_arguments
    options.fstore = options.fstore.resolve()
    options.generator = (options.generator or options.fstore).resolve()
    os.sched_setaffinity(0, os.sched_getaffinity(0) - {*options.reader_cpus, *options.generator_cpus})
    run_scenario, *default_sizes = SCENARIOS[options.scenario]
    for name, size in zip(size_names, default_sizes, strict=True):
        if getattr(options, name) is None:
            setattr(options, name, size)
    options.output_directory.mkdir(parents=True, exist_ok=True)
    with start_cluster(options) as cluster:
        run_scenario(cluster)


if __name__ == "__main__":
    main()
