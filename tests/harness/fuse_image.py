"""Serves a disk image through FUSE, as the file `image`. Usage: fuse_image.py IMAGE_PATH MOUNT_DIRECTORY"""

import errno
import os
import stat
import sys

from fusepy import FUSE, FuseOSError, Operations


class ImageOperations(Operations):  # type: ignore[misc]
    def __init__(self, image_path: str) -> None:
        self._descriptor = os.open(image_path, os.O_RDWR)

    def getattr(self, path: str, _handle: int | None = None) -> dict[str, int]:
        if path == "/":
            return {"st_mode": stat.S_IFDIR | 0o700, "st_nlink": 2}
        if path != "/image":
            raise FuseOSError(errno.ENOENT)
        return {"st_mode": stat.S_IFREG | 0o600, "st_nlink": 1, "st_size": os.fstat(self._descriptor).st_size}

    def read(self, _path: str, byte_count: int, offset: int, _handle: int) -> bytes:
        return os.pread(self._descriptor, byte_count, offset)

    def write(self, _path: str, data: bytes, offset: int, _handle: int) -> int:
        return os.pwrite(self._descriptor, data, offset)


if __name__ == "__main__":
    FUSE(ImageOperations(sys.argv[1]), sys.argv[2], foreground=True, nothreads=True, direct_io=True, big_writes=True)
