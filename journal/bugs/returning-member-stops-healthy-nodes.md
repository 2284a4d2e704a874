# A returning member stopped both healthy nodes

**Found by** an independent tester, on real processes, in two ways: a member returned after a false confirmation; and a partition healed after a truthful `--accept-data-loss`.
Both confirmed nodes exited with code 8 and "was replaced", and again after each start.

**Cause.** A process took a higher commit index or term of another member as proof that this member's log contained its admission. The earlier admission in the discarded log then looked like a successor.

**Fix.** That proof holds only within one [history](../history-numbers.md). A later history stops a process only if it names its direct successor, and an earlier one never does.

**Cost.** A replaced process is not stopped by a shard that has since had a confirmation and a further admission of that member. It recovers like a restarted one, and peers ignore it while the other process responds.

**Test.** `ConfirmationHistoryTest`, whose cluster fails on any exit. Both of the tester's scripts showed the exits before the fix, and none now.
