"""Keys, rows, changes and results."""

from dataclasses import dataclass

from intervalkv import _gateway_pb2 as pb

Value = bytes | int
"""A byte string, or a counter."""


def encode_text(text: bytes | str) -> bytes:
    """Returns the UTF-8 bytes of a string. Other types than str and bytes are refused."""
    if isinstance(text, str):
        return text.encode()
    if not isinstance(text, bytes):
        raise TypeError(f"expected bytes or str, but got {type(text).__name__}")
    return text


@dataclass(frozen=True, slots=True, init=False)
class Key:
    """The partition selects the shard, and the sort key orders the rows of a partition."""

    partition: bytes
    sort: bytes
    namespace: str

    def __init__(self, partition: bytes | str, sort: bytes | str = b"", namespace: str = "default"):
        object.__setattr__(self, "partition", encode_text(partition))
        object.__setattr__(self, "sort", encode_text(sort))
        object.__setattr__(self, "namespace", namespace)


def encode_key(key: Key) -> pb.Key:
    return pb.Key(namespace=key.namespace, partition=key.partition, sort=key.sort)


def decode_key(key: pb.Key) -> Key:
    return Key(key.partition, key.sort, key.namespace or "default")


@dataclass(frozen=True, slots=True)
class Row:
    """`write_version` is 0 if none is recorded, and -1 for a write of the same attempt.

    `expiry_micros` counts from the Unix epoch, and is 0 for a row without a time to live.
    """

    key: Key
    value: Value
    write_version: int
    expiry_micros: int


def decode_value(row: pb.Row | pb.Change) -> Value | None:
    kind = row.WhichOneof("value")
    value: Value | None = None if kind is None else row.data if kind == "data" else row.counter
    return value


@dataclass(frozen=True, slots=True)
class IdempotencyKey:
    """Names one request, such as an order, within the operation `scope`.

    `request` is its content: a repetition with other bytes raises IdempotencyMismatchError.
    """

    scope: str
    name: str
    request: bytes = b""


@dataclass(frozen=True, slots=True)
class IdempotentResult:
    """If `is_replayed` is set, `value` and `version` are those of an earlier commit."""

    value: bytes
    version: int
    is_replayed: bool


@dataclass(frozen=True, slots=True)
class Feed:
    """The start of a change feed, or of one of `part_count` parts of its keys.

    A `namespace` of None selects the feed of all namespaces. An `after_version` of 0 selects the
    oldest retained change.
    """

    namespace: str | None = "default"
    after_version: int = 0
    part: int = 0
    part_count: int = 1


@dataclass(frozen=True, slots=True)
class Change:
    """`value` is None for a delete. `expiry_micros` is that of a Row."""

    key: Key
    version: int
    value: Value | None
    expiry_micros: int


@dataclass(frozen=True, slots=True)
class ChangePage:
    """This page and the earlier ones have every change through the version `watermark`."""

    changes: list[Change]
    cursor: str
    watermark: int
    is_caught_up: bool


def encode_feed_start(start: Feed | str) -> pb.ReadChangesRequest:
    if isinstance(start, str):
        if not start:
            raise ValueError("expected a cursor, but got an empty string")
        return pb.ReadChangesRequest(cursor=start)
    return pb.ReadChangesRequest(
        namespace=start.namespace,
        all_namespaces=start.namespace is None,
        after_version=start.after_version,
        part=start.part,
        part_count=start.part_count,
    )


def decode_page(page: pb.ChangePage) -> ChangePage:
    changes = [
        Change(decode_key(each.key), each.version, decode_value(each), each.expiry_micros)
        for each in page.changes
    ]
    return ChangePage(changes, page.cursor, page.watermark, page.caught_up)
