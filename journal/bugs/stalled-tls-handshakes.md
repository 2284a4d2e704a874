# Stalled TLS handshakes made a node close new connections

**Found by** a reading of the code, and then shown by a test. After 128 stalled handshakes per loop, a node closed new connections for up to 3 s, also those of peers.

**Cause.** A semaphore bounded the handshakes in progress to bound their CPU backlog. A stalled handshake needs no CPU, but kept its permit until its timeout.

**Fix.** `HandshakeQueue` replaces the semaphore. The thread starts one new handshake between two polls, so those in progress go first. It closes a connection
only if that has waited for 1 s and more than 128 wait. The connection limits bound the count of unfinished handshakes.

On real processes, a connection and a commit beside 1,000 stalled handshakes took 2.9 to 3.3 s on `54dd0cf3`, and 0.2 to 0.3 s with the fix. With the node and its clients
on 3 busy cores, both builds timed out some of 500 simultaneous sessions: about 385 and 33 before, and about 150 and 130 after.

**Test.** The two `acceptsANodeBeside` cases of `TlsConnectionTest`, which fail without the fix.
