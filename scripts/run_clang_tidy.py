#!/usr/bin/python3
"""Runs clang-tidy on the files of a compilation database, and skips those that have passed with the same input."""

import argparse
import hashlib
import json
import os
import shlex
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
CACHE_DIRECTORY = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "fstore" / "clang-tidy"
# Version 22 does not match its checks against system headers, which makes it three times as fast as version 19.
CLANG_TIDY = ["clang-tidy-22", "--quiet", "--extra-arg=-UNDEBUG", "--extra-arg=-fno-caret-diagnostics"]


def compute_cache_key(source: Path, entries: list[dict[str, str]], version: bytes) -> str:
    """Hashes the configuration, the flags and the text of every included file, but not the checkout's path."""
    parts = [version, shlex.join(CLANG_TIDY).encode()]
    for directory in source.parents:
        if directory.is_relative_to(ROOT) and (directory / ".clang-tidy").exists():
            parts.append((directory / ".clang-tidy").read_bytes())
    for entry in entries:
        command = shlex.split(entry["command"])
        flags = command[: command.index("-o")]
        # -frewrite-includes keeps comments and macros, which some checks read.
        preprocess = [*flags, "-UNDEBUG", "-E", "-frewrite-includes", str(source)]
        result = subprocess.run(preprocess, cwd=entry["directory"], capture_output=True)
        parts += [" ".join(flags).encode(), result.stdout, result.stderr]
    return hashlib.sha256(b"\0".join(parts).replace(bytes(ROOT), b"")).hexdigest()


def check_source(source: Path, entries: list[dict[str, str]], version: bytes, build_directory: Path) -> bool:
    marker = CACHE_DIRECTORY / compute_cache_key(source, entries, version)
    if marker.exists():
        return True
    result = subprocess.run([*CLANG_TIDY, "-p", str(build_directory), str(source)], capture_output=True, text=True)
    if result.returncode != 0:
        print(f"{source}: clang-tidy exited with {result.returncode}\n{result.stdout}{result.stderr}", flush=True)
    elif marker.name == compute_cache_key(source, entries, version):  # The files may have been edited meanwhile.
        marker.touch()
    return result.returncode == 0


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build-directory", type=Path, required=True)
    parser.add_argument("--jobs", type=int, default=1)
    parser.add_argument("sources", type=Path, nargs="+", help="those that the build does not compile are ignored")
    arguments = parser.parse_args()

    entries: dict[Path, list[dict[str, str]]] = {}
    for entry in json.loads((arguments.build_directory / "compile_commands.json").read_text()):
        entries.setdefault(Path(entry["file"]).resolve(), []).append(entry)
    sources = [source.resolve() for source in arguments.sources if source.resolve() in entries]
    version = subprocess.run([CLANG_TIDY[0], "--version"], capture_output=True, check=True).stdout
    CACHE_DIRECTORY.mkdir(parents=True, exist_ok=True)
    with ThreadPoolExecutor(arguments.jobs) as executor:
        results = list(
            executor.map(lambda path: check_source(path, entries[path], version, arguments.build_directory), sources)
        )
    print(f"clang-tidy: {sum(results)} of {len(results)} files have no findings")
    return 0 if results and all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
