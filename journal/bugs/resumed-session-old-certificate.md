# The gateway refused a caller that had renewed in time

**Found by** an independent tester. After the old certificate expired, every call of a grpc-java caller got `UNAUTHENTICATED`.

**Cause.** The caller resumed its TLS session at each reconnection, and so kept its old chain.

**Fix.** Each connection to the gateway or to the HTTPS metrics port gets a new `SSLContext`, which can resume no session.

**Test.** `GatewayTlsTest.refusesAnExpiredCertificateOnOpenStreamsAndConnectionsAndResumesNoSession`.

**Cost.** A full handshake per connection. A new connection with an expired certificate now always fails in the handshake.
