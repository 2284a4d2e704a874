"""Connections for threads. Each has one call at a time, whose thread does its I/O.

No coroutine of this runtime ever suspends, so the session's coroutines run without an event loop.
"""

import os
import selectors
import socket
import ssl
import threading
import time
import weakref
from collections.abc import Coroutine
from contextlib import suppress
from typing import Any, TypeVar

from intervalkv._grpc import (
    CHECK_INTERVAL_SECONDS,
    GATEWAY_TIMEOUT_SECONDS,
    Call,
    Connection,
    split_address,
    take_message,
)

T = TypeVar("T")

# Larger buffers come from mmap, which costs more than the read of a small response.
_READ_BYTES = 1 << 16
_MAINTENANCE_INTERVAL_SECONDS = 0.5
_MAX_IDLE_SECONDS = 60
_RETRY_ERRORS = (BlockingIOError, ssl.SSLWantReadError, ssl.SSLWantWriteError)
# Unlike epoll, poll needs no descriptor of its own. Windows has only select.
_Selector = getattr(selectors, "PollSelector", selectors.SelectSelector)


def run_coroutine(coroutine: Coroutine[Any, Any, T]) -> T:
    try:
        coroutine.send(None)
    except StopIteration as end:
        result: T = end.value
        return result
    raise RuntimeError("a coroutine of the blocking runtime has suspended")


class BlockingRuntime:
    def __init__(self) -> None:
        self._process_id: int | None = None
        self._connections: list[_BlockingConnection] = []
        self._lock = threading.Lock()

    def check_process(self) -> None:
        """The first call binds the runtime to its process, which alone may use the sockets."""
        if self._process_id is None:
            self._process_id = os.getpid()
        elif self._process_id != os.getpid():
            raise RuntimeError("the database was used before a fork; create one in each process")

    def open_connection(self, address: str, context: ssl.SSLContext | None) -> Connection:
        connection = _BlockingConnection(address, context)
        with self._lock:
            if not self._connections:
                threading.Thread(
                    target=_run_maintenance, args=(weakref.ref(self),), daemon=True
                ).start()
            self._connections = [*self._connections, connection]
        return connection

    async def sleep(self, seconds: float) -> None:
        time.sleep(seconds)  # noqa: ASYNC251

    def start_task(self, coroutine: Coroutine[Any, Any, None]) -> None:
        threading.Thread(target=run_coroutine, args=(coroutine,), daemon=True).start()

    def maintain_connections(self) -> bool:
        """Returns whether any is still open."""
        for connection in self._connections:
            connection.poll_socket()
        with self._lock:
            self._connections = [each for each in self._connections if not each.is_closed]
            return bool(self._connections)


def _run_maintenance(reference: "weakref.ref[BlockingRuntime]") -> None:
    """The gateway closes a connection that ignores its pings, as during a slow body."""
    while (runtime := reference()) is not None and runtime.maintain_connections():
        del runtime
        time.sleep(_MAINTENANCE_INTERVAL_SECONDS)


class _BlockingConnection(Connection):
    def __init__(self, address: str, context: ssl.SSLContext | None):
        super().__init__(address, context is not None)
        self._context = context
        # It does not block, because a socket with a timeout polls before each write too.
        self._socket: socket.socket | None = None
        self._selector = _Selector()
        # Guards all other state. A waiting caller holds it, so other threads only try to take it.
        self._lock = threading.RLock()
        self._close_reason: str | None = None
        self._is_drain_requested = False
        self._is_exchanging = False
        self._last_call_time = time.monotonic()

    def try_start_call(self, path: str, deadline: float) -> Call | None:
        if self._calls or not self._lock.acquire(blocking=False):
            return None
        try:
            self._last_call_time = time.monotonic()
            is_free = not self._calls and not self._is_drain_requested
            return super().try_start_call(path, deadline) if is_free else None
        finally:
            self._lock.release()

    async def exchange_messages(
        self, call: Call, message: bytes | None, is_last: bool = False
    ) -> bytes:
        with self._lock:
            try:
                self._is_exchanging = True
                self._add_message(call, message, is_last)
                while not call.messages and call.error is None:
                    self._send_output()
                    self._receive_input(CHECK_INTERVAL_SECONDS)
            except (OSError, UnicodeError) as error:
                self.close(str(error))
            except BaseException:
                # A KeyboardInterrupt can leave a frame half sent or half processed.
                self.close("the call was interrupted")
                raise
            finally:
                self._is_exchanging = False
            return take_message(call)

    def cancel_call(self, call: Call, is_answered: bool) -> None:
        # The connection of an ended call may already belong to another thread.
        if call.error is None:
            with self._lock:
                super().cancel_call(call, is_answered)
                if not is_answered:
                    self._send_output_or_close()

    def drain(self) -> None:
        self._is_drain_requested = True
        if self._lock.acquire(blocking=False):
            try:
                super().drain()
            finally:
                self._lock.release()

    def request_close(self, reason: str) -> None:
        # A waiting caller sees this at its next check, and then releases the lock.
        self._close_reason = reason
        with self._lock:
            # If so, this thread is in a signal handler that has interrupted its own exchange.
            if not self._is_exchanging:
                self.close(reason)

    def close(self, reason: str) -> None:
        with self._lock:
            super().close(reason)

    def poll_socket(self) -> None:
        """Processes what the gateway has sent, unless a caller does."""
        if not self._lock.acquire(blocking=False):
            return
        try:
            idle_seconds = time.monotonic() - self._last_call_time
            if self._is_drain_requested or (idle_seconds > _MAX_IDLE_SECONDS and not self._calls):
                self.drain()
            if self._socket is not None:
                self._receive_input(0)
                self._send_output()
        except OSError as error:
            self.close(str(error))
        finally:
            self._lock.release()

    def _close_socket(self) -> None:
        if self._socket is not None:
            self._socket.close()
            self._socket = None

    def _wake_caller(self, call: Call) -> None:
        pass

    def _check_timeouts(self) -> None:
        if self._close_reason is not None:
            self.close(self._close_reason)
        super()._check_timeouts()

    def _connect(self) -> None:
        host, port = split_address(self.address)
        self._socket = socket.create_connection((host, port), GATEWAY_TIMEOUT_SECONDS)
        self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if self._context is not None:
            self._socket = self._context.wrap_socket(self._socket, server_hostname=host)
        self._socket.setblocking(False)
        self._selector.register(self._socket, selectors.EVENT_READ)

    def _send_output_or_close(self) -> None:
        try:
            self._send_output()
        except OSError as error:
            self.close(str(error))

    def _send_output(self) -> None:
        if self._socket is None and not self.is_closed:
            self._connect()
        output = memoryview(self._take_output())
        while output and self._socket is not None:
            try:
                output = output[self._socket.send(output) :] or memoryview(self._take_output())
            except _RETRY_ERRORS:
                with _Selector() as selector:
                    selector.register(self._socket, selectors.EVENT_WRITE)
                    selector.select(CHECK_INTERVAL_SECONDS)
                # The input shows the progress of an upload, and can add output.
                self._receive_input(0)

    def _receive_input(self, timeout: float) -> None:
        if self._socket is not None and self._selector.select(timeout):
            with suppress(*_RETRY_ERRORS):
                if not (data := self._socket.recv(_READ_BYTES)):
                    raise ConnectionError("the gateway closed the connection")
                self._handle_input(data)
        self._check_timeouts()
