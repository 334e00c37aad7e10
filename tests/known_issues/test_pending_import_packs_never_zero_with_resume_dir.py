"""With `fstore import --stage --resume-dir`, fstore_standby_pending_import_packs never returns to 0."""

import time

import pytest

from harness.standby import Copier
from harness.transfer import IMPORTED_PACK_PREFIX, generate_tables, run_successfully, write_shuffled_file
from harness.waiting import poll_until, wait_until

pytestmark = pytest.mark.known_issue("the copier counts packs that the import never uploads")


@pytest.fixture(autouse=True)
def _use_defaults(monkeypatch):
    monkeypatch.setenv("FSTORE_CREATE_HISTORY", "24h")


def test_pending_import_packs_reach_zero(cluster, standby, tmp_path, has_trigger):
    writer = cluster.start_primary().connect()
    copier = Copier(cluster, standby)
    copier.wait_for_position(writer.write("TABLE.CREATE", "orders"))
    path = write_shuffled_file(tmp_path / "rows.jsonl", generate_tables("imported:", [500]))
    run_successfully(cluster, "import", path, stage=True, resume_dir=has_trigger and tmp_path / "resume")
    wait_until(
        lambda: copier.get_metric("pending_import_packs") or standby.store.list_objects(IMPORTED_PACK_PREFIX),
        "the copier lists the import",
    )
    time.sleep(2)

    assert poll_until(lambda: copier.get_metric("pending_import_packs") == 0, 30), (
        f"expected 0 pending packs within 30 s of the upload, got "
        f"{copier.get_metric('pending_import_packs'):g}; the source "
        f"has {cluster.store.list_objects(IMPORTED_PACK_PREFIX)}, and the standby "
        f"{standby.store.list_objects(IMPORTED_PACK_PREFIX)}. The copier's log ends "
        f"with:\n{copier.process.read_log()[-500:]}"
    )
