"""The entry point: addresses, credentials and timeouts."""

import os
import ssl
from collections.abc import Iterable
from functools import partial
from typing import Any, Self

import redis

from fstore.commands import Command
from fstore.node import DatabaseIdentity, Node, make_reader_options, parse_address
from fstore.router import Router
from fstore.session import Session

MAX_POSITION = 2**53 - 1


class Client:
    """The connection pools of one cluster. Create one per process and share it; it is thread-safe and fork-safe.

    Args:
        addresses: HOST:PORT of each node that may get reads, as a list or comma-separated. The primary need not be one.
        user, password: The credentials, if the nodes have a --users-file.
        tls: Connect with TLS, and verify each node's certificate and host name.
        tls_ca: A PEM file of authorities to trust besides the system's. Implies `tls`.
        wait: Seconds for which one node may delay a read to catch up, before the next node is tried.
        read_timeout: Seconds, besides `wait`, after which a node that does not answer a read counts as failed.
        write_timeout: Seconds after which an unanswered write is indeterminate. Keep it above --write-timeout.
        retry_timeout: Seconds after which a refused request starts no new round over the nodes.
    """

    def __init__(
        self,
        addresses: str | Iterable[str],
        *,
        user: str | None = None,
        password: str | None = None,
        tls: bool = False,
        tls_ca: str | os.PathLike[str] | None = None,
        wait: float = 0.25,
        read_timeout: float = 2.0,
        write_timeout: float = 15.0,
        retry_timeout: float = 10.0,
    ) -> None:
        address_list = addresses.split(",") if isinstance(addresses, str) else list(addresses)
        if not address_list:
            raise ValueError("addresses is empty")
        if min(read_timeout, write_timeout) <= 0 or min(wait, retry_timeout) < 0:
            raise ValueError("read_timeout and write_timeout must be positive, and wait and retry_timeout not negative")
        connection_class = redis.Connection
        options: dict[str, Any] = {"username": user, "password": password, "socket_connect_timeout": read_timeout}
        if tls or tls_ca is not None:
            ssl.create_default_context(cafile=tls_ca)  # Reports an unusable file now instead of on each connection.
            connection_class = redis.SSLConnection
            options |= {"ssl_check_hostname": True, "ssl_ca_certs": tls_ca}

        database = DatabaseIdentity()

        def create_node(address: str) -> Node:
            host, port = parse_address(address)
            create_connection = partial(connection_class, host=host, port=port, **options)
            create_reader = partial(create_connection, **make_reader_options(wait + read_timeout))
            return Node(address, database, create_reader, partial(create_connection, socket_timeout=write_timeout))

        self._router = Router([address.strip() for address in address_list], create_node, retry_timeout)
        self._wait_ms = round(wait * 1000)
        self._max_proof_wait_ms = round((wait + read_timeout / 2) * 1000)

    def create_session(self, token: str | None = None, *, max_staleness: float | None = None) -> Session:
        """Sends nothing, so a session per web request is cheap.

        Args:
            token: The `token` of the session to continue.
            max_staleness: Each read contains the writes of all clients that are older than this many seconds.
        """
        if token and not (token.isascii() and token.isdecimal() and len(token) <= 16 and int(token) <= MAX_POSITION):
            raise ValueError(f"token {token[:40]!r} is not a session token")
        read_options: Command = ()
        if max_staleness is not None:
            read_options = ("MAXSTALE", int(max_staleness * 1000))
        return Session(self._router, int(token or 0), self._wait_ms, self._max_proof_wait_ms, read_options)

    def close(self) -> None:
        """Closes the idle connections. A later request opens new ones."""
        self._router.close_idle_connections()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()
