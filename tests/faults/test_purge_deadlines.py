"""The stored deadline of a purge, with later writes, a longer window, a full store and a damaged object."""

import json
import os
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
FALSE_NOT_FOUND = {"fault": "status", "status": 404, "code": "NoSuchKey", "methods": ["GET"], "key_contains": "purges"}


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


@pytest.mark.log_nodes
def test_clock_that_was_ahead_during_the_purge_does_not_postpone_the_erasure(cluster, tmp_path):
    set_clock_offset = preload_clock_library(cluster, tmp_path)
    primary = cluster.start_primary(create_history="8s", **SHORT_RETENTION)
    client = primary.connect()
    primary.wait_for_checkpoint(write_tables(client, {b"t": {b"1": MARKER}}))
    set_clock_offset(86400)
    position = client.write("ROW.DEL", "t", "1")
    run_successfully(cluster, "purge")

    def is_newest_checkpoint_kept():
        newest = json.loads(run_successfully(cluster, "history", json=True))["checkpoints"][-1]
        return newest["position"] >= position and newest["id"] == primary.get_info()["checkpoint_id"]

    wait_until(is_newest_checkpoint_kept, "the checkpoint after the purge is kept")
    set_clock_offset(0)
    wait_until(lambda: is_row_erased(cluster), "the row is erased")


@pytest.mark.log_nodes
def test_versions_only_is_incomplete_after_a_false_not_found(cluster):
    start_primary_and_purge(cluster, "1h")
    cluster.page_store.set_faults(FALSE_NOT_FOUND | {"count": 1})
    assert "the history may hold purged rows" in run_command(cluster, "purge", versions_only=True).stdout


def purge_and_repair(cluster):
    """The repair continues from a checkpoint before the purge. The history is then discarded."""
    primary = cluster.start_primary(create_history="1h", **SHORT_RETENTION)
    client = primary.connect()
    rows = {b"row%d" % index: os.urandom(100) for index in range(5000)}  # So one deletion causes no merge.
    write_tables(client, {b"acme:cards": {b"1": MARKER} | rows, b"globex:cards": {b"1": b"other"}})
    keep_checkpoint(cluster)
    old_keys = set(cluster.store.list_objects("checkpoints/"))
    client.write("ROW.DEL", "acme:cards", "1")
    run_successfully(cluster, "purge", prefix="acme:")
    primary.kill()
    for key in set(cluster.store.list_objects("checkpoints/")) - old_keys:
        cluster.store.delete_object(key)
    assert "1 later purges" in run_successfully(cluster, "repair", apply=True)
    primary.restart()
    primary.wait_until_primary()
    run_successfully(cluster, "history", keep="0")


@pytest.mark.xfail(reason="the rows stay until the operator repeats a purge that a repair has undone")
def test_repair_does_not_undo_a_purge(cluster):
    purge_and_repair(cluster)
    wait_until(lambda: is_row_erased(cluster), "the row is erased", 8)


@pytest.mark.log_nodes
def test_purge_that_a_repair_has_undone_must_be_repeated(cluster):
    purge_and_repair(cluster)
    for options in [{"versions_only": True}, {"prefix": "globex:"}]:
        result = run_command(cluster, "purge", **options)
        assert (result.returncode, "fstore repair has undone" in result.stdout) == (3, True), result
    assert "no longer holds" in run_successfully(cluster, "purge", prefix="acme:")
    assert is_row_erased(cluster)
    run_successfully(cluster, "purge", versions_only=True)


@pytest.mark.log_nodes
def test_versions_only_ignores_the_packs_of_a_later_history(cluster):
    primary, _ = start_primary_and_purge(cluster, "1h")
    run_successfully(cluster, "history", keep="1s")
    wait_until(lambda: is_row_erased(cluster), "the row is erased")
    assert "postpones" not in run_command(cluster, "history", keep="1h").stderr
    keep_checkpoint(cluster)
    primary.wait_for_checkpoint(primary.connect().write("TABLE.DROP", "imported"))
    assert "no longer holds" in run_successfully(cluster, "purge", versions_only=True, timeout="10s")


@pytest.mark.log_nodes
def test_longer_window_reports_the_postponed_deadline(cluster):
    _, deadline = start_primary_and_purge(cluster, "1d")
    result = run_command(cluster, "history", keep="25d")
    assert result.returncode == 0
    assert "postpones the erasure" in result.stderr
    # The widest gap between kept checkpoints is 1/24 of the window.
    expected_deadline = deadline + (24 + 1) * 86400
    assert abs(parse_deadline(run_successfully(cluster, "purge", versions_only=True)) - expected_deadline) < 600


@pytest.mark.log_nodes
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


@pytest.mark.log_nodes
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
    result = run_command(cluster, "inspect", verify=True)
    problems = re.findall(r"^(damaged|missing): (\w+)", result.stdout, re.MULTILINE)
    assert (result.returncode, problems) == (
        (3, [("damaged", "purges")]) if inject_fault is damage_deadlines else (0, [])
    )
    assert not is_row_erased(cluster)


# Not strict: a slow primary erases the row only after the observed period.
UNMEASURED_DOWNTIME = pytest.mark.xfail(reason="after a reboot, a step of both clocks looks like downtime")


@pytest.mark.parametrize("has_reboot", [False, pytest.param(True, marks=UNMEASURED_DOWNTIME)])
def test_two_wrong_clocks_do_not_advance_the_deadline(cluster, tmp_path, monkeypatch, has_reboot):
    set_clock_offset = preload_clock_library(cluster, tmp_path, REBOOT_LIBRARY_SOURCE if has_reboot else "")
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
