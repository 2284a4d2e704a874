# A short verification was inconclusive on busy cores

**Found by** a review of the tests that depend on timing. On three busy cores, `VerificationRunTest` had 230 commits at the end of its load, and needs 200.

**Cause.** The load ended at a fixed time, whatever it had achieved.

**Fix.** A local run continues, with further faults, for up to a minute while it lacks commits or a workload's first success. The limits of the check are unchanged.

**Test.** `bin/intervalkv verify --seed 1 --seconds 1 --rate 60 --nodes 3 --shards 4` was inconclusive with 117 commits, and now passes. The build has no such case, because it takes 45 s.
