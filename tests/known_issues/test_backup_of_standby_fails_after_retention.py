"""`fstore copy` of a standby fails in every run if it takes longer than the copier's --retention while rows change."""

import os
import random
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest

from harness.cluster import Cluster
from harness.standby import Copier
from harness.store import format_store_url
from harness.transfer import run_command

SHORT_RETENTION = {"retention": "2s", "snapshot_timeout": "1s"}
pytestmark = pytest.mark.known_issue(
    "the copier does not keep the packs that a backup of its standby needs", is_long=True
)

TABLE_COUNT = 24
RUN_COUNT = 3


@pytest.fixture(autouse=True)
def _use_defaults(monkeypatch):
    monkeypatch.setenv("FSTORE_CREATE_HISTORY", "24h")


def write_table(client, index):
    """Replaces the rows of one table, about 1 MiB."""
    fields = [field for key in range(100) for field in (key, os.urandom(10_000))]
    return client.write("ROW.PUT", f"t{index}", *fields)


def test_backup_of_a_standby_succeeds(cluster, standby, binary, tmp_path, has_trigger):
    primary = cluster.start_primary(create_history="0", **SHORT_RETENTION)
    writer = primary.connect()
    writer.write("TABLE.CREATE", *(f"t{index}" for index in range(TABLE_COUNT)))
    for index in range(TABLE_COUNT):
        primary.wait_for_checkpoint(position := write_table(writer, index))
    copier = Copier(cluster, standby, retention="2s")
    copier.wait_for_position(position, "checkpoint_position")
    stop_event = threading.Event()

    def update_tables():
        while not stop_event.wait(0.4):
            index = random.randrange(TABLE_COUNT)
            writer.write("TABLE.TRUNCATE", f"t{index}")
            write_table(writer, index)

    (tmp_path / "backup").mkdir()
    with closing(Cluster(binary, tmp_path / "backup")) as backup, ThreadPoolExecutor() as executor:
        # One run takes about five retention periods, as 5 minutes do with the defaults.
        backup.start_store(total_bandwidth="5MiB")
        future = executor.submit(update_tables)
        results = []
        try:
            # The control copies the source instead, under the same load.
            while len(results) < RUN_COUNT and all(result.returncode for result in results):
                origin = standby if has_trigger else cluster
                results.append(run_command(origin, "copy", to=format_store_url(backup.store_port), parallel=1))
        finally:
            stop_event.set()
        future.result()
    errors = [result.stderr.splitlines()[-1] for result in results if result.returncode]
    assert results[-1].returncode == 0, f"expected a backup, but all {RUN_COUNT} runs failed: " + "\n".join(errors)
