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
a real deadline in `MultiplexingTest`, and the sync of `DirectoryStore.createObject`. They are not restored yet. The input of `SaturationDetectorTest` and a first backup on two machines are.

`S3StoreTest` runs 2 instead of 50 races for one object: the 50 passed, but took 390 s of the CI. A directory, where the product decides the race, keeps 50.
