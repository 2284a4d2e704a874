# Keeping commits out of an outage

**Problem.** A vote cannot be dropped, so a commit that needs a dead shard holds its keys on the healthy ones. A session learned of an outage only from its own timeout,
separately for each shard. A transaction that writes a shard without reading it therefore cost one such commit per session and shard, however old the outage was.
An independent tester [showed](bugs/unseen-outage-held-healthy-keys.md) that 100 of them fail a third of all other requests.

**Wrong guess:** the healthy leaders already know of the outage. They knew only of the shards that their own undecided votes wait for, and 750 ms after the vote.

## Options

Only the chosen one was built. The other figures are arithmetic.

| Option | Verdict |
|---|---|
| A session probes each participant that has not just replied | Adds a round to most blind writes of an idle session, and does not cover programs of 0.3.0 |
| A leader probes each participant that has not just replied, or withdraws its vote after a failed probe | Up to 20 probes per commit at a low rate, and connections between all loops |
| A leader learns only from its resolvers | Each outage costs 750 ms of commits, whenever the first one comes. Kept as the last resort |
| Each node probes a random shard every second | Wakes idle groups, and opens connections between all nodes |
| A flag in the cluster map | The metadata shard can be part of the outage |
| **Nodes report outages by gossip, and leaders verify a report with a probe** | Chosen. No traffic and no delay without an outage |

## Rules

- A surviving replica reports after 150 ms without a responsive majority. Without a survivor, the parent or child in the watermark tree reports within 6 s. That needs no new message.
- A report goes to four random nodes, each of which passes it on once. **The de Bruijn graph of the map's gossip does not work:** a node's three successors are consecutive, and so are one group, possibly the dead one.
- A leader holds a prepare with a suspected participant while it probes that, and rejects it after 1 s. The commit would have waited for that shard anyway, so a short outage aborts nothing, and a wrong report costs one round.
- A partition between two groups makes each suspect the other, although clients reach both. So a prepare says whether all participants have just replied to the client, and is then never rejected.
  After a rejection, the session probes the participants to get that confirmation. **Wrong guess:** it suffices to probe those that were unconfirmed in the rejected commit. Another one was unconfirmed in the next.

## Results

One run each, on a machine with 32 cores that ran the three scripts at once. The earlier figures are the tester's.

| Script | Before | After |
|---|---|---|
| Blind writes begin 8 s into an outage | About 100 commits hold keys, and 33 to 38% of the healthy requests fail | 0, and 0 of 7,251 |
| Timeouts of 200 ms | Commits are prepared throughout, and 70% fail | None after the second second; 2.1% fail |
| Retries for an unavailable shard | About 40 attempts per call | 1.02 |

Two runs killed all three nodes of a group under blocking sessions behind a proxy. Neither had a violation.

| Load | Commits that held keys | Failures of requests on healthy shards |
|---|---|---|
| The tester's, at 7,500/s on 9 nodes. 22% need the group, and the hot keys never move | 105 | 5,362 of 146,875. The errors of 4,763 name a held key; the rest were not traced |
| `bench reservation --outage-shards` at 6,000/s on 24 nodes, for 33 s. Half need the group | 149 | 416 of about 100,000, each of which conflicts with one of those commits |

## Limits

- Those commits are the ones in flight, and the blind writes of the next half second. A session could probe as soon as a leader's connection closes, but that would add a round to every failover, and was not built.
- A prepare of format 6 counts as confirmed, so programs and proxies of 0.3.0 still hold keys. **Wrong guess:** rejecting them is the smaller harm. An independent tester showed that they then
  commit nothing across a partition between two groups, which had worked before. `EarlierFormatTest` checks the rule.
- During such a partition, a current session has one rejected commit about every 15 s, which `runTransaction` repeats.
- Before the tree reports a group without a survivor, each leader needs 750 ms from its first undecided vote.
- Nodes of 0.3.0 neither report nor reject.

## Recorded loads

An independent tester's recorded load on six nodes did not become healthy within 120 s at a load average of 107 on 8 cores, so its record was inconclusive. A repetition of `fe8b5736` on the idle machine,
with partitions between groups, paused or killed majorities and two empty disks, had 37,731 attempts and no violation. 12.7% were exempt from real-time order. Each round was healthy within a second.
