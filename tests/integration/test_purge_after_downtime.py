"""Purged rows leave the store by the printed time, although no primary ran for a while after the purge."""

import re
import subprocess
import time
from datetime import datetime

import pytest

from harness.boot_id import REBOOT_LIBRARY_SOURCE
from harness.clock import preload_clock_library
from harness.erasure import MarkerSearch
from harness.requirements import require_program
from harness.transfer import SHORT_RETENTION, run_successfully
from harness.waiting import wait_until

WINDOW_S = 30
MARKER = b"purged-customer-4711"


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


@pytest.mark.parametrize("is_rebooted", [False, True])
def test_purged_rows_leave_the_store_by_the_printed_time(cluster, tmp_path, is_rebooted):
    if is_rebooted:
        preload_reboot_library(cluster, tmp_path)
    primary = cluster.start_primary(create_history=f"{WINDOW_S}s", retention="1s", snapshot_timeout="500ms")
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


@pytest.mark.page_store
@pytest.mark.parametrize("wrong_clock", ["node", "store"])
def test_one_wrong_clock_does_not_advance_the_deadline(cluster, tmp_path, monkeypatch, wrong_clock):
    set_clock_offset = preload_clock_library(cluster, tmp_path, REBOOT_LIBRARY_SOURCE)
    if wrong_clock == "store":
        with monkeypatch.context() as context:
            for name, value in cluster.node_environment.items():
                context.setenv(name, value)
            cluster.start_store()
        preload_reboot_library(cluster, tmp_path)
    primary = cluster.start_primary(create_history="1h", **SHORT_RETENTION)
    purge_row(cluster, primary)
    # An import keeps a checkpoint, at which the history could start.
    (tmp_path / "rows.csv").write_text("key,value\na,b\n")
    run_successfully(cluster, "import", tmp_path / "rows.csv", table="other")
    assert primary.stop() == 0

    set_clock_offset(2 * 3600)
    primary.restart()
    primary.wait_until_primary()
    time.sleep(3)  # Several periods of --retention.
    assert MARKER.decode() in run_successfully(cluster, "export", position=2)
