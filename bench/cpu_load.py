"""Keeps one CPU busy for a percentage of the time, in random bursts: `python3 cpu_load.py PERCENT`."""

import random
import sys
import time

MEAN_BURST_S = 0.002


def generate_load(busy_percent: int) -> None:
    """Open loop: a burst takes a fixed CPU time, and one that is delayed shortens the following pauses."""
    start_time = time.monotonic()
    while True:
        burst_s = random.expovariate(1 / MEAN_BURST_S)
        end_cpu_time = time.thread_time() + burst_s
        while time.thread_time() < end_cpu_time:
            pass
        start_time += burst_s * 100 / busy_percent
        time.sleep(max(start_time - time.monotonic(), 0))


if __name__ == "__main__":
    generate_load(int(sys.argv[1]))
