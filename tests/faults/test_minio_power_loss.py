"""A power loss under MinIO, which acknowledges a PUT before it has synced the directory."""

import fcntl
import os
import struct
import subprocess
from contextlib import closing

import pytest

from harness.cluster import Cluster
from harness.pausable_disk import can_mount_pausable_disk
from harness.requirements import require_program

EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2
ROW_COUNT = 10


def discard_unsynced_changes(directory):
    descriptor = os.open(directory, os.O_RDONLY)
    fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
    os.close(descriptor)


@pytest.mark.page_store  # It starts MinIO itself, so the other stores need not repeat it.
def test_acknowledged_writes_survive(binary, tmp_path):
    require_program("minio")
    if not can_mount_pausable_disk():
        pytest.skip("needs the right to mount loop devices")
    image_path, copy_path, directory = tmp_path / "disk.img", tmp_path / "copy.img", tmp_path / "store"
    directory.mkdir()
    subprocess.run(["mkfs.ext4", "-q", "-b", "4096", "-N", "50000", image_path, "2G"], check=True)
    mount_command = ["mount", "-o", "loop", image_path, directory]
    subprocess.run(mount_command, check=True)
    try:
        (directory / "lost+found").rmdir()
        with closing(Cluster(binary, tmp_path, "minio")) as cluster:
            # The objects of a checkpoint would sync the earlier segments.
            primary = cluster.start_primary(checkpoint_interval="10s")
            client = primary.connect()
            client.write("TABLE.CREATE", "orders")
            for index in range(ROW_COUNT):
                client.write("ROW.PUT", "orders", index, "paid")
            discard_unsynced_changes(directory)
            primary.kill()
            cluster.store.kill()
            subprocess.run(["umount", directory], check=True)
            # A mount namespace that another test has created meanwhile keeps the stopped file system mounted, and
            # mounting the same file would return it.
            subprocess.run(["cp", "--sparse=always", image_path, copy_path], check=True)
            copy_path.replace(image_path)
            subprocess.run(mount_command, check=True)
            cluster.store.restart()
            cluster.store.wait_until_serving()
            primary.restart()
            primary.wait_until_primary()
            assert primary.connect().read_latest("ROW.COUNT", "orders") == ROW_COUNT
    finally:
        subprocess.run(["umount", directory], check=False)
        image_path.unlink()
