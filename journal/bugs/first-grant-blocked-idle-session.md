# The first grant blocked a session from before the upgrade

**Found by** an independent tester. A session with TLS opened on nodes of 0.3.0, and was idle for a minute during `upgrade finalize` and its first grant. Each later read-modify-write then ended as unknown at its timeout.

**Cause.** Nodes of format 6 send no seed for [owned ids](../grants.md). The idle session got the new map from its member watch, which passes on no seed, and so had no reason to fetch one. A denial fetched it only for a session that had a seed already.

**Fix.** Each reply with a map passes on its seed, and each denied commit or pin fetches one. A first fix only fetched the seed before the next commit. That tester showed that a gateway creates its id earlier, so its first commit still failed.

**Tests:** both cases of `FirstGrantTest`.

**Not changed.** An id from before the upgrade names no owner, so a name with grants cannot query its outcome or renew its pin. Accepting such ids would accept those of all other names. The changelog has the upgrade step.
