"""Thinning the kept checkpoints of imports detects damage to the earlier log without reading it once for each."""

import json

import pytest

from harness.transfer import generate_tables, run_successfully, write_shuffled_file
from harness.waiting import wait_until

SEGMENT_COUNT = 2100
IMPORT_COUNT = 5


def count_kept_checkpoints(cluster):
    return len(json.loads(run_successfully(cluster, "history", json=True))["checkpoints"])


@pytest.mark.page_store
def test_thinning_does_not_repeat_the_verification_of_the_log(cluster, tmp_path):
    primary = cluster.start_primary(create_history="24h")
    writer = primary.connect()
    writer.write("TABLE.CREATE", "t")
    for _ in range(SEGMENT_COUNT):
        writer.write("ROW.PUT", "t", "k", "v")
    path = write_shuffled_file(tmp_path / "rows.jsonl", generate_tables("a:", [1]))
    # Only the thinning reads this segment: it is neither the first nor among the samples of `fstore history`.
    key = sorted(cluster.store.list_objects("log/0000000001/"))[2]
    cluster.page_store.set_faults({"fault": "stall", "delay_ms": 1, "methods": ["GET"], "key_contains": key})

    for _ in range(IMPORT_COUNT):
        run_successfully(cluster, "import", path, replace=True)
        primary.wait_for_checkpoint(writer.write("ROW.PUT", "t", "k", "v"))
        # One further checkpoint stays until the long log before it is read again.
        wait_until(lambda: count_kept_checkpoints(cluster) <= 3, "the previous import's checkpoint is thinned")
    assert 1 <= cluster.page_store.get_injection_count() <= 2  # A slow GET may be repeated.


@pytest.mark.parametrize("fault", ["deletion", "truncation", "bit_flip"])
def test_position_after_a_segment_damaged_since_its_verification_stays_restorable(cluster, tmp_path, fault):
    primary = cluster.start_primary(create_history="24h")
    writer = primary.connect()
    writer.write("TABLE.CREATE", "t")
    for _ in range(10):
        writer.write("ROW.PUT", "t", "k", "v")
    path = write_shuffled_file(tmp_path / "rows.jsonl", generate_tables("a:", [1]))
    key = sorted(cluster.store.list_objects("log/0000000001/"))[4]

    def import_and_wait_for_verification():
        run_successfully(cluster, "import", path, replace=True)
        primary.wait_for_checkpoint(writer.write("ROW.PUT", "t", "k", "v"))
        wait_until(
            lambda: "not thinning" in primary.read_log() or count_kept_checkpoints(cluster) == 2,
            "the previous import's checkpoint is thinned or fails its verification",
        )

    import_and_wait_for_verification()
    import_and_wait_for_verification()
    body = cluster.store.get_object(key)
    if fault == "deletion":
        cluster.store.delete_object(key)
    else:
        cluster.store.put_object(key, body[:-1] + (b"" if fault == "truncation" else bytes([body[-1] ^ 1])))
    position = writer.write("ROW.PUT", "t", "k", "after the fault")
    run_successfully(cluster, "export", position=position)
    import_and_wait_for_verification()
    run_successfully(cluster, "export", position=position, retry_timeout="2s")
