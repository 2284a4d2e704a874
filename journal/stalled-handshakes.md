# Stalled TLS handshakes delay new connections (open)

**Found by** a review. While 128 connections per event loop stall in their handshake, a node closes all new ones, also those of its peers.

**Cause.** A handshake keeps its permit until its timeout of 3 s.

**Not fixed.** Two options were rejected by reasoning. Releasing the permit earlier removes the bound on the memory of unauthenticated connections.
Closing the oldest handshake can keep all from finishing when many clients start at once. Keep the port behind a firewall.

**Test.** `TlsConnectionTest.acceptsANodeBesideStalledHandshakes`, expected to fail.
