import asyncio
import enum
import functools
import socket
import ssl
import threading
import time
from contextlib import suppress

from harness.ports import LOOPBACK


class Direction(enum.Flag):
    REQUESTS = enum.auto()  # From the side that connected.
    REPLIES = enum.auto()
    BOTH = REQUESTS | REPLIES


@functools.cache
def get_event_loop() -> asyncio.AbstractEventLoop:
    """All proxies share one thread. With one each, contention for the interpreter lock saturates them under load."""
    loop = asyncio.new_event_loop()
    threading.Thread(target=loop.run_forever, daemon=True).start()
    return loop


class Proxy:
    """Forwards TCP connections from `port` to `target_port`, and simulates partitions without privileges.

    A blocked direction behaves like packet loss under TCP: neither side gets an error, and the data and the end of the
    stream arrive after the partition heals.
    """

    def __init__(self, port: int, target_port: int, tls_context: ssl.SSLContext | None = None) -> None:
        """With a `tls_context`, it terminates TLS on `port`."""
        self._tls_context = tls_context
        self.port = port
        self.connection_count = 0  # Accepted so far.
        self._target_port = target_port
        self._blocked = Direction(0)
        self._rejected_prefix: bytes | None = None
        self._rejection_status: int | None = None
        self._held_marker: bytes | None = None
        self.is_holding_request = False
        self._bytes_per_second: dict[Direction, int] = {}
        self._link_idle_time = 0.0
        self._delay_s = 0.0
        self._generation = 0
        self._refuses_new_connections = False
        self._is_closed = threading.Event()
        self._healed = asyncio.Event()
        listener = socket.create_server((LOOPBACK, port), backlog=1024)
        self._connections: set[asyncio.Task[None]] = set()
        self._result = asyncio.run_coroutine_threadsafe(self._serve(listener), get_event_loop())

    def block(self, directions: Direction = Direction.BOTH) -> None:
        self._blocked = directions

    def reject_requests(self, method: str, path_prefix: str = "/", status: int | None = None) -> None:
        """Closes each connection on which an HTTP request with `method` and `path_prefix` arrives.

        With `status`, it first replies with that HTTP status.
        """
        self._rejection_status = status
        self._rejected_prefix = f"{method} {path_prefix}".encode()

    def hold_request(self, marker: bytes) -> None:
        """Holds the next request that contains `marker`, and the rest of its connection, until heal()."""
        self._held_marker = marker

    def refuse_new_connections(self) -> None:
        self._refuses_new_connections = True

    def limit_replies(self, bytes_per_second: int) -> None:
        """The limit is shared by all connections."""
        self._bytes_per_second = {Direction.REPLIES: bytes_per_second}

    def limit_requests(self, bytes_per_second: int) -> None:
        """Replaces a limit on the replies."""
        self._bytes_per_second = {Direction.REQUESTS: bytes_per_second}

    def set_round_trip_time(self, round_trip_s: float) -> None:
        """Delays all data by half of `round_trip_s`. Call it before the first connection."""
        self._delay_s = round_trip_s / 2

    def heal(self) -> None:
        self.is_holding_request = False
        self._rejected_prefix = None
        self._refuses_new_connections = False
        self._blocked = Direction(0)

    def drop_connections(self) -> None:
        """Discards all further data of the open connections, like a NAT that lost its state. New connections work."""
        self._generation += 1

    def list_connections(self) -> set[asyncio.Task[None]]:
        return self._connections.copy()

    def close_connections(self, connections: set[asyncio.Task[None]]) -> None:
        """Closes both ends of some of list_connections(), like a firewall that rejects their packets."""
        for connection in connections:
            get_event_loop().call_soon_threadsafe(connection.cancel)

    def close(self) -> None:
        self._is_closed.set()
        self._result.result()

    async def _serve(self, listener: socket.socket) -> None:
        server = await asyncio.start_server(self._handle_connection, sock=listener, backlog=1024, ssl=self._tls_context)
        while not self._is_closed.is_set():
            await asyncio.sleep(0.02)
            if not self._blocked:
                self._healed.set()
        server.close()
        for connection in self._connections:
            connection.cancel()
        await asyncio.gather(*self._connections, return_exceptions=True)

    async def _handle_connection(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        task = asyncio.current_task()
        assert task is not None
        self.connection_count += 1
        self._connections.add(task)
        task.add_done_callback(self._connections.discard)
        with suppress(OSError, asyncio.CancelledError):
            try:
                if self._refuses_new_connections:
                    return
                await self._wait_until_open(Direction.BOTH)  # A handshake needs both directions.
                target_reader, target_writer = await asyncio.open_connection(LOOPBACK, self._target_port)
                await asyncio.gather(
                    self._forward_stream(reader, writer, target_writer, Direction.REQUESTS),
                    self._forward_stream(target_reader, target_writer, writer, Direction.REPLIES),
                )
            finally:
                writer.close()

    async def _forward_stream(
        self,
        reader: asyncio.StreamReader,
        reply_writer: asyncio.StreamWriter,
        writer: asyncio.StreamWriter,
        direction: Direction,
    ) -> None:
        generation = self._generation
        try:
            with suppress(OSError):
                while data := await reader.read(1 << 18):
                    await self._wait_until_open(direction)
                    if direction == Direction.REQUESTS and self._held_marker and self._held_marker in data:
                        self._held_marker, self.is_holding_request = None, True
                        while self.is_holding_request:
                            await asyncio.sleep(0.01)
                    if (prefix := self._rejected_prefix) and data.startswith(prefix):
                        if status := self._rejection_status:
                            reply_writer.write(b"HTTP/1.1 %d Rejected\r\nContent-Length: 0\r\n" % status)
                            reply_writer.write(b"Connection: close\r\n\r\n")
                        break
                    if rate := self._bytes_per_second.get(direction):
                        self._link_idle_time = max(self._link_idle_time, time.monotonic()) + len(data) / rate
                        await asyncio.sleep(self._link_idle_time - time.monotonic())
                    if self._delay_s:
                        asyncio.get_running_loop().call_later(self._delay_s, writer.write, data)
                    elif generation == self._generation:
                        writer.write(data)
                        await writer.drain()
            if self._delay_s:
                await asyncio.sleep(2 * self._delay_s)
            await self._wait_until_open(direction)
        finally:
            writer.close()

    async def _wait_until_open(self, directions: Direction) -> None:
        while self._blocked & directions:
            self._healed.clear()
            await self._healed.wait()
