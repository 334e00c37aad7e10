"""Installs fstore outside the checkout, from the Debian package and from a git clone, and runs the shop workload."""

import re
import shlex
import shutil
import stat
import subprocess

import pytest

from harness.client import Client
from harness.ports import format_address, is_listening
from harness.process import Process, run_program
from harness.waiting import wait_until

SUBCOMMANDS = ["page-store", "primary", "follower", "router", "log-node"]
SMALL_WORKLOAD = [
    *("--merchants", 50, "--data-size", "2MiB", "--duration", "2s", "--warmup", "0s"),
    *("--sessions", 10, "--read-rate", 400, "--write-rate", 100),
]


def run_checked(*arguments, cwd=None):
    """Returns stdout and stderr. There is no timeout, because a build takes as long as the machine needs."""
    command = [str(argument) for argument in arguments]
    result = subprocess.run(command, cwd=cwd, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    assert result.returncode == 0, f"{shlex.join(command)}:\n{result.stdout[-4000:]}"
    return result.stdout


def run_shop_workload(binary, primary_port, follower_port):
    addresses = ["--primary", format_address(primary_port), "--followers", format_address(follower_port)]
    result = run_program(binary, "bench", *addresses, *SMALL_WORKLOAD)
    assert result.returncode == 0, result.stdout + result.stderr
    with Client(follower_port) as follower:
        assert follower.get_info()["reads_total"] > 0
        wait_until(lambda: follower.get_info()["adoptions_total"], "the follower adopts a checkpoint")


class SystemRoot:
    """A directory that dpkg treats as the root of a system with this machine's packages."""

    def __init__(self, path):
        self.path = path
        self.config_path = path / "etc/fstore/fstore.conf"
        for directory in ["var/lib/dpkg/updates", "var/lib/dpkg/info", "etc"]:
            (path / directory).mkdir(parents=True)
        shutil.copy("/var/lib/dpkg/status", path / "var/lib/dpkg")
        shutil.copy("/var/lib/dpkg/info/format", path / "var/lib/dpkg/info")

    def run_dpkg(self, *arguments):
        options = [f"--root={self.path}", f"--log={self.path}/dpkg.log", "--force-script-chrootless"]
        # dpkg requires the system administration programs on PATH.
        return run_checked("fakeroot", "env", "PATH=/usr/sbin:/usr/bin:/sbin:/bin", "dpkg", *options, *arguments)

    def get_unit_path(self, subcommand):
        return self.path / f"usr/lib/systemd/system/fstore-{subcommand}.service"


@pytest.fixture(scope="module")
def package_path(binary, tmp_path_factory):
    directory = tmp_path_factory.mktemp("package")
    run_checked("cpack", "--config", binary.parents[1] / "CPackConfig.cmake", "-B", directory)
    (path,) = directory.glob("fstore_*.deb")
    return path


@pytest.fixture
def root(package_path, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    system_root = SystemRoot(tmp_path / "root")
    system_root.run_dpkg("--install", package_path)
    return system_root


def test_packaged_services_run_the_shop_workload(cluster, root):
    """Runs each unit's command on the packaged configuration, with only its ports and directories changed."""
    base_port = cluster.reserve_ports(len(SUBCOMMANDS))
    config = re.sub(r":740(\d)", lambda match: f":{base_port + int(match[1])}", root.config_path.read_text())
    config = config.replace(":7399", f":{base_port + 3}").replace(":7398", f":{base_port + 4}")
    root.config_path.write_text(config.replace('"/var/', f'"{root.path}/var/'))
    for subcommand in SUBCOMMANDS:
        command = re.search(r"^ExecStart=(.*)", root.get_unit_path(subcommand).read_text(), re.M)[1]
        program, *arguments = command.replace("/etc/", f"{root.path}/etc/").split()
        binary = root.path / "usr/bin" / program
        cluster.own_process(Process([binary, *arguments], cluster.directory / f"{subcommand}.log"))
    for port in range(base_port + 1, base_port + len(SUBCOMMANDS)):
        wait_until(lambda port=port: is_listening(port), f"port {port} accepts connections")
    run_shop_workload(binary, base_port + 1, base_port + 2)
    with Client(base_port + 3) as router:
        router.write("TABLE.CREATE", "routed")


def test_package_declares_its_libraries_and_creates_its_user(package_path, root):
    dependencies = run_checked("dpkg-deb", "--field", package_path, "Depends")
    for name in ["ca-certificates", "libc6", "libcurl4", "libjemalloc2", "libssl3"]:
        assert name in dependencies
    assert "-dev" not in dependencies
    assert re.search(r"^fstore:x:\d{1,3}:.*nologin$", (root.path / "etc/passwd").read_text(), re.M)
    assert stat.S_IMODE((root.path / "etc/fstore/environment").stat().st_mode) == 0o600


def test_units_are_valid_and_sandboxed(root):
    (root.path / "bin").mkdir()
    shutil.copy("/bin/sh", root.path / "bin")
    for subcommand in SUBCOMMANDS:
        unit_path = root.get_unit_path(subcommand)
        options = [f"--root={root.path}", "--recursive-errors=no", "--man=no"]
        assert run_checked("systemd-analyze", "verify", *options, unit_path) == ""
        run_checked("systemd-analyze", "security", "--offline=yes", "--threshold=20", unit_path)


def test_upgrade_keeps_the_configuration_and_purge_keeps_the_database(package_path, root):
    root.config_path.write_text("threads = 3\n")
    for directory in ["var/lib/fstore", "var/cache/fstore"]:
        (root.path / directory).mkdir(parents=True)
    root.run_dpkg("--install", package_path)
    assert root.config_path.read_text() == "threads = 3\n"
    root.run_dpkg("--purge", "fstore")
    assert [path.relative_to(root.path).as_posix() for path in root.path.rglob("*fstore*")] == ["var/lib/fstore"]


def test_installation_from_a_clone_runs_the_shop_workload(cluster, pytestconfig, tmp_path, monkeypatch):
    # A repository of its own has the uncommitted changes too, and needs no .git in the checkout.
    origin, clone, prefix = tmp_path / "origin.git", tmp_path / "clone", tmp_path / "prefix"
    run_checked("git", "init", "--bare", origin)
    git = ["git", f"--git-dir={origin}", "--work-tree=.", "-c", "user.name=test", "-c", "user.email=test@localhost"]
    run_checked(*git, "add", "--all", cwd=pytestconfig.rootpath)
    run_checked(*git, "commit", "--no-gpg-sign", "--message=Test", cwd=pytestconfig.rootpath)
    run_checked("git", "clone", origin.as_uri(), clone)

    settings = ["FSTORE_FOLLOWERS=1", "FSTORE_PIN=0", f"FSTORE_BASE_PORT={cluster.reserve_ports(6)}"]
    run_checked("env", *settings, "scripts/run.sh", *SMALL_WORKLOAD, cwd=clone)
    assert not re.search("GTest|liburing|libzstd", (clone / "build/release/CMakeCache.txt").read_text())
    run_checked("cmake", "--install", "build/release", "--prefix", prefix, cwd=clone)
    shutil.rmtree(clone)
    monkeypatch.chdir(tmp_path)

    cluster.binary = prefix / "bin/fstore"
    run_shop_workload(cluster.binary, cluster.start_primary().port, cluster.start_follower().port)


def test_python_client_is_installed_with_its_types(pytestconfig, tmp_path):
    source = shutil.copytree(pytestconfig.rootpath / "clients/python", tmp_path / "source")
    python = tmp_path / "venv/bin/python"
    run_checked("/usr/bin/python3", "-m", "venv", "--system-site-packages", "--without-pip", tmp_path / "venv")
    run_checked(python, "-m", "pip", "install", "--no-index", "--no-build-isolation", source)
    shutil.rmtree(source)
    program = "import fstore; reveal_type(fstore.Client('localhost:7401').create_session().get('table', 'key'))"
    assert "builtins.bytes" in run_checked(python, "-m", "mypy", "--strict", "-c", program, cwd=tmp_path)
    version = run_checked(python, "-c", "import fstore, importlib.metadata as m; print(m.version('fstore'))")
    assert f"VERSION {version.strip()} " in (pytestconfig.rootpath / "CMakeLists.txt").read_text()
