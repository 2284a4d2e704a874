"""The nodes enforce the grants of a gateway's callers."""

import json

import pytest
from conftest import FORMS, increment_counter, read_value, run_command

from intervalkv import (
    Feed,
    IdempotencyKey,
    Key,
    OutcomeUnknownError,
    PermissionDeniedError,
    UnavailableError,
)

BIN, RATE, SHIPMENT = (Key("a", namespace=name) for name in ("bins", "rates", "shipments"))


def test_denies_each_access_without_a_grant(open_form, cluster, tls_gateway, tmp_path):
    cluster.issue_certificate(tmp_path / "booking")
    cluster.run_command("grant", "booking", "bins", "write")
    cluster.run_command("grant", "booking", "rates", "read")
    foreign_id = "-".join(
        [cluster.connect_string.split("cluster-id=")[1][:16], *["0" * 15 + "1"] * 2, "0" * 8]
    )
    databases = [
        open_form(form, tls_gateway.address, tls_directory=tmp_path / "booking") for form in FORMS
    ]
    other = open_form("blocking", tls_gateway.address, tls_directory=cluster.gateway_directory)

    for form, database in zip(FORMS, databases, strict=True):
        key = IdempotencyKey("bins.book", form)
        database.run_idempotent(key, lambda writer: increment_counter(writer, BIN))
        assert read_value(database, RATE) is None
        other.run_transaction(lambda writer: writer.put(SHIPMENT, "loaded"))
        for body in (
            lambda view: view.get(SHIPMENT),
            lambda view: list(view.scan("a", namespace="shipments")),
            lambda writer: writer.delete(SHIPMENT),
            lambda writer: (writer.delete(BIN), writer.put(RATE, "")),
        ):
            with pytest.raises(PermissionDeniedError, match='"booking" has no grant'):
                database.run_transaction(body)
        with pytest.raises(PermissionDeniedError):
            database.read_changes(Feed("shipments"))
        with pytest.raises(OutcomeUnknownError, match="was not created under"):
            database.get_outcome(foreign_id)
        with pytest.raises(OutcomeUnknownError, match="the scope"):
            database.run_idempotent(IdempotencyKey("rates", form), lambda _: b"", timeout=3)
    assert other.run_snapshot(lambda view: view.get_all([BIN, RATE, SHIPMENT])) == [
        3,
        None,
        b"loaded",
    ]

    cluster.run_command("revoke", "booking", "--certificate")
    for database in databases:
        with pytest.raises(PermissionDeniedError, match="revoked"):
            read_value(database, BIN)
    cluster.issue_certificate(tmp_path / "leaked")
    cluster.run_command("revoke", "leaked", "--certificate")
    with pytest.raises(PermissionDeniedError, match="revoked"):
        read_value(open_form("node", tls_gateway.address, tls_directory=tmp_path / "leaked"), BIN)

    log = "".join(path.read_text() for path in cluster.directory.glob("node*/*.log"))
    assert 'Denied Prepare from the name "booking" with the role client' in log
    assert 'with the role administrator: the revocation of the name "booking"' in log


def test_leaves_a_revoked_gateway(open_form, cluster, start_gateway, tls_gateway, tmp_path):
    cluster.issue_certificate(tmp_path / "gateway1", "--host", "127.0.0.1")
    cluster.issue_certificate(tmp_path / "planning")
    revoked = start_gateway(tls_directory=tmp_path / "gateway1")
    addresses = f"{revoked.address},{tls_gateway.address}"
    databases = [open_form(form, addresses, tls_directory=tmp_path / "planning") for form in FORMS]
    assert read_value(databases[0], RATE) is None

    cluster.run_command("revoke", "gateway1", "--certificate")
    for database in databases:
        with pytest.raises(UnavailableError, match='"gateway1" is revoked'):
            read_value(database, RATE)
        assert read_value(database, RATE) is None
    # The revoked gateway has no session for this name, so the call has not begun there.
    other = open_form("blocking", addresses, tls_directory=cluster.gateway_directory)
    assert read_value(other, RATE) is None
    revoked.kill()


def test_answers_the_outcome_query_of_a_revoked_name(open_form, cluster, tls_gateway, tmp_path):
    directory = tmp_path / "billing"
    cluster.issue_certificate(directory)
    flags = ["--connect", cluster.connect_string, "--tls-directory", directory, "--timeout", 90]
    transaction_id = json.loads(run_command("put", "invoice", "1", "--json", *flags))["id"]
    cluster.run_command("revoke", "billing", "--certificate")

    database = open_form("blocking", tls_gateway.address, tls_directory=directory)
    assert database.get_outcome(transaction_id)
    with pytest.raises(PermissionDeniedError, match="revoked"):
        database.run_transaction(lambda writer: writer.put(BIN, ""))
