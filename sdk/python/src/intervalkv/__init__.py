"""Serializable transactions on IntervalKV, through its gRPC gateway. See docs/packages.md."""

from intervalkv._blocking import Database, Transaction
from intervalkv._errors import (
    AbortedError,
    BoundViolatedError,
    DatabaseError,
    FeedExpiredError,
    FeedNotFoundError,
    IdempotencyMismatchError,
    InvalidRequestError,
    OutcomeExpiredError,
    OutcomeUnknownError,
    OverloadedError,
    PermissionDeniedError,
    SnapshotTooOldError,
    UnavailableError,
    ValueTypeError,
)
from intervalkv._session import AsyncDatabase
from intervalkv._transaction import AsyncTransaction
from intervalkv._types import (
    Change,
    ChangePage,
    Feed,
    IdempotencyKey,
    IdempotentResult,
    Key,
    Row,
    Value,
)

__all__ = [
    "AbortedError",
    "AsyncDatabase",
    "AsyncTransaction",
    "BoundViolatedError",
    "Change",
    "ChangePage",
    "Database",
    "DatabaseError",
    "Feed",
    "FeedExpiredError",
    "FeedNotFoundError",
    "IdempotencyKey",
    "IdempotencyMismatchError",
    "IdempotentResult",
    "InvalidRequestError",
    "Key",
    "OutcomeExpiredError",
    "OutcomeUnknownError",
    "OverloadedError",
    "PermissionDeniedError",
    "Row",
    "SnapshotTooOldError",
    "Transaction",
    "UnavailableError",
    "Value",
    "ValueTypeError",
]
