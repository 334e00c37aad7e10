"""The stored deadline of a purge, with later writes, a longer window, a full store and a damaged object."""

import re
import time
from datetime import datetime

import pytest

from harness.boot_id import REBOOT_LIBRARY_SOURCE
from harness.clock import preload_clock_library
from harness.erasure import MarkerSearch
from harness.transfer import SHORT_RETENTION, run_command, run_successfully, write_tables
from harness.waiting import wait_until

pytestmark = pytest.mark.page_store

MARKER = b"purged-customer-4711"
WINDOW_S = 20
FULL_STORE = {"fault": "status_507", "methods": ["PUT"]}


def parse_deadline(output):
    return datetime.fromisoformat(re.search(r"until (\S+) at the latest", output)[1]).timestamp()


def start_primary_and_purge(cluster, window):
    """Returns the primary and the printed deadline."""
    primary = cluster.start_primary(create_history=window, **SHORT_RETENTION)
    client = primary.connect()
    primary.wait_for_checkpoint(write_tables(client, {b"t": {b"1": MARKER, b"2": b"other"}}))
    client.write("ROW.DEL", "t", "1")
    return primary, parse_deadline(run_successfully(cluster, "purge"))


def keep_checkpoint(cluster):
    """The checkpoint that commits an import is always kept."""
    path = cluster.directory / "rows.csv"
    path.write_text("key,value\na,b\n")
    run_successfully(cluster, "import", path, table="imported")


def is_row_erased(cluster):
    return not MarkerSearch(MARKER).search_store(cluster.store)


def damage_deadlines(cluster):
    [key] = cluster.store.list_objects("purges")
    cluster.store.put_object(key, b"damaged")


def fill_store(cluster):
    cluster.page_store.set_faults(FULL_STORE)


def test_versions_only_ignores_the_packs_of_a_later_history(cluster):
    primary, _ = start_primary_and_purge(cluster, "1h")
    run_successfully(cluster, "history", keep="1s")
    wait_until(lambda: is_row_erased(cluster), "the row is erased")
    assert "postpones" not in run_command(cluster, "history", keep="1h").stderr
    keep_checkpoint(cluster)
    primary.wait_for_checkpoint(primary.connect().write("TABLE.DROP", "imported"))
    assert "no longer holds" in run_successfully(cluster, "purge", versions_only=True, timeout="10s")


def test_longer_window_reports_the_postponed_deadline(cluster):
    _, deadline = start_primary_and_purge(cluster, "1d")
    result = run_command(cluster, "history", keep="25d")
    assert result.returncode == 0
    assert "postpones the erasure" in result.stderr
    # The widest gap between kept checkpoints is 1/24 of the window.
    expected_deadline = deadline + (24 + 1) * 86400
    assert abs(parse_deadline(run_successfully(cluster, "purge", versions_only=True)) - expected_deadline) < 600


@pytest.mark.parametrize("inject_fault", [damage_deadlines, fill_store])
def test_downtime_does_not_postpone_the_erasure(cluster, tmp_path, inject_fault):
    preload_clock_library(cluster, tmp_path, REBOOT_LIBRARY_SOURCE)
    primary, _ = start_primary_and_purge(cluster, f"{WINDOW_S}s")
    assert primary.stop() == 0
    inject_fault(cluster)
    time.sleep(WINDOW_S * 1.25 + 1)
    assert not is_row_erased(cluster)
    cluster.start_follower(promotable=True, **SHORT_RETENTION)
    # By the stored ages alone, it takes almost another window.
    wait_until(lambda: is_row_erased(cluster), "the row is erased", WINDOW_S - 5)


@pytest.mark.parametrize("inject_fault", [damage_deadlines, fill_store])
def test_wrong_node_clock_does_not_advance_the_deadline(cluster, tmp_path, inject_fault):
    set_clock_offset = preload_clock_library(cluster, tmp_path, REBOOT_LIBRARY_SOURCE)
    primary, _ = start_primary_and_purge(cluster, "5min")
    keep_checkpoint(cluster)
    assert primary.stop() == 0
    inject_fault(cluster)
    set_clock_offset(600)
    cluster.start_follower(promotable=True, **SHORT_RETENTION)
    time.sleep(6)  # The takeover, and several periods of --retention.
    run_successfully(cluster, "inspect", verify=True)
    assert not is_row_erased(cluster)


@pytest.mark.xfail(reason="a step of both the node's and the store's clock looks like downtime after a purge")
def test_two_wrong_clocks_do_not_advance_the_deadline(cluster, tmp_path, monkeypatch):
    set_clock_offset = preload_clock_library(cluster, tmp_path, REBOOT_LIBRARY_SOURCE)
    with monkeypatch.context() as patch:
        for name, value in cluster.node_environment.items():
            patch.setenv(name, value)
        cluster.start_store()
    primary, _ = start_primary_and_purge(cluster, "5min")
    keep_checkpoint(cluster)
    assert primary.stop() == 0
    set_clock_offset(600)
    cluster.start_primary(**SHORT_RETENTION)
    time.sleep(8)  # Several periods of --retention.
    assert not is_row_erased(cluster)
