"""Certificates of `intervalkv certificates` and of openssl."""

import shutil
import subprocess
import time

import grpc
import pytest
from conftest import increment_counter, read_value, wait_until
from mocks import MockGateway

from intervalkv import Key, UnavailableError

AUTHORITY = "basicConstraints=critical,CA:true\nkeyUsage=critical,keyCertSign"
HOLDER = "keyUsage=critical,digitalSignature\nextendedKeyUsage=clientAuth"
SERVER = "extendedKeyUsage=serverAuth\nsubjectAltName=IP:127.0.0.1"
# The issuer, the subject and the extensions of each certificate.
CERTIFICATES = {
    "root": ("root", "/CN=root", AUTHORITY),
    "other-root": ("other-root", "/CN=other-root", AUTHORITY),
    "upper": ("root", "/CN=upper", AUTHORITY),
    "lower": ("upper", "/CN=lower", AUTHORITY),
    "limited": (
        "root",
        "/CN=limited",
        f"{AUTHORITY}\nnameConstraints=critical,permitted;DNS:a.example",
    ),
    "client": ("lower", "/OU=client/CN=client", HOLDER),
    "administrator": ("root", "/OU=administrator/CN=administrator", HOLDER),
    "leaf-signed": ("administrator", "/OU=client/CN=leaf-signed", HOLDER),
    "server": ("root", "/OU=client/CN=server", SERVER),
    "other-server": ("other-root", "/OU=client/CN=other-server", SERVER),
    "other-client": ("other-root", "/OU=client/CN=other-client", HOLDER),
    "monitor": ("root", "/OU=monitor/CN=monitor", HOLDER),
    "two-units": ("root", "/OU=client/OU=monitor/CN=two-units", HOLDER),
    "multi-valued": ("root", "/OU=client+CN=multi-valued", HOLDER),
    "no-signature": ("root", "/OU=client/CN=no-signature", "keyUsage=critical,keyAgreement"),
    "foreign-name": ("limited", "/OU=client/CN=foreign", f"{HOLDER}\nsubjectAltName=DNS:b.example"),
}


@pytest.fixture(scope="module")
def write_directory(tmp_path_factory):
    """Returns a function that fills a TLS directory with named CERTIFICATES."""
    source = tmp_path_factory.mktemp("certificates")
    for name, (issuer, subject, extensions) in CERTIFICATES.items():
        (source / "extensions").write_text(extensions)
        signer = f"-key {name}.key" if issuer == name else f"-CA {issuer}.crt -CAkey {issuer}.key"
        for command in (
            f"req -newkey ec -pkeyopt ec_paramgen_curve:P-256 -noenc -subj {subject} -keyout {name}.key -out request",  # noqa: E501
            f"x509 -req -in request {signer} -extfile extensions -out {name}.crt",
        ):
            subprocess.run(
                ["openssl", *command.split()], cwd=source, check=True, capture_output=True
            )

    def write(directory, authorities, chain):
        for file_name, names in (("ca.crt", authorities), ("tls.crt", chain)):
            texts = [(source / f"{name}.crt").read_text() for name in names.split()]
            (directory / file_name).write_text("".join(texts))
        shutil.copy(source / f"{(chain or 'client').split()[0]}.key", directory / "tls.key")
        return directory

    return write


@pytest.mark.parametrize(
    ("authorities", "chain"),
    [
        ("root", "client lower upper"),
        ("root", "client upper root lower"),
        ("other-root root", "client lower upper"),
        ("upper", "client lower"),
        ("root", "administrator"),
    ],
)
def test_accepts_a_valid_chain(open_database, write_directory, tmp_path, authorities, chain):
    open_database("127.0.0.1:1", tls_directory=write_directory(tmp_path, authorities, chain))


@pytest.mark.parametrize(
    ("authorities", "chain"),
    [
        ("root", ""),
        ("", "administrator"),
        ("root", "client lower"),
        ("other-root", "client lower upper root"),
        ("root", "leaf-signed administrator"),
        ("root", "server"),
        ("root", "monitor"),
        ("root", "two-units"),
        ("root", "multi-valued"),
        ("root", "no-signature"),
        ("root", "foreign-name limited"),
    ],
)
def test_refuses_an_invalid_chain(open_database, write_directory, tmp_path, authorities, chain):
    with pytest.raises(ValueError, match="no usable client certificate"):
        open_database("127.0.0.1:1", tls_directory=write_directory(tmp_path, authorities, chain))


def start_mock(write_directory, directory, authority, certificate, port=0):
    """The mock answers each read with the name in the caller's certificate."""
    write_directory(directory, authority, certificate)
    key, chain, authorities = (
        (directory / f).read_bytes() for f in ("tls.key", "tls.crt", "ca.crt")
    )
    mock = MockGateway(
        credentials=grpc.ssl_server_credentials([(key, chain)], authorities, True), port=port
    )
    mock.answer_request = lambda _, context: {
        "rows": {"rows": [{"data": context.auth_context()["x509_common_name"][0]}]}
    }
    return mock


def test_reloads_a_directory_unless_it_is_invalid(open_database, write_directory, tmp_path_factory):
    directory, mock_directory = tmp_path_factory.mktemp("caller"), tmp_path_factory.mktemp("mock")
    with start_mock(write_directory, mock_directory, "root", "server") as mock:
        write_directory(directory, "root", "administrator")
        database = open_database(mock.address, tls_directory=directory)
        for authorities, chain in (
            ("", "client"),
            ("root", "no-signature"),
            ("root", "foreign-name limited"),
        ):
            write_directory(directory, authorities, chain)
            # The first read starts a check, which the second one would follow.
            for delay in (1.1, 0.2):
                time.sleep(delay)
                assert read_value(database, Key("")) == b"administrator"
        write_directory(directory, "root", "client lower upper")
        wait_until(lambda: read_value(database, Key("")) == b"client")
    with start_mock(write_directory, mock_directory, "other-root", "other-server", mock.port):
        with pytest.raises(UnavailableError):
            read_value(database, Key(""), timeout=0.3)
        write_directory(directory, "other-root", "other-client")
        assert read_value(database, Key("")) == b"other-client"


def test_verifies_the_host_name(open_database, write_directory, tmp_path):
    with start_mock(write_directory, tmp_path, "root", "server") as mock:
        write_directory(tmp_path, "root", "administrator")
        with pytest.raises(UnavailableError, match="localhost"):
            read_value(
                open_database(f"localhost:{mock.port}", 0.5, tls_directory=tmp_path), Key("")
            )
        assert mock.stream_count == 0


def test_commits_through_a_gateway_with_tls(open_database, cluster, tls_gateway, name):
    database = open_database(tls_gateway.address, tls_directory=cluster.gateway_directory)
    database.run_transaction(lambda transaction: increment_counter(transaction, Key(name)))
    assert read_value(database, Key(name)) == 1
    with pytest.raises(UnavailableError):
        read_value(open_database(tls_gateway.address, 0.3), Key(name))
