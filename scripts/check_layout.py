#!/usr/bin/python3
"""Checks that src/ matches the table under "Source layout" in docs/architecture.md.

A directory may include and link only directories below it in the table, which also rules out a dependency cycle.
"""

import re
import sys
from collections.abc import Iterator
from pathlib import Path

DOCUMENT = "docs/architecture.md"
INCLUDE = re.compile(r'^\s*#\s*include\s*["<](?:\.\./|src/)*(\w+)/')
LIBRARY = re.compile(r"\bfstore_(\w+)")


def read_layers(root: Path) -> list[str]:
    section = (root / DOCUMENT).read_text().partition("## Source layout")[2].partition("\n## ")[0]
    return re.findall(r"^\| `(\w+)` \|", section, re.MULTILINE)


def iterate_dependencies(directory: Path) -> Iterator[tuple[Path, int, str]]:
    """Yields the file, the line number and the directory's name of each include and linked library."""
    for path in sorted(directory.rglob("*")):
        if path.suffix in {".cc", ".h"} or path.name == "CMakeLists.txt":
            pattern = LIBRARY if path.name == "CMakeLists.txt" else INCLUDE
            for line_number, line in enumerate(path.read_text().splitlines(), 1):
                yield from ((path, line_number, name) for name in pattern.findall(line))


def find_violations(root: Path) -> Iterator[str]:
    layers = read_layers(root)
    directories = {path.name for path in (root / "src").iterdir() if path.is_dir()}
    for name in sorted(directories - set(layers)):
        yield f"{DOCUMENT}: the table lacks src/{name}"
    for index, name in enumerate(layers):
        if name not in directories or name in layers[:index]:
            yield f"{DOCUMENT}: src/{name} does not exist, or is listed twice"
        for path, line_number, dependency in iterate_dependencies(root / "src" / name):
            if dependency in layers[:index]:
                yield f"{path.relative_to(root)}:{line_number}: {name} depends on {dependency}, which is above it"


if __name__ == "__main__":
    violations = list(find_violations(Path(sys.argv[1]) if len(sys.argv) > 1 else Path(__file__).resolve().parents[1]))
    sys.exit("\n".join(violations) or 0)
