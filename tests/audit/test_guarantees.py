from collections import Counter
from dataclasses import replace

import pytest

from audit.checker import Checker, History
from audit.faults import Audit


@pytest.mark.page_store
def test_history_under_faults_keeps_the_guarantees(cluster, pytestconfig):
    seed, is_long = pytestconfig.getoption("--seed"), pytestconfig.getoption("--long")
    audit = Audit(cluster, seed)
    history = audit.record_history(round_count=4 if is_long else 1, background_load=is_long)
    verdict = Checker(history).check_history()
    print(f"seed {seed}, longest recovery {max(audit.recovery_times_s):.1f} s")
    print("replies", dict(Counter(f"{each.request.kind} {each.code}" for each in history.operations)))
    print("checks", dict(verdict.check_counts))
    assert not verdict.violations, f"--seed={seed}\n{verdict.format_violations()}"

    # The replay must not be so permissive on a real history that it accepts a refused write that took effect.
    bank_operations = [each for each in history.operations if each.group == b"audit-bank/"]
    commits = [each for each in bank_operations if each.is_committed]
    planted = commits[len(commits) // 2]
    operations = [
        replace(each, code="READONLY", position=None) if each is planted else each for each in bank_operations
    ]
    assert "read_result" in Checker(History(operations, history.pauses)).check_history().violations
