# The layers of a shard

## Problem

The design review found 31 of the 46 classes of `server/shard` in one dependency cycle. `LeaderContext` handed every component to
every other, three bounds that safety depends on were assigned from outside, and a rejection ran from the validation to the ledger
and back.

## Decision

Three packages, `replicated`, `concurrency` and `leader`, and no cycle among top-level classes. `ShardLeader` creates the components
in dependency order, and passes each its collaborators. `RowCache` and `ProposalScheduler` are in `server/loop`.

| Cycle | How it ended |
|---|---|
| The state machine created the leader that read it | `DataShard` owns both |
| A key knew its holders, and an attempt its keys | Keys know a `KeyHolder`: an interval, a priority and waiters. `ShardAttempt` extends it with the keys |
| A key knew its intent's owner and queue, which knew keys | Keys know an `IntentLease`. `IntentTable` has the owners, and a map of queues |
| The ledger finished the validation that had called it | `PrepareService` keeps the validations that wait, and ends one after its rejection is logged |
| The intent table started reads, which reported back to it | A read reports to the lease |

Not chosen: one context object per layer, which shortens constructors but hides who uses what; and finding an attempt's keys by
hash at its decision, which needs no base class but costs a lookup per key. The price is long constructors: `PrepareService` has 13 arguments.

## How we know that no rule changed

The simulator's trace hash covers every frame. Seeds 920001 to 920300 gave `4b244de308654568` before and after the change. (Seven of
them failed a liveness check, equally on both sides.) For that, this step changed no hash table and no order of events.

## Invariants

Each of these throws `InvariantViolationError`. Those on votes, decisions and bounds run before the command is logged.

| Transition | Check |
|---|---|
| Any of an attempt | Validating to voted or decided, and voted to decided |
| Vote | A non-empty interval above the vote floor, for an id at or above the prepare horizon |
| Hold, also a restored one | No conflicting holder. A reader's `upper` is below the `lower` of each writer and adder of its key |
| Decision | The version is inside the vote. Each released hold existed. No committed add stays unsettled without an undecided one |
| Last pin of a key | It has no holder and no intent |
| New bounds | The GC version is at most the vote floor. On every replica, no bound decreases |

## For a transfer of leadership

A successor would need `KeyTable`'s slots and states, `RangeTable`'s slots and `VersionBounds`' shard read version; and from
`IntentTable`, the owners and the queues. No other class has a read version or an intent queue.
