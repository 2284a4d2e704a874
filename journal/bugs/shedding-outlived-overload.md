# A session refused blind writes long after an overload

**Found by** a tester, on real processes.

**Symptom.** 4 to 16 s after an overload, on an idle node, the session refused 75 to 84 of each 100 simultaneous blind writes.

**Cause.** Only the next deferral ended the shedding. A commit that waits for a token of the slow start records none, but was shed.

**Fix.** Shedding expires by time.

**Test.** `SessionLoadTest.stopsSheddingWithoutAnotherDeferral`, which fails without the fix.

**Cost.** None.
