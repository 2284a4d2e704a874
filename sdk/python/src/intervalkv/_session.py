"""The retry loop, and the resolution of unknown outcomes."""

import os
import random
import threading
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from pathlib import Path
from typing import Self, TypeVar

from google.protobuf.message import DecodeError

from intervalkv import _gateway_pb2 as pb
from intervalkv._asyncio_io import AsyncioRuntime
from intervalkv._errors import (
    DatabaseError,
    OutcomeExpiredError,
    OutcomeUnknownError,
    PermissionDeniedError,
    UnavailableError,
    decode_error,
)
from intervalkv._fences import TOKEN_LENGTH, FenceCheck, KnownFences
from intervalkv._gateways import GatewayPool, Runtime
from intervalkv._grpc import CallError
from intervalkv._stream import (
    CERTIFICATE_REFUSALS,
    AttemptAborted,
    AttemptEnded,
    CallFenced,
    RequestReplayed,
    Stream,
    StreamBroken,
)
from intervalkv._tls import TlsDirectory
from intervalkv._transaction import AsyncTransaction
from intervalkv._types import (
    ChangePage,
    Feed,
    IdempotencyKey,
    IdempotentResult,
    decode_page,
    encode_feed_start,
)

T = TypeVar("T")
Response = TypeVar("Response", pb.GetOutcomeResponse, pb.ReadChangesResponse)
Body = Callable[[AsyncTransaction], Awaitable[T]]

_MAX_TIMEOUT_SECONDS = 120
_MAX_BACKOFF_SECONDS = 0.05
_FEED_POLL_INTERVAL_SECONDS = 0.1
_TRANSIENT_CODES = (pb.Error.UNAVAILABLE, pb.Error.OVERLOADED, pb.Error.OUTCOME_UNKNOWN)


class AsyncDatabase:
    """A session over one or more gateways, for the tasks of one event loop.

    Each `timeout` is in seconds. With `after`, a transaction also sees all that the session of that
    `session_token` had read or committed.
    """

    def __init__(
        self,
        addresses: str | Sequence[str] = "127.0.0.1:7300",
        *,
        tls_directory: str | os.PathLike[str] | None = None,
        timeout: float = 10,
        _runtime: Runtime | None = None,
    ):
        """`addresses` are `host:port`, in a sequence or separated by commas."""
        if isinstance(addresses, str):
            addresses = [address.strip() for address in addresses.split(",") if address.strip()]
        self._timeout = _check_timeout(timeout)
        self._runtime = _runtime or AsyncioRuntime()
        tls = None if tls_directory is None else TlsDirectory(Path(tls_directory))
        self._gateways = GatewayPool(addresses, tls, self._runtime)
        self._session_token = ""
        self._token_lock = threading.Lock()
        self._known_fences = KnownFences()

    @property
    def session_token(self) -> str:
        """Covers all that this session has read or committed."""
        return self._session_token

    async def run_transaction(
        self, body: Body[T], *, timeout: float | None = None, after: str = "", tag: str = ""
    ) -> T:
        """Runs `body`, commits its writes, and returns its result.

        The body can run several times, so it must have no other effect. At most one run commits.
        """
        return await self._run_streams(body, pb.TransactionOptions(tag=tag), timeout, after)

    async def run_snapshot(
        self, body: Body[T], *, timeout: float | None = None, after: str = "", tag: str = ""
    ) -> T:
        """Runs a body that only reads, at one version. It has no conflicts."""
        options = pb.TransactionOptions(snapshot=True, tag=tag)
        return await self._run_streams(body, options, timeout, after)

    async def run_idempotent(
        self,
        key: IdempotencyKey,
        body: Body[bytes],
        *,
        timeout: float | None = None,
        after: str = "",
        tag: str = "",
    ) -> IdempotentResult:
        """Commits `body` once for `key`, and returns the result of that commit to each repetition.

        After OutcomeUnknownError, repeat the call. After any other exception, no call with this key
        and request has committed, or can commit.
        """
        idempotency_key = pb.IdempotencyKey(scope=key.scope, name=key.name, request=key.request)
        try:
            options = pb.TransactionOptions(idempotency_key=idempotency_key, tag=tag)
            options.session_token = max(self._session_token, after)
            deadline = self._start_call(timeout)
        except Exception as error:
            # An earlier call with the key may have committed.
            raise OutcomeUnknownError(f"repeat the request {key.name!r}: {error}") from error
        causes: list[str] = []
        fence_check = FenceCheck(self._known_fences, key.scope, key.name)
        while True:
            stream = self._create_stream(options, deadline, after)
            stream.fence_check = fence_check
            try:
                return await _commit_request(stream, body)
            except (Exception, AttemptEnded) as error:
                failure = stream.last_failure
                if isinstance(failure, RequestReplayed):
                    return IdempotentResult(
                        failure.committed.result, failure.committed.version, True
                    )
                if stream.is_settled:
                    raise
                # The last cause is often only the timeout, so the first one is kept too.
                causes[1:] = [str(failure or error)]
                is_refused = isinstance(failure, PermissionDeniedError | CallFenced)
                if is_refused or not await self._wait_for_retry(deadline):
                    message = f"repeat the request {key.name!r}: {'; last: '.join(causes)}"
                    raise OutcomeUnknownError(message) from None
            finally:
                stream.close()

    async def get_outcome(self, transaction_id: str, *, timeout: float | None = None) -> bool:
        """Returns whether the transaction has committed, or raises OutcomeUnknownError."""
        return await self._query_outcome(transaction_id, self._start_call(timeout))

    async def read_changes(self, start: Feed | str, *, timeout: float | None = None) -> ChangePage:
        """Returns the first page of a Feed, or the page after a `ChangePage.cursor`."""
        request = encode_feed_start(start).SerializeToString()
        response = await self._run_query(
            "ReadChanges", request, pb.ReadChangesResponse, self._start_call(timeout)
        )
        return decode_page(response.page)

    async def follow_changes(
        self, start: Feed | str, *, timeout: float | None = None
    ) -> AsyncIterator[ChangePage]:
        """Yields pages without end. An empty one still advances the watermark."""
        while True:
            page = await self.read_changes(start, timeout=timeout)
            yield page
            start = page.cursor
            if page.is_caught_up:
                await self._runtime.sleep(_FEED_POLL_INTERVAL_SECONDS)

    async def close(self) -> None:
        """Ends the running calls. Those that are committing raise OutcomeUnknownError."""
        self._gateways.close()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        await self.close()

    async def _run_streams(
        self, body: Body[T], options: pb.TransactionOptions, timeout: float | None, after: str
    ) -> T:
        """Opens another stream only if no attempt of the last one has committed, or ever will."""
        deadline, cause = self._start_call(timeout), ""
        while True:
            stream = self._create_stream(options, deadline, after)
            stream.earlier_cause = cause
            try:
                return await self._run_attempts(stream, body, timeout or self._timeout)
            except StreamBroken as error:
                if error is not stream.last_failure:
                    raise
                cause = str(error)
                if not await self._wait_for_retry(deadline):
                    raise UnavailableError(cause) from None
            finally:
                stream.close()

    async def _run_attempts(self, stream: Stream, body: Body[T], timeout: float) -> T:
        while True:
            transaction = AsyncTransaction(stream)
            try:
                result = await _run_body(transaction, body)
                if transaction._has_writes:
                    await self._commit_attempt(stream, transaction, timeout)
                return result
            except AttemptAborted as error:
                if error is not stream.last_failure:
                    raise

    async def _commit_attempt(
        self, stream: Stream, transaction: AsyncTransaction, timeout: float
    ) -> None:
        if not stream.transaction_id:
            # Without the id, the loss of the response could not be resolved.
            await transaction._send_request(pb.TransactRequest())
        transaction_id = stream.transaction_id
        try:
            await transaction._send_request(pb.TransactRequest(commit=pb.Commit()))
        except (StreamBroken, OutcomeUnknownError) as error:
            if not await self._query_outcome(transaction_id, time.monotonic() + timeout):
                stream.last_failure = StreamBroken(str(error))
                raise stream.last_failure from None

    async def _query_outcome(self, transaction_id: str, deadline: float) -> bool:
        request = pb.GetOutcomeRequest(transaction_id=transaction_id).SerializeToString()
        try:
            response = await self._run_query("GetOutcome", request, pb.GetOutcomeResponse, deadline)
            if response.WhichOneof("result") is None:
                raise DatabaseError("the response has no result")
        except DatabaseError as error:
            # No error of the query says anything about the outcome.
            is_expired = isinstance(error, OutcomeExpiredError)
            error_class = OutcomeExpiredError if is_expired else OutcomeUnknownError
            message = f"the outcome of transaction {transaction_id} is unknown: {error}"
            raise error_class(message, transaction_id=transaction_id) from error
        self._observe_token(response.session_token)
        return bool(response.HasField("committed"))

    async def _run_query(
        self, method: str, request: bytes, response_class: type[Response], deadline: float
    ) -> Response:
        """Repeats a unary call, on the gateways in turn, until it has a final answer."""
        while True:
            index = self._gateways.index
            try:
                data = await self._gateways.run_unary_call(index, method, request, deadline)
                response: Response = response_class.FromString(data)
            except (CallError, DecodeError) as error:
                if isinstance(error, CallError) and error.status in CERTIFICATE_REFUSALS:
                    raise PermissionDeniedError(str(error)) from None
                failure: DatabaseError = UnavailableError(str(error))
            else:
                if not response.HasField("error"):
                    return response
                failure = decode_error(response.error)
                if response.error.code not in _TRANSIENT_CODES:
                    raise failure
            self._gateways.report_broken_call(index)
            if not await self._wait_for_retry(deadline):
                raise failure

    def _create_stream(self, options: pb.TransactionOptions, deadline: float, after: str) -> Stream:
        options.session_token = max(self._session_token, after)
        return Stream(self._gateways, options, deadline, self._observe_token)

    def _observe_token(self, token: str) -> None:
        # The suffix names a fence, which it would let the running calls pass.
        with self._token_lock:
            self._session_token = max(self._session_token, token[:TOKEN_LENGTH])

    def _start_call(self, timeout: float | None) -> float:
        """Returns the deadline of a new call."""
        if self._gateways.is_closed:
            raise RuntimeError("the database is closed")
        return time.monotonic() + (self._timeout if timeout is None else _check_timeout(timeout))

    async def _wait_for_retry(self, deadline: float) -> bool:
        await self._runtime.sleep(random.uniform(0, _MAX_BACKOFF_SECONDS))
        return not self._gateways.is_closed and time.monotonic() < deadline


async def _run_body(transaction: AsyncTransaction, body: Body[T]) -> T:
    """The failure of the attempt replaces a result or an exception of the body, which it caused."""
    try:
        result = await body(transaction)
    except (Exception, AttemptEnded, BaseExceptionGroup):
        await transaction._finish_body(has_raised=True)
        raise
    finally:
        transaction._is_finished = True
    await transaction._finish_body(has_raised=False)
    return result


async def _commit_request(stream: Stream, body: Body[bytes]) -> IdempotentResult:
    """Rolls back after an exception, which settles the request if the gateway answers."""
    while True:
        transaction = AsyncTransaction(stream)
        try:
            try:
                result = await _run_body(transaction, body)
                if not isinstance(result, bytes):
                    raise TypeError(f"expected bytes from the body, but got {type(result)}")
                request = pb.TransactRequest(commit=pb.Commit(result=result))
                response = await transaction._send_request(request)
                return IdempotentResult(result, response.committed.version, False)
            except (Exception, AttemptEnded) as error:
                is_retry = isinstance(error, AttemptAborted) and error is stream.last_failure
                if not is_retry and not stream.has_ended:
                    await stream.send_request(pb.TransactRequest(rollback=pb.Rollback()))
                raise
        except AttemptAborted as error:
            if error is not stream.last_failure:
                raise


def _check_timeout(timeout: float) -> float:
    if not 0 < timeout <= _MAX_TIMEOUT_SECONDS:
        raise ValueError(f"expected 0 < timeout <= {_MAX_TIMEOUT_SECONDS}, but got {timeout}")
    return timeout
