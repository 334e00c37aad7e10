"""What applications in PHP and Node.js see, with the stock libraries and without any token."""

import argparse
import json
import os
import subprocess
import time
from collections.abc import Sequence
from contextlib import ExitStack
from dataclasses import asdict, dataclass

from bench.machine import MeasurementError, Process
from bench.peers import Etcd, Postgresql
from bench.programs import install_ioredis, install_php_extension
from bench.scenario import Phases, Scenario
from bench.scenarios.faults import reject_store_requests
from bench.settings import LOG_NODE_COUNT, PROJECT_DIRECTORY, Metrics, Settings, add_option
from bench.summary import describe_latencies
from bench.systems import Fstore, System, require_fstore
from bench.workload import NO_CHECKS
from harness.waiting import wait_until

CLIENT_DIRECTORY = PROJECT_DIRECTORY / "bench/clients"
FAILURE_LATENCY_MS = 15_000  # TIMEOUT_S of databases.php.

Database = Fstore | Postgresql | Etcd


@dataclass(frozen=True)
class Workers:
    """Processes that repeat an operation of worker.php."""

    operation: str
    count: int
    rate: float  # Of each process. With 0, an operation follows the previous one at once.
    reconnects: bool = False
    latest_percent: float = 0
    write_percent: float = 0
    read_role: str = "follower"
    uses_ioredis: bool = False  # With fstore. The other systems get the same requests from one PHP worker.


def create_shared_client(write_rate: int) -> Workers:
    rate = 500 + write_rate
    return Workers("read", 1, rate, write_percent=100 * write_rate / rate, read_role="primary", uses_ioredis=True)


FIRST_READS = Workers("first-read", 32, 4, reconnects=True)
WRITERS = Workers("write", 25, 4)
# The first workers of a phase are measured, and the others add load.
PHASES = {
    "first-read-idle": [FIRST_READS],
    "first-read": [FIRST_READS, WRITERS],
    "some-latest": [Workers("read", 32, 8, latest_percent=2), WRITERS],
    "checkout-page": [Workers("checkout-page", 32, 2, reconnects=True), WRITERS],
    "shared-2-writes": [create_shared_client(2)],
    "shared-25-writes": [create_shared_client(25)],
    "checkout": [Workers("checkout", 16, 2, reconnects=True)],
    "invoice-cas": [Workers("invoice-cas", 16, 0)],
    "invoice-increment": [Workers("invoice-increment", 16, 0)],
    "outage-first-read": [FIRST_READS, WRITERS],
    "outage-write": [WRITERS],
}


def start_worker(system: Database, workers: Workers, index: int, seconds: int) -> Process:
    task = asdict(workers) | {"index": index, "seconds": seconds}
    task |= {"system": "fstore" if isinstance(system, Fstore) else system.name}
    task |= {"primary_port": system.primary.port, "follower_port": system.followers[0].port}
    command, environment = ["php", CLIENT_DIRECTORY / "worker.php"], dict(os.environ)
    if workers.uses_ioredis and isinstance(system, Fstore):
        command, environment["NODE_PATH"] = ["node", CLIENT_DIRECTORY / "shared_client.cjs"], str(install_ioredis())
    cpus = system.settings.cpus.readers or system.settings.cpus.others
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    return system.start_process("worker", [*command, json.dumps(task)], cpus, env=environment, **pipes)


def run_workers(system: Database, groups: Sequence[Workers], seconds: int, has_outage: bool) -> list[Metrics]:
    """Returns the result of each process."""
    processes = [start_worker(system, workers, index, seconds) for workers in groups for index in range(workers.count)]
    for process in processes:
        if process.popen.stdout is None or process.popen.stdout.readline() != "ready\n":
            raise process.create_error("did not start")
    with ExitStack() as stack:
        if has_outage:
            stack.enter_context(reject_store_requests(require_fstore(system)))
        start_time = time.time()
        for process in processes:
            print(start_time, file=process.popen.stdin, flush=True)
        outputs = [process.popen.communicate()[0] for process in processes]
    for process in processes:
        if process.popen.returncode != 0:
            raise process.create_error(f"exited with {process.popen.returncode}")
    return list(map(json.loads, outputs))


def describe_results(results: Sequence[Metrics], workers: Workers, seconds: int) -> Metrics:
    """The latencies are those of the reads, if there are any. A failed operation counts as its timeout."""

    def join_lists(name: str) -> list[float]:
        return [value for result in results[: workers.count] for value in result[name]]

    invoices, failure_count = join_lists("invoices"), sum(result["failures"] for result in results[: workers.count])
    is_right = len(set(invoices)) == len(invoices) and not any(result["wrong_answers"] for result in results)
    metrics = NO_CHECKS | {"passed": is_right, "failures": failure_count or None}
    if workers.rate == 0:
        return metrics | {"commits_per_s": len(invoices) / seconds}
    return metrics | describe_latencies(
        (join_lists("reads") or join_lists("writes")) + [FAILURE_LATENCY_MS] * failure_count
    )


def wait_for_recovery(fstore: Fstore) -> None:
    def has_recovered() -> bool:
        with fstore.cluster.connect(fstore.followers[0].port) as client:
            return isinstance(client.call("TABLE.LIST", "LATEST"), list)

    wait_until(has_recovered, "a follower serves LATEST after the outage")


def measure_applications(system: System) -> Phases:
    if not isinstance(system, Fstore | Postgresql | Etcd) or system.cluster.get_client_options():
        raise MeasurementError("this scenario needs fstore, PostgreSQL or etcd, without users or TLS")
    seconds = system.settings.seconds
    run_workers(system, [Workers("load", 1, 0)], 0, False)
    for name in system.settings.phases:
        has_outage = name.startswith("outage")
        if (has_outage and not isinstance(system, Fstore)) or (
            name == "invoice-increment" and isinstance(system, Etcd)
        ):
            continue
        results = run_workers(system, PHASES[name], seconds, has_outage)
        yield name, describe_results(results, PHASES[name][0], seconds)
        if has_outage:
            wait_for_recovery(require_fstore(system))


def install_clients(settings: Settings) -> None:
    for extension in ["redis", "pgsql"] if "postgresql" in settings.systems else ["redis"]:
        install_php_extension(extension)


def add_options(parser: argparse.ArgumentParser) -> None:
    add_option(parser, "--phases", list(PHASES), "in order", nargs="+", choices=list(PHASES), metavar="PHASE")


APPLICATIONS = Scenario(
    "ordinary requests of PHP and ioredis clients, beside PostgreSQL and etcd",
    measure_applications,
    ["p50_ms", "p99_ms", "commits_per_s", "failures"],
    {
        "systems": ["fstore", "s3-express", "postgresql", "etcd"],
        "log_nodes": LOG_NODE_COUNT,
        "durable_peers": True,
        "followers": 2,
        "data_mib": 1,
        "merchants": 4,
        "memory_mib": 256,
    },
    add_options,
    install_clients,
)
