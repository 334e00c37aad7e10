"""Checks what the documentation refers to: options, files, headings and the source layout."""

import functools
import re
from pathlib import Path

import pytest

from harness.markdown import CODE_BLOCK
from harness.process import run_program

ROOT = Path(__file__).resolve().parents[2]
PAGES = sorted(path.relative_to(ROOT).as_posix() for path in [*ROOT.glob("*.md"), *ROOT.glob("docs/*.md")])
# Up to the end of the command, or to the options that `fstore cluster` passes on.
INVOCATION = re.compile(r"(?<![\w.=-])fstore +([a-z][a-z-]+)( [a-z][a-z-]+)?((?:(?! -- | \| )[^\n`;&#)])*)")


@functools.cache
def get_help(binary, *subcommand):
    return run_program(binary, *subcommand, "--help").stdout


def list_subcommands(binary, *parent):
    return re.findall(r"^  (\S+)", get_help(binary, *parent).partition("Subcommands:")[2].split("\n\n")[0], re.M)


def find_unknown_options(binary, text):
    for name, second_word, arguments in INVOCATION.findall(text.replace("\\\n", " ")):
        if name not in list_subcommands(binary):
            continue
        subcommand = [name, *(word for word in second_word.split() if word in list_subcommands(binary, name))]
        for option in re.findall(r"--[a-z][a-z\d-]*", arguments):
            if not re.search(rf"^  (\S+,)?{option}(?![\w-])", get_help(binary, *subcommand), re.M):
                yield f"fstore {' '.join(subcommand)} {option}"


def list_anchors(path):
    headings = re.findall(r"^#+ (.*)", CODE_BLOCK.sub("", path.read_text()), re.M)
    return [re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings]


def test_options_in_the_documentation_exist(binary):
    assert list(find_unknown_options(binary, "`fstore follower --store URL --thread 1`")) == [
        "fstore follower --thread"
    ]
    assert [
        (page, option) for page in PAGES for option in find_unknown_options(binary, (ROOT / page).read_text())
    ] == []


def test_every_subcommand_has_an_example_with_existing_options(binary):
    assert "follower" in list_subcommands(binary)
    for subcommand in list_subcommands(binary):
        examples = get_help(binary, subcommand).partition("\nExample")[2]
        assert f"fstore {subcommand} " in examples
        assert list(find_unknown_options(binary, examples)) == []


@pytest.mark.parametrize("name", ["build", "lint", "package", "run", "test"])
def test_script_prints_its_help_and_runs_nothing(name):
    path = ROOT / f"scripts/{name}.sh"
    result = run_program(path, "--help")
    assert (result.returncode, result.stderr) == (0, "")
    assert result.stdout.splitlines()[0] == path.read_text().splitlines()[1].removeprefix("# ")


@pytest.mark.parametrize("page", PAGES)
def test_links_have_a_target(page):
    for target, anchor in re.findall(
        r"\]\((?!https?:)([^)#]*)#?([^)]*)\)", CODE_BLOCK.sub("", (ROOT / page).read_text())
    ):
        path = (ROOT / page).parent / target if target else ROOT / page
        assert path.exists()
        assert not anchor or anchor in list_anchors(path)


@pytest.mark.parametrize(
    ("path", "text", "message"),
    [
        ("upper/a.cc", '#include "lower/a.h"', ""),
        ("lower/a.h", '\n#include "upper/a.h"', "src/lower/a.h:2: src/lower depends on src/upper"),
        ("lower/CMakeLists.txt", "fstore_add_library(lower fstore_upper)", "src/lower depends on src/upper"),
        ("other/a.h", "", "the table lacks src/other"),
    ],
)
def test_layout_check(tmp_path, path, text, message):
    for directory in ["docs", "src/upper", "src/lower", f"src/{Path(path).parent}"]:
        (tmp_path / directory).mkdir(parents=True, exist_ok=True)
    (tmp_path / "docs/architecture.md").write_text("## Source layout\n\n| `src/upper` | |\n| `src/lower` | |\n")
    for name in ["upper", "lower"]:
        (tmp_path / "src" / name / "CMakeLists.txt").write_text(f"fstore_add_library({name})")
    (tmp_path / "src" / path).write_text(text)
    result = run_program(ROOT / "scripts/check_layout.py", tmp_path)
    assert result.returncode == bool(message)
    assert message in result.stderr
