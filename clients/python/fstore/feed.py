"""The replies of the change feed."""

from typing import Any, NamedTuple


class Change(NamedTuple):
    kind: str
    """One of put, del, expire, create, drop, rename and import."""
    table: bytes
    key: bytes | None
    value: bytes | None
    """The value of a put, or the new name of a renamed table."""
    expiry_time: float | None
    """The Unix time in seconds at which the row of a put expires."""


class Record(NamedTuple):
    """The selected changes of one write command or transaction."""

    position: int
    changes: list[Change]


class ChangeBatch(NamedTuple):
    cursor: int
    """Where the next read continues. It can advance without records."""
    records: list[Record]


def parse_change(reply: list[Any]) -> Change:
    kind, table, key, value, *further = reply
    return Change(kind.decode(), table, key, value, further[0] / 1000 if kind == b"put" and further else None)


def parse_change_batch(reply: list[Any]) -> ChangeBatch:
    cursor, records = reply
    return ChangeBatch(cursor, [Record(position, list(map(parse_change, changes))) for position, changes in records])
