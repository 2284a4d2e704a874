# A machine that was restored with its memory kept its vote

**Found by** the review of the [admission rules](disk-identity.md), and reproduced in the simulator by `MemoryRestoreTest`. A commit reaches nodes 1 and 2.
Node 2 loses power, and node 1 is restored to a snapshot from before the commit. Nodes 1 and 3 elected a leader, and the commit was lost. No real
virtual machine was restored.

**Cause.** Only a start makes a process untrusted, and this one never started.

## Decision

Three checks restart the node inside its process. It is then like any restored volume: it needs a new admission, and the restart check examines its disk.

| Check | Shows a restore if |
|---|---|
| Before each frame, task and timer: some thread has run within the last 5 s | The monotonic clock advanced across the restore |
| At each ping: the peer's monotonic clock has not gained over 5 s since the last exchange | The monotonic clock was restored with the memory |
| At each ping: the peer has not seen this process receive more pings than it remembers | That peer exchanged a ping with the undone process |

The last two precede any vote, because a restored machine cannot continue a TCP connection that was used after its snapshot, and a new connection carries only pings until one has passed.

## The first design, and its two gaps

Release 0.2.0 had only the checks of pings. Its argument: a restore with an advancing clock equals a pause, and a pause beside a dead node must not stop a live
majority. That was a wrong premise, since a restart beside a dead node already stops it. So a long pause now counts as a restart.

It also tolerated a clock loss of 1 s plus an eighth of the time since the last exchange, for slews. After a partition of 10 minutes, that hid a rollback of 76 s.
`keepsCommitAfterARestoreAtTheEndOfALongPartition` loses a commit with that tolerance. The limit is now constant.

A jump of one node's monotonic clock [restarted all its peers](bugs/clock-jump-restarted-peers.md), which led to witnesses, and then to
[rules for their failure domains](bugs/restored-witness.md). Both are deleted: with one limit for both checks, the node whose clock jumps restarts itself before it sends a ping.

## Options that were rejected

| Option | Why not |
|---|---|
| Measure the gap between a loop's ticks, as a prototype of 10 lines did | A blocked loop restarts the node although the process runs. Frames on open connections are handled before the next tick |
| Excuse a gap that the collector or the CPU time explains | A restore during a collection would be excused too. The longest pause in [the collector's measurements](garbage-collector.md) is far below the limit |
| Restart if the wall clock gains 5 s on the monotonic one | A step of the time service would restart all nodes at once, and it misses a restore of both clocks. The constant limit covers both cases |
| Restart after any long silence towards a peer | It needs no clock, but a healed partition beside a dead node would wait for an operator |
| Compare log positions or send times | Both advance in the restored process before it hears from a peer, which erases the evidence |

## A replaced machine must still exit

A paused process whose machine was replaced used to learn that from its credential, and exit. After the new restart it had no credential, and stayed as a second
process that could take the vote later. `stopsProcessThatWasReplacedDuringALongPause` showed it. The process now keeps its tokens and the position of its last
admission across restarts. They give it no vote.

## What is impossible

Let node 3 hear nothing from the undone process, and let no clock show the restore. That is so if the snapshot is under 5 s old. It is also so if the monotonic clock was
restored, and node 3 either has no earlier clock sample with that process, or was itself paused and so still has the connection. Nodes 1 and 3 then have the memory, files and messages of a run in which node 2 died without that commit. In that
run they must elect a leader, or no failover would be possible. Only the hypervisor can tell the runs apart.

## Results

Three real nodes ran under `verify --connect`, which passed, on a saturated 32-core machine. Each row is one run of the fault.

| Fault | Restarts |
|---|---|
| SIGSTOP of one node for 2 s; for 4.5 s | None |
| SIGSTOP of one node for 5.2 s; for 8 s | One each. Its first replicas voted again 1.2 s after the detection |
| SIGSTOP of two nodes for 6 s; of all for 8 s | One per paused node; healthy again within 4 s, without a confirmation |
| One node shares one core with 40 busy processes for 20 s | None |

2,000 simulator seeds passed, of which 221 restarted a node after a pause. A seed fails if a node restarts without a long pause.

## Cost

- After a pause of over 5 s beside a dead member, the shard waits for that member or for `node confirm-disk`.
- If two clocks drift apart by 5 s during one disconnection, the slower node restarts once. At 100 ppm that takes 14 hours.
- 24 bytes per ping, and one read of the monotonic clock per frame and task. The check took 34 ns in a loop on a busy 32-core machine; its effect on throughput was not measured.
