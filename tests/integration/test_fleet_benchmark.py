"""The fleet scenario of bench/run.py, on tiny data. No test asserts a latency."""

import json
import re
from contextlib import closing

from harness.process import Process, run_program


def run_scenario(cluster, pytestconfig, scenario, *options):
    """Returns the metrics by phase."""
    data_directory, output_directory = cluster.directory / "data", cluster.directory / "output"
    result = run_program(
        *(pytestconfig.rootpath / "bench/run.py", "fleet", "local", scenario, "--fstore", cluster.binary),
        *("--directory", data_directory, "--output-directory", output_directory),
        *("--base-port", cluster.reserve_ports(18), "--latency-profile", "none", "--followers", 3),
        *("--data-mib", 16, "--memory-mib", 64, "--disk-mib", 128, "--added-followers", 1),
        # The writer counts a schema change as failed while every churning merchant, one in 20, has one in flight.
        *("--merchants", 2000),
        *("--read-rate", 100, "--write-rate", 100, "--sessions", 4, "--warmup-seconds", 2, "--setup-seconds", 7),
        *options,
    )
    assert result.returncode == 0, result.stdout + result.stderr
    assert list(data_directory.iterdir()) == []
    return {phase["phase"]: phase for phase in json.loads((output_directory / "summary.json").read_text())["phases"]}


def test_faults_fail_no_read_on_the_other_followers(cluster, pytestconfig):
    names = ["baseline", "empty-restart", "kill", "pause", "slow", "add", "remove"]
    phases = run_scenario(cluster, pytestconfig, "two-copies", "--phases", *(f"{name}=2" for name in names))
    assert {name: (phase["others_failed"], phase["writes_failed"]) for name, phase in phases.items()} == dict.fromkeys(
        names, (0, 0)
    )
    assert all(phase["reads_per_s"] > 0 and phase["network_worst_p99_ms"] > 0 for phase in phases.values())
    assert [start["follower"] for start in phases["add"]["starts"]] == [3]

    # A machine that stops early must not look like one without failures.
    path = cluster.directory / "output/machine-2.jsonl"
    path.write_text("".join(path.read_text().splitlines(keepends=True)[:-1]))
    result = run_program(pytestconfig.rootpath / "bench/run.py", "fleet", "summarize", path.parent)
    assert (result.returncode, "the records of machine 2 are incomplete" in result.stdout) == (1, True)


def test_every_answer_is_checked_through_faults_of_cache_nodes_and_the_primary(cluster, pytestconfig):
    names = ["baseline", "cache-kill", "restart", "primary-restart", "log-restart"]
    options = ["--cache-nodes", 2, "--log-nodes", 3, "--check-answers", "--phases", *(f"{name}=2" for name in names)]
    phases = run_scenario(cluster, pytestconfig, "two-copies", *options)
    assert phases["cache-kill"]["others_failed"] == 0
    assert phases["baseline"]["cache_max_resident_mib"] > 0
    paths = (cluster.directory / "output").glob("machine-*.jsonl")
    records = [json.loads(line) for path in paths for line in path.read_text().splitlines()]
    assert json.loads((cluster.directory / "output/summary.json").read_text())["checked_percent"] > 50
    checked_names = sorted(
        record["generator"] for record in records if record.get("generator", "").endswith(".history")
    )
    assert checked_names == [f"reads-{follower}.history" for follower in range(3)]


def test_timeline_shows_the_machines_and_the_waits_of_reads(cluster, pytestconfig):
    command, output_directory = [pytestconfig.rootpath / "bench/run.py", "timeline"], cluster.directory / "output"
    with closing(Process([*command, "record", output_directory], cluster.directory / "recorder.log")):
        options = ["--path", "router", "--reader-option", "latest-percent=50", "--phases", "baseline=5"]
        run_scenario(cluster, pytestconfig, "full-copies", *options)
    text = run_program(*command, "summarize", output_directory).stdout
    assert re.search(r"^## fill: 3 machines; half after \d+ s, 90% after \d+ s", text, re.MULTILINE), text
    assert "idle_%" in text.partition("## baseline")[2]
    events_per_100_reads = dict(re.findall(r"^\| (\w+ read\w*) +\| ([\d.]+)", text, re.MULTILINE))
    assert float(events_per_100_reads["router read"]) == 100
    assert float(events_per_100_reads["follower read_wait_freshness"]) > 0


def test_follower_is_a_target_until_its_late_restart_serves(cluster, pytestconfig):
    phases = [
        {"name": "kill", "start": 0, "end": 2, "targets": [{"follower": 0, "start": 0, "end": 2}]},
        {"name": "pause", "start": 2, "end": 6, "targets": []},
    ]
    records = [
        {"kind": "plan", "start_time": 0, "machine_count": 0, "phases": phases},
        {"kind": "start", "follower": 0, "second": 1, "start": 1.0, "end": 1.5},
    ]
    for follower, failure_counts in enumerate([[100, 100, 100, 40, 4, 1], [0, 0, 2, 0, 0, 0]]):
        for second, failed in enumerate(failure_counts):
            outcome = "UNAVAILABLE" if second == 4 else "LOADING"
            counts = {"count": 100, "failed": failed, "p99_ms": 1, "outcomes": {outcome: failed}}
            records.append({"kind": "reads", "follower": follower, "second": second, "start": second + 0.1, **counts})
    (cluster.directory / "machine-0.jsonl").write_text("".join(f"{json.dumps(record)}\n" for record in records))
    run_program(pytestconfig.rootpath / "bench/run.py", "fleet", "summarize", cluster.directory)
    kill, pause = json.loads((cluster.directory / "summary.json").read_text())["phases"]
    assert (kill["started_failed_after_listening"], pause["others_failed"]) == (244, 7)


def test_cold_start_reports_the_traffic_of_the_store(cluster, pytestconfig):
    phase = run_scenario(cluster, pytestconfig, "cold-start", "--phases", "baseline=2", "cold-start=5")["cold-start"]
    assert len(phase["starts"]) == 3
    assert phase["store_bytes_per_pack_byte"] > 0
    assert phase["writes_failed"] == 0
