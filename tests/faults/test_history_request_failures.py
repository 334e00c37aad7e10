"""The store fails only the requests for one object or directory of the history."""

import time
from datetime import UTC, datetime

import pytest

from harness.transfer import generate_tables, run_successfully, write_shuffled_file
from harness.waiting import wait_until

pytestmark = pytest.mark.page_store

RETRY_TIMEOUT_S = 3


@pytest.mark.xfail(reason="a later segment could show that the time is ambiguous", strict=True)
def test_export_at_a_time_does_not_wait_for_an_undeliverable_later_segment(cluster):
    writer = cluster.start_primary(create_history="1h").connect()
    writer.write("TABLE.CREATE", "t")
    writer.write("ROW.PUT", "t", "k", "expected")
    time.sleep(0.01)
    target_time = datetime.now(UTC).isoformat(timespec="milliseconds")
    time.sleep(0.01)
    for _ in range(5):
        writer.write("ROW.PUT", "t", "k", "later")
    key = sorted(cluster.store.list_objects("log/0000000001/"))[-2]
    cluster.page_store.set_faults({"fault": "status_503", "methods": ["GET"], "key_contains": key})

    start_time = time.monotonic()
    assert "expected" in run_successfully(cluster, "export", at=target_time, retry_timeout=f"{RETRY_TIMEOUT_S}s")
    assert time.monotonic() - start_time < RETRY_TIMEOUT_S


@pytest.mark.parametrize(
    "has_import",
    [False, pytest.param(True, marks=pytest.mark.xfail(reason="an import's checkpoint must be kept", strict=True))],
)
def test_checkpoints_continue_while_puts_of_the_history_fail(cluster, tmp_path, has_import):
    primary = cluster.start_primary(create_history="1h")
    writer = primary.connect()
    writer.write("TABLE.CREATE", "t")
    path = write_shuffled_file(tmp_path / "rows.jsonl", generate_tables("a:", [1]))
    for _ in range(2):  # The history holds the pack of the first import.
        run_successfully(cluster, "import", path, replace=True)
        primary.wait_for_checkpoint(writer.write("ROW.PUT", "t", "k", "v"))
    key_part = ".packs-" if has_import else "history/"  # No import opens if all PUTs under history/ fail.
    cluster.page_store.set_faults({"fault": "status_503", "methods": ["PUT"], "key_contains": key_part})

    if has_import:
        run_successfully(cluster, "import", path, replace=True)
    position = writer.write("ROW.PUT", "t", "k", "v")
    wait_until(
        lambda: int(primary.get_info()["checkpoint_position"]) >= position,
        "the next checkpoint is published",
        timeout_s=5 if has_import else 30,
    )
