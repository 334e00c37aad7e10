"""The CPUs of child processes."""

import os
from collections.abc import Iterator, Sequence
from contextlib import contextmanager


def format_cpus(cpus: Sequence[int]) -> str:
    return ",".join(map(str, cpus))


@contextmanager
def use_cpus(cpus: Sequence[int]) -> Iterator[None]:
    """Processes that start in this context run on `cpus`."""
    previous_cpus = os.sched_getaffinity(0)
    os.sched_setaffinity(0, cpus)
    try:
        yield
    finally:
        os.sched_setaffinity(0, previous_cpus)
