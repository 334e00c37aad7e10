#!/usr/bin/python3
"""Measures what authentication and TLS cost a follower's readers.

Run it as `PYTHONPATH=tests bench/measure_security.py`. It starts one cluster per mode and measures them in turn.
docs/security.md has the results.
"""

import argparse
import json
import os
import re
import subprocess
import tempfile
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, closing, contextmanager
from pathlib import Path
from threading import Event, Thread
from typing import Any

from harness.client import Client
from harness.cluster import Cluster, Node, format_options
from harness.security import SecureCluster, TlsClient, format_user_line, get_password
from harness.waiting import wait_until

MODES = ["plain", "users", "users+tls"]
MERCHANT_COUNT = 2000
SERVER_CPU_COUNT = 4
GUESSING_CLIENT_COUNT = 16


def format_cpus(cpus: Sequence[int]) -> str:
    return ",".join(map(str, cpus))


def list_threads(process_id: int, *name_prefixes: str) -> list[Path]:
    tasks = Path(f"/proc/{process_id}/task").iterdir()
    return [task for task in tasks if (task / "comm").read_text().startswith(name_prefixes)]


class Deployment:
    """A primary, a follower with 2 threads for latency and one with 4 for throughput."""

    def __init__(self, mode: str, cluster: Cluster, options: argparse.Namespace, cpus: Sequence[int]) -> None:
        self.mode = mode
        self.options = options
        self.server_cpus = cpus[:SERVER_CPU_COUNT]
        self.generator_cpus = cpus[SERVER_CPU_COUNT:]
        self.secure = SecureCluster(cluster)
        for index in range(MERCHANT_COUNT):
            self.secure.user_lines[f"m{index}"] = format_user_line(f"m{index}", f"write=m{index}:*")
        rights = "monitor write=bench:* " + " ".join(f"read={letter}:*" for letter in "acdefgh")
        self.secure.user_lines["bench"] = format_user_line("bench", rights, log2_cost=15)
        self.secure.write_users_file()

        cluster.start_store("s3")
        common: dict[str, Any] = self.select_options(self.secure.get_node_options())
        common |= {"memory_cache": "2GiB", "checkpoint_interval": "1s"}
        self.primary = cluster.spawn_node("primary", **common)
        self.latency_node, self.throughput_node = (
            cluster.spawn_node("follower", threads=count, reader_cpus=format_cpus(cpus[:count]), **common)
            for count in (2, SERVER_CPU_COUNT)
        )

    def select_options(self, options: dict[str, object]) -> dict[str, object]:
        if self.mode == "plain":
            return {}
        return {name: value for name, value in options.items() if self.mode == "users+tls" or "tls" not in name}

    def connect(self, node: Node) -> Client:
        return TlsClient(node.port, self.secure.tls_context) if self.mode == "users+tls" else Client(node.port)

    def get_info(self, node: Node) -> dict[str, Any]:
        with wait_until(lambda: self.connect(node), f"{node} listens") as client:
            client.call("AUTH", "bench", get_password("bench"))
            return client.get_info()

    def get_reader_totals(self, node: Node) -> tuple[int, int]:
        """Returns the number of reads, and the CPU time of the reader threads in ns."""
        info = self.get_info(node)
        readers = list_threads(info["process_id"], "reader-")
        return info["reads_total"], sum(int((task / "schedstat").read_text().split()[0]) for task in readers)

    def run_bench(self, node: Node, **options: object) -> str:
        common = self.select_options(self.secure.get_client_options("bench")) | {
            "primary": self.primary.address,
            "followers": node.address,
            "data_size": self.options.data_size,
            "duration": f"{self.options.duration}s",
            "warmup": "1s",
            "skip_load": True,
            "skip_verification": True,
            "json": True,
        }
        first_read_count, first_cpu_ns = self.get_reader_totals(node)
        command = [str(self.options.fstore), "bench", *format_options(common | options)]
        result = subprocess.run(command, capture_output=True, text=True)
        if result.returncode != 0:
            raise SystemExit(f"{self.mode} failed:\n{result.stderr[-2000:]}")
        read_count, cpu_ns = self.get_reader_totals(node)
        reads = json.loads(result.stdout)["reads"]
        cpu_us = (cpu_ns - first_cpu_ns) / (read_count - first_read_count) / 1000
        return (
            f"{reads['p50_ms']:.3f}/{reads['p99_ms']:.3f}/{reads['p999_ms']:.2f} ms"
            f" {reads['answered_per_second']:.0f}/s {cpu_us:.2f} us/read {reads['failed']} failed"
        )

    def measure_latency(self, **options: object) -> str:
        cpus = format_cpus(self.generator_cpus[:2])
        return self.run_bench(self.latency_node, reader_cpus=cpus, spin="1ms", **options)

    def measure_throughput(self) -> str:
        cpus = format_cpus(self.generator_cpus)
        return self.run_bench(self.throughput_node, reader_cpus=cpus, pipeline=1, write_rate=0, schema_change_rate=0)

    def measure_login_flood(self, shares_cpus: bool) -> str:
        """With `shares_cpus`, handshakes and password hashes have only the two CPUs of the reader threads."""
        cpus = self.server_cpus[:2] if shares_cpus else os.sched_getaffinity(0)
        for thread in list_threads(self.get_info(self.latency_node)["process_id"], "tls-handshake", "password-hash"):
            os.sched_setaffinity(int(thread.name), cpus)
        with self.run_login_flood():
            return self.measure_latency(warmup="3s")

    @contextmanager
    def run_login_flood(self) -> Iterator[None]:
        """Clients open one TLS connection per request as fast as they can, while others try wrong passwords."""
        is_finished = Event()

        def guess_passwords() -> None:
            while not is_finished.is_set():
                with self.connect(self.latency_node) as client:
                    client.expect_error("WRONGPASS", "AUTH", "bench", os.urandom(8).hex())

        threads = [Thread(target=guess_passwords) for _ in range(GUESSING_CLIENT_COUNT)]
        command = ["redis-benchmark", "-p", str(self.latency_node.port), "-k", "0", "-c", "32", "-n", "100000000"]
        command += ["--threads", "4", "--tls", "--cacert", str(self.secure.authority.path)]
        command += ["--user", "m1", "-a", get_password("m1"), "PING"]
        with tempfile.TemporaryFile("w+") as output, subprocess.Popen(command, stdout=output, stderr=output) as process:
            for thread in threads:
                thread.start()
            try:
                yield
            finally:
                process.kill()
                is_finished.set()
            for thread in threads:
                thread.join()
            output.seek(0)
            print(re.findall(r"overall: (\d+)", output.read())[-2], "logins/s ", end="")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--fstore", type=Path, default=Path("build/release/bin/fstore"))
    parser.add_argument("--data-size", default="256MiB")
    parser.add_argument("--duration", type=int, default=8, help="seconds of each measurement")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--generator-threads", type=int, default=10)
    options = parser.parse_args()
    cpus = sorted(os.sched_getaffinity(0))
    pinned_count = SERVER_CPU_COUNT + options.generator_threads
    if len(cpus) < pinned_count + 2:
        raise SystemExit(f"{len(cpus)} CPUs are too few; lower --generator-threads")
    os.sched_setaffinity(0, cpus[pinned_count:])

    with ExitStack() as resources:
        deployments = []
        for mode in MODES:
            directory = Path(resources.enter_context(tempfile.TemporaryDirectory()))
            cluster = resources.enter_context(closing(Cluster(options.fstore, directory)))
            deployment = Deployment(mode, cluster, options, cpus[:pinned_count])
            deployment.measure_latency(skip_load=False, duration="3s")
            deployment.run_bench(deployment.throughput_node, pipeline=16, duration="1s")  # Fills its cache.
            deployments.append(deployment)
        for _ in range(options.rounds):
            for deployment in deployments:
                print("shop", deployment.mode, deployment.measure_latency(), flush=True)
            for deployment in deployments:
                print("gets", deployment.mode, deployment.measure_throughput(), flush=True)
            print("login flood on the readers' CPUs", deployments[-1].measure_login_flood(shares_cpus=True), flush=True)
            print("login flood on other CPUs", deployments[-1].measure_login_flood(shares_cpus=False), flush=True)


if __name__ == "__main__":
    main()
