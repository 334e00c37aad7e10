#!/usr/bin/python3
"""Writes a counter and reads it back until SIGTERM or SIGINT. Fails on the first wrong answer or failed request.

Usage: load.py HOST:PORT,... TABLE
"""

import signal
import sys
import threading
import time

import fstore

READS_PER_WRITE = 20


def run_load(session: fstore.Session, table: str, is_stopped: threading.Event) -> None:
    write_count = indeterminate_count = 0
    longest_read_s = longest_write_s = 0.0
    value = session.get(table, "counter", latest=True)
    while not is_stopped.is_set():
        new_value = b"%d" % (int(value or 0) + 1)
        start_time = time.monotonic()
        while True:
            try:
                session.compare_and_set(table, "counter", expected=value, value=new_value)
                break
            except fstore.IndeterminateError:
                indeterminate_count += 1  # The condition makes it safe to repeat the write.
            except fstore.ConflictError:
                break  # An indeterminate attempt has committed, as the reads below verify.
        longest_write_s = max(longest_write_s, time.monotonic() - start_time)
        value, write_count = new_value, write_count + 1
        for _ in range(READS_PER_WRITE):
            start_time = time.monotonic()
            if (answer := session.get(table, "counter")) != value:
                sys.exit(f"read {answer!r}, expected {value!r}")
            longest_read_s = max(longest_read_s, time.monotonic() - start_time)
    print(f"{write_count * READS_PER_WRITE} reads, all correct; the slowest took {longest_read_s:.3f} s")
    print(f"{write_count} writes, {indeterminate_count} repeated; the slowest took {longest_write_s:.3f} s")


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    stop_event = threading.Event()
    for signal_number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(signal_number, lambda *_: stop_event.set())
    with fstore.Client(sys.argv[1]) as client:
        run_load(client.create_session(), sys.argv[2], stop_event)
