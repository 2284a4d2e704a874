# The testers' scripts on one quiet machine

## Question

Independent testers wrote 152 scripts, each of which shows one bug on unchanged processes. Developers had run single ones after their fixes, on busy cores.
Do all of them pass on one build? Each needs 4 to 10 quiet cores, so they did not fit the 8 shared cores of the development machine. They ran on one borrowed virtual machine with 32 AMD EPYC cores.

## Results on `5b74fc13`

Seven or eight scripts ran at a time, each on 4 cores of its own, or on 10 in `peak/` and `stall/`. They shared one disk, and the steal time was a tenth of the busy time.

| Run | Pass | Show a bug | Set-up failed |
|---|---|---|---|
| Unchanged, except for the Node.js callers | 125 | 7 | 20 |
| With the adaptations below, where a script needed one | 147 | 5 | 0 |

No script showed lost data or a wrong answer.

| Failing script | Runs | Cause |
|---|---|---|
| `stall/disk-stall-refuses-requests` | 3 of 3 refused 2,134 to 6,199 requests. The control and a run at 1,500/s instead of 2,500 refused none | Not the [fixed cause](bugs/disk-stall-counted-as-overload.md) alone: the refusals come in the 5 s after a stall, while the leader's loop is 70 to 95% busy with the backlog, and most are shed by the sessions. In two runs the loops were over 80% busy before the first stall, but in one only 55%. Open, and no fix was tried |
| `stall/follower-return-overloads-leader` | Failed beside two other loads, with 14%, 42% and 1.5% of the commits at 50 ms or more. Passed alone, as its tester prescribes, with at most 0.3% | The leader's loop was 80% busy in the first run and 65% in the second. The margin is small |
| `peak/collapse-after-proxy-stall` | 1 of 1: 3 and 1 s below half of the rate, and a call of 13.4 s with a timeout of 10 s | [Known, and partly fixed](bugs/collapse-after-proxy-pause.md) |
| `scaling/namespaces-slow-replica-scans` | 1 of 1: 3.7 times as long, with a limit of 2.5 | A known issue |
| `stress/k30-bulk-load-refused` | On 4 cores, 314 refusals and 11 unknown outcomes beside 298 commits. On 8 cores, all 768 committed | [256 writers wait longer than their timeout](bugs/bulk-load-refused.md) on 4 cores |

The runs also showed that [an unreachable machine was reported as "null"](bugs/unreachable-host-reported-as-null.md).

## Adapted scripts

No trigger or verdict was changed.

| Script | Change |
|---|---|
| `connectors/example-no-failover`, `connectors/example-dropped-after-goaway`, `connectors/node-example-reloads-unusable-certificate` | They call the Node.js package, which has replaced the example. The other gateway scripts keep the example's gRPC library |
| `adopter/restore-serves-empty-cluster`, `tools/abandon-leaves-unremovable-segments` | The names of segments now have a prefix |
| `backup/resume-fails-within-pin-seconds` | It waits for `plan.json` instead of `checkpoint.json` |
| `operations/full-install-disk-wrong-exit-code` | It builds the present layout of a release |
| `capacity/leaders-exceed-heap-budget` | The nodes refuse its 1,150 shards, which it allows. It then runs its load on 498, the most that they accept |
| `backup/import-exhausts-heap-on-large-existing-values` | It waits 1,000 s for the import instead of 400. The import took 518 s, with 15 s of CPU time in the first 381: it sleeps for the default rate of reads. The [estimate of 275 s](bugs/import-reads-unbounded-values.md) was too low |
| `clocks/one-clock-jump-expires-keys`, `clocks/suspended-client-outcome-expired`, `clocks/clock-slew-makes-snapshots-stale` | Their faked monotonic clock now also applies to timed waits |
| `record/*`, `time/*`, `witness/healed-partition-stops-healthy-nodes` | Their virtual router resets `arp_ignore` and `arp_announce`, which it inherited from the machine |

## Wrong results of the first run

- **Two nodes did not return from a faked clock jump**, which a tester had noted as a possible bug. With that setting of the faked clock, no timed wait of a JVM ends, even in a program of one line.
  `clocks/suspended-client-outcome-expired` had passed for the same reason, with a node that answered nothing. Both pass with working waits.
- **Ten scripts of `stress/` and `scaling/` ran with one node instead of three**, because the machine's environment had a variable that they read. Seven of them passed, and one of those fails with three nodes.
- **Scripts failed to start a server**, because their ports were in that machine's ephemeral range.

## Passes that say little

- `witness/move-leaves-one-complete-replica` ends before its disk loss, because no move finishes beside the repair. That is the fix.
- `raft/damaged-log-tail-confirmed` ends before its confirmation, because `status` requests none.
- `repair/large-values-exhaust-heap-of-receiver` ended with no repair complete. A longer run completed all 46 within 4 minutes, at the 4 MiB/s of its disk.

## A second run, on `f847b710`

The time sufficed for 148 of the adapted scripts: 143 passed, 4 showed a bug, and one failed its set-up. None showed lost data or a wrong answer.
Three of `peak/` and `stall/disk-stall-refuses-requests` did not finish. `stall/follower-return-overloads-leader` passed beside two other loads.

| Script | Result |
|---|---|
| `reports/concurrent-creation-exceeds-feed-limit` | New: 29 of 100 concurrent creations succeeded, instead of 32 as in the first run. The feed code had not changed. By the code, each shard accepts the first 32 that it receives, so different orders leave feeds that only some shards have, and that count toward the limit. Not repeated, and not fixed |
| `peak/collapse-after-proxy-stall` | 7 and 3 s below half of the rate, and a call of 14.5 s, beside two other loads |
| `scaling/namespaces-slow-replica-scans`, `stress/k30-bulk-load-refused` | As before |
| `raft/restart-exhausts-heap` | Its load sent 675 of the required 1,100 MiB on the busy machine, against 1,427 in the first run. The nodes restarted |

## A third run, on `5aa43f65`

All 152 adapted scripts ran, those of `peak/` and `stall/` one at a time: 147 passed, 3 showed a bug, and 2 failed their set-up. None showed lost data or a wrong answer.
`stall/disk-stall-refuses-requests` and the race at the limit of feeds passed this time, although neither has a fix.

| Script | Result |
|---|---|
| `peak/collapse-after-proxy-stall` | 4 and 1 s below half of the rate, and a call of 12.6 s |
| `scaling/namespaces-slow-replica-scans` | 5.0 times as long |
| `stress/k30-bulk-load-refused` | 143 refusals and 14 unknown outcomes beside 611 commits, on 4 cores |
| `raft/restart-exhausts-heap` | The nodes refused its load after 815 MiB, and after 723 in a second run. They restarted without an error, but the script requires 1,100 |
| `repair/large-values-exhaust-heap-of-receiver` | The empty node installed no snapshot within 30 s, and no node exited. Whether it was catching up from the log was not traced. A second run passed |
