"""The store ignores the condition of the primary's update of the root, which overlaps `fstore history --keep`."""

import threading

import pytest

from harness.request_gate import RequestGate
from harness.store import format_store_url
from harness.transfer import run_successfully, start_command
from harness.waiting import TIMEOUT_S, poll_until, wait_until

pytestmark = pytest.mark.page_store


class RootGate(RequestGate):
    """Holds only the requests for the root that have one of `held_methods`."""

    held_methods = ()

    def admit_request(self, request):
        if request.command in self.held_methods and request.path.endswith("/root"):
            super().admit_request(request)


def read_window(cluster):
    return run_successfully(cluster, "history").splitlines()[0]


def start_primary_with_pending_update(cluster, held_methods):
    gate = RootGate(cluster.reserve_ports(), cluster.store_port)
    gate.held_methods = held_methods
    cluster.add_cleanup(gate.close)
    primary = cluster.start_primary(store=format_store_url(gate.port))
    client = primary.connect()
    primary.wait_for_checkpoint(client.write("TABLE.CREATE", "orders"))
    run_successfully(cluster, "history", keep="1h")
    gate.hold_from("PUT", "/root")
    client.write("ROW.PUT", "orders", "1001", "paid")
    gate.wait_until_holding()
    return primary, gate


def release_without_condition(cluster, gate):
    cluster.page_store.set_faults({"fault": "ignore_if_match", "key_contains": "/root"})
    gate.release_requests()
    cluster.page_store.set_faults()


@pytest.mark.parametrize("held_methods", [("PUT",), ("PUT", "GET")], ids=["primary_reads_it", "primary_misses_it"])
def test_confirmed_window_outlasts_a_pending_update_of_the_primary(cluster, held_methods):
    primary, gate = start_primary_with_pending_update(cluster, held_methods)
    tool = start_command(cluster, "history", keep="7d")
    wait_until(lambda: read_window(cluster) == "window: 7d", "the tool has stored the window")
    if "GET" not in held_methods:
        wait_until(lambda: primary.get_info()["history_window_ms"] == 7 * 86_400_000, "the primary has read it")
    poll_until(lambda: not tool.is_running(), 2)
    release_without_condition(cluster, gate)

    exit_status = tool.wait_for_exit()
    for key in range(2):
        primary.wait_for_checkpoint(primary.connect().write("ROW.PUT", "orders", key, "paid"))
    if exit_status == 0 or "GET" not in held_methods:
        assert read_window(cluster) == "window: 7d"
    if exit_status != 0:
        assert "the stored window changed to 1h" in tool.read_log()


# Not strict: the held update can be one without a new checkpoint.
def test_confirmed_window_outlasts_a_pending_switch_to_the_store(cluster):
    cluster.uses_log_nodes = False
    gate = RootGate(cluster.reserve_ports(), cluster.store_port)
    gate.held_methods = ("PUT",)
    cluster.add_cleanup(gate.close)
    primary = cluster.start_primary(store=format_store_url(gate.port), checkpoint_interval="1h")
    log_nodes = cluster.enable_log_nodes()
    run_successfully(cluster, "history", keep="1h")
    gate.hold_from("PUT", "/root")
    for node in log_nodes:
        node.kill()
    gate.wait_until_holding()
    run_successfully(cluster, "history", keep="7d")
    release_without_condition(cluster, gate)

    wait_until(lambda: "writes commit in the store" in primary.read_log(), "the switch has ended")
    wait_until(lambda: read_window(cluster) == "window: 7d", "the primary has stored the window again")


@pytest.mark.xfail(raises=AssertionError, reason="the backup of the tool's root has the older checkpoint")
def test_confirmed_window_outlasts_a_pending_update_of_a_crashed_primary(cluster):
    primary, gate = start_primary_with_pending_update(cluster, ("PUT",))
    primary.kill()
    run_successfully(cluster, "history", keep="7d")
    release_without_condition(cluster, gate)
    cluster.start_primary()
    assert read_window(cluster) == "window: 7d"


class ConditionGate(RequestGate):
    """Once it is enabled, holds the updates of the root, separately for each If-Match."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.is_enabled = False
        self.releases = {}

    def admit_request(self, request):
        if self.is_enabled and request.command == "PUT" and request.path.endswith("/root"):
            self.releases.setdefault(request.headers["If-Match"], threading.Event()).wait(TIMEOUT_S)


@pytest.mark.parametrize("update", ["checkpoint", "switch"])
def test_confirmed_window_outlasts_an_attempt_that_precedes_its_repetition(cluster, update):
    cluster.uses_log_nodes = False
    gate = ConditionGate(cluster.reserve_ports(), cluster.store_port)
    cluster.add_cleanup(gate.close)
    options = {"checkpoint_interval": "1h"} if update == "switch" else {}
    primary = cluster.start_primary(store=format_store_url(gate.port), create_history="1h", **options)
    log_nodes = cluster.enable_log_nodes() if update == "switch" else []
    gate.is_enabled = True
    for node in log_nodes:
        node.kill()
    if update == "checkpoint":
        primary.connect().write("TABLE.CREATE", "orders")
    wait_until(lambda: gate.releases, "the primary updates the root")
    run_successfully(cluster, "history", keep="7d")
    wait_until(lambda: len(gate.releases) == 2, "the primary repeats its update on the tool's root")
    first_release = next(iter(gate.releases.values()))
    tool_root = cluster.store.get_object("root")
    cluster.page_store.set_faults({"fault": "ignore_if_match", "methods": ["PUT"], "key_contains": "/root", "count": 1})
    first_release.set()
    wait_until(lambda: cluster.store.get_object("root") != tool_root, "the first attempt replaces the tool's root")
    gate.is_enabled = False
    for release in list(gate.releases.values()):
        release.set()

    wait_until(lambda: read_window(cluster) == "window: 7d", "the primary has stored the window again")
