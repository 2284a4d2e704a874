"""The credentials of a TLS directory, which follow the renewal of its files."""

import re
import ssl
import tempfile
import time
from contextlib import suppress
from pathlib import Path

_FILE_NAMES = ("ca.crt", "tls.key", "tls.crt")
_CHECK_INTERVAL_SECONDS = 1.0
_CLIENT_ROLES = {"client", "proxy", "administrator", "node"}
_MAX_HANDSHAKE_STEP_COUNT = 4
# The DER form of a key usage extension whose first bit, digitalSignature, is clear. OpenSSL accepts
# keyAgreement instead, but a gateway does not.
_USAGE_WITHOUT_SIGNATURE = re.compile(
    rb"\x06\x03\x55\x1d\x0f(\x01\x01.)?\x04.\x03..[\x00-\x7f]", re.DOTALL
)


class TlsDirectory:
    def __init__(self, path: Path):
        """Raises OSError or ValueError if the files do not authenticate a caller."""
        self._path = path
        self._contents = self._read_files()
        try:
            self._context = _create_checked_context(self._contents)
        except (ssl.SSLError, ValueError) as error:
            raise ValueError(f"{path} has no usable client certificate: {error}") from error
        self._next_check_time = time.monotonic() + _CHECK_INTERVAL_SECONDS

    def load_context(self) -> ssl.SSLContext:
        """Returns that of the latest valid content. Files may be incomplete during a copy."""
        if time.monotonic() >= self._next_check_time:
            self._next_check_time = time.monotonic() + _CHECK_INTERVAL_SECONDS
            with suppress(OSError, ValueError):
                contents = self._read_files()
                if contents != self._contents:
                    self._context = _create_checked_context(contents)
                    self._contents = contents
        return self._context

    def _read_files(self) -> list[bytes]:
        return [(self._path / name).read_bytes() for name in _FILE_NAMES]


def _create_checked_context(contents: list[bytes]) -> ssl.SSLContext:
    """Lets OpenSSL verify the chain as a gateway would, in a handshake without a socket."""
    client_context = _create_context(ssl.PROTOCOL_TLS_CLIENT, contents)
    client_context.check_hostname = False
    client_context.verify_mode = ssl.CERT_NONE
    server_context = _create_context(ssl.PROTOCOL_TLS_SERVER, contents)
    to_server, to_client = ssl.MemoryBIO(), ssl.MemoryBIO()
    client = client_context.wrap_bio(to_client, to_server)
    server = server_context.wrap_bio(to_server, to_client, server_side=True)
    for _ in range(_MAX_HANDSHAKE_STEP_COUNT):
        for side in (client, server):
            with suppress(ssl.SSLWantReadError):
                side.do_handshake()
    if _USAGE_WITHOUT_SIGNATURE.search(server.getpeercert(binary_form=True) or b""):
        raise ValueError("the certificate lacks the key usage digitalSignature")
    subject = (server.getpeercert() or {}).get("subject", ())
    # A gateway reads only the alphabetically first attribute of a multi-valued name.
    units = [first[1] for part in subject if (first := min(part))[0] == "organizationalUnitName"]
    if len(units) != 1 or units[0] not in _CLIENT_ROLES:
        raise ValueError("the certificate lacks the role client")
    return _create_context(ssl.PROTOCOL_TLS_CLIENT, contents)


def _create_context(protocol: int, contents: list[bytes]) -> ssl.SSLContext:
    authorities, private_key, chain = contents
    context = ssl.SSLContext(protocol)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.verify_mode = ssl.CERT_REQUIRED
    # As in Java, each certificate of ca.crt is trusted, also an intermediate one.
    context.verify_flags |= ssl.VERIFY_X509_PARTIAL_CHAIN
    context.set_alpn_protocols(["h2"])
    context.load_verify_locations(cadata=authorities.decode("ascii", errors="ignore"))
    # The ssl module loads a key only from a file. Only the owner can read this one.
    with tempfile.NamedTemporaryFile() as file:
        file.write(private_key + b"\n" + chain)
        file.flush()
        # Without a password, OpenSSL would ask the terminal for that of an encrypted key.
        context.load_cert_chain(file.name, password="")
    return context
