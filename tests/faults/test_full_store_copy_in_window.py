"""A state inside the window stays readable after a full store has freed the newest kept checkpoint."""

import time
from datetime import UTC, datetime

import pytest

from harness.store import format_store_url
from harness.transfer import SHORT_RETENTION, run_command

WINDOW_S = 12
FULL_STORE = {"fault": "status_507", "methods": ["PUT"]}

pytestmark = pytest.mark.page_store


def fill_store(cluster, full_duration_s):
    """Returns the primary, the last acknowledged position, and a time 2 s before the end of `full_duration_s`."""
    primary = cluster.start_primary(create_history=f"{WINDOW_S}s", **SHORT_RETENTION)
    writer = primary.connect()
    writer.write("TABLE.CREATE", "t")
    position = writer.write("ROW.PUT", "t", "k", "last")
    primary.wait_for_checkpoint(position)
    cluster.page_store.set_faults(FULL_STORE)
    writer.send("ROW.PUT", "t", "k", "pending")
    time.sleep(full_duration_s - 2)
    recent_time = datetime.now(UTC).strftime("%Y-%m-%dT%H:%M:%S.000Z")
    time.sleep(2)
    return primary, position, recent_time


@pytest.mark.parametrize(
    "full_duration_s",
    [pytest.param(4, id="control"), pytest.param(2 * WINDOW_S, id="expired")],
)
def test_recent_state_can_be_copied_without_a_primary(cluster, full_duration_s):
    primary, position, recent_time = fill_store(cluster, full_duration_s)
    primary.kill()
    cluster.page_store.set_faults()
    assert "oldest: position" in run_command(cluster, "history").stdout
    url = format_store_url(cluster.store_port)
    results = {
        "copy": run_command(cluster, "copy", to=url + "-a", retry_timeout="2s"),
        "copy --position": run_command(cluster, "copy", to=url + "-b", position=position, retry_timeout="2s"),
        "copy --at": run_command(cluster, "copy", to=url + "-c", at=recent_time, retry_timeout="2s"),
        "history --prefix": run_command(cluster, "history", prefix="t"),
        "inspect --verify": run_command(cluster, "inspect", verify=True),
    }
    errors = [f"{name}: {result.stdout[-300:]}{result.stderr}" for name, result in results.items() if result.returncode]
    assert not errors, "\n".join(errors)


@pytest.mark.log_nodes
@pytest.mark.parametrize("window", [pytest.param(None, id="control"), "1h"])
def test_recent_time_can_be_exported_after_the_window_is_extended(cluster, window):
    primary, _, recent_time = fill_store(cluster, 2 * WINDOW_S)
    primary.kill()
    cluster.page_store.set_faults()
    if window:
        assert run_command(cluster, "history", keep=window).returncode == 0
    primary.restart()
    primary.wait_until_primary()
    writer = primary.connect()
    position = writer.write("ROW.PUT", "t", "k", "second")
    primary.wait_for_checkpoint(writer.write("ROW.PUT", "t", "k", "third"))
    results = {
        "export --at": run_command(cluster, "export", at=recent_time, retry_timeout="2s"),
        "export --position": run_command(cluster, "export", position=position, retry_timeout="2s"),
        "history --prefix": run_command(cluster, "history", prefix="t"),
        "inspect --verify": run_command(cluster, "inspect", verify=True),
    }
    errors = [f"{name}: {result.stdout[-300:]}{result.stderr}" for name, result in results.items() if result.returncode]
    assert not errors, "\n".join(errors)
