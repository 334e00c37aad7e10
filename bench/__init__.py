"""The benchmarks start their clusters with the tests' harness."""

import sys
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "tests"))
