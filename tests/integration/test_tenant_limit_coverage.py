"""A tenant's limits hold for every form of request, and from the first write of a term."""

import time

import pytest

from harness.client import get_error_code
from harness.waiting import wait_until

MIB = 1 << 20


def write_tenants_file(cluster, text):
    path = cluster.directory / "tenants"
    path.write_text(text)
    return path


def test_further_separators_form_no_further_tenants(cluster):
    client = cluster.start_primary(tenants_file=write_tenants_file(cluster, "acme writes=0\n")).connect()
    client.write("TABLE.CREATE", "acme:1:orders")
    assert 'tenant "acme"' in client.expect_error("UNAVAILABLE", "ROW.PUT", "acme:1:orders", "key", "value").text


def test_a_pipeline_observes_the_limit_on_read_bytes(cluster):
    client = cluster.start_primary(tenants_file=write_tenants_file(cluster, "* read-bytes=1\n")).connect()
    for table, byte_count in [("small", 10_000), ("large", MIB)]:
        client.write("TABLE.CREATE", table)
        client.write("ROW.PUT", table, "key", bytes(byte_count))
        replies = client.call_pipelined([["ROW.GET", table, "key", "AFTER", 0]] * 20)
        assert [get_error_code(reply) for reply in replies] == [None] + ["UNAVAILABLE"] * 19


@pytest.mark.parametrize("delays_publication", [False, True])
def test_a_new_primary_enforces_stored_bytes_from_its_first_write(cluster, delays_publication):
    cluster.start_store("s3")
    path = write_tenants_file(cluster, "shop stored-bytes=1KiB\n")
    primary = cluster.start_primary(tenants_file=path)
    follower = cluster.start_follower(tenants_file=path, promotable=True, failover_timeout="60s")
    writer, administrator, client = primary.connect(), follower.connect(), follower.connect()
    put = ["ROW.PUT", "shop:files", "key", bytes(4096)]
    writer.write("TABLE.CREATE", "shop:files")
    if delays_publication:
        # A checkpoint that is built, but not yet published, is unknown to the successor.
        cluster.page_store.set_faults({"fault": "stall", "delay_ms": 300, "methods": ["PUT"]})
        wait_until(lambda: "stored-bytes" in str(writer.call(*put)), "the tenant is at its limit")
    else:
        primary.wait_for_checkpoint(writer.write(*put))
        writer.expect_error("UNAVAILABLE", *put)
    administrator.send("PROMOTE")
    deadline = time.monotonic() + 60
    while "has reached its limit" not in str(reply := client.call(*put)):
        assert get_error_code(reply) in ("READONLY", "UNAVAILABLE")
        assert time.monotonic() < deadline
    assert administrator.receive() == "OK"
