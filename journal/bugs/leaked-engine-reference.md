# A failed cursor kept a replaced database open

**Found by** an independent tester who read the code.

**Cause.** `ReplaceableEngine` counted a cursor or a snapshot before it opened it, and kept the count if that failed. After a repair, the old
database was then never closed or deleted.

**Fix.** The count is released on a failure.

**Test.** `StoreRewriteTest.closesAPredecessorOnWhichACursorFailedToOpen`.
