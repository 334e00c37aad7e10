"""The disk cache on devices with the limits of a cloud volume. The tests need root, gigabytes and an idle machine."""

import pytest


@pytest.fixture(autouse=True)
def require_long_option(pytestconfig: pytest.Config) -> None:
    if not pytestconfig.getoption("--long"):
        pytest.skip("needs --long")
