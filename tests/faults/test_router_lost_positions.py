"""A router and its connections outlive a repair, a rollback or an accepted loss that discards acknowledged writes."""

import pytest

from harness.client import WAIT, get_error_code
from harness.router import start_router
from harness.transfer import read_objects, replace_objects, run_successfully

pytestmark = pytest.mark.page_store


@pytest.fixture
def router(cluster):
    cluster.uses_log_nodes = False  # They would still have the writes.
    primary = cluster.start_primary(create_history="1h")
    client = primary.connect()
    client.write("TABLE.CREATE", "shop:orders")
    primary.wait_for_checkpoint(client.write("ROW.PUT", "shop:orders", "1", "open"))
    return start_router(cluster)


def write_outside_checkpoints(cluster, client):
    """Returns a position that lose_last_writes() discards."""
    cluster.page_store.set_faults({"fault": "stall", "methods": ["PUT"], "key_contains": "/packs/"})
    client.write("ROW.PUT", "shop:orders", "1", "paid")
    return client.write("ROW.PUT", "shop:orders", "2", "open")


def lose_last_writes(cluster, router):
    """Returns the position of a routed write after the repair."""
    primary = cluster.nodes[0]
    lost_key = next(key for key in cluster.store.list_objects("log/") if b"paid" in cluster.store.get_object(key))
    primary.kill()
    router.wait_for_info(has_primary=0)
    cluster.page_store.set_faults()
    cluster.store.delete_object(lost_key)
    run_successfully(cluster, "repair", apply=True, accept_data_loss=True)
    primary.restart()
    router.wait_for_info(has_primary=1)
    client = router.connect()
    position = client.write("ROW.PUT", "shop:orders", "3", "open")
    client.read("TABLE.LIST", *WAIT)
    return position


def test_connection_that_has_seen_a_lost_write_gets_diverged_and_is_closed(cluster, router):
    unaffected_client = router.connect()
    assert unaffected_client.read("ROW.GET", "shop:orders", "1", *WAIT).result == b"open"
    writer = router.connect()
    write_outside_checkpoints(cluster, writer)
    readers = [router.connect() for _ in range(6)]
    for reader in readers:
        assert reader.read("ROW.GET", "shop:orders", "1", *WAIT).result == b"paid"
    new_position = lose_last_writes(cluster, router)

    writer.write("ROW.PUT", "shop:orders", "4", "open")
    commands = [
        ["ROW.GET", "shop:orders", "1"],
        ["ROW.GET", "shop:orders", "1"],
        ["ROW.GET", "shop:orders", "1", "AFTER", new_position],
        ["GET", "key"],
        ["SNAPSHOT.BEGIN"],
        ["LOG.READ", new_position, "WAIT", 0],
        ["LOG.WAIT", new_position, *WAIT],
    ]
    clients = [writer, *readers]
    codes = [get_error_code(client.call(*command)) for client, command in zip(clients, commands, strict=True)]
    assert codes == ["DIVERGED"] * len(commands)
    assert [client.stream.read() for client in clients] == [b""] * len(clients)
    assert unaffected_client.call("GET", "key") is None
    assert unaffected_client.read("ROW.GET", "shop:orders", "1", *WAIT).result == b"open"


def test_log_commands_get_diverged_for_a_lost_position(cluster, router):
    lost_position = write_outside_checkpoints(cluster, router.connect())
    new_position = lose_last_writes(cluster, router)
    client = router.connect()
    for _ in range(2):
        client.expect_error("DIVERGED", "LOG.READ", lost_position, "PREFIX", "shop:")
        client.expect_error("DIVERGED", "LOG.WAIT", lost_position, *WAIT)
    assert client.call("LOG.READ", new_position, "WAIT", 0) == [new_position, []]


@pytest.mark.parametrize("first_command", ["string_read", "write"])
@pytest.mark.parametrize("loss", ["rollback", "log_nodes"])
def test_position_above_the_start_of_the_new_primary_is_verified(cluster, loss, first_command):
    """Unlike after a repair, the primary stays below the lost position until its first write."""
    cluster.uses_log_nodes = loss == "log_nodes"
    primary = cluster.start_primary(use_proxies=True)
    writer = primary.connect()
    assert writer.call("SET", "order", "open") == "OK"
    primary.wait_for_checkpoint(writer.write_to_store("TABLE.CREATE", "other"))
    router = start_router(cluster)
    objects = read_objects(cluster)
    if loss == "log_nodes":
        primary.store_proxy.reject_requests("PUT", status=503)
    client = router.connect()
    assert client.call("SET", "order", "paid") == "OK"

    for node in [primary, *cluster.log_nodes]:
        node.kill()
    router.wait_for_info(has_primary=0)
    primary.store_proxy.heal()
    if loss == "log_nodes":
        cluster.accept_loss_of_log()
    else:
        replace_objects(cluster, objects)
    primary.restart()
    router.wait_for_info(has_primary=1)

    (client if first_command == "write" else router.connect()).write("ROW.PUT", "other", "key", "value")
    command = ["ROW.GET", "redis:0", "order"] if first_command == "write" else ["GET", "order"]
    client.expect_error("DIVERGED", *command)
