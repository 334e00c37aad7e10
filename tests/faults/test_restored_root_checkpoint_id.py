"""The checkpoint ids of a database whose outdated root was replaced by its backup."""

from contextlib import suppress

import pytest

from harness.client import Client
from harness.repair import (
    list_root_backups,
)
from harness.router import start_router
from harness.transfer import run_successfully
from harness.waiting import wait_until

pytestmark = pytest.mark.page_store

RETAINED_MANIFEST_COUNT = 32


@pytest.mark.log_nodes
def test_routed_connection_reads_after_the_root_was_restored(cluster):
    primary = cluster.start_primary(create_history="0s", retention="4s", snapshot_timeout="200ms")
    router = start_router(cluster)
    client = primary.connect()
    primary.wait_for_checkpoint(client.write("TABLE.CREATE", "t"))
    late_root = cluster.store.get_object("root")

    def write_and_list_backups():
        primary.wait_for_checkpoint(client.write("ROW.PUT", "t", "key", "value"))
        return len(list_root_backups(cluster)) > 1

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


@pytest.mark.log_nodes
def test_checkpoint_ids_are_not_reused_after_a_rollback_within_the_retention(cluster):
    primary = cluster.start_primary(create_history="1h")
    client = primary.connect()
    primary.wait_for_checkpoint(client.write("TABLE.CREATE", "t"))
    primary.wait_for_checkpoint(client.write("ROW.PUT", "t", "first", "value"))
    late_root = cluster.store.get_object("root")
    for index in range(3):
        primary.wait_for_checkpoint(client.write("ROW.PUT", "t", index, "value"))
    last_id = primary.get_info()["checkpoint_id"]
    primary.kill()
    cluster.store.put_object("root", late_root)
    primary = cluster.start_primary()
    primary.wait_for_checkpoint(primary.connect().write("ROW.PUT", "t", "last", "value"))
    reply = cluster.start_follower().connect().read("ROW.SCAN", "t", "KEYSONLY")
    assert reply.checkpoint_id > last_id
    assert reply.result == [b"0", b"1", b"2", b"first", b"last"]
    run_successfully(cluster, "inspect", verify=True)


@pytest.mark.parametrize("undone_checkpoint_count", [1, 3])
@pytest.mark.parametrize("has_stream", [True, False])
def test_follower_that_missed_a_rollback_exits_or_has_every_write(cluster, has_stream, undone_checkpoint_count):
    cluster.start_store("s3" if has_stream else "none")  # The stream then delivers the new root before the store.
    primary = cluster.start_primary(create_history="24h", use_proxies=True)
    follower = cluster.start_follower()
    client = primary.connect()
    client.write("TABLE.CREATE", "accounts")
    primary.wait_for_checkpoint(client.write("ROW.PUT", "accounts", "balance", "old"))
    late_root = cluster.store.get_object("root")
    for index in range(undone_checkpoint_count):
        follower.wait_for_checkpoint(client.write("TABLE.CREATE", f"early{index}"))
    # Without the stream, the new root retains the successors of the follower's checkpoint, but not that one.
    last_id = follower.get_info()["checkpoint_id"] + (6 if has_stream else RETAINED_MANIFEST_COUNT)
    follower.pause()
    if not has_stream:
        primary.peer_proxy.block()
    client.write("ROW.PUT", "accounts", "balance", "new")
    primary.kill()
    cluster.store.put_object("root", late_root)
    primary.restart()
    primary.wait_until_primary()
    client = primary.connect()
    while (checkpoint_id := primary.get_info()["checkpoint_id"]) < last_id:
        primary.wait_for_checkpoint(position := client.write("TABLE.CREATE", f"late{checkpoint_id}"))
    follower.resume()

    def read_balance_or_exit_code():
        with suppress(OSError), Client(follower.port) as connection:
            is_adopted = connection.get_info()["checkpoint_position"] >= position
            reply = connection.call("ROW.GET", "accounts", "balance", "LATEST")
            return is_adopted and isinstance(reply, list) and reply[2]
        return not follower.is_running() and follower.wait_for_exit()

    result = wait_until(read_balance_or_exit_code, "the follower exits or adopts the newest checkpoint")
    assert result == b"new" or (result == 1 and "rolled back" in follower.read_log())


@pytest.mark.log_nodes
def test_cache_only_node_that_missed_a_rollback_has_the_current_packs(cluster):
    primary = cluster.start_primary(create_history="24h", cache_dir=cluster.directory / "cache0", disk_cache="64MiB")
    node = cluster.spawn_node("follower", cache_only=True, cache_dir=cluster.directory / "cache1", disk_cache="64MiB")

    def has_current_packs():
        return node.get_info()["disk_cache_live_bytes"] == primary.get_info()["disk_cache_live_bytes"] > 0

    client = primary.connect()
    client.write("TABLE.CREATE", "t")
    primary.wait_for_checkpoint(client.write("TABLE.CREATE", "other"))
    late_root = cluster.store.get_object("root")
    primary.wait_for_checkpoint(client.write("ROW.PUT", "t", "key", "value"))
    reused_id = primary.get_info()["checkpoint_id"]
    wait_until(has_current_packs, "the node has the checkpoint")
    node.pause()
    cluster.page_store.set_faults({"fault": "status_503", "methods": ["PUT"], "key_contains": "/packs/"})
    client.write("ROW.PUT", "other", "key", "a value of another size")
    primary.kill()
    cluster.page_store.set_faults()
    cluster.store.put_object("root", late_root)
    primary.restart()
    primary.wait_until_primary()
    wait_until(lambda: primary.get_info()["checkpoint_id"] >= reused_id, "the checkpoint id is reused")
    primary.wait_for_checkpoint(primary.connect().write("TABLE.DROP", "t"))
    while (checkpoint_id := primary.get_info()["checkpoint_id"]) < reused_id + RETAINED_MANIFEST_COUNT:
        primary.wait_for_checkpoint(primary.connect().write("TABLE.CREATE", f"late{checkpoint_id}"))
    node.resume()
    wait_until(has_current_packs, "the node has the packs of the reused checkpoint id", 20)
