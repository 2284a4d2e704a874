"""Gives the asyncio form and the Node.js package the interface of the blocking `Database`.

The bodies run on the test's thread. The adapters only pass calls on, and never retry.
"""

import asyncio
import base64
import inspect
import itertools
import json
import subprocess
import threading
from concurrent.futures import Future
from queue import SimpleQueue

import intervalkv
from intervalkv import Change, ChangePage, IdempotentResult, Key, Row
from intervalkv import _gateway_pb2 as pb
from intervalkv._errors import decode_error


class AsyncioAdapter:
    """Wraps an AsyncDatabase or an AsyncTransaction."""

    def __init__(self, target, loop):
        self.target, self.loop = target, loop

    def __getattr__(self, name):
        member = getattr(self.target, name)
        if name.startswith("run_"):
            return lambda *args, **options: self.run_bodies(member, *args, **options)
        if inspect.isasyncgenfunction(member):
            return lambda *args, **options: self.iterate_items(member(*args, **options))
        if inspect.iscoroutinefunction(member):
            return lambda *args, **options: self.start_task(member(*args, **options)).result()
        return member

    def start_task(self, coroutine):
        return asyncio.run_coroutine_threadsafe(coroutine, self.loop)

    def iterate_items(self, items):
        async def take_next():
            return await anext(items, None)

        while (item := self.start_task(take_next()).result()) is not None:
            yield item

    def run_bodies(self, method, *args, **options):
        attempts = SimpleQueue()

        async def pass_attempt(transaction):
            attempts.put((transaction, result := Future()))
            return await asyncio.wrap_future(result)

        call = self.start_task(method(*args[:-1], pass_attempt, **options))
        call.add_done_callback(lambda _: attempts.put(None))
        for transaction, result in iter(attempts.get, None):
            try:
                result.set_result(args[-1](AsyncioAdapter(transaction, self.loop)))
            except BaseException as error:
                result.set_exception(error)
        return call.result()


class NodeProcess:
    def __init__(self, script):
        self.process = subprocess.Popen(
            ["node", script], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
        )
        self.ids = itertools.count()
        self.queues = {}
        self.lock = threading.Lock()
        threading.Thread(target=self.read_messages, daemon=True).start()

    def read_messages(self):
        for line in self.process.stdout:
            message = json.loads(line, object_hook=decode_json_value)
            self.queues[message["id"]].put(message)
        for queue in list(self.queues.values()):
            queue.put({"error": {"name": "Error", "message": "Node.js has exited"}})

    def send_message(self, **message):
        line = json.dumps(message, default=lambda data: {"$bytes": base64.b64encode(data).decode()})
        with self.lock:
            print(line, file=self.process.stdin, flush=True)

    def call_method(self, target, method, *args, body=None):
        call_id = next(self.ids)
        queue = self.queues[call_id] = SimpleQueue()
        self.send_message(id=call_id, target=target, method=method, args=args)
        result = body_error = None
        while "transaction" in (message := queue.get()):
            try:
                result = body(NodeTransaction(self, message["transaction"]))
                sent_result = result if isinstance(result, bytes) else None
                self.send_message(id=call_id, method="finishBody", result=sent_result)
            except Exception as error:
                body_error = error
                self.send_message(id=call_id, method="finishBody", hasFailed=True)
        del self.queues[call_id]
        if error := message.get("error"):
            raise body_error if error["name"] == "BodyError" else convert_error(error)
        return result if body and method != "runIdempotent" else message.get("result")

    def take_outcome_queries(self):
        """Returns the encoded request and response of each GetOutcome since the last call."""
        return self.call_method(1, "takeOutcomeQueries")

    def iterate_items(self, generator):
        while not (step := self.call_method(generator, "next"))["done"]:
            yield step["value"]


class NodeDatabase:
    def __init__(self, node, addresses, tls_directory=None, timeout=10):
        self.node = node
        options = encode_options(timeout, tlsDirectory=tls_directory and str(tls_directory))
        try:
            self.handle = node.call_method(0, "open", addresses, options)
        except RuntimeError as error:
            raise ValueError(str(error)) from None

    @property
    def session_token(self):
        return self.call_method("sessionToken")

    def call_method(self, method, *args, body=None):
        return self.node.call_method(self.handle, method, *args, body=body)

    def run_transaction(self, body, **options):
        return self.call_method("runTransaction", "$body", encode_options(**options), body=body)

    def run_snapshot(self, body, **options):
        return self.call_method("runSnapshot", "$body", encode_options(**options), body=body)

    def run_idempotent(self, key, body, **options):
        key = {"scope": key.scope, "name": key.name, "request": key.request}
        result = self.call_method(
            "runIdempotent", key, "$body", encode_options(**options), body=body
        )
        return IdempotentResult(result["value"], result["version"], result["isReplayed"])

    def get_outcome(self, transaction_id, **options):
        return self.call_method("getOutcome", transaction_id, encode_options(**options))

    def read_changes(self, start):
        return decode_page(self.call_method("readChanges", encode_feed_start(start)))

    def follow_changes(self, start):
        generator = self.call_method("followChanges", encode_feed_start(start))
        return map(decode_page, self.node.iterate_items(generator))

    def close(self):
        self.call_method("close")


class NodeTransaction:
    def __init__(self, node, handle):
        self.node, self.handle = node, handle

    def call_method(self, method, *args):
        return self.node.call_method(self.handle, method, *args)

    def get(self, key, for_update=False):
        return self.call_method("get", encode_key(key), {"forUpdate": for_update})

    def get_counter(self, key, for_update=False):
        return self.call_method("getCounter", encode_key(key), {"forUpdate": for_update})

    def get_all(self, keys, for_update=False):
        flags = for_update if isinstance(for_update, bool) else [key in for_update for key in keys]
        return self.call_method("getAll", list(map(encode_key, keys)), {"forUpdate": flags})

    def scan(self, partition, **options):
        for row in self.node.iterate_items(self.call_method("scan", partition, options)):
            yield Row(Key(**row["key"]), row["value"], row["writeVersion"], row["expiryMicros"])

    def put(self, key, value, ttl=None):
        self.call_method("put", encode_key(key), value, {"ttlMs": ttl and ttl * 1000})

    def put_counter(self, key, value):
        self.call_method("putCounter", encode_key(key), encode_integer(value))

    def add(self, key, delta, **bounds):
        self.call_method("add", encode_key(key), delta, bounds)

    def delete(self, key):
        self.call_method("delete", encode_key(key))


def decode_json_value(fields):
    if "$bytes" in fields:
        return base64.b64decode(fields["$bytes"])
    return int(fields["$integer"]) if "$integer" in fields else fields


def encode_integer(value):
    return {"$integer": str(value)}


def encode_key(key):
    return {"partition": key.partition, "sort": key.sort, "namespace": key.namespace}


def encode_options(timeout=None, **options):
    return options | {"timeoutMs": timeout and timeout * 1000}


def encode_feed_start(start):
    if isinstance(start, str):
        return start
    return {
        "namespace": start.namespace,
        "allNamespaces": start.namespace is None,
        "afterVersion": encode_integer(start.after_version),
        "part": start.part,
        "partCount": start.part_count,
    }


def decode_page(page):
    changes = [
        Change(Key(**c["key"]), c["version"], c.get("value"), c["expiryMicros"])
        for c in page["changes"]
    ]
    return ChangePage(changes, page["cursor"], page["watermark"], page["isCaughtUp"])


def convert_error(error):
    if error["name"] != "DatabaseError":
        classes = {"RangeError": ValueError, "TypeError": TypeError}
        return classes.get(error["name"], RuntimeError)(error["message"])
    message = pb.Error(code=error["code"], message=error["message"], key=error.get("key"))
    return decode_error(message, error.get("transactionId", ""))


def create_openers(node, loop):
    """Returns a function that opens a database for the name of each form."""
    return {
        "blocking": intervalkv.Database,
        "asyncio": lambda *a, **options: AsyncioAdapter(
            intervalkv.AsyncDatabase(*a, **options), loop
        ),
        "node": lambda *a, **options: NodeDatabase(node, *a, **options),
    }
