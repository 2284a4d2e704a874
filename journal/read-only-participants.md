# Read-only participants without a vote

## Problem

Three of a reservation's 7.5 participants only read. Each still cost a prepare, a reply, a decision, two logged commands on three replicas, and an outcome record.
In TicToc, a read whose lease covers the commit version needs no validation. Here every read has such a lease already: its `validThrough`, which a committed barrier makes durable.

## Options

| Option | Verdict |
|---|---|
| Leases that reach into the future, with an abort if the writers vote above them | Not built. Every later writer of the key must commit after the lease, and so after its own reads' leases. The design documents expected more aborts and commit waits |
| A vote that is not logged | Unsafe: recovery could not derive the decision that the client has reported |
| Validate the reads first, and then prepare the writers | Two rounds for every commit |
| **Chosen:** commit within the existing leases if the writers' votes allow it, and otherwise ask the readers in a second round | No new promise, no new abort, and never more messages than before |

The commit version is then about one round in the past, at the time of the transaction's earliest read. That needs an intent on each key that it reads and writes,
because only an intent's owner may commit below the promise to its own read.

## Safety argument

Let `D` be the deferred participants, `V` the lowest `validThrough` of their reads, and `L` the highest `lower` of the other votes. Each of those votes logs `D` and `V`.

1. **One outcome.** The other votes are durable and final, so whether `L <= V` is a fact on which all parties agree. If so, those votes alone give the decision. If not, it is the old function of all
   votes. The client and the resolvers contact `D` only after they have seen all other votes with `L > V`. So a record on a shard of `D` proves the second case: its rejection aborts nothing
   that is committed, and its own resolver may apply the old function.
2. **Serializability.** In the first case the version `v` is at most `V`, and above the view version, which every `lower` exceeds. So each deferred read is valid at `v`. Its shard has promised
   that no other write of the key gets a version through `V`. The read waited for earlier undecided writers, and its barrier binds later leaders. The exemption of an intent's owner does not
   apply, since the attempt writes nothing on that shard. A writer that follows is above `V`, so transactions that share `v` do not conflict.
3. **Real-time order.** `v` is at least the lowest of the preferred versions, the `upper` bounds and `V`. `V` is a read's version, which is at least its leader's upper bound of the cluster time after the
   transaction began. A repeated read at an older version has `V` equal to the view version, and is not deferred.
4. **Version queries and pins** need each acknowledged version to be a `lower` or at most every preferred version of an undecided vote. `v` still is.
5. **Outcome queries** go to the home shard, which rejects an id without a record. So it is never deferred, and a leader refuses such a prepare.
6. **Forgetting.** An undecided vote holds the watermark back on all shards, also on those of `D`.
7. **A restore** ends with a version above every earlier read, so a transaction that read before it takes the second round.

## How often the leases suffice

Before building it, a patched client computed for each commit of the old protocol whether `L <= V` held. Single runs at 6,000/s, percent of the last 20,000 commits:

| Run | No reader to defer | Within the leases | Second round |
|---|---:|---:|---:|
| 370,000 keys, the contention of one machine's target | 12 | 84 | 4.2 |
| 2.4 million keys, the customer's contention, round trip 1.5 ms | 12 | 86 | 1.4 |
| 370,000 keys, no hints, once the session claims keys tentatively | 16 | 80 | 3.1 |
| The same, before its first conflict | 17 | 32 | 50 |
| 600,000 keys, `--skew 0`, round trip 10 ms | 13 | 79 | 8.2 |

More than 1% of second rounds put the p99 into them. So `DeferralPolicy` defers only while the session's shortest rounds take at most 10 ms, and not for a write after an unclaimed read.
It follows the shortest rounds and not the mean, because a backlog would otherwise make commits more expensive.

A transfer of leadership ended the owner's exemption, so each commit in flight took a second round, and `TransferLoadTest` exceeded its 10 ms. The old leader now
sends with each owner the read version that binds it. That is as safe as the other inherited read versions: it has stopped serving, and the successor has not begun.

Some second rounds came from the 4,096 slots in which all keys shared their read versions: at 40,000 reads a second and shard, another key raises a slot within 8 ms with a probability of 8%.
`ReadVersionTable` has the same size, and keeps the 3,072 highest read versions apart.

## Gain

Separate runs could not resolve it. At 9,000/s with 550,000 keys, three runs of 15 s with deferred reads used 243, 237 and 252 µs of server CPU per commit, and two without used 237 and 248. Their commit p99 was
50, 17 and 44 ms against 17 and 24; the nodes had no warm-up then, and the two high values were not traced. One pair at a round trip of 1.5 ms had a p99 of 30 against 22 ms.

So a patched client switched the deferral every 4 s within one run. The figures are medians over the windows or their seconds, with and without deferred reads, on 6 server cores:

| Run | Loops and log, µs per commit | Commit p50, ms | Commit p99 | p99 of the worst second | Aborts |
|---|---|---|---|---|---|
| 9,000/s, 550,000 keys, 48 s | 170, 183 | 5.3, 7.0 | 13.2, 16.5 | 21, 34 | 78, 206 |
| 4,000/s, 1.6 million keys, round trip 1.5 ms, 32 s | Not sampled | 8.1, 8.2 | 15.0, 13.8 | 28, 18 | 2, 1 |
| 2,000/s, `--skew 0`, round trip 10 ms, 24 s, without the policy | Not sampled | 24.1, 24.3 | 30.6, 31.0 | 48, 33 | 1, 2 |

The windows of the first run ranged from 147 to 180 µs with deferred reads, and from 168 to 208 without. Its clients used 86 against 89 µs, which is within their noise. The gain of about 13 µs is below the 20 that the
design documents estimated. Fewer holds probably explain the fewer aborts. With a slower network the median gains nothing, and second rounds show in the worst seconds. So both designs stay, and the policy selects by the shortest round.

## Mutations

| Mutation | Simulator seeds that failed, of 100 |
|---|---:|
| The client claims that its reads are valid for 20 ms longer | 32 |
| A resolver asks the deferred participants at once | 16 |
| After a transfer, no promise binds an intent's owner | 9 |

400 seeds passed with a policy that always defers.

## Longer rounds

At the customer's peak a round takes about 20 ms, so the policy deferred nothing where frames cost the most. A second round there exceeds the limit of 50 ms, and 1.4 to 3% of the commits needed one.
Most of those can be known before the commit: an earlier reader of a written key is above `V`, or the attempt did not get the key's intent. The reply to a claimed read now reports both, in `maxReaderVersion`.

Only plain readers that arrive between the read and the prepare remain. With tentative claims they are rare, since such readers queue. With hints they are not. So with long rounds a session defers only after 256 commits
in a row that needed no second round. If a share `p` needs one, `p * exp(-256 p)` of all take one, which is at most 0.14%.

A temporary driver ran the key rates of the full scale in the simulator: 18 nodes that each stall for 2% of the time, plain reads, 3,000/s, seeds 1 and 2.

| | Commits that defer, % | Second rounds, % | Commit p50 / p90 / p99, ms | Above 100 ms, % |
|---|---|---|---|---|
| Before | 0 | 0 | 19.9 / 23.4 / 39.6; 20.0 / 23.5 / 38.5 | 0.44; 0.49 |
| After | 63; 72 | 0.05; 0.02 | 19.5 / 22.4 / 37.4; 19.5 / 22.5 / 36.6 | 0.40; 0.44 |

A commit that defers has about 31 frames instead of 37, and waits for 4.5 leaders instead of 7.5. With hints, 0.2% of the commits deferred in a similar run, so they gain nothing.
