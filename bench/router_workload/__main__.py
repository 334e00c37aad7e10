"""Compares the router with direct connections and HAProxy on the SSD workload. See docs/benchmarking.md."""

import argparse
import itertools
import json
import os
import shutil
import signal
import sys
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable
from functools import partial
from pathlib import Path

from bench.peers.system import PROGRAM_DIRECTORY, PROJECT_DIRECTORY, Metrics
from bench.ssd_workload.arguments import MIN_DATA_TO_MEMORY_RATIO, parse_setting
from bench.ssd_workload.settings import FOLLOWER_CPU_COUNT, Settings

from .faults import FOLLOWER_FAULTS, enter_network_namespace
from .scenarios import Phases, measure_cost, measure_failover, measure_faults, measure_overload, measure_steady_state
from .system import PATHS, ROUTER_PATHS, ClientPath, Fleet, divide_fleet_cpus

# The purpose, the default options and the summary's columns of each scenario.
SCENARIOS: dict[str, tuple[str, dict[str, object], list[str]]] = {
    "faults": (
        "one follower fails in each way, for --seconds each",
        {"seconds": 4},
        ["failed_reads", "worst_second_p99_ms", "worst_second_steal_percent", "median_second_p99_ms"],
    ),
    "failover": (
        "the primary is killed or paused, and then takes its role back",
        {"seconds": 5, "paths": ["direct", "router"]},
        ["slowest_write_ms", "failed_writes", "failed_reads", "worst_second_p99_ms"],
    ),
    "overload": (
        "three times the capacity of a fleet that is small enough for the generator to offer that",
        {"seconds": 10, "followers": 2, "follower_cpus": 2, "read_rate": 5000, "paths": ["direct", "router"]},
        ["capacity_per_s", "served_percent", "added_percent", "normal_after_s", "send_delay_p99_ms"],
    ),
    "cost": (
        "reads per core and added latency, on one CPU and cached data",
        {"proxy_cpus": 1, "data_mib": 512, "memory_mib": 2048, "read_rate": 5000},
        ["reads_per_core_s", "p50_ms", "p99_ms"],
    ),
    "steady": (
        "device reads and latency without a failure",
        {"warmup_seconds": 60, "paths": ["direct", "router", "no-affinity", "no-hedging"]},
        ["device_reads_per_read", "max_load_ratio", "p99_ms", "p999_ms", "steal_percent"],
    ),
}


def add_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--paths", nargs="+", choices=PATHS, default=PATHS[:4], help="how clients reach the followers")
    parser.add_argument("--faults", nargs="+", choices=FOLLOWER_FAULTS, default=list(FOLLOWER_FAULTS), help="in order")
    for name, default, description in [
        ("rounds", 3, "measurements of each path"),
        ("seconds", 30, "length of a measurement"),
        ("warmup-seconds", 10, "load before each measurement"),
        ("followers", 4, "followers, which share half of the CPUs and one device"),
        ("follower-cpus", FOLLOWER_CPU_COUNT, "CPUs of each follower, at most"),
        ("read-rate", 12_000, "reads per second and follower; the device must carry them all"),
        ("data-mib", 12 * 1024, "total size of the initial values"),
        ("memory-mib", 0, f"each follower's memory; 0 is 1/{MIN_DATA_TO_MEMORY_RATIO} of the data"),
        ("merchants", 2000, "merchants, with 8 tables each"),
        ("proxy-cpus", 0, "CPUs of the router or HAProxy; 0 is a quarter of those that the followers leave"),
        ("base-port", 7700, "first of 3 consecutive ports, and 2 more per follower"),
        ("latency-profile", "s3", "of the page store"),
        ("fstore", PROGRAM_DIRECTORY / "fstore", "the binary"),
        ("haproxy", "haproxy", "the binary"),
        ("directory", Path(tempfile.gettempdir()), "a directory on the device under test"),
        ("store-directory", Path(tempfile.gettempdir()), "for the page store's files, such as a tmpfs"),
        (
            "output-directory",
            PROJECT_DIRECTORY / time.strftime("data/router-%Y%m%d-%H%M%S"),
            "for logs and results.json",
        ),
    ]:
        parser.add_argument(f"--{name}", default=default, type=type(default), help=description)
    parser.add_argument(
        "--separate-device",
        action="store_true",
        help="keep the failing follower's cache in --store-directory, so that its fills do not load the others' device",
    )
    parser.add_argument("--keep-data", action="store_true", help="keep the loaded data, and reuse what was kept")
    for name in ["bench", "follower", "router"]:
        parser.add_argument(
            f"--{name}-option",
            default=[],
            type=parse_setting,
            nargs="+",
            metavar="NAME=VALUE",
            help=f"of fstore {name}",
        )


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser("bench/router.py", description=__doc__)
    scenarios = parser.add_subparsers(dest="scenario", required=True)
    for name, (purpose, defaults, _) in SCENARIOS.items():
        scenario = scenarios.add_parser(name, help=purpose, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
        add_options(scenario)
        scenario.set_defaults(**defaults)
    arguments = parser.parse_args()
    if "haproxy" in arguments.paths and not shutil.which(arguments.haproxy):
        parser.error(f"{arguments.haproxy} not found; pass --haproxy, or set --paths")
    return arguments


def create_fleet(arguments: argparse.Namespace) -> Fleet:
    layout = divide_fleet_cpus(arguments.followers, arguments.follower_cpus, arguments.proxy_cpus)
    name = f"fstore-router-{arguments.data_mib}MiB-{arguments.merchants}-{arguments.base_port}"
    settings = Settings(
        generator=arguments.fstore.resolve(),
        cpus=layout,
        base_port=arguments.base_port,
        value_format="json",
        data_mib=arguments.data_mib,
        merchant_count=arguments.merchants,
        memory_mib=arguments.memory_mib or arguments.data_mib // MIN_DATA_TO_MEMORY_RATIO,
        disk_mib=2 * arguments.data_mib + 1024,
        thread_count=0,
        pins_threads=False,
        latency_profile=arguments.latency_profile,
        warmup_seconds=arguments.warmup_seconds,
        seconds=arguments.seconds,
        data_directory=arguments.directory.resolve() / name,
        store_directory=arguments.store_directory.resolve() / name,
        log_directory=arguments.output_directory,
        bench_options={"read-rate": arguments.read_rate} | dict(arguments.bench_option),
        primary_options={},
        follower_options=dict(arguments.follower_option),
        follower_environment={},
        kvrocks_options={},
        null_options={},
    )
    fleet = Fleet(settings.generator, settings, layout, arguments.haproxy, dict(arguments.router_option))
    if arguments.separate_device:
        fleet.first_cache_directory = settings.store_directory / "first-cache"
    return fleet


def format_summary(runs: list[Metrics], columns: list[str]) -> str:
    """One line for each phase and path, with the value of every round."""

    def format_value(value: float | None) -> str:
        return "-" if value is None else f"{value:.0f}" if value >= 100 else f"{value:.3g}"

    groups = defaultdict(list)
    for run in runs:
        groups[run["phase"], run["path"]].append(run)
    lines = [" | ".join(["phase path", *columns])]
    for names, group in sorted(groups.items()):
        cells = (" ".join(format_value(run.get(column)) for run in group) for column in columns)
        lines.append(" | ".join([" ".join(names), *cells]))
    return "\n".join(lines)


def main() -> int:
    arguments = parse_arguments()
    if arguments.scenario == "faults" and "cut-off" in arguments.faults:
        enter_network_namespace(sys.orig_argv)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    measurements: dict[str, Callable[[Fleet, ClientPath], Phases]] = {
        "faults": partial(measure_faults, names=arguments.faults),
        "failover": measure_failover,
        "overload": measure_overload,
        "cost": measure_cost,
        "steady": measure_steady_state,
    }
    fleet = create_fleet(arguments)
    os.sched_setaffinity(0, fleet.layout.others)
    runs: list[Metrics] = []
    try:
        with fleet.run_servers():
            for round_number, name in itertools.product(range(1, arguments.rounds + 1), arguments.paths):
                with fleet.open_path(name) as path:
                    for phase, metrics in measurements[arguments.scenario](fleet, path):
                        runs.append({"path": name, "round": round_number, "phase": phase} | metrics)
                        print(json.dumps(runs[-1]), flush=True)
                    if name in ROUTER_PATHS:
                        print(json.dumps({"router_info": fleet.get_router_info()}), flush=True)
    finally:
        if not arguments.keep_data:
            for directory in [fleet.settings.data_directory, fleet.settings.store_directory]:
                shutil.rmtree(directory, ignore_errors=True)
        results = {"arguments": vars(arguments), "cpus": vars(fleet.layout), "runs": runs}
        (arguments.output_directory / "results.json").write_text(json.dumps(results, default=str, indent=1) + "\n")
        print(format_summary(runs, SCENARIOS[arguments.scenario][2]))
    if failed_runs := [run for run in runs if not run["passed"]]:
        sys.exit(f"a check failed: {failed_runs[0]['errors']}; see the reports in {arguments.output_directory}")
    return 0


if __name__ == "__main__":
    sys.exit(main())
