import bisect
import itertools
from collections import Counter, defaultdict
from collections.abc import Iterable

from audit.history import Operation


class Verdict:
    """The number of evaluations and the violations of each named check."""

    def __init__(self) -> None:
        self.check_counts: Counter[str] = Counter()
        self.violations: defaultdict[str, list[str]] = defaultdict(list)

    def record_check(self, name: str, is_satisfied: bool, operation: object, expected: object = "") -> None:
        self.check_counts[name] += 1
        if not is_satisfied:
            self.violations[name].append(f"{operation}; expected {expected!r:.400}")

    def require_minimum(self, name: str, value: int, minimum: int, operation: Operation) -> None:
        self.record_check(name, value >= minimum, operation, f"at least {minimum}")

    def format_violations(self) -> str:
        return "\n".join(
            f"{name} ({len(texts)} violations): {text}" for name, texts in self.violations.items() for text in texts[:5]
        )


class RunningMaximum:
    """The highest of the (time, value) samples before a given time."""

    def __init__(self, samples: Iterable[tuple[float, int | None]]) -> None:
        ordered = sorted((time, value) for time, value in samples if value is not None)
        self._times = [time for time, _ in ordered]
        self._maxima: list[int] = list(itertools.accumulate((value for _, value in ordered), max))

    def get_maximum(self, time: float) -> int | None:
        index = bisect.bisect_left(self._times, time)
        return self._maxima[index - 1] if index else None

    def get_position(self, time: float) -> int:
        return self.get_maximum(time) or 0
