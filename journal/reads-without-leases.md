# Reads without leases

## Problem

A read must prove two things. The leader still leads, or the value could be stale. And no later leader will accept a
write at or below the version through which the read was declared valid, or a read-only transaction could see a state
that never existed. Read versions live in the leader's memory, so the second promise dies with the leader unless
something durable covers it.

## Options

| Option | Cost per read | Why not |
|---|---|---|
| Leader lease, with a new leader starting above the lease's end | None | Safety depends on clock rates and on pauses being shorter than the lease. Failover must wait for the lease to expire, against a goal of 100 ms. |
| Raft's ReadIndex (a heartbeat round) | One round trip, no sync | Proves leadership, but leaves nothing durable about the read version. |
| Log each key's read version | One replication round, and bytes per key | The same latency as a barrier, with more bytes. |
| Return no validity range, and validate read-only transactions at commit | A commit round per read-only transaction | The application could act on inconsistent values before it learns of the abort. |
| **A barrier entry with one version for the whole shard** | One replication round, shared | Chosen. |

The options were compared by reasoning; only the barrier was built. One 9-byte command serves all reads of an event loop
iteration, in the entry that carries that iteration's votes and decisions. Under load a read adds no entry and no sync.
A new leader overestimates every read version as the shard's max version, which narrows intervals for a few milliseconds.

Not tried yet: log the barrier some milliseconds ahead of the clock, and confirm leadership with a heartbeat round that
needs no sync. It would take the followers' `fdatasync` out of read latency, and push a new leader's versions ahead.

## Details that matter

- The read version is raised when the read *arrives*, not when the barrier commits. Otherwise a writer that validates in
  between gets a version below the barrier (`ShardReadTest.ordersWriterAfterReadWhoseBarrierIsUncommitted`).
- A read waits for an undecided writer even if that writer's `lower` is above the barrier. Returning the old value would
  be serializable, but the writer's client may have been told "committed", and reads are promised to be fresh.
- The initial design continues such a read as "a read at the new row's version", with another barrier. The code returns the row
  as valid at exactly its own version, without one. Two writes of a key never share a version, so that claim needs no
  promise from any leader.
- An evicted key folds its read version into one default for the shard, not into hashed slots. Eviction is in
  least-recently-used order, so that default is old and rarely binds.
- A read that waits for a writer whose other participant is down fails after 1 s and is retried by the client. Unbounded
  waits would fill the event loop's request limit, and spread one shard's outage to its neighbors.
