#!/usr/bin/python3
"""Times the Python client against bare redis-py on one connection, alternately. Needs a running node."""

import argparse
import time
import uuid
from collections.abc import Callable
from functools import partial

import redis

import fstore

ROUND_COUNT = 3


def measure_call_us(call: Callable[[], object], call_count: int) -> str:
    start_time, start_cpu_time = time.perf_counter(), time.process_time()
    for _ in range(call_count):
        call()
    wall_s, cpu_s = time.perf_counter() - start_time, time.process_time() - start_cpu_time
    return f"{wall_s / call_count * 1e6:9.1f} us ({cpu_s / call_count * 1e6:8.1f} CPU)"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("address", help="HOST:PORT of the primary")
    address = parser.parse_args().address
    session, send = fstore.Client(address).create_session(), redis.Redis.from_url(f"redis://{address}").execute_command
    table = uuid.uuid4().hex
    keys = [f"{index:06}" for index in range(10_000)]
    session.create_tables(table)
    session.put_many(table, dict.fromkeys(keys, "v" * 300))
    pairs = [(table, key) for key in keys[:10]]
    flat_pairs = [part for pair in pairs for part in pair]
    after = ("AFTER", session.position)
    cases: dict[str, tuple[int, Callable[[], object], tuple[object, ...]]] = {
        "get": (10_000, lambda: session.get(table, keys[7]), ("ROW.GET", table, keys[7], *after)),
        "get 10": (5000, lambda: session.get_many(pairs), ("ROW.MGET", 10, *flat_pairs, *after)),
        "scan 20": (5000, lambda: session.scan(table, limit=20), ("ROW.SCAN", table, "LIMIT", 20, *after)),
        "scan 10,000": (20, lambda: session.scan(table, limit=10_000), ("ROW.SCAN", table, "LIMIT", 10_000, *after)),
        "put": (300, lambda: session.put(table, "key", "value"), ("ROW.PUT", table, "key", "value")),
    }
    print(f"redis-py {redis.__version__}, hiredis {redis.utils.HIREDIS_AVAILABLE}")
    for name, (call_count, call, command) in cases.items():
        for _ in range(ROUND_COUNT):
            bare = measure_call_us(partial(send, *command), call_count)
            print(f"{name:12} redis-py {bare}   fstore {measure_call_us(call, call_count)}")
    session.drop_tables(table)


if __name__ == "__main__":
    main()
