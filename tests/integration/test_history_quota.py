"""A store that refuses every PUT frees the log after the newest kept checkpoint once that has left the window."""

import time

import pytest

from harness.request_gate import SkewedDateHandler, start_request_gate
from harness.store import format_store_url
from harness.transfer import SHORT_RETENTION, run_command, run_successfully, start_command
from harness.waiting import wait_until

FULL_STORE = {"fault": "status_507", "methods": ["PUT"]}
WINDOW_S = 12

pytestmark = pytest.mark.page_store


def fill_store(cluster, window, refused_key="", **options):
    """Returns the primary, a connection with a pending write, and the keys of the checkpointed segments."""
    primary = cluster.start_primary(create_history=window, **SHORT_RETENTION, **options)
    writer = primary.connect()
    writer.write("TABLE.CREATE", "t")
    primary.wait_for_checkpoint(writer.write("ROW.PUT", "t", "k", "checkpointed"))
    log_keys = {key for key, size in cluster.store.list_objects("log/").items() if size > 14}
    cluster.page_store.set_faults(FULL_STORE | ({"key_contains": refused_key} if refused_key else {}))
    writer.send("ROW.PUT", "t", "k", "pending")
    return primary, writer, log_keys


def assert_later_positions_are_restorable(cluster, primary):
    writer = primary.connect()
    wait_until(lambda: isinstance(writer.call("ROW.PUT", "t", "k", "first"), int), "the primary accepts writes")
    position = writer.write("ROW.PUT", "t", "k", "second")
    primary.wait_for_checkpoint(writer.write("ROW.PUT", "t", "k", "third"))
    assert '"second"' in run_successfully(cluster, "export", position=position)
    wait_until(lambda: run_command(cluster, "inspect", verify=True).returncode == 0, "no object is missing", 5)


@pytest.mark.parametrize(("refused_key", "has_primary"), [("", True), ("", False), ("root", True)])
def test_log_is_deleted_after_the_window(cluster, refused_key, has_primary):
    primary, _writer, log_keys = fill_store(cluster, f"{WINDOW_S}s", refused_key)
    fill_time = time.monotonic()
    last_key = max(log_keys)
    if not has_primary:
        primary.restart()
    wait_until(lambda: last_key not in cluster.store.list_objects("log/"), "the log is deleted", 3 * WINDOW_S)
    assert time.monotonic() - fill_time > WINDOW_S - 2
    cluster.page_store.set_faults()
    assert_later_positions_are_restorable(cluster, primary)


# The collector spares one further window, in which a refused update may have thinned a checkpoint.
@pytest.mark.parametrize(("full_duration_s", "window"), [(0, "1s"), (21, "10s")])
def test_short_window_deletes_the_log_after_the_newest_kept_checkpoint(cluster, full_duration_s, window):
    primary, _writer, log_keys = fill_store(cluster, "1h")
    time.sleep(full_duration_s)
    keep = start_command(cluster, "history", keep=window)
    wait_until(lambda: log_keys.isdisjoint(cluster.store.list_objects("log/")), "the log is deleted", 15)
    cluster.page_store.set_faults()
    assert keep.wait_for_exit() == 0
    run_successfully(cluster, "history", keep="1h")
    assert_later_positions_are_restorable(cluster, primary)


@pytest.mark.parametrize("has_unpublished_manifest", [False, True])
def test_short_window_deletes_the_log_before_an_unpublished_checkpoint(cluster, has_unpublished_manifest):
    """The window exceeds --retry-timeout."""
    primary = cluster.start_primary(create_history="1h", **SHORT_RETENTION)
    writer = primary.connect()
    writer.write("TABLE.CREATE", "t")
    primary.wait_for_checkpoint(writer.write("ROW.PUT", "t", "k", "checkpointed"))
    log_keys = {key for key, size in cluster.store.list_objects("log/").items() if size > 14}
    if has_unpublished_manifest:
        cluster.page_store.set_faults(FULL_STORE | {"key_contains": "root"})
        writer.write("ROW.PUT", "t", "k", "unpublished")
        cluster.page_store.wait_for_injections(1)
    cluster.page_store.set_faults(FULL_STORE)
    writer.send("ROW.PUT", "t", "k", "pending")
    time.sleep(32)
    run_command(cluster, "history", keep="15s", retry_timeout="10s")
    assert log_keys.isdisjoint(cluster.store.list_objects("log/"))


def test_step_of_the_store_clock_does_not_age_an_unpublished_checkpoint(cluster):
    primary = cluster.start_primary(create_history="1h", **SHORT_RETENTION)
    writer = primary.connect()
    writer.write("TABLE.CREATE", "t")
    primary.wait_for_checkpoint(writer.write("ROW.PUT", "t", "k", "checkpointed"))
    log_keys = cluster.store.list_objects("log/").keys()
    gate = start_request_gate(cluster)
    gate.RequestHandlerClass, gate.date_offset_s = SkewedDateHandler, 600
    time.sleep(11)  # The collector spares two windows.
    cluster.page_store.set_faults(FULL_STORE | {"key_contains": "root"})
    window_end_time = time.monotonic() + 5
    writer.write("ROW.PUT", "t", "k", "unpublished")
    cluster.page_store.wait_for_injections(1)
    cluster.page_store.set_faults(FULL_STORE)
    start_command(cluster, "history", store=format_store_url(gate.port), keep="5s")
    while True:
        stored_keys = cluster.store.list_objects("log/").keys()
        if time.monotonic() >= window_end_time:
            break
        assert log_keys <= stored_keys
        time.sleep(0.1)
