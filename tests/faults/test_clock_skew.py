"""A store that checks signatures, as MinIO and Amazon S3 do, refuses those whose time is wrong by 15 minutes."""

import pytest

from harness.clock import preload_clock_library
from harness.process import ACCESS_KEY, SECRET_KEY


@pytest.mark.parametrize("clock_error_s", [1200, -1200], ids=["ahead", "behind"])
def test_primary_with_a_wrong_clock_commits_and_restarts(cluster, tmp_path, clock_error_s):
    credentials_path = tmp_path / "credentials"
    credentials_path.write_text(f"{ACCESS_KEY}:{SECRET_KEY}\n")
    cluster.start_store(credentials_file=credentials_path)
    set_clock_offset = preload_clock_library(cluster, tmp_path)
    primary = cluster.start_primary(write_timeout="30s")
    primary.connect().write("TABLE.CREATE", "orders")

    set_clock_offset(clock_error_s)
    primary.wait_for_checkpoint(primary.connect().write("ROW.PUT", "orders", "1", "open"))
    primary.restart()
    primary.wait_until_primary()
    primary.connect().write("ROW.PUT", "orders", "2", "open")
    set_clock_offset(0)
    primary.wait_for_checkpoint(primary.connect().write("ROW.PUT", "orders", "3", "open"))
