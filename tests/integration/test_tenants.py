"""Limits per tenant, the busiest tenants, SLOWLOG, CLIENT LIST and CLIENT KILL."""

import re
import time
from contextlib import closing

import pytest
import redis

from harness.client import WAIT, encode_command, get_error_code
from harness.ports import LOOPBACK
from harness.process import run_program
from harness.security import SecureCluster, wait_for_log
from harness.store import format_store_url
from harness.waiting import wait_until


@pytest.fixture
def secure(cluster):
    with closing(SecureCluster(cluster)) as secure_cluster:
        yield secure_cluster


def get_refusals(client, table, read_count):
    replies = client.call_pipelined([["ROW.GET", table, "key", "AFTER", 0]] * read_count)
    return [reply.text for reply in replies if get_error_code(reply)]


def test_read_limits_apply_per_tenant_and_are_reloaded(cluster, tmp_path):
    path = tmp_path / "tenants"
    path.write_text("eu/free  Reads=none  # Unlimited.\r\neu/small reads=none read-bytes=1KiB\n\n* reads=10\n")
    node = cluster.start_primary(tenants_file=path, tenant_separator="/", tenant_depth=2)
    client = node.connect()
    client.write("TABLE.CREATE", "eu/free/a", "eu/small/a", "eu/other/a/1", "eu/other/b/2", "eu/third/a")
    client.write("ROW.PUT", "eu/small/a", "key", bytes(1 << 20))

    start_time = time.monotonic()
    refusals = get_refusals(client, "eu/other/a/1", 1000) + get_refusals(node.connect(), "eu/other/b/2", 1000)
    assert 10 <= 2000 - len(refusals) <= 11 + 10 * (time.monotonic() - start_time)
    assert set(refusals) == {'UNAVAILABLE tenant "eu/other" has reached its limit reads=10 per second'}
    assert get_refusals(client, "eu/third/a", 10) == get_refusals(client, "eu/free/a", 1000) == []
    assert get_refusals(client, "eu/small/a", 1) == []
    assert "read-bytes=1024" in get_refusals(client, "eu/small/a", 1)[0]

    path.write_text("* reads=many\n")
    wait_for_log(node, "keeping the previous tenants")
    assert get_refusals(client, "eu/other/a/1", 1000)
    path.write_text("eu/free reads=0\n")
    wait_until(lambda: get_refusals(client, "eu/free/a", 1), "the file is reloaded")
    assert get_refusals(client, "eu/other/a/1", 1000) == []


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("a weight=0", "line 1: weight must be a number"),
        ("a reads=1\n\na reads=2", "line 3: line 1 has the same tenant"),
        ("a speed=1", "is not SETTING=VALUE"),
        ("a stored-bytes=big", "is not a size"),
        ("a* reads=1", "must be written as %2A"),
    ],
)
def test_an_invalid_tenants_file_fails_the_start(binary, cluster, tmp_path, text, message):
    (tmp_path / "tenants").write_text(text)
    result = run_program(
        binary, "follower", "--store", format_store_url(cluster.reserve_ports()), "--tenants-file", tmp_path / "tenants"
    )
    assert result.returncode == 1
    assert message in result.stderr


def test_a_tenant_with_separators_can_be_named(cluster, tmp_path):
    (tmp_path / "tenants").write_text("shop:a%20b reads=0")
    client = cluster.start_primary(tenant_depth=2, tenants_file=tmp_path / "tenants").connect()
    client.write("TABLE.CREATE", "shop:a b:orders")
    assert "reads=0" in get_refusals(client, "shop:a b:orders", 1)[0]
    assert "reads=0" in client.call("ROW.MGET", 10_000, *["shop:a b:orders", "key"] * 10_000).text


def test_one_connection_gets_as_much_cpu_as_another_tenants_hundred(cluster):
    node = cluster.start_primary(checkpoint_interval="1h", threads=1)
    client = node.connect()
    for table in ["flood:orders", "other:orders"]:
        client.write("TABLE.CREATE", table)
        client.write("ROW.DEL", table, *(f"deleted{index}" for index in range(20_000)))  # Each scan steps over them.
    for _ in range(100):
        node.connect().socket.sendall(encode_command(["ROW.SCAN", "flood:orders", "AFTER", 0]) * 500)

    # One pipeline, so that the counts do not depend on this process's speed.
    scans = [["ROW.SCAN", "other:orders", "AFTER", 0]] * 200
    first_info, *replies, last_info = client.call_pipelined([["INFO", "clients"], *scans, ["INFO", "clients"]])
    first_count, last_count = (int(re.findall(rb"\nreads_total:(\d+)", info)[0]) for info in (first_info, last_info))
    assert [reply[2] for reply in replies] == [[]] * len(scans)
    assert last_count < 100 * 500
    assert last_count - first_count < 20 * len(scans)  # 101 times if connections had equal shares.


def test_refused_writes_are_counted_for_their_tenant(cluster, tmp_path):
    (tmp_path / "tenants").write_text("trial writes=0")
    client = cluster.start_primary(tenants_file=tmp_path / "tenants", threads=1).connect()
    client.write("TABLE.CREATE", "trial:orders")
    replies = client.call_pipelined([["ROW.PUT", "trial:orders", "key", "value"]] * 50)
    assert list(map(get_error_code, replies)) == ["UNAVAILABLE"] * 50
    wait_until(lambda: client.get_info().get("tenant_0", "").endswith(",refusals=5.0"), "the samples are published")


def test_the_busiest_tenants_are_bounded_and_ranked(cluster):
    node = cluster.start_primary(threads=1)
    client = node.connect()
    tables = [f"shop{index}:orders" for index in range(100)]
    client.write("TABLE.CREATE", "a,\r\n\xe4:orders", *tables)
    client.call_pipelined([["ROW.PUT", "shop7:orders", "key", "value"]] * 50)
    client.call_pipelined([["ROW.GET", table, "key"] for table in tables])
    assert get_refusals(client, "a,\r\n\xe4:orders", 20_000) == []

    def get_tenants():
        lines = [value for name, value in client.get_info().items() if name.removeprefix("tenant_").isdigit()]
        return [dict(field.split("=") for field in line.split(",")) for line in lines]

    wait_until(lambda: any(float(tenant["reads"]) > 1600 for tenant in get_tenants()), "the samples are published")
    tenants = get_tenants()
    assert len(tenants) <= 25
    assert [tenant["name"] for tenant in tenants[:2]] == ["a%2C%0D%0A%C3%A4", "shop7"]
    assert float(tenants[0]["reads"]) < 2400
    assert tenants[1]["writes"] == "5.0"


@pytest.mark.page_store
def test_slowlog_names_the_cause_of_each_wait(cluster):
    primary = cluster.start_primary()
    writer = primary.connect()
    writer.write("TABLE.CREATE", "orders")
    position = writer.write("ROW.PUT", "orders", "large", bytes(8 << 20))
    primary.wait_for_checkpoint(position)
    follower = cluster.start_follower(memory_cache="1MiB", slowlog_threshold="400ms")
    follower.wait_for_info(warm=1)
    cluster.page_store.set_faults({"fault": "stall", "delay_ms": 500, "key_contains": "packs/"})
    follower.connect().call_pipelined(
        [
            ["CLIENT", "SETNAME", "tester"],
            ["ROW.SCAN", "orders", "AFTER", position + 100, "WAIT", 500],
            ["TABLE.LIST", "AFTER", 0],
        ]
    )
    follower.connect().read("ROW.GET", "orders", "large", "AFTER", 0)

    with redis.Redis(LOOPBACK, follower.port) as library:
        entries = library.slowlog_get()
        assert [entry["command"].split(b"=")[0] for entry in entries] == [
            b"ROW.GET orders large (store",
            b"TABLE.LIST (earlier-requests",
            b"ROW.SCAN orders (freshness",
        ]
        assert all(entry["duration"] >= 500_000 and abs(entry["start_time"] - time.time()) < 600 for entry in entries)
        assert follower.connect().call("SLOWLOG", "GET", -1)[2][5] == b"tester"
        assert (library.slowlog_len(), library.slowlog_reset(), library.slowlog_len()) == (3, True, 0)


def list_users(client):
    return sorted(line.split(b"user=")[1] for line in client.call("CLIENT", "LIST").splitlines())


def test_diagnostic_commands_stay_within_a_users_rights(secure):
    secure.set_rights("shop2", "write=shop2:* monitor")
    port = secure.start_primary(slowlog_threshold=0).port
    admin, monitor, first, second = (secure.connect(port, user) for user in ["admin", "shop2", "shop1", "shop1"])
    first.call("ROW.GET", "shop1:orders", "secret", *WAIT)
    monitor.call("ROW.GET", "shop2:orders", "own", *WAIT)

    def list_slow_reads(client):
        return [entry[3][1:-1] for entry in client.call("SLOWLOG", "GET")]

    assert list_slow_reads(monitor) == [[b"shop2:orders", b"own"], [b"shop1:orders"]]
    assert list_slow_reads(second) == [[b"shop1:orders", b"secret"]]
    second.call("SLOWLOG", "RESET")
    assert list_slow_reads(admin) == [[b"shop2:orders", b"own"]]

    assert list_users(first) == [b"shop1", b"shop1"]
    wait_until(lambda: list_users(monitor) == [b"admin", b"shop1", b"shop1", b"shop2"], "only these are connected")
    assert first.call("CLIENT", "KILL", "ID", admin.call("CLIENT", "ID")) == 0
    assert monitor.call("CLIENT", "KILL", "USER", "shop1") == 0
    assert first.call("CLIENT", "KILL", "USER", "shop1") == 1
    assert admin.call("CLIENT", "KILL", "{}:{}".format(*monitor.socket.getsockname())) == "OK"
    assert get_error_code(admin.call("CLIENT", "KILL", "MAXAGE", 1)) == "ERR"
    assert first.call("CLIENT", "KILL", "ID", first.call("CLIENT", "ID"), "SKIPME", "no") == 1
    wait_until(lambda: list_users(admin) == [b"admin"], "the killed connections are closed")


def test_only_one_concurrent_scan_passes_read_bytes(cluster, tmp_path):
    tenants_path = tmp_path / "tenants"
    tenants_path.write_text("trial read-bytes=100KiB\n")
    primary = cluster.start_primary(tenants_file=tenants_path)
    client = primary.connect()
    client.write("TABLE.CREATE", "trial:t")
    rows = [field for index in range(4000) for field in (index, "x" * 1000)]
    primary.wait_for_checkpoint(client.write("ROW.PUT", "trial:t", *rows))
    readers = [primary.connect() for _ in range(16)]
    for reader in readers:
        reader.send("ROW.SCAN", "trial:t", "LIMIT", 4000, "AFTER", 0)
    assert sum(isinstance(reader.receive(), list) for reader in readers) == 1


def start_limited_primary(cluster, tmp_path, limits):
    (tmp_path / "tenants").write_text(limits)
    client = cluster.start_primary(tenants_file=tmp_path / "tenants").connect()
    client.write("TABLE.CREATE", "free:t", "trial:t", "other:t")
    client.write("ROW.PUT", "trial:t", "small", "x", "large", bytes(200_000))
    client.write("ROW.PUT", "free:t", "large", bytes(200_000))
    return client


def test_multi_get_counts_as_a_read_of_every_tenant(cluster, tmp_path):
    client = start_limited_primary(cluster, tmp_path, "trial reads=1\n")
    start_time = time.monotonic()
    replies = client.call_pipelined([["ROW.MGET", 3, "free:t", "a", "other:t", "a", "trial:t", "small"]] * 200)
    refusals = [reply.text for reply in replies if get_error_code(reply)]
    assert 1 <= len(replies) - len(refusals) <= 2 + time.monotonic() - start_time
    assert set(refusals) == {'UNAVAILABLE tenant "trial" has reached its limit reads=1 per second'}
    assert client.read("ROW.MGET", 2, "free:t", "a", "other:t", "a").result == [None, None]


def test_multi_get_charges_each_tenant_for_its_own_bytes(cluster, tmp_path):
    client = start_limited_primary(cluster, tmp_path, "trial read-bytes=1KiB\nother read-bytes=1KiB\n")
    for _ in range(3):
        client.read("ROW.MGET", 2, "trial:t", "small", "free:t", "large")
    client.read("ROW.MGET", 2, "other:t", "a", "trial:t", "large")
    assert 'tenant "trial"' in client.call("ROW.MGET", 2, "free:t", "a", "trial:t", "small").text
    assert client.read("ROW.GET", "other:t", "a").result is None
