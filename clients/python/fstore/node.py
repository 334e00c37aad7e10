"""The connections to one node, and its last observed state."""

import math
import os
import socket
import threading
import time
from collections import deque
from collections.abc import Callable, Sequence
from typing import Any

import redis

from fstore.commands import Command, Data
from fstore.errors import (
    AuthenticationError,
    DisconnectedError,
    DivergedError,
    Error,
    RefusalError,
    UnavailableError,
    convert_error,
)

CHECK_INTERVAL_S = 1.0
MAX_CHECK_INTERVAL_S = 30.0
OVERDUE_READ_S = 0.01
OVERDUE_WRITE_S = 0.25
# A primary whose last proof of its term is older than this may have been replaced.
STALE_PRIMARY_MS = 1500
FAILED_NODE_RANK = 1 << 20
# A failure that took time t defers the next check by this multiple of t.
FAILURE_BACKOFF_FACTOR = 10

# The errors that are specific to one node and independent of the request.
NODE_ERRORS = (UnavailableError, AuthenticationError)

INFO_COMMAND: Command = ("INFO", "server", "snapshot")

# A stopping server sends it after its last reply, and executes no later request.
CLOSING_NOTICE = "UNAVAILABLE the server has closed the connection"

# These can wait for many store requests, or for a change.
# Their timeout is MAX_LONG_READ_S while the node answers other requests.
LONG_READS = ("LOG.READ", "ROW.COUNT", "ROW.SCAN")
MAX_LONG_READ_S = 600.0
KEEPALIVE_PROBE_COUNT = 3

# Commands sent before their replies are read. A server stops receiving from a client that leaves too many unread.
MAX_BATCH_COMMAND_COUNT = 4096


def parse_address(address: str) -> tuple[str, int]:
    host, _, port = address.strip().rpartition(":")
    if not host or "/" in host or not port.isdecimal() or not 0 < int(port) < 65536:
        raise ValueError(f"address {address!r} is not HOST:PORT")
    return host.strip("[]"), int(port)


def make_reader_options(timeout_s: float) -> dict[str, Any]:
    """For redis-py. Only TCP keepalive can tell a long range read from a connection that the network has dropped."""
    interval_s = math.ceil(min(timeout_s, MAX_LONG_READ_S) / KEEPALIVE_PROBE_COUNT)
    values = {"TCP_KEEPIDLE": interval_s, "TCP_KEEPINTVL": interval_s, "TCP_KEEPCNT": KEEPALIVE_PROBE_COUNT}
    options = {getattr(socket, name): value for name, value in values.items() if hasattr(socket, name)}
    return {"socket_timeout": timeout_s, "socket_keepalive": True, "socket_keepalive_options": options}


def parse_info(reply: bytes) -> dict[str, str]:
    return dict(line.partition(":")[::2] for line in reply.decode().splitlines())


class DatabaseIdentity:
    """The id of the first database that a client has reached. Thread-safe."""

    def __init__(self) -> None:
        self._fields: dict[str, str] = {}

    def verify_node(self, fields: dict[str, str]) -> None:
        """A starting node reports the id 0, and a router reports none."""
        actual = fields.get("database_id")
        if actual is None:
            return
        if not actual.strip("0"):
            raise RefusalError("the node is recovering, and has not found its database yet")
        if actual != (expected := self._fields.setdefault("database_id", actual)):
            raise RefusalError(f"the node serves database {actual}, not {expected}")


class Connection:
    """A connection of redis-py that never reconnects, which would silently end a snapshot."""

    def __init__(self, connection: Any, probe_node: Callable[[], None]) -> None:
        self._connection = connection
        self._probe_node = probe_node
        self.process_id = os.getpid()
        self.is_open = True
        self.is_reused = False
        self.is_logged_out = False
        self.was_closed_early = False  # By the server, before it executed the last command.
        try:
            connection.connect()
        except redis.RedisError as error:
            raise convert_error(error, is_sent=False) from error

    def execute(self, commands: Sequence[Command]) -> Any:
        """Pipelines `commands`. Returns the last reply, or raises the first error."""
        connection = self._connection
        if commands[0][0] in LONG_READS:
            commands = [("PING",), *commands]  # Its reply shows that the connection has carried the request.
        batches = [
            commands[index : index + MAX_BATCH_COMMAND_COUNT]
            for index in range(0, len(commands), MAX_BATCH_COMMAND_COUNT)
        ]
        try:
            requests = [
                connection.pack_command(*batch[0]) if len(batch) == 1 else connection.pack_commands(batch)
                for batch in batches
            ]
        except redis.DataError as error:
            raise TypeError("table names, keys and values must be bytes or str") from error
        if not self.is_open:
            raise RefusalError("the connection is closed")
        errors = []
        try:
            for batch, request in zip(batches, requests, strict=True):
                try:
                    connection.send_packed_command(request)
                except redis.ConnectionError:
                    self.was_closed_early = True
                    raise
                for command in batch:
                    if command[0] in LONG_READS:
                        self._wait_for_reply()
                    try:
                        reply = connection.read_response()
                    except redis.ResponseError as error:
                        if str(error) == CLOSING_NOTICE:
                            self.was_closed_early = True
                            raise
                        errors.append(convert_error(error, is_sent=True))
        except BaseException as error:
            self.close()  # The next request would otherwise get this one's reply, as after KeyboardInterrupt.
            if isinstance(error, redis.AuthenticationError) and self.is_reused:
                self.is_logged_out = True  # Only a new connection shows whether the password is still valid.
                raise RefusalError(f"the connection's login has ended: {error}") from error
            if isinstance(error, redis.RedisError):
                raise convert_error(error, is_sent=not self.was_closed_early) from error
            if isinstance(error, Error):  # A probe or a signal handler's request has failed, not this one.
                raise DisconnectedError(f"interrupted by {error!r}") from error
            raise
        if errors:
            raise errors[0]
        return reply

    def _wait_for_reply(self) -> None:
        deadline = time.monotonic() + MAX_LONG_READ_S
        while not self._connection.can_read(self._connection.socket_timeout / 4) and time.monotonic() < deadline:
            self._probe_node()

    def is_closed_by_node(self) -> bool:
        try:
            return bool(self._connection.can_read())
        except redis.RedisError:
            return True

    def close(self) -> None:
        self.is_open = False
        self._connection.disconnect()


class Pool:
    """Thread-safe. Opens a connection whenever none is idle.

    If the pool's timeout is long, the node must first answer through `probe_pool`.
    """

    def __init__(
        self,
        create_connection: Callable[[], Any],
        verify_node: Callable[[dict[str, str]], None],
        probe_pool: "Pool | None" = None,
    ) -> None:
        self._probe_pool = probe_pool
        self._create_connection = create_connection
        self._verify_node = verify_node
        self._idle: deque[Connection] = deque()
        self._start_times: dict[int, float] = {}  # Of the requests in progress, by thread.
        self._process_id = os.getpid()

    def count_overdue_replies(self, timeout_s: float) -> int:
        if not self._start_times:
            return 0
        if self._process_id != os.getpid():  # The threads of the parent do not exist after a fork.
            self._start_times, self._process_id = {}, os.getpid()
        latest_start_time = time.monotonic() - timeout_s
        return sum(start_time < latest_start_time for start_time in self._start_times.copy().values())

    def acquire(self, detects_closure: bool = False) -> Connection:
        """With `detects_closure`, spends a system call to skip connections that the node has closed."""
        while True:
            try:
                connection = self._idle.pop()
            except IndexError:
                return self._open_connection()
            if connection.process_id == os.getpid() and not (detects_closure and connection.is_closed_by_node()):
                return connection
            connection.close()  # After a fork, this leaves the parent's socket open.

    def acquire_and_execute(
        self, commands: Sequence[Command], precondition: Command | None = None, detects_closure: bool = False
    ) -> tuple[Connection, Any]:
        """Returns a connection, which the caller releases, and its reply. `precondition` must first succeed on it."""
        connection = self.acquire(detects_closure)
        while True:
            try:
                if precondition:
                    connection.execute([precondition])
                return connection, connection.execute(commands)
            except BaseException as error:
                if not (isinstance(error, DivergedError) and connection.is_reused):
                    self.release(connection)
                    raise
            # The lost write may be one that another session has seen on this connection.
            connection.close()
            connection = self._open_connection()

    def execute_wait(self, command: Command, precondition: Command | None) -> Any:
        """As execute(), but a late reply is not overdue."""
        connection, reply = self.acquire_and_execute([command], precondition)
        self.release(connection)
        return reply

    def _open_connection(self) -> Connection:
        """Another database may have got the address since the last connection."""
        connection = None
        try:
            if self._probe_pool:
                self._probe_pool._open_connection().close()  # The network may have dropped an idle one.
            connection = Connection(self._create_connection(), self._probe_node)
            self._verify_node(parse_info(connection.execute([INFO_COMMAND])))
        except Error as error:
            if connection:
                connection.close()
            if isinstance(error, DisconnectedError):
                raise RefusalError(str(error)) from error  # The request itself has not been sent.
            raise
        return connection

    def _probe_node(self) -> None:
        """Raises an error unless the node answers on another connection."""
        connection = self.acquire(detects_closure=True)
        try:
            connection.execute([("PING",)])
        finally:
            self.release(connection)

    def release(self, connection: Connection) -> None:
        if connection.is_open:
            connection.is_reused = True
            self._idle.append(connection)
        elif connection.is_logged_out or connection.was_closed_early:
            self.close_idle_connections()

    def execute(self, commands: Sequence[Command], detects_closure: bool = False) -> Any:
        thread_id = threading.get_ident()
        self._start_times[thread_id] = time.monotonic()
        try:
            connection, reply = self.acquire_and_execute(commands, None, detects_closure)
        finally:
            self._start_times.pop(thread_id, None)
        self.release(connection)
        return reply

    def close_idle_connections(self) -> None:
        try:
            while True:
                self._idle.pop().close()
        except IndexError:
            pass


class Node:
    """The state is a hint that only affects the choice of a node, so threads update it without a lock."""

    def __init__(
        self,
        address: str,
        database: DatabaseIdentity,
        create_reader: Callable[[], Any],
        create_writer: Callable[[], Any],
    ) -> None:
        self.address = address
        self._database = database
        self.read_pool = Pool(create_reader, self._verify_identity)
        self.write_pool = Pool(create_writer, self._verify_identity, self.read_pool)
        # Of a node that the client knows only because another one has named it as the primary.
        self.expected_primary_id = ""
        self.primary_id = ""
        self.is_healthy = True
        self.is_ready = True
        self.is_primary = False
        self.accepts_writes = False
        self.is_stale = False
        self.is_unready_router = False
        self.primary_address = ""
        self.next_check_time = 0.0

    def _verify_identity(self, fields: dict[str, str]) -> None:
        """A copy of the database has the same database_id, but its primary has another primary_id."""
        if self.expected_primary_id and fields.get("primary_id") != self.expected_primary_id:
            raise RefusalError("the node is not the primary that the other nodes have named")
        self._database.verify_node(fields)

    def check_state(self) -> None:
        """Updates the state from INFO. Raises an error unless the node serves."""
        self.next_check_time = time.monotonic() + MAX_CHECK_INTERVAL_S  # Other threads do not check meanwhile.
        start_time = time.monotonic()
        try:
            fields = parse_info(self.read_pool.execute([INFO_COMMAND], detects_closure=True))
            self._verify_identity(fields)
            if fields.get("state") != "serving":
                raise RefusalError(f"INFO reports state {fields.get('state')!r}")
        except Error:
            self.record_failure(time.monotonic() - start_time)
            raise
        self.is_healthy = True
        self.is_ready = fields.get("ready") == "1"
        self.is_primary = fields.get("role") == "primary"
        self.accepts_writes = fields.get("role") in ("primary", "router")
        self.is_stale = int(fields.get("staleness_ms", 0)) > STALE_PRIMARY_MS
        self.is_unready_router = fields.get("role") == "router" and fields.get("ready") == "0"
        self.primary_address = fields.get("primary_address", "")
        self.primary_id = fields.get("primary_id", "")
        self.next_check_time = time.monotonic() + CHECK_INTERVAL_S

    def record_failure(self, duration_s: float) -> None:
        self.is_healthy = False
        interval_s = min(max(FAILURE_BACKOFF_FACTOR * duration_s, CHECK_INTERVAL_S), MAX_CHECK_INTERVAL_S)
        self.next_check_time = time.monotonic() + interval_s

    def get_read_rank(self) -> int:
        """Reads go to the nodes of the lowest rank: ready followers, other followers, the primary, failed nodes.

        Each overdue reply adds one, so that a paused or slow node blocks only a few threads.
        """
        return self._get_state_rank() + self.read_pool.count_overdue_replies(OVERDUE_READ_S)

    def get_feed_rank(self, prefix: Data) -> tuple[int, ...]:
        """The reads of one `prefix` stay on one node, which reads the log ahead, unless that may be cut off."""
        return (not self.is_healthy, self.is_stale, self._get_state_rank(), hash((self.address, prefix)))

    def _get_state_rank(self) -> int:
        return FAILED_NODE_RANK * (not self.is_healthy) + 2 * self.is_primary + (not self.is_ready)

    def close_idle_connections(self) -> None:
        self.read_pool.close_idle_connections()
        self.write_pool.close_idle_connections()
