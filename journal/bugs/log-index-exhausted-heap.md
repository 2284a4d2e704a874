# The log's index had no bound

**Found by** a reader of the code. While one member is down and another is repaired, no entry is secured, so all replicas retain their logs.

**Cause.** `GroupLog` kept 16 bytes of heap per stored entry, in arrays that doubled and never shrank. Only the disk limited the entries, and no budget counted the index.

**How it showed.** No node ran out of heap. Three nodes of 1,024 MiB on saturated cores committed 584,000 transactions across 12 shards in that state, and the index grew by about 6 MiB in 6 minutes.
**Wrong guess:** that an entry is one command. It holds all commands of a round, so the index grows with the time and the count of shards, and hardly with the load.
At 1,000 rounds a second in 14 shards, that is 0.8 GB in an hour (calculated).

| Option | Result |
|---|---|
| Refuse writes above a budget | The shard stops during its longest repairs. Not built |
| Encode the index with varints | A quarter of the size, and still no bound. Not built |
| Keep every 1,000th address, and scan | A read would parse the records of all other groups, and stop at their damage. Not built |
| A temporary file | No new record, but a further file whose space, faults and deletion need rules. Not built |
| **Pages in the log itself** | Chosen. A page follows its entries, so the release of segments needs no new rule |

**Fix.** A loop's groups share a budget. Beyond its share, a group writes the addresses of its oldest entries as a record, and keeps a reference. A read loads that page first.
Recovery uses a page only if it equals the entries that it has replayed, so a damaged or outdated one costs only memory.

**Tests.** `IndexPagerTest`, whose index has 4 MiB without the fix. `WriteAheadLogModelTest`, `StalledGroupTest` and a quarter of the simulator's seeds also run with a tiny budget.

**Cost.** A new record of format 7, with 3 to 6 bytes per evicted entry, and one more read per page in a catch-up. Until it restarts, a node cannot read the entries of a damaged page.

**Limits.** Format 6 writes no page. Each page keeps about 100 bytes of heap, and each retained segment a file descriptor.
