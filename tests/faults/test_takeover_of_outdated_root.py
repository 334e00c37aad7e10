"""The sender of a late update of the root is still running, and takes over from that root."""

import threading
import time
from contextlib import suppress

import pytest

from harness.client import Client
from harness.request_gate import start_request_gate
from harness.store import format_store_url
from harness.transfer import generate_tables, read_tables, run_command, write_tables
from harness.waiting import wait_until

pytestmark = pytest.mark.page_store

OPTIONS = {"retention": "1s", "snapshot_timeout": "200ms"}
ROWS = generate_tables("rows", [1000])


def start_late_sender(cluster, gate, update, history):
    """Returns a paused node. `gate` holds its update of the root."""
    store = format_store_url(gate.port)
    primary = cluster.start_primary(
        create_history=history, **OPTIONS, **({"store": store} if update == "retry" else {})
    )
    primary.wait_for_checkpoint(primary.connect().write("TABLE.CREATE", "t"))
    time.sleep(2)  # The history keeps an earlier checkpoint than that of the rows.
    primary.wait_for_checkpoint(write_tables(primary.connect(), ROWS))
    if update == "claim":  # A candidate's claim, which loses to that of the successor.
        primary.wait_for_checkpoint(primary.connect().write("ROW.PUT", "t", "old", "value"))
        sender = cluster.start_follower(store=store, promotable=True, **OPTIONS)
        time.sleep(1)
        gate.hold_from("PUT", "/root")
        primary.kill()
        gate.wait_until_holding()
    else:  # The first attempt of a checkpoint's update, whose retry has succeeded.
        sender, admit_request, held, gate.is_released = primary, gate.admit_request, [], threading.Event()

        def hold_first_attempt(request):
            if request.command == "PUT" and request.path.endswith("/root") and not held:
                held.append(request)
                gate.is_released.wait()
            admit_request(request)

        time.sleep(1)
        gate.admit_request = hold_first_attempt
        primary.wait_for_checkpoint(primary.connect().write("ROW.PUT", "t", "old", "value"))
    sender.pause()
    return sender


@pytest.mark.log_nodes
@pytest.mark.parametrize("write_count", [1, 40])
@pytest.mark.parametrize("history", ["0s", "1d"])
@pytest.mark.parametrize("update", ["claim", "retry"])
@pytest.mark.parametrize("ignores_condition", [False, True])  # False is the control.
def test_late_root_update_of_a_running_node_loses_no_write(cluster, ignores_condition, update, history, write_count):
    cluster.start_store()
    gate = start_request_gate(cluster)
    former = start_late_sender(cluster, gate, update, history)

    successor = cluster.start_primary(**OPTIONS)
    client = successor.connect()
    expected = {b"t": {b"old": b"value"}, b"rows0": dict(ROWS[b"rows0"])}
    for index in range(10):  # This merges the table, which releases its first pack.
        rows = dict.fromkeys(list(ROWS[b"rows0"])[100:], b"%d" % index * 1000)
        successor.wait_for_checkpoint(client.write("ROW.PUT", "rows0", *(x for row in rows.items() for x in row)))
        expected[b"rows0"] |= rows
    successor.wait_for_checkpoint(client.write("ROW.PUT", "t", "successor", "value"))
    expected[b"t"][b"successor"] = b"value"
    time.sleep(6)  # The garbage is now collected.
    assert any(key.endswith(".root") for key in cluster.store.list_objects("history/0000000002/"))
    successor.kill()

    if ignores_condition:  # As MinIO does after a read error.
        cluster.page_store.set_faults({"fault": "ignore_if_match", "key_contains": "/root", "count": 1})
    gate.release_requests()
    if update == "retry":
        gate.is_released.set()
        time.sleep(1)
    cluster.page_store.set_faults()
    former.resume()

    # The node may exit or refuse. Whatever it acknowledges has to stay.
    deadline, index = time.monotonic() + 25, 0
    while former.is_running() and time.monotonic() < deadline and index < write_count:
        with suppress(OSError), Client(former.port) as client:
            if isinstance(client.call("ROW.PUT", "t", f"late{index}", "value"), int):
                expected[b"t"][b"late%d" % index] = b"value"
                index += 1
        time.sleep(0.25)
    time.sleep(4)
    if not former.is_running():
        former.wait_for_exit()
    former.kill()

    successor.restart()  # docs/stores.md#minio: "A restart recovers every write."
    wait_until(lambda: successor.has_info(role="primary", state="serving"), "the restarted node is the primary", 30)
    keys = successor.connect().read_latest("ROW.SCAN", "t", "LIMIT", 1000)[::2]
    verification = run_command(cluster, "inspect", verify=True)
    lost_keys = sorted(expected[b"t"].keys() - keys)
    assert not lost_keys, f"inspect --verify exits with {verification.returncode}"
    assert verification.returncode == 0, verification.stdout[-400:]
    assert read_tables(successor.connect())[b"rows0"] == expected[b"rows0"]
