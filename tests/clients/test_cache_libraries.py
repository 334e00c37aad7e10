"""Runs unchanged cache and session libraries for Redis through the router."""

import json
import shutil
import subprocess
from pathlib import Path

import pytest

from harness.process import run_program
from harness.requirements import require_program
from harness.router import start_router

DIRECTORY = Path(__file__).parent / "caches"


@pytest.fixture
def router(cluster):
    cluster.start_primary()
    cluster.start_follower()
    cluster.start_follower()
    return start_router(cluster)


def run_checks(router, *arguments):
    result = run_program(*arguments, f"redis://{router.address}/1")
    assert result.returncode == 0, result.stderr
    assert router.connect().read_latest("TABLE.LIST") == [b"redis:1"]


@pytest.mark.parametrize("library", ["django", "flask-caching", "flask-session"])
def test_python_library(router, library):
    require_program("django-admin")
    python = Path(shutil.which("django-admin")).resolve().with_name("python3")
    run_checks(router, python, DIRECTORY / "python_libraries.py", library)


@pytest.mark.parametrize("library", ["connect-redis", "keyv"])
def test_node_library(router, tmp_path, library):
    require_program("npm")
    directory = shutil.copytree(DIRECTORY, tmp_path / "node", ignore=shutil.ignore_patterns("node_modules"))
    subprocess.run(["npm", "ci", "--prefer-offline", "--no-audit"], cwd=directory, check=True)
    run_checks(router, "node", directory / "node_libraries.js", library)


def test_php_session_handler(router):
    require_program("php")
    result = run_program("php", DIRECTORY / "php_session.php", router.port)
    assert result.returncode == 0, result.stdout + result.stderr
    assert json.loads(result.stdout) == [1, 2, 2, True, True, 2, 0]
