"""Chooses the node for each request, and retries the requests that are known to have changed nothing."""

import itertools
import random
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from functools import partial
from typing import Any, TypeVar

from fstore.commands import Command, Data
from fstore.errors import (
    AuthenticationError,
    DisconnectedError,
    Error,
    IndeterminateError,
    RefusalError,
    TenantLimitError,
    UnavailableError,
)
from fstore.node import NODE_ERRORS, OVERDUE_WRITE_S, Node

T = TypeVar("T")

MIN_RETRY_DELAY_S = 0.01
MAX_RETRY_DELAY_S = 0.25


class Retry:
    """The deadline of one request, and its last error from each node."""

    def __init__(self, timeout_s: float) -> None:
        self._deadline = time.monotonic() + timeout_s
        self._delay_s = MIN_RETRY_DELAY_S
        self._errors: dict[str, Error] = {}

    def record_error(self, address: str, error: Error) -> None:
        self._errors[address] = error

    def wait(self) -> None:
        """Sleeps between two rounds over the nodes. Raises an error if there should be no further round."""
        causes = "; ".join(f"{address}: {error}" for address, error in self._errors.items())
        if self._errors and all(isinstance(error, AuthenticationError) for error in self._errors.values()):
            raise AuthenticationError(causes)
        remaining_s = self._deadline - time.monotonic()
        if remaining_s <= 0:
            raise UnavailableError(f"no node served the request within retry_timeout: {causes}")
        time.sleep(min(random.uniform(0.5, 1) * self._delay_s, remaining_s))
        self._delay_s = min(2 * self._delay_s, MAX_RETRY_DELAY_S)


class Router:
    """Thread-safe."""

    def __init__(self, addresses: Sequence[str], create_node: Callable[[str], Node], retry_timeout_s: float) -> None:
        self.retry_timeout_s = retry_timeout_s
        self._create_node = create_node
        self._read_nodes = [create_node(address) for address in dict.fromkeys(addresses)]
        self._nodes = {node.address: node for node in self._read_nodes}  # Also has the primaries that nodes named.
        self._primary: Node | None = None
        self._read_counter = itertools.count(random.randrange(1 << 16))

    def route_read(self, read: Callable[[Node], T], feed_prefix: Data | None = None) -> T:
        """Calls `read` with one node after another until it is not refused. `feed_prefix` is that of a LOG.READ."""
        retry = Retry(self.retry_timeout_s)
        while True:
            refusals: list[tuple[Node, float]] = []
            for node in self._iterate_read_nodes(retry, feed_prefix):
                start_time = time.monotonic()
                try:
                    result = read(node)
                except TenantLimitError as error:
                    retry.record_error(node.address, error)
                    break
                except NODE_ERRORS as error:
                    retry.record_error(node.address, error)
                    if isinstance(error, DisconnectedError):
                        node.close_idle_connections()
                        node.record_failure(time.monotonic() - start_time)
                    else:
                        refusals.append((node, time.monotonic() - start_time))
                    continue
                # Only now are these nodes known to be at fault. Every node refuses an invalid token.
                for refusing_node, duration_s in refusals:
                    refusing_node.record_failure(duration_s)
                return result
            retry.wait()

    def _iterate_read_nodes(self, retry: Retry, feed_prefix: Data | None) -> Iterator[Node]:
        """Yields the nodes by rank, starting round-robin within the lowest. Checks at most one node's state."""
        nodes = self._read_nodes
        turn = next(self._read_counter)
        node = nodes[turn % len(nodes)]
        if time.monotonic() >= node.next_check_time and not self._check_node(node, retry):
            nodes = [other for other in nodes if other is not node]
        elif feed_prefix is None and node.get_read_rank() == 0:
            yield node
            nodes = [other for other in nodes if other is not node]
        if feed_prefix is not None:
            yield from sorted(nodes, key=partial(Node.get_feed_rank, prefix=feed_prefix))
            return
        # A random order spreads the share of a node that gets no reads over all the others.
        yield from sorted(nodes, key=lambda other: other.get_read_rank() + random.random())

    def route_write(self, commands: Sequence[Command]) -> Any:
        retry = Retry(self.retry_timeout_s)
        while True:
            if node := self._find_primary(retry):
                start_time = time.monotonic()
                try:
                    return node.write_pool.execute(commands, detects_closure=True)
                except TenantLimitError as error:
                    retry.record_error(node.address, error)
                except (*NODE_ERRORS, IndeterminateError) as error:
                    self._primary = None
                    node.record_failure(time.monotonic() - start_time)
                    if isinstance(error, DisconnectedError | IndeterminateError):
                        node.write_pool.close_idle_connections()  # They probably share the cause.
                        raise IndeterminateError(f"the write may have committed; {node.address}: {error}") from error
                    retry.record_error(node.address, error)
            retry.wait()

    def _find_primary(self, retry: Retry) -> Node | None:
        """Asks with INFO instead of with the write, which a node that does not answer would make indeterminate."""
        primary = self._primary
        if (
            primary
            and primary.is_healthy
            and primary.accepts_writes
            and time.monotonic() < primary.next_check_time
            and not primary.write_pool.count_overdue_replies(OVERDUE_WRITE_S)
        ):
            return primary

        def get_priority(node: Node) -> tuple[float, ...]:
            return (1, node is primary, node.accepts_writes) if node.is_healthy else (0, -node.next_check_time)

        candidates = sorted(self._nodes.copy().values(), key=get_priority)
        checked_nodes = set()
        fallback_node = None
        while candidates:
            node = candidates.pop()
            if node in checked_nodes:
                continue
            checked_nodes.add(node)
            if not self._check_node(node, retry):
                continue
            if node.accepts_writes and (node.is_stale or node.is_unready_router):
                fallback_node = fallback_node or node  # It gets the write unless another node is a better choice.
                continue
            if node.accepts_writes:
                self._primary = node
                return node
            retry.record_error(node.address, RefusalError(f"the primary is {node.primary_address or 'unknown'}"))
            with suppress(ValueError):  # The address is empty unless the node has verified the primary.
                named_node = self._nodes.setdefault(node.primary_address, self._create_node(node.primary_address))
                if named_node not in self._read_nodes:
                    named_node.expected_primary_id = node.primary_id
                candidates.append(named_node)
        self._primary = fallback_node
        return fallback_node

    @staticmethod
    def _check_node(node: Node, retry: Retry) -> bool:
        try:
            node.check_state()
        except Error as error:
            retry.record_error(node.address, error)
            return False
        return True

    def close_idle_connections(self) -> None:
        for node in self._nodes.copy().values():
            node.close_idle_connections()
