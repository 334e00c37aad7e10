"""If two log nodes fall silent during a large batch, writes move to the store before they time out."""

import pytest

from harness.ports import format_address
from harness.waiting import wait_until

VALUE_BYTES = 7_900_000
ROW_COUNT = 7
MARKER = b"the large transaction"


@pytest.mark.heavy
@pytest.mark.page_store
def test_small_write_commits_after_the_loss_of_two_log_nodes(cluster):
    cluster.uses_log_nodes = False
    primary = cluster.start_primary(memory_cache="2GiB")
    writer, other_writer = primary.connect(), primary.connect()
    writer.write("TABLE.CREATE", "t")
    for index in range(ROW_COUNT):
        position = writer.write("ROW.PUT", "t", f"old{index}", bytes(VALUE_BYTES))
    primary.wait_for_checkpoint(position)
    links = [cluster.start_proxy(cluster.start_log_node().port) for _ in range(3)]
    assert cluster.run_log_command(nodes=",".join(format_address(link.port) for link in links)).returncode == 0
    for link in links[:2]:
        link.hold_request(MARKER)

    # The record has the new values, and the values whose deadlines change.
    commands = [["MULTI"], ["ROW.PUT", "t", "marker", MARKER]]
    for index in range(ROW_COUNT):
        commands += [["ROW.PUT", "t", f"new{index}", bytes(VALUE_BYTES)], ["ROW.EXPIRE", "t", f"old{index}", 3_600_000]]
    writer.call_pipelined(commands)
    writer.send("EXEC")
    wait_until(lambda: all(link.is_holding_request for link in links[:2]), "two log nodes are silent")
    other_writer.write("ROW.PUT", "t", "small", "value")
    assert other_writer.read_latest("ROW.GET", "t", "small") == b"value"
