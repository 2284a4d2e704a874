# Stalled TLS handshakes made a node close new connections

**Found by** a reading of the code, and then shown by a test. After 128 stalled handshakes per loop, a node closed new connections for up to 3 s, also those of peers.

**Cause.** A semaphore bounded the handshakes in progress to bound their CPU backlog. A stalled handshake needs no CPU, but kept its permit until its timeout.

**Fix.** `HandshakeQueue` replaces the semaphore. The thread starts one new handshake between two polls, so those in progress go first. It closes a connection
only if that has waited for 1 s and more than 128 wait. The connection limits bound the count of unfinished handshakes. A burst of connections was not measured again.

**Test.** The two `acceptsANodeBeside` cases of `TlsConnectionTest`, which fail without the fix.
