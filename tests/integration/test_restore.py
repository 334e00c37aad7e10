"""`fstore history`, `fstore restore`, and `fstore export` at a past position."""

import copy
import itertools
import json
import random
import re
import signal
import time
from datetime import datetime, timedelta, timezone

import pytest

from harness.request_gate import start_request_gate
from harness.store import format_store_url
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


def start_primary(cluster, window="1h", **options):
    return cluster.start_primary(create_history=window, **SHORT_RETENTION, **options)


def get_history(cluster):
    return json.loads(run_successfully(cluster, "history", json=True))


def list_changes(cluster, **options):
    lines = run_successfully(cluster, "history", json=True, **options).splitlines()
    return [(change["position"], change["change"], change["table"]) for change in map(json.loads, lines)]


def export_tables(cluster, **options):
    tables = {}
    for record in map(json.loads, run_successfully(cluster, "export", **options).splitlines()):
        rows = tables.setdefault(record["table"].encode(), {})
        if "key" in record:
            rows[record["key"].encode()] = record["value"].encode()
    return tables


def get_time_between_writes():
    time.sleep(0.002)
    now = datetime.now(timezone(timedelta(hours=2)))
    time.sleep(0.002)
    return now


def assert_failure(cluster, expected_text, command, exit_status=1, **options):
    result = run_command(cluster, command, **options)
    assert (result.returncode, expected_text in result.stderr) == (exit_status, True), result.stderr


@pytest.mark.sanitizer
def test_past_positions_equal_the_model_across_imports_and_a_failover(cluster, tmp_path):
    generator = random.Random(1)
    primary = start_primary(cluster)
    client = primary.connect()
    tables = generate_tables("a:", [9000, 0, 50]) | generate_tables("b:", [300])
    states = {write_tables(client, tables): copy.deepcopy(tables)}

    def change_rows():
        for name, rows in tables.items():
            keys = generator.sample(sorted(rows), len(rows) // 5) or [b"absent"]
            client.write("ROW.DEL", name, *keys)
            for key in keys:
                rows.pop(key, None)
            new_rows = {keys[0]: b"%d" % generator.getrandbits(32), b"new%d" % len(states): b"large" * 9000}
            rows |= new_rows
            position = client.write("ROW.PUT", name, *(field for row in new_rows.items() for field in row))
        states[position] = copy.deepcopy(tables)

    change_rows()
    imported = generate_tables("a:imported", [6000])
    run_successfully(cluster, "import", write_shuffled_file(tmp_path / "input", imported))
    tables |= imported
    change_rows()
    primary.kill()
    primary = start_primary(cluster)
    client = primary.connect()
    client.write("TABLE.RENAME", "b:0", "a:renamed")
    tables[b"a:renamed"] = tables.pop(b"b:0")
    client.write("TABLE.TRUNCATE", "a:2")
    tables[b"a:2"] = {}
    change_rows()
    primary.wait_for_checkpoint(client.write("TABLE.DROP", *tables))
    cluster.store.put_object("challenges/0000000000000001", b"")
    wait_until(lambda: not cluster.store.list_objects("challenges/"), "the garbage so far is collected")

    for position, state in states.items():
        assert export_tables(cluster, position=position) == state
        run_successfully(cluster, "restore", position=position, prefix="a:", replace=True)
        assert read_tables(client) == {name: rows for name, rows in state.items() if name.startswith(b"a:")}
    run_successfully(cluster, "inspect", verify=True)


def test_dropped_merchant_is_found_and_restored(cluster):
    client = start_primary(cluster).connect()
    tables = generate_tables("acme:", [10, 0])
    write_tables(client, tables | {b"other:0": {}})
    time_before_drop = get_time_between_writes()
    drop_position = client.write("TABLE.DROP", "acme:0")
    create_position = client.write("TABLE.CREATE", "acme:later", "other:later")
    later_changes = [(create_position, "create", "acme:later"), (drop_position, "drop", "acme:0")]
    earlier_changes = [(1, "create", "acme:1"), (1, "create", "acme:0")]
    assert list_changes(cluster, prefix="acme:") == later_changes + earlier_changes
    assert list_changes(cluster, prefix="acme:", since=time_before_drop.isoformat()) == later_changes
    assert list_changes(cluster, prefix="acme:", until=time_before_drop.isoformat(sep=" ")) == earlier_changes

    current_tables = read_tables(client)
    assert_failure(cluster, '"acme:1" exists', "restore", prefix="acme:", position=drop_position - 1)
    assert read_tables(client) == current_tables
    run_successfully(cluster, "restore", prefix="acme:", position=drop_position - 1, rename_prefix="old:")
    renamed_tables = {name.replace(b"acme:", b"old:"): rows for name, rows in tables.items()}
    assert read_tables(client) == current_tables | renamed_tables

    output = run_successfully(cluster, "restore", prefix="acme:", at=time_before_drop.isoformat(), replace=True)
    assert f"10 rows in 2 tables from position {drop_position - 1} " in output
    assert read_tables(client) == tables | renamed_tables | {b"other:0": {}, b"other:later": {}}
    changes = list_changes(cluster, prefix="acme:")[:-4]
    assert (len(changes), len({position for position, _, _ in changes})) == (4, 1)


def test_skip_transient_omits_only_intervals_without_a_lasting_change(cluster, tmp_path):
    client = start_primary(cluster).connect()
    transient_position = client.write("TABLE.CREATE", "a:transient")
    client.write("TABLE.DROP", "a:transient")
    lasting_position = client.write("TABLE.CREATE", "b:lasting")
    run_successfully(cluster, "import", write_shuffled_file(tmp_path / "input", generate_tables("c:", [1])))
    wait_until(lambda: len(get_history(cluster)["checkpoints"]) == 2, "the import's checkpoint is kept")
    recent_change = (client.write("TABLE.CREATE", "a:recent"), "create", "a:recent")
    assert list_changes(cluster, prefix="a:")[::2] == [recent_change, (transient_position, "create", "a:transient")]
    assert list_changes(cluster, prefix="a:", skip_transient=True) == [recent_change]
    assert list_changes(cluster, prefix="b:", skip_transient=True) == [(lasting_position, "create", "b:lasting")]


@pytest.mark.page_store
def test_replay_survives_corrupt_replies_and_fails_on_a_lost_segment(cluster):
    primary = start_primary(cluster)
    client = primary.connect()
    client.write("TABLE.CREATE", "t")
    rows = {b"key%d" % index: b"%d" % index for index in range(100)}
    for index, row in enumerate(rows.items()):
        position = (client.write if index % 4 else client.write_to_store)("ROW.PUT", "t", *row)
    primary.wait_for_checkpoint(position)
    rule = {"probability": 0.1, "methods": ["GET"], "key_contains": "log/"}
    cluster.page_store.set_faults(rule | {"fault": "corrupt_body"}, rule | {"fault": "status_503"})
    assert export_tables(cluster, position=position) == {b"t": rows}
    cluster.page_store.set_faults()
    keys = sorted(cluster.store.list_objects("log/"))
    lost_key = keys[len(keys) // 2]
    cluster.store.delete_object(lost_key)
    assert_failure(cluster, lost_key, "restore", position=position, replace=True)
    assert read_tables(client) == {b"t": rows}


def test_large_records_after_many_small_ones_are_replayed(cluster):
    client = start_primary(cluster).connect()
    client.write("TABLE.CREATE", "t")
    rows = {b"%03d" % index: b"%d" % index * (1 if index < 200 else 2**20) for index in range(204)}
    position = max(client.write("ROW.PUT", "t", *row) for row in rows.items())
    client.write("TABLE.DROP", "t")
    run_successfully(cluster, "restore", position=position)
    assert read_tables(client) == {b"t": rows}


@pytest.mark.parametrize("table_count", [2, 3000])  # The larger commit is validated in slices.
def test_replace_is_exact_while_tables_are_created_and_renamed(cluster, table_count):
    primary = start_primary(cluster)
    client = primary.connect()
    tables = generate_tables("a:", [1] + [0] * (table_count - 1))
    position = write_tables(client, tables | {b"a": {}, b"a;": {}})
    restore = start_command(cluster, "restore", position=position, prefix="a:", replace=True)
    for index in itertools.takewhile(lambda _: restore.is_running(), itertools.count()):
        client.write("TABLE.CREATE", f"a:created{index}", f"b:{index}")
        client.write("TABLE.RENAME", f"b:{index}", f"a:renamed{index}")
    assert restore.wait_for_exit() == 0
    commit_position = re.findall(r"at position (\d+)", restore.read_log())[-1]
    assert export_tables(cluster, position=commit_position, prefix="a") == tables | {b"a": {}, b"a;": {}}
    primary.restart()
    primary.wait_until_primary()
    assert tables.items() <= read_tables(primary.connect(), "a:").items()


def test_invalid_requests_name_the_cause(cluster):
    client = start_primary(cluster).connect()
    position = write_tables(client, {b"a:t": {b"k": b"v"}})
    for message, exit_status, options in [
        ("--position or --at", 2, {}),
        ("not a position", 2, {"position": -1}),
        ("RFC 3339 time with a zone", 2, {"at": "2026-03-01T14:30:00"}),
        ("after the end of the log", 1, {"position": 10**9}),
        ("in the future", 1, {"at": "2999-01-01T00:00:00Z"}),
        ("before the history", 1, {"at": "2001-01-01t00:00:00z"}),
        ("no table's name starts with", 1, {"position": position, "prefix": "b:"}),
        ("a name of 256 bytes", 1, {"position": position, "prefix": "a:", "rename_prefix": "x" * 255}),
        ("covers them", 1, {"position": position, "prefix": "a:", "rename_prefix": "a", "replace": True}),
        ("--temp-dir", 1, {"position": position, "temp_dir": cluster.directory / "missing"}),
    ]:
        assert_failure(cluster, message, "restore", exit_status, **options)
    assert_failure(cluster, "from 1s", "history", 2, keep="1ms")
    assert_failure(cluster, "30d for a month", "history", 2, keep="1M")
    assert read_tables(client) == {b"a:t": {b"k": b"v"}}


def test_new_database_keeps_a_day(cluster):
    cluster.node_environment = {"FSTORE_CREATE_HISTORY": ""}
    primary = cluster.start_primary()
    primary.wait_for_checkpoint(primary.connect().write("TABLE.CREATE", "t"))
    history = get_history(cluster)
    assert (history["window_ms"], history["oldest_position"], history["newest_position"]) == (86_400_000, 0, 1)
    assert history["log_bytes"] == sum(cluster.store.list_objects("log/0000000001/").values())


def test_database_without_a_history_keeps_nothing_until_a_window_is_set(cluster):
    primary = start_primary(cluster, window="0s")
    client = primary.connect()
    early_position = write_tables(client, {b"t": {b"k": b"early"}})
    assert_failure(cluster, "has no history", "export", position=early_position)

    assert "window: 1h" in run_successfully(cluster, "history", keep="1h")
    assert_failure(cluster, "before the history", "export", position=early_position)
    position = client.write("ROW.PUT", "t", "other", "late")
    client.write("TABLE.DROP", "t")
    primary.restart()
    primary.wait_until_primary()
    assert export_tables(cluster, position=position) == {b"t": {b"k": b"early", b"other": b"late"}}

    run_successfully(cluster, "history", keep=0)
    wait_until(lambda: not cluster.store.list_objects("packs/"), "the history's packs are collected")
    wait_until(lambda: set(cluster.store.list_objects("log/").values()) == {14}, "only the seal is left")


@pytest.mark.page_store
def test_running_restore_outlasts_the_window_and_an_interrupted_one_leaves_nothing(cluster):
    client = start_primary(cluster).connect()
    tables = generate_tables("t", [100])
    position = write_tables(client, tables)
    client.write("TABLE.DROP", *tables)

    cluster.page_store.set_faults({"fault": "stall", "methods": ["PUT"], "key_contains": IMPORTED_PACK_PREFIX})
    restore = start_command(cluster, "restore", position=position)
    cluster.page_store.wait_for_injections(1)
    restore.send_signal(signal.SIGINT)
    cluster.page_store.set_faults()
    assert restore.wait_for_exit() == 1
    assert read_tables(client) == {}
    wait_until(lambda: not cluster.store.list_objects(IMPORTED_PACK_PREFIX), "its uploads are collected")

    gate = start_request_gate(cluster)  # A fault rule of the store would also match the primary's reads of the log.
    gate.hold_from("GET", "/log/")
    restore = start_command(cluster, "restore", position=position, store=format_store_url(gate.port))
    gate.wait_until_holding()
    setter = start_command(cluster, "history", keep="1s")
    wait_until(lambda: client.get_info()["history_oldest_position"] > position, "the position leaves the window")
    cluster.store.put_object("challenges/0000000000000001", b"")
    wait_until(lambda: not cluster.store.list_objects("challenges/"), "the garbage so far is collected")
    gate.release_requests()
    assert [restore.wait_for_exit(), setter.wait_for_exit()] == [0, 0]
    assert read_tables(client) == tables
    wait_until(lambda: not cluster.store.list_objects("log/"), "the log is collected")


def test_rights_are_checked(secure):
    cluster = secure.cluster
    primary = secure.start_primary(create_history="1h")
    client = secure.connect(primary.port, "admin")
    position = write_tables(client, {b"shop1:t": {b"k": b"v"}})
    client.write("TABLE.CREATE", "shop1:later")
    user = secure.get_client_options("shop1")
    restore_options = user | {"position": position, "prefix": "shop1:", "replace": True}
    assert_failure(cluster, "NOPERM", "history", keep=0, **user)
    assert_failure(cluster, "NOPERM", "restore", **restore_options)

    secure.set_rights("shop1", "export")
    wait_until(lambda: run_command(cluster, "export", position=position, **user).returncode == 0, "the rights apply")
    assert_failure(cluster, "NOPERM", "restore", **restore_options)
    run_successfully(cluster, "restore", **restore_options | secure.get_client_options("admin"))
    assert read_tables(client) == {b"shop1:t": {b"k": b"v"}}
