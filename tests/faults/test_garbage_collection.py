import statistics
import time

import pytest

from harness.values import generate_value
from harness.waiting import wait_until


@pytest.mark.log_nodes
@pytest.mark.history(window="2s")
def test_object_count_and_descriptors_level_off(scenario):
    window_s = 30 if scenario.is_long else 6
    scenario.round_count = 1
    for primary in scenario.run_rounds(workload_options={"append_percent": 0}, checkpoint_interval="50ms"):
        window_means = []
        for _ in range(20 if scenario.is_long else 5):
            samples = []
            for _ in range(10):
                time.sleep(window_s / 10)
                sizes = scenario.cluster.store.list_objects()
                samples.append((len(sizes), sum(sizes.values()), primary.get_descriptor_count()))
            window_means.append([statistics.mean(column) for column in zip(*samples, strict=True)])
        # Linear growth would at least double each figure between these windows.
        for early, late in zip(window_means[1], window_means[-1], strict=True):
            assert late < 1.6 * early, window_means


@pytest.mark.log_nodes
def test_stored_bytes_return_to_twice_the_live_data(cluster):
    primary = cluster.start_primary(retention="1s", snapshot_timeout="500ms", checkpoint_interval="50ms")
    client = primary.connect()
    row_count, value_bytes = 4000, 1000
    values = [generate_value(value_bytes, key) for key in range(row_count)]
    client.write("TABLE.CREATE", "overwritten", "retained")
    for round_index in range(16):
        # Each pack mixes rows that stay live with rows that become garbage, so it must be rewritten to be freed.
        retained_keys = range(round_index * row_count // 16, (round_index + 1) * row_count // 16)
        client.write("TABLE.CREATE", "dropped")
        for table, keys in [("retained", retained_keys), ("overwritten", range(row_count)), ("dropped", range(2000))]:
            position = client.write("ROW.PUT", table, *(part for key in keys for part in (f"{key:05}", values[key])))
        primary.wait_for_checkpoint(position)
        client.write("TABLE.DROP", "dropped")

    live_bytes = 2 * row_count * (5 + value_bytes)
    wait_until(lambda: sum(cluster.store.list_objects().values()) <= 2 * live_bytes, "the garbage is collected")
    reader = cluster.start_follower().connect()
    for table in ["overwritten", "retained"]:
        assert reader.read_latest("ROW.SCAN", table, "LIMIT", row_count + 1)[1::2] == values
