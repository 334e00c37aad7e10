#!/usr/bin/python3
"""Checks that src/ and tools/ match the table under "Source layout" in docs/architecture.md.

A directory may include and link only directories below it in the table, which also rules out a dependency cycle.
"""

import re
import sys
from collections.abc import Iterator
from pathlib import Path

DOCUMENT = "docs/architecture.md"
INCLUDE = re.compile(r'^\s*#\s*include\s*["<](?:\.\./|src/)*([\w/]+)/')
LIBRARY = re.compile(r"\bfstore_(\w+)")
LIBRARY_DEFINITION = re.compile(r"fstore_add_library\((\w+)")


def read_layers(root: Path) -> list[str]:
    section = (root / DOCUMENT).read_text().partition("## Source layout")[2].partition("\n## ")[0]
    return re.findall(r"^\| `([\w/]+)` \|", section, re.MULTILINE)


def iterate_dependencies(directory: Path, libraries: dict[str, str]) -> Iterator[tuple[Path, int, str]]:
    """Yields the file, the line number and the directory of each include and linked library."""
    for path in sorted(directory.glob("*.*")):
        for line_number, line in enumerate(path.read_text().splitlines(), 1):
            if path.name == "CMakeLists.txt":
                yield from ((path, line_number, libraries[name]) for name in LIBRARY.findall(line) if name in libraries)
            for name in INCLUDE.findall(line):
                yield path, line_number, name if name.startswith("tools/") else f"src/{name}"


def find_violations(root: Path) -> Iterator[str]:
    layers = read_layers(root)
    files = [path.relative_to(root) for top in ("src", "tools") for path in (root / top).glob("*/**/*.*")]
    directories = {path.parent.as_posix() for path in files}
    libraries = {
        name: path.parent.as_posix()
        for path in files
        if path.name == "CMakeLists.txt"
        for name in LIBRARY_DEFINITION.findall((root / path).read_text())
    }
    for name in sorted(directories - set(layers)):
        yield f"{DOCUMENT}: the table lacks {name}"
    for index, name in enumerate(layers):
        if name not in directories or name in layers[:index]:
            yield f"{DOCUMENT}: {name} does not exist, or is listed twice"
        for path, line_number, dependency in iterate_dependencies(root / name, libraries):
            if dependency in layers[:index]:
                yield f"{path.relative_to(root)}:{line_number}: {name} depends on {dependency}, which is above it"


if __name__ == "__main__":
    violations = list(find_violations(Path(sys.argv[1]) if len(sys.argv) > 1 else Path(__file__).resolve().parents[1]))
    sys.exit("\n".join(violations) or 0)
