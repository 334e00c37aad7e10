"""Which generation a repair names, and which segments it rebuilds from the log nodes."""

import pytest

from harness.log_node import GenerationClient, MessageType, get_generation_id, wait_for_log_node
from harness.repair import REPAIR_NEEDED_STATUS, damage_object, list_root_backups, repair_database
from harness.transfer import run_command, run_successfully
from harness.waiting import wait_until

pytestmark = pytest.mark.page_store

FAIL_SEGMENTS = {"fault": "status_503", "methods": ["PUT"], "key_contains": "log/"}


def start_database(cluster, **options):
    cluster.uses_log_nodes = False  # It enables them itself.
    primary = cluster.start_primary(**options)
    cluster.enable_log_nodes()
    primary.connect().write_to_store("TABLE.CREATE", "orders")
    return primary


def wait_for_backup_of_generation(cluster, members):
    """Returns once the newest backup names `members`, and they have no other generation."""

    def is_settled():
        backup = cluster.store.get_object(list_root_backups(cluster)[-1])
        # The root has each address once among the settings, and again if it is a member.
        named_nodes = [node for node in cluster.log_nodes if backup.count(node.address.encode()) == 2]
        return named_nodes == members and all("generation1" not in node.get_info() for node in members)

    wait_until(is_settled, "the backup names the generation")


def restart_log_node(node):
    node.restart()
    wait_for_log_node(node)


def replace_disk(cluster, node):
    node.kill()
    cluster.get_log_file_path(node).unlink()
    restart_log_node(node)


def write_stored_rows(primary, keys):
    """Returns the last position. Each row has its own segment."""
    writer = primary.connect()
    return [writer.write_to_store("ROW.PUT", "orders", key, key) for key in keys][-1]


def list_keys(node):
    return b"".join(node.connect().read_latest("ROW.SCAN", "orders")[::2]).decode()


@pytest.mark.parametrize("has_intact_member", [True, False])
def test_member_with_an_empty_disk_does_not_prove_that_no_write_is_lost(cluster, has_intact_member):
    primary = start_database(cluster)
    first, second, third = cluster.log_nodes
    third.kill()
    wait_for_backup_of_generation(cluster, [first, second])
    cluster.page_store.set_faults(FAIL_SEGMENTS)
    primary.connect().write("ROW.PUT", "orders", "1", "unstored")
    primary.kill()
    cluster.page_store.set_faults()
    first.kill() if has_intact_member else replace_disk(cluster, first)
    replace_disk(cluster, second)
    restart_log_node(third)
    damage_object(cluster, "root")

    result = run_command(cluster, "repair", apply=True)
    assert result.returncode == REPAIR_NEEDED_STATUS, result
    assert f"{second.address} does not have the generation" in result.stdout
    if has_intact_member:
        restart_log_node(first)
    repair_database(cluster, loses_data=not has_intact_member)
    assert list_keys(cluster.start_primary()) == ("1" if has_intact_member else "")


def test_repair_does_not_name_a_replaced_generation_that_a_returned_log_node_has(cluster):
    primary = start_database(cluster)
    primary.wait_for_checkpoint(write_stored_rows(primary, "1"))
    *members, crashed = cluster.log_nodes
    crashed.kill()
    wait_for_backup_of_generation(cluster, members)
    primary.kill()
    damage_object(cluster, "root")
    restart_log_node(crashed)
    repair_database(cluster)
    assert list_keys(cluster.start_primary()) == "1"


@pytest.mark.parametrize("down_count", [0, 2])
def test_repair_of_the_root_rebuilds_a_damaged_segment(cluster, down_count):
    primary = start_database(cluster, checkpoint_interval="1h")
    write_stored_rows(primary, "123")
    wait_for_backup_of_generation(cluster, cluster.log_nodes)
    wait_until(
        lambda: len({node.get_info()["generation0"].split("end_index")[1] for node in cluster.log_nodes}) == 1,
        "each log node has all batches",
    )
    for node in [primary, *cluster.log_nodes[:down_count]]:
        node.kill()
    damage_object(cluster, sorted(cluster.store.list_objects("log/"))[-3])
    damage_object(cluster, "root")
    assert "from the log nodes" in run_command(cluster, "repair").stdout
    run_successfully(cluster, "repair", apply=True, accept_data_loss=True, timeout="4s")
    assert list_keys(cluster.start_primary()) == "123"


def test_last_segment_is_rebuilt_without_consent_if_its_size_shows_that_it_is_complete(cluster):
    primary = start_database(cluster, checkpoint_interval="1h")
    write_stored_rows(primary, "12")
    primary.kill()
    damage_object(cluster, max(cluster.store.list_objects("log/")))
    repair_database(cluster)
    assert list_keys(cluster.start_primary()) == "12"


def remove_batches_from(cluster, node, value):
    """Leaves the log node as if it had hung before the batch that has `value`."""
    generation_id = get_generation_id(node)
    batches = GenerationClient(node.connect(), generation_id).send_request(MessageType.READ, 0).batches
    replace_disk(cluster, node)
    generation = GenerationClient(node.connect(), generation_id)
    generation.create_generation()
    for index, batch in enumerate(batches):
        if value in batch:
            break
        generation.append_batch(index, batch)


def test_part_of_a_segment_replaces_it_only_with_consent(cluster):
    primary = start_database(cluster, checkpoint_interval="1h")
    follower = cluster.start_follower()
    write_stored_rows(primary, "1")  # The next segment stays open for 250 ms.
    writer = primary.connect()
    position = writer.write("ROW.PUT", "orders", "2", "acknowledged")
    served_position = writer.write_to_store("ROW.PUT", "orders", "3", "only-stored")
    follower.connect().read("ROW.COUNT", "orders", "AFTER", served_position, "WAIT", 10_000)
    primary.kill()
    for node in cluster.log_nodes:
        remove_batches_from(cluster, node, b"only-stored")
    damage_object(cluster, max(cluster.store.list_objects("log/")))

    result = run_command(cluster, "repair", apply=True, node=follower.address)
    assert (result.returncode, f"has applied position {served_position}" in result.stderr) == (1, True), result
    follower.kill()
    assert f"after position {position}" in repair_database(cluster, loses_data=True)
    assert list_keys(cluster.start_primary()) == "12"


def test_diagnosis_does_not_promise_a_segment_that_the_log_nodes_have_trimmed(cluster):
    primary = start_database(cluster, create_history="1h", checkpoint_interval="100ms")
    write_stored_rows(primary, "1")
    (lost_key,) = [key for key in cluster.store.list_objects("log/") if b"\x011\x011" in cluster.store.get_object(key)]
    for key in "23":
        primary.wait_for_checkpoint(write_stored_rows(primary, key))
    cluster.page_store.set_faults({"fault": "stall", "methods": ["PUT"], "key_contains": "/packs/"})
    write_stored_rows(primary, "4")
    wait_until(
        lambda: all("first_index=0," not in node.get_info()["generation0"] for node in cluster.log_nodes),
        "the log nodes are trimmed",
    )
    primary.kill()
    cluster.page_store.set_faults()
    cluster.store.delete_object(lost_key)
    for key in cluster.store.list_objects("checkpoints/"):
        cluster.store.delete_object(key)
    diagnosis = run_command(cluster, "repair")
    assert "loss: any write after position" in diagnosis.stdout, diagnosis


def test_diagnosis_names_the_possible_loss_if_only_a_lagging_log_node_answers(cluster):
    primary = start_database(cluster, checkpoint_interval="1h")
    lagging_node, *other_nodes = cluster.log_nodes
    position = write_stored_rows(primary, "1")
    primary.connect().write_to_store("ROW.PUT", "orders", "2", "only-on-others")
    for node in [primary, *other_nodes]:
        node.kill()
    remove_batches_from(cluster, lagging_node, b"only-on-others")
    damage_object(cluster, max(cluster.store.list_objects("log/")))
    diagnosis = run_command(cluster, "repair").stdout
    assert f"loss: any write after position {position}" in diagnosis
    assert "loss: none" not in diagnosis
