"""Records string commands on every node and through a router while the primary is replaced, and checks the record."""

import itertools
import math
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from typing import NamedTuple

import pytest

from harness.client import Client, ErrorReply
from harness.router import start_router
from harness.waiting import wait_until

REGISTERS = ["a", "b"]
COUNTER = "counter"


class Operation(NamedTuple):
    key: str
    is_write: bool
    value: bytes | int | None  # That it has written or read. None for an increment without a reply.
    start_time: float
    end_time: float  # Infinite for a write that may or may not have been applied.


def check_register(operations):
    """Gibbons and Korach's test for a register whose writes all differ."""
    writes = {operation.value: operation for operation in operations if operation.is_write}
    writes[None] = Operation("", True, None, -math.inf, -math.inf)
    zones = {value: (write.end_time, write.start_time) for value, write in writes.items()}
    for read in (operation for operation in operations if not operation.is_write):
        assert read.value in writes, f"{read} returned a value that was refused or never sent"
        assert writes[read.value].start_time < read.end_time, f"{read} precedes its write"
        first_end, last_start = zones[read.value]
        zones[read.value] = (min(first_end, read.end_time), max(last_start, read.start_time))
    # The register holds a value from the first end of its operations to their last start.
    for (value, (begin, end)), (other, (first_end, last_start)) in itertools.permutations(zones.items(), 2):
        assert not (begin < last_start and first_end < end), f"{value} and {other} each precede the other"


def check_counter(operations):
    answered = [operation for operation in operations if operation.value is not None]
    results = [operation.value for operation in answered if operation.is_write]
    assert len(set(results)) == len(results), "two increments have the same result"
    for operation in answered:
        lowest = max((other.value for other in answered if other.end_time < operation.start_time), default=0)
        highest = sum(other.is_write and other.start_time < operation.end_time for other in operations)
        assert lowest + operation.is_write <= operation.value <= highest, operation


def execute_operation(client, generator, operations):
    key, is_write = generator.choice([*REGISTERS, COUNTER]), generator.random() < 0.4
    value = generator.randbytes(8) if key != COUNTER else None
    write = ["INCR", key] if key == COUNTER else generator.choice([["SET", key, value], ["GETSET", key, value]])
    start_time, reply = time.monotonic(), ErrorReply("INDETERMINATE")
    try:
        reply = client.call(*write) if is_write else client.call("GET", key)
    finally:
        if not isinstance(reply, ErrorReply):
            result = int(reply or 0) if key == COUNTER else value if is_write else reply
            operations.append(Operation(key, is_write, result, start_time, time.monotonic()))
            if is_write and write[0] == "GETSET":
                operations.append(Operation(key, False, reply, start_time, time.monotonic()))
        elif is_write and reply.code == "INDETERMINATE":
            operations.append(Operation(key, True, value, start_time, math.inf))


def run_client(port, generator, operations, is_stopped):
    while not is_stopped.wait(0.05):
        with suppress(OSError), Client(port) as client:
            while not is_stopped.wait(0.005):
                execute_operation(client, generator, operations)


def test_checks_reject_a_stale_read():
    writes = [Operation("a", True, 1, 0, 1), Operation("a", True, 2, 2, 9)]
    new_read, old_read = Operation("a", False, 2, 3, 4), Operation("a", False, 1, 5, 6)
    for check in (check_register, check_counter):
        check([*writes, new_read])
        check([*writes, old_read])
        with pytest.raises(AssertionError):
            check([*writes, new_read, old_read])


@pytest.mark.log_nodes
@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_strings_are_linearizable_across_a_failover(cluster, pytestconfig, fault):
    primary = cluster.start_primary()
    successor = cluster.start_follower(promotable=True)
    cluster.start_follower()
    router = start_router(cluster)
    ports = [node.port for node in [*cluster.nodes, router, router, router]]
    operations, is_stopped = [], threading.Event()

    def wait_for_writes():
        start_time = time.monotonic()
        wait_until(
            lambda: sum(each.is_write and start_time < each.end_time < math.inf for each in list(operations)) >= 80,
            "writes commit",
        )

    with ThreadPoolExecutor(len(ports)) as pool:
        generators = [random.Random(f"{pytestconfig.getoption('--seed')} {index}") for index in range(len(ports))]
        runs = [pool.submit(run_client, *pair, operations, is_stopped) for pair in zip(ports, generators, strict=True)]
        try:
            wait_for_writes()
            primary.kill() if fault == "kill" else primary.pause()
            successor.wait_until_primary()
            wait_for_writes()
            primary.restart() if fault == "kill" else primary.resume()
            primary.wait_for_info(role="follower", state="serving")
            wait_for_writes()
        finally:
            is_stopped.set()
    for run in runs:
        run.result()
    for key in REGISTERS:
        check_register([operation for operation in operations if operation.key == key])
    check_counter([operation for operation in operations if operation.key == COUNTER])


@pytest.mark.log_nodes
def test_read_that_waits_for_its_proof_finds_a_table_that_was_renamed_to_the_string_table(cluster):
    primary = cluster.start_primary(use_proxies=True, checkpoint_interval="10s")
    follower = cluster.start_follower(use_proxies=True)
    writer, reader = primary.connect(), follower.connect()
    writer.write("TABLE.CREATE", "staged")
    follower.wait_for_info(applied_position=writer.write("ROW.PUT", "staged", "key", "value"))
    primary.peer_proxy.block()
    follower.store_proxy.block()
    writer.write("TABLE.RENAME", "staged", "redis:0")
    reader.send("GET", "key")
    follower.get_info()  # The read has started by the time of this reply.
    primary.peer_proxy.heal()
    follower.store_proxy.heal()
    assert reader.receive() == b"value"
