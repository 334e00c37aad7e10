"""On another machine, `fstore history --keep` does not count the time for which the store has been full."""

import time

import pytest

from harness.boot_id import REBOOT_LIBRARY_SOURCE
from harness.clock import preload_clock_library
from harness.repair import SEAL_BYTES
from harness.transfer import SHORT_RETENTION, run_command

pytestmark = [
    pytest.mark.known_issue("time that no process has measured can be a step of the clocks", is_long=True),
    pytest.mark.page_store,
]

WINDOW_S = 15


def test_keep_deletes_the_log_that_has_left_the_window(cluster, tmp_path, has_trigger):
    """The primary has another boot id than the tool, except in the control. The window exceeds --retry-timeout."""
    preload_clock_library(cluster, tmp_path, REBOOT_LIBRARY_SOURCE if has_trigger else "")
    primary = cluster.start_primary(create_history="1h", **SHORT_RETENTION)
    writer = primary.connect()
    writer.write("TABLE.CREATE", "orders")
    primary.wait_for_checkpoint(writer.write("ROW.PUT", "orders", "1", "checkpointed"))
    log_keys = {key for key, size in cluster.store.list_objects("log/").items() if size > SEAL_BYTES}
    cluster.page_store.set_faults({"fault": "status_507", "methods": ["PUT"]})
    writer.send("ROW.PUT", "orders", "1", "pending")
    time.sleep(2 * WINDOW_S + 2)  # The collector spares two windows.
    result = run_command(cluster, "history", keep=f"{WINDOW_S}s", retry_timeout="10s")
    assert log_keys.isdisjoint(cluster.store.list_objects("log/")), result.stderr
