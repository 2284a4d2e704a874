# Peers: PostgreSQL and FoundationDB

## Problem

The goal is a multiple of the best peer's highest rate within the limits, with 3 replicas on 16 cores, 1M keys and
`--skew 0`. The figures in the design documents (FoundationDB 12,000 to 13,700/s, PostgreSQL 9,500 to 15,500/s) came from
another harness: closed loop, no shipment record, no huge pages. A weakly tuned peer would flatter IntervalKV.

## Design

The benchmark reaches a store through `ReservationStore`, and a `ServiceLoader` finds the adapters. `peer-bench` starts the
servers and then runs the unchanged `bench reservation` command against them, so the arrivals, histograms, limits, verifier
and rate search are the same code. As a check of the verifier, a test runs PostgreSQL in `READ COMMITTED` and expects lost
updates.

A bug found on the way: one PostgreSQL run reported 673 µs of CPU per commit between runs with 3,300 to 3,900. Backends exit
right after the measured period, and one that was reaped during the last sample counted neither for itself nor for its
parent. A sample is now repeated if a child disappears.

## PostgreSQL 18.6

An attempt takes two round trips (checked with `strace`): prepared `BEGIN; SELECT ... = ANY`, then
`UPDATE ... = ANY; INSERT; COMMIT`. No stored procedure was tried, because IntervalKV's transaction is interactive. No
checkpoint falls into a run, so PostgreSQL writes almost no full-page images, which favors it.

Saturation throughput on a quiet 32-core AMD EPYC virtual machine: servers on 16 cores, 8 client processes on the others,
36,000 requests/s offered for 8 s, one run for each row. The base had 64 connections, shared buffers on huge pages,
`max_pred_locks_per_transaction=256` and `max_pred_locks_per_page=32`.

| Change | Committed/s | Aborts | Commit p99, ms | Server CPU, µs |
|---|---|---|---|---|
| None (runs 1, 10 and 18) | 15,568; 18,324; 17,792 | 0.8 to 1.0% | 6.3 to 7.2 | 578 to 632 |
| 32 connections | 13,642 | 0.4% | 3.3 | 628 |
| 96 connections | 16,635 | 1.3% | 12.6 | 661 |
| 128 connections | 16,196 | 1.5% | 18.4 | 673 |
| 256 connections | 15,521 | 4.0% | 52.2 | 695 |
| `commit_delay=200` | 17,047 | 1.0% | 7.9 | 595 |
| `commit_delay=200`, 96 connections | 17,218 | 1.3% | 11.4 | 629 |
| `commit_delay=500`, 128 connections | 17,878 | 1.7% | 16.5 | 609 |
| `commit_delay=1000`, 192 connections | 16,263 | 2.1% | 31.9 | 665 |
| `huge_pages=off` | 15,192 | 0.9% | 10.7 | 686 |
| `wal_init_zero=off` | 16,347 | 0.9% | 6.6 | 620 |
| `wal_sync_method=open_datasync` | 15,854 | 0.9% | 6.9 | 573 |
| The same with `debug_io_direct=wal` | 14,765 | 1.1% | 7.6 | 599 |
| `hot_standby`, `update_process_title` and `track_activities` off | 17,135 | 0.9% | 6.6 | 609 |
| Default predicate lock limits (chosen) | 18,498 | 0.8% | 6.2 | 575 |
| `autovacuum_naptime=1s` | 17,794 | 1.0% | 6.5 | 602 |

The base varies by 18%, and no change is clearly above it. The servers use only about 10.5 of the 16 cores. Samples of
`pg_stat_activity` on a busy machine had backends waiting for the standby (4,454 samples), for the WAL write (1,910) and for
the locks of serializable snapshot isolation (1,448), against 1,076 running.

Other forms of the statements ran concurrently on the same cores of a busy machine, 24 connections each, so only their
ratios mean something:

| Statements | Committed/s | Server CPU, µs |
|---|---|---|
| As above (chosen) | 1,123 | 1,482 |
| `UPDATE` by the `ctid` that the read returned | 1,122 | 1,497 |
| `UPDATE` and `INSERT` as one statement, with `WITH` | 1,143 | 1,501 |
| `row_locks=on` | 1,199 | 1,455 |

`row_locks=on` stays as a setting: it has no aborts and no predicate locks, so it may scale further on a quiet machine.

## FoundationDB 7.3.79

The binaries were a release build with Clang 16 and jemalloc, without RocksDB. All of these runs shared cores and disk with
other work (load average 20 to 67 on 32 cores). Server processes waited for a core longer than they ran, so **the rates
below do not show FoundationDB's capacity, and the process layout is not tuned**. It follows the design documents: 9
storage processes, 3 logs, 2 commit proxies, the `memory` engine.

| Change | Offered/s | Committed/s | Aborts | Server CPU, µs |
|---|---|---|---|---|
| No concurrency limit | 4,000 | 4,000 | 4.4% | 1,313 |
| No concurrency limit | 10,000 | 1,949 | 43.5% | 1,146 |
| No concurrency limit, 6 storage processes | 10,000 | 3,329 | 43.7% | 1,157 |
| `transactions=224`, three runs | 14,000 to 16,000 | 1,510 to 2,402 | 3.0 to 3.5% | 1,588 to 2,042 |
| `transactions=224`, 6 storage processes | 16,000 | 2,594 | 3.6% | 1,464 |
| The same with one commit proxy | 16,000 | 4,137 | 3.7% | 1,266 |
| `transactions=288` (chosen) | 12,000 | 2,067 | 4.6% | 1,633 |

What does not depend on the noise:

- Without a limit on concurrent transactions, a backlog runs all at once and aborts itself. With one, the abort ratio follows
  the limit, and 288 is just under 5%. The highest rate is then 288 divided by the duration of a transaction.
- `MALLOC_CONF=thp:always` alone put 20% of a storage process's memory on huge pages, because jemalloc returns free pages to
  the kernel. With `dirty_decay_ms:-1` it was 82 to 91%. The measured build took FoundationDB's small-object blocks from
  jemalloc instead of `mmap`, as a substitute for setting transparent huge pages to `always` on the whole machine.
- After the load, 35 shards left 72 to 95 MB on each of 9 storage processes. Starting, loading and distributing took 73 to
  102 s, so a run waits until the distributor is idle. Shipment keys lie between the resource keys and need no new shards.

## Side by side on a busy host

One machine with no other work of its own, in the order below, within 25 minutes. Its host was contended: PostgreSQL reached half of its
figure above. The peers used `--find-rate` with runs of 10 s, and the first FoundationDB runs overlapped a build.

| System | Offered/s | Result |
|---|---|---|
| FoundationDB, defaults | 14,000 to 5,735 | Saturated at 9,331 with 6% aborts. 6,988 held three times, and 7,168 did not. |
| IntervalKV `38628f5`, 15 shards, 5 loops | 52,000 and 58,000 | Saturated at 41,029 and 40,251 |
| PostgreSQL, defaults | 14,000 to 4,773 | Saturated at 9,051. 4,773 held three times; runs from 4,963 to 5,448 had an end-to-end p99 of 53 to 142 ms. |
| PostgreSQL, `row_locks=on`, 128 connections | 40,000 | Saturated at 11,592; its highest rate within the limits was not searched |
| IntervalKV | 36,000, three runs of 20 s | Missed each time: about 35,000 commits/s, commit p99 80 to 98 ms |
| IntervalKV | 25,000, three runs of 10 s | Held twice; the third had an end-to-end p99 of 106 ms. The first overlapped a build. |

Saturated, IntervalKV commits 3 to 3.5 times as much as the best peer. On quiet hosts, its 48,000/s are 2.6 times PostgreSQL's best
saturated rate. FoundationDB is below the figure of the design documents, and still needs tuning on a quiet host.

## FoundationDB's layout, on a shared machine

`--find-rate` with runs of 10 s, at a load average of 12 to 36 from other work.

| Settings | Highest rate that held three times | Highest that held once |
|---|---|---|
| 10 storage processes, 2 resolvers, 7 clients, `transactions=288` | Not found: the host slowed down during the search | 12,000; 15,000 had 5.9% aborts |
| The same with `transactions=224` | 10,818 | 11,700 |
| One commit proxy, batch intervals of at most 1 ms, `transactions=224` | 10,002 | 10,818 |

IntervalKV, between those two searches, held 21,636/s in 1 of 3 runs and 32,454/s in none: its end-to-end p99 was 85 to 336 ms.
It suffers more than FoundationDB when its threads wait for a core.

## Side by side on `ebd6afe`

`docs/performance.md` has the results. PostgreSQL's search held 15,000/s and 16,875/s once each, saturated at 18,324, and then missed at every rate from 16,875
down to 9,749 with an end-to-end p99 of 135 ms or more, until it was stopped after 400 s. The cause was not examined, so its best single run is the figure to beat.
