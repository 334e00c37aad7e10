import time
from collections.abc import Callable
from typing import TypeVar

# Tests assert no latency. This only ends one that would hang, so it allows for sanitizers on a loaded machine.
TIMEOUT_S = 90.0

T = TypeVar("T")


def wait_until(get_value: Callable[[], T | None], description: str, timeout_s: float = TIMEOUT_S) -> T:
    """Returns the first true result of `get_value`. An OSError counts as a false result."""
    deadline = time.monotonic() + timeout_s
    while True:
        last_error = None
        try:
            if value := get_value():
                return value
        except OSError as error:
            last_error = error
        if time.monotonic() > deadline:
            raise AssertionError(f"timed out after {timeout_s:g} s waiting until {description}") from last_error
        time.sleep(0.05)


def poll_until(predicate: Callable[[], object], timeout_s: float) -> bool:
    """Returns False if `predicate` has not held within `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    while not predicate():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.05)
    return True
