"""String commands, expiry and the change feed under the faults of the routers' and the log nodes' audits."""

from collections import Counter
from dataclasses import replace

import pytest

from audit.log_node_faults import LogNodeAudit
from audit.router_faults import RouterAudit
from audit.string_checker import TABLE, FeedReply, StringChecker, StringOperation
from audit.strings import FEED_OPTIONS, create_string_tasks, load_string_entries
from audit.test_aimed_log_faults import PART_COUNT
from audit.test_guarantees import assert_no_violations
from harness.feed import read_feed

REQUIRED_CHECKS = ["linearizable", "write_outcome", "condition", "deadline", "expired_before_sweep", "sweep_time"]


class StringAudit(RouterAudit):
    def _list_operators(self):
        with self._access.connect_client(self._find_primary().port) as client:
            client.write("TABLE.CREATE", TABLE)
        return [create_string_tasks]

    def check_strings(self):
        with self._access.connect_client(self._find_primary().port) as client:
            end_position = client.read("TABLE.LIST", "LIMIT", 0, "LATEST", "WAIT", 30_000).position
            records = read_feed(client, 0, end_position, *FEED_OPTIONS, "LIMIT", 100_000)
        entries = load_string_entries(self._environment)
        print("string replies", dict(Counter(f"{getattr(each, 'name', 'LOG.READ')} {each.code}" for each in entries)))
        return StringChecker(records).check_entries(entries)


class LogNodeStringAudit(StringAudit, LogNodeAudit):
    pass


@pytest.mark.page_store
@pytest.mark.parametrize("part_index", [None, *range(PART_COUNT)], ids=lambda index: f"part_{index}".lower())
def test_strings_expiry_and_the_feed_keep_the_guarantees(cluster, pytestconfig, monkeypatch, part_index):
    """With a `part_index`, it injects that part of the faults that are aimed at log nodes."""
    if not pytestconfig.getoption("--long"):
        pytest.skip("needs --long")
    monkeypatch.setenv("FSTORE_CREATE_HISTORY", "24h")
    seed = pytestconfig.getoption("--seed")
    audit = StringAudit(cluster, seed) if part_index is None else LogNodeStringAudit(cluster, seed)
    if isinstance(audit, LogNodeAudit):
        audit.fault_names = audit.fault_names[part_index::PART_COUNT]
    history = audit.record_history(is_long=False)
    verdict = audit.check_strings()
    print("faults", len(history.faults), "operations", len(history.operations), "strings", dict(verdict.check_counts))
    assert not verdict.violations, f"--seed={seed}\n{verdict.format_violations()}"
    assert all(verdict.check_counts[name] for name in REQUIRED_CHECKS), verdict.check_counts
    assert_no_violations(history, cluster.directory / "history.pickle", seed)


RECORDS = [
    [1, [[b"create", TABLE, None, None]]],
    [2, [[b"put", TABLE, b"a", b"1", 110]]],
    [3, [[b"put", TABLE, b"b", b"2"]]],
    [5, [[b"expire", TABLE, b"a", None]]],
]
ENTRIES = {
    "first_write": StringOperation("SET", 9, 12, key=b"a", value=b"1", duration_ms=100),
    "second_write": StringOperation("SETNX", 20, 50, values={b"a": b"1", b"b": None}, key=b"b", value=b"2"),
    "new_read": StringOperation("GET", 25, 30, values={b"b": b"2"}),
    "later_read": StringOperation("GET", 35, 40, values={b"b": b"2"}),
    "expired_read": StringOperation("ROW.MGET", 120, 125, values={b"a": None}, position=4),
    "last_read": StringOperation("GET", 130, 135, values={b"a": None}),
    "refused_write": StringOperation("SET", 140, 145, code="UNAVAILABLE", key=b"a", value=b"3"),
    "feed": FeedReply(2, 150, "OK", 5, RECORDS[2:]),
}


@pytest.mark.parametrize(
    ("name", "changes", "expected_check"),
    [
        ("later_read", {"values": {b"b": None}}, "linearizable"),
        ("later_read", {"values": {b"a": None}}, "linearizable"),
        ("new_read", {"send_time_ms": 15, "reply_time_ms": 18}, "linearizable"),
        ("last_read", {"values": {b"a": b"1"}}, "linearizable"),
        ("expired_read", {"position": 2}, "linearizable"),
        ("first_write", {"duration_ms": 200}, "deadline"),
        ("first_write", {"code": "UNAVAILABLE"}, "write_outcome"),
        ("first_write", {"value": b"other"}, "known_write"),
        ("refused_write", {"code": "OK"}, "write_outcome"),
        ("second_write", {"values": {b"b": b"0"}}, "condition"),
        ("feed", {"records": RECORDS[3:]}, "feed"),
        ("feed", {"reply_time_ms": 100}, "sweep_time"),
        ("feed", {"code": "EXPIRED"}, "error_code"),
    ],
)
def test_checker_detects_a_planted_violation(name, changes, expected_check):
    assert not StringChecker(RECORDS).check_entries(ENTRIES.values()).violations
    entry = ENTRIES[name]
    planted = entry._replace(**changes) if isinstance(entry, FeedReply) else replace(entry, **changes)
    assert expected_check in StringChecker(RECORDS).check_entries((ENTRIES | {name: planted}).values()).violations
