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

## A fixed heap, mapped at startup

At 18,000/s on 8 cores, a run collapsed with 61 elections. The GC log showed pauses of up to 170 ms while G1 expanded the heap to
30 GiB for 1.2 GiB of data: a long pause makes it expand, and each new region takes page faults inside the next pause. This is
probably the stall that ended earlier runs near their highest rate. Single runs on a busy machine, the last two with 3 GC threads:

| Heap | Commits/s | Elections | Pauses |
|---|---|---|---|
| Growing | 8,734 | 61 | 3 to 170 ms |
| Fixed at 3 GiB | 16,796 | 0 | 1 to 42 ms |
| Fixed and pre-touched | 17,785 | 0 | 2 to 20 ms |

On separate machines, a client's pauses fell from 14 to 27 ms to 6 to 16 ms. `server` now pre-touches a fixed heap. The unpinned nodes of
`cluster start` do not, because several share a developer's machine.

The parallel collector has cheaper write barriers, but a loop cost the same with it (86 against 88 µs per commit and node).

## A large young generation

A pause copies the requests in flight, so its length hardly depends on the young generation, but its frequency does. On 90 servers,
128 MiB filled every 0.5 to 1 s, and a transaction meets the pauses of 7.5 servers. A pre-touched heap has no page faults to fear, so
its young generation is now a quarter of it. One quiet machine, 3 nodes with 5 loops on 16 cores, one run of 10 s each:

| Offered | 128 MiB: commits/s, commit p99, server CPU | A quarter of 8 GiB |
|---|---|---|
| 35,000/s | 34,995, 27 ms, 320 µs | 34,988, 17 ms, 308 µs |
| 45,000/s | 41,188, 92 ms, 323 µs | 45,008, 49 ms, 260 µs |
| 55,000/s | 38,719, 90 ms, 349 µs | 42,967, 70 ms, 321 µs |

The runs on 90 servers precede this change.

## The default heap is limited per core

On 2 cores, the full-disk test once failed with "Connection refused" for 60 s. The disk was not involved: the default heap was a
quarter of the machine's 126 GiB, and the JVM maps all of it before `main` runs. The time varies with whether the virtual machine's host
has to supply the pages (not traced), which would explain why the failure was rare. One run each, on 2 cores that other builds also used:

| Heap | `java -version` | `server`, until it listens |
|---|---|---|
| 31.5 GiB | 17.6 s | 55.7 s |
| 4 GiB | 8.8 s | 1.4 s, directly after the larger run |

The default heap is now at most 2 GiB per core, which changes nothing up to 8 GiB of memory per core. `--memory-mib` is not limited.
`server --check` and `--help` map nothing. Limiting only the initial heap was rejected without a run, because the heap would then
grow inside pauses again. The launcher counts the cores of its CPU affinity, and ignores a container's CPU quota.

## What the pauses consist of

The limit is 10 ms. With 3 nodes of 5 loops on 16 cores at 50,000/s, one node's pauses were 55, 27, 11, 12, 7 and 7 ms, with 257, 72, 62, 39, 32 and 32 MB of new survivors.

| Cause | Change | Evidence, from single runs |
|---|---|---|
| Slabs of the row cache and the write buffers were copied twice while those grew | Arrays of one 4 MiB region, which G1 never copies | With the next row: from 18 to 29 MB of survivors to 1 to 9, with one loop. Not separated |
| Each replica retained 1 MiB of applied entries | 256 KiB | 15 of 18 MB, by arithmetic |
| The objects of the startup were copied twice | One full collection before the node starts | The first two pauses: 27 and 19 ms against 7 and 6, in one run |
| Each phase waits for all collector threads, whose cores other nodes use | A local node has one thread per loop, and at least 2 | An empty phase once took 9 ms. The longest pauses with 13, 4 and 2 threads were 13.5, 11.9 and 17.6 ms |
| A marking cycle on a nearly empty heap, probably started by the metaspace or the code cache | Higher thresholds for both | Not isolated |

Afterwards, one loop at 12,000/s on an 8-core virtual machine had median pauses of 7.0, 5.4 and 4.8 ms with 1, 2 and 4 threads, and longest ones of 14.2, 12.0 and 9.7 ms. Copying is still over half of a pause.
**G1 does not guarantee the limit.**

| Alternative, beside G1 in [one run](warm-up.md#method) | A loop's CPU | Pauses |
|---|---|---|
| ZGC | +5% with 5 loops; +10% and +13% with one | 0.1 ms |
| The parallel collector | -3.5% | 6 ms, but it collects the old generation in one pause |
| A young generation of 12 MiB, to stay in the cache | Unchanged, and 6 µs more per commit in the collector | 113 in 17 s, of up to 14 ms |

G1 stays because throughput matters more. `INTERVALKV_JAVA_OPTIONS='-XX:-UseG1GC -XX:+UseZGC'` selects the other trade-off.

The nodes of `cluster start` now pre-touch 1 GiB per loop, and together at most a twelfth of the memory. Below 512 MiB each, as on a laptop with 16 GiB, they keep the growing heap.
