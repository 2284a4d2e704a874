"""The exceptions of transactions."""

from intervalkv import _gateway_pb2 as pb
from intervalkv._types import Key, decode_key


class DatabaseError(Exception):
    """A call has failed. It has written nothing, unless this is OutcomeUnknownError.

    `code` is the name of an `Error.Code` of gateway.proto, and `key` the key that caused it.
    """

    code = "FAILED"

    def __init__(
        self, message: str, code: str = "", *, key: Key | None = None, transaction_id: str = ""
    ):
        super().__init__(message)
        self.code = code or self.code
        self.key = key
        self.transaction_id = transaction_id


class InvalidRequestError(DatabaseError):
    """An argument is invalid, or exceeds a limit."""

    code = "INVALID_REQUEST"


class PermissionDeniedError(DatabaseError):
    """The certificate lacks a role or a grant, has expired, or is revoked."""

    code = "PERMISSION_DENIED"


class AbortedError(DatabaseError):
    """Every attempt until the timeout had a conflict."""

    code = "ABORTED"


class UnavailableError(DatabaseError):
    """The timeout expired while no gateway or no shard answered."""

    code = "UNAVAILABLE"


class OverloadedError(DatabaseError):
    """The cluster, the gateway or the queue of `key` is overloaded. Repeat after a backoff."""

    code = "OVERLOADED"


class BoundViolatedError(DatabaseError):
    """An add would leave the bounds of the counter `key`."""

    code = "BOUND_VIOLATED"


class ValueTypeError(DatabaseError):
    """`key` holds a counter instead of bytes, or no counter."""

    code = "NOT_A_COUNTER"


class SnapshotTooOldError(DatabaseError):
    """The version of a snapshot is no longer readable."""

    code = "SNAPSHOT_TOO_OLD"


class IdempotencyMismatchError(DatabaseError):
    """The idempotency key was used with another request."""

    code = "IDEMPOTENCY_MISMATCH"


class FeedNotFoundError(DatabaseError):
    """The namespace has no change feed."""

    code = "FEED_NOT_FOUND"


class FeedExpiredError(DatabaseError):
    """The feed no longer has the requested changes. Start again from a snapshot."""

    code = "FEED_EXPIRED"


class OutcomeUnknownError(DatabaseError):
    """The transaction may have committed.

    Pass `transaction_id` to `get_outcome`. It is empty for a request with an idempotency key, which
    must be repeated instead.
    """

    code = "OUTCOME_UNKNOWN"


class OutcomeExpiredError(OutcomeUnknownError):
    """The cluster no longer keeps the outcome."""

    code = "OUTCOME_EXPIRED"


_CLASSES_BY_CODE: dict[int, type[DatabaseError]] = {
    pb.Error.INVALID_REQUEST: InvalidRequestError,
    pb.Error.LIMIT_EXCEEDED: InvalidRequestError,
    pb.Error.PERMISSION_DENIED: PermissionDeniedError,
    pb.Error.ABORTED: AbortedError,
    pb.Error.UNAVAILABLE: UnavailableError,
    pb.Error.OVERLOADED: OverloadedError,
    pb.Error.KEY_OVERLOADED: OverloadedError,
    pb.Error.BOUND_VIOLATED: BoundViolatedError,
    pb.Error.NOT_A_COUNTER: ValueTypeError,
    pb.Error.COUNTER_ABSENT: ValueTypeError,
    pb.Error.SNAPSHOT_TOO_OLD: SnapshotTooOldError,
    pb.Error.IDEMPOTENCY_MISMATCH: IdempotencyMismatchError,
    pb.Error.FEED_NOT_FOUND: FeedNotFoundError,
    pb.Error.FEED_EXPIRED: FeedExpiredError,
    pb.Error.OUTCOME_UNKNOWN: OutcomeUnknownError,
    pb.Error.OUTCOME_EXPIRED: OutcomeExpiredError,
}


def decode_error(error: pb.Error, transaction_id: str = "") -> DatabaseError:
    # A later gateway may send a code that this build does not know.
    code = pb.Error.Code.Name(error.code) if error.code in _CLASSES_BY_CODE else "FAILED"
    key = decode_key(error.key) if error.HasField("key") else None
    error_class = _CLASSES_BY_CODE.get(error.code, DatabaseError)
    return error_class(error.message, code, key=key, transaction_id=transaction_id)
