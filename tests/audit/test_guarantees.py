import gc
import pickle
import re
from collections import Counter
from dataclasses import replace

import pytest

from audit.backup_faults import BackupAudit
from audit.cache_faults import CacheAudit
from audit.checker import Checker, History
from audit.faults import Audit
from audit.history import ANY_NODE
from audit.hot_page_faults import HotPageAudit
from audit.router_faults import LongRouterAudit, RouterAudit
from audit.upgrade_faults import FormatUpgradeAudit, UpgradeAudit


@pytest.fixture(autouse=True)
def _disable_garbage_collection():
    """Its passes over the history would take as long as the checks."""
    gc.disable()
    yield
    gc.enable()


def assert_no_violations(history, output_path, seed):
    """Returns how often each check was evaluated."""
    verdict = Checker(history).check_history()
    print("replies", dict(Counter(f"{each.request.kind} {each.code}" for each in history.operations)))
    indirect_operations = [each for each in history.operations if each.node_port == ANY_NODE]
    print(
        "tools and library", dict(Counter(f"{each.request.commands[0][0]} {each.code}" for each in indirect_operations))
    )
    failures = [
        each.result.splitlines()[-1:] for each in indirect_operations if each.code in ("FAILED", "EXIT_STATUS_1")
    ]
    print("tool errors", dict(Counter(re.sub(r'\d+|".*"', "_", "".join(lines)[25:90]) for lines in failures)))
    print("checks", dict(verdict.check_counts))
    if verdict.violations:
        output_path.write_bytes(pickle.dumps(history))
    assert not verdict.violations, f"--seed={seed}\n{verdict.format_violations()}"
    return verdict.check_counts


def run_audit(audit, cluster, pytestconfig, required_checks=("rights", "import_outcome", "export_result")):
    seed = pytestconfig.getoption("--seed")
    history = audit.record_history(pytestconfig.getoption("--long"))
    audit.drop_all_tables()
    print(f"seed {seed}, longest recovery {max(audit.recovery_times_s):.1f} s")
    check_counts = assert_no_violations(history, cluster.directory / "history.pickle", seed)
    for name in required_checks:
        assert check_counts[name] > 0, f"{name} was never checked"
    return history


@pytest.mark.page_store
@pytest.mark.history(window="10s")
@pytest.mark.log_nodes
def test_history_under_faults_keeps_the_guarantees(cluster, pytestconfig):
    audit = Audit(cluster, pytestconfig.getoption("--seed"))
    history = run_audit(audit, cluster, pytestconfig)

    # The replay must not be so permissive on a real history that it accepts a refused write that took effect.
    bank_operations = [each for each in history.operations if each.group == b"audit-bank/"]
    commits = [each for each in bank_operations if each.is_committed]
    planted = commits[len(commits) // 2]
    operations = [
        replace(each, code="READONLY", position=None) if each is planted else each for each in bank_operations
    ]
    assert "read_result" in Checker(History(operations, history.pauses)).check_history().violations

    audit.wait_until_packs_are_collected()


@pytest.mark.page_store
@pytest.mark.history(window="10s")
@pytest.mark.log_nodes
def test_disks_peers_and_a_copy_keep_the_guarantees(cluster, pytestconfig):
    seed = pytestconfig.getoption("--seed")
    audit = CacheAudit(cluster, seed)
    run_audit(audit, cluster, pytestconfig)
    check_counts = assert_no_violations(audit.copy_history, cluster.directory / "copy-history.pickle", seed)
    assert check_counts["committed_write"] > 1, "the copy never diverged"
    print("highest counters", audit.highest_counters)
    assert all(audit.highest_counters.values()), audit.highest_counters
    audit.wait_until_packs_are_collected()


@pytest.mark.page_store
@pytest.mark.history
@pytest.mark.log_nodes
def test_routers_and_switchovers_keep_the_guarantees(cluster, pytestconfig):
    audit_type = LongRouterAudit if pytestconfig.getoption("--long") else RouterAudit
    audit = audit_type(cluster, pytestconfig.getoption("--seed"))
    run_audit(audit, cluster, pytestconfig, ["rights", "switchover", "snapshot_position", "tenant_order"])
    print("highest counters", audit.highest_counters)
    if not pytestconfig.getoption("--long"):  # One failure of the primary may find no routed write in flight.
        del audit.highest_counters["writes_indeterminate_total"]
    assert all(audit.highest_counters.values()), audit.highest_counters


@pytest.mark.page_store
@pytest.mark.log_nodes
def test_restores_copies_and_purges_keep_the_guarantees(cluster, pytestconfig):
    audit = BackupAudit(cluster, pytestconfig.getoption("--seed"))
    required_checks = ["past_export_result", "restore_result", "copy_result", "store_erasure"]
    if pytestconfig.getoption("--long"):
        required_checks += ["committed_restore", "past_position", "past_time", "listed_change", "cache_erasure"]
    run_audit(audit, cluster, pytestconfig, required_checks)
    if pytestconfig.getoption("--long"):
        audit.wait_until_packs_are_collected()


@pytest.mark.page_store
@pytest.mark.released
def test_upgrade_under_faults_keeps_the_guarantees(cluster, pytestconfig, released_binary):
    audit = UpgradeAudit(cluster, pytestconfig.getoption("--seed"), released_binary)
    run_audit(audit, cluster, pytestconfig)
    print("kept disks", audit.kept_disk_count)
    assert audit.kept_disk_count > 0, "no upgraded node used the packs that its earlier version had cached"
    audit.wait_until_packs_are_collected()


@pytest.mark.page_store
@pytest.mark.released
def test_format_upgrade_under_faults_keeps_the_guarantees(cluster, pytestconfig, released_binary):
    audit = FormatUpgradeAudit(cluster, pytestconfig.getoption("--seed"), released_binary)
    run_audit(audit, cluster, pytestconfig, required_checks=())


@pytest.mark.page_store
@pytest.mark.heavy
@pytest.mark.history
def test_restarts_with_hot_pages_keep_the_guarantees(cluster, pytestconfig):
    audit = HotPageAudit(cluster, pytestconfig.getoption("--seed"))
    run_audit(audit, cluster, pytestconfig)
    print("loaded hot pages", audit.list_loaded_page_counts())
    assert any(audit.list_loaded_page_counts()), "no node loaded hot pages"
