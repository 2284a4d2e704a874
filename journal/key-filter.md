# A filter of existing keys

## Problem

Every booking inserts a shipment. Its key is in no cache, so the leader searched RocksDB for a row that does not exist: a seek in each
memtable and a filter block of each level, all cold. The design profile charged that with 23 of 244 µs per commit, once the database had several levels.
[An earlier estimate](leader-cache-misses.md) of 2 to 5 µs came from runs that ended before the first flush.

## Options

| Option | Verdict |
|---|---|
| A filter on the leader, built at the start of its term | No: leadership moves every few seconds, and a scan takes longer |
| A filter that deletes keys (cuckoo or quotient) | No: a wrong deletion is a wrong answer, and only the version collector knows when the last row of a key is gone |
| One Bloom filter, rebuilt at four times the size when it is full | No: a bulk load outruns the rebuilds, and a restart does not know the size |
| **Chosen:** a Bloom filter that grows by layers, in the state store of every replica | A new leader has it. Followers pay for the additions |

Its invariant is in `KeyFilter`. It is part of the replica's data, so whatever discards that data discards the filter. A scan runs only after a start or a
snapshot, and when deleted keys have filled the memory; such a rebuild needs a delete for every four entries of the last scan. A shard with more
keys than its memory holds has more false positives, and no further scans.

A write cannot skip the filter because it has a previous version: that may be a tombstone which the leader has cached, and the store has collected.

## Gain

One run at 9,000 commits/s with 800,000 keys, 50 to 80 s after the load, in which one of three nodes had the filter. Profile shares of the event loops,
in µs per commit as if all nodes were alike:

| | Without | With |
|---|---:|---:|
| Lookups in the store | 15.9, 14.2 | 1.5 |
| The filter's additions and queries | | 2.1 |
| The loops' whole CPU time | 196.7, 193.5 | 186.2 |

## What failed

The first version grew only between pages of a scan. One page saturated the smallest layer for good, and 64% of absent keys passed it.

## Mutations

| Mutation | Simulator seeds that failed |
|---|---|
| The filter answers before its scan has ended | 20 of 100 |
| A running build misses the applied rows | 3 of 100 |
| The filter survives a snapshot | 6 of 400 |
| A filter is built during a repair in place | 9 of 100 |
| A rebuild scans before the engine has the earlier rows | None of 500: it needs a full filter, which few seeds reach. `KeyFilterTest` fails |
