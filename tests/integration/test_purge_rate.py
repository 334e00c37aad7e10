"""--rate, --timeout and an interrupt also apply inside the merge of one table."""

import os
import time

import pytest

from harness.transfer import SHORT_RETENTION, run_successfully, start_command
from harness.waiting import wait_until

pytestmark = pytest.mark.page_store

MIB = 1 << 20
ROW_COUNT = 100_000  # Of 100 bytes each.


@pytest.fixture
def primary(cluster, tmp_path):
    """Its table has a deleted row in most leaves, but too few for a merge to be due."""
    node = cluster.start_primary(create_history="0s", **SHORT_RETENTION)
    path = tmp_path / "rows.csv"
    path.write_text("key,value\n" + "".join(f"{index:06},{os.urandom(45).hex()}\n" for index in range(ROW_COUNT)))
    run_successfully(cluster, "import", path, table="t")
    node.wait_for_checkpoint(
        node.connect().write("ROW.DEL", "t", *(f"{index:06}" for index in range(0, ROW_COUNT, 100)))
    )
    return node


def test_merge_keeps_the_rate_and_pauses_after_an_interrupt(cluster, primary):
    old_keys, sizes = set(cluster.store.list_objects("packs/")), {}

    def count_written_bytes():
        sizes.update(cluster.store.list_objects("packs/"))
        return sum(size for key, size in sizes.items() if key not in old_keys)

    start_time = time.monotonic()
    purge = start_command(cluster, "purge", rate="64KiB")
    wait_until(count_written_bytes, "the primary merges")
    purge.kill()
    max_bytes = (time.monotonic() - start_time) * (64 << 10) + MIB
    for _ in range(20):
        assert count_written_bytes() < max_bytes
        time.sleep(0.2)
    assert "no longer holds" in run_successfully(cluster, "purge")
    assert primary.connect().read_latest("ROW.GET", "t", "000001") is not None


def test_timeout_allows_a_merge_that_progresses(cluster, primary):
    purge = start_command(cluster, "purge", rate="32KiB", timeout="6s")
    wait_until(lambda: purge.read_log().count("merging tables") >= 5, "the merge outlasts --timeout")
    purge.assert_running()


@pytest.mark.released
def test_released_tool_continues_an_interrupted_merge(cluster, primary, released_binary):
    old_keys = set(cluster.store.list_objects("packs/"))
    purge = start_command(cluster, "purge", rate="64KiB")
    wait_until(lambda: set(cluster.store.list_objects("packs/")) - old_keys, "the primary merges")
    purge.kill()
    cluster.binary = released_binary
    assert "no longer holds" in run_successfully(cluster, "purge", timeout="15s")
