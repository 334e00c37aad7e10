"""Records the bank's requests as they are executed by the Python client, which routes and retries them itself."""

import time
from collections.abc import Sequence
from typing import Any

import fstore
from audit.history import ANY_NODE, Operation, Recorder, Request

CODE_BY_ERROR = {
    fstore.ConflictError: "CONFLICT",
    fstore.NoTableError: "NOTABLE",
    fstore.IndeterminateError: "INDETERMINATE",
    fstore.UnavailableError: "UNAVAILABLE",
}


class LibraryConnection:
    """One session. A read's position is the session's afterwards, so a read that went backward fails the replay."""

    def __init__(self, recorder: Recorder, client: fstore.Client, group: bytes) -> None:
        self._recorder = recorder
        self._client = client
        self._group = group
        self._id = recorder.allocate_connection_id()
        self._session = client.create_session()

    def restore_session(self) -> None:
        """Continues from the token, as another web request would."""
        self._session = self._client.create_session(self._session.token)

    def execute_pipeline(self, requests: Sequence[Request], is_modelled: bool = True) -> list[Operation]:
        return [self.execute_request(request, is_modelled) for request in requests]

    def execute_request(self, request: Request, is_modelled: bool = True) -> Operation:
        if request.kind == "read":
            request = Request(request.commands, request.options | {"AFTER": self._session.position})
        group = self._group if is_modelled else None
        operation = Operation(request, group, ANY_NODE, self._id, time.monotonic(), 0, "OK")
        try:
            operation.result = self._call_session(request)
            operation.position = self._session.position
        except tuple(CODE_BY_ERROR) as error:
            operation.code = next(code for error_type, code in CODE_BY_ERROR.items() if isinstance(error, error_type))
            operation.result = str(error)
            operation.position = error.position if isinstance(error, fstore.PositionError) else None
        operation.reply_time = time.monotonic()
        self._recorder.record_operation(operation)
        return operation

    def _call_session(self, request: Request) -> Any:
        latest = "LATEST" in request.options
        match request.commands:
            case [("ROW.MGET", _, *parts)]:
                return self._session.get_many(zip(parts[::2], parts[1::2], strict=True), latest=latest)
            case [("ROW.PUT", table, key, value)]:
                self._session.put(table, key, value)
            case [("ROW.CAS", table, key, "EXPECT", expected, "PUT", value)]:
                self._session.compare_and_set(table, key, expected=expected, value=value)
            case commands:
                with self._session.open_transaction() as transaction:
                    for _, table, key, _, expected, _, value in commands:
                        transaction.compare_and_set(table, key, expected=expected, value=value)
        return None
