"""Replays the simulation seeds of the known issues. A change of the nodes can move a failure to other seeds."""

import pytest

from harness.process import run_program


def describe_seed(seed, scenario, reason):
    return pytest.param(seed, scenario, marks=pytest.mark.xfail(raises=AssertionError, reason=reason))


@pytest.mark.parametrize(
    ("seed", "scenario"),
    [],
)
def test_seed_passes(binary, seed, scenario):
    result = run_program(binary.with_name("fstore_simulator"), seed, "--scenario", scenario)
    assert result.returncode == 0, result.stdout
