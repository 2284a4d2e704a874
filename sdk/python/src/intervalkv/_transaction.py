"""The reads and writes of one attempt."""

import asyncio
import math
from collections.abc import AsyncIterator, Iterable

from intervalkv import _gateway_pb2 as pb
from intervalkv._errors import ValueTypeError
from intervalkv._stream import Stream
from intervalkv._types import Key, Row, Value, decode_value, encode_key, encode_text

_MAX_PAGE_ROW_COUNT = 1000


class Writer:
    """Buffers writes until the next read or the commit. Later reads of the attempt see them."""

    def _add_write(self, write: pb.Write) -> None:
        raise NotImplementedError

    def put(self, key: Key, value: bytes | str, *, ttl: float | None = None) -> None:
        """Stores bytes, or the UTF-8 bytes of a string. The row is deleted after `ttl` seconds."""
        if ttl is not None and not 0 < ttl < math.inf:
            raise ValueError(f"expected a finite ttl > 0, but got {ttl}")
        if ttl is None:
            self._add_write(pb.Write(key=encode_key(key), put=encode_text(value)))
        else:
            put = pb.ExpiringPut(value=encode_text(value), ttl_ms=math.ceil(ttl * 1000))
            self._add_write(pb.Write(key=encode_key(key), put_expiring=put))

    def put_counter(self, key: Key, value: int) -> None:
        """Creates or replaces a signed 64-bit counter."""
        self._add_write(pb.Write(key=encode_key(key), put_counter=value))

    def add(
        self, key: Key, delta: int, *, minimum: int | None = None, maximum: int | None = None
    ) -> None:
        """Adds to a counter, without a conflict with other adds. The commit checks the bounds."""
        add = pb.Add(delta=delta, min=minimum, max=maximum)
        self._add_write(pb.Write(key=encode_key(key), add=add))

    def delete(self, key: Key) -> None:
        self._add_write(pb.Write(key=encode_key(key), delete=pb.Delete()))


class AsyncTransaction(Writer):
    """One attempt. It is valid only during its body."""

    def __init__(self, stream: Stream):
        self._stream = stream
        self._writes: list[pb.Write] = []
        self._has_writes = False
        self._lock = asyncio.Lock()
        self._failure: BaseException | None = None
        self._is_cancelled = False
        self._is_finished = False

    async def get(self, key: Key, *, for_update: bool = False) -> bytes | None:
        """Returns None for an absent key. With `for_update`, writers queue instead of aborting."""
        (value,) = await self.get_all([key], for_update=for_update)
        if isinstance(value, int):
            raise ValueTypeError(f"{key} holds a counter", "FAILED", key=key)
        return value

    async def get_counter(self, key: Key, *, for_update: bool = False) -> int | None:
        (value,) = await self.get_all([key], for_update=for_update)
        if isinstance(value, bytes):
            raise ValueTypeError(f"{key} holds a byte string", key=key)
        return value

    async def get_all(
        self, keys: Iterable[Key], *, for_update: bool | Iterable[Key] = False
    ) -> list[Value | None]:
        """Reads all keys in one round trip. `for_update` applies to all, or lists some of them."""
        keys = list(keys)
        if isinstance(for_update, bool):
            update_keys, plain_keys = (keys, []) if for_update else ([], keys)
        else:
            hinted_keys = set(for_update)
            update_keys = [key for key in keys if key in hinted_keys]
            plain_keys = [key for key in keys if key not in hinted_keys]
        read = pb.Read(update_keys=map(encode_key, update_keys), keys=map(encode_key, plain_keys))
        response = await self._send_read(pb.TransactRequest(read=read))
        values = [decode_value(row) for row in response.rows.rows]
        if not update_keys or not plain_keys:
            return values
        values_by_key = dict(zip(update_keys + plain_keys, values, strict=True))
        return [values_by_key[key] for key in keys]

    async def scan(
        self,
        partition: bytes | str,
        *,
        namespace: str = "default",
        prefix: bytes | str = b"",
        start: bytes | str = b"",
        end: bytes | str | None = None,
        reverse: bool = False,
        limit: int | None = None,
    ) -> AsyncIterator[Row]:
        """Yields the rows with sort keys from `start` to before `end`, and reads them in pages."""
        async for page in self._scan_pages(
            partition, namespace, prefix, start, end, reverse, limit
        ):
            for row in page:
                yield row

    async def _scan_pages(
        self,
        partition: bytes | str,
        namespace: str,
        prefix: bytes | str,
        start: bytes | str,
        end: bytes | str | None,
        reverse: bool,
        limit: int | None,
    ) -> AsyncIterator[list[Row]]:
        if limit is not None and limit < 0:
            raise ValueError(f"expected limit >= 0, but got {limit}")
        scan = pb.Scan(
            partition=encode_key(Key(partition, namespace=namespace)),
            prefix=encode_text(prefix),
            start_sort=encode_text(start),
            end_sort=None if end is None else encode_text(end),
            reverse=reverse,
        )
        while limit != 0:
            scan.limit = _MAX_PAGE_ROW_COUNT if limit is None else min(limit, _MAX_PAGE_ROW_COUNT)
            page = (await self._send_read(pb.TransactRequest(scan=scan))).rows
            yield [
                Row(
                    Key(partition, row.sort, namespace), value, row.write_version, row.expiry_micros
                )
                for row in page.rows
                if (value := decode_value(row)) is not None
            ]
            if not page.HasField("continuation"):
                return
            scan = page.continuation
            limit = None if limit is None else limit - len(page.rows)

    def _add_write(self, write: pb.Write) -> None:
        self._require_running()
        self._writes.append(write)
        self._has_writes = True

    async def _send_read(self, request: pb.TransactRequest) -> pb.TransactResponse:
        async with self._lock:
            self._require_running()
            return await self._send_request(request)

    async def _send_request(self, request: pb.TransactRequest) -> pb.TransactResponse:
        """After any failure the attempt cannot commit, even if its body handles the exception."""
        if self._failure is not None:
            raise self._failure
        writes, self._writes = self._writes, []
        request.writes.extend(writes)
        try:
            return await self._stream.send_request(request)
        except (asyncio.CancelledError, KeyboardInterrupt):
            self._failure = RuntimeError("a read of this transaction was cancelled")
            self._is_cancelled = True
            raise
        except BaseException as error:
            self._failure = error
            raise

    async def _finish_body(self, has_raised: bool) -> None:
        """Waits for a read that the body has left running, and raises the attempt's failure.

        The exception of a body is the cause of a cancelled read, as in a TaskGroup, not its effect.
        """
        self._is_finished = True
        async with self._lock:
            if self._failure is not None and not (has_raised and self._is_cancelled):
                raise self._failure

    def _require_running(self) -> None:
        if self._is_finished:
            raise RuntimeError("the transaction is used after its body has ended")
