"""The copier keeps a pack of a discarded history if neither history has a write after the rollback of the source."""

import os

import pytest

from harness.standby import Copier
from harness.transfer import SHORT_RETENTION, read_objects, replace_objects, run_command, run_successfully
from harness.waiting import wait_until

pytestmark = pytest.mark.known_issue("only their sizes distinguish the packs of such histories", is_long=True)

TABLES = ["a:orders", "b:orders"]


def test_standby_stays_intact(cluster, standby, has_trigger):
    """Both histories have the same purge, which writes packs with the same names and sizes, but other bytes."""
    cluster.uses_log_nodes = False
    primary = cluster.start_primary(create_history="0s", **SHORT_RETENTION)
    client = primary.connect()
    client.write("TABLE.CREATE", *TABLES)
    for table in TABLES:
        rows = (field for key in range(4000) for field in (f"{key:04}", os.urandom(100)))
        primary.wait_for_checkpoint(client.write("ROW.PUT", table, *rows))
    for table in TABLES:
        position = client.write("ROW.DEL", table, "0001")
        primary.wait_for_checkpoint(position)
    assert primary.stop() == 0
    objects = read_objects(cluster)

    def purge_in_new_term():
        primary.restart()
        primary.wait_until_primary()
        run_successfully(cluster, "purge", prefix="a:")

    purge_in_new_term()
    assert primary.stop() == 0
    copier = Copier(cluster, standby)
    copier.wait_for_position(position, "checkpoint_position")
    assert copier.process.stop() == 0
    old_root = standby.store.get_object("root")
    if has_trigger:
        replace_objects(cluster, objects)
    purge_in_new_term()
    for _ in range(3):  # The source then no longer retains the checkpoint of the standby.
        run_successfully(cluster, "purge", dropped_only=True)
    assert primary.stop() == 0

    copier.process.restart()
    wait_until(lambda: not copier.process.is_running() or standby.store.get_object("root") != old_root, "it decides")
    copier.process.popen.terminate()  # It may have refused the source.
    copier.process.wait_for_exit()
    result = run_command(standby, "inspect", verify=True)
    assert result.returncode == 0, result.stdout
