#!/usr/bin/python3
"""Runs the package bench.router_workload from any working directory."""

import runpy
import sys
from pathlib import Path

sys.path[0] = str(Path(__file__).resolve().parents[1])
runpy.run_module("bench.router_workload", run_name="__main__")
