# One memory bound per node

## Problem

`--memory-mib` sized two caches. The heap had a separate default, and nothing bounded replies that were being read from the
store, frames that were arriving, or the sum of the replicas' backlogs. [Large values](large-values.md) has the crash that
showed it.

## Options

| Option | Result |
|---|---|
| `-XX:MaxDirectMemorySize` and a strict block cache | Not built: both turn a burst into a failed allocation, which stops the node |
| A server that starts a second JVM with the right heap | Not built: it changes the process id and signal handling |
| The launcher derives the heap from the flag, and the node derives all other budgets from both | Chosen. The launcher has to find one key in the configuration file. |

The default heap stays at a quarter of the memory, so the default bound is half. RocksDB reads blob files through the page
cache, which needs the other half.

The heap no longer shrinks: with large values, the resident size had fallen from 1,602 to 892 MiB within one run, and
first accesses to pages are [slow on virtual machines](garbage-collector.md). Neither this nor `MALLOC_ARENA_MAX=4` was
measured by itself. [Measurements](earlier-measurements.md#memory-and-disk-space) has the peaks.

## The smallest node with much data

Nodes of 1,024 MiB with two loops shared 4 saturated cores. By bytes, 55% of the data were values of 4 MiB with keys of 4,096 bytes, 33% values of 32 KiB, 9% such keys alone, and 3% small rows.
After the load, a pin was enumerated again and again, a consumer read a feed of all namespaces, and about 1 MB/s was overwritten. Each row is one run, the first three of `59f784d2`.

| Nodes | Data per node | Faults | Result | Peak resident MiB |
|---|---|---|---|---|
| 3, of which 2 avoid leadership; 12 shards | 5,004 MiB | One is erased and repaired at 25 MiB/s, while 6 replicas move to a disk of 12 MiB/s | Done in 6 minutes, with equal replicas | 842 |
| 1; 12 shards | 11,470 MiB | 6 replicas move to a disk of 12 MiB/s | Done in 14 minutes | 825 |
| As the first, with 48 shards | About 2,000 MiB | The same, and heap dumps paused the leader twice | [A node exited](bugs/pages-exhausted-heap.md) | |
| The same with that fix, on less busy cores | 2,444 MiB | The same | Done in 4 minutes, with equal replicas | 841 |

The disk had no space for three replicas of 10 GiB. The first two runs passed, but their full collections left up to 408 MiB of the heap's 512, which was the reason for the third. In the last, they still left up to 399 MiB.

A node that was stopped after 1,562 MiB of aborted votes in 12 s started again within its heap.

With [index pages](bugs/log-index-exhausted-heap.md), the index stayed at about 6 MiB while one member was down, another was repaired, and 1.26 million transactions committed in 22 shards.
At `--snapshot-mib-per-second 1`, neither the repair nor the third member's catch-up had ended 400 s after its return.
A simulation of that case, with 22 shards at 128 KiB/s, found no stall. The only complete member sent 24 MiB of rows and 24 MiB of entries in 180 s, which is its loop's limit of twice the rate.
154 steps timed out while they waited for their turn, but no row was sent twice. So 400 s allow at most 800 MiB for both, and 100 MiB on a busy loop. The real run's bytes were not recorded, and it was not repeated.
In a second run with 0.73 million, all nodes restarted with the default rate, and were healthy within a minute, with equal replicas.

## Ten times the memory, with the largest rows

One run of `5b74fc13` on one machine, whose 8 cores were several times oversubscribed. Three nodes with `--memory-mib 1024`, one loop and 24 shards held 2,560 rows, each with a key of 4 KiB and an incompressible value of 4 MiB.
After the load, a feed and a pin began. Node 3 then restarted with an empty disk, while a fourth node joined with a disk of 25 MiB/s, and a tenth of the rows were overwritten.

| Check | Result |
|---|---|
| Exits, and failed writes | None |
| Peak resident memory | 741 to 780 MiB |
| The repair of 24 replicas and the move of 12 | Ended after 507 s |
| The pin, a new snapshot and the feed | Every row was right, and the replicas were equal |

The others had `--avoid-leadership`, so that node 1 would lead all shards. It did after the repair, but led none, 14 and 19 of 25 at other samples; the reason was not traced. So the repair did not run beside one leader of all shards.
