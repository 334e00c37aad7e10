import random
from concurrent.futures import ThreadPoolExecutor, wait

from harness.transfer import SHORT_RETENTION, run_command, write_tables
from harness.waiting import wait_until


def test_deleting_a_few_large_rows_lifts_the_limit(cluster, tmp_path):
    (tmp_path / "tenants").write_text("shop stored-bytes=10MiB")
    primary = cluster.start_primary(tenants_file=tmp_path / "tenants", checkpoint_interval="50ms")
    client = primary.connect()
    generator = random.Random(1)
    small_rows = {b"text%05d" % index: generator.randbytes(100) for index in range(2000)}
    large_rows = {b"video%02d" % index: generator.randbytes(1 << 20) for index in range(12)}
    primary.wait_for_checkpoint(write_tables(client, {b"shop:files": small_rows | large_rows}))
    assert "stored-bytes" in client.expect_error("UNAVAILABLE", "ROW.PUT", "shop:files", "new", "v").text

    client.write("ROW.DEL", "shop:files", *large_rows)
    wait_until(lambda: isinstance(client.call("ROW.PUT", "shop:files", "new", "v"), int), "a put is accepted", 30)
    assert client.read("ROW.COUNT", "shop:files").result == len(small_rows) + 1


def test_purge_finishes_while_a_tenant_at_the_limit_keeps_deleting(cluster, tmp_path):
    (tmp_path / "tenants").write_text("shop stored-bytes=1MiB")
    options = SHORT_RETENTION | {"checkpoint_interval": "200ms"}
    primary = cluster.start_primary(tenants_file=tmp_path / "tenants", **options)
    client = primary.connect()
    generator = random.Random(1)
    keys = [b"%08d" % index for index in range(20_000)]
    client.write("TABLE.CREATE", "shop:orders")
    fields = (field for key in keys for field in (key, generator.randbytes(500)))
    primary.wait_for_checkpoint(client.write("ROW.PUT", "shop:orders", *fields))
    first_position = client.write("ROW.DEL", "shop:orders", keys.pop())
    wait_until(
        lambda: (
            client.write("ROW.DEL", "shop:orders", keys.pop())
            and client.get_info()["checkpoint_position"] > first_position
        ),
        "the table has a run",
    )
    with ThreadPoolExecutor() as executor:
        purge = executor.submit(run_command, cluster, "purge", timeout="30s")
        while not wait([purge], timeout=0.02).done:
            client.write("ROW.DEL", "shop:orders", keys.pop())
    assert purge.result().returncode == 0, purge.result().stderr
