"""The store ignores the condition of a tool's late update of the root."""

import pytest

from harness.request_gate import start_request_gate
from harness.store import format_store_url
from harness.transfer import SHORT_RETENTION, run_successfully, start_command
from harness.waiting import poll_until

pytestmark = pytest.mark.page_store


def test_confirmed_window_is_kept(cluster):
    primary = cluster.start_primary(**SHORT_RETENTION | {"retention": "2s"})
    client = primary.connect()
    client.write("TABLE.CREATE", "orders")
    run_successfully(cluster, "history", keep="3s")
    gate = start_request_gate(cluster)
    gate.hold_from("PUT", "/root")
    tool = start_command(cluster, "history", store=format_store_url(gate.port), keep="7d")
    gate.wait_until_holding()
    for index in range(2):
        primary.wait_for_checkpoint(client.write("ROW.PUT", "orders", index, "paid"))
    cluster.page_store.set_faults({"fault": "ignore_if_match", "key_contains": "/root"})
    gate.release_requests()
    cluster.page_store.set_faults()
    exit_status = tool.wait_for_exit()
    # The primary exits, which is a known issue. It must not continue with its own root, which has the earlier window.
    poll_until(lambda: not primary.is_running(), 5)
    primary.popen.kill()
    primary.wait_for_exit()

    assert exit_status != 0 or run_successfully(cluster, "history").splitlines()[0] == "window: 7d"
