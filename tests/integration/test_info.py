import pytest

from harness.client import LATEST

INTEGER_FIELDS = [
    "warm",
    "applied_position",
    "checkpoint_id",
    "checkpoint_position",
    "schema_epoch",
    "table_count",
    "staleness_ms",
    "adoptions_total",
    "adoptions_rebased_total",
    "handles_opened_total",
    "handles_replaced_total",
    "reads_total",
    "reads_store_miss_total",
    "store_requests_total",
    "store_bytes_read_total",
    "store_bytes_written_total",
    "log_bytes_total",
]
LOCK_TIME_FIELDS = ["adoption_lock_us_total", "adoption_lock_us_p99", "adoption_lock_us_max"]


@pytest.mark.sanitizer
def test_every_field_is_present(writer, primary, node, table):
    node.wait_for_checkpoint(writer.write("ROW.PUT", table, "key", "value"))
    node.wait_for_info(warm=1)
    info = node.get_info()
    assert (info["role"], info["state"]) == ("primary" if node is primary else "follower", "serving")
    assert [name for name in INTEGER_FIELDS if not isinstance(info.get(name), int)] == []
    assert all(float(info[name]) >= 0 for name in LOCK_TIME_FIELDS)
    assert float(info["adoption_lock_us_max"]) <= float(info["adoption_lock_us_total"])
    assert info["checkpoint_position"] <= info["applied_position"]
    assert info["adoptions_rebased_total"] <= info["adoptions_total"]


def test_fields_follow_the_activity(writer, primary, node, reader, name):
    before = node.get_info()
    writer.write("TABLE.CREATE", name, name + "2")
    position = writer.write("ROW.PUT", name, "key", bytes(range(256)) * 40)
    node.wait_for_checkpoint(position)
    for _ in range(10):
        reader.read("ROW.GET", name, "key", *LATEST)
    after = node.get_info()

    assert after["table_count"] == before["table_count"] + 2
    assert after["reads_total"] == before["reads_total"] + 10
    assert after["applied_position"] >= position
    traffic_field = "store_bytes_written_total" if node is primary else "store_bytes_read_total"
    for field in ["checkpoint_id", "schema_epoch", "adoptions_total", "store_requests_total", "log_bytes_total"]:
        assert after[field] > before[field], field
    assert after[traffic_field] > before[traffic_field]


def test_adoption_replaces_only_the_handles_of_changed_tables(cluster):
    writer = cluster.start_primary().connect()
    follower = cluster.start_follower()
    reader = follower.connect()
    tables = [f"table{index}" for index in range(200)]

    def change_tables_and_read_all(changed_tables, value):
        positions = writer.call_transaction(*(["ROW.PUT", table, "key", value] for table in changed_tables))
        follower.wait_for_checkpoint(positions[0])
        values = [reader.read_latest("ROW.GET", table, "key") for table in tables]
        assert values.count(value) == len(changed_tables)
        return follower.get_info()

    writer.write("TABLE.CREATE", *tables)
    before = change_tables_and_read_all(tables, b"old")
    after = change_tables_and_read_all(tables[:7], b"new")
    assert after["handles_replaced_total"] - before["handles_replaced_total"] == 7
    assert after["handles_opened_total"] - before["handles_opened_total"] <= 7
    assert after["reads_store_miss_total"] == before["reads_store_miss_total"]
