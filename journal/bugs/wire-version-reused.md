# Two builds with different frames announced the same wire version

**Found by** an independent tester, before a release. Clients, proxies and joining nodes of `61f29af4` and of later commits failed with "malformed frame".

**Cause.** The map reply and the request frame had changed, but the version had not.

**Fix.** The wire version is 4, so the handshake names the mismatch.

**Test.** `WireVersionTest.refusesHandshakeOfVersions2And3`, whose case for version 3 cannot pass with the former range.

**Cost.** None.
