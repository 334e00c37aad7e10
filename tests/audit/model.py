"""The commands' semantics on an immutable database, written from docs/commands.md."""

from collections.abc import Iterable
from dataclasses import dataclass, field
from functools import cached_property, lru_cache
from typing import Any

from audit.history import Command

DEFAULT_LIMIT = 100


class RejectedError(Exception):
    """Its arguments are the error codes that the command may reply with."""


@dataclass(frozen=True)
class Table:
    rows: dict[bytes, bytes] = field(default_factory=dict)
    digest: int = 0  # The XOR of the rows' hashes.

    @cached_property
    def sorted_keys(self) -> list[bytes]:
        return sorted(self.rows)

    def update_rows(self, changes: dict[bytes, bytes | None]) -> "Table":
        rows, digest = dict(self.rows), self.digest
        for key, value in changes.items():
            if key in rows:
                digest ^= hash((key, rows.pop(key)))
            if value is not None:
                rows[key] = value
                digest ^= hash((key, value))
        return Table(rows, digest)


Database = dict[bytes, Table]


def compute_digest(database: Database) -> frozenset[tuple[bytes, int]]:
    return frozenset((name, table.digest) for name, table in database.items())


def get_table(database: Database, name: bytes) -> Table:
    if name not in database:
        raise RejectedError("NOTABLE")
    return database[name]


@lru_cache(maxsize=16)  # The replay applies an indeterminate restore before each answer.
def build_database(records: tuple[tuple[bytes, ...], ...]) -> Database:
    return {name: Table().update_rows(dict(rows)) for name, rows in group_records(records).items()}


def apply_write(original: Database, commands: list[Command]) -> tuple[Database, list[int]]:
    """Also returns the results of the increments. Those are applied only to decimal rows, and never overflow."""
    database, values = dict(original), []
    for command in commands:
        match command:
            case ("TABLE.CREATE", *names):
                for name in names:
                    if name in database:
                        raise RejectedError("EXISTS")
                    database[name] = Table()
            case ("TABLE.DROP", *names):
                for name in names:
                    get_table(database, name)
                    del database[name]
            case ("TABLE.RENAME", source, target):
                if target in database:
                    raise RejectedError("EXISTS", *([] if source in database else ["NOTABLE"]))
                database[target] = get_table(database, source)
                del database[source]
            case ("TABLE.TRUNCATE", name):
                get_table(database, name)
                database[name] = Table()
            case ("ROW.PUT", name, *parts):
                changes = dict(zip(parts[::2], parts[1::2], strict=True))
                database[name] = get_table(database, name).update_rows(changes)
            case ("ROW.DEL", name, *keys):
                database[name] = get_table(database, name).update_rows(dict.fromkeys(keys))
            case ("ROW.CAS", name, key, *parts):
                table = get_table(database, name)
                if table.rows.get(key) != (parts[1] if parts[0] == "EXPECT" else None):
                    raise RejectedError("CONFLICT")
                database[name] = table.update_rows({key: None if parts[-1] == "DEL" else parts[-1]})
            case ("ROW.INCRBY", name, key, delta, *parts):
                table, bounds = get_table(database, name), dict(zip(parts[::2], parts[1::2], strict=True))
                values.append(value := int(table.rows.get(key, 0)) + delta)
                if not bounds.get("MIN", value) <= value <= bounds.get("MAX", value):
                    raise RejectedError("CONFLICT")
                database[name] = table.update_rows({key: b"%d" % value})
            case ("IMPORT", is_replacing, contents):
                for name, rows in contents:
                    if name in database and not is_replacing:
                        raise RejectedError("EXISTS")
                    database[name] = Table().update_rows(dict(rows))
            case ("RESTORE", records):
                database = dict(build_database(records))
            case _:
                raise ValueError(f"unknown write {command!r}")
    return database, values


def select_keys(sorted_keys: list[bytes], parts: list[Any]) -> list[bytes]:
    pairs = [part for part in parts if part not in ("REV", "KEYSONLY")]
    clauses = dict(zip(pairs[::2], pairs[1::2], strict=True))
    lower, upper, prefix = clauses.get("FROM", b""), clauses.get("TO"), clauses.get("PREFIX", b"")
    keys = [key for key in sorted_keys if key >= lower and (upper is None or key < upper) and key.startswith(prefix)]
    return (keys[::-1] if "REV" in parts else keys)[: clauses.get("LIMIT", DEFAULT_LIMIT)]


def list_records(tables: dict[bytes, dict[bytes, bytes]]) -> list[tuple[bytes, ...]]:
    """Returns (table, key, value) for each row and (table,) for each empty table."""
    records: list[tuple[bytes, ...]] = []
    for name, rows in tables.items():
        records += [(name, *row) for row in rows.items()] if rows else [(name,)]
    return records


def group_records(records: Iterable[tuple[bytes, ...]]) -> dict[bytes, dict[bytes, bytes]]:
    """The inverse of list_records()."""
    tables: dict[bytes, dict[bytes, bytes]] = {}
    for name, *row in records:
        tables.setdefault(name, {}).update({row[0]: row[1]} if row else {})
    return tables


def evaluate_read(database: Database, command: Command) -> Any:
    match command:
        case ("ROW.GET", name, key):
            return get_table(database, name).rows.get(key)
        case ("ROW.MGET", _, *parts):
            return [get_table(database, name).rows.get(key) for name, key in zip(parts[::2], parts[1::2], strict=True)]
        case ("ROW.COUNT", name, *parts):
            return len(select_keys(get_table(database, name).sorted_keys, [*parts, "LIMIT", None]))
        case ("ROW.SCAN", name, *parts) if "KEYSONLY" in parts:
            return select_keys(get_table(database, name).sorted_keys, parts)
        case ("ROW.SCAN", name, *parts):
            table = get_table(database, name)
            return [part for key in select_keys(table.sorted_keys, parts) for part in (key, table.rows[key])]
        case ("TABLE.LIST", *parts):
            return select_keys(sorted(database), parts)
        case ("SNAPSHOT.BEGIN",):
            return "OK"
        case ("EXPORT", *_):
            return list_records({name: dict(sorted(database[name].rows.items())) for name in sorted(database)})
    raise ValueError(f"unknown read {command!r}")
