"""With log nodes, a PROMOTE whose claim takes effect after the old primary has resumed leaves writes indeterminate."""

import time

import pytest

from harness.default_cluster import use_default_options_and_history
from harness.load import run_writers
from harness.store import BUCKET, PREFIX

pytestmark = pytest.mark.known_issue("the old primary cannot learn which batches its successor has recovered")


def test_delayed_switchover_decides_every_write(cluster, monkeypatch, has_trigger):
    """The control has the same fault, but commits in the store."""
    use_default_options_and_history(cluster)
    cluster.start_store("s3-express")
    primary = cluster.start_primary()
    if has_trigger:
        cluster.enable_log_nodes()
    candidate = cluster.start_follower(promotable=True, use_proxies=True)
    candidate.wait_for_checkpoint(primary.connect().write("TABLE.CREATE", "t"))

    with run_writers(primary, writer_count=32) as reply_counts:
        time.sleep(1)
        candidate.store_proxy.reject_requests("PUT", f"/{BUCKET}/{PREFIX}/root", status=503)
        promotion = candidate.connect()
        promotion.send("PROMOTE")
        time.sleep(4.5)
        candidate.store_proxy.heal()
        assert promotion.receive() == "OK"
        time.sleep(2)

    assert reply_counts["INDETERMINATE"] == 0, (
        f"expected each write of a switchover by PROMOTE to commit or get READONLY, got {dict(reply_counts)}"
    )
