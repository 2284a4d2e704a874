"""The client side of gRPC over HTTP/2 (RFC 9113), without any I/O.

grpcio needs several times the CPU of a whole transaction, and h2 fails the running streams at a
graceful GOAWAY. See journal/language-packages.md.
"""

import struct
import time
from abc import ABC, abstractmethod
from collections import deque
from functools import lru_cache
from urllib.parse import unquote

import hpack

MAX_MESSAGE_BYTES = 20 << 20
# An I/O driver calls `check_timeouts` at this interval while a call waits.
CHECK_INTERVAL_SECONDS = 0.1
# A paused gateway keeps its connections open, and its kernel accepts new ones.
GATEWAY_TIMEOUT_SECONDS = 2
# The gateway allows one ping a second.
_PING_INTERVAL_SECONDS = 1.2
# A ping waits behind an upload. So each such part of one is followed by empty settings, whose
# acknowledgement shows that the gateway is reading.
_UPLOAD_PART_BYTES = 32 << 10

_PREFACE = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"
_DATA, _HEADERS, _RST_STREAM, _SETTINGS, _PING, _GOAWAY, _WINDOW_UPDATE = 0, 1, 3, 4, 6, 7, 8
_CONTINUATION = 9
_END_STREAM, _ACK, _END_HEADERS, _PADDED, _PRIORITY = 1, 1, 4, 8, 32
_ENABLE_PUSH, _MAX_CONCURRENT_STREAMS, _INITIAL_WINDOW_SIZE, _MAX_FRAME_SIZE = 2, 3, 4, 5
_CANCEL = 8
_MAX_UINT31 = (1 << 31) - 1
_DEFAULT_WINDOW_BYTES = 65535
_DEFAULT_FRAME_BYTES = 16384
# The least limit that RFC 9113 recommends to servers. It applies until their settings arrive.
_DEFAULT_STREAM_COUNT = 100
_RECEIVE_WINDOW_BYTES = 32 << 20
_MAX_RECEIVED_FRAME_BYTES = 1 << 20

# The first field has the length in its upper 24 bits, and the type in its lower 8.
_FRAME_HEADER = struct.Struct(">IBI")
_MESSAGE_HEADER = struct.Struct(">BI")
_SETTING = struct.Struct(">HI")
_UINT32 = struct.Struct(">I")


class CallError(Exception):
    """The call has ended without a further message. `status` is that of gRPC, or empty."""

    def __init__(self, message: str, status: str = ""):
        super().__init__(message)
        self.status = status


class Call:
    """One HTTP/2 stream. Only its connection changes it."""

    def __init__(self, stream_id: int, deadline: float, send_window: int):
        self.stream_id = stream_id
        self.deadline = deadline
        self.send_window = send_window
        self.unsent_bytes = bytearray()
        self.is_input_ending = False
        self.incomplete_message = bytearray()
        self.unacknowledged_count = 0
        self.messages: deque[bytes] = deque()
        self.error: CallError | None = None


class Connection(ABC):
    """A connection that accepts calls at once, and sends them when its socket has opened."""

    def __init__(self, address: str, is_secure: bool):
        self.address = address
        self.is_closed = False
        self._is_secure = is_secure
        self._is_draining = False
        self._calls: dict[int, Call] = {}
        self._blocked_calls: dict[int, Call] = {}
        self._next_stream_id = 1
        self._max_stream_count = _DEFAULT_STREAM_COUNT
        self._max_frame_bytes = _DEFAULT_FRAME_BYTES
        self._send_window = self._initial_send_window = _DEFAULT_WINDOW_BYTES
        self._unacknowledged_count = 0
        self._upload_part_bytes = 0
        self._input = bytearray()
        self._header_decoder = hpack.Decoder()
        self._header_block = bytearray()
        self._has_last_headers = False
        # When the gateway last sent anything, or when the present wait for it began.
        self._quiet_since = time.monotonic()
        # The settings of the gateway are awaited like the answer to a ping.
        self._ping_time: float | None = self._quiet_since
        self._output = [_PREFACE]
        settings = {
            _ENABLE_PUSH: 0,
            _INITIAL_WINDOW_SIZE: _RECEIVE_WINDOW_BYTES,
            _MAX_FRAME_SIZE: _MAX_RECEIVED_FRAME_BYTES,
        }
        self._add_frame(_SETTINGS, 0, 0, b"".join(_SETTING.pack(*s) for s in settings.items()))
        self._add_window_update(0, _RECEIVE_WINDOW_BYTES - _DEFAULT_WINDOW_BYTES)

    @abstractmethod
    async def exchange_messages(
        self, call: Call, message: bytes | None, is_last: bool = False
    ) -> bytes:
        """Sends any `message`, and returns the next message of the gateway. Raises CallError."""

    @abstractmethod
    def _close_socket(self) -> None: ...

    @abstractmethod
    def _wake_caller(self, call: Call) -> None: ...

    def try_start_call(self, path: str, deadline: float) -> Call | None:
        """Returns None if the connection is full, or is ending."""
        if self._is_draining or len(self._calls) >= self._max_stream_count:
            return None
        if not self._calls:
            self._quiet_since = time.monotonic()
        call = Call(self._next_stream_id, deadline, self._initial_send_window)
        self._calls[call.stream_id] = call
        self._next_stream_id += 2
        self._is_draining = self._next_stream_id > _MAX_UINT31
        headers = _encode_headers(self.address, path, self._is_secure)
        self._add_frame(_HEADERS, _END_HEADERS, call.stream_id, headers)
        return call

    def cancel_call(self, call: Call, is_answered: bool) -> None:
        """If the gateway has given its last answer, the reset may wait for the next write."""
        self._reset_call(call, "the call was cancelled")

    def drain(self) -> None:
        """Closes the connection after its last call."""
        self._is_draining = True
        if not self._calls:
            self.close("the connection is idle")

    def request_close(self, reason: str) -> None:
        """Is like `close`, but may interrupt any other method, as a signal handler does."""
        self.close(reason)

    def close(self, reason: str) -> None:
        if not self.is_closed:
            self.is_closed = self._is_draining = True
            self._output.clear()
            self._close_socket()
            for call in list(self._calls.values()):
                self._end_call(call, CallError(f"{self.address}: {reason}"))

    def _add_message(self, call: Call, message: bytes | None, is_last: bool) -> None:
        """An ended call ignores it, and may still have its last message."""
        if message is not None and call.error is None:
            call.unsent_bytes += _MESSAGE_HEADER.pack(0, len(message))
            call.unsent_bytes += message
            call.is_input_ending = is_last
            self._add_data_frames(call)

    def _take_output(self) -> bytes:
        output, self._output = self._output, []
        return b"".join(output)

    def _check_timeouts(self) -> None:
        now = time.monotonic()
        for call in [call for call in self._calls.values() if call.deadline < now]:
            self._reset_call(call, f"{self.address} did not answer before the timeout")
        if self._ping_time is not None:
            if now - self._ping_time > GATEWAY_TIMEOUT_SECONDS:
                self.close(f"no answer for {GATEWAY_TIMEOUT_SECONDS} s")
        elif self._calls and now - self._quiet_since > _PING_INTERVAL_SECONDS:
            self._ping_time = now
            self._add_frame(_PING, 0, 0, bytes(8))

    def _handle_input(self, data: bytes) -> None:
        """Closes the connection if `data` is malformed."""
        self._quiet_since, self._ping_time = time.monotonic(), None
        buffer = self._input
        buffer += data
        start = 0
        try:
            while len(buffer) - start >= _FRAME_HEADER.size and not self.is_closed:
                length_and_type, flags, stream_id = _FRAME_HEADER.unpack_from(buffer, start)
                length = length_and_type >> 8
                if length > _MAX_RECEIVED_FRAME_BYTES:
                    raise ValueError(f"a frame has {length} bytes; does only one side use TLS?")
                end = start + _FRAME_HEADER.size + length
                if end > len(buffer):
                    break
                payload = buffer[end - length : end]
                self._handle_frame(length_and_type & 0xFF, flags, stream_id & _MAX_UINT31, payload)
                start = end
        except (ValueError, IndexError, struct.error, hpack.HPACKError) as error:
            self.close(f"malformed HTTP/2: {error}")
        del buffer[:start]

    def _handle_frame(self, kind: int, flags: int, stream_id: int, payload: bytearray) -> None:
        call = self._calls.get(stream_id)
        if kind == _DATA:
            self._acknowledge_data(call, len(payload))
            if call is not None:
                self._handle_data(call, _remove_padding(flags, payload))
                if flags & _END_STREAM:
                    self._reset_call(call, "the response has no trailers")
        elif kind in (_HEADERS, _CONTINUATION):
            self._handle_headers(kind, flags, call, payload)
        elif kind == _RST_STREAM and call is not None:
            (code,) = _UINT32.unpack(payload)
            self._end_call(call, CallError(f"{self.address} reset the stream with code {code}"))
        elif kind == _WINDOW_UPDATE:
            increment = _UINT32.unpack(payload)[0] & _MAX_UINT31
            if stream_id == 0:
                self._send_window += increment
            elif call is not None:
                call.send_window += increment
            self._resume_blocked_calls()
        elif kind == _SETTINGS and not flags & _ACK:
            self._handle_settings(payload)
        elif kind == _PING and not flags & _ACK:
            self._add_frame(_PING, _ACK, 0, payload)
        elif kind == _GOAWAY:
            last_stream_id = _UINT32.unpack_from(payload)[0] & _MAX_UINT31
            for call in [call for call in self._calls.values() if call.stream_id > last_stream_id]:
                self._end_call(call, CallError(f"{self.address} is closing the connection"))
            self.drain()

    def _acknowledge_data(self, call: Call | None, byte_count: int) -> None:
        self._unacknowledged_count += byte_count
        if self._unacknowledged_count > _RECEIVE_WINDOW_BYTES // 2:
            self._add_window_update(0, self._unacknowledged_count)
            self._unacknowledged_count = 0
        if call is not None:
            call.unacknowledged_count += byte_count
            if call.unacknowledged_count > _RECEIVE_WINDOW_BYTES // 2:
                self._add_window_update(call.stream_id, call.unacknowledged_count)
                call.unacknowledged_count = 0

    def _handle_data(self, call: Call, data: bytearray) -> None:
        buffer = call.incomplete_message
        buffer += data
        while len(buffer) >= _MESSAGE_HEADER.size:
            is_compressed, length = _MESSAGE_HEADER.unpack_from(buffer)
            if is_compressed or length > MAX_MESSAGE_BYTES:
                raise ValueError(f"a message of {length} bytes is compressed or too large")
            end = _MESSAGE_HEADER.size + length
            if len(buffer) < end:
                return
            call.messages.append(bytes(memoryview(buffer)[_MESSAGE_HEADER.size : end]))
            del buffer[:end]
            self._wake_caller(call)

    def _handle_headers(self, kind: int, flags: int, call: Call | None, payload: bytearray) -> None:
        if kind == _HEADERS:
            self._header_block = _remove_padding(flags, payload)[5 if flags & _PRIORITY else 0 :]
            self._has_last_headers = bool(flags & _END_STREAM)
        elif len(self._header_block) > _MAX_RECEIVED_FRAME_BYTES:
            raise ValueError(f"a header block exceeds {_MAX_RECEIVED_FRAME_BYTES} bytes")
        else:
            self._header_block += payload
        if not flags & _END_HEADERS:
            return
        # The blocks of ended calls also change the decoder's table.
        headers = self._header_decoder.decode(bytes(self._header_block), raw=True)
        if call is not None and self._has_last_headers:
            fields = {bytes(name): bytes(value).decode("latin-1") for name, value in headers}
            status, message = fields.get(b"grpc-status", ""), fields.get(b"grpc-message", "")
            reason = f"{self.address} ended the call with gRPC status {status}: {unquote(message)}"
            self._reset_call(call, reason, status)

    def _handle_settings(self, payload: bytearray) -> None:
        for name, value in _SETTING.iter_unpack(payload):
            if name == _MAX_CONCURRENT_STREAMS:
                self._max_stream_count = value
            elif name == _MAX_FRAME_SIZE:
                self._max_frame_bytes = min(max(value, _DEFAULT_FRAME_BYTES), (1 << 24) - 1)
            elif name == _INITIAL_WINDOW_SIZE:
                for call in self._calls.values():
                    call.send_window += value - self._initial_send_window
                self._initial_send_window = value
        self._add_frame(_SETTINGS, _ACK, 0, b"")
        self._resume_blocked_calls()

    def _resume_blocked_calls(self) -> None:
        calls, self._blocked_calls = self._blocked_calls, {}
        for call in calls.values():
            self._add_data_frames(call)

    def _add_data_frames(self, call: Call) -> None:
        unsent = call.unsent_bytes
        while unsent:
            size = min(len(unsent), self._max_frame_bytes, self._send_window, call.send_window)
            if size <= 0:
                self._blocked_calls[call.stream_id] = call
                return
            flags = _END_STREAM if call.is_input_ending and size == len(unsent) else 0
            self._add_frame(_DATA, flags, call.stream_id, unsent[:size])
            del unsent[:size]
            self._send_window -= size
            call.send_window -= size
            self._upload_part_bytes += size
            if unsent and self._upload_part_bytes >= _UPLOAD_PART_BYTES:
                self._upload_part_bytes = 0
                self._add_frame(_SETTINGS, 0, 0, b"")

    def _reset_call(self, call: Call, reason: str, status: str = "") -> None:
        """Also closes the sending half of the stream, which counts against the server's limit."""
        if call.error is None:
            self._add_frame(_RST_STREAM, 0, call.stream_id, _UINT32.pack(_CANCEL))
            self._end_call(call, CallError(reason, status))

    def _end_call(self, call: Call, error: CallError) -> None:
        if self._calls.pop(call.stream_id, None) is not None:
            self._blocked_calls.pop(call.stream_id, None)
            call.error = error
            self._wake_caller(call)
            if self._is_draining:
                self.drain()

    def _add_window_update(self, stream_id: int, increment: int) -> None:
        self._add_frame(_WINDOW_UPDATE, 0, stream_id, _UINT32.pack(increment))

    def _add_frame(self, kind: int, flags: int, stream_id: int, payload: bytes | bytearray) -> None:
        self._output.append(
            _FRAME_HEADER.pack(len(payload) << 8 | kind, flags, stream_id) + payload
        )


def take_message(call: Call) -> bytes:
    """Returns the oldest message of a call that has one, or raises the error that ended it."""
    if call.messages or call.error is None:
        return call.messages.popleft()
    raise call.error


def split_address(address: str) -> tuple[str, int]:
    host, _, port = address.rpartition(":")
    if not (host and address.isascii() and port.isdigit() and 0 < int(port) < 65536):
        raise ValueError(f"expected an address of the form host:port, but got {address!r}")
    return host.removeprefix("[").removesuffix("]"), int(port)


def _remove_padding(flags: int, payload: bytearray) -> bytearray:
    if not flags & _PADDED:
        return payload
    if payload[0] >= len(payload):
        raise ValueError(f"a frame of {len(payload)} bytes has {payload[0]} bytes of padding")
    return payload[1 : len(payload) - payload[0]]


@lru_cache(maxsize=256)
def _encode_headers(address: str, path: str, is_secure: bool) -> bytes:
    """The block uses no dynamic table, so it is valid on every connection."""
    encoder = hpack.Encoder()
    encoder.header_table_size = 0
    headers = {
        ":method": "POST",
        ":scheme": "https" if is_secure else "http",
        ":path": path,
        ":authority": address,
        "content-type": "application/grpc",
        "te": "trailers",
    }
    return encoder.encode(list(headers.items()), huffman=False)
