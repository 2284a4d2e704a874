# The validation of a scan read an unbounded number of rows

**Found by** an independent tester, from the code.

**Cause.** `RangeReader.findNextVersion` visited every row that was inserted into the range after the scan, to find the lowest version.

**Fix.** After a page of newer rows it returns the lowest possible version, which limits the vote to the version of the scan.

**Test.** `DeletedRangeTest.boundsTheSearchForTheNextVersionAfterManyInserts`.

**Cost.** Such a transaction can no longer commit between its scan and the first of those writes.

**Open.** One page of an enumeration still visits all rows of another namespace with the same 32-bit hash, because a cursor cannot point
into that namespace. The result is correct (`DeletedRangeTest.boundsThePageOfANamespaceWhoseHashCollides`).
