"""The connections to the gateways, and the choice of the gateway that new calls use."""

import ssl
import threading
import time
import uuid
from collections.abc import Coroutine, Sequence
from typing import Any, Protocol

from intervalkv import _gateway_pb2 as pb
from intervalkv._grpc import GATEWAY_TIMEOUT_SECONDS, Call, CallError, Connection, split_address
from intervalkv._tls import TlsDirectory

_SERVICE_PATH = "/intervalkv.v1.Gateway/"


class Runtime(Protocol):
    """What differs between the asyncio form and the blocking one."""

    def open_connection(self, address: str, context: ssl.SSLContext | None) -> Connection: ...

    async def sleep(self, seconds: float) -> None: ...

    def start_task(self, coroutine: Coroutine[Any, Any, None]) -> None: ...


class GatewayPool:
    """Thread-safe. `index` selects the gateway of new calls."""

    def __init__(self, addresses: Sequence[str], tls: TlsDirectory | None, runtime: Runtime):
        if not addresses:
            raise ValueError("expected at least one gateway address")
        for address in addresses:
            split_address(address)
        self.index = 0
        self.is_closed = False
        self._addresses = list(addresses)
        self._tls = tls
        self._runtime = runtime
        # A signal handler may call close() on a thread that holds it.
        self._lock = threading.RLock()
        self._context: ssl.SSLContext | None = None
        self._connections_by_index: list[list[Connection]] = [[] for _ in addresses]
        self._failed_indexes: set[int] = set()
        self._is_probing = False

    def start_call(self, index: int, method: str, deadline: float) -> tuple[Connection, Call]:
        """Raises CallError if the pool is closed."""
        path = _SERVICE_PATH + method
        with self._lock:
            if self.is_closed:
                raise CallError("the database is closed")
            if self._tls is not None and (context := self._tls.load_context()) is not self._context:
                self._context = context
                for connection in self._list_connections():
                    connection.drain()
            connections = self._connections_by_index[index]
            while True:
                for connection in connections:
                    if (call := connection.try_start_call(path, deadline)) is not None:
                        return connection, call
                connections[:] = [each for each in connections if not each.is_closed]
                connection = self._runtime.open_connection(self._addresses[index], self._context)
                connections.append(connection)

    async def run_unary_call(
        self, index: int, method: str, request: bytes, deadline: float
    ) -> bytes:
        connection, call = self.start_call(index, method, deadline)
        try:
            return await connection.exchange_messages(call, request, is_last=True)
        finally:
            connection.cancel_call(call, is_answered=False)

    def report_broken_call(self, index: int) -> None:
        with self._lock:
            self._failed_indexes.add(index)
            if self.index == index:
                self.index = (index + 1) % len(self._addresses)

    def report_timeout(self, index: int) -> None:
        """Leaves a gateway that may have lost its link to the cluster.

        A slow body or an unavailable shard causes the same errors, so a gateway that has failed
        before must first pass a probe.
        """
        with self._lock:
            self._failed_indexes.add(index)
            if self.index != index:
                return
            count = len(self._addresses)
            others = [(index + offset) % count for offset in range(1, count)]
            if unused := [other for other in others if other not in self._failed_indexes]:
                self.index = unused[0]
            elif others and not self._is_probing:
                self._is_probing = True
                self._runtime.start_task(self._select_working_gateway(index, others))

    def close(self) -> None:
        with self._lock:
            self.is_closed = True
        for connection in self._list_connections():
            connection.request_close("the database is closed")

    def _list_connections(self) -> list[Connection]:
        return [each for connections in self._connections_by_index for each in connections]

    async def _select_working_gateway(self, failed_index: int, candidates: list[int]) -> None:
        try:
            for index in candidates:
                if await self._try_read(index) and self.index == failed_index:
                    self.index = index
                    return
        finally:
            self._is_probing = False

    async def _try_read(self, index: int) -> bool:
        request = pb.TransactRequest(read=pb.Read(keys=[pb.Key(partition=uuid.uuid4().bytes)]))
        deadline = time.monotonic() + GATEWAY_TIMEOUT_SECONDS
        try:
            data = await self.run_unary_call(
                index, "Transact", request.SerializeToString(), deadline
            )
        except CallError:
            return False
        response = pb.TransactResponse.FromString(data)
        # A denial also comes from a node.
        return bool(response.HasField("rows") or response.error.code == pb.Error.PERMISSION_DENIED)
