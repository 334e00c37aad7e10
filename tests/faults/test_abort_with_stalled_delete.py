"""`fstore import --abort` on a full store must outlast stalled and slow DELETEs."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.transfer import IMPORTED_PACK_PREFIX, generate_tables, run_command, run_successfully, write_shuffled_file

FULL_STORE = {"fault": "status_507", "methods": ["PUT"]}
STALL = {"fault": "stall", "methods": ["DELETE"], "key_contains": IMPORTED_PACK_PREFIX, "count": 1}


def stage_import(cluster):
    cluster.start_primary(write_timeout="1s")
    path = write_shuffled_file(cluster.directory / "rows.jsonl", generate_tables("a:", [100]))
    return run_successfully(cluster, "import", path, stage=True).strip()


@pytest.mark.log_nodes
@pytest.mark.page_store
@pytest.mark.parametrize("faults", [pytest.param([], id="control"), pytest.param([STALL], id="stall")])
def test_abort_repeats_a_stalled_deletion(cluster, faults):
    import_id = stage_import(cluster)
    cluster.page_store.set_faults(FULL_STORE, *faults)
    result = run_command(cluster, "import", abort=import_id, retry_timeout="12s")
    assert result.returncode == 0, result.stderr
    assert not cluster.store.list_objects(IMPORTED_PACK_PREFIX)


@pytest.mark.log_nodes
@pytest.mark.page_store
def test_deletions_of_a_large_import_do_not_expire_in_the_queue(cluster):
    import_id = stage_import(cluster)
    key_prefix = min(cluster.store.list_objects(IMPORTED_PACK_PREFIX))[:-4]
    with ThreadPoolExecutor(8) as executor:
        list(executor.map(lambda index: cluster.store.put_object(f"{key_prefix}{index}", b"pack"), range(1000, 1450)))
    slow_deletions = {"fault": "stall", "delay_ms": 600, "methods": ["DELETE"], "key_contains": IMPORTED_PACK_PREFIX}
    cluster.page_store.set_faults(FULL_STORE, slow_deletions)
    result = run_command(cluster, "import", abort=import_id, retry_timeout="12s")
    assert result.returncode == 0, result.stderr
    assert "expired before it was sent" not in result.stderr
    assert not cluster.store.list_objects(IMPORTED_PACK_PREFIX)
