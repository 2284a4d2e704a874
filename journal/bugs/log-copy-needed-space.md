# The copy of a damaged log could prevent every start

**Found by** an independent tester who read the code.

**Cause.** A start that finds lost log entries keeps a copy of all segments, and failed if the disk had no space for it.

**Fix.** A copy that fails is deleted, with a warning. No repair reads it.

**Test.** `LogCopyTest`.
