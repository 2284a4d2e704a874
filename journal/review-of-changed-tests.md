# Review of the changed tests

A second reader, who wrote none of them, read the changes to existing tests and checkers from `61f29af4` to `dcb9bafd`.
Changes that only add cases or assertions, or follow a signature or a format, are not listed.

## Weaker, and corrected

| Test | Finding | Correction |
|---|---|---|
| `LargeValueFloodTest` | An expected failure over 512 seeds became a test of two. Of seeds 1 to 256, seed 165 still fails, with 81 ms instead of under 80 | `keepsSmallTransactionsFastOnEverySeed` is an expected failure again. The cause was not traced |
| `PinScenario` | One pin that low disk space ended excused every later early expiry of the run | Disk space must have ended a pin during the life of the expired one. 500 ordinary seeds pass, and 400 with frequent shortages. A shard that ignores pins is detected |
| `LeadershipPolicyTest` | With CPU steal, every run could move shards through an impaired node. That happens on 2 of 24 seeds | Three of at most five runs must move them directly, as before |

## As strict

| Test | Evidence |
|---|---|
| Other former expected failures over many seeds | The old tests pass: a dead transfer target on 512 seeds, a slow CPU on 320, closed loops and short timeouts on 256 each |
| `OverloadTest` | Its odd seeds also pass after an idle start. The flood of one shard now begins 100 ms after the base load, and tolerates no failing seed. Without that pause, seeds 1 to 15 pass and seed 16 takes 129 ms |
| `TransferLoadTest` | Two latency checks run without outliers, but on every seed, and one with a lower limit. The old tests pass by their own rule. A pause of the target by 15 ms fails the new comparison on 4 of 4 seeds |
| `ReportedFaultTest` | The slow start keeps one session from sending 200 undecided commits, so 20 sessions send them. Recovery still faces the same 600 votes. The late `Resolve` is also sent directly, and its reply is checked |
| The seeds' `spaceRetryDelay` of 2 s | Only the new fault of low disk space reaches it. With the default of 5 minutes, 1 of 200 seeds with frequent shortages misses the 60 s for recovery, and passes with 660 s. `RebuildDiskSpaceTest` uses the default |
| `HistoryChecker`, `Coverage` | The conditions moved unchanged. A longer run continues its faults |
| `ContentionTest`, `FailoverTest` | Each keeps its old case, and adds one |
| `TransactionApiTest` | The 120 clients have 2 minutes. `ContentionTest` checks the default timeout in simulated time, with and without hints |
| `ExitCodeTest`, `ScriptedSessionFixture`, `ThreeNodeClusterTest`, `RocksDbEngineTest` | They wait for a condition, with unchanged assertions |
| `UnavailableParticipantTest` | An unlimited budget keeps the 3,000 waiting votes of the old case |
| `GatewayRepetitionTest`, `KnownFencesTest`, `ClusterIdTest` | The removed assertions required behavior that was unsafe |

## Expected failures

Without its annotation, each one failed at its last check, for the documented reason. Five accepted any exception, so also a timeout in their set-up. They now accept only a failed assertion.

`DescriptorExhaustionTest` could pass by timing: one free descriptor is enough for its flush, and a background thread can hold one while the test takes the others.
That did not occur in 40 runs. The test now takes the descriptors twice.

At `d943f1e7`, all 28 expected failures failed for their documented reason. Two would also have accepted an unrelated failure:
`DescriptorExhaustionTest` a process that hangs, and `LargeValueFloodTest` any of four other assertions on any of 512 seeds. They no longer do.

## Since 0.2.0: clocks, pauses and measurements

A second reader, who wrote none of these changes, compared them with `678d0f45`.

| Test or tool | Verdict | Evidence or correction |
|---|---|---|
| `ClockErrorTest.followsNoSlewOfOneNode` | The same input, but it covers less | `slewClocks` has the body of the old `advanceClocks`. That also stood for a faulty clock source, which now includes the raw clock. With that input the old assertion fails by 293 ms, [by design](cluster-time.md#a-raw-clock-that-runs-fast). `commitsInOrderWhileOneRawClockRunsFast` has the input, and checks order, progress and the lead |
| `MemoryRestoreTest` | Weaker, and restored | `withdrawAddress` hid a defect: a replication connection to a paused process got the 16 s timeout of a large frame before its first ping. Each connection reaches the paused process with probability 1/2, so 13 of 128 seeds missed the admission within the pause of 20 s. With 4 s, 1 did. Three of four dials now wait 1 s for that ping, and none fails |
| `ClockEnvelope`, `ClockObserver` | Stricter without doubt, weaker with it; corrected | They tolerated a gap of the measured skew, and none is tolerated now. But `TimeDoubt` exempted without a limit, which it now [has](cluster-time.md#limits-of-doubt) |
| `ClusterOperator` | Weaker, and restored | It passed `--accept-data-loss` whenever `status` asked, so a node that suspected every log would have passed. It never does now. That fault pauses the nodes before the kill, so no write is torn; the other kills can still tear one |
| `Recorder` of `bench` | As strict | It records the warm-up and later times in windows of their own, and reports the same seconds as before |
| `SlowDiskAgent` | As strict | Only the code that writes its jar moved, to `InstrumentedCluster` |
| `SimulatedMember` | As strict for the new protocol | Every assertion stays, and a leader with an incomplete state fails. An install can no longer abort after its start, and compaction stops at the secured index, both as in `RepairReceiver` and `LogRetention`. A member that repairs a lost disk counts as faulty until it is complete, as the guarantees state |

`ClusterClockTest.returnsToTheReferenceAfterItsRawClockHasRunFast` required a lower bound to fall, which was unsafe. Its successor requires the node to stay unsynchronized until the reference has passed that bound.

`HealthReportTest.countsNoLeaderWithHungDisk` looked for the leader at a fixed time, which can fall into a transfer that then times out. It now waits until a leader serves, with unchanged assertions.

A third reader checked those two, and one fixture:

| Test | Verdict | Evidence or correction |
|---|---|---|
| The successor in `ClusterClockTest` | As strict for the new contract, but incomplete; extended | It needs one more sample without synchronization, and the same bounds afterwards. Nothing required that the lower bound stays, which was the reason for the change. An assertion now does |
| `HealthReportTest.countsNoLeaderWithHungDisk` | Weaker, and restored | The wait let the report come up to 60 s later, and let the leader not serve for that long. The report is now also checked at the original 10 s, and the wait must end within 5 s |
| The fixture of `HistoryCheckerTest` | As strict | Its new `Fault` event is read only by the count of faults and by the limit on exemptions, which `RealTimeOrderTest` covers. But each kill of the gateway is such an event without a `Repair`, so with `--connect` that limit ends at the first kill |

## Cluster ids, upgrades and old pins

A model that wrote none of `29513422`, `e0501688` and `5e9ce431` read their diffs. It ran no mutation.

| Test or tool | Verdict | Evidence |
|---|---|---|
| The simulated operator's cluster id | Stricter | Every node used to get the id. Now half get none, and the operator adds it only after the faults, to an empty node without a running contact or with an unverifiable one. A bug that blocks any other join fails the run |
| `ProtocolObserver` | As strict for the old requests | Only the new `FinalizeUpgrade` may also get `INVALID_REQUEST`, which is its documented refusal. The exemption accepts any reason, but a run fails unless the finalization succeeds after the faults |
| `ShardRetentionTest.expiresAPinOfTheFirstReleaseAtItsClusterTime` | As strict, and it covers the migration | It checks the same boundary through a real leader, to 1 ms instead of 1 µs. The old test also showed that the elapsed time did not affect such a pin, which no longer holds by design |
| The maps in `MetadataCommand.csv` and `Frame.csv` | As strict | The old bytes stay, and new valid inputs keep the round trip. An old map is no longer encoded, so its round trip had to go; the corpus test checks its shard count, and `ClusterMapTest` its id, format and releases |

## Two simulated tests that a new random draw broke

`SlowLeaderTest` with seed 1 and `HealthReportTest.isServingWhileAllDisksAreSlow` pass on `57ed2716`, and fail with the change feed. They use no feed, but each leader now draws a nonce, which shifts all later draws.
Drawing it lazily would only have changed the seed, so both cases are expected failures with their limits unchanged. Their causes are not yet known.

A second reading of the diffs found checks without a successor: three cases of `SheddingRule` from `SessionLoadTest` (a finite burst over 400 ms, a saturated loop, growth in steps), shedding after expiries from `StartQueueTest`,
a real deadline in `MultiplexingTest`, and the sync of `DirectoryStore.createObject`. `TransactionLimiterTest` and `MultiplexingTest` have them again, except the last. The input of `SaturationDetectorTest` and a first backup on two machines are.

The commit that gave `GatheredLeadersTest.gathersAfterTheDefaultWarmup` its former input again also lowered the product's warm-up from 100,000 to 80,000 requests. With 100,000, the test's
42,000 transactions do not warm a node, so the default stays at 80,000. Its effect on real processes was not measured.

`S3StoreTest` runs 2 instead of 50 races for one object: the 50 passed, but took 390 s of the CI. A directory, where the product decides the race, keeps 50.

## From `a048fa77` to `69518e01`

A model that wrote none of the code read the diff of each test, checker, workload and script that existed at `a048fa77`. It ran only `SlowLeaderTest`, and no mutation.
It did not review later edits of files that are new in this range, and did not decode the fuzz inputs.

| Test or tool | Verdict | Evidence |
|---|---|---|
| The tests of the Node.js example, now `sdk/conformance` | Two checks lost | The test with a killed gateway no longer asserts that an outcome was unknown, or that a second query gives the same outcome. It still checks all rows, and adds a paused gateway and a killed leader. The other cases have successors on three forms, with a timeout of 90 instead of 30 or 60 s. `bin/check-release` runs them, and `bin/test` does not |
| `ExpiringHold` and `Outbox` in `docs/recipes.md` | Weaker | The hold lost its 20 concurrent contenders, and the check that a confirmed hold stays; `RowExpiryTest` has a case for the latter. The outbox's relay no longer runs beside its writers |
| `SaturatedSessionTest.startShedding` | Weaker input | It returns at the first refusal, so five tests no longer show that a session still sheds after 2.4 s of overload. Their assertions are unchanged. It has since been restored |
| `ProtocolObserver` | A wider exemption | After a `GetVote`, as after a `Resolve`, an attempt is exempt from the check for a vote after a rejection, because a collector may abort after its own vote. The checks for second votes and contradictory decisions still apply |
| `ShardHarness` | Slightly weaker | `GetVote` has its own queue, so four assertions that no request was sent do not see it. Only `VoteCollectionTest` checks that queue |
| `SlowLeaderTest` | A changed workload that hides no failure | A frame costs 800 instead of 700 µs. With 700, seeds 1 to 3 commit every transaction, and those of other shards within 36 ms. Seed 2 then never throttles, which fails only the guard of the test's premise |
| `InFlightRequests`, `ReservationClient` | Figures are not comparable across `4c4d78e4` | The generator holds up to 11 instead of 1 s of arrivals, which can lower `failed_ratio` in a fault or stall without a change of the product. Refusals also cost it less CPU. Compare two builds with one generator |
| `bin/test`, `.ci/run` | As strict | All 20 modules run, static analysis stays in the compilation, and a failed module fails the run |
| `MonitoringTest` | As strict for nodes | `ContinuousBackupCommandTest` checks the exempt `intervalkv_backup_` metric. `test_monitoring.py` checks `intervalkv_relay_ready` through the dashboard, and only if Prometheus is installed |
| `ArchitectureTest` | One more dependency is allowed | `backup` may use `storage` |
| `BlockedReadTest`, `HealthReportTest`, seed 1 of `SlowLeaderTest` | Stricter | They are no longer expected failures. No existing test became one |
| The Raft simulator's witnesses, `WriteAheadLogModelTest`, `ChangeCopy`, `TestData`, `ShardCommandFuzzTest` | Stricter | A clone counts as a fault only while it holds a promise. The log's seeds also run with compression. Expiry times are compared, and the fuzzer also parses the layout |
| `StatusTextTest`, `MonitorRoleTest`, `ShardFeedTest`, the fuzz inputs and all other files | As strict | They follow a new order, exception class, record boundary, field or signature, or only add cases |

## From `69518e01` to `8f3bb184`

A model that wrote none of the code read the diff of each test, checker, workload and script, and the product diffs that could lose data or give a wrong answer. It ran no test with real processes, and did not decode the fuzz inputs.
It found no wrong answer. **It also missed one:** it read the [handover](contended-handover.md) of `0bec3377` without noticing its violation of real-time order, which a test on real processes found.

One build had nine changes of the product or simulator reverted or disabled together. These tests failed in it: `ElectionTest`, `DiskDamageTest`, `DeletedPartitionTest`, `RowExpiryTest`, `SaturatedNodesTest`, two scans of `BlockedReadTest`,
six new cases of `RestartDuringOutageTest`, all 12 jumps of `ClusterTimeTest`, and four of the six cases of `GatheredLeadersTest` with a slow machine. The other new tests were only read.

| Test or tool | Verdict | Evidence or correction |
|---|---|---|
| The slow client of `ContentionTest` | A workload that was changed to pass; a successor was added | Its delay lost its outliers. With them, 52 of 300 seeds fail on `69518e01` and 57 on a build with the handover; with hints, 7 and 13. So the old case passed by its seed. A new case keeps the outliers, and bounds the retries of 100 rounds |
| The link with 25 ms of delay in `GatheredLeadersTest` | **A fault test's limit was raised, and the system was not fixed** | It is 300 instead of 250 ms, and an expected failure keeps the old limit. Of 99 seeds, 10 exceed 250 ms on `69518e01` and 12 on `0be25c46`, with means of 212 and 219 ms. So the old case passed by its seeds. So does the new one: seeds 34 and 87 take 359 and 310 ms, against at most 288 before. The documents now state 360 ms |
| Three seeds of `SimulationTest` | Deleted with their fixes; restored | They pass, and are now among the seeds that once failed |
| `GatewayIsolationTest` | Weaker | Its limit of calls doubled from 4 to 8, like the default, because waiting calls now count toward it. The case with a held key has 4 waiting calls, and so no longer depends on any rule of the gateway. The other case now also checks commits and snapshots |
| `RefusalPacerTest`, a case of `CallBudgetTest` | Deleted with their mechanisms | `GatewayOverloadTest` keeps the check that a refusal's answer stays the same. No test fills one connection with calls for an unavailable shard |
| `AcknowledgementDelayTest`, `SessionTokenTest` | A looser limit, by design | A version far in the future may delay a result by 4.9 instead of 0.3 s. A new case bounds that by the call's timeout |
| `StatusTextTest` | A looser limit, by design | `status` hides an outage of up to 2 s, and reports a shard as healthy if one sample in that time is. Each test that calls `status` inherits that |
| `BlockedReadTest`, `ScriptedRaceTest` | As strict | They no longer await an acknowledgement, but assert the held decision or the session's version. The shard has the same state |
| `DeletedPartitionTest` | As strict, but with imitated files | The present code writes the rows, and the test then stores format version 3. The queue records of 0.1.0 have the same layout. `ReleasedFilesTest` opens real files, but does not bound a scan's steps |
| `LogDamageTest` | Stricter | Two expected failures pass, and the deleted case with 96 groups is implied by that with 97 |
| `SaturatedNodesTest` | It can fail, but became weaker | Seed 1 began to fail, and is an expected failure with its limit unchanged. Only seed 2 still guards the added delay. Neither bounds the goodput itself |
| `SaturatedSessionTest`, the recipes, the conformance test with faults | Restored | They have the checks again that the previous review found missing |
| `ReservationClient` | Stricter, but its counts changed | An unsettled call is verified as not committed, and counts as failed instead of unknown |
| `RealTimeSchedulerTest` | Conditional | It is skipped without the permission for a real-time policy |
| `ArchitectureTest`, `ToolArchitectureTest` | Three more dependencies are allowed | `storage`, `server` and `bench` may use `scheduling` |
| `bin/test`, the tests of leadership and of the limiter, and all other files | As strict | A failed module still fails the run. The others follow a signature or a constant of the product, or only add cases |

| Deleted known issue | Is it fixed? |
|---|---|
| Destroyed log batches; the three seeds; a saturated leader | Yes. Their cases pass. The last has the changed frame cost of the previous section |
| Rows that 0.1.0 deleted | For a direct upgrade. A store that `678d0f45` has upgraded has the present format version, and gets no hints. That case is a known issue again |
| Recoveries on hundreds of saturated nodes | Only shown in the simulator, and not for votes that block a request. It is a known issue again |
| Bursts of asynchronous sessions | No. The row was merged with that of blocking sessions |
| An overloaded gateway, reworded | Its recovery is. Its goodput in the burst was lower than before in one run, and `StreamLimiter` has no measurement |

The hints of memtable inserts used to [corrupt range deletions](https://github.com/facebook/rocksdb/pull/12558), which the product uses. That fix is from 2024, and precedes RocksDB 11.8.1.

## Seven files, from `59f784d2` to `38867064`

A model that wrote none of these changes read their diffs and the product code that they test.

| Test or tool | Verdict | Evidence or correction |
|---|---|---|
| `TransferCommandsTest` | Weaker; restored | It removed any prefix from the names, so it accepted segments of another backup, or without a prefix. It now requires the manifest's prefix |
| `StalledGroupTest` | Weaker; restored | Its cache returned null instead of failing for a flushed entry, and the former cases ran with an index of 1 instead of 64 MiB. All cases pass with the former cache |
| `RaftMessageCodecTest` | Weaker; restored | Its cases moved from format 6 to 7, so no test had each flag of the released format by itself. It now has both formats |
| `RealTimeSchedulerTest` | Stricter | The idle time and the steal are unchanged. The new busy time of 45 ms is the mean of 4 and 5 ticks |
| `PeerFrameTest` | As strict | The new flag is false, as format 6 requires. `RaftMessageCodecTest` sets it |
| `BackupFiles` | As strict | It reads only the names that the manifest's prefix gives. Byte counts, row counts and checksums are still compared |
| `SimulatedEventLoop` | As strict | With the default of no preemption, the CPU time is the former one. The simulator reports no steal, so no seed reaches the rule that leaves a host for it; only `SchedulingSamplerTest` has its input |

## The changes with `631fbd2c` and `b5782573`

A developer who did not write them found each as strict as before, or required by the new behavior.

| Check | Change |
|---|---|
| `ClusterClockTest.adoptsAnUpperBoundWithoutALease...` | One of three rows asserted the bug for a later epoch. All three now hold within one epoch, and five are new |
| `MapChecker` | It also accepts a correction whose generation is a history number, because each confirmed shard now reports its voters |
| `VoterReportTest` | The expected failure passes after the epoch has risen, as it does with each confirmation |

## The limit of `AcknowledgementDelayTest` stays

Its former limit of 0.3 s was part of a bug: it [lost real-time order](cluster-time.md#following-a-jump-without-acknowledging-it) after a longer jump of one raw clock, so a version up to 4.27 s ahead must wait in full.
The former test would pass if only a version beyond that lead waited briefly. But such a version can also come from a jumped clock, when the session's reports are stale, and the short wait would then acknowledge it too early.

A build with that short wait passed all 25 cases of the former test. It failed all six of `waitsForTheVersionOfAJumpedClockIfTheReplyingNodeLags`, whose version is 4 s ahead of the cluster time and 4.5 s ahead of its reply.
A second threshold between those 4.5 s and the former test's hour could pass both, but would only move the loss to a longer lag.

## The changes with `5f882b8e`, `9fbf6ea3` and `f1540b05`

An independent tester and a developer who did not write them have read these.

| Test | Result |
|---|---|
| `StarvationTest` | Its slow upload now reports progress, as a real one does. A new case requires free keys within a second without progress |
| `ShardRecoveryTest` | After a late decision, only an inherited vote that blocks a request is resolved within 20 ms. That is the intended change |
| `BlockedReadTest`, `HeldKeys`, `DiagnosticsCommandTest` | They hold their keys in another way, and assert the same |
| `GatewayIsolationTest` | It has the limit of 0.3.0 again. Its last check counted the stalled calls, as in 0.3.0. It has since been extended: each gets a response, and the gateway becomes idle |

## The other changes since `38867064`

A reviewer who wrote none of them read 15 classes. Eleven are as strict or stricter.

| Test | Result |
|---|---|
| `SimulationTest`, `RollingUpgradeTest` | Two fixed seeds, and the reads long after the finalization, were missing. Both are restored |
| `ChangeLogTest` | One case left with its product code, since no backup of format 2 has changes |
| `CallBudgetTest` | It tests the new bound. It did not assert that a released call's share can be taken again. That is restored |
