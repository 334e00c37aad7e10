"""fstore must survive a wrong wall clock on a store that checks the time of signatures, as MinIO and Amazon S3 do."""

from contextlib import closing

import pytest

from harness.clock import preload_clock_library
from harness.cluster import Cluster
from harness.default_cluster import use_default_options_and_history
from harness.waiting import poll_until

pytestmark = pytest.mark.known_issue("signatures use the node's wall clock", is_long=True)


@pytest.mark.parametrize("is_wrong_at_start", [True, False], ids=["start", "jump"])
def test_primary_accepts_writes(binary, tmp_path, monkeypatch, is_wrong_at_start, has_trigger):
    clock_error_s = 1200 if has_trigger else 600  # The store allows 900 s.
    with closing(Cluster(binary, tmp_path, "minio")) as cluster:
        use_default_options_and_history(cluster)
        set_clock_offset = preload_clock_library(cluster, tmp_path)
        primary = cluster.start_primary()
        primary.connect().write("TABLE.CREATE", "t")
        set_clock_offset(clock_error_s)
        if is_wrong_at_start:
            primary.restart()
        replies = []

        def has_finished() -> bool:
            try:
                replies.append(primary.connect().call("ROW.PUT", "t", "key", "value"))
            except OSError:
                return not primary.is_running()
            return isinstance(replies[-1], int)

        poll_until(has_finished, 25)
        if not primary.is_running():
            primary.wait_for_exit()
        assert any(isinstance(reply, int) for reply in replies[-1:]), (
            f"expected a write with a clock error of {clock_error_s} s, but the last reply is {replies[-1:]}, and the "
            f"exit status is {primary.popen.returncode}: {primary.read_log()[-300:]}"
        )
