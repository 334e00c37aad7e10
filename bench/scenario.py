"""What a scenario consists of."""

import argparse
from collections.abc import Callable, Iterator
from dataclasses import dataclass

from bench.settings import Metrics, Options, Settings
from bench.systems import System

Phases = Iterator[tuple[str, Metrics]]


@dataclass(frozen=True)
class Scenario:
    purpose: str
    measure_phases: Callable[[System], Phases]  # Yields the name and metrics of each phase, while the servers run.
    figures: list[str]  # The metrics of the final table. results.json has all.
    defaults: Options  # Of the common options.
    add_options: Callable[[argparse.ArgumentParser], object] = lambda _: None
    prepare_process: Callable[[Settings], None] = lambda _: None  # Runs before any server starts.
