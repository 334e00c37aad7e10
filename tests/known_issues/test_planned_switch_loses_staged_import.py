"""A staged import cannot be committed after a planned switch, although its lease and its packs have been copied."""

import time

import pytest

from harness.standby import Copier, get_log_end
from harness.transfer import generate_tables, read_tables, run_command, run_successfully, write_shuffled_file
from harness.waiting import poll_until

pytestmark = pytest.mark.known_issue("the standby lacks the import's markers")


@pytest.fixture(autouse=True)
def _use_defaults(monkeypatch):
    monkeypatch.setenv("FSTORE_CREATE_HISTORY", "24h")


def test_staged_import_survives_a_planned_switch(cluster, standby, tmp_path, has_trigger):
    primary = cluster.start_primary()
    copier = Copier(cluster, standby)
    copier.wait_for_position(primary.connect().write("TABLE.CREATE", "orders"))
    tables = generate_tables("imported:", [500])
    path = write_shuffled_file(tmp_path / "rows.jsonl", tables)
    import_id = int(run_successfully(cluster, "import", path, stage=True, lease="12h"))
    time.sleep(3)
    assert poll_until(lambda: copier.get_metric("pending_import_packs") == 0, 30)

    assert primary.stop() == 0
    copier.wait_for_position(get_log_end(cluster))
    target = standby if has_trigger else cluster
    successor = target.start_primary()
    copier.process.wait_for_exit() if has_trigger else copier.process.kill()

    result = run_command(target, "import", commit=import_id)
    assert result.returncode == 0, f"expected the staged import {import_id} to commit, got: {result.stderr}"
    assert read_tables(successor.connect(), "imported:") == tables
