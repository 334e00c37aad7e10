"""A host name lookup that hangs on a node."""

import os

from harness.waiting import wait_until


def test_a_hung_lookup_does_not_block_connections_to_other_addresses(cluster):
    # For a name without a dot, glibc first opens HOSTALIASES, which blocks on a FIFO. It sends no query.
    os.mkfifo(cluster.directory / "aliases")
    cluster.node_environment |= {"RES_OPTIONS": "attempts:0"}
    old_primary = cluster.start_primary(advertise="hung-name:1")
    cluster.node_environment = cluster.node_environment | {"HOSTALIASES": str(cluster.directory / "aliases")}
    follower = cluster.start_follower()
    position = old_primary.connect().write("TABLE.CREATE", "orders")
    follower.wait_for_checkpoint(position)
    old_primary.kill()
    client = cluster.start_primary().connect()
    wait_until(lambda: client.call("ROLE")[2], "the follower is connected", timeout_s=30)
