"""The manual's programs, and what only one language can do to a transaction."""

import asyncio
import os
import random
import re
import subprocess
import sys
import time
from contextlib import suppress

import pytest
from conftest import APPLICATION_DIRECTORY, ROOT, TIMEOUT_SECONDS, read_value

from intervalkv import AsyncDatabase, Database, IdempotencyKey, Key, OutcomeUnknownError
from intervalkv._grpc import Connection


def run_program(language, program):
    path = APPLICATION_DIRECTORY / ("main.py" if language == "python" else "main.mjs")
    path.write_text(program)
    command = [sys.executable if language == "python" else "node", path]
    return subprocess.check_output(command, text=True, timeout=TIMEOUT_SECONDS)


@pytest.mark.parametrize("language", ["python", "js"])
def test_runs_the_reservation_of_the_manual(gateway, language):
    manual = (ROOT / "docs" / "packages.md").read_text()
    program = re.search(f"```{language}\n(.*?)```", manual, re.DOTALL)[1]
    assert len(program.splitlines()) < 25
    output = run_program(language, program.replace("127.0.0.1:7300", gateway.address))
    assert output.lower().split() == ["true", "false"]


def test_orders_concurrent_promises_and_exits_without_a_close(gateway, name):
    program = f"""
        import {{ Database }} from 'intervalkv';
        const database = await Database.open('{gateway.address}', {{ timeoutMs: 90000 }});
        const keys = ['a', 'b'].map((sort) => ({{ partition: '{name}', sort }}));
        const increment = (transaction) => Promise.all(keys.map(async (key) =>
          transaction.putCounter(key, ((await transaction.getCounter(key)) ?? 0n) + 1n)));
        await Promise.all(Array.from({{ length: 30 }}, () => database.runTransaction(increment)));
        const readAll = () => database.runTransaction((view) => view.getAll(keys));
        const results = await Promise.all(Array.from({{ length: 1200 }}, readAll));
        console.log([...new Set(results.map(String))], await database.runTransaction((writer) => {{
          const earlierRead = writer.getCounter(keys[0]);
          writer.delete(keys[0]);
          return earlierRead;
        }}));
    """
    assert run_program("js", program) == "[ '30,30' ] 30n\n"


def test_reports_each_commit_that_a_close_in_a_signal_handler_interrupts(open_form, gateway, name):
    """The handler runs between the wait for the response of the commit and its read."""
    database, is_committing = open_form("blocking", gateway.address), False

    def write_row(transaction):
        nonlocal is_committing
        transaction.get(Key(name))
        transaction.put(Key(name), b"booked")
        is_committing = True

    def run_handler(frame, event, _):
        if is_committing and event == "return" and frame.f_code.co_name == "select":
            sys.setprofile(None)
            database.close()

    sys.setprofile(run_handler)
    try:
        database.run_transaction(write_row)
    except OutcomeUnknownError as error:
        assert error.transaction_id
    finally:
        sys.setprofile(None)
    with pytest.raises(RuntimeError, match="closed"):
        database.run_transaction(write_row)


@pytest.mark.parametrize("token", [None, b"token", "\ud800"])
def test_claims_no_failure_of_a_request_with_an_invalid_token(open_form, gateway, name, token):
    with pytest.raises(OutcomeUnknownError):
        open_form("blocking", gateway.address).run_idempotent(
            IdempotencyKey("test", name), lambda _: b"", after=token
        )


def test_refuses_a_misspelled_option_in_javascript(open_form, gateway, name):
    with pytest.raises(TypeError, match="but got min"):
        open_form("node", gateway.address).run_transaction(
            lambda writer: writer.add(Key(name), -1, min=0)
        )


def test_runs_concurrent_tasks_and_concurrent_reads(gateway, name):
    keys = [Key(name, "1"), Key(name, "2")]

    async def increment(transaction):
        async with asyncio.TaskGroup() as group:
            reads = [group.create_task(transaction.get_counter(key)) for key in keys]
        for key, read in zip(keys, reads, strict=True):
            transaction.put_counter(key, (read.result() or 0) + 1)

    async def run():
        async with AsyncDatabase(gateway.address, timeout=TIMEOUT_SECONDS) as database:
            await asyncio.gather(*(database.run_transaction(increment) for _ in range(30)))
            # These exceed the streams of one connection.
            reads = (database.run_transaction(lambda view: view.get_all(keys)) for _ in range(1200))
            return await asyncio.gather(*reads)

    assert asyncio.run(run()) == [[30, 30]] * 1200


def test_commits_nothing_after_a_cancelled_read(gateway, name):
    async def write(transaction):
        transaction.put(Key(name), "x")
        with suppress(TimeoutError):
            async with asyncio.timeout(0):
                await transaction.get(Key(name))

    async def run():
        async with AsyncDatabase(gateway.address, timeout=TIMEOUT_SECONDS) as database:
            with pytest.raises(RuntimeError, match="cancelled"):
                await database.run_transaction(write)
            return await database.run_transaction(lambda view: view.get(Key(name)))

    assert asyncio.run(run()) is None


@pytest.mark.parametrize("is_idempotent", [False, True])
def test_raises_the_exception_that_made_a_task_group_cancel_a_read(gateway, name, is_idempotent):
    run_count = 0

    async def check_bin(transaction):
        await transaction.get(Key(name))
        raise LookupError

    async def reserve(transaction):
        nonlocal run_count
        run_count += 1
        async with asyncio.TaskGroup() as group:
            group.create_task(check_bin(transaction))
            group.create_task(check_bin(transaction))

    async def run():
        async with AsyncDatabase(gateway.address, timeout=TIMEOUT_SECONDS) as database:
            if is_idempotent:
                await database.run_idempotent(IdempotencyKey("bins", name), reserve)
            else:
                await database.run_transaction(reserve)

    with pytest.raises(ExceptionGroup) as failure:
        asyncio.run(run())
    assert [type(error) for error in failure.value.exceptions] == [LookupError]
    assert run_count == 1


def test_rolls_back_after_a_keyboard_interrupt_or_an_async_body(open_form, gateway, name):
    database, escaped = open_form("blocking", gateway.address), []

    def interrupt(transaction):
        escaped.append(transaction)
        transaction.put(Key(name), "x")
        transaction.get(Key(name))
        raise KeyboardInterrupt

    with pytest.raises(KeyboardInterrupt):
        database.run_transaction(interrupt)
    with pytest.raises(RuntimeError, match="after its body"):
        escaped[0].put(Key(name), "late")
    with pytest.raises(TypeError, match="AsyncDatabase"):
        database.run_transaction(lambda _: asyncio.sleep(0))
    assert read_value(database, Key(name)) is None


def test_refuses_the_sockets_of_another_process(gateway, monkeypatch):
    with Database(gateway.address, timeout=TIMEOUT_SECONDS) as database:
        read_value(database, Key("fork"))
        monkeypatch.setattr(os, "getpid", lambda: -1)
        with pytest.raises(RuntimeError, match="before a fork"):
            read_value(database, Key("fork"))


class RecordingConnection(Connection):
    exchange_messages = _close_socket = _wake_caller = lambda *_: None


def test_parses_any_frames_in_any_split_without_an_exception():
    generator = random.Random(1)
    message_count = 0

    def create_frame():
        payloads = (b"\0\0\0\0\2ab", b"\0\0\0", b"\x88", b"\0\4\0\0\0\1", b"\0\0\0\1")
        payload = generator.choice([*payloads, generator.randbytes(generator.randrange(13))])
        kind = generator.choice([0, 0, 0, *range(11)])
        flags = generator.choice([0, 0, 4, generator.randrange(256)])
        return (
            bytes([0, 0, len(payload), kind, flags, 0, 0, 0, generator.choice([0, 1, 1, 3])])
            + payload
        )

    def parse_input(data, chunk_size):
        connection = RecordingConnection("host:1", False)
        call = connection.try_start_call("/", time.monotonic() + 1)
        connection._add_message(call, bytes(70_000), False)
        for start in range(0, len(data), chunk_size):
            connection._handle_input(data[start : start + chunk_size])
        return list(call.messages), str(call.error), connection._take_output()

    for _ in range(10_000):
        data = b"".join(create_frame() for _ in range(6))
        result = parse_input(data, len(data))
        assert parse_input(data, generator.randint(1, 20)) == result
        message_count += len(result[0])
    assert message_count > 100
