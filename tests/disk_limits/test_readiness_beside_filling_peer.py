"""A follower whose own disk has the database is ready once it has prewarmed."""

import time
from pathlib import Path

from harness.capped_disk import mount_capped_disk
from harness.default_cluster import open_memory_cluster
from harness.load import MIB, Writer, create_tables
from harness.waiting import wait_until

READY_TIMEOUT_S = 35
# Released packs stay on a disk for four thirds of this time. With the default, prewarming has to take over 40 s.
SNAPSHOT_TIMEOUT = "2s"


def test_restarted_follower_is_ready_while_peer_fills(binary: Path) -> None:
    """A follower restarts with its full disk, and a table is dropped, while a peer fills its disk."""
    with (
        mount_capped_disk(1024 * MIB) as disk,
        mount_capped_disk(1024 * MIB) as peer_disk,
        open_memory_cluster(binary) as cluster,
    ):
        cluster.default_node_options |= {"snapshot_timeout": SNAPSHOT_TIMEOUT}
        cluster.start_store("s3")
        primary = cluster.start_primary(memory_cache="1GiB")
        create_tables(primary, ["shop1:images", "shop2:images"])
        for table, row_count in [("shop1:images", 12_000), ("shop2:images", 2_000)]:
            writer = Writer(primary.port, [table], 20_000, 100 * MIB, 200)
            wait_until(lambda: writer.sent_count >= row_count, f"{table} is written")  # noqa: B023
            writer.stop()
            primary.wait_for_checkpoint(primary.get_info()["applied_position"])
            primary.wait_for_info(merge_pending_bytes=0)
        follower = cluster.start_follower(
            memory_cache="512MiB", cache_dir=disk.directory / "cache", disk_cache="900MiB"
        )
        follower.wait_for_info(warm=1, disk_cache_coverage_percent=100)
        disk.set_limits(30 * MIB)
        peer_disk.set_limits(4 * MIB)  # It stands for the hours that a large database takes.
        cluster.start_follower(memory_cache="128MiB", cache_dir=peer_disk.directory / "cache", disk_cache="900MiB")
        time.sleep(3)

        follower.restart()
        follower.wait_until_serving()
        time.sleep(1)
        primary.connect().write("TABLE.DROP", "shop2:images")
        deadline = time.monotonic() + READY_TIMEOUT_S
        while not (info := follower.get_info())["ready"] and time.monotonic() < deadline:
            time.sleep(0.5)
        print(f"ready {info['ready']} after {info['uptime_ms']} ms, with {info['cache_bytes'] // MIB} MiB in memory")
        assert info["ready"], (
            f"expected the follower to be ready within {READY_TIMEOUT_S} s of its restart, but it had warm_percent "
            f"{info['warm_percent']}, with disk_cache_coverage_percent {info['disk_cache_coverage_percent']}"
        )
