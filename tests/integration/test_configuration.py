"""Options from the environment and from --config, and the output of --help and --version."""

import re

import pytest

from harness.client import Client
from harness.ports import format_address
from harness.process import Process, run_program
from harness.store import format_store_url
from harness.transfer import run_successfully
from harness.waiting import wait_until

USAGE_EXIT_CODE = 2


@pytest.fixture
def config_path(tmp_path):
    return tmp_path / "fstore.conf"


def start_process(cluster, arguments, environment, ready_pattern):
    """Returns the match of `ready_pattern` in the process's log."""
    process = cluster.own_process(Process([cluster.binary, *arguments], cluster.directory / "process.log", environment))

    def find_ready_line():
        process.assert_running()
        return re.search(ready_pattern, process.read_log())

    return wait_until(find_ready_line, f"the log matches {ready_pattern}")


@pytest.mark.sanitizer
@pytest.mark.parametrize("thread_count", [1, 2, 3, 4], ids=["top-level", "section", "variable", "argument"])
def test_precedence(cluster, config_path, thread_count):
    config_path.write_text(
        f'store = "{format_store_url(cluster.store_port)}"\n'
        f"listen = {format_address(cluster.reserve_ports())}\n"
        "threads = 1\n[primary]\nthreads = 9\n[follower]\n" + ("threads = 2\n" if thread_count >= 2 else "")
    )
    environment = {"FSTORE_THREADS": "3" if thread_count >= 3 else "", "FSTORE_CONFIG": "overridden.conf"}
    arguments = ["follower", "--config", config_path, *(["--threads", 4] if thread_count == 4 else [])]
    assert start_process(cluster, arguments, environment, r"with (\d+) reader threads")[1] == str(thread_count)


def test_file_from_another_editor_and_flag_from_the_environment(cluster, config_path):
    cluster.start_primary()
    port = cluster.reserve_ports()
    lines = ["\ufeff# comment", "", f"Store={format_store_url(cluster.store_port)}", "[Follower]"]
    lines += ["  memory_cache = '48MiB'  # comment", "promotable = false"]
    config_path.write_bytes("\r\n".join(lines).encode())
    environment = {"FSTORE_CONFIG": str(config_path), "FSTORE_LISTEN": format_address(port), "FSTORE_PROMOTABLE": "1"}
    start_process(cluster, ["follower"], environment, "memory cache of 48MiB")
    with Client(port) as client:
        wait_until(lambda: client.get_info()["state"] == "serving", "the follower serves")
        assert client.call("PROMOTE") == "OK"


def test_password_variable_overrides_the_password_file_of_the_configuration(cluster, config_path):
    config_path.write_text(
        f"store = {format_store_url(cluster.store_port)}\nlisten = {format_address(cluster.reserve_ports())}\n"
        "user = node\npassword-file = missing.password\n"
    )
    arguments = ["follower", "--config", config_path]
    assert "--password-file" in run_program(cluster.binary, *arguments).stderr
    start_process(cluster, arguments, {"FSTORE_PASSWORD": "secret"}, "listening on")


def test_false_flag_is_not_set(binary, config_path):
    config_path.write_text("allow-anonymous = false\n")
    store_url = format_store_url(1)
    result = run_program(binary, "follower", "--config", config_path, "--store", store_url, "--listen", "0.0.0.0:1")
    assert result.returncode == 1
    assert "--allow-anonymous" in result.stderr


def test_children_of_a_cluster_do_not_inherit_options(cluster, config_path):
    base_port = cluster.reserve_ports(3)
    config_path.write_text(f"[cluster]\ndata-dir = {cluster.directory / 'store'}\n[follower]\nretention = 1ms\n")
    environment = {
        "FSTORE_CONFIG": str(config_path),
        "FSTORE_BASE_PORT": str(base_port),
        "FSTORE_FOLLOWERS": "1",
        "FSTORE_ADVERTISE": format_address(base_port + 2),
    }
    start_process(cluster, ["cluster"], environment, "ready store=")
    with Client(base_port + 2) as follower:
        # A follower can serve before it has verified the primary.
        address = wait_until(lambda: follower.get_info()["primary_address"], "the follower names its primary")
        assert address == format_address(base_port + 1)


@pytest.mark.sanitizer
@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("memory-cash = 1GiB", "key 'memory-cash' is not an option"),
        ("[primary]\npromotable = true", "key 'primary.promotable' is not an option"),
        ("[folower]\nthreads = 1", "key 'folower.threads' is not an option"),
        ("config = other.conf", "key 'config' is not an option"),
        ("help = true", "key 'help' is not an option"),
        ("memory-cache = lots", "key 'memory-cache': --memory-cache: "),
        ("threads = 0", "key 'threads': --threads: "),
        ("promotable = maybe", "key 'promotable': expected true or false"),
        ("threads = 1\nthreads = 2", "key 'threads' takes one value"),
        ("threads = 1\nretention = 5m\nthreads = 2", "key 'threads' is set twice"),
        ("cache-dir = /two words", "quote a value"),
        ('cache-dir = "/a#b"', "cannot contain '#'"),
        ("threads: 2", "key 'threads' is not followed by '='"),
        ("cache-dir", "key 'cache-dir' needs a value"),
        ("cache-dir =", "key 'cache-dir' needs a value"),
        pytest.param("#" * (1 << 20) + "\n", "larger than 1 MiB", id="oversized"),
    ],
)
def test_invalid_file(binary, config_path, text, message):
    config_path.write_text(text)
    result = run_program(binary, "follower", "--config", config_path)
    assert result.returncode == USAGE_EXIT_CODE
    assert str(config_path) in result.stderr
    assert message in result.stderr


def test_unreadable_file(binary, config_path):
    assert "No such file or directory" in run_program(binary, "follower", "--config", config_path).stderr
    assert "Is a directory" in run_program(binary, "follower", "--config", config_path.parent).stderr


def test_invalid_variable_is_named_and_does_not_prevent_help(binary, monkeypatch):
    monkeypatch.setenv("FSTORE_MEMORY_CACHE", "lots")
    result = run_program(binary, "follower")
    assert result.returncode == USAGE_EXIT_CODE
    assert "FSTORE_MEMORY_CACHE: --memory-cache: " in result.stderr
    assert run_program(binary, "follower", "--help").returncode == 0


def test_version(binary):
    assert re.match(r"fstore \d+\.\d+\.\d+", run_program(binary, "--version").stdout)


def test_unknown_subcommand(binary):
    result = run_program(binary, "folower")
    assert result.returncode == USAGE_EXIT_CODE
    assert "'folower' is not a subcommand" in result.stderr


def test_tool_without_a_listener_accepts_a_shared_metrics_token_file(cluster):
    token_path, config_path = cluster.directory / "metrics-token", cluster.directory / "fstore.conf"
    token_path.write_text("0123456789abcdef0123456789abcdef\n")
    config_path.write_text(f'metrics-token-file = "{token_path}"\n')
    cluster.start_primary().connect().write("TABLE.CREATE", "orders")
    run_successfully(cluster, "copy", config=config_path, to=format_store_url(cluster.store_port) + "-backup")
