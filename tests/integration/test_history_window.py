"""History inside the window is deleted only by `fstore history --keep`, and then certainly."""

import json
import re
import time
from contextlib import suppress
from datetime import datetime, timedelta

import pytest

from harness.client import ErrorReply
from harness.clock import format_stopping_clock_source, preload_clock_library
from harness.releases import start_released_primary
from harness.request_gate import start_request_gate
from harness.store import PREFIX, format_store_url
from harness.transfer import (
    IMPORTED_PACK_PREFIX,
    SHORT_RETENTION,
    generate_tables,
    read_tables,
    run_command,
    run_successfully,
    start_command,
    write_shuffled_file,
    write_tables,
)
from harness.waiting import wait_until

FULL_STORE = {"fault": "status_507", "methods": ["PUT"]}


def start_with_overwritten_row(cluster, **options):
    """Returns the primary, and a position at which the row had the value "old"."""
    primary = cluster.start_primary(create_history="1h", **options)
    client = primary.connect()
    position = write_tables(client, {b"t": {b"k": b"old"}})
    primary.wait_for_checkpoint(client.write("ROW.PUT", "t", "k", "new"))
    return primary, position


def get_write_error(primary):
    with primary.connect() as client:
        reply = client.call("ROW.PUT", "t", "k", "newest")
    return str(reply) if isinstance(reply, ErrorReply) else ""


@pytest.mark.page_store
def test_full_store_refuses_writes_and_keeps_the_history(cluster):
    primary, position = start_with_overwritten_row(cluster, **SHORT_RETENTION)
    cluster.page_store.set_faults(FULL_STORE | {"key_contains": "packs/"})
    wait_until(lambda: "the store is full" in get_write_error(primary), "the primary refuses writes")
    cluster.page_store.wait_for_injections(20)
    cluster.page_store.set_faults()
    wait_until(lambda: not get_write_error(primary), "the primary accepts writes")
    assert '"old"' in run_successfully(cluster, "export", position=position)


@pytest.mark.page_store
@pytest.mark.parametrize("has_primary", [True, False])
@pytest.mark.parametrize("window", ["0", "1s"])
def test_keep_frees_space_on_a_store_that_refuses_every_put(cluster, tmp_path, has_primary, window):
    primary, position = start_with_overwritten_row(cluster, **SHORT_RETENTION)
    tables = generate_tables("a:", [100])
    path = write_shuffled_file(tmp_path / "rows.jsonl", tables)
    run_successfully(cluster, "import", path)
    old_keys = cluster.store.list_objects(IMPORTED_PACK_PREFIX).keys()
    for _ in range(2):
        run_successfully(cluster, "import", path, replace=True)
        primary.wait_for_checkpoint(primary.connect().write("ROW.PUT", "t", "k", "newer"))
    assert old_keys < cluster.store.list_objects(IMPORTED_PACK_PREFIX).keys()
    cluster.page_store.set_faults(FULL_STORE)
    if not has_primary:
        primary.restart()

    keep = start_command(cluster, "history", keep=window)
    wait_until(lambda: old_keys.isdisjoint(cluster.store.list_objects("packs/")), "the replaced import is deleted")
    cluster.page_store.set_faults()
    assert keep.wait_for_exit() == 0
    wait_until(lambda: not get_write_error(primary), "the primary accepts writes")
    assert read_tables(primary.connect(), "a:") == tables
    assert "history" in run_command(cluster, "export", position=position).stderr
    run_successfully(cluster, "inspect", verify=True)


@pytest.mark.page_store
def test_history_lists_no_deleted_position_after_an_interrupted_keep(cluster):
    primary, _ = start_with_overwritten_row(cluster, **SHORT_RETENTION)
    log_keys = sorted(cluster.store.list_objects("log/"))
    cluster.page_store.set_faults(FULL_STORE)
    keep = start_command(cluster, "history", keep="0")
    wait_until(lambda: log_keys[0] not in cluster.store.list_objects("log/"), "the oldest segment is deleted")
    keep.kill()
    cluster.page_store.set_faults()
    wait_until(lambda: not get_write_error(primary), "the primary accepts writes")
    checkpoints = wait_until(
        lambda: json.loads(run_successfully(cluster, "history", json=True))["checkpoints"], "a checkpoint is listed"
    )
    primary.connect().write("ROW.PUT", "t", "k", "last")
    run_successfully(cluster, "export", position=checkpoints[0]["position"] + 1, retry_timeout="3s")


@pytest.mark.parametrize("has_primary", [True, False])
def test_longer_window_does_not_cancel_keep_zero(cluster, has_primary):
    primary, position = start_with_overwritten_row(cluster, checkpoint_interval="1s")
    if not has_primary:
        primary.stop()
    run_successfully(cluster, "history", keep="0")
    run_successfully(cluster, "history", keep="24h")
    if not has_primary:
        primary.restart()
        primary.wait_until_primary()
    export = run_command(cluster, "export", position=position)
    assert export.returncode == 1
    assert re.search("before the history|has no history", export.stderr)
    assert read_tables(primary.connect()) == {b"t": {b"k": b"new"}}


def test_primary_that_was_cut_off_during_keep_zero_writes_checkpoints_again(cluster):
    primary, _ = start_with_overwritten_row(cluster, use_proxies=True)
    primary.store_proxy.block()
    primary.peer_proxy.close()
    run_successfully(cluster, "history", keep="0")
    primary.store_proxy.heal()
    wait_until(lambda: primary.get_info()["term"] > 2 and not get_write_error(primary), "the node takes over again")
    primary.wait_for_checkpoint(primary.connect().write("ROW.PUT", "t", "k", "last"))


def test_summary_does_not_need_the_list_of_held_packs(cluster, tmp_path):
    primary, _ = start_with_overwritten_row(cluster, **SHORT_RETENTION)
    path = write_shuffled_file(tmp_path / "rows.jsonl", generate_tables("a:", [100]))
    for _ in range(3):
        run_successfully(cluster, "import", path, replace=True)
        primary.wait_for_checkpoint(primary.connect().write("ROW.PUT", "t", "k", "newer"))
    primary.kill()
    expected = run_successfully(cluster, "history", json=True)
    for key in cluster.store.list_objects("history/"):
        cluster.store.delete_object(key)
    summary = run_successfully(cluster, "history", json=True, retry_timeout="5s")
    assert json.loads(summary)["pack_count"] >= json.loads(expected)["pack_count"] > 0


def test_until_lists_a_change_that_is_older_than_the_kept_checkpoint_before_it(cluster):
    primary = cluster.start_primary(create_history="20s", checkpoint_interval="1h")
    client = primary.connect()
    client.write("TABLE.CREATE", "t")
    primary.wait_for_checkpoint(client.call("EXPORT.BEGIN")[0])  # A new lease causes a checkpoint.
    position = client.write("TABLE.DROP", "t")

    def list_kept_checkpoints():
        return json.loads(run_successfully(cluster, "history", json=True))["checkpoints"]

    wait_until(lambda: list_kept_checkpoints()[-1]["position"] == position - 1, "that checkpoint is kept")
    run_successfully(cluster, "history", keep="1h")
    changes = run_successfully(cluster, "history", prefix="t")
    until = datetime.fromisoformat(changes.split()[0]) + timedelta(milliseconds=1)
    assert f"position {position}  drop t" in changes
    assert run_successfully(cluster, "history", prefix="t", until=until.isoformat()) == changes


@pytest.mark.page_store
def test_aborted_import_is_deleted_from_a_duplicate_whose_first_checkpoint_does_not_fit(cluster, tmp_path):
    primary, _ = start_with_overwritten_row(cluster, **SHORT_RETENTION)
    path = write_shuffled_file(tmp_path / "rows.jsonl", generate_tables("a:", [100]))
    import_id = run_successfully(cluster, "import", path, stage=True).strip()
    primary.stop()
    cluster.store.copy_objects(cluster.store.list_objects(), f"{PREFIX}/duplicate")
    cluster.page_store.set_faults(FULL_STORE | {"key_contains": "checkpoints/0000000002/"})
    primary = cluster.start_primary(store=f"{format_store_url(cluster.store_port)}/duplicate", **SHORT_RETENTION)
    primary.connect().write("TABLE.TRUNCATE", "t")
    cluster.page_store.wait_for_injections(25)  # The collector has read that record by then.
    primary.connect().write("IMPORT.ABORT", import_id)
    wait_until(lambda: not cluster.store.list_objects(f"duplicate/{IMPORTED_PACK_PREFIX}"), "the packs are deleted")


@pytest.mark.page_store
def test_keep_needs_its_right_on_a_full_store(secure):
    secure.start_primary(create_history="1h")
    secure.set_rights("shop1", "monitor")
    options = secure.get_client_options("shop1")
    wait_until(
        lambda: "right 'import'" in run_command(secure.cluster, "history", keep="1h", **options).stderr, "a refusal"
    )
    secure.cluster.page_store.set_faults(FULL_STORE)
    assert "NOPERM" in run_command(secure.cluster, "history", keep="0", retry_timeout="1s", **options).stderr


@pytest.mark.page_store
def test_expired_import_is_deleted_from_a_store_that_refuses_every_put(cluster, tmp_path):
    cluster.start_primary(**SHORT_RETENTION)
    path = write_shuffled_file(tmp_path / "rows.jsonl", generate_tables("a:", [100]))
    run_successfully(cluster, "import", path, stage=True, lease="5s")
    cluster.page_store.set_faults(FULL_STORE)
    wait_until(lambda: not cluster.store.list_objects(IMPORTED_PACK_PREFIX), "the packs are deleted", 60)


@pytest.mark.page_store
def test_abort_succeeds_on_a_store_that_refuses_every_put(cluster, tmp_path):
    cluster.start_primary(**SHORT_RETENTION, write_timeout="3s")
    path = write_shuffled_file(tmp_path / "rows.jsonl", generate_tables("a:", [100]))
    import_id = run_successfully(cluster, "import", path, stage=True).strip()
    cluster.page_store.set_faults(FULL_STORE)
    run_successfully(cluster, "import", abort=import_id, retry_timeout="5s")
    wait_until(lambda: not cluster.store.list_objects(IMPORTED_PACK_PREFIX), "the packs are deleted")
    cluster.page_store.set_faults()
    assert run_command(cluster, "import", commit=import_id).returncode == 1


@pytest.mark.page_store
def test_refused_abort_leaves_the_import_committable(cluster, tmp_path):
    primary = cluster.start_primary(write_timeout="1s")
    tables = generate_tables("a:", [100])
    path = write_shuffled_file(tmp_path / "rows.jsonl", tables)
    import_id = run_successfully(cluster, "import", path, stage=True).strip()
    # This commit leaves its marker, so that only the primary can abort the import.
    cluster.page_store.set_faults({"fault": "status_503", "methods": ["LIST"], "key_contains": IMPORTED_PACK_PREFIX})
    assert run_command(cluster, "import", commit=import_id, retry_timeout="2s").returncode == 1
    wait_until(lambda: any(key.endswith(".commit") for key in cluster.store.list_objects()), "the marker is stored")
    primary.kill()
    cluster.page_store.set_faults(FULL_STORE)
    assert run_command(cluster, "import", abort=import_id, retry_timeout="2s").returncode == 1
    cluster.page_store.set_faults()
    client = cluster.start_primary().connect()
    run_successfully(cluster, "import", commit=import_id)
    assert read_tables(client) == tables


@pytest.mark.page_store
@pytest.mark.released
def test_abort_fails_on_a_store_that_refuses_every_put_if_the_import_has_no_markers(cluster, format_4_binary, tmp_path):
    primary = start_released_primary(cluster, format_4_binary, create_format=3, **SHORT_RETENTION, write_timeout="1s")
    path = write_shuffled_file(tmp_path / "rows.jsonl", generate_tables("a:", [100]))
    binary, cluster.binary = cluster.binary, format_4_binary
    import_id = run_successfully(cluster, "import", path, stage=True).strip()
    cluster.binary = binary
    primary.restart()
    primary.wait_until_primary()
    cluster.page_store.set_faults(FULL_STORE)
    assert run_command(cluster, "import", abort=import_id, retry_timeout="2s").returncode == 1


@pytest.mark.page_store
def test_shorter_window_does_not_depose_a_candidate_that_has_just_claimed_its_term(cluster):
    primary = cluster.start_primary(create_history="1h")
    primary.wait_for_checkpoint(primary.connect().write("TABLE.CREATE", "t"))
    primary.kill()
    old_root = cluster.store.get_object("root")
    tool_gate, node_gate = start_request_gate(cluster), start_request_gate(cluster)
    tool = start_command(cluster, "history", store=format_store_url(tool_gate.port), keep="0s")
    wait_until(lambda: cluster.store.get_object("root") != old_root, "the window is stored")
    tool_gate.hold_from("PUT", "/root")
    tool_gate.wait_until_holding()
    node_gate.hold_from("PUT", "/log/0000000001/")
    successor = cluster.spawn_node("primary", store=format_store_url(node_gate.port))
    node_gate.wait_until_holding()
    tool_gate.release_requests()
    time.sleep(1)
    node_gate.release_requests()
    assert tool.wait_for_exit() == 0
    successor.wait_until_primary()
    assert successor.has_info(term=2)
    assert json.loads(run_successfully(cluster, "history", json=True))["checkpoints"] == []


@pytest.mark.page_store
@pytest.mark.heavy
def test_keep_on_a_full_store_spares_what_a_concurrent_thinning_needs(cluster, tmp_path, monkeypatch):
    window_s = 10

    def list_kept_positions():
        return [kept["position"] for kept in json.loads(run_successfully(cluster, "history", json=True))["checkpoints"]]

    def keep_checkpoint(name):
        path = write_shuffled_file(tmp_path / "rows.jsonl", generate_tables(name, [1]))
        position = int(run_successfully(cluster, "import", path).split()[-1])
        wait_until(lambda: list_kept_positions()[-1] >= position, "the import's checkpoint is kept")

    cluster.start_store()
    gate = start_request_gate(cluster)
    primary, _ = start_with_overwritten_row(cluster, store=format_store_url(gate.port), **SHORT_RETENTION)
    first_key = min(key for key in cluster.store.list_objects("log/") if b"old" in cluster.store.get_object(key))
    keep_checkpoint("a:")
    time.sleep(2 * window_s + 1)  # The first checkpoint leaves the window and the gap that is spared before it.
    position = primary.connect().write("ROW.PUT", "t", "k", "recent")
    # Thinning waits until the primary can verify that segment.
    cluster.page_store.set_faults({"fault": "status_503", "methods": ["GET"], "key_contains": first_key})
    start_time_s = int(time.time())
    keep_checkpoint("b:")
    gate.hold_from("PUT", "/root")
    cluster.page_store.set_faults()
    gate.wait_until_holding()

    cluster.page_store.set_faults(FULL_STORE)
    # However slow the run is, the position does not leave the window by the tool's wall clock.
    preload_clock_library(cluster, tmp_path, format_stopping_clock_source(start_time_s + window_s - 1))
    with monkeypatch.context() as patch:
        for name, value in cluster.node_environment.items():
            patch.setenv(name, value)
        keep = start_command(cluster, "history", keep=f"{window_s}s")
    with suppress(AssertionError):
        wait_until(lambda: not cluster.store.find_object(first_key), "the first log is deleted", window_s / 2)
    keep.kill()
    cluster.page_store.set_faults()
    gate.release_requests()
    assert '"recent"' in run_successfully(cluster, "export", position=position, retry_timeout="2s")
