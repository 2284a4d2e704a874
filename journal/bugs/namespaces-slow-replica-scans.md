# Many namespaces slow down backups and comparisons

**Open. Found by** an independent tester. These times are from one run on `59f784d2`, with 100,000 rows and 96 shards on one loop.

| Namespaces | `backup` | `status --verify-replicas` |
|---|---|---|
| 1 | 2.0 s | 1.3 s |
| 10,000 | 2.6 s | 2.4 s |
| 100,000 | 4.1 s | 8.1 s |

**Cause.** The replicas of a loop share a database, whose rows are ordered by their namespace first. So each replica seeks twice for each namespace, also if it has no row there.

**No fix was built.** One unbounded seek per namespace would halve the cost, but could step over the deletion markers and damaged blocks of other replicas.
Removing it needs an index of each shard's namespaces, or another order of the rows, and so a migration.
