"""A client for fstore that keeps sessions monotonic across followers and changes of primary."""

from fstore.client import Client
from fstore.commands import Data, Row
from fstore.errors import (
    AuthenticationError,
    ConflictError,
    CursorExpiredError,
    DivergedError,
    Error,
    IndeterminateError,
    NoPermissionError,
    NoTableError,
    PositionError,
    RequestError,
    SnapshotLostError,
    TableExistsError,
    UnavailableError,
)
from fstore.feed import Change, ChangeBatch, Record
from fstore.session import Session, Snapshot, Transaction

__all__ = [
    "AuthenticationError",
    "Change",
    "ChangeBatch",
    "Client",
    "ConflictError",
    "CursorExpiredError",
    "Data",
    "DivergedError",
    "Error",
    "IndeterminateError",
    "NoPermissionError",
    "NoTableError",
    "PositionError",
    "Record",
    "RequestError",
    "Row",
    "Session",
    "Snapshot",
    "SnapshotLostError",
    "TableExistsError",
    "Transaction",
    "UnavailableError",
]
