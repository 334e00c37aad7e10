import pytest

from audit.log_node_faults import LogNodeAudit
from audit.test_guarantees import assert_no_violations

PART_COUNT = 7


@pytest.mark.page_store
@pytest.mark.parametrize("part_index", range(PART_COUNT))
def test_aimed_faults_keep_the_guarantees(cluster, pytestconfig, part_index):
    """The parts together inject every fault once."""
    if not pytestconfig.getoption("--long"):
        pytest.skip("needs --long")
    seed = pytestconfig.getoption("--seed")
    audit = LogNodeAudit(cluster, seed)
    audit.fault_names = audit.fault_names[part_index::PART_COUNT]
    history = audit.record_history(is_long=True)
    print("events", dict(audit.event_counts), "operations", len(history.operations))
    check_counts = assert_no_violations(history, cluster.directory / "history.pickle", seed)
    assert all(check_counts[name] for name in ("committed_write", "latest", "maxstale", "first_read", "tenant_order"))
