"""Sessions, and their snapshots and transactions."""

import os
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from typing import Any

from fstore.commands import Command, Data, Reader, Writer
from fstore.errors import (
    CursorExpiredError,
    DisconnectedError,
    Error,
    PositionError,
    RefusalError,
    RequestError,
    SnapshotLostError,
    UnavailableError,
)
from fstore.feed import ChangeBatch, parse_change_batch
from fstore.node import MAX_LONG_READ_S, Connection, Node
from fstore.router import Retry, Router

# A proof of freshness takes a request to the store, even on a node that has nothing to catch up on.
MIN_PROOF_WAIT_MS = 250
MAX_FEED_WAIT_S = 300.0
# One node's search of the history may be stalled. With more, each would drop its search before its next turn.
MAX_SEARCHING_NODE_COUNT = 2


class _SearchInProgressError(Exception):
    """Ends a round over the nodes early."""


class Transaction(Writer[None]):
    """Collects writes in memory. Not thread-safe."""

    def __init__(self) -> None:
        self._commands: list[Command] | None = []
        self.incremented_values: list[int] = []
        """After the commit, the new value of each increment()."""

    def _write(self, command: Command) -> None:
        if self._commands is None:
            raise RuntimeError("the transaction's `with` block has ended")
        self._commands.append(command)

    def _write_increment(self, command: Command) -> None:
        self._write(command)

    def _take_commands(self) -> list[Command]:
        commands, self._commands = self._commands, None
        return commands or []


class Snapshot(Reader):
    """Reads at `position`, on one connection. Not thread-safe."""

    def __init__(self, node: Node, begin_options: Command, read_options: Command, retry_timeout_s: float) -> None:
        self._node = node
        self._read_options = read_options
        self._retry_timeout_s = retry_timeout_s
        connection, reply = node.read_pool.acquire_and_execute([("SNAPSHOT.BEGIN", *begin_options)])
        self.position: int = reply[0]
        self._connection: Connection | None = connection
        self._name_option: Command = ("SNAPSHOT", self.position)

    def _read(self, command: Command, latest: bool) -> Any:
        if latest:
            raise ValueError("a snapshot's position is fixed; pass `latest` to open_snapshot() instead")
        retry = Retry(self._retry_timeout_s)
        while self._connection and self._connection.is_open:
            if self._connection.process_id != os.getpid():
                raise SnapshotLostError("the snapshot belongs to the parent process")
            try:
                position, _, result = self._connection.execute([command + self._read_options + self._name_option])
                self._verify_position(position)
                return result
            except PositionError as error:
                self._verify_position(error.position)
                raise
            except RequestError as error:
                if not self._name_option or "unknown option 'SNAPSHOT'" not in str(error):
                    raise
                self._name_option = ()  # The server runs 0.4.0.
                continue
            except DisconnectedError as error:
                raise SnapshotLostError(f"{self._node.address}: {error}") from error
            except RefusalError as error:
                if str(error).startswith("STALE "):
                    raise SnapshotLostError(f"{self._node.address}: {error}") from error
                retry.record_error(self._node.address, error)
            retry.wait()
        raise SnapshotLostError("the snapshot has ended")

    def _verify_position(self, position: int) -> None:
        if position != self.position:
            raise SnapshotLostError(f"the reply has position {position}, expected {self.position}")

    def _close(self) -> None:
        connection, self._connection = self._connection, None
        if connection is None:
            return
        if connection.process_id == os.getpid():  # After a fork, the parent still uses the socket.
            with suppress(Error):
                connection.execute([("SNAPSHOT.END",)])
                self._node.read_pool.release(connection)
                return
        connection.close()


class Session(Reader, Writer[int]):
    """Each read contains the session's earlier writes, and all that its earlier reads contained. Thread-safe."""

    def __init__(
        self, router: Router, position: int, wait_ms: int, max_proof_wait_ms: int, read_options: Command
    ) -> None:
        self._router = router
        self._positions = {position}
        self._wait_ms = wait_ms
        self._max_proof_wait_ms = max_proof_wait_ms
        self._read_options = read_options

    @property
    def position(self) -> int:
        """The highest position that the session has seen."""
        return max(self._positions.copy())

    @property
    def token(self) -> str:
        """Continues the session in another process, through Client.create_session(). Safe in a cookie or header."""
        return str(self.position)

    @contextmanager
    def open_transaction(self) -> Iterator[Transaction]:
        """Commits all the block's writes or none when it ends. If the block raises an exception, sends nothing."""
        transaction = Transaction()
        try:
            yield transaction
        finally:
            commands = transaction._take_commands()
        if commands:
            replies = self._commit(commands)
            transaction.incremented_values = [reply[1] for reply in replies if isinstance(reply, list)]

    @contextmanager
    def open_snapshot(self, *, latest: bool = False) -> Iterator[Snapshot]:
        """Pins one position, at or after the session's, for the block or until the node's --snapshot-timeout."""
        start_time, timeout_s = time.monotonic(), self._router.retry_timeout_s
        read_options = (*self._read_options, "WAIT", max(self._wait_ms, MIN_PROOF_WAIT_MS))
        snapshot = self._router.route_read(
            lambda node: Snapshot(node, self._get_read_options(latest, start_time), read_options, timeout_s)
        )
        try:
            self._advance_position(snapshot.position)
            yield snapshot
        finally:
            snapshot._close()

    def read_changes(self, cursor: int, *, prefix: Data = b"", limit: int = 1000, wait: float = 1.0) -> ChangeBatch:
        """Returns up to `limit` records after the position `cursor`, of the tables whose names start with `prefix`.

        It waits up to `wait` seconds for one. The session's later reads contain the returned changes. A batch that ends
        at `cursor` means that there is none up to the session's position, nor any that is older than `max_staleness`.
        """
        if not 0 <= wait <= MAX_FEED_WAIT_S:
            raise ValueError(f"wait is {wait}, expected 0 to {MAX_FEED_WAIT_S:g} seconds")
        command = ("LOG.READ", cursor, "PREFIX", prefix, "LIMIT", limit, "WAIT", round(wait * 1000))
        start_time = time.monotonic()
        search_count = 0

        def read_from_node(node: Node) -> Any:
            nonlocal search_count
            # LOG.READ checks only its cursor. It continues from the state of an earlier read on its connection.
            check: Command | None = None
            if self._read_options or self.position not in (0, cursor):
                check = ("TABLE.LIST", "LIMIT", 0, *self._get_read_options(False, start_time))
            try:
                return node.read_pool.execute_wait(command, check)
            except SnapshotLostError as error:  # Both have the code EXPIRED.
                raise CursorExpiredError(str(error)) from None
            except RefusalError as error:
                search_count += "still reading the history" in str(error)
                if search_count == MAX_SEARCHING_NODE_COUNT:
                    node.record_failure(0)  # The next round tries another one beside the first.
                    raise _SearchInProgressError(f"{node.address}: {error}") from error
                raise

        while True:
            try:
                batch = parse_change_batch(self._router.route_read(read_from_node, prefix))
                break
            except (UnavailableError, _SearchInProgressError) as error:
                # A node's search continues between requests, and can take longer than retry_timeout.
                if search_count == 0:
                    raise
                if time.monotonic() >= start_time + MAX_LONG_READ_S:
                    raise UnavailableError(str(error)) from error
                search_count = 0
        if batch.cursor > self.position:
            self._advance_position(batch.cursor)
        if batch.cursor == cursor and wait > 0 and self._read_options:
            # The node may have been cut off during the wait, after the check of max_staleness.
            return self.read_changes(cursor, prefix=prefix, limit=limit, wait=0)
        return batch

    def iterate_changes(self, cursor: int, *, prefix: Data = b"", limit: int = 1000) -> Iterator[ChangeBatch]:
        """Yields each batch that advances the cursor, and never ends. Store `batch.cursor` even without records."""
        while True:
            batch = self.read_changes(cursor, prefix=prefix, limit=limit)
            if batch.cursor != cursor:
                cursor = batch.cursor
                yield batch

    def _get_read_options(self, latest: bool, start_time: float) -> Command:
        # Without AFTER, a new connection waits at the first-read barrier, as that of a stock client does.
        position = self.position
        wait_ms = self._wait_ms
        if latest or not position:
            # Each attempt needs a proof of its own, so later attempts wait longer for a slow store.
            elapsed_ms = round(1000 * (time.monotonic() - start_time))
            wait_ms = max(wait_ms, MIN_PROOF_WAIT_MS, min(elapsed_ms // 2, self._max_proof_wait_ms))
        options = (*self._read_options, "WAIT", wait_ms)
        if position:
            options += ("AFTER", position)
        if latest:
            options += ("LATEST",)
        return options

    def _read(self, command: Command, latest: bool) -> Any:
        start_time = time.monotonic()

        def read_from_node(node: Node) -> Any:
            return node.read_pool.execute([command + self._get_read_options(latest, start_time)])

        try:
            position, _, result = self._router.route_read(read_from_node)
        except PositionError as error:
            self._advance_position(error.position)
            raise
        self._advance_position(position)
        return result

    def _write(self, command: Command) -> int:
        position: int = self._commit([command])[0]
        return position

    def _write_increment(self, command: Command) -> int:
        value: int = self._commit([command])[0][1]
        return value

    def _commit(self, commands: Sequence[Command]) -> list[Any]:
        """Returns the reply of each command."""
        # Without AFTER, the write's position would replace one that the database has lost.
        try:
            replies: list[Any] = self._router.route_write([("MULTI",), *commands, ("EXEC", "AFTER", self.position)])
        except PositionError as error:
            self._advance_position(error.position)
            raise
        self._advance_position(replies[0][0] if isinstance(replies[0], list) else replies[0])
        return replies

    def _advance_position(self, position: int) -> None:
        """Takes no lock, which a signal handler or a forked child could find held. Each set operation is atomic."""
        self._positions.add(position)
        for lower_position in sorted(self._positions.copy())[:-1]:
            self._positions.discard(lower_position)
