"""Reads the change feed, and replays it into a model of the tables."""

from typing import Any

from harness.client import Argument, Client
from harness.transfer import Tables
from harness.waiting import wait_until

Record = list[Any]  # [position, changes]

TRANSIENT_ERROR_CODES = ("UNAVAILABLE", "BEHIND", "LOADING")


def read_feed(client: Client, cursor: int, end_position: int, *options: Argument) -> list[Record]:
    """Returns the records after `cursor`, at least up to `end_position`."""
    records: list[Record] = []

    def has_reached_end() -> bool:
        nonlocal cursor
        while cursor < end_position:
            reply = client.call("LOG.READ", cursor, *options)
            if not isinstance(reply, list):
                assert reply.code in TRANSIENT_ERROR_CODES, reply
                return False
            next_cursor, batch = reply
            positions = [cursor, *(position for position, _ in batch)]
            assert positions == sorted(set(positions))
            assert positions[-1] <= next_cursor
            records.extend(batch)
            if next_cursor == cursor:
                return False
            cursor = next_cursor
        return True

    wait_until(has_reached_end, f"the feed reaches position {end_position}")
    return records


def list_changes(records: list[Record]) -> list[list[Any]]:
    return [change for _, changes in records for change in changes]


def replay_records(records: list[Record], tables: Tables) -> Tables:
    """Applies `records`, which have no imports, to `tables` and returns those."""
    for kind, table, key, value, *_ in list_changes(records):
        if kind == b"put":
            tables[table][key] = value
        elif kind in (b"del", b"expire"):
            tables[table].pop(key, None)
        elif kind == b"create":
            assert table not in tables, table
            tables[table] = {}
        elif kind == b"drop":
            del tables[table]
        else:
            assert kind == b"rename", kind
            assert value not in tables, value
            tables[value] = tables.pop(table)
    return tables
