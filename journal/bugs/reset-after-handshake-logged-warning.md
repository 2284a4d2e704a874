# A reset after the handshake logged a warning of Netty

**Found by** a developer, in the logs of nodes: "An exceptionCaught() event was fired, and it reached at the tail of the pipeline". It had no other effect.

**Cause.** `HandshakeReader` removed itself before the channel moved to its loop, so the pipeline had no handler until the socket was attached.

**Fix.** It stays until then, as the handler of an outbound TLS handshake already did.

**Test.** `ConnectionResourcesTest.logsNoWarningForAResetAfterTheHandshake`, which fails without the fix.
