"""Runs the tests of the client protocol, unchanged, against a router in place of every node."""

import importlib

import pytest

from harness.router import start_router

# A router takes the writes that a follower refuses.
EXCLUDED_PREFIXES = ("__", "pytest", "test_follower_refuses")

for module_name in ["protocol", "reads", "writes", "transactions", "snapshots", "limits"]:
    module = importlib.import_module(f"test_{module_name}")
    globals().update({name: value for name, value in vars(module).items() if not name.startswith(EXCLUDED_PREFIXES)})


@pytest.fixture(scope="module")
def primary(shared_cluster):
    router = start_router(shared_cluster)
    router.wait_for_checkpoint = lambda position: [node.wait_for_checkpoint(position) for node in shared_cluster.nodes]
    yield router
    router.stop()


@pytest.fixture
def follower(primary):
    return primary


@pytest.fixture
def node(primary):
    return primary
