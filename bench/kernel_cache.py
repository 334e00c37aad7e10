"""Measures and empties the part of the kernel's page cache that holds a directory's files."""

import ctypes
import mmap
import os
import threading
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

EVICTION_INTERVAL_S = 0.1

libc = ctypes.CDLL(None, use_errno=True)
libc.mmap.restype = ctypes.c_void_p
libc.mmap.argtypes = [ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int, ctypes.c_int, ctypes.c_int, ctypes.c_long]
libc.mincore.argtypes = [ctypes.c_void_p, ctypes.c_size_t, ctypes.c_char_p]
libc.munmap.argtypes = [ctypes.c_void_p, ctypes.c_size_t]


def open_files(directory: Path) -> Iterator[int]:
    """Yields a descriptor of each file below `directory` that its server has not deleted meanwhile."""
    for parent, _, names in os.walk(directory):
        for name in names:
            with suppress(FileNotFoundError), Path(parent, name).open("rb", buffering=0) as file:
                yield file.fileno()


def count_allocated_bytes(directory: Path) -> int:
    return sum(os.fstat(descriptor).st_blocks * 512 for descriptor in open_files(directory))


def count_resident_bytes(directory: Path) -> int:
    page_count = 0
    for descriptor in open_files(directory):
        if size := os.fstat(descriptor).st_size:
            flags = ctypes.create_string_buffer(-(-size // mmap.PAGESIZE))
            address = libc.mmap(None, size, mmap.PROT_READ, mmap.MAP_SHARED, descriptor, 0)
            if libc.mincore(address, size, flags) != 0:
                raise OSError(ctypes.get_errno(), f"mincore failed on a file in {directory}")
            libc.munmap(address, size)
            page_count += len(flags) - flags.raw.count(0)
    return page_count * mmap.PAGESIZE


def evict_files(directory: Path, waits_for_writeback: bool = False) -> None:
    for descriptor in open_files(directory):
        if waits_for_writeback:
            os.fdatasync(descriptor)
        os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)


@contextmanager
def evict_continually(directory: Path) -> Iterator[None]:
    """Makes a server with buffered reads use the device, as it must when its data exceeds the machine's memory."""
    is_stopped = threading.Event()

    def evict_until_stopped() -> None:
        while not is_stopped.wait(EVICTION_INTERVAL_S):
            evict_files(directory)

    thread = threading.Thread(target=evict_until_stopped)
    thread.start()
    try:
        yield
    finally:
        is_stopped.set()
        thread.join()
