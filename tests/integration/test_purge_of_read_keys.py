"""A purge also erases the keys that a node has recorded from reads."""

from harness.transfer import SHORT_RETENTION, run_successfully, start_command

MARKER = b"secret-of-a-customer"


def start_database(cluster):
    primary = cluster.start_primary(create_history="0s", **SHORT_RETENTION)
    client = primary.connect()
    client.write("TABLE.CREATE", "users")
    primary.wait_for_checkpoint(client.write("ROW.PUT", "users", MARKER, "value", "remaining", "value"))
    return client


def test_purge_erases_the_slow_log(cluster):
    client = start_database(cluster)
    client.expect_error("BEHIND", "ROW.GET", "users", MARKER, "AFTER", 1 << 52, "WAIT", 100)
    assert MARKER.decode() in repr(client.call("SLOWLOG", "GET", -1))
    client.write("TABLE.DROP", "users")
    run_successfully(cluster, "purge")
    assert MARKER.decode() not in repr(client.call("SLOWLOG", "GET", -1))


def test_key_that_clients_keep_reading_stays_out_of_the_hot_set(cluster):
    client = start_database(cluster)
    client.write("ROW.DEL", "users", MARKER)
    reads = [
        ["ROW.GET", "users", MARKER],
        ["ROW.MGET", 2, "users", MARKER, "users", "remaining"],
        ["ROW.TTL", "users", MARKER],
    ]
    purge = start_command(cluster, "purge")
    while purge.is_running():
        client.call_pipelined(reads * 20)
    assert purge.wait_for_exit() == 0, purge.read_log()
    (hot_set,) = map(cluster.store.get_object, cluster.store.list_objects("hot-sets/"))
    assert b"remaining" in hot_set
    assert MARKER not in hot_set
