"""Finds the programs of other projects, and installs the missing ones."""

import shutil
import subprocess
from pathlib import Path

from bench.machine import MeasurementError, run_command
from bench.settings import PROJECT_DIRECTORY

TOOLS_DIRECTORY = PROJECT_DIRECTORY / ".tools"
# The calls of functions in scripts/common.sh that install each program.
INSTALLERS = {
    "etcd": "install_conda_tool etcd etcd",
    "kvrocks": "install_conda_tool kvrocks kvrocks=2.14",
    "pg_combinebackup": "install_conda_tool pg_combinebackup postgresql=18",
    "valkey-server": "install_conda_tool valkey-server valkey-server=9.1",
    "weed": "install_conda_tool weed seaweedfs=4.18",
    "haproxy": "install_client_tools",
    "npm": "install_client_tools",
}


def run_installer(command: str) -> None:
    if subprocess.run(["bash", "-c", f"source scripts/common.sh && {command}"], cwd=PROJECT_DIRECTORY).returncode != 0:
        raise MeasurementError(f"`{command}` of scripts/common.sh failed")


def find_program(name: str) -> Path:
    def find_path() -> str | None:
        return shutil.which(name) or shutil.which(name, path=TOOLS_DIRECTORY / "bin")

    if not find_path():
        run_installer(INSTALLERS[name])
    if not (path := find_path()):
        raise MeasurementError(f"{name} is not on PATH, and could not be installed")
    return Path(path).resolve()


def find_postgresql_program(name: str) -> Path:
    """The generator needs a newer version than Debian's 15, which has no pg_combinebackup."""
    return find_program("pg_combinebackup").with_name(name)


def install_php_extension(name: str) -> None:
    if not shutil.which("php") or name not in run_command("php", "-m").split():
        run_installer(f"install_packages php-{name}")


def install_ioredis() -> Path:
    """Returns the directory for NODE_PATH. The version is that of the example."""
    directory = TOOLS_DIRECTORY / "ioredis"
    if not (directory / "node_modules/ioredis").exists():
        shutil.copytree(PROJECT_DIRECTORY / "examples/ioredis", directory, dirs_exist_ok=True)
        run_command(find_program("npm"), "ci", "--prefer-offline", "--no-audit", cwd=directory)
    return directory / "node_modules"
