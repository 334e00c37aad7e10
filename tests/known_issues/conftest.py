"""Each test here shows an open bug of the README's known issues, and has a control without the trigger."""

import pytest


def pytest_generate_tests(metafunc: pytest.Metafunc) -> None:
    """Without --long, the controls are omitted, and a test with `is_long` is listed but not run."""
    marker = metafunc.definition.get_closest_marker("known_issue")
    assert marker, f"{metafunc.definition.name} lacks the marker known_issue"
    runs_all = metafunc.config.getoption("--long")
    # Most of them depend on the machine's speed, so none is strict.
    failure = pytest.mark.xfail(reason=marker.args[0], run=runs_all or not marker.kwargs.get("is_long"))
    controls = [pytest.param(False, id="control")] if runs_all else []
    metafunc.parametrize("has_trigger", [pytest.param(True, id="trigger", marks=failure), *controls])
