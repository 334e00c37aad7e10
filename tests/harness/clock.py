"""Shifts the wall clock of nodes, with a library for LD_PRELOAD."""

import struct
import subprocess
from collections.abc import Callable
from pathlib import Path

from harness.cluster import Cluster
from harness.requirements import require_program

CLOCK_LIBRARY_SOURCE = """
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static volatile long* offset_s;
__attribute__((constructor)) static void map_offset(void) {
  offset_s = mmap(NULL, sizeof(long), PROT_READ, MAP_SHARED, open(getenv("CLOCK_OFFSET_PATH"), O_RDONLY), 0);
}
int clock_gettime(clockid_t clock, struct timespec* result) {
  const int status = syscall(SYS_clock_gettime, clock, result);
  if ((clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE) && offset_s != NULL) result->tv_sec += *offset_s;
  return status;
}
time_t time(time_t* output) {
  struct timespec now;
  clock_gettime(CLOCK_REALTIME, &now);
  if (output != NULL) *output = now.tv_sec;
  return now.tv_sec;
}
"""


def format_stopping_clock_source(end_time_s: int) -> str:
    """Returns an `extra_source` with which the wall clock stops at the Unix time `end_time_s`."""
    return f"""
#include <time.h>
#include <unistd.h>
static long read_stopping_clock(long number, clockid_t clock, struct timespec* result) {{
  const long status = syscall(number, clock, result);
  if (clock == CLOCK_REALTIME && result->tv_sec >= {end_time_s}) *result = (struct timespec){{{end_time_s}, 0}};
  return status;
}}
#define syscall read_stopping_clock
"""


def preload_clock_library(cluster: Cluster, tmp_path: Path, extra_source: str = "") -> Callable[[int], None]:
    """Returns a function that sets the offset of the nodes' wall clock, in seconds."""
    require_program("cc")
    library_path, offset_path = tmp_path / "clock.so", tmp_path / "offset"
    arguments = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", str(library_path)]
    subprocess.run(arguments, input=extra_source + CLOCK_LIBRARY_SOURCE, text=True, check=True)
    offset_path.write_bytes(bytes(8))

    def set_clock_offset(offset_s: int) -> None:
        with offset_path.open("r+b") as offset_file:
            offset_file.write(struct.pack("q", offset_s))

    cluster.node_environment = {"LD_PRELOAD": str(library_path), "CLOCK_OFFSET_PATH": str(offset_path)}
    return set_clock_offset
