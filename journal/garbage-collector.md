# The garbage collector of nodes

## Problem

The first end-to-end runs (`bench reservation --nodes 3 --shards 12 --keys 2000000 --rate 5000`) missed the limits by a
factor of five or more, with elections although no fault was injected. All runs below are single runs on a shared
32-core virtual machine with a load average of 14 to 24 from other builds.

| JVM options (heap limit 8 GiB) | Commit p99 | End-to-end p99 | Aborts | Elections | Server CPU per commit |
|---|---|---|---|---|---|
| ZGC, defaults (30 s) | 261 ms | 668 ms | 3.6% | 8 | 2.1 ms |
| ZGC, defaults (20 s) | 138 ms | 239 ms | 2.4% | 4 | 2.5 ms |
| ZGC, defaults (25 s) | 1,012 ms | not recorded | not recorded | 12 | 2.6 ms |
| ZGC, `SoftMaxHeapSize=900m`, `-ZUncommit` (15 s) | 19 ms | 37 ms | 0.43% | 0 | 2.6 ms |
| G1, `-Xmn128m`, compact object headers (15 s) | 19 ms | 34 ms | 0.45% | 0 | 2.1 ms |

## Wrong guesses

- **The disk.** It was 100% busy, at 30,000 operations a second. But a separate process that called `fdatasync` every
  5 ms during a bad run never waited 40 ms.
- **Collector pauses.** The GC log had no collection during the first 25 s of a bad run.

The absence of collections was the clue. With 8 GiB to spare, ZGC let the heap grow to 4 GiB, so each allocation touched
a page for the first time. This machine's host takes unused memory back from the guest: with `AlwaysPreTouch`, `vmstat`
showed up to 69% system time and 16 blocked threads. Both configurations that reuse a small amount of memory keep the
limits. The stall itself was not traced.

## Choice

G1 with at most 128 MiB of young generation. A soft limit for ZGC has to be above the live data, which depends on the
row cache, so it is no safe default. ZGC's heap is also shared memory, which gets no transparent huge pages under the
kernel's default settings. G1's pauses on 2-core nodes with a full row cache are not measured yet.
