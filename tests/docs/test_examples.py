"""Runs the code blocks of the user documentation as written, page by page, in one shell."""

import os
import re
import shutil
import subprocess
from contextlib import closing

import pytest

from harness.markdown import list_code_blocks, split_commands
from harness.process import build_environment
from harness.requirements import require_feature
from harness.terminal import Terminal, can_create_namespaces

START_CLUSTER = "fstore cluster --data-dir data --followers 2 &"

# Each page, and the commands that establish what its text assumes.
PAGES = {
    "README.md": [],
    # A purge waits for the retention. The tests' default is no history.
    "docs/backup.md": [
        START_CLUSTER.replace("&", "-- --retention 1s --snapshot-timeout 500ms &").replace(
            "fstore", "FSTORE_CREATE_HISTORY=24h fstore"
        )
    ],
    "docs/change-feed.md": ["FSTORE_CREATE_HISTORY=24h " + START_CLUSTER],
    "docs/clients.md": ["export FSTORE_CREATE_HISTORY=24h"],
    "docs/commands.md": [START_CLUSTER],
    "docs/import-export.md": [START_CLUSTER],
    "docs/inspect.md": [START_CLUSTER],
    "docs/installation.md": [],
    "docs/log-nodes.md": [START_CLUSTER],
    "docs/monitoring.md": [START_CLUSTER],
    "docs/recipes.md": ["FSTORE_CREATE_HISTORY=24h " + START_CLUSTER],
    "docs/redis-libraries.md": [],
    "docs/router.md": [],
    "docs/security.md": [],
    "docs/standby.md": [START_CLUSTER],
    "docs/tutorial.md": [],
}


def has_expected_lines(output, expected_lines):
    """The lines must appear in order. `...` matches any text, a number any number, and spacing does not count."""
    lines = iter(output.splitlines())
    for expected_line in expected_lines:
        parts = re.split(r"(\.\.\.|\d+(?:[.,]\d+)*|\s+)", expected_line.strip())
        patterns = {part: r"\s+" if part.isspace() else r"\d[\d.,]*" for part in parts[1::2]}
        pattern = "".join(".*" if part == "..." else patterns.get(part) or re.escape(part) for part in parts)
        if pattern and not any(re.fullmatch(pattern, line.strip()) for line in lines):
            return False
    return True


def run_as_user(terminal, command, expected_lines=()):
    # A user waits for the `ready` line before typing the next command.
    starts_cluster = re.search(r"fstore cluster .*&\s*(#.*)?$", command, re.DOTALL)
    output = terminal.run_command(command, awaited_text="ready store=" if starts_cluster else "")
    assert has_expected_lines(output, expected_lines), f"{command} did not print {expected_lines}"
    # redis-cli exits with 0 after an error reply.
    assert output.count("(error) ") == "".join(expected_lines).count("(error) "), f"{command} got an error reply"
    return output


@pytest.fixture
def checkout(binary, pytestconfig, tmp_path):
    """The files of a built checkout that examples use."""
    for directory in ["clients", "examples", "packaging"]:
        ignore = shutil.ignore_patterns("build", "node_modules", "*.egg-info")
        shutil.copytree(pytestconfig.rootpath / directory, tmp_path / directory, ignore=ignore)
    (tmp_path / "build").mkdir()
    (tmp_path / "build/release").symlink_to(binary.parents[1])
    return tmp_path


@pytest.fixture
def terminal(binary, checkout):
    require_feature(can_create_namespaces(), "unprivileged user namespaces")
    environment = {name: value for name, value in build_environment().items() if not name.startswith("AWS_")}
    # The namespace has no network, so pip and npm use only what is installed or cached.
    environment |= {"PATH": f"{binary.parent}:/usr/bin:{os.environ['PATH']}", "PIP_NO_INDEX": "1"}
    environment |= {"npm_config_offline": "true", "npm_config_progress": "false", "MINIO_UPDATE": "off"}
    with closing(Terminal(checkout, environment)) as new_terminal:
        yield new_terminal


@pytest.mark.parametrize("page", PAGES)
def test_page(terminal, checkout, pytestconfig, page):
    blocks = [block for block in list_code_blocks(pytestconfig.rootpath / page) if not block.is_excluded]
    text = "".join(block.text for block in blocks)
    require_feature("minio " not in text or shutil.which("minio"), "minio")
    require_feature("php -S" not in text or shutil.which("php"), "php")
    if "npm ci" in text:
        require_feature(shutil.which("npm"), "npm")
        subprocess.run(["npm", "ci", "--prefer-offline", "--no-audit"], cwd=checkout / "examples/ioredis", check=True)

    if "git+file://" in text:
        git = ["git", "-c", "user.name=test", "-c", "user.email=test@localhost"]
        for arguments in [["init"], ["add", "clients"], ["commit", "--no-gpg-sign", "--message=Test"]]:
            subprocess.run([*git, *arguments], cwd=checkout, check=True)

    for command in PAGES[page]:
        run_as_user(terminal, command)
    command_count = 0
    python_blocks = [block for block in blocks if block.language == "python"]
    for block in blocks:
        for command in split_commands(block) if block.language in {"sh", "console"} else []:
            # tests/installation runs the build scripts.
            if not command.text.startswith("scripts/"):
                run_as_user(terminal, command.text, command.expected_lines)
                command_count += 1
        if python_blocks and block is python_blocks[-1]:
            (checkout / "page.py").write_text("\n".join(block.text for block in python_blocks))
            run_as_user(terminal, "python3 page.py")
    assert command_count > 0


def test_shop_example_sells_each_item_once(terminal):
    run_as_user(terminal, START_CLUSTER)
    output = run_as_user(terminal, "PYTHONPATH=clients/python examples/shop/shop.py")
    assert "16 customers see 21 orders\nkettle: 5 sold, 0 in stock\nteapot: 16 sold, 4 in stock\n" in output


def test_output_comparison():
    output = "info starting\n1) (integer) 12\n3)  paid in 0.25 s\n"
    assert has_expected_lines(output, ["1) (integer) 2", "3) ... in 1 s"])
    assert not has_expected_lines(output, ["3) paid ...", "1) (integer) 2"])
    assert not has_expected_lines(output, ["3) unpaid ..."])
