"""bench/fleet.py, on tiny data. No test asserts a latency."""

import json

from harness.process import run_program


def run_scenario(cluster, pytestconfig, scenario, *options):
    """Returns the metrics by phase."""
    data_directory, output_directory = cluster.directory / "data", cluster.directory / "output"
    result = run_program(
        *(pytestconfig.rootpath / "bench/fleet.py", "local", scenario, "--fstore", cluster.binary),
        *("--directory", data_directory, "--output-directory", output_directory),
        *("--base-port", cluster.reserve_ports(9), "--latency-profile", "none", "--followers", 3),
        *("--data-mib", 16, "--merchants", 20, "--memory-mib", 64, "--disk-mib", 128, "--added-followers", 1),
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
    result = run_program(pytestconfig.rootpath / "bench/fleet.py", "summarize", path.parent)
    assert (result.returncode, "the records of machine 2 are incomplete" in result.stdout) == (1, True)


def test_cold_start_reports_the_traffic_of_the_store(cluster, pytestconfig):
    phase = run_scenario(cluster, pytestconfig, "cold-start", "--phases", "baseline=2", "cold-start=5")["cold-start"]
    assert len(phase["starts"]) == 3
    assert phase["store_bytes_per_pack_byte"] > 0
    assert phase["writes_failed"] == 0
