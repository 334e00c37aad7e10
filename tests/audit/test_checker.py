"""Each check detects a violation that is planted in a valid history."""

from dataclasses import replace

import pytest

from audit.checker import Checker, History
from audit.history import Operation, PastState, Request

GROUP = TABLE = b"t"


def build_history():
    """Returns named operations, one second apart. A connection's name starts with its port; 9 is a router's."""
    put = lambda key, value: Request([("ROW.PUT", TABLE, key, value)])  # noqa: E731
    get = lambda key, **options: Request([("ROW.GET", TABLE, key)], options)  # noqa: E731
    swap = Request([("ROW.CAS", TABLE, b"a", "EXPECT", b"1", "PUT", b"2")])
    transaction = Request([("ROW.PUT", TABLE, b"b", b"3"), ("ROW.PUT", TABLE, b"c", b"3")], is_transaction=True)
    info, scan = Request([("INFO",)]), Request([("ROW.SCAN", TABLE, "FROM", b"b", "REV")], {"AFTER": 0})
    forbidden = replace(Request([("ROW.GET", b"other", b"a")]), is_forbidden=True)
    export = Request([("EXPORT",)], {"AFTER": 0, "LATEST": None})
    records = [(TABLE, b"a", b"4"), (TABLE, b"b", b"3"), (TABLE, b"c", b"3"), (TABLE, b"d", b"5")]
    load = lambda marker, value: Request([("IMPORT", True, [(marker, []), (TABLE, [(b"a", value)])])])  # noqa: E731
    increment = lambda *parts: Request([("ROW.INCRBY", TABLE, b"n", *parts)])  # noqa: E731
    past = lambda command, *state: Request([command], {"AFTER": 0}, past_state=PastState(*state))  # noqa: E731
    past_records = [(TABLE, b"a", b"7"), (TABLE, b"n", b"17"), (b"t1",), (b"t2",)]
    rows = {
        "create": (Request([("TABLE.CREATE", TABLE)]), "1a", "OK", 1),
        "put": (put(b"a", b"1"), "1a", "OK", 2),
        "swap": (swap, "1a", "OK", 3),
        "conflict": (swap, "2a", "CONFLICT", 3),
        "refused": (put(b"a", b"refused"), "2a", "READONLY"),
        "invalid": (replace(put(bytes(4097), b""), is_invalid=True), "1a", "ERR"),
        "first_read": (get(b"z"), "3a", "OK", 3, 1),
        "latest": (get(b"z", AFTER=0, LATEST=None), "4a", "OK", 3, 1),
        "maxstale": (get(b"z", AFTER=0, MAXSTALE=1000), "5a", "OK", 3, 1),
        "after": (get(b"z", AFTER=3), "6a", "OK", 3, 1),
        "second_read": (get(b"z"), "3a", "OK", 3, 1),
        "get": (get(b"a"), "3a", "OK", 3, 1, b"2"),
        "info": (info, "7a", "OK", 3, 1, 1),
        "info_after_restart": (info, "7b", "OK", 3, 1, 1),
        "indeterminate": (transaction, "1a", "INDETERMINATE"),
        "begin": (Request([("SNAPSHOT.BEGIN",)], {"AFTER": 0}), "3b", "OK", 3, 1, "OK"),
        "pinned": (get(b"z"), "3b", "OK", 3, 1),
        "fence": (put(b"a", b"4"), "1b", "OK", 6),
        "expired": (get(b"z"), "3b", "EXPIRED"),
        "scan": (scan, "3c", "OK", 6, 2, [b"c", b"3", b"b", b"3"]),
        "second_scan": (scan, "3c", "OK", 6, 2, [b"c", b"3", b"b", b"3"]),
        "last_put": (put(b"d", b"5"), "1b", "OK", 7),
        "forbidden": (forbidden, "3c", "NOPERM"),
        "export": (export, "0a", "OK", 8, None, records),
        "import": (load(b"t1", b"6"), "0b", "OK", 10),
        "imported_get": (get(b"a"), "3c", "OK", 10, 2, b"6"),
        "killed_import": (load(b"t2", b"7"), "0c", "CONNECTION_LOST"),
        "failed_import": (load(b"t3", b"8"), "0d", "FAILED"),
        "last_export": (export, "0e", "OK", 20, None, [(TABLE, b"a", b"7"), (b"t1",), (b"t2",)]),
        "verify": (Request([("VERIFY",)]), "0f", "OK"),
        "increment": (increment(5), "9a", "OK", 21, None, [5]),
        "bounded": (increment(1, "MAX", 5), "9a", "CONFLICT", 21),
        "delayed": (increment(10), "9a", "INDETERMINATE"),
        "overtaking": (increment(1), "9b", "OK", 22, None, [6]),
        "routed_begin": (Request([("SNAPSHOT.BEGIN",)]), "9c", "OK", 22, 2, "OK"),
        "lost_snapshot": (get(b"n"), "9c", "EXPIRED"),
        "last_increment": (increment(1), "9b", "OK", 24, None, [17]),
        "count": (Request([("ROW.COUNT", TABLE, "FROM", b"b")]), "9b", "OK", 24, 2, 1),
        "keys": (Request([("ROW.SCAN", TABLE, "KEYSONLY")], {"AFTER": 0}), "9d", "OK", 22, 2, [b"a", b"n"]),
        "late_create": (Request([("TABLE.CREATE", b"t4")]), "1b", "OK", 25),  # At 39 s.
        "copy": (past(("EXPORT", "copy"), 38.5), "0g", "OK", 24, None, past_records),
        "changes": (past(("CHANGES",), 38.5), "0h", "OK", None, None, {25}),
        "past_export": (past(("EXPORT", "past_export"), 38.5, 24), "0i", "OK", 24, None, past_records),
        "restore": (past(("RESTORE", tuple(past_records)), 38.5, 24), "0j", "OK", 30),
        "restored_list": (Request([("TABLE.LIST",)]), "1b", "OK", 30, 2, [TABLE, b"t1", b"t2"]),
        "expired_export": (past(("EXPORT", "past_export"), 38.5), "0k", "BEFORE_HISTORY"),
        "search": (Request([("SEARCH", "store")]), "0l", "OK", None, None, []),
    }
    return {
        name: Operation(request, GROUP, int(connection_id[0]), connection_id, time, time + 0.1, *reply)
        for time, (name, (request, connection_id, *reply)) in enumerate(rows.items())
    }


def list_violated_checks(operations):
    get_interval = lambda first, last: (operations[first].send_time, operations[last].reply_time)  # noqa: E731
    faults, switchovers = [get_interval("delayed", "routed_begin")], [get_interval("increment", "bounded")]
    history = History(list(operations.values()), router_ports={9}, faults=faults, switchovers=switchovers)
    return set(Checker(history).check_history().violations)


def test_valid_history_passes():
    assert not list_violated_checks(build_history())


def test_indeterminate_write_may_have_no_effect():
    operations = build_history()
    operations["scan"].result = operations["second_scan"].result = []
    del operations["export"].result[1:3]
    assert not list_violated_checks(operations)


@pytest.mark.parametrize(
    ("name", "changes", "expected_check"),
    [
        ("get", {"result": b"1"}, "read_result"),
        ("get", {"result": b"refused"}, "read_result"),
        ("get", {"code": "NOTABLE"}, "read_result"),
        ("scan", {"result": [b"b", b"3"]}, "read_result"),
        ("scan", {"result": [b"b", b"3", b"c", b"3"]}, "read_result"),
        ("second_scan", {"result": []}, "read_result"),
        ("indeterminate", {"code": "UNAVAILABLE"}, "read_result"),
        ("fence", {"position": 4}, "read_result"),
        ("conflict", {"code": "OK", "position": 4}, "committed_write"),
        ("conflict", {"code": "EXISTS"}, "rejected_write"),
        ("conflict", {"position": 1}, "rejection_order"),
        ("last_put", {"position": 5}, "commit_order"),
        ("last_put", {"position": 2**53}, "commit_order"),
        ("last_put", {"reply_time": 100}, "write_timeout"),
        ("first_read", {"position": 2}, "first_read"),
        ("latest", {"position": 2}, "latest"),
        ("maxstale", {"position": 2}, "maxstale"),
        ("after", {"position": 2}, "after"),
        ("second_read", {"position": 2}, "session_order"),
        ("info_after_restart", {"position": 2}, "node_order"),
        ("info_after_restart", {"result": 2}, "checkpoint_identity"),
        ("second_scan", {"checkpoint_id": 1}, "checkpoint_order"),
        ("pinned", {"position": 4}, "snapshot_position"),
        ("pinned", {"code": "EXPIRED", "position": None}, "snapshot_expiry"),
        ("expired", {"code": "OK", "position": 3}, "snapshot_lifetime"),
        ("invalid", {"code": "UNAVAILABLE"}, "limit"),
        ("refused", {"code": "ERR"}, "error_code"),
        ("forbidden", {"code": "NOTABLE"}, "rights"),
        ("export", {"result": [(TABLE, b"a", b"4")]}, "export_result"),
        ("export", {"position": 6}, "latest"),
        ("imported_get", {"result": b"4"}, "read_result"),
        ("last_export", {"result": [(TABLE, b"a", b"7"), (b"t1",)]}, "export_result"),
        ("last_export", {"result": [(TABLE, b"a", b"6"), (b"t1",), (b"t2",)]}, "export_result"),
        ("last_export", {"result": [(TABLE, b"a", b"7"), (b"t2",)]}, "import_outcome"),
        ("killed_import", {"code": "FAILED"}, "import_outcome"),
        ("verify", {"code": "DAMAGED"}, "error_code"),
        ("last_increment", {"result": [27]}, "committed_write"),
        ("overtaking", {"connection_id": "9a"}, "committed_write"),
        ("delayed", {"node_port": 1}, "committed_write"),
        ("increment", {"code": "CONFLICT"}, "rejected_write"),
        ("bounded", {"code": "READONLY", "position": None}, "error_code"),
        ("bounded", {"code": "UNAVAILABLE", "position": None}, "switchover"),
        ("bounded", {"code": "INDETERMINATE", "position": None, "node_port": 1}, "switchover"),
        ("lost_snapshot", {"node_port": 8}, "snapshot_expiry"),
        ("count", {"result": 2}, "read_result"),
        ("keys", {"result": [b"a"]}, "read_result"),
        ("keys", {"connection_id": "9b"}, "session_order"),
        ("copy", {"result": [(b"t1",), (b"t2",)]}, "copy_result"),
        ("copy", {"position": 22}, "past_time"),
        ("copy", {"position": 25}, "past_time"),
        ("copy", {"code": "BEFORE_HISTORY", "position": None}, "window"),
        ("copy", {"code": "UNSTORED_LOG", "position": None}, "window"),
        ("expired_export", {"code": "EXIT_STATUS_1"}, "window"),
        ("changes", {"result": set()}, "listed_change"),
        ("past_export", {"position": 23}, "past_position"),
        ("restore", {"code": "INTERRUPTED", "position": None}, "read_result"),
        ("restored_list", {"result": [TABLE, b"t1", b"t2", b"t4"]}, "read_result"),
        ("search", {"result": ["a pack"]}, "store_erasure"),
    ],
)
def test_planted_violation_is_detected(name, changes, expected_check):
    operations = build_history()
    operations[name] = replace(operations[name], **changes)
    if name == "fence":  # No position is left for the indeterminate write whose rows the scans return.
        operations["scan"].position = operations["second_scan"].position = 4
    assert expected_check in list_violated_checks(operations)


@pytest.mark.parametrize(("table", "is_violation"), [(b"a:stock", True), (b"b:orders", False)])
def test_routed_read_below_another_connections_write_of_its_tenant_is_detected(table, is_violation):
    get = Request([("ROW.GET", b"a:orders", b"key")])
    operations = [
        Operation(get, None, 9, "reader", 0, 1, "OK", 1),
        Operation(Request([("ROW.DEL", table, b"key")]), None, 9, "writer", 2, 3, "OK", 2),
        Operation(get, None, 9, "reader", 4, 5, "OK", 1),
    ]
    verdict = Checker(History(operations, router_ports={9})).check_history()
    assert list(verdict.violations) == ["tenant_order"] * is_violation


@pytest.mark.parametrize(
    ("token", "later_position", "is_violation"), [(2, 10**15, False), (1, 10**15, True), (2, 5, True), (2, 1, True)]
)
def test_diverged_outside_a_gap_is_detected(token, later_position, is_violation):
    get = lambda **options: Request([("ROW.GET", TABLE, b"key")], options)  # noqa: E731
    operations = [
        Operation(get(), None, 1, "reader", 0, 1, "OK", 1),
        Operation(get(AFTER=token), None, 1, "reader", 2, 3, "DIVERGED"),
        Operation(get(), None, 1, "reader", 4, 5, "OK", later_position),
    ]
    assert list(Checker(History(operations)).check_history().violations) == ["error_code"] * is_violation


@pytest.mark.parametrize(
    ("promotion_time", "duration_s", "is_violation"),
    [(21, 5, False), (21, 11, True), (1, 3.9, False), (1, 5, True), (29, 5, True)],
)
def test_routed_write_may_wait_longer_only_in_a_planned_switchover(promotion_time, duration_s, is_violation):
    write = Operation(Request([("ROW.DEL", TABLE, b"key")]), None, 9, "writer", 20, 20 + duration_s, "OK", 1)
    history = History([write], router_ports={9}, faults=[(0, 10), (19, 30)], promotion_times=[promotion_time])
    assert list(Checker(history).check_history().violations) == ["write_timeout"] * is_violation
