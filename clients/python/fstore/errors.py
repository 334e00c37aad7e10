"""The client's exceptions, and their conversion from those of redis-py."""

import ssl

import redis


class Error(Exception):
    """The base class. Except for IndeterminateError, the request has changed nothing."""


class PositionError(Error):
    """An answer about the state of the database at `position`. The session has advanced to it."""

    @property
    def position(self) -> int:
        return int(str(self).partition("position=")[2].partition(" ")[0])


class NoTableError(PositionError):
    """The table does not exist."""


class TableExistsError(PositionError):
    """The table exists already."""


class ConflictError(PositionError):
    """The row does not have the expected value."""


class IndeterminateError(Error):
    """The write may have committed, or may still commit. The client has not sent it again."""


class UnavailableError(Error):
    """No node served the request within the client's `retry_timeout`."""


class SnapshotLostError(Error):
    """The snapshot has expired, ended or exceeded `max_staleness`, or its connection has broken."""


class CursorExpiredError(Error):
    """The changes after the cursor have left the history, or a purge has erased some. Load the tables again."""


class DivergedError(Error):
    """This copy of the database lacks a write that the session or the cursor has seen. Start a new session."""


class AuthenticationError(Error):
    """A node rejected the credentials, or its certificate failed verification."""


class NoPermissionError(Error):
    """The user lacks the right to this command or table."""


class RequestError(Error):
    """The request is invalid or exceeds a limit."""


class NonIntegerRowError(RequestError, PositionError):
    """The row of an increment is not a decimal integer."""


class RefusalError(UnavailableError):
    """One node has refused the request. Another node, or a later attempt, may serve it."""


class TenantLimitError(RefusalError):
    """The request's tenant has reached a limit, which says nothing about the node."""


class DisconnectedError(UnavailableError):
    """The connection broke or timed out after the request may have been sent."""


ERRORS_BY_CODE: dict[str, type[Error]] = {
    "BEHIND": RefusalError,
    "CONFLICT": ConflictError,
    "DIVERGED": DivergedError,
    "EXISTS": TableExistsError,
    "EXPIRED": SnapshotLostError,
    "INDETERMINATE": IndeterminateError,
    "NOTABLE": NoTableError,
    "STALE": RefusalError,
    "UNAVAILABLE": RefusalError,
    "WRONGPASS": AuthenticationError,
}

# redis-py removes the code from these messages.
ERRORS_BY_CLASS: dict[type[Exception], type[Error]] = {
    redis.AuthenticationError: AuthenticationError,
    redis.BusyLoadingError: RefusalError,
    redis.ReadOnlyError: RefusalError,
    redis.exceptions.NoPermissionError: NoPermissionError,
}


def convert_error(error: Exception, is_sent: bool) -> Error:
    """Converts an exception of redis-py. `is_sent` is false if the node cannot have received the request."""
    message = str(error)
    if error_class := ERRORS_BY_CLASS.get(type(error)):
        return error_class(message)
    if isinstance(error, redis.ResponseError):
        if message.startswith("position="):  # redis-py has removed the code ERR.
            return NonIntegerRowError(message)
        if message.startswith("UNAVAILABLE tenant "):
            return TenantLimitError(message)
        return ERRORS_BY_CODE.get(message.partition(" ")[0], RequestError)(message)
    # This precedes the test of __context__, which can be any exception that the application is handling.
    if is_sent and message != "max number of clients reached":
        return DisconnectedError(message)
    if isinstance(error.__context__, ssl.SSLCertVerificationError):
        return AuthenticationError(message)
    return RefusalError(message)
