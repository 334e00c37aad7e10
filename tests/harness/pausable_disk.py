"""A real block device that can hang: ext4 on a loop device, whose image is served by a FUSE process."""

import os
import subprocess
import sys
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path

from harness.process import Process
from harness.waiting import wait_until

IMAGE_BYTES = 256 << 20


@dataclass
class PausableDisk:
    directory: Path
    server: Process

    @contextmanager
    def pause(self) -> Iterator[None]:
        """The device completes no request meanwhile, and a process with a request in it cannot exit."""
        self.server.pause()
        try:
            yield
        finally:
            self.server.resume()


def can_mount_pausable_disk() -> bool:
    has_devices = all(os.access(path, os.R_OK | os.W_OK) for path in ["/dev/fuse", "/dev/loop-control"])
    return has_devices and subprocess.run(["unshare", "--mount", "true"], capture_output=True).returncode == 0


@contextmanager
def mount_pausable_disk(parent_directory: Path) -> Iterator[PausableDisk]:
    image_path, fuse_directory, directory = (parent_directory / name for name in ["disk.img", "fuse", "disk"])
    with ExitStack() as resources:
        fuse_directory.mkdir()
        directory.mkdir()
        image_path.touch()
        resources.callback(image_path.unlink)
        os.truncate(image_path, IMAGE_BYTES)
        subprocess.run(["mkfs.ext4", "-q", "-b", "4096", "-E", "lazy_itable_init=0", image_path], check=True)
        command = [sys.executable, Path(__file__).with_name("fuse_image.py"), image_path, fuse_directory]
        server = Process(command, parent_directory / "fuse.log")
        resources.callback(server.wait_for_exit)
        wait_until((fuse_directory / "image").exists, "the FUSE file system is mounted")
        resources.callback(subprocess.check_call, ["umount", "--lazy", fuse_directory])
        # Unmounting also detaches the loop device.
        subprocess.run(["mount", "-o", "loop", fuse_directory / "image", directory], check=True)
        resources.callback(subprocess.check_call, ["umount", directory])
        yield PausableDisk(directory, server)
