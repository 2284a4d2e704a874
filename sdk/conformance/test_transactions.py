"""What every form does without a fault."""

import random
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest
from conftest import read_value, wait_until

from intervalkv import (
    BoundViolatedError,
    DatabaseError,
    Feed,
    FeedNotFoundError,
    IdempotencyKey,
    IdempotencyMismatchError,
    InvalidRequestError,
    Key,
    OutcomeUnknownError,
    UnavailableError,
    ValueTypeError,
)


@pytest.fixture(scope="module")
def java_rows(cluster):
    cluster.run_command("put", "java", "größe", "--sort", "é", "--namespace", "other")
    cluster.run_command("put", "java", 2**53 + 1, "--counter")
    return {Key("java", "é", "other"): "größe".encode(), Key("java"): 2**53 + 1}


def test_reads_the_rows_of_java(database, java_rows):
    assert database.run_snapshot(lambda view: view.get_all(list(java_rows))) == [
        *java_rows.values()
    ]


def test_distinguishes_absent_empty_and_zero(database, name):
    empty, zero, deleted = (Key(name, sort, "other") for sort in "abc")

    def write(transaction):
        transaction.put(empty, b"")
        transaction.put_counter(zero, 0)
        transaction.put(deleted, "x")
        transaction.delete(deleted)
        return transaction.get_all([empty, zero, deleted], for_update=[zero])

    assert database.run_transaction(write) == [b"", 0, None]
    assert database.run_snapshot(lambda view: view.get_counter(zero)) == 0
    assert database.run_snapshot(lambda view: view.get(empty)) == b""
    with pytest.raises(DatabaseError, match="holds a counter"):
        database.run_snapshot(lambda view: view.get(zero))
    with pytest.raises(ValueTypeError):
        database.run_snapshot(lambda view: view.get_counter(empty))


def test_scans_across_pages(database, name):
    sorts = [b"%04d" % index for index in range(2500)]
    database.run_transaction(lambda writer: [writer.put(Key(name, sort), sort) for sort in sorts])

    def scan(**arguments):
        rows = database.run_snapshot(lambda view: list(view.scan(name, **arguments)))
        assert all(row.key == Key(name, row.value) and row.write_version > 0 for row in rows)
        return [row.value for row in rows]

    assert scan() == sorts
    assert scan(reverse=True, limit=1200) == sorts[:1299:-1]
    assert scan(start="0998", end="1001") == sorts[998:1001]
    assert scan(prefix="24") == sorts[2400:]
    assert scan(limit=0) == scan(end="") == scan(namespace="other") == []


def test_keeps_the_bounds_of_a_counter(database, name):
    key = Key(name)
    database.run_transaction(lambda transaction: transaction.put_counter(key, 1))
    database.run_transaction(lambda transaction: transaction.add(key, -1, minimum=0))
    for delta, bounds in ((-1, {"minimum": 0}), (1, {"maximum": 0})):
        with pytest.raises(BoundViolatedError) as failure:
            database.run_transaction(lambda writer, d=delta, b=bounds: writer.add(key, d, **b))
        assert failure.value.key == key
    with pytest.raises(ValueError, match=r"range|64-bit"):
        database.run_transaction(lambda transaction: transaction.put_counter(key, 2**63))
    assert read_value(database, key) == 0


def test_deletes_a_row_after_its_time_to_live(database, name):
    def write(transaction):
        for sort, ttl in (("brief", 0.0001), ("hour", 3600), ("permanent", None)):
            transaction.put(Key(name, sort), "", ttl=ttl)

    start_time = time.time()
    database.run_transaction(write)
    wait_until(lambda: read_value(database, Key(name, "brief")) is None)
    hour, permanent = database.run_snapshot(lambda view: list(view.scan(name)))
    assert start_time - 60 < hour.expiry_micros / 1e6 - 3600 < time.time() + 60
    assert permanent.expiry_micros == 0
    with pytest.raises(ValueError, match="ttl"):
        database.run_transaction(lambda transaction: transaction.put(Key(name), "", ttl=0))


def test_runs_the_body_again_after_a_conflict(database, name):
    key, seen_values = Key(name), []

    def write(transaction):
        seen_values.append(transaction.get(key))
        if len(seen_values) == 1:
            database.run_transaction(lambda other: other.put(key, "5"))
        transaction.put(key, f"after {seen_values[-1]}")

    database.run_transaction(write)
    assert read_value(database, key) == b"after b'5'"


def test_loses_no_update_of_bodies_that_swallow_every_exception(database, name):
    key = Key(name)

    def increment(transaction):
        value = -1000
        with suppress(BaseException):
            value = transaction.get_counter(key) or 0
            transaction.get(Key(name + "other"))
        transaction.put_counter(key, value + 1)

    with ThreadPoolExecutor(8) as executor:
        list(executor.map(lambda _: database.run_transaction(increment), range(80)))
    assert read_value(database, key) == 80


def test_writes_nothing_if_the_body_raises(database, name):
    escaped = []

    def fail(transaction):
        escaped.append(transaction)
        transaction.put(Key(name), "x")
        transaction.get(Key(name))
        raise KeyError

    with pytest.raises(KeyError):
        database.run_transaction(fail)
    assert read_value(database, Key(name)) is None
    with pytest.raises(RuntimeError, match="after its body"):
        escaped[0].put(Key(name), "late")


def test_passes_more_bytes_than_the_flow_control_windows(database, name):
    value = random.randbytes(4 << 20)
    keys = [Key(name, sort) for sort in "ab"]
    database.run_transaction(lambda writer: [writer.put(key, value) for key in keys])
    assert database.run_snapshot(
        lambda view: all(view.get_all(keys) == [value] * 2 for _ in range(5))
    )


@pytest.mark.parametrize("value_count", [1, 5])
def test_refuses_oversized_writes(database, name, value_count):
    def write(transaction):
        for index in range(value_count):
            transaction.put(Key(name, str(index)), bytes(5 << 20))

    with pytest.raises(InvalidRequestError) as failure:
        database.run_transaction(write)
    assert failure.value.code == "LIMIT_EXCEEDED"


@pytest.mark.parametrize("has_read", [False, True])
def test_commits_no_running_call_after_a_failed_repetition(
    database, open_form, gateway, name, has_read
):
    key = IdempotencyKey("test.booking", name, b"request")
    other_database = open_form("blocking", gateway.address)
    failures = []

    def fail(_):
        raise KeyError

    def book(transaction):
        if has_read:
            transaction.get(Key(name))
        if not failures:
            with ThreadPoolExecutor(1) as executor:
                repetition = executor.submit(other_database.run_idempotent, key, fail)
                failures.append(repetition.exception())
        transaction.put(Key(name), b"booked")
        return b"booked"

    with pytest.raises(OutcomeUnknownError):
        database.run_idempotent(key, book)
    assert isinstance(failures[0], KeyError)
    assert database.run_transaction(lambda transaction: transaction.get(Key(name))) is None
    assert database.run_idempotent(key, book).value == b"booked"


def test_commits_a_repetition_in_a_new_process(open_database, gateway, name):
    key = IdempotencyKey("test.booking", name, b"request")

    def fail(_):
        raise KeyError

    def repeat_request():
        with suppress(OutcomeUnknownError):
            return open_database(gateway.address).run_idempotent(key, lambda _: b"booked")

    with pytest.raises(KeyError):
        open_database(gateway.address).run_idempotent(key, fail)
    wait_until(repeat_request)


def test_commits_an_idempotent_request_once(database, name):
    key = IdempotencyKey("test.booking", name, b"request")

    def fail(transaction):
        transaction.put_counter(Key(name), 100)
        raise KeyError

    def book(transaction):
        count = (transaction.get_counter(Key(name)) or 0) + 1
        transaction.put_counter(Key(name), count)
        return b"%d" % count

    with pytest.raises(KeyError):
        database.run_idempotent(key, fail)
    first = database.run_idempotent(key, book)
    assert (first.value, first.is_replayed) == (b"1", False)
    for body in (book, fail):
        replay = database.run_idempotent(key, body)
        assert (replay.value, replay.version, replay.is_replayed) == (b"1", first.version, True)
    with pytest.raises(IdempotencyMismatchError):
        database.run_idempotent(IdempotencyKey("test.booking", name, b"other"), book)
    with pytest.raises(InvalidRequestError):
        database.run_idempotent(IdempotencyKey("", name), book)
    assert read_value(database, Key(name)) == 1


def test_orders_a_session_after_a_token_and_survives_a_wrong_one(open_database, gateway, name):
    writer, reader = open_database(gateway.address), open_database(gateway.address)
    writer.run_transaction(lambda transaction: transaction.put(Key(name), "x"))
    with pytest.raises(InvalidRequestError):
        read_value(reader, Key(name), after="zzz")
    assert reader.run_snapshot(lambda view: view.get(Key(name)), after=writer.session_token) == b"x"
    assert reader.session_token >= writer.session_token > ""


@pytest.fixture(scope="module")
def feed_namespace(cluster):
    cluster.run_command("feed", "create", "followed")
    return "followed"


def test_follows_a_feed_in_parts(database, feed_namespace, name):
    keys = [Key(f"{name}{index}", namespace=feed_namespace) for index in range(8)]

    def run_writes(step, write):
        body = lambda writer: [write(writer, key) for key in keys] and b""  # noqa: E731
        return database.run_idempotent(IdempotencyKey("test", name + step), body).version

    start_version = run_writes("0", lambda writer, key: writer.put(key, "skipped"))
    put_version = run_writes("1", lambda writer, key: writer.put_counter(key, 0))
    delete_version = run_writes("2", lambda writer, key: writer.delete(key))
    changes = []
    for part in range(2):
        for page in database.follow_changes(Feed(feed_namespace, start_version, part, 2)):
            changes += [(change.key, change.version, change.value) for change in page.changes]
            if page.watermark >= delete_version:
                assert database.read_changes(page.cursor).changes == []
                break
    assert sorted(changes, key=lambda change: change[0].partition) == [
        change for key in keys for change in ((key, put_version, 0), (key, delete_version, None))
    ]
    for feed in (Feed("unfollowed"), Feed(None)):
        with pytest.raises(FeedNotFoundError):
            database.read_changes(feed)


@pytest.mark.parametrize(
    ("addresses", "timeout"),
    [("", 1), ("host", 1), ("host:65536", 1), ("host:1", 0), ("host:1", 121)],
)
def test_refuses_invalid_arguments(open_database, addresses, timeout):
    with pytest.raises(ValueError, match="expected"):
        open_database(addresses, timeout=timeout)


def test_refuses_calls_after_the_close(database):
    def close_and_read(transaction):
        transaction.get(Key("closed"))
        database.close()
        transaction.get(Key("closed"))

    with pytest.raises(UnavailableError, match="closed"):
        database.run_transaction(close_and_read)
    with pytest.raises(RuntimeError, match="closed"):
        database.run_transaction(lambda _: None)
    # An earlier call with this key may have committed.
    with pytest.raises(OutcomeUnknownError, match="closed"):
        database.run_idempotent(IdempotencyKey("test", "closed"), lambda _: b"")
