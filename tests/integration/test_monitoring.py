"""/metrics, /healthz, /readyz, the example alert rules and the log."""

import json
import re
import signal
import socket
import time
from contextlib import closing
from http.client import HTTPConnection
from pathlib import Path

import pytest

from harness.client import LATEST
from harness.ports import LOOPBACK, format_address
from harness.process import run_program
from harness.requirements import require_program
from harness.router import start_router
from harness.store import format_store_url
from harness.transfer import start_command
from harness.waiting import TIMEOUT_S, wait_until

ALERT_RULES_PATH = Path(__file__).parents[2] / "docs/alerts.yml"
TOKEN = "0123456789abcdef-token"


class Endpoint:
    """The HTTP listener of one node."""

    def __init__(self, cluster):
        self.port = cluster.reserve_ports()
        self.address = format_address(self.port)

    def send_request(self, path, method="GET", **headers):
        with closing(HTTPConnection(LOOPBACK, self.port, timeout=TIMEOUT_S)) as connection:
            connection.request(method, path, headers=headers)
            response = connection.getresponse()
            return response.status, response.read().decode().strip()

    def wait_for_response(self, path, *expected):
        wait_until(lambda: self.send_request(path) == expected, f"{path} gives {expected}")

    def scrape_metrics(self):
        status, text = self.send_request("/metrics")
        assert status == 200
        samples = (line.rsplit(" ", 1) for line in text.splitlines() if not line.startswith("#"))
        return {series: float(value) for series, value in samples}


def start_monitored_primary(cluster, **options):
    endpoint = Endpoint(cluster)
    return cluster.start_primary(metrics_listen=endpoint.address, **options), endpoint


def wait_for_event(node, event):
    def find_record():
        lines = node.read_log().split("\n")[:-1]
        return next((record for record in map(json.loads, lines) if record.get("event") == event), None)

    return wait_until(find_record, f"{node} logs {event}")


@pytest.mark.sanitizer
def test_metrics_follow_the_activity(cluster):
    primary, primary_endpoint = start_monitored_primary(cluster)
    endpoint = Endpoint(cluster)
    follower = cluster.start_follower(metrics_listen=endpoint.address)
    writer, reader = primary.connect(), follower.connect()
    writer.write("TABLE.CREATE", "shop:secret-table")
    position = writer.write("ROW.PUT", "shop:secret-table", "key", "value")
    writer.call("TABLE.CREATE", "shop:secret-table")
    follower.wait_for_checkpoint(position)
    reader.read("ROW.GET", "shop:secret-table", "key", *LATEST)
    for _ in range(340):
        reader.read("ROW.GET", "shop:secret-table", "key")
    reader.call("ROW.GET", "shop:secret-table", "key", "AFTER", position + 1000, "WAIT", 60)
    reader.call("ROW.PUT", "shop:secret-table", "key", "value")

    metrics = endpoint.scrape_metrics()
    assert metrics["fstore_reads_total"] == 341
    assert metrics['fstore_reads_refused_total{code="BEHIND"}'] == 1
    assert metrics['fstore_writes_failed_total{code="READONLY"}'] == 1
    assert metrics['fstore_read_duration_seconds_count{path="fast"}'] == 340
    assert metrics['fstore_read_duration_seconds_count{path="slow"}'] == 2
    assert metrics['fstore_read_duration_seconds_bucket{path="slow",le="0.05"}'] <= 1
    assert metrics['fstore_read_duration_seconds_sum{path="slow"}'] >= 0.06
    assert metrics['fstore_read_wait_duration_seconds_count{cause="freshness"}'] == 2
    assert metrics['fstore_read_wait_duration_seconds_sum{cause="freshness"}'] >= 0.06
    assert metrics['fstore_read_wait_duration_seconds_count{cause="peer"}'] == 0
    assert (metrics["fstore_primary"], metrics["fstore_tables"], metrics["fstore_reader_threads"]) == (0, 1, 2)
    assert metrics["fstore_applied_position"] == position
    assert 0 < metrics["fstore_reader_cpu_seconds_total"] < metrics["fstore_process_cpu_seconds_total"]
    for phase in ["prepare", "lock"]:
        assert metrics[f"fstore_adoption_{phase}_duration_seconds_sum"] > 0
    wait_until(lambda: 'tenant="shop"' in endpoint.send_request("/metrics")[1], "the metrics name the tenant")
    assert "secret" not in endpoint.send_request("/metrics")[1]

    wait_until(lambda: primary_endpoint.scrape_metrics()["fstore_connected_followers"] == 1, "the follower is listed")
    metrics = primary_endpoint.scrape_metrics()
    assert (metrics["fstore_primary"], metrics["fstore_write_duration_seconds_count"]) == (1, 3)
    assert metrics['fstore_writes_failed_total{code="EXISTS"}'] == 1
    assert metrics["fstore_checkpoint_write_duration_seconds_count"] >= 1


def test_each_fast_read_is_counted_at_once(cluster):
    primary, endpoint = start_monitored_primary(cluster)
    for read_count in range(1, 20):
        primary.connect().read("TABLE.LIST", "AFTER", 0)
        assert endpoint.scrape_metrics()['fstore_read_duration_seconds_count{path="fast"}'] == read_count


@pytest.mark.page_store
def test_probes_through_startup_outage_and_drain(cluster):
    endpoint = Endpoint(cluster)
    node = cluster.spawn_node("primary", metrics_listen=endpoint.address, log_format="json", write_timeout="3s")
    endpoint.wait_for_response("/readyz", 503, "recovering")
    assert endpoint.send_request("/healthz") == (200, "ok")
    assert endpoint.scrape_metrics()["fstore_serving"] == 0
    store = cluster.start_store()
    endpoint.wait_for_response("/readyz?role=primary&max_staleness_ms=1000", 200, "ready")
    endpoint.wait_for_response("/readyz", 200, "ready")
    assert endpoint.send_request("/readyz?role=follower") == (503, "primary")
    assert wait_for_event(node, "role_changed")["role"] == "primary"
    wait_for_event(node, "ready")

    store.pause()
    assert wait_for_event(node, "stale")["staleness_ms"] >= 2000
    assert endpoint.send_request("/readyz?max_staleness_ms=1000") == (503, "stale")
    assert endpoint.send_request("/readyz") == (200, "ready")
    assert endpoint.send_request("/healthz") == (200, "ok")
    store.resume()
    wait_for_event(node, "fresh")

    store.pause()
    with socket.create_connection((LOOPBACK, node.port)) as client:
        client.sendall(b"TABLE.CREATE unanswered\r\n")
        node.wait_for_info(writes_total=1)
        node.send_signal(signal.SIGTERM)
        endpoint.wait_for_response("/readyz", 503, "draining")
        store.resume()
        assert node.wait_for_exit() == 0


@pytest.mark.page_store
def test_readiness_follows_the_coverage_and_is_kept_through_an_outage(cluster):
    def start_follower(name):
        endpoint = Endpoint(cluster)
        options = {"cache_dir": cluster.directory / name, "disk_cache": "64MiB", "metrics_listen": endpoint.address}
        return cluster.start_follower(**options), endpoint

    primary = cluster.start_primary()
    writer = primary.connect()
    writer.write("TABLE.CREATE", "table")
    primary.wait_for_checkpoint(writer.write("ROW.PUT", "table", "key", "value"))
    stall = {"fault": "stall", "methods": ["GET"], "key_contains": "packs/"}
    cluster.page_store.set_faults(stall)
    first, first_endpoint = start_follower("first")
    wait_until(lambda: first.get_info()["fill_remaining_bytes"] > 0, "the fill has started")
    assert first_endpoint.send_request("/readyz") == (503, "prewarming")
    assert first_endpoint.send_request("/readyz?min_warm_percent=1") == (503, "prewarming")
    assert first_endpoint.send_request("/readyz?min_warm_percent=0") == (200, "ready")
    assert {
        "warm": 0,
        "warm_percent": 0,
        "cache_coverage_percent": 0,
        "fill_percent": 0,
    }.items() <= first.get_info().items()
    cluster.page_store.set_faults()
    first_endpoint.wait_for_response("/readyz?warm=1", 200, "ready")
    first.wait_for_info(
        warm_percent=100, cache_coverage_percent=100, fill_percent=100, fill_remaining_ms=0, cache_members=1
    )

    # Without a disk and without the store, this one depends on its peer alone.
    cluster.page_store.set_faults(stall)
    second, endpoint = start_watched_node(cluster, cluster.start_follower)
    second.wait_for_info(cache_coverage_percent=100, disk_cache_coverage_percent=0)
    first.kill()
    second.wait_for_info(cache_coverage_percent=0, cache_members_connected=0)
    assert endpoint.send_request("/readyz") == (200, "ready")


def test_cache_only_node_is_healthy_but_never_ready_for_reads(cluster):
    cluster.start_primary()
    endpoint = Endpoint(cluster)
    options = {"cache_dir": cluster.directory / "cache", "disk_cache": "64MiB", "metrics_listen": endpoint.address}
    node = cluster.spawn_node("follower", cache_only=True, **options)
    endpoint.wait_for_response("/readyz?warm=1", 200, "ready")
    assert endpoint.send_request("/readyz") == (503, "cache only")
    command = [
        cluster.binary,
        "status",
        "--store",
        format_store_url(cluster.store_port),
        "--node",
        node.address,
        "--interval",
        "100ms",
    ]
    wait_until(lambda: run_program(*command).returncode == 0, "the cluster is healthy")
    assert " caching " in run_program(*command).stdout


def start_watched_node(cluster, start_node, **options):
    endpoint = Endpoint(cluster)
    node = start_node(metrics_listen=endpoint.address, **options)
    endpoint.wait_for_response("/readyz", 200, "ready")
    return node, endpoint


@pytest.mark.sanitizer
def test_watched_follower_serves_while_it_drains_until_a_second_signal(cluster):
    primary = cluster.start_primary()
    writer = primary.connect()
    writer.write("TABLE.CREATE", "table")
    follower, endpoint = start_watched_node(cluster, cluster.start_follower)
    follower.send_signal(signal.SIGTERM)
    endpoint.wait_for_response("/readyz", 503, "draining")
    position = writer.write("ROW.PUT", "table", "key", "value")
    assert follower.connect().call("ROW.GET", "table", "key", "AFTER", position, "WAIT", 5000)[2] == b"value"
    assert follower.stop() == 0
    assert "serving reads for the drain period of 10000 ms" in follower.read_log()
    assert "stopping at once" in follower.read_log()


def test_follower_exits_after_its_drain_period_and_does_not_take_over(cluster):
    primary = cluster.start_primary()
    follower = cluster.start_follower(promotable=True, failover_timeout="200ms", drain_period="2s")
    start_time = time.monotonic()
    follower.send_signal(signal.SIGTERM)
    wait_until(lambda: "drain period" in follower.read_log(), "the follower drains")
    primary.kill()
    assert follower.wait_for_exit() == 0
    assert time.monotonic() - start_time >= 2
    assert "now the primary" not in follower.read_log()


def test_no_drain_period_for_a_primary_an_unwatched_follower_or_sigint(cluster):
    primary, _ = start_watched_node(cluster, cluster.start_primary, drain_period="1h")
    unwatched = cluster.start_follower(metrics_listen=Endpoint(cluster).address)
    interrupted, _ = start_watched_node(cluster, cluster.start_follower, drain_period="1h")
    for node, signal_number in [(unwatched, signal.SIGTERM), (interrupted, signal.SIGINT)]:
        assert node.stop(signal_number) == 0
        assert "drain period" not in node.read_log()
    start_time = time.monotonic()
    assert primary.stop() == 0
    assert time.monotonic() - start_time < 10  # It waits only 2 s for the load balancer.


@pytest.mark.page_store
def test_lag_shows_which_side_is_behind(cluster):
    primary, endpoint = start_monitored_primary(cluster, checkpoint_interval="20ms")
    follower = cluster.start_follower(log_format="json", use_proxies=True)
    writer = primary.connect()
    writer.write("TABLE.CREATE", "table")

    follower.wait_for_info(primary_address=primary.address)  # The verification needs the store.
    follower.store_proxy.block()
    for index in range(12):
        primary.wait_for_checkpoint(writer.write("ROW.PUT", "table", index, "value"))
    record = wait_for_event(follower, "adoption_behind")
    assert record["newest_checkpoint_id"] - record["checkpoint_id"] > 10
    assert follower.get_info()["adoption_backlog"] > 10
    follower.store_proxy.heal()
    wait_for_event(follower, "adoption_caught_up")

    cluster.page_store.set_faults({"fault": "stall", "methods": ["PUT"], "key_contains": "checkpoints/"})
    writer.write("ROW.PUT", "table", "key", "value")
    wait_until(lambda: endpoint.scrape_metrics()["fstore_checkpoint_lag_seconds"] > 0.5, "the checkpoint lag grows")
    cluster.page_store.set_faults()
    primary.wait_for_info(checkpoint_lag_ms=0)


def test_bad_requests_are_refused(cluster, tmp_path):
    token_path = tmp_path / "token"
    token_path.write_text(TOKEN + "\r\n")
    node, endpoint = start_monitored_primary(cluster, metrics_token_file=token_path)
    assert endpoint.send_request("/metrics", authorization=f"Bearer {TOKEN}")[0] == 200
    assert endpoint.send_request("/metrics")[0] == 401
    for header in ["Bearer ", f"Bearer {TOKEN[:-1]}", f"Bearer {TOKEN[:-1]}x", f"Basic  {TOKEN}"]:
        assert endpoint.send_request("/metrics", authorization=header)[0] == 401
    assert endpoint.send_request("/healthz", "HEAD") == (200, "")
    assert endpoint.send_request("/healthz", "POST")[0] == 405
    assert endpoint.send_request("/")[0] == 404
    for query in ["role=leader", "max_staleness_ms=1s", "max_staleness=1", "warm=yes", "min_warm_percent=101"]:
        assert endpoint.send_request(f"/readyz?{query}")[0] == 400
    assert TOKEN not in node.read_log() + str(node.get_info())


def test_unsafe_listener_is_refused(cluster, tmp_path):
    def run_follower(*options):
        addresses = ["--store", f"http://{format_address(cluster.store_port)}/bucket", "--listen", listen_address]
        result = run_program(cluster.binary, "follower", *addresses, *options)
        assert result.returncode == 1
        return result.stderr

    listen_address = format_address(cluster.reserve_ports())
    port = cluster.reserve_ports()
    assert "not a loopback address" in run_follower("--metrics-listen", f"0.0.0.0:{port}")
    assert "--metrics-listen: " in run_follower("--metrics-listen", listen_address)
    (tmp_path / "short").write_text("short\n")
    for name, cause in [("short", "fewer than 16"), ("missing", "No such file")]:
        assert cause in run_follower("--metrics-listen", format_address(port), "--metrics-token-file", tmp_path / name)


def test_log_options(cluster, tmp_path):
    path = tmp_path / 'a"\n\x1b[2J'
    result = run_program(cluster.binary, "check", "--log-format", "JSON", path)
    [record] = map(json.loads, result.stderr.splitlines())
    assert record["level"] == "error"
    assert r'a"\n\x1b[2J' in record["message"]
    quiet_node = cluster.start_primary(log_level="error")
    assert (quiet_node.stop(), quiet_node.read_log()) == (0, "")


def test_alert_rules_and_manual_name_served_metrics(cluster):
    require_program("promtool")
    _, endpoint = start_monitored_primary(cluster)
    router_endpoint = Endpoint(cluster)
    start_router(cluster, metrics_listen=router_endpoint.address)
    log_node_endpoint = Endpoint(cluster)
    cluster.start_log_node(metrics_listen=log_node_endpoint.address)
    copier_endpoint = Endpoint(cluster)
    standby_url = format_store_url(cluster.store_port) + "-standby"
    copier = start_command(cluster, "copy", to=standby_url, follow=True, metrics_listen=copier_endpoint.address)
    wait_until(lambda: "is current" in copier.read_log(), "the standby is current")
    served_names = set()
    for source in (endpoint, log_node_endpoint, router_endpoint, copier_endpoint):
        text = source.send_request("/metrics")[1]
        result = run_program("promtool", "check", "metrics", standard_input=text + "\n")
        assert result.returncode == 0, result.stderr
        served_names |= set(re.findall(r"^(?:# TYPE )?(fstore_\w+)", text, re.MULTILINE))
    assert "fstore_tls_certificate_expiry_timestamp_seconds 0" in log_node_endpoint.send_request("/metrics")[1]
    for path in [ALERT_RULES_PATH, ALERT_RULES_PATH.with_name("monitoring.md")]:
        assert set(re.findall(r"\bfstore_\w+", path.read_text())) <= served_names


def test_each_alert_fires_only_on_its_failure(tmp_path):
    require_program("promtool")
    healthy = {
        "up": "1+0",
        "fstore_primary": "1+0",
        "fstore_term": "1+0",
        "fstore_uptime_seconds": "1000+60",
        "fstore_ready": "1+0",
        'fstore_problem{name="disk_failing"}': "0+0",
        "fstore_staleness_seconds": "0.1+0",
        "fstore_promotable": "1+0",
        'fstore_promotable{node="follower"}': "1+0",
        "fstore_log_nodes_configured": "3+0",
        "fstore_log_members_working": "3+0",
        "fstore_log_unstored_age_seconds": "0.2+0",
        "fstore_log_node_used_bytes": "100+0",
        "fstore_log_node_capacity_bytes": "1000+0",
        'fstore_log_node_sync_duration_seconds_bucket{le="0.001"}': "0+1000",
        'fstore_log_node_sync_duration_seconds_bucket{le="0.1"}': "0+1000",
        'fstore_log_node_sync_duration_seconds_bucket{le="+Inf"}': "0+1000",
        "fstore_reads_total": "0+100000",
        'fstore_reads_refused_total{code="STALE"}': "0+1",
        'fstore_writes_failed_total{code="CONFLICT"}': "0+50",
        'fstore_writes_failed_total{code="INDETERMINATE"}': "0+0",
        'fstore_read_duration_seconds_bucket{path="fast",le="0.001"}': "0+100000",
        'fstore_read_duration_seconds_bucket{path="fast",le="0.1"}': "0+100000",
        'fstore_read_duration_seconds_bucket{path="fast",le="+Inf"}': "0+100000",
        "fstore_reads_store_miss_total": "0+100",
        "fstore_reader_cpu_seconds_total": "0+60",
        "fstore_reader_threads": "2+0",
        "fstore_cache_only": "0+0",
        "fstore_cache_coverage_percent": "99+0",
        "fstore_cache_members": "8+0",
        "fstore_fill_remaining_bytes": "1000000-1000",
        "fstore_peer_requests_total": "0+100000",
        "fstore_peer_errors_total": "0+10",
        "fstore_adoption_backlog": "1+0",
        "fstore_checkpoints_behind": "0+0",
        "fstore_store_failing": "0+0",
        "fstore_store_requests_total": "0+10000",
        "fstore_store_throttled_total": "0+1",
        "fstore_security_files_valid": "1+0",
        "fstore_tls_certificate_expiry_timestamp_seconds": "0+0",
        "fstore_disk_cache_errors_total": "3+0",
        "fstore_process_rss_bytes": "1100000000+0",
        "fstore_memory_limit_bytes": "1000000000+0",
        "fstore_connections_rejected_total": "0+0",
        "fstore_clients_evicted_total": "0+0",
        'fstore_router_read_duration_seconds_bucket{le="0.001"}': "0+1000",
        'fstore_router_read_duration_seconds_bucket{le="0.1"}': "0+1000",
        'fstore_router_read_duration_seconds_bucket{le="+Inf"}': "0+1000",
        "fstore_router_reads_total": "0+100000",
        "fstore_router_reads_refused_total": "0+1",
        "fstore_router_has_primary": "1+0",
        "fstore_expiry_clock_skew_seconds": "1+0",
        "fstore_follows_standby": "0+0",
        "fstore_standby_lag_seconds": "1+0",
    }
    failures = {
        "FstoreNodeDown": {"up": "0+0"},
        "FstoreStandbyBehind": {"fstore_standby_lag_seconds": "0+60"},
        "FstoreClockSkew": {"fstore_expiry_clock_skew_seconds": "10+0"},
        "FstoreNoPrimary": {"fstore_primary": "0+0"},
        "FstorePrimaryFlapping": {"fstore_term": "1+1"},
        "FstoreNodeNotReady": {"fstore_ready": "0+0"},
        "FstoreNodeProblem": {'fstore_problem{name="disk_failing"}': "1+0"},
        "FstoreNodeStale": {"fstore_staleness_seconds": "0+60"},
        "FstoreReadsRefused": {'fstore_reads_refused_total{code="STALE"}': "0+1000"},
        "FstoreWritesFailing": {'fstore_writes_failed_total{code="INDETERMINATE"}': "0+5"},
        "FstoreReadsSlow": {'fstore_read_duration_seconds_bucket{path="fast",le="0.001"}': "0+90000"},
        "FstoreCacheTooSmall": {"fstore_reads_store_miss_total": "0+5000"},
        "FstoreCoverageLow": {"fstore_cache_coverage_percent": "90+0"},
        "FstoreFillStalled": {"fstore_fill_remaining_bytes": "1000000+0"},
        "FstorePeersFailing": {"fstore_peer_errors_total": "0+5000"},
        "FstoreReadersSaturated": {"fstore_reader_cpu_seconds_total": "0+110"},
        "FstoreAdoptionBehind": {"fstore_adoption_backlog": "0+60"},
        "FstoreCheckpointsBehind": {"fstore_checkpoints_behind": "1+0"},
        "FstoreStoreFailing": {"fstore_store_failing": "1+0"},
        "FstoreStoreThrottling": {"fstore_store_throttled_total": "0+1000"},
        "FstoreSecurityFileInvalid": {"fstore_security_files_valid": "0+0"},
        "FstoreCertificateExpiring": {"fstore_tls_certificate_expiry_timestamp_seconds": "86400+0"},
        "FstoreDiskCacheErrors": {"fstore_disk_cache_errors_total": "0+1"},
        "FstoreMemoryOverLimit": {"fstore_process_rss_bytes": "2000000000+0"},
        "FstoreClientsRejected": {"fstore_clients_evicted_total": "0+1"},
        "FstoreRouterReadsSlow": {'fstore_router_read_duration_seconds_bucket{le="0.001"}': "0+0"},
        "FstoreRouterReadsRefused": {"fstore_router_reads_refused_total": "0+1000"},
        "FstoreRouterWithoutPrimary": {"fstore_router_has_primary": "0+0"},
        "FstoreLogNodesMissing": {"fstore_log_members_working": "2+0"},
        "FstoreWritesUnstored": {"fstore_log_unstored_age_seconds": "60+0"},
        "FstoreNoPromotableFollower": {'fstore_promotable{node="follower"}': "0+0"},
        "FstoreLogNodeFilling": {"fstore_log_node_used_bytes": "600+0"},
        "FstoreLogNodeSlow": {'fstore_log_node_sync_duration_seconds_bucket{le="0.001"}': "0+0"},
    }
    assert set(failures) == set(re.findall(r"alert: (\w+)", ALERT_RULES_PATH.read_text()))

    def add_target_labels(series):
        name, _, labels = series.partition("{")
        return f'{name}{{job="fstore",instance="node",{labels or "}"}'

    def build_test(changed_series, expected_alerts):
        series = (healthy | changed_series).items()
        query = {
            "expr": 'count by (alertname) (ALERTS{alertstate="firing"})',
            "eval_time": "25m",
            "exp_samples": [{"labels": f'{{alertname="{name}"}}', "value": 1} for name in expected_alerts],
        }
        inputs = [{"series": add_target_labels(name), "values": f"{values}x30"} for name, values in series]
        return {"interval": "1m", "input_series": inputs, "promql_expr_test": [query]}

    tests = [build_test({}, []), *(build_test(series, [name]) for name, series in failures.items())]
    standby = {"fstore_follows_standby": "1+0", "fstore_primary": "0+0", "fstore_staleness_seconds": "0+60"}
    tests.append(build_test(standby, []))
    tests.append(build_test({"fstore_standby_checkpoint_lag_seconds": "0+60"}, ["FstoreStandbyBehind"]))
    path = tmp_path / "alert_tests.json"
    path.write_text(json.dumps({"rule_files": [str(ALERT_RULES_PATH)], "tests": tests}))
    result = run_program("promtool", "test", "rules", path)
    assert result.returncode == 0, result.stdout + result.stderr
