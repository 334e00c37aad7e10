"""After the primary's clock goes back, an earlier time selects no state with later writes."""

import json
import time
from datetime import UTC, datetime

import pytest

from harness.clock import preload_clock_library
from harness.transfer import run_command, run_successfully
from harness.waiting import wait_until


def read_current_time(margin_s=0.02):
    time.sleep(margin_s)
    text = datetime.now(UTC).isoformat(timespec="milliseconds")
    time.sleep(margin_s)
    return text


def count_kept_checkpoints(cluster):
    return len(json.loads(run_successfully(cluster, "history", json=True))["checkpoints"])


def assert_original_or_refused(cluster, target_time):
    result = run_command(cluster, "export", prefix="acme:", at=target_time)
    assert "original" in result.stdout or "ambiguous" in result.stderr, result


@pytest.mark.parametrize("database_age_s", [0, 60])
@pytest.mark.parametrize(("step_s", "has_import"), [(600, False), (30, True)])
def test_checkpoint_that_was_kept_after_the_step_hides_nothing(cluster, tmp_path, step_s, has_import, database_age_s):
    set_clock_offset = preload_clock_library(cluster, tmp_path)
    set_clock_offset(-database_age_s)
    primary = cluster.start_primary(create_history="24h")
    wait_until(lambda: count_kept_checkpoints(cluster) == 1, "the history starts")
    set_clock_offset(0)
    client = primary.connect()
    client.write("TABLE.CREATE", "acme:orders", "acme:carts", "other:orders")
    client.write("ROW.PUT", "acme:orders", "1", "original")
    target_time = read_current_time()
    client.write("TABLE.DROP", "acme:carts")
    primary.wait_for_checkpoint(client.write("ROW.PUT", "acme:orders", "1", "overwritten"))

    set_clock_offset(-step_s)
    if has_import:
        (tmp_path / "rows.jsonl").write_text(json.dumps({"table": "other:new", "key": "1", "value": "1"}))
        run_successfully(cluster, "import", tmp_path / "rows.jsonl")
    primary.wait_for_checkpoint(client.write("ROW.PUT", "other:orders", "1", "1"))
    wait_until(lambda: count_kept_checkpoints(cluster) > 1, "a checkpoint is kept")
    set_clock_offset(0)
    primary.wait_for_checkpoint(client.write("ROW.PUT", "other:orders", "2", "2"))

    assert_original_or_refused(cluster, target_time)
    assert "drop acme:carts" in run_successfully(cluster, "history", prefix="acme:", since=target_time)


def test_step_inside_a_joined_segment_is_noticed(cluster, tmp_path):
    """With log nodes, the writes of 250 ms share a segment."""
    set_clock_offset = preload_clock_library(cluster, tmp_path)
    set_clock_offset(-60)  # The database is then older than the step.
    cluster.uses_log_nodes = True
    primary = cluster.start_primary(create_history="24h")
    wait_until(lambda: count_kept_checkpoints(cluster) == 1, "the history starts")
    set_clock_offset(0)
    client = primary.connect()
    client.write("TABLE.CREATE", "acme:orders", "other:orders")
    primary.wait_for_checkpoint(client.write("ROW.PUT", "acme:orders", "1", "original"))
    client.write("ROW.PUT", "other:orders", "1", "1")
    target_time = read_current_time()
    client.write("ROW.PUT", "acme:orders", "1", "overwritten")
    set_clock_offset(-30)
    client.write("ROW.PUT", "other:orders", "2", "2")
    assert_original_or_refused(cluster, target_time)
