# A CI that does not fail by chance

## Problem

CI refused two submissions, each for one intermittent test. It ran four modules at a time, each with six JVMs, so the simulator shared the cores with clusters whose election timeout is 65 ms.
An audit of one passing run counted up to 66 runnable threads on 32 cores. Neither failure left a node's log or a thread dump.

Load was not the cause of either, though. One was [a bug of `status`](bugs/status-reports-outage-from-one-sample.md), and the other [a wrong test](bugs/gateway-overload-test-missed-refusals.md).

## The schedule

| Option | Result |
|---|---|
| Repeat a failed test | Rejected: it hides races, such as the first of these two |
| One test JVM at a time | About 40 minutes, by the audit's estimate |
| Pin each JVM to some cores | Rejected: a local cluster derives its loop count from the cores |
| **Deterministic modules together, then one module at a time with a JVM per 10 cores, then the release check** | Chosen. Up to three clusters of one module still overlap |

The classes run in alphabetical order. Which JVM gets a class still depends on the times of the earlier ones.

`test-diagnostics` is a module, because JUnit finds an extension only on the class path, and no other module is below all the others. JUnit's own thread dump omits virtual threads.
A temporary cluster always saves its logs, since it usually closes before JUnit knows the result.

The Python package's tools come from whatever indexes `pip` has configured. With only directories of wheels reachable, its linter, its type checker and 186 conformance tests passed.
conda-forge was no alternative: it lacked the pinned releases of `grpcio` and `mypy`.

## Repetitions

Each run was one class in a new JVM, on the newest build of its time. The classes of `tools` ran on all 32 cores, at load averages of 24 to 169. Two to four of the others shared 4 of those cores.
The aim was 20 runs of each class; the time did not suffice for most.

| Runs | Classes |
|---|---|
| 28 | `ContinuousBackupCommandTest` |
| 27 | `ContinuousBackupTest`, `RealTimeSchedulerTest` |
| 26 | `IdleConnectionTest` |
| 25 | `GatewayOverloadTest` |
| 20 | `ProcessExitTest` |
| 19 | `ClientCommandsTest` |
| 18 | `BenchCommandTest`, `GatewayIsolationTest`, `GatewayLimitsTest`, `GrantsTest`, `LocalFaultTest`, `MembershipUnderLoadTest`, `ServerCommandTest`, `VerificationRunTest` |
| 17 | `BenchWorkloadsTest`, `PostgresPeerTest`, `RocksDbLimitsTest` |
| 16 | `S3StoreTest` |
| 8 | `ClusterCommandTest`, `DiskFaultProcessTest`, `MonitoringTest`, `NettyTransportTest`, `ReleasedFeedTest`, `RestoreTest`, `SessionIoLoopTest`, `TransferCommandsTest` |
| 7 | `ReleasedFilesTest`, `TransactionApiTest` |

Of these 461 runs, one failed: in `ServerCommandTest`, the warm-up exceeded its 16 s at a load average of 102, beside three other clusters on its cores. That looks like starvation, but there is no thread dump, and nothing was changed.
Not counted are two runs of the old `GatewayOverloadTest`, of which one hung, and one test JVM that did not start, probably because two Maven processes shared its directory.

One run of `.ci/run` beside these repetitions and other builds took 33 minutes. Its two failed classes were deterministic regressions. On an idle machine, `38b4126d` passed in 23.5 minutes.

## Tests that pass by their seed

A simulation is deterministic, but any new message or random draw changes what each seed does. To imitate such a change, a scratch build added an offset to the seed of the `Scheduler`.

| Test | Offsets with a failure | Result |
|---|---|---|
| `SaturatedNodesTest` | 17 of 20 | Replaced. 9 of 40 seeds exceed its limit, and their sum has 2,033 resolutions in 13,163 commits. That limit now applies to the sum of 20 seeds, and the expected failure to each of 100 |
| `HandoverOrderTest` | 7 of 25 | Its one round missed the race. Of 30 rounds, 26 to 30 reach it with each of 31 offsets. A pause before the writes, the first guess, made it worse |
| `LeakTest`, a session closed during a commit | 5 of 31 | [A bug](bugs/limiter-timer-outlives-session.md) |
| `FailoverTest`, stalls of the network | 5 of 50 seeds | [A bug](bugs/network-stall-timeout-omits-ping-interval.md); 2 of 50 still fail |
| The expected failure of `DiskIdentityTest` | 0 of 20 | Unchanged |
| `SlowLeaderTest`, `HealthReportTest` | 0 and 1 of 12 | [A bug](bugs/idle-slow-disks-moved-leaders.md) |
| `DamagedReplicaTest.nextScrubPassCoversARewrittenDatabase` | 1 of 25 | Unchanged: the first pass ended before the test's second fault |

Most other classes ran with two offsets. These cases failed, and were neither traced nor changed:

- `GatheredLeadersTest`: a failover of 68 ms after a kill, against 60. That from a slow link was [fixed](bugs/slow-link-failover.md) later.
- `LargeValueFloodTest.repeatsReservationsRarelyAfterALongWait`: 71 commits, against more than 80. That was [a bug](bugs/large-values-deposed-leaders.md).
- `LeadershipPolicyTest.movesLeadersOfImpairedNodesTogether` with CPU steal: 2.88 s, against 0.05.
- `ClusterTimeTest.keepsOrderAfterOneRawClockHasJumpedForward`: an empty `Optional`.
- `ClockErrorTest.followsNoJumpOfBothClocksOfOneNode`: a version 262 ms ahead. On a later build, that recurred with one of five offsets. It is [a designed step](holdover.md#other-leads).
- `ClusterTimeTest.addsNoWaitToTheReplicationRoundBetweenDistantZones`, with two of those five: 13.3 ms, against 13.
- `SimulationTest.passesSeedsWithAnOverloadAndReachesShedding`: no seed reached one of its counters.

So a change that alters every seed can be expected to break about three tests. Their limits hold for most seeds, and not for all. The module must run on the final commit.

## A benchmark's test beside other builds

At a load average of 40 to 90 from other work, `BenchWorkloadsTest.verifiesContendedReservationsThroughAGateway` once counted no commit in its 2 s, of 66 in all. On four otherwise idle cores, the same command committed 95 to 114 requests,
and 94 to 125 with the build before, in three runs each. The test is unchanged.

## Eight cores

CI then had 8 cores and 90 minutes. `38867064` passed there in 73.5 minutes, in one run. Other work kept the load average at 30 to 110, and the run had a higher scheduling priority. The benchmark's test passed too.

| Step | Seconds |
|---|---|
| Compilation, beside the build of the release | 302 |
| `simulation` | 627 |
| The four other deterministic modules | 70 |
| `cli` | 1,450 |
| `tools` | 467 |
| `storage`, `backup`, `server`, `gateway` | 281, 249, 187, 180 |
| The nine other modules | 231 |
| `bin/check-release` | 330 |

`simulation` had two JVMs, and used about three cores. The deterministic modules now run two at a time, with one JVM per two cores, and the compilation has as many threads. Their gain was not measured.

The other modules keep one JVM. A second one could save up to half of their 51 minutes, since they used about one core. But no run has shown that two clusters on eight cores keep their timeouts, and the limit leaves room.

A later run of `fe8b5736` on the idle 8 cores, in a fresh clone and with the new parallelism, passed in 51 minutes: 346 s for the simulator, 1,073 for `cli`, 268 for `tools`, and 276 for the release.

On eight idle cores, `5aa43f65` passed in 38 minutes. `ReleasedFeedTest`, `GatewayIsolationTest`, `CallBudgetTest` and `SocketsTest` then passed 20 runs each, beside each other and the simulator's tests.
