"""A forward step of a wall clock that the store and the nodes share must not expire history inside the window."""

import os
import subprocess
import time
from datetime import UTC, datetime

import pytest

from harness.boot_id import REBOOT_LIBRARY_SOURCE
from harness.clock import preload_clock_library
from harness.releases import start_released_primary
from harness.store import format_store_url
from harness.transfer import run_command

WINDOW_S = 24 * 3600


@pytest.mark.page_store
@pytest.mark.parametrize(
    "event",
    [
        "takeover",
        "full_store",
        "restart",
        "reboot",
        "restart_on_full_store",
        "keep",
        pytest.param("migration", marks=pytest.mark.released),
    ],
)
def test_history_survives_a_forward_clock_step(cluster, request, tmp_path, event):
    set_clock_offset = preload_clock_library(cluster, tmp_path, REBOOT_LIBRARY_SOURCE if event == "reboot" else "")
    store = cluster.start_store()
    store.arguments[:0] = ["env", *(f"{name}={value}" for name, value in cluster.node_environment.items())]
    store.restart()
    store.wait_until_serving()
    options = {"retention": "2s", "snapshot_timeout": "1s"}
    if event == "migration":
        format_4_binary = request.getfixturevalue("format_4_binary")
        primary = start_released_primary(cluster, format_4_binary, create_history="24h", create_format=3, **options)
    else:
        primary = cluster.start_primary(create_history="24h", **options)
    follower = cluster.start_follower(promotable=True, **options) if event == "takeover" else None
    writer = primary.connect()
    writer.write("TABLE.CREATE", "orders")
    position = writer.write("ROW.PUT", "orders", "key", "original")
    primary.wait_for_checkpoint(writer.write("ROW.PUT", "orders", "key", "overwritten"))
    # A second kept checkpoint is due after 5 minutes.
    set_clock_offset(310)
    time.sleep(2)

    set_clock_offset(2 * WINDOW_S)
    if event == "takeover":
        assert follower.connect().call("PROMOTE") == "OK"
    elif event == "full_store":
        cluster.page_store.set_faults({"fault": "status_507", "methods": ["PUT"]})
        writer.send("ROW.PUT", "orders", "key", "refused")
    elif event == "restart_on_full_store":
        cluster.page_store.set_faults({"fault": "status_507", "methods": ["PUT"]})
        primary.restart()
    elif event == "keep":
        primary.kill()
        keep_arguments = [cluster.binary, "history", "--store", format_store_url(cluster.store_port), "--keep", "23h"]
        subprocess.run(keep_arguments, env=os.environ | cluster.node_environment, check=True)
        set_clock_offset(320)
        primary.restart()
    else:
        primary.restart()
        primary.wait_until_primary()
    time.sleep(8)
    cluster.page_store.set_faults()
    set_clock_offset(320)
    time.sleep(1)
    (follower or primary).wait_until_primary()

    result = run_command(cluster, "export", position=position)
    assert result.returncode == 0, result.stderr
    assert "original" in result.stdout


@pytest.mark.parametrize("error_s", [pytest.param(0, id="control_no_error"), 3600])
def test_time_after_the_correction_includes_earlier_writes(cluster, tmp_path, error_s):
    """The target lies between the correction of a clock that was ahead and the next write."""
    set_clock_offset = preload_clock_library(cluster, tmp_path)
    primary = cluster.start_primary(create_history="24h")
    writer = primary.connect()

    def write_value(value):
        primary.wait_for_checkpoint(writer.write("ROW.PUT", "orders", "key", value))
        time.sleep(1)

    writer.write("TABLE.CREATE", "orders")
    write_value("before-error")
    set_clock_offset(error_s)
    write_value("first")
    elapsed_s = 360  # Simulates the duration of the error, which must exceed kKeptCheckpointInterval.
    set_clock_offset(error_s + elapsed_s)
    write_value("second")
    write_value("last-acknowledged")
    set_clock_offset(elapsed_s)
    time.sleep(3)
    target_time = datetime.fromtimestamp(time.time() + elapsed_s, UTC).isoformat(timespec="milliseconds")
    time.sleep(1)
    writer.write("TABLE.DROP", "orders")

    with pytest.MonkeyPatch.context() as patch:
        for name, value in cluster.node_environment.items():
            patch.setenv(name, value)
        result = run_command(cluster, "restore", at=target_time)
    if result.returncode == 0:
        assert writer.read_latest("ROW.GET", "orders", "key") == b"last-acknowledged"
    else:
        assert error_s > 0
        assert "ambiguous" in result.stderr


@pytest.mark.parametrize("step_s", [pytest.param(0, id="control_no_step"), 30])
def test_time_before_the_step_excludes_later_writes(cluster, tmp_path, monkeypatch, step_s):
    """The last checkpoint before an idle period is published within the repeated time range."""
    set_clock_offset = preload_clock_library(cluster, tmp_path)
    primary = cluster.start_primary(create_history="24h")
    writer = primary.connect()
    primary.wait_for_checkpoint(writer.write("TABLE.CREATE", "orders", "other"))
    set_clock_offset(60)  # The forward steps simulate elapsed time.
    writer.write("ROW.PUT", "orders", "key", "original")
    time.sleep(0.5)
    target_time = datetime.fromtimestamp(time.time() + 60, UTC).isoformat(timespec="milliseconds")
    time.sleep(0.5)
    writer.write("ROW.PUT", "orders", "key", "overwritten")
    set_clock_offset(60 - step_s)
    primary.wait_for_checkpoint(writer.write("ROW.PUT", "other", "key", "value"))
    set_clock_offset(310)
    time.sleep(2)

    for name, value in cluster.node_environment.items():
        monkeypatch.setenv(name, value)
    result = run_command(cluster, "export", prefix="orders", at=target_time)
    if result.returncode == 0:
        assert "original" in result.stdout
    else:
        assert step_s > 0
        assert "ambiguous" in result.stderr
