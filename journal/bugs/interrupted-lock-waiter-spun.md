# An interrupted thread spins while it waits for a session's lock

**Found by** a review of the code, and reproduced only in a unit test that held the lock.

**Cause.** `PollingLock` pauses with `parkNanos`, which returns at once while the interrupt status is set.

**Attempt (`e0e3ff14`), reverted.** The waiter cleared the status, and restored it with the lock. That needed an exemption from the determinism rule of `ArchitectureTest`.
The spin ends with the holder's section and changes no result, so the rule stays whole.
