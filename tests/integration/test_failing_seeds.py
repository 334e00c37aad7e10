"""Replays the simulation seeds of the known issues. A change of the nodes can move a failure to other seeds."""

import pytest

from harness.process import run_program


def describe_seed(seed, scenario, reason):
    return pytest.param(seed, scenario, marks=pytest.mark.xfail(raises=AssertionError, reason=reason))


@pytest.mark.parametrize(
    ("seed", "scenario"),
    [
        describe_seed(3451, "log-nodes", "a backup of the root is not collected"),
        describe_seed(12007, "log-nodes", "a full store does not see an export's lease on the log nodes"),
        describe_seed(34130, "log-nodes", "a full store revokes an import that is still open"),
        describe_seed(19575, "damage", "an outdated root names a deleted generation"),
        describe_seed(33924, "damage", "a lost seal keeps nodes from starting"),
        describe_seed(55977, "all", "a node's disk stays empty"),
    ],
)
def test_seed_passes(binary, seed, scenario):
    result = run_program(binary.with_name("fstore_simulator"), seed, "--scenario", scenario)
    assert result.returncode == 0, result.stdout
