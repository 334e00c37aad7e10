"""A purged key that clients keep reading is stored again, in the hot set of their node."""

import pytest

from harness.transfer import SHORT_RETENTION, run_successfully
from harness.waiting import wait_until

pytestmark = pytest.mark.known_issue("the hot set also samples the keys of absent rows", is_long=True)

SECRET = b"secret-of-a-customer"


def test_purged_key_stays_out_of_the_store(cluster, has_trigger):
    primary = cluster.start_primary(create_history="0s", **SHORT_RETENTION)
    client = primary.connect()
    client.write("TABLE.CREATE", "users")
    primary.wait_for_checkpoint(client.write("ROW.PUT", "users", SECRET, "value", "other", "value"))
    client.write("ROW.DEL", "users", SECRET)
    run_successfully(cluster, "purge")

    def read_until_saved():
        client.call_pipelined([["ROW.GET", "users", SECRET if has_trigger else "other"]] * 200)
        return cluster.store.list_objects("hot-sets/")

    keys = wait_until(read_until_saved, "the node saves its hot set")
    assert not [key for key in keys if SECRET in cluster.store.get_object(key)]
