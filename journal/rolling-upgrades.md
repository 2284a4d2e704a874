# Rolling upgrades

## Problem

An upgrade stopped every node and application, and could not be undone. The handshake negotiated a version that no codec saw, the cluster map had one encoding for the wire and the disk,
and the first start of a build rewrote `node.meta`, so that the previous one refused it. Builds with incompatible protocols printed the same version.

## Design

One version covers all formats, and a build supports at most two. A frame has the highest version of its socket's two ends. Stored data has the cluster's *active* version, which only a finalization raises.
The options below were compared by reasoning, unless they have figures.

| The version of a frame | Verdict |
|---|---|
| The active version, declared by the connecting side | Needs no change to sockets. But a client without a map must guess and retry, each connection must be reopened after a finalization, and the new wire code would first run when no rollback is left |
| Guess the highest version, and reconnect after a refusal | Each first connection to an old node would look like a failure to the router and to `status` |
| **Negotiate it per socket** | Chosen. Callers send before the handshake ends, so such a frame is encoded in both versions and waits. A build with one version skips that |

The design review wanted both connections of a proxy to have one version. A session's socket carries connections to many nodes, so that version would have to be the oldest in the cluster.
The proxy instead decodes and encodes a frame if the two versions differ, and copies it otherwise.

The review also proposed optional sections that gossip preserves. They are not needed: a new field of the map keeps its default until no old node is left, and clients pass no map on.

| Finalization | Verdict |
|---|---|
| One epoch, once the map lists only new builds | Wrong. The map is stale while a node is being rolled back, and a follower can store an entry in the new format before it has stored the map. The old build would then open and modify that directory |
| **Two phases** | Chosen. Each member first raises the version of `node.meta` and confirms that. The version becomes active when all have |
| Two phases without a timeout | One dead member would leave all others unable to roll back. The leader cancels after 10 s, and the members lower the version again |

A confirmation names the epoch that the node has stored, so a delayed one from a cancelled finalization does not count. An old build can still meet a finalized cluster with an empty or a restored disk.
It stops at the first map, or at the shard's `SetFormatVersion`, whichever arrives first.

The release is a field of `NodeInfo`, so the first map and each join have it, and a new cluster needs no further epoch. The build's name has a hash of the sources, because a commit id
is equal for a patched tree and absent in an exported one.

## Results

The new build is the old one with `next-format.patch`. Three nodes and 12 shards ran on one machine, whose disk other work shared, under `bench reservation` of the old build. A script ran the
commands of the manual, with local substitutes for `ssh` and `systemctl`. Each row is one run. None had a failed request or a violation, and each history was checked whole.

| Cores | Requests/s | Steps | Commit p99 | End-to-end p99 | Worst 10 s, commit p99 | Limits |
|---|---|---|---|---|---|---|
| 8 for all processes | 3,000 | Upgrade, rollback and one more restart | 57 ms | 199 ms | 283 ms | Missed |
| 2 per node | 3,000 | Upgrade, finalization | 73 ms | 229 ms | 134 ms | Missed |
| 4 per node | 5,000 | Upgrade, rollback and upgrade of one node, finalization | 22 ms | 45 ms | 124 ms | Held |
| 2 per node | 2,500 | Upgrade, rollback, upgrade, finalization | 32 ms | 69 ms | 189 ms | Held |

The first two runs were of the first version of this design, and the others of `454cf1b1`, which also has unrelated changes to the log and the pacing. Most slow seconds lie within 10 s of a restart or at the return of the leaderships
to a [cold JVM](rolling-restart.md), and none at a finalization. There was no control run with restarts of one build.

A fifth run, at 300 requests/s, sent old sessions through a new proxy, and had no violation. Its latency is void, because the machine ran out of memory and paused all processes for a minute. With no, one and three new nodes, and after the finalization,
the commands of both builds worked directly and through the proxies of both, and so did both gateways. The old build refused a finalized directory, whose files kept their SHA-256 and their times, and could not join.

The patched build passed 900 simulator seeds with an upgrade; 745 finalized before the faults had ended, and 71 had a cancellation. Of the 12 seeds that the build runs, these fail after a change to a rule:

| Change | Failed seeds |
|---|---|
| Activate without confirmations | 2 |
| Log the new format as soon as one node has it | 12 |
| Always write `node.meta` with the build's highest version | 4 |

**Cost.** A frame costs one more field store and one volatile read; that was not measured. The map grows by about 35 bytes per node, and each restart with another build takes one epoch.

## Readers of earlier formats

| Reader | Now |
|---|---|
| Cluster maps | `LegacyMapDecoder`. The first start rewrites the node record, and the first lease the header of the metadata shard |
| Range hints of state format 4 | Replaced before the replica serves. Each step of garbage collection used to look for them |
| Pins of 0.1.0 | Converted and logged by the first leader |
| The log command `StagedAccept` | Stays. It can be in an uncommitted entry, which no replica may rewrite |
| Removed initial nodes in `KnownCluster` | Stays. The log of the metadata shard can replay a map without them |
| Imports and restores that 0.1.0 left incomplete | Stay. Only `--resume` and `--abandon` look for them |

## No automatic comparison of replicas

The changelog made `status --verify-replicas` a step of the upgrade, because earlier builds could [miscorrect a log](bugs/damaged-sector-taken-for-flipped-bit.md). No default can make that safe. The wrong value has valid
checksums in the state, a rebuild may have copied it to the majority, and a repair by majority would then delete the last good copy. An automatic comparison could only report it, after reading all data in moments without writes.
The upgrade neither causes nor spreads such damage, so the changelog now names the log line that makes the comparison worthwhile.

## A real upgrade from 0.3.0

Three nodes of `a048fa77` with TLS and a feed were upgraded, rolled back, upgraded and finalized, under 150 idempotent reservations a second from `bench` of `a048fa77`. `status --wait` replaced `node wait`, and the nodes had no warm-up.
In one run of the first build with format 7, the history of 34,778 transactions had no violation and no unknown outcome, and the replicas were equal. Consumers of both builds received the same 34,778 changes. The latency limits were missed, at load averages near 100 on 32 cores.

An independent tester repeated it under faults, and found four faults of mixed builds: the old `restore --abandon`, expiry times behind an old proxy and [an old gateway](bugs/released-gateway-dropped-ttl.md), and new cursors in old consumers.
The simulator found [differing feed headers](bugs/feed-header-differed-after-upgrade.md). [The split of the formats](bugs/format-6-changed-in-place.md) lists each difference.

## Upgrades of real clusters to 0.3.0

Six nodes of each release got 5,000 rows of up to 1 MiB with 500 deletes, 200 counters, 300 idempotency keys and a backup. Three nodes were then paused under a load of bookings, which left 12 transactions undecided.
All stopped with SIGTERM, and `b41e7ae8` started with `cluster-id`, as the changelog says. TLS was not used. Each ran once.

| Release | Rows, counters and replays | Acknowledged bookings, all present | Undecided: committed, aborted | Replicas | The backup in a new cluster |
|---|---|---|---|---|---|
| `5712d50` | Complete, with `withUnscopedName` | 1,011 | 7, 5 | Equal | Complete |
| `54dd0cf3` | Complete | 1,009 | 12, 0 | Equal | Complete |
| `678d0f45` | Complete | 1,027 | 8, 4 | Equal | Complete |

Each outcome query agreed with the four rows and the counter of its booking.

The rolling upgrade used the archives of `b41e7ae8` without and with `next-format.patch`, on three nodes without a warm-up, under 500 reservations a second from old clients. It upgraded, rolled back, upgraded and finalized in 101 s.
The history of 151,364 transactions had no violation and no unknown outcome; 0.41% of the attempts aborted, and 0.073% of the requests were refused. The old build then exited with 3, and left its directory unchanged.

**The latency limits did not hold:** commit p99 was 305 ms. The machine was shared, with load averages of 20 to 95 on 32 cores and about a third of its CPU stolen, so that says little about the upgrade.
**That run also replaced `node wait` with `status --wait`.** Four attempts with the literal command were ended early, none beyond the second restart. It waits until each shard has its preferred leader, and stalls kept moving leaders or
delaying replicas: waits took from 29 s to over 130 s. The literal runbook and its limits still need a quiet machine.
