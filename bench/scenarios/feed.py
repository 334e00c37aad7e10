"""The shop workload beside consumers of the change feed, which read from the first follower."""

import argparse
import selectors
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import dataclass
from threading import Event

from bench.machine import MeasurementError
from bench.scenario import Phases, Scenario
from bench.settings import MIB, Metrics, add_option
from bench.systems import MAX_RESULT_COUNT, Fstore, System, require_fstore
from bench.workload import divide, measure_workload
from harness.client import Client, encode_command

PHASES = ["catch-up", "waiting", "following"]
# A full parser in Python would limit the rate. The reply to this request marks the end of the one before it.
END_REQUEST, END_REPLY = encode_command(["ECHO", "end of reply"]), b"$12\r\nend of reply\r\n"
PUT_MARKER = b"\r\n$3\r\nput\r\n"


@dataclass
class Totals:
    reply_count: int = 0
    row_count: int = 0
    byte_count: int = 0


class Consumer:
    """Reads from `start_position` on. It starts again there whenever it reaches `end_position`."""

    def __init__(self, client: Client, prefix: bytes, start_position: int, end_position: int | None) -> None:
        self.socket = client.socket
        self._prefix = prefix
        self._cursor = self._start_position = start_position
        self._end_position = end_position
        self._reply = bytearray()

    def send_request(self) -> None:
        command = ("LOG.READ", self._cursor, "PREFIX", self._prefix, "LIMIT", MAX_RESULT_COUNT, "WAIT", 60_000)
        self.socket.sendall(encode_command(command) + END_REQUEST)

    def receive_bytes(self, totals: Totals) -> None:
        if not (data := self.socket.recv(MIB)):
            raise MeasurementError("the node has closed the connection of a consumer")
        self._reply += data
        if not self._reply.endswith(END_REPLY):
            return
        reply, self._reply = self._reply, bytearray()
        if reply.startswith(b"*2\r\n:"):
            self._cursor = int(reply[5 : reply.index(b"\r", 5)])
        elif not reply.startswith(b"-UNAVAILABLE the node is still reading"):
            raise MeasurementError(f"LOG.READ {self._cursor} replied {bytes(reply[:200])!r}")
        if self._end_position is not None and self._cursor >= self._end_position:
            self._cursor = self._start_position
        self.send_request()
        totals.reply_count += 1
        totals.row_count += reply.count(PUT_MARKER)
        totals.byte_count += len(reply)


def run_consumers(consumers: Sequence[Consumer], stop_event: Event) -> Metrics:
    totals, start_time = Totals(), time.monotonic()
    with selectors.DefaultSelector() as selector:
        for consumer in consumers:
            selector.register(consumer.socket, selectors.EVENT_READ, consumer)
            consumer.send_request()
        while not stop_event.is_set():
            for key, _ in selector.select(0.1):
                key.data.receive_bytes(totals)
    seconds = time.monotonic() - start_time
    return {
        "feed_rows_per_s": totals.row_count / seconds,
        "feed_replies_per_s": totals.reply_count / seconds,
        "feed_mib_per_s": totals.byte_count / MIB / seconds,
    }


def get_position(fstore: Fstore) -> int:
    return int(fstore.cluster.get_info(fstore.followers[0])["applied_position"])


def list_prefixes(fstore: Fstore, phase: str) -> list[bytes]:
    """Returns one for each consumer."""
    count = fstore.settings.consumers
    if phase == "catch-up":
        return [b""]
    if phase == "waiting":
        return [b"idle%d:" % index for index in range(count)]
    with fstore.cluster.connect(fstore.followers[0].port) as client:
        names = client.read_latest("TABLE.LIST", "LIMIT", MAX_RESULT_COUNT)
    prefixes = sorted({name.rpartition(b":")[0] + b":" for name in names})
    return [prefixes[index * len(prefixes) // count] for index in range(count)]


def measure_with_consumers(fstore: Fstore, phase: str, start_position: int, end_position: int | None) -> Metrics:
    address = fstore.proxy or fstore.followers[0]
    stop_event = Event()
    with ExitStack() as stack, ThreadPoolExecutor(1) as executor:
        consumers = [
            Consumer(stack.enter_context(fstore.cluster.connect(address.port)), prefix, start_position, end_position)
            for prefix in list_prefixes(fstore, phase)
        ]
        run = executor.submit(run_consumers, consumers, stop_event)
        try:
            metrics = measure_workload(fstore, {})
        finally:
            stop_event.set()
    return metrics | run.result()


def measure_feed(system: System) -> Phases:
    """The consumer that catches up reads the log of the first phase, repeatedly and as fast as it can."""
    fstore = require_fstore(system)
    start_position = get_position(fstore)
    yield "shop", (usual := measure_workload(fstore, {}))
    end_position = get_position(fstore)
    for phase in system.settings.phases:
        if phase == "catch-up":
            metrics = measure_with_consumers(fstore, phase, start_position, end_position)
        else:
            metrics = measure_with_consumers(fstore, phase, get_position(fstore), None)
        metrics["p99_to_usual"] = divide(metrics["p99_ms"], usual["p99_ms"])
        metrics["feed_to_write_rate"] = divide(metrics["feed_rows_per_s"], metrics["writes_per_s"])
        yield phase, metrics


def add_options(parser: argparse.ArgumentParser) -> None:
    description = "after the workload alone: one consumer in the history, many of idle prefixes, many of merchants"
    add_option(parser, "--phases", PHASES, description, nargs="+", choices=PHASES)
    add_option(parser, "--consumers", 1000, "in the phases that have many")


FEED = Scenario(
    "the catch-up rate of the change feed, and the reads beside its consumers",
    measure_feed,
    [
        *("p99_ms", "p99_to_usual", "worst_second_p99_ms", "failed_reads", "writes_per_s", "feed_rows_per_s"),
        *("feed_to_write_rate", "feed_replies_per_s", "cores", "rss_mib", "steal_percent"),
    ],
    {},
    add_options,
)
