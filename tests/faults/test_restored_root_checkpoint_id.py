"""The checkpoint ids of a database whose outdated root was replaced by its backup."""

import pytest

from harness.router import start_router
from harness.waiting import wait_until

pytestmark = pytest.mark.page_store


@pytest.mark.xfail(reason="the backup of the root has a lower checkpoint id than clients have seen", strict=False)
def test_routed_connection_reads_after_the_root_was_restored(cluster):
    primary = cluster.start_primary(create_history="0s", retention="4s", snapshot_timeout="200ms")
    router = start_router(cluster)
    client = primary.connect()
    primary.wait_for_checkpoint(client.write("TABLE.CREATE", "t"))
    late_root = cluster.store.get_object("root")

    def write_and_list_backups():
        primary.wait_for_checkpoint(client.write("ROW.PUT", "t", "key", "value"))
        return cluster.store.list_objects("history/")

    wait_until(write_and_list_backups, "a backup of the root is stored")
    for _ in range(6):
        write_and_list_backups()
    session = router.connect()
    before = session.read("ROW.GET", "t", "key", "LATEST")
    primary.kill()
    cluster.store.put_object("root", late_root)  # As MinIO applies a late update.
    primary.restart()
    primary.wait_until_primary()
    router.wait_for_info(has_primary=1, term=primary.get_info()["term"])
    direct = primary.connect().read("ROW.GET", "t", "key")
    routed = session.call("ROW.GET", "t", "key")
    assert isinstance(routed, list), f"{routed}; before: {before}; direct: {direct}"
    assert direct.checkpoint_id >= before.checkpoint_id
