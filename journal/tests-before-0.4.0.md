# Independent tests before 0.4.0

## Problem

`323e55bf` had features that no independent tester had tried, and the fixes after it changed repairs, confirmations, snapshots, feeds and backups. The figures here are the testers' own, from one shared machine with load averages near 100 on 32 cores.

## Passes

| Part | Code | Finds | What held |
|---|---|---|---|
| Continuous backup, restores to a time, expiry | `323e55bf` | 7, among them a restore to a time that had a later deletion, and a hold that expired early | 213,000 commits and 172,000 expiries under faults; 60 exports at a time |
| Packages, gateway, grants | `323e55bf` | 10, among them a call that committed after a definite failure | 139,821 calls under 131 faults; 210 combinations of grants |
| The recorded load, with three and five replicas | `323e55bf` | 4, among them the discarded data directories of 0.3.0 | 567,703 attempts without a violation; 14.7% were exempt from real-time order |
| The fixes of repairs and confirmations | `ebfd4ae2` to `7550d9fa` | 2: a destroyed shard in format 6, and a crash loop after a reverted move | 26 confirmations with 11,987 commits |
| The fixes of snapshots, feeds and formats | `3b23367f` to `b494dfc1` | 6, of which four need programs of 0.3.0 | 80,394 attempts with many snapshots and clock faults |
| The fixes of backups, restores and clients | `7b9f3dbb` | 5, among them a late segment that broke a complete backup | 46 races with `--abandon`; 12 interrupted restores; 88 signals during a start |
| The clients, packages and gateway, also beside 0.3.0 | `5b74fc13` | 5, among them a call that committed after a definite failure through a gateway of 0.3.0 | 6,906 recorded attempts with mixed releases; 7,796 scans against a model |
| The operator's tools | `5b74fc13` | 2 minor ones | 30,546 commits compared with exports and backups, across upgrades, rollbacks and restores; 53 variants of an import file |
| The fixes of the cluster time and of intents | `f847b710` | None | 57,011 attempts; a wrong order only between a group's partition and its synchronization, which is a known issue |
| The fixes of confirmations | `e2858a8d` | A lost commit, whose [cause is reverted](bugs/added-node-could-not-be-confirmed.md) | 151,349 attempts with truthful and false confirmations |
| The fix for a small disk | `d7e233a8` | [2 outages](bugs/pin-filled-one-disk.md#an-independent-test), which now need a pin or a feed | Six runs with a second fault |

Nearly every pass over fixed code found a hole in a fix, so the fixes of the last pass's finds need a pass too. Each find has a file in [bugs/](bugs) or a row in the README.

## Leads from reading

| Lead | Result |
|---|---|
| A suspension before the first read passes a fence; a drain leaves one complete replica; a step of the time makes a feed omit commits | Each was reproduced, and is fixed |
| An unavailable shard blocks a feed | Reproduced as the end of a continuous backup, and fixed |
| With a dead proxy, errors blame the nodes | Reproduced, and fixed |
| Both starts of a time epoch that skip a bound | Fixed, with unit tests; not shown on real processes |
| Idempotency rows that expire during a repair; added loops; pins and idempotent calls on unsynchronized nodes; a hot shard that outruns a backup; the exit code of `put` during a pause | Did not show, in one to eight runs |
| The tolerated failure count in a joint membership | By reading, it is too high only briefly. Unchanged |
| A cancelled finalization; a client that stops reading | Did not show |
| `changes --follow` against a replaced cluster | It still retried after 35 s, and named the cause. Unchanged |
| A killed `restore --abandon` | Its pin expires after 10 minutes. Unchanged |
| The restore lock and the expiry of fences on unsynchronized nodes; the order of the time epochs of 0.3.0 in a mixed cluster | Not tested |

New leads, all untested: a gap in a log that 0.3.0 had skipped before the upgrade is recorded nowhere; nodes that share one wrong wall clock may outvote the others after a restart; a bucket over its quota may block `--abandon`.
`restore --verify-only` of 0.3.0 calls a backup with expiring rows damaged.

## Changed tests

A second reader judged each test that had lost lines through `58f8ccdd`. Three were weaker, and are restored: a clock test whose default snapshot no longer used a clock, a race that omitted the creation of a directory, and the round trips of format 6.
`SaturatedNodesTest` bounds the sum of 20 seeds instead of one seed. That sum is 0.205 of the commits, against 0.233 before, and the bound for each seed is an expected failure.

10,000 new seeds, from 91,000,000, passed on `dc0bdfd6`. Of those from 97,000,000 on `580a7d11`, [one failed](bugs/lagging-promiser-waited-for-removed-voter.md), and is fixed.
Of those from 98,000,000 on `5aa43f65`, two fail: with a known [leading group](bugs/restarted-group-leads.md), and with [needless aborts](bugs/prepare-without-a-waiting-slot.md).
