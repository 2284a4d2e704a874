# Who picks the version, and what happens when the picker dies

## Problem

Each shard votes an interval. Someone must pick one version from the overlap, and every shard must end up with the same
one, although 1,000 clients a minute die in mid-commit. A picker that holds the only copy of its choice blocks the keys
when it dies. A picker that replicates its choice adds a replication round to every commit.

## Prior art

Read in the authors' code (the papers' full texts were not available):

| System | File | Who picks | Which version | If the picker dies |
|---|---|---|---|---|
| TicToc | yxymit/DBx1000, `concurrency_control/tictoc.cpp` | The worker thread, after it locks the write set | The lowest legal one: at least each read's `wts`, above each write's `rts`. Reads are then extended with `try_renew`. | One process, so the question does not arise. |
| Sundial | yxymit/Sundial, `concurrency_control/tictoc_manager.cpp` | The coordinating server, from the `wts` and `rts` that reads returned (`compute_commit_ts`) | The lowest legal one. Writers lock at access time (`OCC_WAW_LOCK`). | According to the initial design notes, the code has no recovery, and values travel only in the second phase, so participants cannot finish alone. |
| MaaT | mitdbg/deneva, `concurrency_control/maat.cpp` | The coordinator (`find_bound`), from ranges that validation narrowed | `lower`; a comment there asks for a smarter choice. A validated reader with an open upper bound forces a later writer's `lower` to infinity, which aborts it. | The ranges live in an in-memory table, and other transactions change them. Nothing could recompute the choice. |

## Options

1. **A coordinator shard logs the choice** (two-phase commit over Raft). Simple, but two replication rounds before the
   answer, and a stalled coordinator shard delays transactions that it has no data for.
2. **The client picks freely, and recovery aborts on a timeout.** Wrong: the client may have told the application
   "committed" before it died.
3. **The choice is a pure function of durable, final votes.** Chosen. Whoever holds all votes computes the same result,
   so the picker has no state to lose. The price is that votes carry the writes, and that a shard must log a rejection
   before it tells a resolver that it has no vote.

None of these was benchmarked against another: 1 costs a replication round by construction, and 2 is unsafe.

Within option 3 the function could return the lowest legal version, as all three systems above do. It returns
`clamp(min(preferred), L, U)`, where `preferred` is the voter's clock. Lowest versions leave no gap between successive
writes of a key, and a gap is what lets a transaction with an overwritten read commit "in the past". The initial design
notes give, from a model at 1M keys and 50,000/s: 7.5% aborts with plain validation, 3.5% with intervals, waits and the
lowest version, 1.9% with the preferred version. These are not measurements of this code.

## What the implementation added to the initial design

- **Votes log the version that each write supersedes.** The exclusive hold guarantees it. Followers then apply without a
  lookup, and garbage collection deletes exact rows without a scan.
- **New votes start above a floor that runs ahead of the GC version.** With `lower = gc_version + 1` as designed, a
  steady stream of fresh sessions always has one such vote undecided, and the GC version never moves.
- **A read older than the 8 versions that the leader remembers for the key is rejected**, instead of being looked up on
  disk. Rejecting is always safe, and validation stays free of history reads.
- **The duplicate check is usually free.** "A first vote is final" needs a lookup per prepare, among 60 s of records (at
  peak about 66 million in the cluster). The leader keeps the last 8,192 outcomes per shard, and the highest creation time of any
  outcome that is only on disk. A new id is younger than that, so it needs no lookup. The client creates the id at
  commit time for this reason. Followers keep no table at all.
- **A new leader resolves inherited votes at once.** Their decisions were probably sent to the dead leader, and they are
  older than the failover, so their prepares have had time to arrive everywhere.
- **An abort for an id without a record is ignored**, not logged. It saves a lookup; a late prepare then holds its keys
  until recovery finds the other shard's rejection.
