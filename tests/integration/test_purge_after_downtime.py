"""Purged rows leave the store by the printed time, although no primary ran for a while after the purge."""

import re
import subprocess
import time
from datetime import datetime

import pytest

from harness.boot_id import REBOOT_LIBRARY_SOURCE
from harness.erasure import MarkerSearch
from harness.requirements import require_program
from harness.transfer import run_successfully
from harness.waiting import wait_until

WINDOW_S = 30
MARKER = b"purged-customer-4711"
UNMEASURED_DOWNTIME = pytest.mark.xfail(reason="nothing has measured the checkpoint's age", strict=False)


def preload_reboot_library(cluster, tmp_path):
    require_program("cc")
    arguments = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", tmp_path / "reboot.so"]
    subprocess.run(arguments, input=REBOOT_LIBRARY_SOURCE, text=True, check=True)
    cluster.node_environment = {"LD_PRELOAD": str(tmp_path / "reboot.so")}


def purge_row(cluster, primary):
    """Returns the printed expiry time."""
    client = primary.connect()
    client.write("TABLE.CREATE", "customers")
    primary.wait_for_checkpoint(client.write("ROW.PUT", "customers", "1", MARKER, "2", "other"))
    client.write("ROW.DEL", "customers", "1")
    output = run_successfully(cluster, "purge")
    return datetime.fromisoformat(re.search(r"until (\S+) at the latest", output)[1]).timestamp()


@pytest.mark.parametrize(
    ("stored_format", "is_rebooted"),
    [(4, False), pytest.param(4, True, marks=UNMEASURED_DOWNTIME), pytest.param(3, False, marks=UNMEASURED_DOWNTIME)],
)
def test_purged_rows_leave_the_store_by_the_printed_time(cluster, tmp_path, stored_format, is_rebooted):
    if is_rebooted:
        preload_reboot_library(cluster, tmp_path)
    primary = cluster.start_primary(
        create_history=f"{WINDOW_S}s", create_format=stored_format, retention="1s", snapshot_timeout="500ms"
    )
    printed_time = purge_row(cluster, primary)

    assert primary.stop() == 0
    assert MarkerSearch(MARKER).search_store(cluster.store)
    time.sleep(WINDOW_S)
    primary.restart()
    primary.wait_until_primary()
    timeout_s = printed_time + 15 - time.time()
    wait_until(lambda: not MarkerSearch(MARKER).search_store(cluster.store), "the row is erased", timeout_s)


def test_switchovers_to_new_machines_do_not_postpone_the_erasure(cluster, tmp_path):
    preload_reboot_library(cluster, tmp_path)
    options = {"retention": "1s", "snapshot_timeout": "500ms"}
    primary = cluster.start_primary(create_history="40s", **options)
    printed_time = purge_row(cluster, primary)
    for _ in range(4):
        time.sleep(8)
        successor = cluster.start_follower(promotable=True, **options)
        assert successor.connect().call("PROMOTE") == "OK"
        assert primary.stop() == 0
        primary = successor
    time.sleep(max(0, printed_time + 8 - time.time()))
    assert not MarkerSearch(MARKER).search_store(cluster.store)
