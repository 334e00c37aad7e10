import os
from collections.abc import Generator, Iterator
from contextlib import closing
from pathlib import Path
from typing import Any

import pytest

pytest.register_assert_rewrite("harness")

from harness.cluster import Cluster  # noqa: E402

LOG_TAIL_LINE_COUNT = 30


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--fstore", default="build/release/bin/fstore", help="the binary to test, as --fstore=PATH")
    parser.addoption(
        "--store", choices=["page-store", "minio", "seaweedfs"], default="page-store", help="the object store"
    )
    parser.addoption("--long", action="store_true", help="run the fault scenarios longer and under more load")
    parser.addoption("--history", action="store_true", help="run only the fault scenarios and audits, with a history")
    parser.addoption("--log-nodes", action="store_true", help="commit the writes of each cluster on three log nodes")
    parser.addoption("--seed", type=int, default=1, help="the seed of the audit's requests and faults")


def pytest_collection_modifyitems(config: pytest.Config, items: list[pytest.Function]) -> None:
    if config.getoption("--history"):
        items[:] = [item for item in items if "scenario" in item.fixturenames or item.get_closest_marker("history")]


def pytest_runtest_setup(item: pytest.Item) -> None:
    if item.get_closest_marker("page_store") and item.config.getoption("--store") != "page-store":
        pytest.skip("needs the page store")


@pytest.hookimpl(hookwrapper=True)  # type: ignore[misc]
def pytest_runtest_makereport(item: pytest.Item) -> Generator[None, Any, None]:
    """Adds the end of each process's log to the report of a failed test."""
    report = (yield).get_result()
    if not report.failed:
        return
    for fixture in getattr(item, "funcargs", {}).values():
        for log_path in fixture.list_log_paths() if isinstance(fixture, Cluster) else []:
            lines = log_path.read_text(errors="replace").splitlines()
            report.sections.append((str(log_path), "\n".join(line[:300] for line in lines[-LOG_TAIL_LINE_COUNT:])))


@pytest.fixture(scope="session")
def binary(pytestconfig: pytest.Config) -> Path:
    path = pytestconfig.rootpath / str(pytestconfig.getoption("--fstore"))
    assert path.is_file(), f"{path} does not exist; run scripts/build.sh or pass --fstore=PATH"
    return path


def find_released_binary(pytestconfig: pytest.Config, version: str) -> Path:
    """For tests with the `released` marker."""
    path = pytestconfig.rootpath / f"build/released/{version}/fstore"
    if not path.is_file():
        message = f"{path} does not exist; run scripts/build_released.sh in a Git checkout"
        if os.environ.get("CI") == "true":
            pytest.fail(message)
        pytest.skip(message)
    return path


@pytest.fixture(scope="session")
def released_binary(pytestconfig: pytest.Config) -> Path:
    return find_released_binary(pytestconfig, "0.5.0")


@pytest.fixture(scope="session")
def format_4_binary(pytestconfig: pytest.Config) -> Path:
    """It reads and writes the stored formats 1 to 4."""
    return find_released_binary(pytestconfig, "0.4.0")


@pytest.fixture(scope="session")
def first_release_binary(pytestconfig: pytest.Config) -> Path:
    return find_released_binary(pytestconfig, "0.1.0")


@pytest.fixture(autouse=True)
def _set_history_window(request: pytest.FixtureRequest, monkeypatch: pytest.MonkeyPatch) -> None:
    if request.config.getoption("--history"):
        marker = request.node.get_closest_marker("history")
        # An empty value selects the product's default.
        monkeypatch.setenv("FSTORE_CREATE_HISTORY", marker.kwargs.get("window", "") if marker else "")


@pytest.fixture
def cluster(binary: Path, tmp_path: Path, pytestconfig: pytest.Config) -> Iterator[Cluster]:
    """An empty cluster of this test alone."""
    with closing(Cluster(binary, tmp_path, pytestconfig.getoption("--store"))) as empty_cluster:
        empty_cluster.uses_log_nodes = pytestconfig.getoption("--log-nodes")
        yield empty_cluster


@pytest.fixture
def standby(binary: Path, tmp_path: Path, pytestconfig: pytest.Config) -> Iterator[Cluster]:
    """A cluster with another store, whose bucket has the same name, and no nodes."""
    (tmp_path / "standby").mkdir()
    with closing(Cluster(binary, tmp_path / "standby", pytestconfig.getoption("--store"))) as standby_cluster:
        standby_cluster.start_store()
        yield standby_cluster
