# Reads of one held counter nearly stopped the healthy shards

**Found by** an independent tester. During an outage, 4,000 readers of a counter with many undecided adds cut the commits on other keys from 1,659 to 189.

**Cause.** A read registered one wait for each undecided writer, so the loop's work was the product of readers and writers. Scans and enumerations did the same.

**Fix.** A read waits for one writer whose recovery has stalled. Further stalled writers count as expired waits: a scan ends before their keys, and any other
read fails after its one wait and is repeated by the client. The same run then had 1,647 commits before the readers, and 2,237 with them.

**Test.** `UnavailableParticipantTest.waitsForOneOfManyStalledWriters`, which fails without the fix.

**Cost.** At the end of an outage such a read needs one more request. A scan or an enumeration still passes over the shard's undecided votes once.
