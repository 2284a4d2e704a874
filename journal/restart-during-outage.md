# A restart while another zone is down

## Problem

With one zone dead, a clean restart of one intact node left 7 of 13 shards without a leader until an operator confirmed its disk. A is unreachable,
B restarts, and C keeps running. C cannot exclude that A and the earlier process of B committed behind its back, and that B's disk was then
rolled back or [cloned](disk-identity.md). Nothing on B's disk can prove the contrary, because the proof would be copied with it.

## Decision

While A is unreachable, B's process *promises* to count only in quorums that include C, its *witness*. Each such quorum then intersects every later one
with C, so B's memory no longer matters. A restarted B asks C to *fence* the earlier process, which makes the promise permanent. It then counts beside C until it is admitted.

| Rule | Reason |
|---|---|
| The promise and the fence are fields of the [credential](disk-identity.md), and one function counts quorums | B keeps talking to A, which catches up and leads as usual. It holds for any number of voters, and for joint memberships |
| C accepts a promise once its log is not behind B's term and last index | That covers B's earlier votes and acknowledgements, with no log entry |
| B is released by C, or by an *arbiter*: a running node outside the shard. A fence needs both | Each is a write-once register. B must survive the loss of C when A returns, and of the arbiter while C runs |
| Both keep promises only in memory | A restarted holder answers "unknown", which releases nothing and fences nothing. The arbiter draws the ticket's id, so a delayed request recreates none |
| The arbiter is in B's zone if possible, and never in C's | A partition that moves from zone A to zone C must not stop the shard |
| A stopping process promises without an arbiter | It needs no release. So three nodes suffice, and a whole zone can restart cleanly |
| B's disk records the witness before C gets the promise, and a confirmed process keeps that condition | Otherwise B is confirmed beside A, commits, is rolled back, and C still fences the first process |
| Each request to the arbiter has a lower bound of its clock | An arbiter that was [restored with its memory](memory-restore.md) has no peer connection to the requester, whose pings would show that |
| A disk that is known to be old still waits | It would be safe, but an old disk must catch up before it votes |

While all voters respond, there is no promise, frame, write or timer. A credential has two more bytes, and a tick looks up two peers per replica; that cost was not measured.

## Options that were not built

| Option | Why not |
|---|---|
| Commit a membership without A, and elect by unanimity of B and C | The simplest safe design. But if A returns while C fails, a live majority cannot undo it. Three nodes would lose availability that they had |
| The promise as a log entry | It needs a stored format, and a commit within the second of a clean stop. The position gives the same bound |
| C lets B confirm itself if B's log has its final position | It covers no crash. After one, C can be ahead of an intact B, and no leader exists to repair that |
| The metadata shard as the arbiter | It has a replica on B as often as any shard, and is then leaderless too |
| Promises at all times | Every commit would need one particular follower, and its failure a release before the next commit |
| Promises that expire | No guarantee about data may depend on a clock |

## The model

`PromiseModel` explores all states with restarts, rollbacks, clones, true confirmations and delayed messages. One step commits with any set of processes, which covers every partition.

| Voters | Commits | Starts | Promises | States | Loss |
|---|---|---|---|---|---|
| 3 | 2 | 2 | 1 | 0.26 million | None |
| 3 | 3 | 3 | 1 | 14.7 million | None |
| 3 | 2 | 1 | 2 | 2.3 million | None |
| 5 | 1 | 2 | 1 | 0.67 million | None |
| 3 | 2 | 2 | 2 | Not finished in 10 minutes | |

Without any one of its ten rules it finds a loss, in 6 to 10 steps. The build runs the first row, and those ten. `RandomFaultTest` runs the real Raft code with random promises, which adds terms, uncommitted admissions and moves.

## Wrong guesses

- **"Unanimity needs no change."** The first model counted a member as faulty while two of its processes ran. The random Raft test allows a second fault beside a *replaced* process, and lost a commit in 3 of
  20,000 seeds. C admits a clone of B, and then loses its disk. The original B, the lagging A and the empty C are unanimous, and none knows of the clone; before, A would have taken part in that admission.
  A promiser now needs its trusted witness in every quorum, so it must ask the arbiter first. The model got the stricter assumption, and shows the same loss without that rule.
- **"A replaced process is harmless."** With three starts, the model found that a replaced *witness* which still runs can fence B, after B was admitted elsewhere and rolled back. That process sees only a stop and
  a start of B, in which it must fence. So a replaced process now counts as damage until it has exited. That was already so for one that had paused for 5 s.
- **"A fence is always followed by an admission."** If the clone vanishes first, the original can never be released. It renounces its admission, and is fenced and admitted like a restarted process.
- **"Any reachable witness will do."** 6 of 4,000 simulator seeds hung with a confirmed process whose witness was no voter any more, or had a disk that nobody could confirm; five of them with 5 replicas.
  `status` now offers `--accept-data-loss` whenever a majority without the witness waits for a promise.
- An arbiter became the target of a move, and then failed together with the witness. The promise is now released once the map lists its arbiter as a member.
- **"The admission is the slow part."** On real processes it took 0.8 s after the node listened, but the [warm-up](rolling-restart.md) before it took 15 s on a busy machine. A node with a promise now leaves
  the file `outage`, and its next start omits the warm-up. So the second of three nodes that are stopped in turn also starts cold.
- **"A witness that does not respond has failed."** An independent test stalled it for 100 to 600 ms. The promise was released and renewed only 500 ms later, so a SIGTERM or a kill in that time needed a confirmation.
  A promise now lasts for 2 s without a majority, in which a release would let nothing commit, and a stop waits for the witness. The price is that an arbiter which fails in those 2 s has released nothing.
- **"The first voter is as good a witness as any."** With five replicas, it stopped together with its zone. A witness is now in another zone if possible, and a voter that is stopping counts as absent.
- **"So the witness is always in another zone."** With five replicas on six nodes, the only node outside the shard shares the zone of that witness, and cannot be its arbiter. Two of three survivors
  then made no promise, and waited after a crash. A running process now picks among the witnesses that have an arbiter. If that one is in its own zone, a stop releases the promise and makes one to another zone.

## Sequences that now wait

Each begins with A unreachable for over 0.5 s.

| Then | Before | Now |
|---|---|---|
| A returns, and B loses C and its arbiter within one round trip | A and B served | They wait for C, for the same process of the arbiter, or for `confirm-disk --accept-data-loss` on B |
| B restarts; C becomes unreachable before B's admission; A returns | A plain confirmation sufficed | It needs `--accept-data-loss`, which loses nothing if C's process has ended. This includes stopping the nodes one by one, and starting only A and B |
| C fences B for a clone that is never admitted, and C restarts before it reaches B | B counted in every quorum | B counts only beside an admitted C, and logs that it must be restarted |
| Five replicas on six nodes: B and C of one zone crash together | A plain confirmation of each sufficed | The same, but they then count only together until they are admitted |
| A returns as C fails | The election began at once | One round trip to the arbiter precedes it |

These wait as before: a crash within about a second of A's failure; a crash in a zone with no other running node, unless a further zone has one; a crash of B together with its arbiter or with C's;
a restart of B and C together; a second crash of B before its admission is committed.

## Results

Real processes with default flags but 2 loops and 1 GiB, 12 shards, one zone killed, and `verify --connect --rate 500` as the load. All runs passed, with no confirmation.
The times run from the start of the JVM, or from SIGCONT, to the node's last admission. The machine has 32 cores, and was shared.

| Nodes | Fault | Machine | Seconds |
|---|---|---|---|
| 3 | SIGTERM | 8 reserved cores | 3.0, 3.2, 3.8 |
| 3 | SIGTERM | Load average 76 to 87 | 13.9, 8.8, 9.5; the last one after the load had ended |
| 3 | SIGTERM, with the warm-up | Load average 74 to 83 | 20.4, 17.6, 16.5 |
| 6 | SIGTERM | Load average 75 to 86 | 9.0, 3.4, 4.1 |
| 6 | SIGKILL | 65 to 71 | 4.1, 4.0, 3.4 |
| 6 | SIGSTOP for 3 s, then SIGKILL, in place of a power loss | 59 to 63 | 4.1, 3.3, 3.7; the last one as the load ended |
| 6 | SIGSTOP for 7 s | 54 to 59 | 0.9, 0.8, 1.1 |

In the run of 13.9 s, the event loops started after about 11 s. The first SIGTERM of each run followed the runbook, with a shell function in place of `ssh` and `systemctl`. Only the simulator has cut the power.

One `verify --nodes 6` ran the three new faults. All shards served 4.7, 5.2, 1.5 and 4.7 s after SIGTERM, SIGKILL, a long pause and a clone's start. Its history had no violation, but the run failed, because
its parser did not know a new backup format yet.

Five replicas on six nodes with one loop each had two runs on a saturated machine, with a zone killed, at 200 requests a second. The times run to the first successful `status`, and include the starts of all JVMs.

| Build | Load average | SIGKILL of each survivor | SIGTERM of each zone | `verify` |
|---|---|---|---|---|
| `46f2fd1d` | About 70, with 27% of steal | 47, 41, 43, 27 s | 23, 19 s | Failed: one commit of the cold client returned 1.5 s after its timeout. Not traced |
| `287bc0a9` | About 70, on 16 reserved cores | 18, 18, 17, 19 s | 20 s; then four shards waited | Passed; its load ended before the last faults |

In that wait, one node had exited 64 ms before the other logged the start of its stop. A process whose shard has lost its majority makes no promise, also with the earlier choice of the witness.
It could promise nevertheless, but without a leader its log may name an ended witness, or be ahead of the witness for good. That is open.

| Check | Result |
|---|---|
| `RandomFaultTest` with promises, 30,000 seeds | Passed |
| Simulator, seeds 2,100,000 to 2,103,999, half of them with outages | Passed |
| The witness fences without the arbiter | 3 of the 18 cases of `RestartDuringOutageTest` fail |
| A promiser counts without its witness | 3 of them fail, and 16 of 6,000 Raft seeds, but none of the 500 that the build runs |
