"""The store applies a switch from the log nodes late, without its condition, over later updates of the root."""

import threading
import time
from contextlib import suppress

import pytest

from harness.client import Client
from harness.standby import Copier
from harness.transfer import run_command
from harness.waiting import poll_until

pytestmark = pytest.mark.page_store


@pytest.fixture
def primary(cluster):
    cluster.uses_log_nodes = True
    node = cluster.start_primary(create_history="1h", checkpoint_interval="500ms")
    node.connect().write("TABLE.CREATE", "orders")

    def write_rows():
        with suppress(OSError, AssertionError), Client(node.port) as client:
            while isinstance(client.call("ROW.PUT", "orders", "key", "value"), int):
                time.sleep(0.005)

    threading.Thread(target=write_rows, daemon=True).start()
    return node


def delay_switch(cluster, primary, has_trigger, delay_ms):
    """Pauses the log nodes just after a checkpoint, so that the switch is the next update. Returns after one more."""
    checkpoint_id = primary.get_info()["checkpoint_id"] + 2
    while primary.get_info()["checkpoint_id"] < checkpoint_id:
        time.sleep(0.005)
    time.sleep(0.1)
    for node in cluster.log_nodes:
        node.pause()
    time.sleep(0.05)
    fault = {"methods": ["PUT"], "key_contains": "database/root", "count": 1, "delay_ms": delay_ms}
    cluster.page_store.set_faults(fault | {"fault": "non_atomic_put" if has_trigger else "stall"})
    cluster.page_store.wait_for_injections(1)
    for node in cluster.log_nodes:
        node.resume()
    poll_until(lambda: primary.get_info()["checkpoint_id"] > checkpoint_id, 0.6)


def kill_process(process):
    process.popen.kill()  # It may have exited.
    process.wait_for_exit()


def try_restart_primary(primary):
    """A node that restores the root's backup can exit once."""

    def is_serving():
        with suppress(OSError):
            return primary.is_running() and primary.has_info(role="primary", state="serving")

    for _ in range(3):
        primary.restart()
        poll_until(lambda: not primary.is_running() or is_serving(), 8)
        if is_serving():
            return True
        kill_process(primary)
    return False


@pytest.mark.known_issue("the restored backup names a generation that the primary has erased", is_long=True)
def test_node_takes_over(cluster, primary, has_trigger):
    delay_switch(cluster, primary, has_trigger, 1400)
    for window in ["7d", "8d"]:
        run_command(cluster, "history", keep=window, retry_timeout="1s")
    time.sleep(3)
    kill_process(primary)
    assert try_restart_primary(primary)


@pytest.mark.known_issue("the late root has the name of the tool's backup", is_long=True)
def test_window_stays_after_a_crash(cluster, primary, has_trigger):
    delay_switch(cluster, primary, has_trigger, 1800)
    result = run_command(cluster, "history", keep="7d")
    kill_process(primary)
    time.sleep(2)
    assert try_restart_primary(primary)
    assert result.returncode != 0 or primary.get_info()["history_window_ms"] == 7 * 86_400_000


@pytest.mark.known_issue("the late root lacks a checkpoint that the standby has", is_long=True)
def test_standby_continues(cluster, standby, primary, has_trigger):
    copier = Copier(cluster, standby)
    delay_switch(cluster, primary, has_trigger, 1400)
    time.sleep(3)
    kill_process(primary)
    kill_process(copier.process)
    assert try_restart_primary(primary)
    position = primary.connect().write("ROW.PUT", "orders", "last", "value")
    primary.wait_for_checkpoint(position)
    copier.process.restart()
    copier.wait_for_position(position)
