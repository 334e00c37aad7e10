"""Shows where the time of the scenarios fleet and large goes. See docs/benchmarking.md."""

import argparse
import tempfile
from contextlib import suppress
from pathlib import Path

from bench.settings import add_option

from .recorder import record_activity
from .report import format_timeline


def add_timeline_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("step", choices=["record", "summarize"], help="record runs on each machine until it is stopped")
    parser.add_argument("output_directory", type=Path, help="the scenario's; for summarize, one with every machine's")
    add_option(parser, "--directory", Path(tempfile.gettempdir()), "a directory on the device under test")


def run_timeline_command(arguments: argparse.Namespace) -> None:
    if arguments.step == "summarize":
        print(format_timeline(arguments.output_directory))
        return
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    with suppress(KeyboardInterrupt):
        record_activity(arguments.output_directory, arguments.directory)
