"""The read and write commands. Sessions, snapshots and transactions differ only in how they execute them."""

import math
from abc import ABC, abstractmethod
from collections.abc import Iterable, Iterator, Mapping
from itertools import chain
from typing import Any, Generic, NamedTuple, TypeVar

from fstore.errors import RequestError

Data = bytes | str
"""A table name, key or value. A `str` is encoded as UTF-8."""

Command = tuple[Data | int, ...]
WriteResult = TypeVar("WriteResult")

TABLE_LIST_PAGE_SIZE = 1000


class Row(NamedTuple):
    key: bytes
    value: bytes


def format_range(start: Data, end: Data | None, prefix: Data) -> Command:
    clauses: Command = ("FROM", start) if start else ()
    clauses += ("TO", end) if end is not None else ()
    return clauses + (("PREFIX", prefix) if prefix else ())


def format_scan(table: Data, limit: int, reverse: bool) -> Command:
    return ("ROW.SCAN", table, "LIMIT", limit, *(("REV",) if reverse else ()))


def convert_ttl(ttl: float) -> int:
    """Returns whole milliseconds, rounded up so that no row expires early."""
    if not 0 < ttl < math.inf:
        raise ValueError(f"ttl is {ttl}, expected a positive number of seconds or None")
    return max(1, math.ceil(round(ttl * 1000, 3)))


def format_put(table: Data, ttl: float | None) -> Command:
    return ("ROW.PUT", table) if ttl is None else ("ROW.PUTEX", table, convert_ttl(ttl))


class Reader(ABC):
    """With `latest`, a read contains every write that any client had acknowledged before the call."""

    @abstractmethod
    def _read(self, command: Command, latest: bool) -> Any:
        """Returns the result, without its position and checkpoint."""

    def get(self, table: Data, key: Data, *, latest: bool = False) -> bytes | None:
        value: bytes | None = self._read(("ROW.GET", table, key), latest)
        return value

    def get_ttl(self, table: Data, key: Data, *, latest: bool = False) -> float | None:
        """Returns the seconds from the log time until the row expires: math.inf if never, and None without a row."""
        ttl_ms: int = self._read(("ROW.TTL", table, key), latest)
        return {-2: None, -1: math.inf}.get(ttl_ms, ttl_ms / 1000)

    def get_many(self, rows: Iterable[tuple[Data, Data]], *, latest: bool = False) -> list[bytes | None]:
        """Returns the value of each (table, key), all at one position."""
        arguments = [argument for table, key in rows for argument in (table, key)]
        if not arguments:
            return []
        values: list[bytes | None] = self._read(("ROW.MGET", len(arguments) // 2, *arguments), latest)
        return values

    def scan(
        self,
        table: Data,
        *,
        limit: int,
        start: Data = b"",
        end: Data | None = None,
        prefix: Data = b"",
        reverse: bool = False,
        latest: bool = False,
    ) -> list[Row]:
        """Returns up to `limit` rows with `start` <= key < `end`, all at one position."""
        items = self._read(format_scan(table, limit, reverse) + format_range(start, end, prefix), latest)
        return list(map(Row, items[::2], items[1::2]))

    def scan_keys(
        self,
        table: Data,
        *,
        limit: int,
        start: Data = b"",
        end: Data | None = None,
        prefix: Data = b"",
        reverse: bool = False,
        latest: bool = False,
    ) -> list[bytes]:
        """As scan(), but returns only the keys."""
        command = (*format_scan(table, limit, reverse), *format_range(start, end, prefix), "KEYSONLY")
        keys: list[bytes] = self._read(command, latest)
        return keys

    def count_rows(
        self, table: Data, *, start: Data = b"", end: Data | None = None, prefix: Data = b"", latest: bool = False
    ) -> int:
        """Returns the exact number of rows with `start` <= key < `end`. The node visits each of them."""
        row_count: int = self._read(("ROW.COUNT", table, *format_range(start, end, prefix)), latest)
        return row_count

    def iterate_rows(
        self,
        table: Data,
        *,
        start: Data = b"",
        end: Data | None = None,
        prefix: Data = b"",
        reverse: bool = False,
        latest: bool = False,
        page_size: int = 1000,
    ) -> Iterator[Row]:
        """Yields every row of the range. Outside a snapshot, a later page can be at a later position."""
        if page_size < 1:
            raise ValueError(f"page_size is {page_size}, expected at least 1")
        while True:
            try:
                rows = self.scan(
                    table, limit=page_size, start=start, end=end, prefix=prefix, reverse=reverse, latest=latest
                )
            except RequestError as error:
                if page_size == 1 or not str(error).startswith("reply exceeds the limit"):
                    raise
                page_size //= 2
                continue
            yield from rows
            if len(rows) < page_size:
                return
            start, end = (start, rows[-1].key) if reverse else (rows[-1].key + b"\0", end)
            latest = False  # The position of the first page already has those writes.

    def iterate_tables(self, prefix: Data = b"", *, latest: bool = False) -> Iterator[bytes]:
        """Yields the table names in byte order. Outside a snapshot, a later page can be at a later position."""
        start = b""
        while True:
            names = self._read(("TABLE.LIST", "FROM", start, "PREFIX", prefix, "LIMIT", TABLE_LIST_PAGE_SIZE), latest)
            yield from names
            if len(names) < TABLE_LIST_PAGE_SIZE:
                return
            start, latest = names[-1] + b"\0", False


class Writer(ABC, Generic[WriteResult]):
    """Each method is atomic. On a session it returns the write's position, and on a transaction None."""

    @abstractmethod
    def _write(self, command: Command) -> WriteResult: ...

    @abstractmethod
    def _write_increment(self, command: Command) -> WriteResult: ...

    def create_tables(self, *names: Data) -> WriteResult:
        return self._write(("TABLE.CREATE", *names))

    def drop_tables(self, *names: Data) -> WriteResult:
        return self._write(("TABLE.DROP", *names))

    def rename_table(self, name: Data, new_name: Data) -> WriteResult:
        return self._write(("TABLE.RENAME", name, new_name))

    def truncate_table(self, name: Data) -> WriteResult:
        return self._write(("TABLE.TRUNCATE", name))

    def put(self, table: Data, key: Data, value: Data, *, ttl: float | None = None) -> WriteResult:
        """With `ttl`, the row expires after that many seconds. Without, it loses any earlier deadline."""
        return self._write((*format_put(table, ttl), key, value))

    def put_many(
        self,
        table: Data,
        rows: Mapping[str, Data] | Mapping[bytes, Data] | Iterable[tuple[Data, Data]],
        *,
        ttl: float | None = None,
    ) -> WriteResult:
        pairs = rows.items() if isinstance(rows, Mapping) else rows
        return self._write((*format_put(table, ttl), *chain.from_iterable((key, value) for key, value in pairs)))

    def set_ttl(self, table: Data, key: Data, ttl: float | None) -> WriteResult:
        """Makes the row expire after `ttl` seconds, or never for None. A missing row is not an error."""
        return self._write(("ROW.EXPIRE", table, key, "NEVER" if ttl is None else convert_ttl(ttl)))

    def delete(self, table: Data, *keys: Data) -> WriteResult:
        return self._write(("ROW.DEL", table, *keys))

    def compare_and_set(
        self, table: Data, key: Data, *, expected: Data | None, value: Data | None, ttl: float | None = None
    ) -> WriteResult:
        """Raises ConflictError unless the row holds `expected`. For both values, None means no row."""
        condition = ("ABSENT",) if expected is None else ("EXPECT", expected)
        action: Command = ("DEL",) if value is None else ("PUT", value)
        if ttl is not None:
            if value is None:
                raise ValueError("ttl requires a value")
            action += ("PX", convert_ttl(ttl))
        return self._write(("ROW.CAS", table, key, *condition, *action))

    def increment(
        self, table: Data, key: Data, delta: int = 1, *, minimum: int | None = None, maximum: int | None = None
    ) -> WriteResult:
        """Adds to a decimal row, or to 0. A session returns the new value. Raises ConflictError if out of bounds."""
        command: Command = ("ROW.INCRBY", table, key, delta)
        for keyword, bound in (("MIN", minimum), ("MAX", maximum)):
            if bound is not None:
                command += (keyword, bound)
        return self._write_increment(command)
