"""Accepted losses, repairs, rollbacks and spares, on any store. Proxies keep the last writes out of the store."""

import time
from contextlib import closing, suppress

import pytest

from harness.client import WAIT, Client, get_error_code
from harness.feed import list_changes, read_feed
from harness.ports import format_address
from harness.repair import damage_object, list_root_backups, repair_database
from harness.security import SecureCluster
from harness.transfer import read_objects, replace_objects, run_command
from harness.waiting import wait_until


def start_database(cluster, log_node_count=3, **options):
    """Returns the primary. The store has the row `stored`."""
    cluster.uses_log_nodes = False
    primary = cluster.start_primary(use_proxies=True, **options)
    addresses = ",".join(cluster.start_log_node().address for _ in range(log_node_count))
    assert cluster.run_log_command(nodes=addresses).returncode == 0
    primary.connect().write("TABLE.CREATE", "t")
    primary.wait_for_checkpoint(put_row(primary, "stored"))
    return primary


def put_row(primary, key):
    return primary.connect().write("ROW.PUT", "t", key, "value")


def put_unstored_row(primary, key):
    primary.store_proxy.block()
    primary.store_proxy.drop_connections()
    primary.store_proxy.refuse_new_connections()
    return put_row(primary, key)


def list_keys(node):
    return [key.decode() for key in node.connect().read_latest("ROW.SCAN", "t", "KEYSONLY")]


def list_holders(cluster, key):
    return [node for node in cluster.log_nodes if key.encode() in cluster.read_log_file(node)]


def start_refusing_primary(cluster):
    node = cluster.spawn_node("primary")
    wait_until(lambda: "fstore log --recover" in node.read_log() or "primary of term" in node.read_log(), "it decides")
    assert not node.has_info(role="primary")
    return node


def replace_member_with_spare(cluster, primary):
    """Returns the member that is killed."""
    members = [node for node in cluster.log_nodes if "generation0" in node.get_info()]
    (spare,) = (node for node in cluster.log_nodes if node not in members)
    members[0].kill()
    wait_until(lambda: "status=open" in spare.get_info().get("generation0", ""), "the spare is a member")
    wait_until(lambda: primary.read_log().count("writes commit on the log nodes") == 2, "the primary has switched")
    return members[0]


def test_no_node_confirms_a_write_whose_loss_was_accepted(cluster):
    primary = start_database(cluster)
    follower = cluster.start_follower()
    lost_position = put_unstored_row(primary, "lost")
    follower.wait_for_info(applied_position=lost_position)
    for node in [primary, *cluster.log_nodes]:
        node.kill()
    cluster.accept_loss_of_log()
    successor = cluster.start_primary()
    with suppress(ConnectionError), Client(follower.port) as client:
        reply = client.call("ROW.GET", "t", "lost", "LATEST", "WAIT", 500)
        assert get_error_code(reply) in ("STALE", "LOADING") or reply[2] is None
    position = put_row(successor, "later")
    wait_until(lambda: not follower.is_running() or follower.has_info(applied_position=position), "it leaves its log")
    if not follower.is_running():
        assert follower.wait_for_exit() == 1
        follower.restart()
        follower.wait_until_serving()
    for node in [successor, follower]:
        client = node.connect()
        assert client.read("ROW.SCAN", "t", "KEYSONLY", "AFTER", position, *WAIT).result == [b"later", b"stored"]
        assert client.call("LOG.WAIT", position, *WAIT) >= position
        client.expect_error("DIVERGED", "ROW.GET", "t", "lost", "AFTER", lost_position)
        client.expect_error("DIVERGED", "LOG.WAIT", lost_position)


def test_latest_does_not_return_a_lost_write_while_the_first_write_of_the_successor_is_in_flight(cluster):
    primary = start_database(cluster)
    follower = cluster.start_follower()
    follower.wait_for_info(applied_position=put_unstored_row(primary, "lost"))
    time.sleep(0.6)  # The follower applies the next cut.
    for node in [primary, *cluster.log_nodes]:
        node.kill()
    cluster.accept_loss_of_log()
    successor = cluster.start_primary(use_proxies=True, checkpoint_interval="1h")
    successor.store_proxy.reject_requests("PUT")
    successor.connect().send("ROW.PUT", "t", "later", "value")
    client = follower.connect()
    for _ in range(2):
        client.expect_error("STALE", "ROW.GET", "t", "lost", "AFTER", 0, "LATEST", "WAIT", 500)


def test_waiting_log_wait_does_not_confirm_a_write_whose_loss_was_accepted(cluster):
    primary = start_database(cluster)
    follower = cluster.start_follower()
    lost_position = put_unstored_row(primary, "lost")
    follower.wait_for_info(applied_position=lost_position)
    client = follower.connect()
    client.send("LOG.WAIT", lost_position, *WAIT)
    for node in [primary, *cluster.log_nodes]:
        node.kill()
    cluster.accept_loss_of_log()
    put_row(cluster.start_primary(checkpoint_interval="1s"), "later")
    with suppress(ConnectionError):
        assert get_error_code(client.receive()) in ("DIVERGED", "BEHIND")
    follower.popen.kill()  # It may have exited already, because the store lacks what it has applied.
    follower.wait_for_exit()


@pytest.mark.parametrize("has_consumer", [False, True])
def test_feed_of_a_follower_that_has_applied_a_lost_schema_change(cluster, monkeypatch, has_consumer):
    monkeypatch.setenv("FSTORE_CREATE_HISTORY", "1h")
    primary = start_database(cluster)
    follower = cluster.start_follower()
    cursor = follower.get_info()["checkpoint_position"]
    if has_consumer:  # The follower then keeps the changes that it applies in memory.
        follower.connect().call("LOG.READ", cursor, "WAIT", 0)
    follower.wait_for_checkpoint(put_row(primary, "kept"))
    primary.store_proxy.reject_requests("PUT")
    lost_position = primary.connect().write("TABLE.CREATE", "lost")
    follower.wait_for_info(applied_position=lost_position)
    time.sleep(0.5)  # The follower applies the next cut.
    follower.pause()
    for node in [primary, *cluster.log_nodes]:
        node.kill()
    cluster.accept_loss_of_log()
    successor = cluster.start_primary()
    position = successor.connect().write("TABLE.DROP", "t")
    successor.wait_for_checkpoint(position)
    follower.resume()
    wait_until(lambda: not follower.is_running() or follower.has_info(applied_position=position), "it leaves its log")
    if not follower.is_running():
        assert follower.wait_for_exit() == 1
        follower.restart()
        follower.wait_until_serving()
    follower.connect().expect_error("DIVERGED", "LOG.READ", lost_position, "WAIT", 0)
    assert list_changes(read_feed(follower.connect(), cursor, position)) == [
        [b"put", b"t", b"kept", b"value"],
        [b"drop", b"t", None, None],
    ]


def test_accepted_loss_loses_nothing_if_the_log_nodes_return(cluster):
    primary = start_database(cluster)
    put_unstored_row(primary, "unstored")
    for node in [primary, *cluster.log_nodes]:
        node.kill()
    cluster.accept_loss_of_log()
    for node in cluster.log_nodes:
        node.restart()
        node.wait_for_info(role="log-node")
    assert list_keys(cluster.start_primary()) == ["stored", "unstored"]


def test_loss_is_not_accepted_while_the_primary_is_paused(cluster):
    primary = start_database(cluster)
    primary.pause()
    result = cluster.run_log_command(recover=True, accept_data_loss=True)
    assert (result.returncode, "may acknowledge further writes" in result.stderr) == (1, True), result


# Not strict: the write is refused if the log nodes answer slowly.
@pytest.mark.xfail(reason="a primary that reaches two log nodes cannot tell a partition from an outage of the store")
def test_partitioned_primary_acknowledges_no_write_after_an_accepted_loss(cluster):
    cluster.uses_log_nodes = False
    primary = cluster.start_primary(use_proxies=True)
    links = [cluster.start_proxy(cluster.start_log_node().port) for _ in range(3)]
    assert cluster.run_log_command(nodes=",".join(format_address(link.port) for link in links)).returncode == 0
    primary.store_proxy.block()
    for proxy in [primary.peer_proxy, *links]:
        proxy.refuse_new_connections()
    cluster.accept_loss_of_log()
    cluster.start_primary()
    assert get_error_code(primary.connect().call("TABLE.CREATE", "lost")) is not None


def test_accepted_loss_ends_when_the_unreachable_primary_resumes(cluster):
    primary = start_database(cluster)
    primary.pause()
    primary.peer_proxy.refuse_new_connections()
    cluster.accept_loss_of_log()
    primary.peer_proxy.heal()
    primary.resume()
    wait_until(lambda: primary.read_log().count("writes commit on the log nodes") == 2, "the primary has switched")
    put_unstored_row(primary, "unstored")
    for node in [primary, *cluster.log_nodes]:
        node.kill()
    successor = start_refusing_primary(cluster)
    for node in cluster.log_nodes:
        node.restart()
    successor.wait_until_primary()
    assert list_keys(successor) == ["stored", "unstored"]


@pytest.mark.parametrize("is_root_damaged", [False, True])
def test_write_on_a_former_spare_survives_the_primary_and_another_member(cluster, is_root_damaged):
    primary = start_database(cluster, log_node_count=4)
    replaced = replace_member_with_spare(cluster, primary)
    put_unstored_row(primary, "unstored")
    wait_until(lambda: len(list_holders(cluster, "unstored")) == 3, "each member has the row")
    for node in [primary, list_holders(cluster, "unstored")[0]]:
        node.kill()
    replaced.restart()  # It has the previous generation.
    replaced.wait_for_info(role="log-node")
    if is_root_damaged:
        damage_object(cluster, "root")
        repair_database(cluster)
    assert list_keys(cluster.start_primary()) == ["stored", "unstored"]


def test_repair_ignores_the_generation_of_a_history_that_was_rolled_back(cluster):
    primary = start_database(cluster)
    assert primary.stop() == 0
    objects = read_objects(cluster)
    for _ in range(2):
        primary.restart()
        primary.wait_for_info(state="serving", log_members_working=3)
    put_row(primary, "rolled back")
    primary.kill()
    replace_objects(cluster, objects)
    primary.restart()
    primary.wait_for_info(state="serving", log_members_working=3)
    put_unstored_row(primary, "unstored")
    primary.kill()
    damage_object(cluster, "root")
    repair_database(cluster)
    assert list_keys(cluster.start_primary()) == ["stored", "unstored"]


def test_store_that_was_rolled_back_into_an_erased_generation_starts_once_the_loss_is_accepted(cluster):
    primary = start_database(cluster)
    primary.kill()
    objects = read_objects(cluster)
    primary.restart()
    primary.wait_until_primary()
    lost_position = put_row(primary, "rolled back")
    wait_until(lambda: all("generation1" not in node.get_info() for node in cluster.log_nodes), "it is erased")
    primary.kill()
    replace_objects(cluster, objects)
    successor = start_refusing_primary(cluster)
    cluster.accept_loss_of_log()
    successor.wait_until_primary()
    put_row(successor, "later")
    assert list_keys(successor) == ["later", "stored"]
    successor.connect().expect_error("DIVERGED", "TABLE.LIST", "AFTER", lost_position)


def test_repair_changes_nothing_without_the_right_to_seal(cluster):
    cluster.uses_log_nodes = False
    with closing(SecureCluster(cluster)) as secure:
        primary = secure.start_primary()
        path, key_path = secure.certificate
        server_options = {"users_file": secure.users_path, "tls_cert": path, "tls_key": key_path}
        secure.set_rights("shop1", "monitor")
        secure.set_rights("shop2", "monitor replicate")
        cluster.enable_log_nodes(server_options, **secure.get_client_options("admin"))
        wait_until(lambda: list_root_backups(cluster), "the root has a backup")
        primary.kill()
        damage_object(cluster, "root")
        root = cluster.store.get_object("root")
        result = run_command(cluster, "repair", apply=True, **secure.get_client_options("shop1"))
        assert (result.returncode, "cannot seal the log node" in result.stderr) == (1, True), result
        assert cluster.store.get_object("root") == root
        repair_database(cluster, **secure.get_client_options("shop2"))


# Not strict: a primary whose log nodes are slow moves its commits to the store.
@pytest.mark.xfail(reason="two restarted log nodes cannot prove that neither has an old image of its disk")
def test_primary_starts_with_two_log_nodes_after_a_power_loss(cluster):
    primary = start_database(cluster)
    for node in [primary, *cluster.log_nodes]:
        node.kill()
    for node in cluster.log_nodes[:2]:
        node.restart()
        node.wait_for_info(role="log-node")
    successor = cluster.spawn_node("primary")
    wait_until(lambda: "primary of term" in successor.read_log(), "it takes over", timeout_s=3)
