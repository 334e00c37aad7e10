"""A follower on one CPU that its reads saturate. Only counts are judged, so a slow machine just takes longer."""

import os
import random
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from threading import Event, Semaphore

from harness.client import get_error_code
from harness.cpus import use_cpus
from harness.waiting import wait_until

ROW_COUNT = 50_000
COSTLY_READ = ["ROW.COUNT", "orders", "FROM", "!"]
CLIENT_COUNT = 8
OVERLOAD_FACTOR = 2
CHECKPOINT_COUNT = 6
# It bounds the test's duration if the node does not recognize a sender as open-loop.
MAX_BACKLOG_S = 5
# An overload ends a second after its last refusal.
OVERLOAD_END_S = 2


def measure_read_time_s(client):
    start_time = time.monotonic()
    client.read(*COSTLY_READ)
    return time.monotonic() - start_time


def get_outcome(reply):
    return reply.text if get_error_code(reply) else reply[2]


def send_reads(client, interval_s, window, finished):
    while not finished.wait(interval_s):
        if window.acquire(blocking=False):
            client.send(*COSTLY_READ)
    client.send("PING")


def count_outcomes(client, window):
    outcomes = Counter()
    while (reply := client.receive()) != "PONG":
        outcomes[get_outcome(reply)] += 1
        window.release()
    return outcomes


def test_overloaded_follower_adopts_each_checkpoint_and_recovers(cluster):
    primary = cluster.start_primary()
    writer = primary.connect()
    tables = [f"shop{index}:carts" for index in range(50)]
    for table in ["orders", *tables]:
        writer.write("TABLE.CREATE", table)
    position = writer.write("ROW.PUT", "orders", *(part for index in range(ROW_COUNT) for part in (index, "paid")))
    primary.wait_for_checkpoint(position)
    with use_cpus([random.choice(sorted(os.sched_getaffinity(0)))]):
        follower = cluster.start_follower(threads=1, cache_dir=cluster.directory / "cache", disk_cache="256MiB")
    follower.wait_for_info(disk_cache_coverage_percent=100)
    clients = [follower.connect() for _ in range(CLIENT_COUNT)]
    round_time_s = CLIENT_COUNT * min(measure_read_time_s(client) for client in clients * 3)

    finished = Event()
    with ThreadPoolExecutor(2 * CLIENT_COUNT) as pool:
        windows = [Semaphore(1 + int(MAX_BACKLOG_S / round_time_s)) for _ in clients]
        senders = [
            pool.submit(send_reads, client, round_time_s / OVERLOAD_FACTOR, window, finished)
            for client, window in zip(clients, windows, strict=True)
        ]
        receivers = pool.map(count_outcomes, clients, windows)
        try:
            for _ in range(CHECKPOINT_COUNT):
                for table in tables:
                    position = writer.write("ROW.PUT", table, random.randbytes(8), random.randbytes(2000))
                follower.wait_for_checkpoint(position)
        finally:
            finished.set()
        outcomes = sum(receivers, Counter())
        for sender in senders:
            sender.result()
    assert outcomes[ROW_COUNT] > 0
    assert all(outcome == ROW_COUNT or outcome.startswith("UNAVAILABLE") for outcome in outcomes)

    refusal_time = time.monotonic()

    def has_overload_ended():
        nonlocal refusal_time
        start_time = time.monotonic()
        if any(get_outcome(client.call(*COSTLY_READ)) != ROW_COUNT for client in clients):
            refusal_time = time.monotonic()
        return start_time - refusal_time > OVERLOAD_END_S

    wait_until(has_overload_ended, "the end of the refusals")
    assert [client.read(*COSTLY_READ).result for client in clients * 5] == [ROW_COUNT] * (5 * CLIENT_COUNT)
    follower.wait_for_info(adoption_backlog=0, disk_cache_coverage_percent=100)
    assert follower.get_info()["checkpoint_restarts_total"] == 1


def test_adoption_has_the_priority_of_the_readers(cluster):
    position = cluster.start_primary().connect().write("TABLE.CREATE", "orders")
    follower = cluster.start_follower(threads=1)
    follower.wait_for_checkpoint(position)
    nice_values = {}
    for task in Path(f"/proc/{follower.popen.pid}/task").iterdir():
        with suppress(FileNotFoundError, ProcessLookupError):
            nice_values[(task / "comm").read_text().strip()] = os.getpriority(os.PRIO_PROCESS, int(task.name))
    assert nice_values["adoption"] == nice_values["reader-0"]
