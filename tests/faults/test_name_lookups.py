"""Host names with several addresses, and lookups that hang or fail."""

import os
import time

from harness.namespaces import use_hosts_file
from harness.router import spawn_router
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


def start_named_primary(cluster):
    port = cluster.reserve_ports()
    cluster.start_store()
    primary = cluster.spawn_node("primary", listen=f"127.0.0.1:{port}", advertise=f"node.test:{port}")
    primary.port = port
    primary.wait_until_primary()
    return primary


def test_every_address_of_a_name_is_tried(cluster):
    use_hosts_file(cluster, "::1 node.test\n127.0.0.1 node.test\n")
    primary = start_named_primary(cluster)
    cluster.start_follower()
    wait_until(lambda: primary.connect().call("ROLE")[2], "the follower is connected")
    spawn_router(cluster, [f"node.test:{primary.port}"]).wait_for_info(has_primary=1)
    result = cluster.run_log_command(nodes=",".join(f"node.test:{cluster.start_log_node().port}" for _ in range(3)))
    assert result.returncode == 0, result.stderr


def test_last_addresses_stay_in_use_while_lookups_fail(cluster):
    use_hosts_file(cluster, "127.0.0.1 node.test\n")
    primary = start_named_primary(cluster)
    cluster.start_follower()
    wait_until(lambda: primary.connect().call("ROLE")[2], "the follower is connected")
    (cluster.directory / "hosts").write_text("")
    primary.kill()
    primary.restart()
    primary.wait_until_primary()
    wait_until(lambda: primary.connect().call("ROLE")[2], "the follower is connected again")


def test_result_of_a_lookup_is_used_after_its_connection_has_timed_out(cluster):
    """Each lookup blocks on a FIFO until the test opens that, which it does less often than connections time out."""
    os.mkfifo(aliases_path := cluster.directory / "aliases")
    use_hosts_file(cluster, "127.0.0.1 slow-name\n")
    (cluster.directory / "nsswitch.conf").write_text("hosts: dns files\n")
    cluster.node_environment |= {"RES_OPTIONS": "attempts:0"}
    port = cluster.reserve_ports()
    cluster.start_store()
    primary = cluster.spawn_node("primary", listen=f"127.0.0.1:{port}", advertise=f"slow-name:{port}")
    primary.port = port
    primary.wait_until_primary()
    cluster.node_environment = cluster.node_environment | {"HOSTALIASES": str(aliases_path)}
    cluster.start_follower()

    def finish_slow_lookup():
        time.sleep(2)
        os.close(os.open(aliases_path, os.O_RDWR))
        return primary.connect().call("ROLE")[2]

    wait_until(finish_slow_lookup, "the follower is connected", timeout_s=40)
