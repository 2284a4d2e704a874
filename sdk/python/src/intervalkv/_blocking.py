"""The blocking forms, which run the coroutines of the asynchronous ones on the calling thread."""

import inspect
import os
import threading
from collections.abc import AsyncIterator, Callable, Coroutine, Iterable, Iterator, Sequence
from typing import Any, Self, TypeVar

from intervalkv import _gateway_pb2 as pb
from intervalkv._blocking_io import BlockingRuntime, run_coroutine
from intervalkv._session import AsyncDatabase, Body
from intervalkv._transaction import AsyncTransaction, Writer
from intervalkv._types import ChangePage, Feed, IdempotencyKey, IdempotentResult, Key, Row, Value

T = TypeVar("T")


class Transaction(Writer):
    """One attempt, with the methods of AsyncTransaction. It is valid only during its body."""

    def __init__(self, attempt: AsyncTransaction):
        self._attempt = attempt
        # A body may pass the transaction to other threads.
        self._lock = threading.Lock()

    def get(self, key: Key, *, for_update: bool = False) -> bytes | None:
        return self._run_read(self._attempt.get(key, for_update=for_update))

    def get_counter(self, key: Key, *, for_update: bool = False) -> int | None:
        return self._run_read(self._attempt.get_counter(key, for_update=for_update))

    def get_all(
        self, keys: Iterable[Key], *, for_update: bool | Iterable[Key] = False
    ) -> list[Value | None]:
        return self._run_read(self._attempt.get_all(list(keys), for_update=for_update))

    def scan(
        self,
        partition: bytes | str,
        *,
        namespace: str = "default",
        prefix: bytes | str = b"",
        start: bytes | str = b"",
        end: bytes | str | None = None,
        reverse: bool = False,
        limit: int | None = None,
    ) -> Iterator[Row]:
        pages = self._attempt._scan_pages(partition, namespace, prefix, start, end, reverse, limit)
        while (page := self._run_read(_take_next(pages))) is not None:
            yield from page

    def _add_write(self, write: pb.Write) -> None:
        with self._lock:
            self._attempt._add_write(write)

    def _run_read(self, coroutine: Coroutine[Any, Any, T]) -> T:
        with self._lock:
            return run_coroutine(coroutine)


class Database:
    """A session with the methods of AsyncDatabase. Thread-safe."""

    def __init__(
        self,
        addresses: str | Sequence[str] = "127.0.0.1:7300",
        *,
        tls_directory: str | os.PathLike[str] | None = None,
        timeout: float = 10,
    ):
        self._runtime = BlockingRuntime()
        self._session = AsyncDatabase(
            addresses, tls_directory=tls_directory, timeout=timeout, _runtime=self._runtime
        )

    @property
    def session_token(self) -> str:
        return self._session.session_token

    def run_transaction(
        self,
        body: Callable[[Transaction], T],
        *,
        timeout: float | None = None,
        after: str = "",
        tag: str = "",
    ) -> T:
        return run_coroutine(
            self._get_session().run_transaction(
                _adapt_body(body), timeout=timeout, after=after, tag=tag
            )
        )

    def run_snapshot(
        self,
        body: Callable[[Transaction], T],
        *,
        timeout: float | None = None,
        after: str = "",
        tag: str = "",
    ) -> T:
        return run_coroutine(
            self._get_session().run_snapshot(
                _adapt_body(body), timeout=timeout, after=after, tag=tag
            )
        )

    def run_idempotent(
        self,
        key: IdempotencyKey,
        body: Callable[[Transaction], bytes],
        *,
        timeout: float | None = None,
        after: str = "",
        tag: str = "",
    ) -> IdempotentResult:
        return run_coroutine(
            self._get_session().run_idempotent(
                key, _adapt_body(body), timeout=timeout, after=after, tag=tag
            )
        )

    def get_outcome(self, transaction_id: str, *, timeout: float | None = None) -> bool:
        return run_coroutine(self._get_session().get_outcome(transaction_id, timeout=timeout))

    def read_changes(self, start: Feed | str, *, timeout: float | None = None) -> ChangePage:
        return run_coroutine(self._get_session().read_changes(start, timeout=timeout))

    def follow_changes(
        self, start: Feed | str, *, timeout: float | None = None
    ) -> Iterator[ChangePage]:
        pages = self._get_session().follow_changes(start, timeout=timeout)
        while (page := run_coroutine(_take_next(pages))) is not None:
            yield page

    def close(self) -> None:
        run_coroutine(self._session.close())

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def _get_session(self) -> AsyncDatabase:
        self._runtime.check_process()
        return self._session


def _adapt_body(body: Callable[[Transaction], T]) -> Body[T]:
    async def run_body(attempt: AsyncTransaction) -> T:
        transaction = Transaction(attempt)
        try:
            result = body(transaction)
        finally:
            # This waits for a read of another thread, and refuses later ones.
            with transaction._lock:
                attempt._is_finished = True
        if inspect.iscoroutine(result):
            result.close()
            raise TypeError("expected a blocking body; an async one needs AsyncDatabase")
        return result

    return run_body


async def _take_next(items: AsyncIterator[T]) -> T | None:
    return await anext(items, None)
