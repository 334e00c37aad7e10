#!/usr/bin/python3
"""Builds the simulator, runs a range of seeds in parallel processes, and reports failures and rare branches."""

import argparse
import os
import re
import subprocess
import sys
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parent.parent
BATCH_SEED_COUNT = 50
MAX_PRINTED_FAILURE_COUNT = 20


@dataclass
class Failure:
    seed: int
    check: str
    message: str


@dataclass
class Report:
    failures: list[Failure] = field(default_factory=list)
    branch_seed_counts: Counter[str] = field(default_factory=Counter)


def build_simulator(
    source_directory: Path, build_directory: Path, job_count: int, target: str = "fstore_simulator"
) -> Path:
    """Returns the path of the program. An existing build_directory keeps its configuration."""
    commands = [["cmake", "--build", str(build_directory), "--parallel", str(job_count), "--target", target]]
    if not (build_directory / "build.ninja").exists():
        commands.insert(0, ["cmake", "--preset", "release", "-B", str(build_directory)])
    for command in commands:
        process = subprocess.run(command, cwd=source_directory, capture_output=True, text=True, check=False)
        if process.returncode != 0:
            sys.exit(f"{' '.join(command)} failed:\n{process.stdout}{process.stderr}")
    return build_directory / "bin" / target


def run_batch(simulator: Path, seeds: range, scenario: str) -> Report:
    """A seed that crashes the process is a failure, and a new process continues after it."""
    report = Report()
    next_seed = seeds.start
    while next_seed < seeds.stop:
        command = [str(simulator), str(next_seed), "--seed-count", str(seeds.stop - next_seed), "--scenario", scenario]
        process = subprocess.run(command, capture_output=True, text=True, errors="replace", check=False)
        # A failure's message may contain a binary argument with line breaks.
        for line in re.findall(r"^(?:seed|branch) \d+ .*", process.stdout, re.MULTILINE):
            kind, number, text = line.split(" ", 2)
            if kind == "branch":
                report.branch_seed_counts[text] += int(number)
                continue
            next_seed = int(number) + 1
            if text.startswith("failed "):
                report.failures.append(Failure(int(number), *text.split(" ", 2)[1:]))
        if next_seed < seeds.stop:
            report.failures.append(
                Failure(next_seed, "crash", f"status {process.returncode}: {process.stderr.strip()}")
            )
            next_seed += 1
    return report


def run_seeds(simulator: Path, seeds: range, job_count: int, scenario: str) -> Report:
    batches = [seeds[offset : offset + BATCH_SEED_COUNT] for offset in range(0, len(seeds), BATCH_SEED_COUNT)]
    total = Report()
    with ThreadPoolExecutor(job_count) as pool:
        for report in pool.map(lambda batch: run_batch(simulator, batch, scenario), batches):
            total.failures += report.failures
            total.branch_seed_counts += report.branch_seed_counts
    return total


def create_argument_parser(description: str | None, default_seed_count: int) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--first-seed", type=int, default=0, help="the lowest seed")
    parser.add_argument("--seed-count", type=int, default=default_seed_count, help="consecutive seeds to run")
    parser.add_argument("--job-count", type=int, default=len(os.sched_getaffinity(0)), help="parallel processes")
    parser.add_argument(
        "--scenario", default="all", choices=["all", "transient", "log-nodes", "damage"], help="part of a seed"
    )
    return parser


def main() -> int:
    parser = create_argument_parser(__doc__, 100_000)
    parser.add_argument("--build-directory", type=Path, default=REPOSITORY / "build/release", help="a CMake build tree")
    options = parser.parse_args()
    simulator = build_simulator(REPOSITORY, options.build_directory.resolve(), options.job_count)
    seeds = range(options.first_seed, options.first_seed + options.seed_count)
    report = run_seeds(simulator, seeds, options.job_count, options.scenario)

    print("   seeds  rare branch")
    for branch, seed_count in report.branch_seed_counts.most_common():
        print(f"{seed_count:8}  {branch}")
    for failure in report.failures[:MAX_PRINTED_FAILURE_COUNT]:
        print(f"seed {failure.seed}: {failure.check}: {failure.message}")
    print(f"{len(report.failures)} of {options.seed_count} seeds failed")
    if report.failures:
        print(f"Replay: {simulator} {report.failures[0].seed} --scenario {options.scenario} --log-level debug")
    return 1 if report.failures else 0


if __name__ == "__main__":
    sys.exit(main())
