import pytest

from harness.cluster import Cluster
from harness.scenario import Scenario


@pytest.fixture
def scenario(cluster: Cluster, pytestconfig: pytest.Config) -> Scenario:
    return Scenario(cluster, pytestconfig.getoption("--long"))
