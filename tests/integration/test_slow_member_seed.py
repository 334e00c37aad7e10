"""Replays the simulation seed in which a member with a slow processor delays the adoptions of the others."""

import pytest

from harness.process import run_program


@pytest.mark.xfail(raises=AssertionError, reason="an adoption takes 2 s beside a member with a slow processor")
def test_slow_member_does_not_delay_adoptions(binary):
    result = run_program(binary.with_name("fstore_simulator"), 50732)
    assert result.returncode == 0, result.stdout
