"""The options that all scenarios on one machine share."""

import argparse
import re
import tempfile
import time
from functools import partial
from pathlib import Path
from typing import Any

from bench.machine import CpuLayout, divide_cpus

PROJECT_DIRECTORY = Path(__file__).resolve().parents[1]
PROGRAM_DIRECTORY = PROJECT_DIRECTORY / "build/release/bin"
MIB = 1 << 20
P99_LIMIT_MS = 5
MIN_DATA_TO_MEMORY_RATIO = 12
APPENDED_MIB_PER_S = 3
GARBAGE_MIB = 1024  # The packs that are released but still retained.
# The first two are fstore without log nodes: on --latency-profile, and on the profile of that name.
SYSTEMS = ["store-only", "s3-express", "fstore", "null", "roofline", "kvrocks", "valkey", "postgresql", "etcd"]
LOG_NODE_COUNT = 3  # In the scenarios that have log nodes by default.
# How clients reach fstore. A part that starts with "no-" is an option of the router.
PATHS = ["direct", "tls", "haproxy", "router", "router+tls"]
PATHS += [f"router+no-{name}" for name in ("hedging", "ejection", "affinity", "hedging+no-ejection")]

# Option names without dashes. True is a flag, and False omits the option.
Options = dict[str, Any]
Metrics = dict[str, Any]


class Settings(argparse.Namespace):
    """The parsed options. Those that are not declared here are untyped attributes."""

    generator: Path
    cpus: CpuLayout
    data_mib: int
    seconds: int
    warmup_seconds: int
    directory: Path
    store_directory: Path
    output_directory: Path


def parse_setting(text: str) -> tuple[str, str | bool]:
    name, _, value = text.partition("=")
    return name, value or True


def parse_count(text: str) -> int:
    if not text.isdigit():
        raise argparse.ArgumentTypeError(f"expected a non-negative integer, got {text!r}")
    return int(text)


def parse_binary(text: str) -> tuple[str, Path]:
    name, _, path = text.partition("=") if "=" in text else ("fstore", "", text)
    if not re.fullmatch(r"[\w-]+", name) or not Path(path).is_file():
        raise argparse.ArgumentTypeError(f"expected [NAME=]PATH of an existing file, got {text!r}")
    return name, Path(path).resolve()


def add_option(parser: argparse.ArgumentParser, name: str, default: object, description: str, **options: Any) -> None:
    if isinstance(default, bool):
        options["action"] = argparse.BooleanOptionalAction
    elif isinstance(default, int | Path):
        options["type"] = Path if isinstance(default, Path) else parse_count
    parser.add_argument(name, default=default, help=f"{description} (default: %(default)s)", **options)


def add_setting_list(parser: argparse.ArgumentParser, name: str, description: str) -> None:
    add_option(parser, name, [], description, type=parse_setting, action="extend", nargs="+", metavar="NAME=VALUE")


def add_common_options(parser: argparse.ArgumentParser) -> None:
    add = partial(add_option, parser)
    add("--generator", PROGRAM_DIRECTORY / "fstore", "the binary for the generator, page store and null server")
    add("--fstore", [], "server binaries, if not --generator", type=parse_binary, nargs="+", metavar="[NAME=]PATH")
    add("--systems", ["fstore"], "what to measure, alternately", nargs="+", choices=SYSTEMS)
    add("--paths", ["direct"], "how clients reach fstore", nargs="+", choices=PATHS)
    add("--rounds", 3, "measurements of each system and path")
    add("--seconds", 30, "length of a measurement")
    add("--warmup-seconds", 5, "load before each measurement")
    add("--aging-seconds", 0, "writes after loading, which give the tables their runs and the packs garbage")
    add("--cache-warmup-seconds", 0, "load after each start of fstore, which fills its memory")
    add("--data-mib", 12 * 1024, "total size of the initial values")
    add("--value-format", "json", "the kind of rows", choices=["json", "random", "padded"])
    add("--merchants", 2000, "merchants, with 8 tables each")
    add("--followers", 1, "followers, which share one device and at most half of the CPUs")
    add("--follower-cpus", 4, "CPUs of each follower, at most")
    add("--primary-cpus", 0, "CPUs of the primary or of Kvrocks; with 0 the primary shares those of the store")
    add("--proxy-cpus", 0, "CPUs of the router or HAProxy; 0 is a quarter of those that the followers leave")
    add("--cached", False, "keep all rows in each follower's memory, without a disk cache")
    add("--memory-mib", 0, f"of a follower; 0 is 1/{MIN_DATA_TO_MEMORY_RATIO} of the data, or twice it with --cached")
    add("--disk-mib", 0, "of a follower; 0 is twice the data and 1 GiB")
    add("--pinned", False, "give each follower one reader thread per CPU, pinned to it")
    add("--log-nodes", 0, "log nodes on which writes commit; a binary of 0.4.0 runs without them")
    add("--round-trip-us", 0, "round-trip time that proxies add between servers; clients connect directly")
    add("--durable-peers", False, "give PostgreSQL fsync and a synchronous standby, and Kvrocks and Valkey a log")
    add("--users", False, "make clients and nodes log in")
    add("--history", True, "keep the default history; without it, the retention is also cut to 10 s")
    add("--latency-profile", "s3", "of the page store")
    add("--directory", Path(tempfile.gettempdir()), "a directory on the device under test")
    add("--store-directory", None, "for the page store's files, such as a tmpfs, if not --directory", type=Path)
    add("--log-node-directory", None, "for the log nodes' files, if not on the followers' device", type=Path)
    add("--output-directory", PROJECT_DIRECTORY / time.strftime("data/bench-%Y%m%d-%H%M%S"), "for logs and results")
    add("--base-port", 7700, "first of the consecutive ports that the servers use")
    lifetime = parser.add_mutually_exclusive_group()
    lifetime.add_argument("--keep-data", action="store_true", help="keep the loaded data, and reuse what was kept")
    lifetime.add_argument("--reload", action="store_true", help="delete a system's data after each measurement")
    for name, description in {
        "bench": "an option of fstore bench, such as read-rate=20000",
        "primary": "an option of the primary",
        "follower": "an option of the followers",
        "router": "an option of the router",
        "kvrocks": "a configuration key of Kvrocks",
        "null": "an option of the null server, such as miss-percent=50",
    }.items():
        add_setting_list(parser, f"--{name}-option", description)


def complete_settings(parser: argparse.ArgumentParser, settings: Settings) -> None:
    """Validates `settings`, and applies the defaults that depend on other options."""
    if settings.seconds < 2:
        parser.error("--seconds must be at least 2")
    if 0 in (settings.rounds, settings.followers, settings.follower_cpus, settings.data_mib):
        parser.error("--rounds, --followers, --follower-cpus and --data-mib must be at least 1")
    if not settings.generator.is_file():
        parser.error(f"{settings.generator} does not exist; run scripts/build.sh or pass --generator")
    settings.generator = settings.generator.resolve()
    settings.fstore = settings.fstore or [("fstore", settings.generator)]
    names = [name for name in settings.systems if name != "fstore"] + [name for name, _ in settings.fstore]
    if len(set(names)) < len(names):
        parser.error(f"--systems and --fstore repeat a name: {names}")
    default_memory_mib = 2 * settings.data_mib if settings.cached else settings.data_mib // MIN_DATA_TO_MEMORY_RATIO
    settings.memory_mib = settings.memory_mib or default_memory_mib
    final_data_mib = settings.data_mib + APPENDED_MIB_PER_S * settings.seconds
    settings.disk_mib = settings.disk_mib or 2 * final_data_mib + GARBAGE_MIB
    settings.reload = settings.reload and not settings.keep_data  # Some scenarios reload by default.
    settings.store_directory = settings.store_directory or settings.directory
    proxy_cpu_count = (settings.proxy_cpus or None) if set(settings.paths) - {"direct", "tls"} else 0
    settings.cpus = divide_cpus(settings.followers, settings.follower_cpus, proxy_cpu_count, settings.primary_cpus)
