# No forced reconfiguration of a shard that lost its majority

## Problem

When two of a shard's three disks are gone, an operator wants to continue from the third. Other stores offer such a command, and
warn that it may lose the latest writes. This entry is reasoning; nothing was built or measured.

## Why it is worse here

A transaction is committed as soon as all its votes are durable, each on a majority. The survivor need not have been in that majority.

| What the survivor lacks | After a forced restart |
|---|---|
| The vote of a transaction that other shards have applied | The transaction stays partly applied, for good: a shipment exists, and its truck slot is free again |
| The vote of an acknowledged transaction that is still undecided elsewhere | Recovery finds no vote, logs a rejection, and aborts it. `getOutcome` contradicts what the client was told |
| Read barriers and `max_version` | A new write can get a version below a read that was promised to stay valid |
| Idempotency keys | A repeated request runs twice |

So the damage is neither confined to the shard nor detectable afterwards: other shards keep their own writes only, and forget
participants below the watermark. The lost writes cannot be reconstructed from them.

## Options

| Option | Verdict |
|---|---|
| Force the survivor, with a warning | Rejected: it silently breaks atomicity, which the product exists to provide |
| Force it only if it is provably complete | Rejected: only the lost members could prove that, and a leader's own disk need not be in its quorum |
| Roll all shards back to a version at which the survivor is complete | Sound in principle, if its log yields a version below which no missing vote can commit. A missing vote's interval can reach back to the shard's `gc_version`, and other shards collect old rows after about 40 s. They would have to stop collecting whenever any shard is leaderless, with unbounded disk use. Not built |
| Bring back a member, or else restore a backup into a new cluster | Chosen: the first loses nothing, and the second loses a known suffix of a consistent history |

The cost is that two lost disks lose everything since the last backup, in all shards. Automatic repair keeps the window for a second
loss short, and five replicas tolerate it.

The procedure was run on four nodes with TLS. With two members killed, `status` named them, `node remove` refused, and restarting one
restored all acknowledged data. With both disks emptied, the shards stayed unavailable, and a restore into 24 shards returned the backup's rows.
