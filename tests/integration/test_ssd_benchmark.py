"""bench/run.py and the null server's reads, on tiny data. No test asserts a latency."""

import json
import os

import pytest
from bench.verdict import describe_limit

from harness.client import Client, encode_command
from harness.ports import format_address, is_listening
from harness.process import Process, run_program
from harness.requirements import require_program
from harness.waiting import wait_until

BLOCK_SIZE = 8192
SHORT_RETENTION = "retention=3s snapshot-timeout=1s"  # A purge waits for it on each node.


@pytest.fixture(autouse=True)
def _require_device(tmp_path):
    if run_program("stat", "--file-system", "--format=%T", tmp_path).stdout.strip() == "tmpfs":
        pytest.skip(f"{tmp_path} is not on a device; set TMPDIR")


def run_benchmark(cluster, pytestconfig, scenario, *options):
    """Returns the runs by system and phase."""
    data_directory, output_directory = cluster.directory / "data", cluster.directory / "output"
    result = run_program(
        *(pytestconfig.rootpath / "bench/run.py", scenario, "--generator", cluster.binary),
        *("--directory", data_directory, "--output-directory", output_directory),
        *("--base-port", cluster.reserve_ports(16), "--latency-profile", "none"),
        *("--data-mib", 16, "--merchants", 20, "--memory-mib", 64, "--disk-mib", 256),
        *("--rounds", 1, "--warmup-seconds", 1, "--seconds", 2),
        *("--bench-option", "read-rate=500", "write-rate=100", "sessions=4", "spin=0", "read-timeout=1m", *options),
    )
    # A soak of a few seconds need not level off.
    assert result.returncode == int("resource use is not level" in result.stdout), result.stdout + result.stderr
    assert list(data_directory.iterdir()) == []
    runs = json.loads((output_directory / "results.json").read_text())["runs"]
    assert all(run["passed"] for run in runs)
    assert "no wrong answer" in result.stdout
    return {(run["system"], run["phase"]): run for run in runs}


def test_help_lists_scenarios_whose_purpose_has_a_percent_sign(pytestconfig):
    result = run_program(pytestconfig.rootpath / "bench/run.py", "--help")
    assert result.returncode == 0, result.stderr
    assert "killed at 80% of the fleet's capacity" in " ".join(result.stdout.split())


@pytest.mark.parametrize(("cores", "expected"), [(1.9, "the follower's CPU time"), (0.1, "other processes")])
def test_verdict_names_the_user_of_busy_cpus(cores, expected):
    run = {"p99_ms": 9, "store_read_percent": 0, "steal_percent": 0, "send_delay_p99_ms": 0, "busy_cpus": 2}
    assert describe_limit(run | {"cores": cores}, None, 2).startswith(expected)


def test_comparison_reports_every_system(cluster, pytestconfig):
    runs = run_benchmark(cluster, pytestconfig, "ssd", "--systems", "null", "fstore", "--phases", "shop")
    assert set(runs) == {("null", "shop"), ("fstore", "shop")}
    for run in runs.values():
        assert run["outcomes"]["ok"] > 500
        assert run["files_mib"] > 1
    assert runs["null", "shop"]["device_kib_per_read"] > 0
    assert runs["null", "shop"]["resident_percent"] == 0
    assert runs["fstore", "shop"]["writes_per_s"] > 0


def test_capacity_scenario_measures_both_systems(cluster, pytestconfig):
    options = ["--first-rate", 500, "--max-rate", 500, "--aging-seconds", 1, "--cache-warmup-seconds", 1]
    runs = run_benchmark(cluster, pytestconfig, "capacity", *options)
    for system in ("null", "fstore"):
        [step] = runs[system, "capacity"]["steps"]
        assert runs[system, "capacity"]["capacity"] == (500 if step["median_second_p99_ms"] < 5 else 0)


def test_steady_scenario_reports_every_interval(cluster, pytestconfig):
    [run] = run_benchmark(cluster, pytestconfig, "steady", "--interval-seconds", 1).values()
    assert [interval["second"] for interval in run["intervals"]] == [1, 2]
    assert run["store_bytes_per_live_byte"] >= 1
    assert run["disk_bytes_per_live_byte"] > 0


def test_sale_scenario_reports_the_merchant_apart(cluster, pytestconfig):
    [run] = run_benchmark(cluster, pytestconfig, "sale-writes").values()
    assert run["sale_writes_per_s"] > run["writes_per_s"] > 0


def test_restart_scenario_reports_every_second_from_the_start(cluster, pytestconfig):
    [run] = run_benchmark(cluster, pytestconfig, "restart").values()
    assert len(run["p99_ms_by_second"]) == len(run["failed_reads_by_second"]) == 2
    assert run["listening_after_s"] > 0


@pytest.mark.parametrize("path", ["direct", "router+tls"])
def test_peak_scenario_reports_each_kind_of_request(cluster, pytestconfig, path):
    runs = run_benchmark(cluster, pytestconfig, "peak", "connection-rate=20", "write-connections=4", "--paths", path)
    assert len(runs) == 2
    for (system, _), run in runs.items():
        assert run["first_read_outcomes"]["ok"] > 0
        assert run["latest_outcomes"]["ok"] > 0
        assert (run["writes_per_s"] > 0) == (system != "null")


@pytest.mark.parametrize(
    ("command", "figure"),
    [
        ("cached --followers 1 --systems fstore", "reads_per_s"),
        ("peers --systems fstore --phases gets", "reads_per_s"),
        ("contended-row", "commits_per_s"),
        ("overload --phases burst", "flood_served_per_s"),
        (f"backup --no-history --primary-option {SHORT_RETENTION} --follower-option {SHORT_RETENTION}", "reads_per_s"),
        ("failover --events promote", "write_outage_s"),
        ("standby --store-round-trip-ms 10", "write_outage_s"),
        ("router-cost --followers 1 --systems fstore --paths router", "reads_per_s"),
        ("router-faults --followers 2 --systems fstore --paths router --faults empty", "worst_second_p99_ms"),
        ("router-failover --followers 1 --paths router", "slowest_write_ms"),
        ("router-overload --followers 1 --paths router", "capacity_per_s"),
        ("commit write-connections=4 --systems fstore --round-trip-us 1000 --followers 1", "dollars_per_month"),
        ("strings write-connections=4 --systems fstore --phases get-and-set", "cpu_us_per_operation"),
        ("log-faults --followers 1 --faults log-node-replaced", "slowest_write_ms"),
        ("soak", "storage_limit_percent"),
    ],
)
def test_scenario_reports_its_figure(cluster, pytestconfig, command, figure):
    runs = run_benchmark(cluster, pytestconfig, *command.split())
    assert min(run[figure] for run in runs.values()) > 0


def test_recovery_scenario_reports_each_phase(cluster, pytestconfig):
    durations = ["--capacity-seconds", 2, "--normal-seconds", 1, "--recovery-seconds", 2]
    options = ["connection-rate=20", "write-connections=4", "--capacity", 500, *durations]
    runs = run_benchmark(cluster, pytestconfig, "recovery", *options)
    assert [phase for _, phase in runs] == ["capacity", "before", "overload", "after"]
    assert runs["fstore", "overload"]["capacity_percent"] == pytest.approx(
        runs["fstore", "overload"]["reads_per_s"] / 5
    )
    assert 0 <= runs["fstore", "after"]["failing_s"] <= 2


def test_feed_scenario_reports_the_rows_of_its_consumers(cluster, pytestconfig):
    runs = run_benchmark(cluster, pytestconfig, "feed", "--consumers", 20, "--phases", "catch-up", "following")
    assert runs["fstore", "catch-up"]["feed_rows_per_s"] > 0
    assert runs["fstore", "following"]["feed_rows_per_s"] > 0


def test_delay_proxy_adds_its_round_trip_time(cluster, pytestconfig):
    [run] = run_benchmark(cluster, pytestconfig, "commit", "--systems", "roofline", "--round-trip-us", 20_000).values()
    assert run["round_trip_p50_ms"] >= 20


def test_php_workers_check_their_answers(cluster, pytestconfig):
    require_program("php")
    options = ["--systems", "fstore", "--followers", 1, "--phases", "checkout", "invoice-cas"]
    runs = run_benchmark(cluster, pytestconfig, "applications", *options)
    assert runs["fstore", "checkout"]["failures"] is None
    assert runs["fstore", "invoice-cas"]["commits_per_s"] > 0


def test_benchmark_does_not_use_a_running_cluster(cluster, pytestconfig):
    store = cluster.start_store()
    result = run_program(
        *(pytestconfig.rootpath / "bench/run.py", "steady", "--generator", cluster.binary, "--base-port", store.port),
        *("--directory", cluster.directory, "--output-directory", cluster.directory / "output", "--data-mib", 16),
    )
    assert (result.returncode, f"cannot listen on port {store.port}" in result.stderr) == (1, True), result.stderr


@pytest.mark.sanitizer
def test_null_server_reads_a_block_for_each_lookup_and_keeps_the_order_of_replies(cluster):
    path, port = cluster.directory / "blocks", cluster.reserve_ports()
    path.write_bytes(os.urandom(16 * BLOCK_SIZE))
    options = ["--listen", format_address(port), "--file", path, "--miss-percent", 100]
    server = cluster.own_process(Process([cluster.binary, "bench", "null-server", *options], path.with_suffix(".log")))
    wait_until(lambda: is_listening(port), "the null server listens")
    with Client(port) as client:
        client.call("ROW.GET")
        first_byte_count = server.get_device_read_bytes()
        # The 1,300 reads exceed the queue depth.
        replies = client.call_pipelined([["ROW.MGET"], ["PING"], ["ROW.SCAN"], ["ROW.GET"]] * 100)
    assert [len(reply[2]) if isinstance(reply, list) else reply for reply in replies] == [10, "OK", 40, 550] * 100
    assert server.get_device_read_bytes() - first_byte_count >= 1300 * BLOCK_SIZE

    # Connections close with reads in flight, and each new one makes the server free the closed ones.
    for _ in range(10):
        with Client(port) as client:
            client.socket.sendall(encode_command(["ROW.MGET"]) * 1000)
            client.receive()
    assert server.stop() == 0


@pytest.mark.parametrize(("content", "message"), [(None, "No such file"), (b"short", "smaller than one read")])
def test_null_server_rejects_an_unusable_file(cluster, content, message):
    path = cluster.directory / "blocks"
    if content:
        path.write_bytes(content)
    address = format_address(cluster.reserve_ports())
    result = run_program(cluster.binary, "bench", "null-server", "--listen", address, "--file", path)
    assert (result.returncode, message in result.stderr) == (1, True), result.stderr
