"""One scan of a database that exceeds the memory keeps the rows that were read repeatedly before it."""

import time

import pytest

from harness.members import ROWS_PER_TABLE, load_tables

TABLE_COUNT = 40


def count_store_misses(client, table_count):
    miss_count = client.get_info()["reads_store_miss_total"]
    for table_index in range(table_count):
        client.call_pipelined(("ROW.GET", table_index, index) for index in range(0, ROWS_PER_TABLE, 2))
    return client.get_info()["reads_store_miss_total"] - miss_count


@pytest.mark.parametrize("hot_table_count", [1, 10])
def test_scan_keeps_hot_rows(cluster, hot_table_count):
    load_tables(cluster.start_primary(), TABLE_COUNT)
    follower = cluster.start_follower(memory_cache="64MiB")
    follower.wait_for_info(warm=1)
    client = follower.connect()
    for _ in range(12):
        count_store_misses(client, hot_table_count)
        time.sleep(0.1)
    assert count_store_misses(client, hot_table_count) == 0

    for table_index in range(hot_table_count, TABLE_COUNT):
        client.read("ROW.SCAN", table_index, "LIMIT", ROWS_PER_TABLE)
    hot_row_count = hot_table_count * ROWS_PER_TABLE // 2
    assert count_store_misses(client, hot_table_count) < hot_row_count // 20
