"""`fstore bench --store`: loading by import, and checked runs that do not read the whole data set."""

import json

from harness.client import LATEST
from harness.cluster import format_options
from harness.process import run_program
from harness.store import format_store_url
from harness.waiting import wait_until

DATASET = {"merchants": 40, "data_size": "20MiB"}
WORKLOAD = {"duration": "1s", "warmup": "0", "read_rate": 1000, "sessions": 4, "write_rate": 500, "delete_percent": 20}


def run_bench(cluster, **options):
    options = {"store": format_store_url(cluster.store_port), "json": True} | DATASET | WORKLOAD | options
    return run_program(cluster.binary, "bench", *format_options(options))


def assert_passed(result):
    assert result.returncode == 0, result.stderr
    assert json.loads(result.stdout)["passed"]


def test_shards_form_a_dataset_that_serves_several_runs(cluster):
    client = cluster.start_primary().connect()
    follower = cluster.start_follower()
    for index in range(2):
        assert "do not match" in run_bench(cluster, skip_load=True).stderr
        result = run_bench(cluster, load_only=True, shard_index=index, shard_count=2, seed=1)
        assert result.returncode == 0, result.stderr
    sharded_rows = client.read_latest("ROW.SCAN", "bench:00000000")
    for _ in range(2):
        assert_passed(run_bench(cluster, skip_load=True, followers=follower.address))
    assert "were not loaded by --store" in run_bench(cluster, skip_load=True, data_size="10MiB").stderr

    assert run_bench(cluster, load_only=True, seed=1).returncode == 0
    assert client.read_latest("ROW.SCAN", "bench:00000000") == sharded_rows
    assert_passed(run_bench(cluster, followers=follower.address))


def test_uuid_keys_and_padded_values_are_checked(cluster):
    client = cluster.start_primary().connect()
    formats = {"key_format": "uuid", "value_format": "padded"}
    assert run_bench(cluster, load_only=True, **formats).returncode == 0
    assert sum(cluster.store.list_objects("packs/").values()) < (20 << 20) / 8
    assert_passed(run_bench(cluster, skip_load=True, **formats))
    keys = client.read_latest("ROW.SCAN", "bench:00000000")[::2]
    assert {len(key) for key in keys} == {36}
    assert len({key[-12:] for key in keys}) == len(keys)


def test_a_misplaced_imported_value_is_a_violation(cluster):
    client = cluster.start_primary().connect()
    assert run_bench(cluster, load_only=True, data_size="1MiB").returncode == 0
    rows = client.read("ROW.SCAN", "bench:00000000", "LIMIT", 20, *LATEST).result
    client.write("ROW.PUT", "bench:00000000", *[field for key in rows[2::2] for field in (key, rows[1])])
    result = run_bench(cluster, skip_load=True, data_size="1MiB", write_rate=0)
    assert result.returncode == 1
    assert "expected a preloaded value" in result.stderr


def test_new_connections_latest_reads_and_cas_writes_are_checked(cluster):
    cluster.start_primary()
    follower = cluster.start_follower()
    options = {"connection_rate": 100, "latest_percent": 10, "scattered_write_percent": 50, "cas_percent": 50}
    result = run_bench(cluster, followers=follower.address, read_timeout="1m", write_timeout="1m", **options)
    assert_passed(result)
    report = json.loads(result.stdout)
    for name in ("first_reads", "latest_reads", "cas_writes"):
        assert report[name]["outcomes"]["ok"] > 30, name


def test_expiring_rows_are_checked(cluster):
    primary = cluster.start_primary()
    follower = cluster.start_follower()
    options = {"expiring_percent": 50, "time_to_live": "100ms", "scattered_write_percent": 30, "cas_percent": 50}
    assert_passed(run_bench(cluster, followers=follower.address, read_timeout="1m", write_timeout="1m", **options))
    wait_until(lambda: primary.get_info()["expired_rows_total"], "a row has expired")


def test_load_step_starts_at_a_fraction_of_the_rate(cluster):
    cluster.start_primary()
    result = run_bench(cluster, read_rate=4000, step_factor=8, step_delay="500ms")
    assert_passed(result)
    # The expected count is 250 + 2,000, with a standard deviation of 47.
    assert 1950 < json.loads(result.stdout)["reads"]["count"] < 2550
