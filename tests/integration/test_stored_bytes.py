import random

from harness.transfer import write_tables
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
