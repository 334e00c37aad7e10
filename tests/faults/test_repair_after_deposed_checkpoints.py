"""`fstore repair` of a store in which a deposed primary has reached higher checkpoint ids than its successor."""

import re

import pytest

from harness.repair import SEAL_BYTES, repair_database
from harness.transfer import read_tables, run_successfully

pytestmark = pytest.mark.page_store

DEPOSED_CHECKPOINT_COUNT = 12


def list_checkpoint_ids(cluster, term):
    keys = cluster.store.list_objects(f"checkpoints/{term:010}/")
    return [int(match[1]) for key in keys if (match := re.search(r"(\d{16})\.manifest$", key))]


@pytest.mark.parametrize("has_deposed_packs", [False, True])
def test_repair_continues_from_the_checkpoint_of_the_successor(cluster, has_deposed_packs):
    deposed = cluster.start_primary(checkpoint_interval="50ms")
    client = deposed.connect()
    client.write("TABLE.CREATE", "orders")
    deposed.wait_for_checkpoint(client.write("ROW.PUT", "orders", "first", "paid"))
    claimed_root = cluster.store.get_object("root")
    claimed_keys = cluster.store.list_objects().keys()
    for index in range(DEPOSED_CHECKPOINT_COUNT):
        deposed.wait_for_checkpoint(client.write("ROW.PUT", "orders", index, "paid"))
    deposed.kill()
    checkpointed_segments = [key for key, size in cluster.store.list_objects("log/").items() if size > SEAL_BYTES]

    # The successor starts from `claimed_root`, and the later checkpoints of term 1 appear only after it has ended.
    new_keys = cluster.store.list_objects().keys() - claimed_keys
    late_objects = {key: cluster.store.get_object(key) for key in new_keys if not key.startswith("log/")}
    late_objects["root"] = cluster.store.get_object("root")
    for key in late_objects:
        cluster.store.delete_object(key)
    cluster.store.put_object("root", claimed_root)
    successor = cluster.start_primary()
    successor.wait_for_checkpoint(successor.connect().write("ROW.PUT", "orders", "last", "paid"))
    expected_tables = read_tables(successor.connect())
    successor.kill()
    for key, body in late_objects.items():
        if has_deposed_packs or not key.startswith("packs/"):
            cluster.store.put_object(key, body)
    for key in ["root", *checkpointed_segments]:
        cluster.store.delete_object(key)

    successor_id = max(list_checkpoint_ids(cluster, 2))
    assert successor_id < max(list_checkpoint_ids(cluster, 1))
    diagnosis = repair_database(cluster)
    assert read_tables(cluster.start_primary().connect()) == expected_tables
    run_successfully(cluster, "inspect", verify=True)
    assert re.search(rf"checkpoint {successor_id}\b", diagnosis), diagnosis
