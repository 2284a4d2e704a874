# Simulator and history checker

All figures are measurements on a 32-core machine that other jobs were using.

## Problem

Most of the protocol's rules matter only when a fault meets a particular order of messages. Tests on real processes reach few
such orders and cannot repeat them.

## Decisions

- **Check the claimed order; do not search for one.** Commit versions state the serial order, so the history checker needs
  only a sort and binary searches. A transaction that did not commit gets the lowest version that its reads and its session
  allow. An absent key with write version 0 matches any period of absence, because its tombstone may have been collected.
- **Run the whole node on encoded bytes.** Simulating only the shard would be faster, but both bugs found so far lay outside it.
- **Observe frames as well as clients.** A promised read range can be broken without any client acting on it. The frames also
  give the outcome of attempts whose client died.
- **A random subset of faults per seed**, and random small limits, rather than one mix of everything.
- **Scripted tests pin bugs.** Adding one fault kind changed what every seed does, so a pinned seed soon tests nothing.

Two checks are narrower than first planned, because the protocol allows the wider cases. A resolver does not send its own vote,
so a commit may appear with one vote unseen. A deposed leader may report its committed vote after its successor has reported
the abort, so "no vote after an abort" is checked only for an abort that is known to be a rejection.

## Bugs found

| Seeds that failed | Cause | Fix and test |
|---|---|---|
| 8 of the first 7,500: 1008, 1165, 2594, 2992, 4527, 4840, 5430, 6543 | Under load, the leader truncated the entries after a snapshot while it sent that snapshot. The follower then needed another one, without end. With default settings this needs 256 MiB of log during one transfer. | The leader retains those entries until the follower has caught up or a deadline passes. All 8 seeds then passed. `ScriptedRaceTest.retainsLogDuringSnapshotTransfer` |
| 1 of the next 15,000: 13741 | The founder gave a client the cluster map while only its own disk held the cluster. That disk was wiped, another cluster formed, and the client kept the id of the first. No data was involved. | A node withholds the map until one of its replicas has a term. `ScriptedRaceTest.withholdsClusterMapThatOnlyOneDiskHolds` |
| 1 of 1,000: 920 | A late reply reached the resolver of a deposed leader. Its decision resumed a scan, which read a store that was installing a snapshot, and the node stopped. | A stopped leader ignores replies. `ShardRecoveryTest.stoppedLeaderIgnoresLateAnswerToItsResolver` |
| 4 of 21,700: 8474, 13389, 16612, 16657 | After clock errors on most nodes of one replica set, its logged time stayed ahead of the other sets, and converged at only 1/64 of real time. No id was acceptable to all shards meanwhile. | The watermark exchange spreads the highest logged time. `ReportedFaultTest.commitsAcrossReplicaSetsAfterTheClocksOfOneWereAhead` |
| 4 of the same: 3169, 4051, 10961, 16766 | Writes to one key were rejected for seconds after the faults ended. In the trace of 3169, an intent was granted while the slowest peer's round trip was about 230 ms, so its lease of 15 round trips was 3.5 s. The other three have the same symptom, and were not traced to the end. | The round trip is the median over the peers, and a lease is at most 300 ms. `ShardIntentTest.intentFromTimeOfSlowNetworkExpiresSoon` |
| 1 of 100,000: 78707 | The same kind as 8474. Clock jumps moved from node to node, and a median was wrong so briefly that only a read barrier, not a logged time, was 26 minutes ahead. The other shards refused that shard's versions. | The reported time is at least the max version minus the permitted lead. `ReportedFaultTest.acceptsOnOtherShardsTheVersionsOfBriefClockError` |
| 1 of the next 100,000: 55438 | Replicas fell ever further behind in applying. The simulator requests a checksum every 23 ms, and on this seed's 4 ms disk those tasks filled the state writer's queue. Only the network request was limited to one at a time. | Every checksum computation is. The seed is in `SimulationTest.passesSeedThatOnceFailed` |
| None; found by reading the code | A read returned a counter row above its barrier once the decision was appended. If that entry was lost, the next leader accepted other adds at or below the row's version. | Such a read commits a second barrier, or returns the row at its own version. `ShardCounterTest.keepsCounterValueOfReadWhenNextLeaderLosesTheDecision` |

## Counters, scans, snapshots and idempotency keys

These features reduce to the checks of plain reads and writes, so the checker needs no second algorithm.

- The adds of one version are one write. Their bounds are checked at the lowest and highest value that any order can reach.
- A scan is a read of each key in its range that anyone wrote. A failed add is a read of which only the failure is known.
- An idempotency row is a key that each run of the body reads as absent and writes. Its expiry is not visible to clients, so the
  recorder adds a delete at the earliest allowed version.
- In an even mix of patterns, a new leader restored an unsettled add in 4 of 300 seeds. With one dominant pattern in half of the
  seeds, it did in 45 of 1,000.

## Faults reported against similar systems

The numbers are those of the project's initial design notes. Tests without a class are in `ReportedFaultTest`.

| # | Fault | Test |
|---|---|---|
| 1 | A read, two leader changes, a write | `writesAboveReadAfterTwoLeaderChanges` |
| 2 | Two inserts that checked each other | `commitsAtMostOneOfTwoInsertsThatCheckedEachOther`; for ranges `ShardScanTest.boundsScanBelowPhantomOnlyInsideTheRange` |
| 3 | A write after two readers | `ShardValidationTest.ordersWriterAfterAllCommittedReaders` |
| 4 | A paused leader resumes | `servesNoStaleValueFromLeaderThatWasPausedDuringRead` |
| 5 | A prepare after a forgotten abort | `keepsAbortWhenPrepareArrivesAfterItsRecordIsForgotten` |
| 9 | A lost vote, recovery, a repeated prepare | `ScriptedRaceTest.reportsVersionOfRecoveryAfterLostVote` |
| 10 | Lost commit replies, then failing calls | `runsBodyOnceWhenRepliesAreLostAndNextCallsFail` |
| 11 | A read before the decision arrives | `readsAcknowledgedCommitBeforeItsDecisionArrives` |
| 12 | The client dies at each step, and the resolver too | `reachesOneOutcomeAfterClientDies` |
| 13 | Abandoned votes on untouched keys | `decidesAbandonedVotesOnKeysThatNobodyTouches` |
| 19 | One clock jumps 8 hours | `collectsGarbageAfterOneClockJumpsEightHours` |
| 20 | A far-future version or token | `refusesFarFutureTokenWithoutEffectOnLaterVersions`, `ShardReadTest.refusesFutureVersionWithoutLastingEffect` |

## Does it find bugs?

[rule-removal.md](rule-removal.md) has the full table. This section is the first trial, on a workload of plain reads and writes.

The first 50 seeds passed at the first try, which proves little about a new checker. Each rule below was removed by a temporary
patch, and seeds 1 to 200 were run.

| Removed rule | Failed seeds | First failure |
|---|---|---|
| Reader hold | 172 | `NOT_SERIALIZABLE` |
| Exclusive `upper` | 188 | `NOT_SERIALIZABLE` |
| A read waits for undecided writers | 200 | `INCONSISTENT_READS` |
| A read raises the read version | 188 | `INCONSISTENT_READS` |
| Read barrier | 19 | commit inside a read range |
| Read versions are restored after an election | 2 | commit inside a read range |
| Eviction keeps the read version | 52 | `NOT_SERIALIZABLE` |
| A forgotten id is not rejected | 29 | two outcomes in frames |
| Garbage collection stays below undecided votes | 67 | invariant of the node |
| The watermark stays below undecided votes | 2 | votes stay undecided |
| No abort on timeout | 168 | `OUTCOME_CHANGED` |
| The client reads lagging keys again | 199 | `INCONSISTENT_READS` |
| A follower acknowledges only after its sync | 3 | `STALE_READ` |
| An empty disk does not vote | 4 | two outcomes in frames |
| Session tokens | 0 | |
| Reader hold below an undecided writer | 0 | |

The last two misses showed a wrong guess: that jumps of single clocks make versions diverge from real time. The cluster time is
a median, so all leaders still agreed, and versions followed real time almost always. A fault that moves all clocks by
different amounts was added. Ignoring session tokens then failed 25 of 800 seeds. The missing reader hold still failed 0 of 800,
so `ScriptedRaceTest.holdsKeyForReaderThatVotedBelowAbortedWriter` covers it.

## Cost

Seeds 1 to 3,000 took 45 s on 14 threads and 533 CPU-seconds, or 0.18 per seed, with the parallel collector and transparent huge
pages. A seed has about 100,000 events and 600 transaction attempts. Nothing was tuned.

## An expiry on a time that was not logged

In seed 401858 on `df025ee`, most clocks jumped 0.5 s ahead for 34 ms, with an idempotency retention of 0.41 s. A leader found a row expired, the
clocks returned, and the delete committed only 0.14 s above the row's version, so the request ran again. The other retention rules log
the time that they act on. The delete now commits above that time (`ShardScanTest`). In real time a row still expires early by
as much as most clocks are ahead, so the default retentions of idempotency keys and outcomes gained a margin of one minute.

## A dead target with the restart quorum `all`

In seed 470822 on `df025ee`, a machine that had been removed and added again was restored to its first disk, so it never started under its new id.
It was the target of a move when all replicas restarted, and was then being removed. The shard waited for it, as `docs/guarantees.md` says, and
the simulator loses no node for good under `all` for that reason. The simulated operator restarted such machines unless they were being removed.
Under `all`, it now also restarts those if one of their shards has a recovering replica and no leader. A second reading found the first
version, which lacked that condition, less strict than the original. Runs with `majority` are unchanged.

## Two wrong clocks, one after the other

Seeds 111091 and 111300 on `697bb7f` expired a pin minutes early. A loop still held the sample of a peer whose clock had been wrong,
because that peer had died or its next ping had not arrived. A second wrong clock then made a median of three wrong, and the time was
logged. Outcomes and idempotency keys would have expired early too. Dropping old samples would leave a cut-off loop with only its own
clock, and would not help against a sample of 15 ms ago. So a forward step of over 2 s now needs a median of later samples, unless all of three or more clocks show it
(`ClusterClockTest`).

A second reading found that the first later sample ended the confirmation. A node whose own clock is slow needs samples from two peers, so it
never corrected its time while those arrived in different ticks. The confirmation now collects samples for another 250 ms.

That window is shorter than the idle tick of 500 ms. With samples 100 and 400 ms after each tick, a `ClusterClock` with a slow local clock kept
its own time for all 60 s of a trial, and corrected it 260 ms after the ticks returned to 10 ms. A window of 1 s would cover idle loops, but
lets older samples confirm a step, which cannot be undone. It was left, because load ends the error and a logged time limits it.

## Repairs of damaged states that did not end

Nine seeds ended with "the placement does not converge", and admissions were suspected. In all of them a state store was still damaged after 60 s.
Each fix was tried alone, as patched classes on the failing build, because any other change alters what a seed does.

| Seeds | Cause | Fix and test |
|---|---|---|
| 1001257, 1011569, 1012304 and 1013661 on `1008367`; 108712 and 109316 on an earlier form of `c5b05cf` | Each step of a rewrite copied a fixed amount from a new snapshot, so it had to pass the outcomes and queue records that the load appended. The loop's damaged replicas refused snapshots meanwhile | A step also copies as many bytes as the store has written since the previous one. `StoreRewriteTest` |
| 1005946, 1011569 and 1013236 on `1008367`; 105686 on an earlier form of `c5b05cf` | The first scrub pass after a rewrite skipped the state, and counted as complete. Later damage was found after 65 s instead of 35 s | The pass starts at the new database's first file. `DamagedReplicaTest.nextScrubPassCoversARewrittenDatabase` |

The first fix alone passed all six seeds of `1008367`, but three needed over 66 simulated seconds, which revealed the second cause. One snapshot for the
whole copy was not built: it retains obsolete data on a disk that already holds two databases, and a busy writer would still starve the copy.
Pacing instead lowers the throughput of a saturated writer during a repair; that was not measured.

Seeds 1001917, 1009408 and 1012870 on `1008367` reported a pin that expired early. In each, a deposed leader refused to renew a pin that its successor had
created. All three passed with a barrier before only that refusal.

## Seeds of the last round

`339f2ad7` passed 4,997 of the 5,000 seeds from 3,300,000. No failure was a violation of the history.

| Seeds | Failure | Cause | Test |
|---|---|---|---|
| 3300044, 3301466 | A shard with five replicas waits for a confirmation that `status` never offers | A pre-candidate that yielded to another one named its dead leader again, which restarted the 1 s wait before the offer. With three replicas, a promiser rarely has a rival with an equal log. The first guess, a recent change to the choice of the witness, was wrong | `ElectionTest`, `RestartDuringOutageTest` |
| 3303769 | An injected I/O error ends the simulation | The simulator's own: the error outlived the process, and hit the fault that erases a log's tail | `DiskDamageTest` |
| 4023088, on `9e07a58c` | A shard stays without a leader although all members run | A lagging member had promised to a witness that was moved away, and its arbiter had restarted. A node without the replica does not reply, so the member never renounced its admission, and blocked the election by all voters. The map now shows the removal | `RestartDuringOutageTest` |

| Build | Seeds | Passed |
|---|---|---|
| `234b8ff6`, before the first fix | 1,500 from 4,000,000 | All but 4000718, with the symptoms of the first row |
| Eight builds from `e6116a06` to `287bc0a9` | 11,000 from 4,002,000 | All |
| `46f2fd1d` | 2,000 with five replicas and outages, from 5,000,000 | All |
| `9e07a58c` | 12,000 from 4,020,000 | All but 4023088 |
| `599a6ef4`, with its fix | 4,000 from 4,040,000 | All |
| `8f3bb184`, the final product code | 6,000 from 4,050,000 | All |

So the final code had not run 30,000 new seeds when this was written. The machine was shared, and ran 130 to 900 a minute.
