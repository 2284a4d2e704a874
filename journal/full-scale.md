# 150,000 reservations a second on 90 servers

**The rate is reached, and the latency limits are not.** No run had a violation, where its verification ran. Each run is listed.
The servers kept their data on the root disk of virtual machines, with `fdatasync`. Latencies are in ms.

## Rehearsal: 9 servers of 2 cores, 3 clients, 15,000/s, 6M keys

This is the load per server of 150,000/s on 90.

| Run | Commits/s | Commit p50 / p99 | Notes |
|---|---|---|---|
| Data on a loop device, new JVMs | 11,688 | 21 / 77 | The compiler still used half a core after 50 s |
| The same, warm | 14,676 | 22 / 65 | |
| The same, with a disk benchmark beside it | 10,042 | 28 / 111 | |
| Root disk, rounds of up to 2.5 ms, new JVMs | 13,849 | 17 / 60 | The last 20 s served the full rate, mostly with a p99 of 30 to 45 |

A server process used 0.7 cores, and its machine's network tunnel 0.6. Two cores are too few on these machines.

## 90 servers, 300 shards, 60M keys

Loading took under 30 s, and verifying a run 16 to 22 s. "Delay" is the standing delay at which a client throttled, 20 ms by default
at the time. "Pass" is the longest pause of a client's loop. Short runs give the range of their 2 s progress lines.

| Cores: servers, clients | Offered | Pass | Delay | Commits/s | Commit p50 / p99 | Result |
|---|---|---|---|---|---|---|
| 90 x 4, 25 x 6 | 150,000 | 3 | 20 | 91,297 | 24 / 57 | Admission control refused 39% |
| The same, twice; flags meant to change this were misspelled | 150,000 | 3 | 20 | 74,000 to 96,000 | 24 / 57 to 122 | The same |
| The same | 150,000 | 7 | off | 145,000, then 32,000 | 35 / 120, then seconds | Collapsed |
| The same | 130,000 | 6 | 60 | 118,000 to 130,000 | 27 to 31 / 73 to 98 | Up to 13% refused |
| 90 x 5, 25 x 5 | 150,000 | 6 | 60 | **148,039** | 27 / 81 | 24 s; 1.0% refused, 0.2% other aborts, 14 elections |
| 90 x 5, 20 x 5 | 150,000 | 7 | 60 | 100,000 to 152,000 | 29 to 37 / 85 to 213 | Client threads 60 to 70% busy |
| 90 x 5, 15 x 5 | 75,000 | 5 | 60 | 75,000 | 23 / 46 to 54 | End-to-end p99 92 to 109; 2 failures |

The run of 148,039/s cost 573 µs of server CPU and 121 µs of client CPU per commit: 103 cores. The machines used about 260.

## Where the time goes

- **The tunnel.** A machine's traffic passes three processes and kernel threads in series. They used about 1.2 cores for 15,000 packets/s
  on a server and 2 cores for 32,000 on a client. That is 60 to 80 µs per packet at each end, where the design assumed 20 µs for
  both. Bytes hardly matter.
- **Every client talks to every server.** Its packets per second are the server count over its pass, whatever its rate. A pass of
  3 ms saturated the tunnel. A pass of 6 ms adds 3 ms to a commit, and its burst of 90 packets takes about 4 ms to leave.
- **The hosts.** A third of the servers lost 8 to 25% of their CPU to steal, and one 46%. The share was about the same at half
  the load. Their collector pauses took 20 to 50 ms, against 4 to 7 elsewhere.
- **So the network alone takes most of the limit.** A UDP echo beside the load, p50 / p99: 2 to 6 / 5 to 21 between servers, and
  3 to 14 / 11 to 56 from a client. An idle client saw 3 / 12. The design assumed 2 / 4. A commit waits for the slowest of 7.5
  sums of both.

**Wrong guess: choosing machines helps.** The second cluster was the best 115 of 165 machines in an 8 s CPU test. Only two showed
much steal in that test, and it did not predict the steal a few minutes later.

## Designs that were considered after these runs

| Design | Expected effect | Obstacle |
|---|---|---|
| One node of each three leads all 10 shards, and is chosen by its measured delay | A third of the client connections, half of all packets, and no leader on a slow host | It needs 3 loops behind one connection. A failover then touches 25% of the transactions, not 8%. |
| A client talks to one replica of each group, which forwards to the leader and replies once its own log has the entry | A third of the client connections with balanced leaders, and no extra hop | A new reply path to prove safe; 60% more bytes between servers; loses the faster of two followers |
| Stagger a client's connections within its pass | About 2.5 ms less per phase | More wake-ups in the tunnel |
| Fewer and larger client machines | Half of the servers' packets | One session's thread saturates near 8,000/s with 90 connections |

## Trying those designs

`c19bbad` reads its parameters from a file during a run, so one run compares several settings, for 12 s each. It is in the history
only. The figures are medians of eight seconds, on a new set of 90 + 25 machines of 5 cores, at 150,000/s. Entry replicas use the
existing relay, so replies return through the entry and not directly.

| Setting | Commit p50 / p99 | End-to-end p99 | Verdict |
|---|---|---|---|
| Default, twice | 28 / 73, 30 / 67 | 187, 158 | |
| Passes of 4.5 ms | 31 / 76 | 197 | No gain |
| Passes of 8 ms (\*) | 31 / 137 | 725 | No gain in the median |
| Staggered writes, 70 and 50 µs apart (\*) | 34 / 142, 34 / 98 | 1,028, 1,020 | A commit waits for the last of its connections' turns |
| One entry replica per group, passes of 2.1 ms (\*) and 3.9 ms | 38 / 110, 33 / 79 | 911, 190 | The extra hop costs more than the packets save |
| Longer and shorter proposal rounds | 27 / 72, 27 / 70 | 184, 172 | No difference |
| Leaders leave a host at a mean delay of 4 ms instead of 12 (\*) | 29 / 136 | 1,024 | Not separable; 1.5 ms on 30 servers caused 255 and 542 elections in 8 s |

(\*) These fell into the compaction periods described below, so only their medians mean anything.

**Concentrated leaders were not built, but bounded.** 30 servers at 50,000/s with the same 25 clients have the connections and the load
per loop of that design, without its costs: commit 19 to 21 / 38, end-to-end p99 80 to 84, with passes of 3.6 or 6 ms. That is
within the limits, and it is the design to try next. Its leaders would carry three times these bytes, and its clients three times these requests.

## Compaction, cold leaders and deletions

Runs of 30 s had hidden it: about every two minutes, all nodes had 30 to 60 bad seconds together. Each loop rewrites its whole base
level, 740 MB, after eight flushes, and the load had started all loops in step. Each row adds one change to the row above. Runs last
180 s at 150,000/s, except the first (150 s, with the settings above).

| Commit | Change | Commits/s | Commit p99 | End-to-end p99 | Failures | Leader changes |
|---|---|---|---|---|---|---|
| `c19bbad` | | 147,365 | 118 | 1,020 | 1.7% | 1,002 |
| `3734c3a` | Compactions read 12 MiB/s and take 50 s | 147,081, 145,347 | 86, 94 | 1,024, 1,024 | 2.0%, 3.1% | 1,029, 1,234 |
| `7c9d7d7` | Queued reads cause no transfer; 16 read threads instead of 2; four reads per task | 148,529, 145,725 | 73, 90 | 1,012, 1,020 | 1.0%, 2.8% | 514, 752 |
| `b855e48` | Input files are deleted at 24 MiB/s; one task per iteration again | 149,946 | 60 | 162 | 0.035% | 69 |

The last row ran once, and the hosts' other load varies, so its size is uncertain. Pacing deletions without pacing reads was not run.

1. **Wrong guess: the write rate.** Pacing the compaction alone lowered the p99, and removed no failure.
2. **Healthy leaders gave their shards away.** Per-second disk counters showed 200 to 600 reads/s, and often no steal, at each transfer "because
   this node is slow". These machines evict idle pages from the page cache, so a new leader reads from the disk. Its reads queued, it
   compared that delay with followers that read nothing, and passed all shards to a node with colder caches. Such transfers fell from 504
   to 38 in the first run after a start. The thread count's own share was not isolated.
3. **The end of a compaction was the trigger.** Averaged over 120 compactions, the slow log had about 0.1 `replication` lines per second before the
   end, and 2.5 to 2.7 in the second and third second after it, when 900 MB of input files had been deleted. The file system is mounted with
   `discard`. Elections, cold leaders and overloaded survivors followed.

Four reads per task were undone. A disk read took only 0.2 ms, and `OverloadTest.refusesOnlyExcessOfOneSaturatedEndpoint` failed
with them: a mean of 2,800 timely commits in 8 seeds against 2,853, with a limit of 2,720. One of those seeds is below the limit without them too.

The first ratio for pending deletions, 1.5, could never apply: RocksDB compares them with a total that includes them.

## Other sizes, on `b855e48`

9 servers at 30,000/s were refusing requests during the warm-up, and the run was not finished. 201 servers ran beside the 9, on other
machines. Their clients made 26,000 socket writes a second each, because a pass is at most 6 ms. A longer pass was not tried.
`docs/performance.md` has the figures of these runs and of the variants.

## Handling input between a client's writes

A paced client slept for its whole pass. A reply therefore waited for the next pass, and a task that exceeded the loop's quantum for the one after.
`cb0196d` paces only the writes, and polls in between. `e54cbf7` has the switches for this comparison, and is in the history only. The
machines were a new set of 90 with 5 cores and 25 with 6, at 150,000/s. Each figure is the median of eight seconds.

| Poll, ms | Longest pass, ms | Other | Commit p50 / p99 | End-to-end p50 / p99 |
|---|---|---|---|---|
| None (before), three times | 6 | | 24.6 / 55, 23.4 / 52, 23.0 / 50 | 52 / 143, 48 / 111, 48 / 111 |
| 1.5 | 6 | | 22.1 / 82 | 45 / 290 |
| 0.5, twice | 6 | | 22.5 / 73, 22.0 / 63 | 46 / 183, 45 / 168 |
| 0.5 | 4.5 | | 26.2 / 73 | 54 / 206 |
| 0.5 | 6 | Shorter rounds | 20.0 / 57 | 42 / 131 |
| 0.5 | 8 | | 18.3 / 52 | 38 / 118 |
| 0.75, twice (chosen) | 8 | | 19.5 / 65, 19.5 / 55 | 41 / 153, 41 / 125 |
| 0.75 | 10 | | 19.9 / 48 | 41 / 104 |
| 0.75 | 8 | Shorter rounds | 19.1 / 49 | 39 / 103 |
| 0.75, twice | 8 | Leaders leave a host at 5 ms and a ratio of 3 | 20.0 / 54, 18.6 / 46 | 42 / 115, 39 / 96 |
| 0.75, twice | 8 | The same at 3 ms | 20.2 / 63, 20.6 / 53 | 43 / 1,018, 43 / 360; 81 elections |

Polling by itself lowers the commit median by about 1.5 ms. It makes a longer pass affordable, and the tunnel's shorter queues then give 3 ms
more. The earlier trial of 8 ms without polling had gained nothing. **No gain in the p99 is shown:** it follows the hosts from one minute to the
next, and the rows with polling at 6 ms are even worse. A threshold of 5 ms for slow leaders may help, but is too close to the 3 ms that
caused churn, and was not adopted. Two runs of 180 s on `cf0ad3d` had a commit p99 of 55 and 54, and an end-to-end p99 of 133 and 131. The first
had servers on `e54cbf7` with default switches. A third run did not fit the budget.

On one machine at 48,000/s, where a pass takes about 1 ms, three alternating runs of 20 s showed no difference: an end-to-end median of
14.1, 14.1 and 13.2 before, and 14.0, 13.5 and 13.2 after. The limits held in 3 of 3 runs before, and 2 of 3 after (end-to-end p99 115).

## Leaders on 60 of the 90 servers

In each group of three, the server with the most steal in an earlier run got `--avoid-leadership`, and the client with the most steal was left out.
One run of 180 s on `cf0ad3d`: 149,784 commits/s, commit 20.5 / 59, end-to-end p99 172, 0.15% failures. Server CPU fell from 525 to 427 µs per
commit, and syncs from 0.58 to 0.26. The latency did not: most seconds of the first half had a commit p99 of 38 to 50, and most of the second half 50 to 125.
Steal was not sampled in this run. Between the two runs before it, it had moved to other machines.

## Zones 10 ms apart, with polling clients

One run on `c85714d` (30 servers, 4 clients, 15,000/s): commit 29.6 / 49.9, end-to-end p99 100.4. `0ab1cfc` had 26.4 / 48 and 95 on other machines.
Whether the longer pass or the machines cost those 3 ms was not separated.
