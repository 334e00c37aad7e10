import os
import shutil

import pytest


def require_feature(is_available: object, description: str) -> None:
    """Skips the test if `is_available` is false. In CI, where nothing may be skipped, it fails instead."""
    if not is_available:
        assert os.environ.get("CI") != "true", f"the test needs {description}"
        pytest.skip(f"needs {description}")


def require_program(name: str) -> None:
    require_feature(shutil.which(name), name)
