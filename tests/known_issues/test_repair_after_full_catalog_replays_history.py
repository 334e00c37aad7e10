"""A lost pack does not make `fstore repair` continue from the start of the history."""

import pytest

from harness.repair import list_root_backups
from harness.transfer import run_successfully
from harness.waiting import wait_until

pytestmark = [pytest.mark.page_store, pytest.mark.known_issue("the plan always compares four readable states")]


def test_repair_continues_from_the_newest_checkpoint(cluster, has_trigger):
    """Checkpoint 8 has a full catalog. With the trigger, fewer than three checkpoints follow it."""
    primary = cluster.start_primary(create_history="24h", checkpoint_interval="50ms", retention="1h")
    client = primary.connect()
    primary.wait_for_checkpoint(client.write("TABLE.CREATE", "orders"))
    primary.wait_for_checkpoint(client.write("ROW.PUT", "orders", 0, "paid"))
    lost_key = min(cluster.store.list_objects("packs/"))
    for index in range(7 if has_trigger else 9):
        primary.wait_for_checkpoint(client.write("TABLE.CREATE", f"new{index}"))
    assert primary.stop() == 0
    first_backups = list_root_backups(cluster)
    primary = cluster.start_primary(retention="1h")
    wait_until(lambda: set(list_root_backups(cluster)) - set(first_backups), "the new term has a backup")
    assert primary.stop() == 0
    for key in ["root", lost_key, *first_backups]:
        cluster.store.delete_object(key)
    assert "bytes of log in memory" not in run_successfully(cluster, "repair", apply=True)
