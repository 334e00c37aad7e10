"""`fstore import --abort` on a full store must outlast one stalled DELETE."""

import pytest

from harness.transfer import IMPORTED_PACK_PREFIX, generate_tables, run_command, run_successfully, write_shuffled_file

FULL_STORE = {"fault": "status_507", "methods": ["PUT"]}
STALL = {"fault": "stall", "methods": ["DELETE"], "key_contains": IMPORTED_PACK_PREFIX, "count": 1}


@pytest.mark.page_store
@pytest.mark.parametrize("faults", [pytest.param([], id="control"), pytest.param([STALL], id="stall")])
def test_abort_repeats_a_stalled_deletion(cluster, faults):
    cluster.start_primary(write_timeout="1s")
    path = write_shuffled_file(cluster.directory / "rows.jsonl", generate_tables("a:", [100]))
    import_id = run_successfully(cluster, "import", path, stage=True).strip()
    cluster.page_store.set_faults(FULL_STORE, *faults)
    result = run_command(cluster, "import", abort=import_id, retry_timeout="12s")
    assert result.returncode == 0, result.stderr
    assert not cluster.store.list_objects(IMPORTED_PACK_PREFIX)
