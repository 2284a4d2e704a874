# A proxy that restarted under another name blocked the writes of its sessions

**Found by** an independent tester, with the manual's procedure after `revoke --certificate`. Behind a plaintext listener with grants, each write of an open session ended as unknown after its whole timeout.

**Cause.** An id is bound to the session's name by a seed, which the router took only from its first map.

**Fix.** The router adopts the seed of each map reply. Once it has lost all its connections, a commit first asks for the map, as it does without a recent cluster time. A denied prepare or pin request asks for it too.
Treating a denial as a definite abort was rejected: an earlier copy of the request may have got a vote.

**Test.** `RenamedSessionTest`. Its first version failed with the fix too, because the scripted nodes replied in format 6, which has no seed.

**Cost.** With TLS, one more round trip for the first commit after the loss of all connections. A commit that was in flight at the restart stays unknown to the new name, so an administrator must query it.
