"""A tenant's limits hold for every form of request, and from the first write of a term."""

from harness.client import get_error_code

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
