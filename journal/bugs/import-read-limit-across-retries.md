# The read limit of an import counted all attempts of a batch

**Found by** a reviewer in the code, and reproduced at the level of one batch.

**Cause.** `ReadMeter` compared the bytes of all attempts with its limit of 8 MiB. A retry could therefore split a batch that fits. If an earlier attempt with an unknown outcome
then committed, the first part would find an unexpected position, and end the import with a false report of another process. No row would be wrong.

**Fix.** The limit applies to each attempt. The rate limit still counts all of them.

**Test.** `ReadMeterTest.limitsEachAttemptAndCountsAll`, which fails without the reset.

**Cost.** None.
