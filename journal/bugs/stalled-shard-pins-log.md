# A shard without a majority filled the disk

**Found by** an independent tester. While one shard had no majority, writes to the others grew the loop's log to 886 MiB beside 11 MiB of state. The
node stopped on its full disk, which took the majority of the healthy shards.

**Cause.** Segments are released in order, and one uncommitted entry kept its segment and all later ones.

**Fix.** After a flush, the log copies the unflushed entries of a group that has appended nothing for a segment to its end, once they keep more than
the retained bytes, one segment and twice all unflushed entries on disk. The copy is written in steps of 1 MiB and has no effect until one record
adopts it, so a crash at any point leaves the originals or the copy. Any change of the group abandons the copy. No entry is dropped.

**Rejected.** Appending the entries again as ordinary records: that truncates, so it must fit into one batch, and after a restart without a leader a
group's whole replay is uncommitted. Releasing segments out of order: a later checkpoint can name an entry of a released segment, and would reset the group.

**Tests.** `StalledGroupTest`, with random crashes during the copies, and `LogSpaceTest`. The original case now ended with a log of 449 MiB and no failed request on the healthy shards.

**Cost.** The copies are less than half of the log's other writes, and only beside a stalled group.
