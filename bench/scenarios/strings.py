"""Redis's GET and SET on fstore and on its peers, and what they cost beside fstore's own commands."""

import argparse

from bench.machine import Server
from bench.peers import Valkey
from bench.scenario import Phases, Scenario
from bench.scenarios.shop import GETS, NO_WRITES, SATURATED
from bench.settings import LOG_NODE_COUNT, Metrics, Options, add_option
from bench.systems import Fstore, System
from bench.usage import sample_usage
from bench.workload import describe_checks, describe_requests, divide, run_generator
from harness.cluster import Node

READS: Options = GETS | NO_WRITES
WRITES: Options = {"read-rate": 0}
PIPELINED_READS: Options = READS | SATURATED | {"pipeline": 16}
STRING_PHASES: dict[str, Options] = {
    "get-and-set": GETS,
    "get": READS,
    "pipelined-get": PIPELINED_READS,
    "set": WRITES,
}
# Only fstore has these. GET is linearizable, so the first is the same work.
ROW_PHASES: dict[str, Options] = {
    "row-get-latest": READS | {"latest-percent": 100},
    "pipelined-row-get-latest": PIPELINED_READS | {"latest-percent": 100},
    "row-get": READS,
    "row-put": WRITES,
}


def get_string_options(system: System) -> Options:
    if isinstance(system, Valkey):  # Its replicas would return stale values.
        return {"peer": "strings-waitaof", "followers": system.primary.address}
    return {"peer": "strings", "store": False}


def list_servers(system: System) -> list[Server | Node]:
    return [*system.followers, *([system.primary] if isinstance(system, Fstore | Valkey) else [])]


def measure_phase(system: System, options: Options) -> Metrics:
    """The CPU time is that of the primary and its replicas, without log nodes, store and router."""
    cpu_seconds: dict[int, float] = {}

    def sample_servers(second: int) -> None:
        if second < system.settings.seconds:
            cpu_seconds[max(second, 0)] = sum(sample_usage(each.popen.pid).cpu_seconds for each in list_servers(system))

    sample_servers(0)
    report = run_generator(system, options, sample_servers)
    metrics = describe_requests(report) | describe_checks(report)
    cores = (cpu_seconds[max(cpu_seconds)] - cpu_seconds[0]) / max(cpu_seconds)
    operations_per_s = metrics["reads_per_s"] + metrics["writes_per_s"]
    return metrics | {"cores": cores, "cpu_us_per_operation": divide(1e6 * cores, operations_per_s)}


def measure_strings(system: System) -> Phases:
    string_options = get_string_options(system)
    system.run_loader(system.get_target_options() | string_options | {"peer": "strings"})
    for name in system.settings.phases:
        if name in STRING_PHASES:
            yield name, measure_phase(system, STRING_PHASES[name] | string_options)
        elif isinstance(system, Fstore):
            yield name, measure_phase(system, ROW_PHASES[name])


def add_phases_option(parser: argparse.ArgumentParser) -> None:
    choices = [*STRING_PHASES, *ROW_PHASES]
    add_option(parser, "--phases", ["get-and-set", "pipelined-get"], "what to measure", nargs="+", choices=choices)


STRINGS = Scenario(
    "linearizable GET and durable SET, beside Valkey with WAITAOF and Kvrocks with a synced log",
    measure_strings,
    [
        *("reads_per_s", "p50_ms", "p99_ms", "failed_reads"),
        *("writes_per_s", "write_p50_ms", "write_p99_ms", "failed_writes", "cpu_us_per_operation"),
    ],
    {
        "systems": ["fstore", "valkey", "kvrocks"],
        "log_nodes": LOG_NODE_COUNT,
        "durable_peers": True,
        "kvrocks_option": [("rocksdb.write_options.sync", "yes")],
        "cached": True,
        "data_mib": 128,
        "memory_mib": 2048,
        "merchants": 200,
        "value_format": "random",
        # A connection to Valkey or Kvrocks has one commit in progress at a time.
        "bench_option": [("write-connections", 128), ("schema-change-rate", 0)],
    },
    add_phases_option,
)
