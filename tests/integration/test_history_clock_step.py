"""A forward step of a wall clock that the store and the nodes share must not expire history inside the window."""

import itertools
import os
import struct
import subprocess
import time

import pytest

from harness.boot_id import REBOOT_LIBRARY_SOURCE
from harness.requirements import require_program
from harness.store import format_store_url
from harness.transfer import run_command

WINDOW_S = 24 * 3600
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


@pytest.mark.page_store
@pytest.mark.parametrize(
    ("event", "stored_format"),
    [
        *itertools.product(["takeover", "full_store"], [3, 4]),
        ("restart", 4),
        ("reboot", 4),
        ("restart_on_full_store", 4),
        ("keep", 4),
        pytest.param("restart", 3, marks=pytest.mark.xfail(reason="the root has no ages", strict=False)),
    ],
)
def test_history_survives_a_forward_clock_step(cluster, tmp_path, event, stored_format):
    require_program("cc")
    library_path, offset_path = tmp_path / "clock.so", tmp_path / "offset"
    arguments = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", library_path]
    source = (REBOOT_LIBRARY_SOURCE if event == "reboot" else "") + CLOCK_LIBRARY_SOURCE
    subprocess.run(arguments, input=source, text=True, check=True)
    offset_path.write_bytes(bytes(8))

    def set_clock_offset(offset_s):
        with offset_path.open("r+b") as offset_file:
            offset_file.write(struct.pack("q", offset_s))

    cluster.node_environment = {"LD_PRELOAD": str(library_path), "CLOCK_OFFSET_PATH": str(offset_path)}
    store = cluster.start_store()
    store.arguments[:0] = ["env", *(f"{name}={value}" for name, value in cluster.node_environment.items())]
    store.restart()
    store.wait_until_serving()
    options = {"retention": "2s", "snapshot_timeout": "1s"}
    primary = cluster.start_primary(create_history="24h", create_format=stored_format, **options)
    follower = cluster.start_follower(promotable=True, **options) if event == "takeover" else None
    writer = primary.connect()
    writer.write("TABLE.CREATE", "orders")
    position = writer.write("ROW.PUT", "orders", "key", "original")
    primary.wait_for_checkpoint(writer.write("ROW.PUT", "orders", "key", "overwritten"))
    # A second kept checkpoint is due after 5 minutes.
    set_clock_offset(310)
    time.sleep(2)

    set_clock_offset(2 * WINDOW_S)
    if event == "takeover":
        assert follower.connect().call("PROMOTE") == "OK"
    elif event == "full_store":
        cluster.page_store.set_faults({"fault": "status_507", "methods": ["PUT"]})
        writer.send("ROW.PUT", "orders", "key", "refused")
    elif event == "restart_on_full_store":
        cluster.page_store.set_faults({"fault": "status_507", "methods": ["PUT"]})
        primary.restart()
    elif event == "keep":
        primary.kill()
        keep_arguments = [cluster.binary, "history", "--store", format_store_url(cluster.store_port), "--keep", "23h"]
        subprocess.run(keep_arguments, env=os.environ | cluster.node_environment, check=True)
        set_clock_offset(320)
        primary.restart()
    else:
        primary.restart()
        primary.wait_until_primary()
    time.sleep(8)
    cluster.page_store.set_faults()
    set_clock_offset(320)
    time.sleep(1)
    (follower or primary).wait_until_primary()

    result = run_command(cluster, "export", position=position)
    assert result.returncode == 0, result.stderr
    assert "original" in result.stdout
