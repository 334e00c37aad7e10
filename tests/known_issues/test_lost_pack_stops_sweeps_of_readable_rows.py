"""A sweep never skips an unreadable page, so the later expired rows of that table are never deleted."""

import time

import pytest

from harness.default_cluster import use_default_options
from harness.feed import list_changes
from harness.waiting import poll_until

pytestmark = pytest.mark.known_issue("a sweep does not skip an unreadable page", is_long=True)


@pytest.fixture(autouse=True)
def _use_defaults(cluster, monkeypatch):
    use_default_options(cluster)
    monkeypatch.setenv("FSTORE_CREATE_HISTORY", "24h")


def test_rows_written_after_the_loss_of_a_pack_are_swept(cluster, has_trigger):
    primary = cluster.start_primary()
    client = primary.connect()
    client.write("TABLE.CREATE", "sessions")
    primary.wait_for_checkpoint(client.write("ROW.PUTEX", "sessions", 4000, "anna", "old"))
    primary.kill()
    for key in cluster.store.list_objects("packs/") if has_trigger else []:
        cluster.store.delete_object(key)
    primary.restart()
    primary.wait_until_primary()
    time.sleep(4)

    client = primary.connect()
    cursor = client.write("ROW.PUTEX", "sessions", 500, "zoe", "new")

    def is_swept():
        return [b"expire", b"sessions", b"zoe", None] in list_changes(client.call("LOG.READ", cursor, "WAIT", 0)[1])

    has_expire = poll_until(is_swept, 15)
    segment_count = len(cluster.store.list_objects("log/"))
    time.sleep(4)
    added_count = len(cluster.store.list_objects("log/")) - segment_count
    assert has_expire, (
        f"expected an `expire` of the readable row within 15 s of its deadline, got none; the idle database stored "
        f"{added_count} segments in 4 s, and expiry_sweep_lag_ms is {primary.get_info()['expiry_sweep_lag_ms']}"
    )
