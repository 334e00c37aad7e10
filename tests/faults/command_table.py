"""One row for each command, which says how the situations of test_command_table.py apply to it."""

import enum
from collections.abc import Sequence
from dataclasses import dataclass

from harness.client import Argument

# Each row has a user and a tenant of its own, for which these stand. TABLE has the row KEY, and is that of the strings.
USER, PASSWORD, TABLE, NEW_TABLE, PREFIX = "<user>", "<password>", "<table>", "<new table>", "<prefix>"
# A position at which TABLE has that row, and the one before it.
POSITION, CURSOR = "<position>", "<cursor>"
KEY = "key"


class Kind(enum.Enum):
    READ = enum.auto()  # It takes AFTER and WAIT, and replies with a position.
    STRING_READ = enum.auto()
    LOG = enum.auto()  # It takes WAIT, and its first argument is a position.
    WRITE = enum.auto()
    OTHER = enum.auto()  # It does not depend on the rows.


@dataclass(frozen=True)
class Row:
    kind: Kind
    arguments: Sequence[Argument]
    earlier_commands: Sequence[Sequence[Argument]] = ()
    error: str | None = None  # Its code without any fault.
    needs_right: bool = True
    is_limited: bool = True  # By the rates of its tenant.
    is_routed: bool = True  # Otherwise a router replies ERR.
    needs_space: bool = False
    returns_value: bool = False  # That of KEY.
    read_count: int = 0  # In the usage of its tenant, like the next one.
    write_count: int = 0

    @property
    def name(self) -> str:
        return " ".join(str(command[0]) for command in [*self.earlier_commands, self.arguments])


def make_read(*arguments: Argument, kind: Kind = Kind.READ, returns_value: bool = False) -> Row:
    return Row(kind, arguments, returns_value=returns_value, read_count=1)


def make_string_read(*arguments: Argument, returns_value: bool = False) -> Row:
    return make_read(*arguments, kind=Kind.STRING_READ, returns_value=returns_value)


def make_write(*arguments: Argument, write_count: int = 1, returns_value: bool = False) -> Row:
    read_count = 1 if returns_value else 0
    return Row(
        Kind.WRITE,
        arguments,
        needs_space=True,
        returns_value=returns_value,
        read_count=read_count,
        write_count=write_count,
    )


def make_lease_command(*arguments: Argument, error: str | None = None) -> Row:
    return Row(Kind.WRITE, arguments, error=error, is_limited=False)


def make_connection_command(*arguments: Argument, is_routed: bool = True) -> Row:
    return Row(Kind.OTHER, arguments, needs_right=False, is_limited=False, is_routed=is_routed)


def make_node_command(*arguments: Argument, error: str | None = None) -> Row:
    return Row(Kind.OTHER, arguments, error=error, is_limited=False, is_routed=False)


UNKNOWN_LEASE_ID = 999_999
FUTURE_TIME_S = 4_000_000_000
ROWS = [
    make_read("ROW.GET", TABLE, KEY, returns_value=True),
    make_read("ROW.MGET", 1, TABLE, KEY, returns_value=True),
    make_read("ROW.SCAN", TABLE, returns_value=True),
    make_read("ROW.COUNT", TABLE),
    make_read("ROW.TTL", TABLE, KEY),
    Row(Kind.READ, ["TABLE.LIST", "PREFIX", PREFIX], needs_right=False, is_limited=False),
    Row(Kind.READ, ["SNAPSHOT.BEGIN"], needs_right=False, is_limited=False),
    make_read("LOG.READ", CURSOR, "PREFIX", PREFIX, kind=Kind.LOG, returns_value=True),
    Row(Kind.LOG, ["LOG.WAIT", POSITION], needs_right=False, is_limited=False),
    make_string_read("GET", KEY, returns_value=True),
    make_string_read("MGET", KEY, returns_value=True),
    *(make_string_read(name, KEY) for name in ("EXISTS", "STRLEN", "TYPE", "TTL", "PTTL")),
    make_string_read("SCAN", 0),
    make_string_read("KEYS", "*"),
    make_string_read("DBSIZE"),
    Row(Kind.STRING_READ, ["STRING.CALL", 0, 30_000, "GET", KEY], is_routed=False, returns_value=True, read_count=1),
    make_write("ROW.PUT", TABLE, KEY, 2),
    make_write("ROW.PUTEX", TABLE, 3_600_000, KEY, 2),
    make_write("ROW.DEL", TABLE, KEY),
    make_write("ROW.CAS", TABLE, "new", "ABSENT", "PUT", 2),
    make_write("ROW.INCRBY", TABLE, "new", 1),
    make_write("ROW.EXPIRE", TABLE, KEY, 3_600_000),
    *(make_write(name, "new", 2) for name in ("SET", "SETNX", "MSET", "INCRBY", "DECRBY")),
    *(make_write(name, "new") for name in ("INCR", "DECR")),
    *(make_write(name, KEY) for name in ("DEL", "UNLINK")),
    *(make_write(name, "new", 3_600_000, 2) for name in ("SETEX", "PSETEX")),
    *(make_write(name, KEY, 3_600_000) for name in ("EXPIRE", "PEXPIRE")),
    make_write("EXPIREAT", KEY, FUTURE_TIME_S),
    make_write("PEXPIREAT", KEY, FUTURE_TIME_S * 1000),
    make_write("PERSIST", KEY, write_count=0),
    make_write("GETSET", KEY, 2, returns_value=True),
    make_write("GETDEL", KEY, returns_value=True),
    make_write("GETEX", KEY, "EX", 3600, returns_value=True),
    Row(Kind.WRITE, ["EXEC"], [["MULTI"], ["ROW.PUT", TABLE, KEY, 2]], needs_space=True, write_count=1),
    Row(Kind.WRITE, ["EXEC"], [["MULTI"], ["GET", KEY]], needs_space=True, returns_value=True, read_count=1),
    make_write("TABLE.CREATE", NEW_TABLE, write_count=0),
    make_write("TABLE.RENAME", TABLE, NEW_TABLE, write_count=0),
    *(Row(Kind.WRITE, [name, TABLE]) for name in ("TABLE.DROP", "TABLE.TRUNCATE")),
    Row(Kind.WRITE, ["FLUSHDB"]),
    *(make_lease_command(name) for name in ("IMPORT.BEGIN", "EXPORT.BEGIN")),
    *(
        make_lease_command(name, UNKNOWN_LEASE_ID, error="CONFLICT")
        for name in ("IMPORT.RENEW", "EXPORT.RENEW", "IMPORT.ABORT", "EXPORT.END")
    ),
    # Only `fstore import` can build valid contents.
    Row(Kind.OTHER, ["IMPORT.COMMIT", UNKNOWN_LEASE_ID, "invalid"], error="ERR", is_limited=False),
    Row(Kind.OTHER, ["DISCARD"], [["MULTI"]], needs_right=False, is_limited=False),
    *(make_connection_command(name) for name in ("SNAPSHOT.END", "PING", "HELLO", "QUIT", "INFO", "ROLE")),
    make_connection_command("ECHO", "text"),
    make_connection_command("AUTH", USER, PASSWORD),
    make_connection_command("SELECT", 1),
    make_connection_command("CLIENT", "ID"),
    make_connection_command("COMMAND", "COUNT"),
    make_connection_command("CONFIG", "GET", "save"),
    make_connection_command("SLOWLOG", "LEN"),
    make_connection_command("TOPOLOGY", is_routed=False),
    make_connection_command("SENTINEL", "MASTERS", is_routed=False),
    *(make_connection_command(name, "channel", is_routed=False) for name in ("SUBSCRIBE", "PSUBSCRIBE")),
    *(make_connection_command(name, is_routed=False) for name in ("UNSUBSCRIBE", "PUNSUBSCRIBE")),
    make_node_command("IDENTIFY"),
    make_node_command("PURGE", "CACHE", 0),
    # With valid arguments, these two would leave RESP.
    make_node_command("REPLICATE", "INVALID", error="ERR"),
    make_node_command("LINK", 0, 0, 0, error="ERR"),
    make_node_command("PROMOTE"),
]
