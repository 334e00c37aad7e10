"""MinIO reads the whole directory of a term for each listing, so a long history slows the proofs from the store."""

import time
from contextlib import closing

import pytest

from harness.client import get_error_code
from harness.cluster import Cluster
from harness.ports import format_address
from harness.requirements import require_program
from harness.store import BUCKET, PREFIX

pytestmark = pytest.mark.known_issue("all segments of a term are in one directory", is_long=True)

LINKS_PER_FILE = 50_000  # ext4 allows 65,000.


def test_follower_without_a_stream_stays_fresh(binary, tmp_path, has_trigger):
    """Hard links stand for the old segments. The control has 1,000 of them."""
    require_program("minio")
    with closing(Cluster(binary, tmp_path, "minio")) as cluster:
        primary = cluster.start_primary(advertise=format_address(cluster.reserve_ports()))
        primary.connect().write("TABLE.CREATE", "t")
        reader = cluster.start_follower().connect()
        term_directory = tmp_path / "store" / BUCKET / PREFIX / "log/0000000001"
        for index in range(1_000_000 if has_trigger else 1000):
            if index % LINKS_PER_FILE == 0:
                target_path = tmp_path / f"target-{index}"
                target_path.touch()
            (term_directory / f"{index:028}").hardlink_to(target_path)
        reader.read_latest("TABLE.LIST")
        error_codes = []
        for _ in range(100):
            error_codes.append(get_error_code(reader.call("TABLE.LIST", "MAXSTALE", 1000, "WAIT", 0)))
            time.sleep(0.1)
        assert error_codes.count("STALE") == 0
