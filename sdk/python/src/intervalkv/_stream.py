"""One Transact stream, which carries all attempts of a transaction."""

import time
from collections.abc import Callable

from google.protobuf.message import DecodeError

from intervalkv import _gateway_pb2 as pb
from intervalkv._errors import (
    InvalidRequestError,
    PermissionDeniedError,
    UnavailableError,
    decode_error,
)
from intervalkv._fences import FenceCheck
from intervalkv._gateways import GatewayPool
from intervalkv._grpc import MAX_MESSAGE_BYTES, Call, CallError, Connection

# PERMISSION_DENIED and UNAUTHENTICATED. A repetition would have the same certificate.
CERTIFICATE_REFUSALS = ("7", "16")
# Lets the gateway time out first, because its error names the cause.
_DEADLINE_MARGIN_SECONDS = 1
# The stream's timeout applies only after its first request, so a larger one follows an empty one.
_MAX_FIRST_REQUEST_BYTES = 128 << 10
# The gateway reports an invalid idempotency key without `settled`, because it can never commit.
_INVALID_KEY_CODES = (pb.Error.INVALID_REQUEST, pb.Error.LIMIT_EXCEEDED)


class AttemptEnded(BaseException):
    """Unwinds a body. It is no Exception, so that the body's handlers let it pass."""


class AttemptAborted(AttemptEnded):
    """The gateway has begun another attempt on the same stream."""


class RequestReplayed(AttemptEnded):
    def __init__(self, committed: pb.Committed):
        self.committed = committed


class CallFenced(AttemptEnded):
    """A later call with the idempotency key may have reported that the request cannot commit."""


class StreamBroken(AttemptEnded):
    """The stream ended without an answer."""


class Stream:
    def __init__(
        self,
        gateways: GatewayPool,
        options: pb.TransactionOptions,
        deadline: float,
        observe_token: Callable[[str], None],
    ):
        self.transaction_id = ""
        self.has_ended = False
        # Whether no stream with the idempotency key has committed, or can commit.
        self.is_settled = False
        # Tells the exceptions of this stream from those of another that pass through its body.
        self.last_failure: BaseException | None = None
        # Why the call's previous stream broke, which explains a timeout before this one opens.
        self.earlier_cause = ""
        self.fence_check: FenceCheck | None = None
        self._gateways = gateways
        self._gateway_index = gateways.index
        self._options = options
        self._deadline = deadline
        self._observe_token = observe_token
        self._retry_count = 0
        self._has_unanswered_request = False
        self._open_call: tuple[Connection, Call] | None = None

    async def send_request(self, request: pb.TransactRequest) -> pb.TransactResponse:
        """Returns a response with rows, a commit, a rollback or no result, and otherwise raises."""
        try:
            if self._has_unanswered_request:
                # Its task was cancelled. The response may be a retry, which changes `retry_count`.
                self._check_response(await self._exchange_messages(None))
            message = self._encode_request(request)
            is_large = len(message) > _MAX_FIRST_REQUEST_BYTES and len(request.writes) > 0
            if self._open_call is None and is_large:
                first_message = self._encode_request(pb.TransactRequest())
                self._check_response(await self._exchange_messages(first_message))
                request.ClearField("options")
                message = self._encode_request(request)
            return self._check_response(await self._exchange_messages(message))
        except BaseException as failure:
            self.last_failure = failure
            raise

    def close(self) -> None:
        """Rolls back an attempt that has not begun to commit."""
        if self._open_call is not None:
            connection, call = self._open_call
            connection.cancel_call(call, is_answered=self.has_ended)

    def _check_response(self, response: pb.TransactResponse) -> pb.TransactResponse:
        self.transaction_id = response.transaction_id
        if self.fence_check:
            is_earlier = self.fence_check.check_response(response, self._retry_count)
            if not is_earlier and response.HasField("retry"):
                # A rollback would write a fence, which would stop the next repetition too.
                self.close()
                self.has_ended = True
                raise CallFenced("a call with this key has failed, possibly after this one began")
        match response.WhichOneof("result"):
            case "rows":
                # Other responses may echo a token of the caller that the cluster has not accepted.
                self._observe_token(response.session_token)
            case "retry":
                self._retry_count += 1
                raise AttemptAborted(response.retry.reason)
            case "committed":
                self.has_ended = True
                self._observe_token(response.session_token)
                if response.committed.replayed:
                    raise RequestReplayed(response.committed)
            case "rolled_back":
                self.has_ended = self.is_settled = True
            case "error":
                error = response.error
                self.has_ended = True
                self.is_settled = error.settled or error.code in _INVALID_KEY_CODES
                if error.code in (pb.Error.UNAVAILABLE, pb.Error.OUTCOME_UNKNOWN):
                    self._gateways.report_timeout(self._gateway_index)
                raise decode_error(error, response.transaction_id)
        return response

    def _encode_request(self, request: pb.TransactRequest) -> bytes:
        request.retry_count = self._retry_count
        if self._open_call is None:
            # The stream opens only now, because a gateway waits just 10 s for its first request.
            timeout = self._deadline - time.monotonic()
            if timeout < 0.001:
                raise UnavailableError(
                    self.earlier_cause or "the timeout expired before the first request"
                )
            if self.fence_check and self.fence_check.may_have_outlived_fence():
                self.has_ended = True
                raise CallFenced("the call is so old that a later use of its key may have expired")
            request.options.CopyFrom(self._options)
            request.options.timeout_ms = int(timeout * 1000)
        message: bytes = request.SerializeToString()
        if len(message) > MAX_MESSAGE_BYTES:
            reason = f"the request has {len(message)} bytes, above {MAX_MESSAGE_BYTES}"
            raise InvalidRequestError(reason, "LIMIT_EXCEEDED")
        return message

    async def _exchange_messages(self, message: bytes | None) -> pb.TransactResponse:
        is_first = self._open_call is None
        try:
            if self._open_call is None:
                deadline = self._deadline + _DEADLINE_MARGIN_SECONDS
                self._open_call = self._gateways.start_call(
                    self._gateway_index, "Transact", deadline
                )
            connection, call = self._open_call
            self._has_unanswered_request = True
            data = await connection.exchange_messages(call, message)
            self._has_unanswered_request = False
            response: pb.TransactResponse = pb.TransactResponse.FromString(data)
            return response
        except (CallError, DecodeError) as error:
            self.close()
            self.has_ended = True
            if is_first and isinstance(error, CallError) and error.status in CERTIFICATE_REFUSALS:
                raise PermissionDeniedError(str(error)) from None
            if time.monotonic() < self._deadline:
                self._gateways.report_broken_call(self._gateway_index)
            else:
                self._gateways.report_timeout(self._gateway_index)
            raise StreamBroken(str(error)) from None
