"""Faults of the root and its backups, and `fstore repair`."""

import re
from typing import Any

from harness.cluster import Cluster, Node
from harness.transfer import run_command, run_successfully
from harness.waiting import wait_until

REPAIR_NEEDED_STATUS = 3
SEAL_BYTES = 14
BACKUP_MARKER_SUFFIX = "0000000000000000.root"
STORE_CHECK_KEY = re.compile(r"checkpoints/0{10}/\d{16}\.manifest")
STORE_CHECK_BYTES = len("fstore store check 00")
REFUSED_BACKUPS = {"fault": "status", "status": 403, "methods": ["PUT"], "key_contains": ".root"}


def list_root_backups(cluster: Cluster) -> list[str]:
    return sorted(
        key
        for key in cluster.store.list_objects("history/")
        if key.endswith(".root") and not key.endswith(BACKUP_MARKER_SUFFIX)
    )


def start_primary_without_backups(cluster: Cluster, **options: Any) -> Node:
    """The store refuses each backup of the root until its faults are set again."""
    cluster.start_store()
    cluster.page_store.set_faults(REFUSED_BACKUPS)
    return cluster.start_primary(**options)


def delete_log_without_backup(cluster: Cluster, *kept_keys: str) -> None:
    """Also deletes the last segments, which a collector spares while the store refuses its backups."""
    wait_until(
        lambda: not any(key.endswith(BACKUP_MARKER_SUFFIX) for key in cluster.store.list_objects("history/")),
        "no marker claims a current backup",
    )
    for key, size in cluster.store.list_objects("log/").items():
        if size > SEAL_BYTES and key not in kept_keys:
            cluster.store.delete_object(key)


def damage_object(cluster: Cluster, key: str) -> None:
    body = cluster.store.get_object(key)
    cluster.store.put_object(key, body[:-1] + bytes([body[-1] ^ 1]))


def list_database_objects(cluster: Cluster) -> dict[str, int]:
    """Omits the objects of store checks, whose PUTs and DELETEs can take effect after their node was killed."""
    return {
        key: size
        for key, size in cluster.store.list_objects().items()
        if not (STORE_CHECK_KEY.fullmatch(key) and size == STORE_CHECK_BYTES)
    }


def assert_primary_refuses_to_start(cluster: Cluster, expected_text: str = "fstore repair") -> str:
    """The node must name the remedy, and delete nothing but the objects of its store check. Returns its log."""
    keys = list_database_objects(cluster).keys()
    node = cluster.spawn_node("primary")
    wait_until(lambda: expected_text in node.read_log() or "primary of term" in node.read_log(), "the node decides")
    node.popen.kill()
    node.wait_for_exit()
    assert "primary of term" not in node.read_log()
    assert keys <= cluster.store.list_objects().keys()
    return node.read_log()


def repair_database(cluster: Cluster, loses_data: bool = False, **options: Any) -> str:
    """Checks that only the required options change the store, and that nothing is deleted. Returns the diagnosis."""
    objects = list_database_objects(cluster)
    diagnosis = run_command(cluster, "repair", *(["--apply"] if loses_data else []), **options)
    assert diagnosis.returncode == REPAIR_NEEDED_STATUS, diagnosis.stdout + diagnosis.stderr
    assert ("loss: none" in diagnosis.stdout) != loses_data, diagnosis.stdout
    assert list_database_objects(cluster) == objects
    run_successfully(cluster, "repair", apply=True, **options, **({"accept_data_loss": True} if loses_data else {}))
    assert objects.keys() <= cluster.store.list_objects().keys()
    assert "nothing to repair" in run_successfully(cluster, "repair", **options)
    return diagnosis.stdout


def repair_root_and_restart(cluster: Cluster, primary: Node, **options: Any) -> None:
    """Follows the advice of a running `primary` whose root was overwritten."""
    wait_until(lambda: "fstore repair" in primary.read_log(), "the primary names the remedy")
    primary.kill()
    assert "loss: none" in run_successfully(cluster, "repair", apply=True, **options)
    primary.restart()
    primary.wait_until_primary()
