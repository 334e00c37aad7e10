import pytest

from audit.backup_faults import FullStoreAudit
from audit.test_guarantees import run_audit


@pytest.mark.page_store
@pytest.mark.heavy
def test_full_store_keeps_the_guarantees(cluster, pytestconfig):
    audit = FullStoreAudit(cluster, pytestconfig.getoption("--seed"))
    run_audit(audit, cluster, pytestconfig, ["window", "past_export_result", "import_outcome"])
