"""A real block device with the limits of a cloud volume."""

import os
import subprocess
import sys
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path

from harness.default_cluster import open_memory_directory
from harness.process import Process
from harness.waiting import wait_until

UNLIMITED = 1e12


@dataclass
class CappedDisk:
    directory: Path
    server: Process
    limits_path: Path

    def set_limits(
        self, bytes_per_s: float = UNLIMITED, operations_per_s: float = UNLIMITED, burst_s: float = 0.01
    ) -> None:
        staged_path = self.limits_path.with_suffix(".staged")
        staged_path.write_text(f"{bytes_per_s} {operations_per_s} {burst_s}")
        staged_path.replace(self.limits_path)

    def stall(self, duration_s: float) -> None:
        self.server.pause()
        try:
            time.sleep(duration_s)
        finally:
            self.server.resume()


@contextmanager
def mount_capped_disk(image_bytes: int) -> Iterator[CappedDisk]:
    """Yields ext4 on a loop device, whose image is served by capped_image.py. Enter it before the cluster."""
    with ExitStack() as resources:
        parent = resources.enter_context(open_memory_directory())
        image_path, fuse_directory, directory = (parent / name for name in ["disk.img", "fuse", "disk"])
        fuse_directory.mkdir()
        directory.mkdir()
        image_path.touch()
        os.truncate(image_path, image_bytes)
        format_arguments = ["-q", "-b", "4096", "-m", "0", "-T", "largefile4", "-E", "lazy_itable_init=0"]
        subprocess.run(["mkfs.ext4", *format_arguments, image_path], check=True)
        limits_path = parent / "limits"
        limits_path.write_text(f"{UNLIMITED} {UNLIMITED} 0.01")
        command = [sys.executable, Path(__file__).with_name("capped_image.py"), image_path, fuse_directory, limits_path]
        server = Process(command, parent / "fuse.log")
        # It would not exit by itself while a mount namespace that was created meanwhile has a copy of the mount.
        resources.callback(server.wait_for_exit)
        resources.callback(server.popen.kill)
        wait_until((fuse_directory / "image").exists, "the FUSE file system is mounted")
        resources.callback(subprocess.check_call, ["umount", "--lazy", fuse_directory])
        subprocess.run(["mount", "-o", "loop", fuse_directory / "image", directory], check=True)
        resources.callback(subprocess.check_call, ["umount", directory])
        disk = CappedDisk(directory, server, limits_path)
        resources.callback(disk.set_limits)
        yield disk
