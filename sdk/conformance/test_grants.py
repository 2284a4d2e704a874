"""The nodes enforce the grants of a gateway's callers."""

import pytest
from conftest import FORMS, increment_counter, read_value

from intervalkv import Feed, IdempotencyKey, Key, OutcomeUnknownError, PermissionDeniedError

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
