"""Lost messages, and real gateways and nodes that are killed, paused or stopped."""

import itertools
import json
import signal
import socket
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pytest
from conftest import FORMS, TIMEOUT_SECONDS, increment_counter, read_value, wait_until
from mocks import LossyRelay, SlowRelay

from intervalkv import IdempotencyKey, Key, OutcomeUnknownError, UnavailableError
from intervalkv import _gateway_pb2 as pb
from intervalkv._gateways import GatewayPool


class MarkedBooking:
    """A body whose commit request, and no other, contains a marker at which `relay` breaks."""

    def __init__(self, gateway, database, name, is_delivered=True):
        self.key, self.marker, self.run_count = Key(name), name[::-1].encode(), 0
        wait_for_commit = lambda: wait_until(lambda: read_value(database, self.key))  # noqa: E731
        self.relay = LossyRelay(gateway.address, self.marker, is_delivered and wait_for_commit)

    def __call__(self, transaction):
        result = increment_counter(transaction, self.key)
        transaction.put(Key(self.marker), "")
        self.run_count += 1
        return result


@pytest.mark.parametrize("is_delivered", [True, False])
@pytest.mark.parametrize("has_key", [True, False])
def test_books_once_after_a_lost_commit_message(
    open_database, gateway, database, name, is_delivered, has_key
):
    booking = MarkedBooking(gateway, database, name, is_delivered)
    session = open_database([booking.relay.address, gateway.address])
    if has_key:
        result = session.run_idempotent(IdempotencyKey("test", name), booking)
        assert (result.value, result.is_replayed) == (b"done", is_delivered)
    else:
        assert session.run_transaction(booking) == b"done"
    assert booking.relay.has_lost_message
    assert booking.run_count == (1 if is_delivered else 2)
    assert read_value(session, booking.key) == 1


def test_reports_a_lost_commit_response_as_unknown_without_a_gateway(
    open_database, gateway, database, name
):
    booking = MarkedBooking(gateway, database, name)
    isolated = open_database(booking.relay.address, timeout=5)
    with pytest.raises(OutcomeUnknownError) as failure:
        isolated.run_transaction(booking)
    with pytest.raises(UnavailableError):
        isolated.run_transaction(booking, timeout=0.2)
    # Another call with this key may have committed.
    with pytest.raises(OutcomeUnknownError):
        isolated.run_idempotent(IdempotencyKey("test", name), lambda _: b"", timeout=0.2)
    assert database.get_outcome(failure.value.transaction_id)
    assert read_value(database, booking.key) == 1


def test_commits_blind_writes_over_a_slow_link(open_database, gateway, database, name, monkeypatch):
    """The upload outlasts the timeout of a ping, and the gateway's wait for a first request."""
    key, value = Key(name), bytes(range(256)) * 5000
    # A real gateway is slow at first, and the relay accepts only one connection.
    database.run_transaction(lambda transaction: transaction.put(key, value[::-1]))
    create_connection = socket.create_connection

    def connect_with_small_buffer(*arguments):
        """On a real link, unlike the loopback, the upload blocks in the socket."""
        connection = create_connection(*arguments)
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 32 << 10)
        return connection

    monkeypatch.setattr(socket, "create_connection", connect_with_small_buffer)
    slow_session = open_database(SlowRelay(gateway.address, 110_000).address)
    slow_session.run_transaction(lambda transaction: transaction.put(key, value))
    assert database.run_transaction(lambda transaction: transaction.get(key)) == value


def run_in_parallel(function, items):
    items = list(items)
    with ThreadPoolExecutor(len(items)) as executor:
        return list(executor.map(function, items))


def test_fails_over_from_a_gateway_that_pauses(open_form, start_gateway, gateway, name):
    paused = start_gateway("--plaintext-listener")
    cases = list(itertools.product(FORMS, ("connection", "read", "commit")))
    barrier = threading.Barrier(len(cases), paused.pause, TIMEOUT_SECONDS)

    def run_case(case):
        form, phase = case
        database, key = open_form(form, [paused.address, gateway.address]), Key(name + form + phase)
        run_counter = itertools.count()

        def write(transaction):
            increment_counter(transaction, key)
            if next(run_counter) == 0 and phase == "commit":
                barrier.wait()

        if phase != "connection":
            read_value(database, key)
        if phase != "commit":
            barrier.wait()
        database.run_transaction(write)
        assert next(run_counter) == (2 if phase == "commit" else 1)
        return key

    keys = run_in_parallel(run_case, cases)
    # The gateway now receives the abandoned commits.
    paused.process.send_signal(signal.SIGCONT)
    resumed = open_form("blocking", paused.address)
    assert resumed.run_transaction(lambda view: view.get_all(keys)) == [1] * len(keys)
    paused.kill()


def test_commits_while_the_gateway_shuts_down_gracefully(open_form, start_gateway, name):
    stopped = start_gateway("--plaintext-listener")
    barrier = threading.Barrier(len(FORMS), stopped.process.terminate, TIMEOUT_SECONDS)

    def write(transaction, key):
        increment_counter(transaction, key)
        barrier.wait()
        time.sleep(4)  # This includes checks of the gateway's liveness.

    # Without another gateway, a broken stream would fail the call.
    run_in_parallel(
        lambda form: open_form(form, stopped.address).run_transaction(
            lambda transaction: write(transaction, Key(name + form))
        ),
        FORMS,
    )
    assert stopped.process.wait(TIMEOUT_SECONDS) == 0


def find_leading_node(cluster):
    shards = json.loads(cluster.run_command("status", "--json"))["shards"]
    return Counter(shard["leader_node_id"] for shard in shards).most_common(1)[0][0]


def record_outcome_queries(monkeypatch):
    """Returns a list that receives the encoded request and response of each GetOutcome."""
    queries, run_unary_call = [], GatewayPool.run_unary_call

    async def record_call(pool, index, method, request, deadline):
        response = await run_unary_call(pool, index, method, request, deadline)
        if method == "GetOutcome":
            queries.append((request, response))
        return response

    monkeypatch.setattr(GatewayPool, "run_unary_call", record_call)
    return queries


def decode_outcomes(queries):
    """Returns the transaction id of each query that has a final answer, and if it has committed."""
    outcomes = []
    for request, response in queries:
        result = pb.GetOutcomeResponse.FromString(response).WhichOneof("result")
        if result != "error":
            transaction_id = pb.GetOutcomeRequest.FromString(request).transaction_id
            outcomes.append((transaction_id, result == "committed"))
    return outcomes


def test_loses_and_repeats_no_booking_while_gateways_and_a_leader_fail(
    open_form, cluster, gateway, start_gateway, name, monkeypatch
):
    worker_count, bookings_per_worker, capacity = 33, 20, 4
    killed, paused = (start_gateway("--plaintext-listener") for _ in range(2))
    leader_id = find_leading_node(cluster)
    # Each fault follows a body, so at least that attempt's commit has no response.
    faults = {100: killed.kill, 200: paused.pause, 300: lambda: cluster.kill_node(leader_id)}
    body_counter = itertools.count()
    databases = [
        open_form(form, [killed.address, paused.address, gateway.address]) for form in FORMS
    ]
    resources = [Key(f"{name}/{index}") for index in range(256)]
    databases[0].run_transaction(lambda writer: [writer.put(r, str(capacity)) for r in resources])

    def book_shipment(database, number):
        picks = [resources[pick % len(resources)] for pick in (number, number * 7 + 1)]
        shipment = Key(f"{name}/shipment/{number}")

        def reserve(transaction):
            capacities = [int(value) for value in transaction.get_all(picks, for_update=True)]
            if min(capacities) < 1:
                return b""
            for resource, remaining in zip(picks, capacities, strict=True):
                transaction.put(resource, str(remaining - 1))
            transaction.put(shipment, "booked")
            faults.pop(next(body_counter), lambda: None)()
            return b"booked"

        if number % 3 == 0:
            result = database.run_idempotent(
                IdempotencyKey("test", f"{name}{number}"), reserve
            ).value
        else:
            result = database.run_transaction(reserve)
        return shipment, picks, result

    # An idempotent request is repeated without GetOutcome, and a fault may follow its body. So each
    # form also begins a plain transaction before the workers start, and commits it after the kill.
    start_barrier = threading.Barrier(len(FORMS) + worker_count, timeout=TIMEOUT_SECONDS)
    counter_keys = [Key(f"{name}/counter/{form}") for form in FORMS]

    def commit_after_kill(database, key):
        run_counter = itertools.count()

        def write(transaction):
            increment_counter(transaction, key)
            if next(run_counter) == 0:
                start_barrier.wait()
                killed.process.wait(TIMEOUT_SECONDS)

        database.run_transaction(write)

    def run_worker(index):
        start_barrier.wait()
        numbers = range(index * bookings_per_worker, (index + 1) * bookings_per_worker)
        return [book_shipment(databases[index % len(databases)], number) for number in numbers]

    python_queries = record_outcome_queries(monkeypatch)
    node = databases[FORMS.index("node")].node
    node.take_outcome_queries()  # Discards the queries of earlier tests.
    with ThreadPoolExecutor(len(FORMS)) as executor:
        commits = executor.map(commit_after_kill, databases, counter_keys)
        bookings = list(itertools.chain(*run_in_parallel(run_worker, range(worker_count))))
        list(commits)
    assert not faults
    paused.process.send_signal(signal.SIGCONT)
    cluster.start_nodes()
    taken_counts = Counter(pick for _, picks, result in bookings if result for pick in picks)
    assert max(taken_counts.values()) == capacity
    python_outcomes = decode_outcomes(python_queries)
    node_outcomes = decode_outcomes(node.take_outcome_queries())
    assert python_outcomes
    assert node_outcomes
    for database in databases:
        for transaction_id, is_committed in python_outcomes + node_outcomes:
            assert database.get_outcome(transaction_id) == is_committed
        assert [read_value(database, key) for key in counter_keys] == [1] * len(FORMS)
        shipments = database.run_snapshot(lambda view: view.get_all([each[0] for each in bookings]))
        assert shipments == [result or None for _, _, result in bookings]
        capacities = database.run_snapshot(lambda view: view.get_all(resources))
        assert list(map(int, capacities)) == [capacity - taken_counts[r] for r in resources]
    paused.kill()
