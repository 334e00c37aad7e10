"""The command line."""

import argparse
import shutil
import tempfile
import time
from pathlib import Path
from typing import Any

from bench.peers.system import PROGRAM_DIRECTORY, PROJECT_DIRECTORY, parse_binary

from .overload import OVERLOAD_PHASES
from .scenarios import DEFAULT_PHASES, PHASES

MIN_DATA_TO_MEMORY_RATIO = 12
SYSTEMS = ["null", "fstore", "kvrocks"]
VALUE_FORMATS = ["random", "json"]
# The systems, value formats, rounds and seconds of each scenario.
DEFAULTS: dict[str, dict[str, object]] = {
    "compare": {"systems": SYSTEMS, "value_formats": VALUE_FORMATS, "rounds": 3, "seconds": 30},
    "capacity": {"systems": ["null", "fstore"], "value_formats": ["json"], "rounds": 3, "seconds": 10},
    "steady": {"systems": ["fstore"], "value_formats": ["json"], "rounds": 1, "seconds": 1800},
    "overload": {"systems": ["fstore"], "value_formats": ["json"], "rounds": 1, "seconds": 30},
    "backup": {"systems": ["fstore"], "value_formats": ["json"], "rounds": 3, "seconds": 30},
    "restart": {"systems": ["fstore"], "value_formats": ["json"], "rounds": 3, "seconds": 15},
}


def parse_setting(text: str) -> tuple[str, str]:
    name, _, value = text.partition("=")
    return name, value


def parse_positive_integer(text: str) -> int:
    if not text.isdigit() or int(text) == 0:
        raise argparse.ArgumentTypeError(f"expected a positive integer, got {text!r}")
    return int(text)


def add_options(parser: argparse.ArgumentParser, scenario: str) -> None:
    def add_option(name: str, default: object, description: str, **options: Any) -> None:
        if isinstance(default, int | Path):
            options.setdefault("type", Path if isinstance(default, Path) else parse_positive_integer)
        suffix = " (default: %(default)s)" if default else ""
        parser.add_argument(name, default=default, help=description + suffix, **options)

    defaults = DEFAULTS[scenario]
    if scenario == "compare":
        add_option("--systems", SYSTEMS, "what to measure", nargs="+", choices=SYSTEMS)
        add_option("--phases", DEFAULT_PHASES, "what to measure of each", nargs="+", choices=list(PHASES))
        add_option("--kvrocks", None, "the binary; by default from PATH or .tools/bin", type=Path)
    elif scenario == "overload":
        add_option("--phases", OVERLOAD_PHASES, "what is flooded", nargs="+", choices=OVERLOAD_PHASES)
    elif scenario == "capacity":
        add_option("--systems", defaults["systems"], "what to measure", nargs="+", choices=defaults["systems"])
        add_option("--first-rate", 40_000, "reads/s at which the search starts")
        add_option("--max-rate", 1_000_000, "reads/s at which it ends")
    elif scenario == "steady":
        add_option("--interval-seconds", 60, "time between reports")
    elif scenario == "restart":
        add_option("--signal", "KILL", "how the follower is stopped", choices=["KILL", "TERM"])
        parser.add_argument("--empty-disk", action="store_true", help="restart with an empty disk cache")
    add_option("--generator", PROGRAM_DIRECTORY / "fstore", "the binary for the generator, page store and null server")
    add_option(
        "--fstore", [], "nodes to compare; by default --generator", type=parse_binary, nargs="+", metavar="NAME=PATH"
    )
    add_option(
        "--value-formats", defaults["value_formats"], "kinds of rows", nargs="+", choices=[*VALUE_FORMATS, "padded"]
    )
    add_option("--rounds", defaults["rounds"], "measurements of each system")
    add_option("--seconds", defaults["seconds"], "length of a measurement")
    add_option("--warmup-seconds", 5, "load before each measurement")
    add_option("--aging-seconds", 0, "writes after loading, which give the tables their runs and the packs garbage")
    add_option("--cache-warmup-seconds", 0, "load after each start of fstore, which fills its memory")
    add_option("--data-mib", 12 * 1024, "total size of the initial values")
    add_option("--merchants", 2000, "merchants, with 8 tables each")
    add_option("--memory-mib", 0, f"the server's memory; by default 1/{MIN_DATA_TO_MEMORY_RATIO} of the data")
    add_option("--disk-mib", 0, "the follower's disk cache; by default twice the data and 1 GiB")
    add_option("--threads", 0, "reader threads of the follower and the null server, instead of their defaults")
    parser.add_argument("--pinned", action="store_true", help="give each of those threads one of the server's CPUs")
    add_option("--latency-profile", "s3", "of the page store")
    add_option("--directory", Path(tempfile.gettempdir()), "a directory on the device under test")
    add_option(
        "--store-directory", None, "for the page store's files, such as a tmpfs; by default --directory", type=Path
    )
    output_directory = PROJECT_DIRECTORY / time.strftime("data/ssd-%Y%m%d-%H%M%S")
    add_option("--output-directory", output_directory, "for the logs and results.json")
    add_option("--base-port", 7700, "first of four consecutive ports")
    lifetime = parser.add_mutually_exclusive_group()
    lifetime.add_argument("--keep-data", action="store_true", help="keep the loaded data, and reuse what was kept")
    lifetime.add_argument("--reload", action="store_true", help="delete a system's data after each of its rounds")
    for name, description in {
        "bench-option": "an option of fstore bench, such as read-rate=20000",
        "primary-option": "an option of the primary",
        "follower-option": "an option of the follower",
        "follower-environment": "an environment variable of the follower",
        "kvrocks-option": "a configuration key of Kvrocks",
        "null-option": "an option of the null server, such as miss-percent=50",
    }.items():
        add_option(f"--{name}", [], description, type=parse_setting, action="extend", nargs="+", metavar="NAME=VALUE")
    parser.set_defaults(**defaults)


def parse_arguments(description: str) -> argparse.Namespace:
    parser = argparse.ArgumentParser("bench/ssd.py", description=description)
    scenarios = parser.add_subparsers(dest="scenario", required=True)
    for name, purpose in {
        "compare": "measure fstore, Kvrocks and the null server alternately",
        "capacity": "find the highest rates at which the median second's p99 is below 5 ms, alternately",
        "steady": "measure every interval of a long run",
        "overload": "let one tenant flood each resource in turn, and measure the others",
        "backup": "run copies, and then purges, under load",
        "restart": "restart the follower under load",
    }.items():
        add_options(scenarios.add_parser(name, help=purpose, description=purpose), name)
    arguments = parser.parse_args()

    if arguments.seconds < 2:
        parser.error("--seconds must be at least 2")
    arguments.memory_mib = arguments.memory_mib or arguments.data_mib // MIN_DATA_TO_MEMORY_RATIO
    if not arguments.generator.is_file():
        parser.error(f"{arguments.generator} does not exist; run scripts/build.sh or pass --generator")
    arguments.generator = arguments.generator.resolve()
    arguments.fstore = arguments.fstore or [("fstore", arguments.generator)]
    names = [name for name in arguments.systems if name != "fstore"] + [name for name, _ in arguments.fstore]
    if len(set(names)) < len(names):
        parser.error(f"--systems and --fstore repeat a name: {names}")
    if "kvrocks" in arguments.systems:
        candidates = [arguments.kvrocks] if arguments.kvrocks else ["kvrocks", PROJECT_DIRECTORY / ".tools/bin/kvrocks"]
        arguments.kvrocks = next(filter(None, map(shutil.which, candidates)), None)
        if arguments.kvrocks is None:
            parser.error(
                "kvrocks not found; install kvrocks=2.14 from conda-forge and pass --kvrocks, or set --systems"
            )
    return arguments
