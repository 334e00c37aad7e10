"""A node that does not work as configured, or cannot keep its promise, says so everywhere and names the cause."""

import json
import random
from contextlib import closing
from http.client import HTTPConnection

import pytest

from harness.client import LATEST
from harness.ports import LOOPBACK, format_address
from harness.terminal import can_create_namespaces
from harness.transfer import run_command, write_tables
from harness.waiting import wait_until

pytestmark = pytest.mark.page_store

MIB = 1 << 20
ROW_COUNT = 256


def start_database(cluster, table_count, **options):
    """Each table has 2 MiB."""
    primary = cluster.start_primary(**options)
    generator = random.Random(0)
    for table in range(table_count):
        rows = {b"%d" % row: generator.randbytes(8192) for row in range(ROW_COUNT)}
        primary.wait_for_checkpoint(write_tables(primary.connect(), {b"%d" % table: rows}))
    return primary


def start_follower(cluster, **options):
    port = cluster.reserve_ports()
    if "disk_cache" in options:
        options.setdefault("cache_dir", cluster.directory / f"cache-{port}")
    node = cluster.start_follower(metrics_listen=format_address(port), **options)
    node.metrics_port = port
    return node


def read_status(cluster, interval="10ms"):
    return json.loads(run_command(cluster, "status", json=True, interval=interval, timeout="1s").stdout)


def wait_for_problem(cluster, node, name, cause):
    """Requires it in the status, the log and the metrics. Returns the status."""

    def find_report():
        report = json.loads(run_command(cluster, "status", json=True, interval="10ms", node=node.address).stdout)
        names = next(entry.get("problems", []) for entry in report["nodes"] if entry["address"] == node.address)
        has_cause = any(text.startswith(node.address) and cause in text for text in report["problems"])
        return report if name in names and has_cause else None

    report = wait_until(find_report, f"the status has {name} with {cause!r}")
    assert report["health"] != "healthy"
    wait_until(lambda: f'event="{name}"' in node.read_log(), f"{node} logs {name}")
    with closing(HTTPConnection(LOOPBACK, node.metrics_port)) as connection:
        connection.request("GET", "/metrics")
        assert f'fstore_problem{{name="{name}"}} 1' in connection.getresponse().read().decode()
    return report


def wait_until_healthy(cluster):
    wait_until(lambda: read_status(cluster)["health"] == "healthy", "the cluster is healthy")


def test_slow_reads_count_unless_they_asked_to_wait(cluster):
    start_database(cluster, 1)
    follower = start_follower(cluster, memory_cache="1MiB")
    follower.wait_for_info(warm=1)
    cluster.page_store.set_faults({"fault": "stall", "methods": ["GET"], "delay_ms": 15})
    client = follower.connect()
    for _ in range(40):
        client.read("TABLE.LIST", *LATEST)
    assert "problem_reads_slow" not in follower.get_info()
    for row in range(0, ROW_COUNT, 4):
        client.read("ROW.GET", 0, row)
    wait_for_problem(cluster, follower, "reads_slow", "of the reads wait for the store")


def test_flight_recorder_attributes_slow_seconds_to_the_store(cluster):
    start_database(cluster, 4)
    follower = start_follower(cluster, memory_cache="1MiB")
    follower.wait_for_info(warm=1)
    cluster.page_store.set_faults({"fault": "stall", "methods": ["GET"], "key_contains": "packs/", "delay_ms": 15})
    client = follower.connect()

    def read_rows_and_find_record():
        for row in range(ROW_COUNT):
            client.send("ROW.GET", random.randrange(4), row)
        for _ in range(ROW_COUNT):
            client.receive()
        info = follower.get_info()
        return info if "cause=store" in info.get("slow_second0", "") else None

    info = wait_until(read_rows_and_find_record, "a slow second is attributed to the store")
    record = dict(field.split("=") for field in info["slow_second0"].split(","))
    assert int(record["store_reads"]) > 0
    assert float(record["slow_percent"]) > 1
    assert 1 <= info["slow_seconds_store_total"] <= info["slow_seconds_total"]
    wait_until(lambda: 'event="slow_second"' in follower.read_log(), "the follower logs the second")


@pytest.mark.sanitizer
def test_database_that_outgrows_the_disks_is_reported_until_a_disk_is_added(cluster):
    start_database(cluster, 16)
    follower = start_follower(cluster, disk_cache="20MiB", zone="east")
    wait_for_problem(cluster, follower, "coverage_low", "of the database: the zone's disks have")
    report = wait_for_problem(cluster, follower, "disks_too_small", "has outgrown")
    [zone] = report["zones"]
    assert (zone["zone"], zone["disk_count"], zone["copy_count"]) == ("east", 1, 1)
    assert zone["capacity_bytes"] <= 20 * MIB < 32 * MIB < zone["needed_bytes"]
    lines = run_command(cluster, "status", interval="10ms").stdout.splitlines()
    assert [follower.address, "east", follower.get_info()["fstore_version"]] in [line.split()[:3] for line in lines]

    start_follower(cluster, disk_cache="128MiB", zone="east")
    wait_until_healthy(cluster)
    assert 'event="disks_sufficient"' in follower.read_log()


def test_unusable_cache_directory(cluster, tmp_path):
    cluster.start_primary()
    (tmp_path / "file").touch()
    follower = start_follower(cluster, disk_cache="64MiB", cache_dir=tmp_path / "file/cache")
    wait_for_problem(cluster, follower, "disk_failing", "Not a directory")


def test_full_file_system(cluster, tmp_path):
    if not can_create_namespaces():
        pytest.skip("needs unprivileged user namespaces")
    start_database(cluster, 8)
    follower = start_follower(cluster, disk_cache="64MiB", cache_dir=tmp_path / "cache")
    follower.wait_for_info(warm=1)
    script = 'mount -t tmpfs -o size=8m none "$0" && exec "$@"'
    follower.arguments[:0] = ["unshare", "--map-root-user", "--mount", "sh", "-c", script, str(tmp_path / "cache")]
    follower.restart()
    wait_for_problem(cluster, follower, "disk_full", "the file system of --cache-dir is full")


def test_missing_copies_and_an_address_that_peers_cannot_reach(cluster):
    start_database(cluster, 1)
    first = start_follower(cluster, disk_cache="64MiB", cache_copies=3)
    second = start_follower(
        cluster, disk_cache="64MiB", cache_copies=3, advertise=format_address(cluster.reserve_ports())
    )
    wait_for_problem(cluster, second, "address_unreachable", "check --advertise")
    wait_for_problem(cluster, first, "peers_unreachable", "do not answer this node")
    wait_for_problem(
        cluster, first, "copies_missing", "--cache-copies is 3, but the zone keeps 2: it has too few nodes"
    )


def test_primary_whose_advertised_address_does_not_work(cluster):
    cluster.start_primary(advertise=format_address(cluster.reserve_ports()))
    wait_for_problem(cluster, start_follower(cluster), "primary_unreachable", "Connection refused")


def test_cache_only_node_does_not_claim_to_recover(cluster):
    cluster.start_primary()
    node = cluster.spawn_node("follower", cache_only=True, cache_dir=cluster.directory / "cache", disk_cache="64MiB")
    node.wait_for_info(warm=1)
    assert node.has_info(state="caching", problems=0)
    for command in [["PING"], ["ROW.GET", "table", "key", "WAIT", 0]]:
        assert "--cache-only" in node.connect().expect_error("LOADING", *command).text


def test_failed_writes_count_but_a_tenant_at_its_limit_does_not(cluster, tmp_path):
    (tmp_path / "tenants").write_text("trial reads=1 writes=1\n")
    primary = cluster.start_primary(tenants_file=tmp_path / "tenants", write_timeout="2s")
    client = primary.connect()
    client.write("TABLE.CREATE", "trial:orders")
    replies = client.call_pipelined([["ROW.GET", "trial:orders", "key"]] * 20)
    assert "has reached its limit" in replies[-1].text
    cluster.store.pause()
    client.call("TABLE.CREATE", "other:orders")
    wait_until(lambda: "problem_writes_failing" in primary.get_info(), "the failed write is reported")
    assert "problem_reads_refused" not in primary.get_info()
