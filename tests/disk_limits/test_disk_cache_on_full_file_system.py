"""On a full file system the disk cache keeps its size, and announces that size as its capacity."""

import subprocess
import time
from contextlib import ExitStack, suppress
from pathlib import Path

from harness.default_cluster import open_memory_cluster, open_memory_directory
from harness.load import MIB, Writer, create_tables

TABLES = [f"shop{index}:orders" for index in range(200)]


def test_disk_cache_uses_its_file_on_full_file_system(binary: Path) -> None:
    """Another program fills the file system. The cache's file has 32 MiB, and the database stays under 1 MiB."""
    with ExitStack() as resources:
        directory = resources.enter_context(open_memory_directory())
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m", "tmpfs", directory], check=True)
        resources.callback(subprocess.check_call, ["umount", "--lazy", directory])
        cluster = resources.enter_context(open_memory_cluster(binary))
        cluster.start_store("page-server")
        # The short interval only makes the number of packs grow sooner.
        primary = cluster.start_primary(memory_cache="512MiB", checkpoint_interval="200ms")
        follower = cluster.start_follower(memory_cache="128MiB", cache_dir=directory / "cache", disk_cache="48MiB")
        create_tables(primary, TABLES)
        writer = Writer(primary.port, TABLES, 500, 20_000, 4)
        time.sleep(3)
        with suppress(OSError), (directory / "other").open("wb", buffering=0) as other_file:
            for _ in range(64 * MIB // 4096):
                other_file.write(b"1" * 4096)
        time.sleep(25)
        info = follower.get_info()
        writer.stop()
        file_bytes = (directory / "cache" / "fstore-cache.packs").stat().st_size
        assert info["disk_cache_coverage_percent"] >= 90, (
            f"expected a cache file of {file_bytes // MIB} MiB to hold the "
            f"{info['disk_cache_live_bytes']} live bytes, but "
            f"disk_cache_coverage_percent is {info['disk_cache_coverage_percent']}, with "
            f"{info['disk_cache_bytes']} bytes "
            f"used of an announced capacity of {info['disk_cache_capacity_bytes']}"
        )
