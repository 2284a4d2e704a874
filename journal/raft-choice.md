# The Raft core

## Problem

A transaction touches 7.5 shards on average, so the cost per log entry sets the cost of the system. One stalled leader
must be replaced in tens of milliseconds. A replica with an empty or old disk must not vote. All of it has to run in a
deterministic simulation.

## Options

These figures are **from the project's initial design notes**, and were not measured again: three JVMs on two cores
each, 30 groups of 3 replicas, 300-byte entries, synced logs, few samples on a shared machine.

| Library | Entries/s at saturation | CPU per entry at 10,000/s | Threads | Failover |
|---|---|---|---|---|
| SOFAJRaft 1.4.1 | 202,000 to 527,000 | 500 µs | 470 | 1.2 s |
| Ratis 3.3.0 | 31,000 to 60,000 | 500 µs | 450 to 790 | 2.5 s |
| MicroRaft 0.9 with a custom transport, shared log and scaled clock | 595,000 | 152 µs | 22 | 0.13 s |

By the same notes, SOFAJRaft and Ratis cannot run in a deterministic simulation and do not batch across groups.
MicroRaft has whole-second timeouts, a synchronous flush and one append in flight. All three vote after a restart with
an empty disk. So the project has its own core, and tests carry the risk. Its throughput was not measured in isolation.

## Design choices

The alternatives here were rejected by reasoning, not built.

- **The follower limits its own commit index.** It tracks the index that it has verified against the current leader.
  The usual rule, in which the leader caps the heartbeat's commit index at the follower's match index, is wrong once a
  log can go backwards.
- **An acknowledgement is computed, not queued:** `min(verified, durable)`, and 0 while the term is not durable. A
  truncation lowers the durable index and all outstanding syncs. That gives one response per durable batch.
- **Loss is detected by an empty append.** A heartbeat can overtake appends, so a short heartbeat response proves
  nothing. After one election timeout without progress the leader sends an empty append behind the entries, and resends
  only if that is rejected. An epoch in each append identifies obsolete rejections.
- **Two match indexes.** Flow control may go backwards and trusts any response. The quorum index takes only responses
  without a recovery token. A delayed response of an earlier life is harmless: it cannot cover the no-op that the leader
  appends on seeing the token, and the member does not vote until it holds that no-op.
- **Committed entries are not assumed to match.** The state machine can be ahead of the durable term, so after a crash
  a deposed leader can look current. An append that starts before the applied position is rejected with a hint.
- **At startup the store is reset only if it lacks the applied entry.** Always resetting is simpler, but after a restart
  of an idle group a follower that lags by one entry would need a snapshot.
- **Backpressure counts only committed, unapplied bytes** (and non-durable bytes). A bound on all unapplied bytes
  deadlocks when a new leader's uncommitted tail exceeds it.
- **Elections are staggered by rank**, a quarter of the timeout apart, and the timeout doubles with each term without a
  leader, up to 16 times. In 100 seeded failovers of 5 voters with 1 ms delays, each took exactly one term. A tick
  advances the timeouts by at most one heartbeat interval, so a local pause does not count against the peers.
- **An aborted transfer appends a no-op** and reports loss and readiness again. The host never sees a proposal accepted
  after a refused one within one period of leadership.

## Bugs that the randomized test found

A seed runs 4 simulated seconds of faults on 3 or 5 voters, and then requires that every member applies a new command.

1. **A follower was never served again** (23 of 5,000 seeds). It needed a snapshot during the retry delay of the previous
   one. The leader paused and relied on the empty append to repeat the attempt, but that append took its previous term
   from a cache and never read the store. The stream now has an explicit state for waiting on the delay.
2. **No leader although a majority was healthy** (6 of 200,000 seeds). A candidate held an uncommitted promotion of a
   learner, and needed that learner's vote because another voter was recovering. The learner had the newest log, so it
   refused, and by its own log it could not campaign. The first version covered only the mirror case, an uncommitted
   removal. Now any member campaigns after its log has made it refuse a candidate. It does not count its own vote, and
   steps down once its no-op is committed.

Three more of those 200,000 seeds failed through an error in the test: it picked a leader that was about to step down
after its own removal. The test now waits for a leader that is a voter. No seed violated safety. After the fixes, seeds
0 to 399,999 pass, all with progress. The build runs 500:

    ./mvnw -pl raft test -Dtest=RandomFaultTest -Draft.seedCount=400000

## Mutations

Each row removes one rule. The first checker saw only outcomes (two leaders, lost or divergent commits), and missed
four mutations even in 2,000 seeds. The simulated host now also compares acknowledgements, votes and the end of a
recovery with its disk.

| Mutation | Failing seeds of 500, outcomes only | With the disk checks | Caught by a scripted test |
|---|---|---|---|
| Acknowledge before the entry is durable | 14 | 500 | yes |
| Send a vote before it is durable | 1 | 500 | yes |
| Vote while recovering | 67 | 67 | yes |
| Leave recovery before holding the no-op | 0 | 384 | no |
| Commit unverified entries on a heartbeat | 113 | 113 | yes |
| Keep a store that ends before the state machine | 9 | 9 | yes |
| Count the leader's non-durable entries | 1 | 1 | yes |
| Let an earlier sync cover replaced entries | 0 | 1 | yes |
| Count a recovering member toward the quorum | 0 | 0 | yes |
| Commit an earlier term's entry by counting replicas | 0 | 0 | yes |

Random faults rarely produce the last four interleavings, so their scripted tests are what protects those rules.

## Limits

- A member whose snapshot install was interrupted cannot lead. If it has the newest log and its vote is needed, the
  group waits for another member to return. This follows from installing over the old state; no seed reached it.
- If a majority is in recovery mode, only the host's `finishRecovery` restores service.
- The leader never refuses a proposal for lack of memory, and does not step down for a slow disk. Both are the host's
  policy, through `isBacklogged` and `transferLeadership`.
