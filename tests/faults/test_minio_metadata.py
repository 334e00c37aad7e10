"""The file `xl.meta` of an object is truncated on MinIO's drive."""

import time
from contextlib import closing

import pytest

from harness.cluster import Cluster
from harness.repair import (
    repair_root_and_restart,
)
from harness.requirements import require_program
from harness.store import BUCKET, PREFIX, format_store_url
from harness.transfer import run_command, run_successfully, write_tables
from harness.waiting import wait_until


@pytest.fixture
def cluster(binary, tmp_path):
    require_program("minio")
    with closing(Cluster(binary, tmp_path, "minio")) as minio_cluster:
        yield minio_cluster


def truncate_metadata(cluster, key):
    path = cluster.directory / "store" / BUCKET / key / "xl.meta"
    content = path.read_bytes()
    path.write_bytes(content[: len(content) // 2])


def test_repair_rewrites_a_root_with_truncated_metadata(cluster):
    primary = cluster.start_primary(write_timeout="2s")
    primary.wait_for_checkpoint(primary.connect().write("TABLE.CREATE", "t"))
    time.sleep(1.5)  # The primary completes its updates of the root.
    truncate_metadata(cluster, f"{PREFIX}/root")
    repair_root_and_restart(cluster, primary, timeout="2s")
    wait_until(lambda: isinstance(primary.connect().call("ROW.PUT", "t", "key", "value"), int), "a write commits", 12)


def test_copy_replaces_a_claim_with_truncated_metadata(cluster):
    write_tables(cluster.start_primary().connect(), {b"orders": {b"key": b"value"}})
    backup_url = format_store_url(cluster.store_port) + "-backup"
    run_successfully(cluster, "copy", to=backup_url)
    truncate_metadata(cluster, f"{PREFIX}-backup/copy")
    result = run_command(cluster, "copy", to=backup_url, retry_timeout="4s")
    assert result.returncode == 0, result.stderr
    run_successfully(cluster, "inspect", store=backup_url, verify=True)
