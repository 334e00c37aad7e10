import json
import subprocess

from harness.cluster import format_options
from harness.workload import SHORT_OPTIONS, Workload


def test_answers_of_a_second_generator_are_checked_against_the_writes(cluster):
    nodes = [cluster.start_primary(), cluster.start_follower()]
    writes_path, reads_path = cluster.directory / "writes.history", cluster.directory / "reads.history"
    workload = Workload(cluster, nodes, False, history=writes_path)
    workload.wait_for_progress()
    options = {"followers": nodes[1].address, "history": reads_path, "duration": "1s", "warmup": "0s"}
    options |= SHORT_OPTIONS | {"schema_change_rate": 5, "null_target": True, "json": True}
    reader_report = json.loads(subprocess.check_output([cluster.binary, "bench", *format_options(options)]))
    writer_report = workload.finish()

    verdict = json.loads(
        subprocess.check_output([cluster.binary, "check", writes_path, "--json", "--reads", reads_path])
    )
    answer_count = reader_report["reads"]["count"] - reader_report["reads"]["failed"]
    writer_check_count = writer_report["verdict"]["checks"]["snapshot_consistency"]["checked"]
    assert answer_count > 0
    assert verdict["checks"]["snapshot_consistency"]["checked"] == writer_check_count + answer_count
