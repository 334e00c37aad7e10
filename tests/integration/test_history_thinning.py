"""Thinning the kept checkpoints of imports detects damage to the earlier log without reading it once for each."""

import json
import time

import pytest

from harness.request_gate import start_request_gate
from harness.store import format_store_url
from harness.transfer import SHORT_RETENTION, generate_tables, run_successfully, write_shuffled_file
from harness.waiting import wait_until

SEGMENT_COUNT = 2100
IMPORT_COUNT = 5
REREAD_DELAY_PER_SEGMENT_S = 0.05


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
    first_pass_count = cluster.page_store.get_injection_count()

    time.sleep(SEGMENT_COUNT * REREAD_DELAY_PER_SEGMENT_S)
    wait_until(lambda: count_kept_checkpoints(cluster) == 2, "the deferred checkpoint is thinned")
    assert 1 <= cluster.page_store.get_injection_count() - first_pass_count <= 2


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


def import_table(cluster, name):
    path = write_shuffled_file(cluster.directory / "rows.jsonl", {name: {b"key": b"value"}})
    position = int(run_successfully(cluster, "import", path).split()[-1])
    cluster.nodes[0].wait_for_checkpoint(position)


@pytest.mark.page_store
@pytest.mark.parametrize("has_false_not_found", [False, True])
def test_checkpoint_after_a_damaged_one_stays_if_the_damaged_one_stays(cluster, has_false_not_found):
    primary = cluster.start_primary(create_history="24h", **SHORT_RETENTION)
    client = primary.connect()
    client.write("TABLE.CREATE", "t")
    for index in range(5):
        primary.wait_for_checkpoint(client.write("ROW.PUT", "t", index, "v"))
    first_key, _, third_key, *_ = sorted(cluster.store.list_objects("log/0000000001/"))
    # Stands for a long log, during whose verification or reread delay the candidates accumulate.
    cluster.page_store.set_faults({"fault": "stall", "methods": ["GET"], "key_contains": third_key})
    import_table(cluster, b"first")
    manifest_key = min(key for key in cluster.store.list_objects("checkpoints/0000000001/") if "manifest" in key)
    run_successfully(cluster, "purge")  # Writes a full catalog, so only the checkpoint of `first` needs the manifest.
    import_table(cluster, b"second")
    position = client.write("ROW.PUT", "t", "later", "v")
    import_table(cluster, b"third")
    cluster.store.delete_object(manifest_key)
    run_successfully(cluster, "export", position=position)
    primary.kill()
    cluster.page_store.set_faults()

    gate, events = start_request_gate(cluster), set()

    def fail_probe_after_verification(request):
        if request.path.endswith(third_key):
            events.add("verification")
        elif request.path.endswith(first_key) and events == {"verification"}:
            if int(request.headers.get("Range", "-1000").rpartition("-")[2]) >= 1000:
                return
            events.add("probe")
            if has_false_not_found:
                rule = {"fault": "status", "status": 404, "code": "NoSuchKey", "key_contains": first_key, "count": 1}
                cluster.page_store.set_faults(rule)

    gate.admit_request = fail_probe_after_verification
    cluster.start_primary(store=format_store_url(gate.port), checkpoint_interval="1s")
    wait_until(lambda: "probe" in events, "the primary probes the oldest checkpoint")
    time.sleep(4)  # The primary thins the history.
    run_successfully(cluster, "export", position=position, retry_timeout="2s")
