#!/usr/bin/python3
"""Runs the package bench.ssd_workload.fleet from any working directory."""

import runpy
import sys
from pathlib import Path

sys.path[0] = str(Path(__file__).resolve().parents[1])
runpy.run_module("bench.ssd_workload.fleet", run_name="__main__")
