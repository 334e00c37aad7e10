#!/usr/bin/python3
"""Records cmake/read_path.profdata, with which release builds optimize the read path.

Run it as `PYTHONPATH=tests scripts/update_profile.py` before a release, and after changing that path. It builds an
instrumented binary in build/profile, and runs the shop workload against it, from a disk cache and from memory.
"""

import os
import subprocess
import tempfile
from contextlib import closing
from pathlib import Path

from harness.cluster import Cluster, format_options
from harness.process import build_environment
from harness.store import format_store_url

PROJECT_DIRECTORY = Path(__file__).resolve().parent.parent
BUILD_DIRECTORY = PROJECT_DIRECTORY / "build/profile"
PROFILE_PATH = PROJECT_DIRECTORY / "cmake/read_path.profdata"

DATASET: dict[str, object] = {
    "merchants": 250,
    "data_size": "1536MiB",
    "value_format": "json",
    "merchant_tenants": True,
}
SHOP_READS: dict[str, object] = {"pipeline": 1, "sessions": 32, "scan_percent": 10, "mget_percent": 5}
# The follower's --memory-cache, and the generator's options for each of its runs.
WORKLOADS: dict[str, list[dict[str, object]]] = {
    "192MiB": [
        SHOP_READS | {"pipeline": 4, "duration": "8s"},
        SHOP_READS | {"duration": "15s"},
        {"read_rate": 10_000, "duration": "5s"},
        {"read_rate": 10_000, "latest_percent": 10, "connection_rate": 500, "duration": "5s"},
    ],
    "4GiB": [{"pipeline": 16, "duration": "3s"}, SHOP_READS | {"duration": "2s"}],
}


def build_instrumented_binary() -> Path:
    options = ["--preset=release", f"-B{BUILD_DIRECTORY}", "-DFSTORE_PROFILE=generate", "-DFSTORE_BUILD_TESTS=OFF"]
    subprocess.run(["cmake", *options, "--log-level=WARNING"], cwd=PROJECT_DIRECTORY, check=True)
    subprocess.run(["cmake", "--build", BUILD_DIRECTORY, "--target", "fstore"], check=True)
    return BUILD_DIRECTORY / "bin/fstore"


def run_workloads(cluster: Cluster) -> None:
    """Each node writes a .profraw file to the cluster's directory when it exits."""

    def run_generator(options: dict[str, object]) -> None:
        arguments = format_options(DATASET | {"store": format_store_url(cluster.store_port)} | options)
        subprocess.run([cluster.binary, "bench", *arguments], env=build_environment(), check=True)

    cluster.default_node_options = {"threads": 2}
    cluster.node_environment = {"LLVM_PROFILE_FILE": str(cluster.directory / "%p.profraw")}
    primary = cluster.start_primary(memory_cache="1GiB")
    run_generator({"load_only": True})
    for memory_size, runs in WORKLOADS.items():
        follower = cluster.start_follower(
            memory_cache=memory_size, cache_dir=cluster.directory / "cache", disk_cache="2GiB"
        )
        follower.wait_for_info(warm=1, disk_cache_coverage_percent=100)
        nodes: dict[str, object] = {"primary": primary.address, "followers": follower.address}
        for options in runs:
            run_generator(nodes | {"skip_load": True, "skip_verification": True, "warmup": 0} | options)
        assert follower.stop() == 0, follower.read_log()
    assert primary.stop() == 0, primary.read_log()


def main() -> None:
    binary = build_instrumented_binary()
    with tempfile.TemporaryDirectory(dir=BUILD_DIRECTORY) as directory:
        os.environ["LLVM_PROFILE_FILE"] = f"{directory}/%p.unused"  # Of the generator and the page store.
        with closing(Cluster(binary, Path(directory))) as cluster:
            run_workloads(cluster)
        raw_paths = Path(directory).glob("*.profraw")
        subprocess.run(["llvm-profdata-19", "merge", "--sparse", "--output", PROFILE_PATH, *raw_paths], check=True)


if __name__ == "__main__":
    main()
