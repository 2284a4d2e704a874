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
