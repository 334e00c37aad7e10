"""A primary whose GETs hang for one directory is replaced."""

import threading

import pytest

from harness.request_gate import start_request_gate
from harness.store import format_store_url
from harness.waiting import wait_until

pytestmark = pytest.mark.page_store


@pytest.mark.parametrize("directory", ["log", "checkpoints"])
def test_primary_whose_reads_hang_is_replaced(cluster, directory):
    cluster.start_store()
    gate = start_request_gate(cluster)
    primary = cluster.start_primary(store=format_store_url(gate.port), write_timeout="2s")
    follower = cluster.start_follower(promotable=True)
    primary.connect().write("TABLE.CREATE", "t")
    admit_request, is_released = gate.admit_request, threading.Event()
    cluster.add_cleanup(is_released.set)

    def hold_directory_reads(request):
        if request.command == "GET" and f"/{directory}/" in request.path and "list-type" not in request.path:
            is_released.wait()
        admit_request(request)

    gate.admit_request = hold_directory_reads

    def write_and_check_role():
        primary.connect().call("ROW.PUT", "t", "key", "value")
        return follower.has_info(role="primary")

    wait_until(write_and_check_role, "the follower takes over", timeout_s=70)
