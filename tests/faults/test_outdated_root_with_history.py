"""With a history, the log outlives the packs of an outdated root."""

import time
from contextlib import suppress

import pytest

from harness.releases import start_released_primary
from harness.transfer import generate_tables, read_tables, run_command

pytestmark = pytest.mark.page_store

OPTIONS = {"retention": "1s", "snapshot_timeout": "200ms"}
TABLES = generate_tables("t", [20, 3000])
CASES = [
    pytest.param(3, False, False, marks=pytest.mark.released),
    # The successor or `fstore upgrade` raises the format, but the late root has format 4.
    pytest.param(4, False, False, marks=pytest.mark.released),
    pytest.param(4, False, True, marks=pytest.mark.released),
    (5, True, False),
    (5, False, False),
]


@pytest.mark.parametrize(("stored_format", "is_sender_running", "is_upgraded"), CASES)
@pytest.mark.parametrize("is_rolled_back", [False, True])  # False is the control.
def test_outdated_root_destroys_no_table(
    cluster, request, is_rolled_back, stored_format, is_sender_running, is_upgraded
):
    binary = request.getfixturevalue("format_4_binary" if stored_format < 5 else "binary")
    former = start_released_primary(cluster, binary, create_history="1d", create_format=stored_format, **OPTIONS)
    former.wait_for_checkpoint(former.connect().write("TABLE.CREATE", "other"))
    time.sleep(3)  # The history keeps no later checkpoint for 5 minutes.
    puts = [("ROW.PUT", name, *(field for row in rows.items() for field in row)) for name, rows in TABLES.items()]
    former.connect().call_transaction(("TABLE.CREATE", *TABLES), *puts)  # Both tables share their packs.
    former.wait_for_checkpoint(former.connect().write("ROW.DEL", "other", "key"))
    time.sleep(1)
    former.pause() if is_sender_running else former.kill()
    late_root = cluster.store.get_object("root")
    old_packs = cluster.store.list_objects("packs/").keys()

    if is_upgraded:
        successor = start_released_primary(cluster, request.getfixturevalue("released_binary"), **OPTIONS)
        assert successor.has_info(stored_format=4)
        assert run_command(cluster, "upgrade").returncode == 0
    else:
        successor = cluster.start_primary(**OPTIONS)
    successor.wait_for_checkpoint(successor.connect().write("TABLE.DROP", "t1"))
    time.sleep(8)
    assert not old_packs & cluster.store.list_objects("packs/").keys(), "the pages of t0 have not moved"
    successor.kill()
    assert run_command(cluster, "inspect", verify=True).returncode == 0
    if is_rolled_back:
        cluster.store.put_object("root", late_root)  # As MinIO applies a late update.

    former.resume() if is_sender_running else former.restart()
    for _ in range(30):
        with suppress(OSError):
            former.connect().call("ROW.PUT", "other", "key", "value")
        time.sleep(0.5)
    if not former.is_running():
        former.wait_for_exit()
    elif not former.has_info(state="serving"):
        return  # docs/stores.md#minio allows a refusal.
    former.kill()
    node = cluster.start_primary(**OPTIONS)
    reply = node.connect().call("ROW.SCAN", "t0")
    verification = run_command(cluster, "inspect", verify=True)
    assert verification.returncode == 0, f"{reply!r:.200}; packs: {cluster.store.list_objects('packs/')}"
    assert read_tables(node.connect())[b"t0"] == TABLES[b"t0"]
