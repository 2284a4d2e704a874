"""Connections on an asyncio event loop. All tasks share one, up to the gateway's stream limit."""

import asyncio
import ssl
from collections.abc import Coroutine
from typing import Any, cast

from intervalkv._grpc import CHECK_INTERVAL_SECONDS, Call, Connection, split_address, take_message


class AsyncioRuntime:
    def __init__(self) -> None:
        self._tasks: set[asyncio.Task[None]] = set()

    def open_connection(self, address: str, context: ssl.SSLContext | None) -> Connection:
        return _AsyncioConnection(address, context)

    async def sleep(self, seconds: float) -> None:
        await asyncio.sleep(seconds)

    def start_task(self, coroutine: Coroutine[Any, Any, None]) -> None:
        # The event loop keeps only weak references to its tasks.
        task = asyncio.create_task(coroutine)
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)


class _AsyncioConnection(Connection, asyncio.Protocol):
    def __init__(self, address: str, context: ssl.SSLContext | None):
        super().__init__(address, context is not None)
        self._loop = asyncio.get_running_loop()
        self._transport: asyncio.Transport | None = None
        self._waiters: dict[int, asyncio.Future[None]] = {}
        self._is_flush_scheduled = False
        self._is_check_scheduled = False
        self._connect_task = self._loop.create_task(self._connect(context))

    def try_start_call(self, path: str, deadline: float) -> Call | None:
        if self._loop is not asyncio.get_running_loop():
            raise RuntimeError("an AsyncDatabase is used by a second event loop")
        self._schedule_check()
        return super().try_start_call(path, deadline)

    async def exchange_messages(
        self, call: Call, message: bytes | None, is_last: bool = False
    ) -> bytes:
        self._add_message(call, message, is_last)
        self._schedule_flush()
        if not call.messages and call.error is None:
            waiter = self._waiters[call.stream_id] = self._loop.create_future()
            await waiter
        return take_message(call)

    def cancel_call(self, call: Call, is_answered: bool) -> None:
        super().cancel_call(call, is_answered)
        self._schedule_flush()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        if self.is_closed:
            self._transport.abort()
        self._schedule_flush()

    def data_received(self, data: bytes) -> None:
        self._handle_input(data)
        self._schedule_flush()

    def connection_lost(self, error: Exception | None) -> None:
        self.close(str(error or "the gateway closed the connection"))

    def _close_socket(self) -> None:
        self._connect_task.cancel()
        if self._transport is not None:
            self._transport.abort()

    def _wake_caller(self, call: Call) -> None:
        waiter = self._waiters.pop(call.stream_id, None)
        if waiter is not None and not waiter.done():
            waiter.set_result(None)

    async def _connect(self, context: ssl.SSLContext | None) -> None:
        try:
            host, port = split_address(self.address)
            await self._loop.create_connection(lambda: self, host, port, ssl=context)
        except (OSError, UnicodeError) as error:
            self.close(str(error) or repr(error))

    def _schedule_flush(self) -> None:
        """The frames of all tasks that run in one iteration of the loop share a system call."""
        if self._output and not self._is_flush_scheduled:
            self._is_flush_scheduled = True
            self._loop.call_soon(self._flush_output)

    def _flush_output(self) -> None:
        self._is_flush_scheduled = False
        if self._transport is not None and not self.is_closed:
            self._transport.write(self._take_output())

    def _schedule_check(self) -> None:
        if not self._is_check_scheduled:
            self._is_check_scheduled = True
            self._loop.call_later(CHECK_INTERVAL_SECONDS, self._run_check)

    def _run_check(self) -> None:
        self._is_check_scheduled = False
        self._check_timeouts()
        self._flush_output()
        if self._calls:
            self._schedule_check()
