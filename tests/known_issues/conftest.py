"""Each test here shows an open bug of the README's known issues, and has a control without the trigger."""

import pytest


def pytest_generate_tests(metafunc: pytest.Metafunc) -> None:
    """Without --long, the controls are omitted, and a test with `is_long` is listed but not run.

    A test with `is_strict` fails the run if it passes. Those with `is_long` depend on the load, so they are not strict.
    """
    marker = metafunc.definition.get_closest_marker("known_issue")
    assert marker, f"{metafunc.definition.name} lacks the marker known_issue"
    runs_all = metafunc.config.getoption("--long")
    failure = pytest.mark.xfail(
        reason=marker.args[0],
        run=runs_all or not marker.kwargs.get("is_long"),
        strict=marker.kwargs.get("is_strict", False),
    )
    controls = [pytest.param(False, id="control")] if runs_all else []
    metafunc.parametrize("has_trigger", [pytest.param(True, id="trigger", marks=failure), *controls])
