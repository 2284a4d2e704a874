"""Runs the cases of run.py on one form of the Python package. Arguments: FORM ADDRESS."""

import asyncio
import random
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from intervalkv import AsyncDatabase, Database, Key


def draw_keys(key_count, value):
    key_range = 1_000_000 if key_count > 1 else 16
    return [Key(f"{len(value)}/{random.randrange(key_range)}") for _ in range(key_count)]


def run_blocking_case(database, key_count, value, concurrency, deadline):
    def book(transaction):
        transaction.get_all(keys := draw_keys(key_count, value), for_update=True)
        for key in keys:
            transaction.put(key, value)

    def run_worker(_):
        count = 0
        while time.monotonic() < deadline:
            database.run_transaction(book)
            count += 1
        return count

    with ThreadPoolExecutor(concurrency) as executor:
        return sum(executor.map(run_worker, range(concurrency)))


async def run_async_case(database, key_count, value, concurrency, deadline):
    async def book(transaction):
        await transaction.get_all(keys := draw_keys(key_count, value), for_update=True)
        for key in keys:
            transaction.put(key, value)

    async def run_worker():
        count = 0
        while time.monotonic() < deadline:
            await database.run_transaction(book)
            count += 1
        return count

    return sum(await asyncio.gather(*(run_worker() for _ in range(concurrency))))


form, address = sys.argv[1:]
session = (Database if form == "blocking" else AsyncDatabase)(address)
with asyncio.Runner() as runner:
    for line in sys.stdin:
        key_count, value_bytes, concurrency, seconds = map(int, line.split())
        case = (
            session,
            key_count,
            random.randbytes(value_bytes),
            concurrency,
            time.monotonic() + seconds,
        )
        print(
            run_blocking_case(*case) if form == "blocking" else runner.run(run_async_case(*case)),
            flush=True,
        )
