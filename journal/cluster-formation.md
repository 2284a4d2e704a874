# Cluster formation, placement and failure detection

## Formation

This is the first version. Its rules remain, but [init.md](init.md) explains why a cluster now also needs `init`.

**Problem.** Nodes start in any order, from the same list of addresses, with no operator step. If a second cluster forms
while a node holds the first, acknowledged commits disappear behind an empty database. A node cannot tell "first start"
from "my disk was replaced" by looking at its own directory.

| Option | Why not, or why |
|---|---|
| Each node derives the map from its flags | A wiped node votes at once, and two wiped nodes outvote the only holder of the data. There is no random cluster id. |
| Form when a majority is unformatted | The same failure with two wiped nodes of three. |
| An explicit `init` command | Safe only if nobody repeats it after a wipe; scripts do. |
| **Form when all initial nodes are unformatted** | Chosen. The first start needs every node; later starts need none. |

The first three were rejected by reasoning, not built. "All report unformatted" is not enough by itself, because reports
are not simultaneous. Three interleavings break it, and each has a rule in `ClusterFormation`:

| Interleaving | Rule | Random test without the rule |
|---|---|---|
| A is storing cluster 1. The founder is wiped, polls A, hears "unformatted", and creates cluster 2. | Do not answer while storing. | fails |
| Cluster 1 is in flight to A. The founder is wiped, and A answers "unformatted" before that report arrives. | Answering the founder starts a new round; reports of older rounds are not adopted. | fails |
| A answers "unformatted", then adopts cluster 1 from B. B is wiped, and answers "unformatted" too. | Two consecutive rounds with equal disk ids. | passes: this rule rests on the argument alone |

The test is `ClusterFormationTest.neverHoldsTwoClustersUnderCrashesAndWipes`: 300 seeds of 30 restarts, three in four with
a wipe, and message and disk delays of up to 1.5 s.

The founding record lists each node's disk id. A node that adopts the cluster with another disk id stores, in the same
atomic write, that all its replicas are recovering, and removes each one once it has caught up. A node that was only slow
to adopt has its founding disk id and has never voted, so it starts normally. An old copy of a disk has the founding id
too; `NodeLoop.isRecoveryRequired` does not detect it.

## Placement

Round-robin within each zone is the obvious rule. With zones of 30, 30 and 29 nodes the cursors drift apart, so a node
meets a new peer on each pass, and messages no longer share packets. `Placement` instead gives each node one run of
consecutive shards. That gives 30 triples for 90 nodes in 3 zones, and at most 6 peers per node for zones of 30, 29 and 23
with 300 shards (both are tests). Choosing the leader as `shard mod 3` gives one loop all of a node's leaders when the loop
count is a multiple of 3, so shards with equal endpoints take consecutive turns instead.

## Failure detection

This is the first version; [failure-detection.md](failure-detection.md) describes its replacement.

The election timeout for a peer is `4 * round trip + 3 * recent spike`, from 100 ms to 3 s. A spike is a late ping, and
halves every 5 s. A peer that has just started gets 800 ms, for JIT compilation. A spike counts at most as the present
timeout, so one pause triples the timeout, whatever its length, and repeated pauses back off exponentially. A closed
connection shortens the timeout to 50 ms plus four round trips. The multipliers are first guesses, not tuned.

A first draft added each local stall to the peers' timeouts. It was removed: the Raft clock advances by at most one
heartbeat interval per tick, which has the same effect.

One run, with an ad hoc load generator: 3 node processes, each pinned to 2 cores with one loop, ZGC, 12 shards, loopback, on a
32-core machine with a load average of about 17 from other work. 16 closed-loop threads read 7 keys and wrote 4, at up to
2,990 transactions/s, starting 4 s after the nodes.

| Phase | Result |
|---|---|
| Startup | All 13 groups elected their preferred leader in term 1 |
| 25 s of load, from a cold JVM | No election |
| One node paused for 2 s | Slowest transaction 211 ms; its 5 groups returned to it about 5 s after it resumed |
| Another node killed | Slowest transaction 239 ms; no transaction failed in the whole run |
