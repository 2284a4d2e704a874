"""The choice of a gateway, and answers that a real one rarely gives."""

import time
from contextlib import suppress
from functools import partial

import grpc
import pytest
from conftest import read_value, wait_until
from mocks import MockGateway

from intervalkv import (
    IdempotencyKey,
    Key,
    OutcomeUnknownError,
    PermissionDeniedError,
    UnavailableError,
)

KEY = Key("key")


def assert_unavailable(database):
    with pytest.raises(UnavailableError):
        read_value(database, KEY)


def try_read(database):
    with suppress(UnavailableError):
        return read_value(database, KEY)


def test_leaves_a_gateway_that_cannot_reach_the_cluster(open_database):
    with MockGateway(is_cut_off=True) as first, MockGateway("second") as second:
        database = open_database([first.address, second.address])
        assert_unavailable(database)
        assert read_value(database, KEY) == b"second"


def test_returns_to_a_failed_gateway_only_if_it_reaches_the_cluster(open_database):
    with MockGateway("first", True) as first, MockGateway("second", True) as second:
        database = open_database([first.address, second.address])
        assert_unavailable(database)
        assert_unavailable(database)
        wait_until(lambda: first.stream_count == 2)
        second.is_cut_off = False
        assert read_value(database, KEY) == b"second"
        first.is_cut_off, second.is_cut_off = False, True
        wait_until(lambda: try_read(database) == b"first")


def test_does_not_return_to_a_failed_gateway_if_a_stream_breaks_after_the_timeout(open_database):
    with MockGateway(is_cut_off=True) as first, MockGateway("second") as second:
        database = open_database([first.address, second.address])
        assert_unavailable(database)
        second.answer_request = lambda *_: time.sleep(0.5)
        with pytest.raises(UnavailableError):
            read_value(database, KEY, timeout=0.3)
        second.answer_request = second.answer_read
        assert read_value(database, KEY) == b"second"


def test_ignores_a_late_error_of_a_former_gateway(open_database):
    with (
        MockGateway(is_cut_off=True) as first,
        MockGateway("second", True) as second,
        MockGateway("third") as third,
    ):
        database = open_database([first.address, second.address, third.address])

        def fail_two_calls():
            first.before_response = lambda: None
            assert_unavailable(database)
            assert_unavailable(database)
            second.is_cut_off = False

        first.before_response = fail_two_calls
        assert_unavailable(database)
        assert read_value(database, KEY) == b"third"


def test_opens_no_stream_before_the_first_request_of_a_body(open_database):
    with MockGateway() as mock:
        database = open_database(mock.address)

        def read(transaction):
            read_value(database, KEY)  # A stream of the outer body would arrive before this one.
            assert mock.stream_count == 1
            transaction.get(KEY)

        database.run_transaction(read)
        assert mock.stream_count == 2


def test_sends_no_first_request_after_the_timeout(open_database):
    def write(transaction):
        time.sleep(0.01)
        transaction.put(KEY, "1")

    with MockGateway() as mock, pytest.raises(UnavailableError, match="before the first request"):
        open_database(mock.address, timeout=0.001).run_transaction(write)


def test_names_the_broken_stream_if_its_repetition_is_too_late(open_database):
    def read(transaction):
        time.sleep(2 * mock.stream_count)
        transaction.get(KEY)

    with MockGateway() as mock, pytest.raises(UnavailableError, match="overheated"):
        mock.answer_request = lambda _, context: context.abort(
            grpc.StatusCode.INTERNAL, "overheated"
        )
        open_database(mock.address, timeout=2).run_transaction(read)


@pytest.mark.parametrize("trigger", ["close", "unknown id", "late refusal"])
def test_keeps_an_outcome_unknown_if_its_query_fails(open_database, gateway, trigger):
    def answer_request(request, context):
        if not request.HasField("commit"):
            return {"transaction_id": "id"}
        if trigger == "close":
            database.close()
        if trigger == "late refusal":
            context.abort(grpc.StatusCode.UNAUTHENTICATED, "expired")
        return {"transaction_id": "id", "error": {"code": "OUTCOME_UNKNOWN"}}

    with MockGateway() as mock:
        mock.answer_request = answer_request
        database = open_database([mock.address, gateway.address])
        with pytest.raises(OutcomeUnknownError) as failure:
            database.run_transaction(lambda transaction: transaction.put(KEY, ""))
        assert (failure.value.transaction_id, mock.stream_count) == ("id", 1)


def test_reports_a_refused_certificate_without_a_retry(open_database):
    with MockGateway() as mock:
        status = grpc.StatusCode.UNAUTHENTICATED
        mock.answer_request = lambda _, context: context.abort(status, "100% expired")
        database = open_database(mock.address)
        with pytest.raises(PermissionDeniedError, match="100% expired"):
            read_value(database, KEY)
        # The gateway has not fenced earlier requests with the key.
        with pytest.raises(OutcomeUnknownError, match="100% expired"):
            database.run_idempotent(IdempotencyKey("test", "name"), lambda _: b"")
        assert mock.stream_count == 2


def test_reports_an_exception_of_an_idempotent_body_only_once_it_is_settled(open_database):
    def fail(transaction):
        raise KeyError

    with MockGateway() as mock:
        responses = [
            {"error": {"code": "OUTCOME_UNKNOWN"}},
            None,
            {"retry": {}},
            {"rolled_back": {}},
        ]
        mock.answer_request = lambda *_: responses.pop(0)
        with pytest.raises(KeyError):
            open_database(mock.address).run_idempotent(IdempotencyKey("test", "name"), fail)
        assert responses == []


def test_passes_only_a_known_fence_that_a_gateway_names_by_its_receipt(open_database):
    """A gateway of 0.3.0 has no field `fence`. Each response of the stream has the receipt."""
    key = IdempotencyKey("test", "name")
    retry_counts = []

    def answer_request(receipt, request, _):
        retry_counts.append(request.retry_count)
        # The second retry is that of a conflict.
        result = {"retry": {}} if request.retry_count < 2 else {"committed": {}}
        return result | {"session_token": f"{'0' * 16}-{'0' * 16}{receipt}"}

    with MockGateway() as mock:
        database = open_database(mock.address)
        for receipt in ("-f" + "1" * 16, "-f" + "2" * 16):
            mock.answer_request = partial(answer_request, receipt)
            retry_counts.clear()
            with pytest.raises(OutcomeUnknownError, match="possibly after this one began"):
                database.run_idempotent(key, lambda _: b"")
            assert retry_counts == [0]
            database.run_idempotent(key, lambda _: b"")
            assert retry_counts == [0, 0, 1, 2]


def test_commits_nothing_after_a_failed_read_that_the_body_swallows(open_database):
    def write(transaction):
        with suppress(BaseException):
            transaction.get(KEY)
        transaction.put(KEY, "")

    with MockGateway(is_cut_off=True) as mock, pytest.raises(UnavailableError):
        requests = []
        mock.before_response = lambda: requests.append(None)
        open_database(mock.address).run_transaction(write)
    assert len(requests) == 1
