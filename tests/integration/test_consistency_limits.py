"""The stale reads that docs/guarantees.md excludes from its promises, and the read options that prevent them."""

import struct
import subprocess
import time

import pytest

from harness.client import ErrorReply
from harness.requirements import require_program

# Subtracts the nanoseconds in the file CLOCK_OFFSET_PATH from CLOCK_BOOTTIME.
CLOCK_LIBRARY_SOURCE = """
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static volatile long* offset_ns;

__attribute__((constructor)) static void map_offset(void) {
  offset_ns = mmap(NULL, sizeof(long), PROT_READ, MAP_SHARED, open(getenv("CLOCK_OFFSET_PATH"), O_RDONLY), 0);
}

int clock_gettime(clockid_t clock, struct timespec* result) {
  const int status = syscall(SYS_clock_gettime, clock, result);
  if (clock != CLOCK_BOOTTIME || offset_ns == NULL) return status;
  const long time_ns = result->tv_sec * 1000000000 + result->tv_nsec - *offset_ns;
  *result = (struct timespec){time_ns / 1000000000, time_ns % 1000000000};
  return status;
}
"""


def start_nodes(cluster, follower_environment):
    primary = cluster.start_primary(use_proxies=True)
    writer = primary.connect()
    writer.write("TABLE.CREATE", "table")
    writer.write("ROW.PUT", "table", "key", "old")
    cluster.node_environment = {**cluster.node_environment, **follower_environment}
    follower = cluster.start_follower(use_proxies=True)
    reader = follower.connect()
    assert reader.read_latest("ROW.GET", "table", "key") == b"old"
    primary.peer_proxy.block()
    follower.store_proxy.block()
    return writer, follower, reader


@pytest.mark.parametrize(
    "uses_after", [True, pytest.param(False, marks=pytest.mark.xfail(reason="no node knows the session", strict=True))]
)
def test_session_on_two_connections_does_not_go_backward(cluster, uses_after):
    writer, _, reader = start_nodes(cluster, {})
    position = writer.write("ROW.PUT", "table", "key", "new")
    assert writer.read_latest("ROW.GET", "table", "key") == b"new"
    assert isinstance(reader.call("ROW.GET", "table", "key", *(["AFTER", position] if uses_after else [])), ErrorReply)


@pytest.mark.parametrize(
    ("is_hidden", "options"),
    [
        (False, ["MAXSTALE", 2000]),
        (True, ["LATEST"]),
        (True, ["MAXSTALE", 2000]),
    ],
)
def test_follower_refuses_a_stale_read_after_a_pause(cluster, tmp_path, is_hidden, options):
    require_program("cc")
    library_path, offset_path = tmp_path / "clock.so", tmp_path / "offset"
    arguments = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", library_path]
    subprocess.run(arguments, input=CLOCK_LIBRARY_SOURCE, text=True, check=True)
    offset_path.write_bytes(bytes(8))
    environment = {"LD_PRELOAD": str(library_path), "CLOCK_OFFSET_PATH": str(offset_path)}
    writer, follower, reader = start_nodes(cluster, environment)
    follower.pause()
    writer.write("ROW.PUT", "table", "key", "new")
    time.sleep(3)
    with offset_path.open("r+b") as offset_file:
        offset_file.write(struct.pack("q", 2_900_000_000 if is_hidden else 0))
    follower.resume()
    assert isinstance(reader.call("ROW.GET", "table", "key", *options), ErrorReply)


@pytest.mark.xfail(reason="only a library that sends CLIENT SETINFO must name its snapshot in each read", strict=True)
def test_reconnected_client_does_not_leave_its_snapshot_silently(cluster):
    primary = cluster.start_primary()
    writer, reader = primary.connect(), primary.connect()
    writer.write("TABLE.CREATE", "table")
    reader.read("SNAPSHOT.BEGIN")
    first_reply = reader.call("ROW.GET", "table", "key")
    writer.write("ROW.PUT", "table", "key", "new")
    assert isinstance(first_reply, ErrorReply) or primary.connect().call("ROW.GET", "table", "key") == first_reply
