"""`fstore import --abort` does not report success for an import that may have been committed."""

import pytest

from harness.transfer import generate_tables, read_tables, run_command, run_successfully, write_shuffled_file
from harness.waiting import wait_until


def test_abort_fails_after_the_primary_has_forgotten_the_commit(cluster, tmp_path):
    primary = cluster.start_primary(create_history="0s")
    client = primary.connect()
    tables = generate_tables("a:", [10])
    path = write_shuffled_file(tmp_path / "rows.jsonl", tables)
    aborted_id = run_successfully(cluster, "import", path, stage=True).strip()
    run_successfully(cluster, "import", abort=aborted_id)
    import_id = run_successfully(cluster, "import", path, stage=True, lease="6s").strip()
    run_successfully(cluster, "import", commit=import_id)
    wait_until(lambda: run_command(cluster, "import", commit=import_id).returncode == 1, "the commit is forgotten")
    primary.wait_for_checkpoint(client.write("TABLE.CREATE", "other"))

    result = run_command(cluster, "import", abort=import_id)
    assert result.returncode == 1
    assert f"import {import_id} is already committed" in result.stderr
    result = run_command(cluster, "import", abort=aborted_id)
    assert (result.returncode, f"import {aborted_id} ended before the history" in result.stderr) == (1, True), result
    assert read_tables(client, "a:") == tables
    assert "already committed or unknown" in run_command(cluster, "import", abort=int(import_id) + 1).stderr


@pytest.mark.page_store
@pytest.mark.parametrize("is_dropped", [False, True])
def test_abort_finds_a_forgotten_commit_whose_tables_no_checkpoint_has(cluster, tmp_path, is_dropped):
    primary = cluster.start_primary(create_history="24h")
    path = write_shuffled_file(tmp_path / "rows.jsonl", generate_tables("a:", [10]))
    aborted_id = run_successfully(cluster, "import", path, stage=True).strip()
    run_successfully(cluster, "import", abort=aborted_id)
    import_id = run_successfully(cluster, "import", path, stage=True, lease="6s").strip()
    if not is_dropped:
        cluster.page_store.set_faults({"fault": "status_503", "methods": ["PUT"], "key_contains": ".manifest"})
    run_successfully(cluster, "import", commit=import_id)
    wait_until(lambda: run_command(cluster, "import", commit=import_id).returncode == 1, "the commit is forgotten")
    if is_dropped:
        primary.wait_for_checkpoint(primary.connect().write("TABLE.DROP", "a:0"))

    result = run_command(cluster, "import", abort=import_id)
    assert result.returncode == 1
    assert f"import {import_id} is already committed" in result.stderr
    run_successfully(cluster, "import", abort=aborted_id)


def test_abort_fails_for_a_dropped_import_without_a_history(cluster, tmp_path):
    primary = cluster.start_primary(create_history="0s")
    path = write_shuffled_file(tmp_path / "rows.jsonl", generate_tables("a:", [10]))
    import_id = run_successfully(cluster, "import", path, stage=True, lease="6s").strip()
    run_successfully(cluster, "import", commit=import_id)
    wait_until(lambda: run_command(cluster, "import", commit=import_id).returncode == 1, "the commit is forgotten")
    primary.wait_for_checkpoint(primary.connect().write("TABLE.DROP", "a:0"))
    assert run_command(cluster, "import", abort=import_id).returncode == 1


def test_lost_manifest_does_not_prevent_the_abort_of_later_ids(cluster, tmp_path):
    primary = cluster.start_primary()
    path = write_shuffled_file(tmp_path / "rows.jsonl", generate_tables("a:", [10]))
    closed_id, open_id = (run_successfully(cluster, "import", path, stage=True).strip() for _ in range(2))
    run_successfully(cluster, "import", abort=closed_id)
    primary.wait_for_checkpoint(primary.connect().write("TABLE.CREATE", "other"))
    keys = cluster.store.list_objects("checkpoints/")
    cluster.store.delete_object(max(key for key in keys if key.endswith(".manifest")))
    run_command(cluster, "import", "--abort", closed_id, open_id)
    assert run_command(cluster, "import", commit=open_id).returncode == 1
