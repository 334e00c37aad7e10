import subprocess
from contextlib import closing

import pytest

from harness.cluster import Cluster
from harness.process import build_environment
from harness.requirements import require_program
from harness.store import BUCKET, format_store_url
from harness.waiting import TIMEOUT_S


@pytest.mark.page_store
def test_minio_meets_the_contract_of_the_mock_store(binary, tmp_path):
    require_program("minio")
    with closing(Cluster(binary, tmp_path, "minio")) as cluster:
        cluster.start_store()
        environment = build_environment() | {
            "FSTORE_TEST_STORE_URL": format_store_url(cluster.store_port),
            "FSTORE_TEST_STORE_DIRECTORY": str(tmp_path / "store" / BUCKET),
        }
        command = [binary.with_name("object_store_test"), "--gtest_filter=*StoreContractTest*Server"]
        result = subprocess.run(command, env=environment, capture_output=True, text=True, timeout=TIMEOUT_S)
        assert "[  PASSED  ] 3 tests" in result.stdout, result.stdout
