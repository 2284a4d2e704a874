# Runs on separate machines

All runs are listed, each made once. The machines are virtual, at least 2 ms apart, and tunnel their traffic through their own
cores. Latencies are in ms. No benchmark run had a violation.

## The baseline on three servers and a client (4 cores each, 12 shards)

| Code | Rate, keys | Commit p50 / p99 | End-to-end p99 | Aborts | Limits |
|---|---|---|---|---|---|
| `a721f3a` | 5,000/s, 2M | 11.1 / 104 | 205 | 2.0% | missed |
| The same, warm JVMs | 5,000/s, 2M | 11.7 / 56 | 131 | 1.6% | missed |
| `2cb9b02` on ZGC | 5,000/s, 2M | 20.4 / 133 | 268 | 3.4% | missed |
| `baseline` | 2,000/s, 800,000 | 5.6 / 15 | 41 | 0.6% | held |

`leader-memory-and-rounds.md` has the collector pauses behind the misses. 5,000/s on three nodes is the load per node of
150,000/s on 90, so this has to be repeated with the present code.

## Stalls on 30 servers (300 shards, 10 keys per transaction, one 8-core client)

| Code, cores per node | Rate | Fault | Result |
|---|---|---|---|
| `7584244`, 2 | 2,000/s, plain reads | None | Commit 18.6 / 41, end-to-end p99 114, 5.7% aborts: missed. The client's tunnel processes used 1.3 cores. |
| `7584244`, 2 | 800/s | 3 follower and 5 leader faults | Every 10 s window held; failover at most 173. One 1 s window of a follower fault had an end-to-end p99 of 107: missed. |
| `ae7fa3d`, 4 | 2,000/s | None | Commit 14.1 / 30; every 1 s window held; no election |
| `ae7fa3d`, 4 | 1,000/s | 3 follower faults | Every 1 s window held; no election. Overall commit p99 was 25, against 27 in a 15 s run without faults. |
| `ae7fa3d`, 4 | 1,000/s | 5 leader faults | **Missed:** the pause took 283, and its 10 s window had an end-to-end p99 of 114. The other four took at most 122. |
| `ae7fa3d`, 4 | 1,000/s, 3 to 12 keys | 1,000 client deaths a minute | Every 1 s window held; resolved within 620 |
| `aafea20`, 4 | 1,000/s | The same 5 leader faults | Every 10 s window held; failover at most 164 |
| `8ee7d3b`, 4 | 2,000/s | None | Commit 13.6 / 32, 3.8% aborts, no election; 5 of 25 windows of 1 s missed |
| `8ee7d3b`, 4 | 1,000/s | 3 follower faults | **Missed** in 4 of 60 windows of 1 s, all during the pause; the worst had 52, 252 and 9.8% |
| `8ee7d3b`, 4 | 1,000/s | 5 leader faults | Every 10 s window held; failover at most 173 |
| `8ee7d3b`, 4 | 1,000/s, 3 to 12 keys | 1,000 client deaths a minute | Held over the run; resolved within 625; 6 of 60 windows of 1 s missed |
| `8ee7d3b`, 4 | 1,000/s | 3 pauses of the follower, for diagnosis | Every 1 s window held |

**The miss of `ae7fa3d`.** The first guess was a second election, because 15 shards changed leaders instead of 10. The logs showed one election
each: the paused node shared its shards with the node that avoids leadership, so it led 15. That node won 7 of them, about 16 ms
after the other survivor. It had never led, so it probably ran the leader's code for the first time, unloaded and uncompiled;
that was not profiled. It now campaigns last, which is what its flag promises. The same faults at the same times then passed.
The weakness remains for a node that has just restarted and has to take over.

**The miss of `8ee7d3b`** stands, and has no proven cause. The median doubled for a second, which began when the leaders timed out
their connections to the paused node. So the first guess was the cost of that disconnect. The diagnostic run had three such
disconnects and no rise, and neither did the one after the cut-off in the leaders' run, on nodes that had never seen one. The
diagnostic run also sampled `/proc/stat`: the hosts stole 3 to 7 cores from the 31 machines in every second, and up to 1.7 from
one. With one follower paused, the shard has no replica that hides such a stall. That fits, but steal was not sampled in the run
that missed. Sample it in every run. These machines were also 3 ms apart instead of 2.

About 70% of the aborts in these runs were `DISJOINT_INTERVALS`, except with dying clients (51%).

Even at 400/s the commit median was 9.5 ms, against 5.6 ms on three servers. A commit waits for the slowest of 10 shards. Each commit cost 13 ms of server
CPU, 70 packets and 28 syncs at 1,000/s, because almost nothing shares a batch at this rate per node.

## 30 servers of 4 cores and 4 clients of 5 cores (300 shards, 6M keys)

Runs last 40 to 60 s after a warm-up of 15 s, with one client process per machine and the data on the root disk. The first four are on
`bb50d67`, the others on `0ab1cfc` after a restart. Steal is the share of CPU time that the hosts withheld, as the mean of the
34 machines and on the worst one. The round trip is the median of TCP's smoothed estimate on the servers' outgoing connections,
sampled every 10 s. Transactions have 3 to 12 keys unless stated.

| Run | Rate | Commit p50 / p99 | End-to-end p99 | Aborts | Steal, % | Round trip | Result |
|---|---|---|---|---|---|---|---|
| No fault, 10 keys, new JVMs | 8,000 | 14.3 / 36 | 69 | 0.02% | 4.5, 16 | 2.4 | Held; the worst 1 s had 56 and 106 |
| 3 follower faults, 10 keys | 3,000 | 11.1 / 25 | 47 | 0.003% | 4.6, 14 | 2.5 | Every 1 s window held, the worst with a commit p99 of 49; no election |
| 5 leader faults, 10 keys | 3,000 | 12.4 / 28 | 55 | 0.007% | 5.8, 16 | 2.8 | Every 10 s window held; failover at most 160; 4 windows of 1 s missed |
| 1,000 client deaths a minute | 8,000 | 13.6 / 32 | 61 | 0.03% | 5.6, 18 | 12.5 | Every 1 s window held; resolved within 628 |
| Skew 0, new JVMs | 15,000 | 13.4 / 33 | 63 | 0.05% | 4.0, 24 | 2.5 | Every 1 s window held |
| Skew 0, zones set 10 ms apart | 15,000 | 26.4 / 48 | 95 | 0.02% | 3.7, 17 | About 9 between zones | Held over the run, but not in every 10 s window; no election |
| Skew 0, 400,000 keys | 20,000 | 13.5 / 35 | 140 | 4.4% | 3.5, 15 | 2.7 | **Missed**; 74% of the aborts were `DISJOINT_INTERVALS` |
| Skew 0.99 | 2,000 | 7.9 / 19 | 5,079 | 13% | 3.7, 17 | 2.3 | 8% refused. **Missed** by requests that avoid overloaded keys: end-to-end p99 545, 1.9% aborts |
| Skew 0.99 | 10,000 | 12.6 / 34 | 5,145 | 27% | 4.7, 26 | 2.5 | 23% refused. **Missed** by those requests: end-to-end p99 3,097, 2.0% aborts |
| Skew 0.99, counters | 15,000 | 10.0 / 31 | 44 | 0 | 4.1, 26 | 2.5 | Held; 2 elections without a fault; the worst 1 s had 110 and 117 |

The estimate of 12.5 ms beside the client deaths does not fit that run's latencies. It probably includes delayed acknowledgements.
The run on 400,000 keys has the contention of 50,000/s on 1M keys, which was not run. In the three runs that missed, commits stayed
fast, so the time went to reads and retries. That was not examined further.

## The independent check on 9 servers (2 cores each, 36 shards, one client)

| Code | Duration | Faults | Result |
|---|---|---|---|
| `d93dfa8` | 330 s | Power loss of one node and twice of all, partitions, a replaced machine, clock jumps, packet loss | Passed; 123,201 commits |
| `4c16bd2` | 1,830 s | About 100, mostly drawn at random: the same kinds with two replaced machines, pauses and slow disks | **Failed** with two findings; 765,103 commits, 22,586 unknown outcomes, 771 client deaths, no finding about data |
| `8ee7d3b` | 1,830 s | About 130: the same kinds, clock jumps of all nodes, and 17 power losses of all nodes, four of them in the last 45 s | Passed; 739,498 commits, 28,855 unknown outcomes, 1,012 client deaths |
| `0ab1cfc` | 1,830 s | About 110: the same kinds, power loss of a zone, and 21 power losses of all nodes | **Failed**: three calls exposed a `FUTURE_VERSION` refusal when all clocks jumped 45 s ahead. 772,330 commits, 30,682 unknown outcomes, 1,100 client deaths, no finding about data |
| `54c4fc1` with `4f928af` | 1,830 s | About 130: the same kinds, slow links between zones, 26 power losses of all nodes, and 9 permanent jumps of all clocks by +45 s | Passed; 717,584 commits, 27,198 unknown outcomes, 938 client deaths |
| `b074f8c`, with `--backups` | 1,830 s | 118 of the same kinds, with every clock jump undone and 12 power losses of all nodes; two replaced machines and a node lost for good; 81 drains, 15 removals and 15 joins | Passed; 665,335 commits, 21,086 unknown outcomes, 679 client deaths, 31 backups, 1,737 moves |
| `df025ee`, with `--backups` | 1,830 s | 96 of the 118 planned, with 14 power losses of all nodes; two replaced machines and a node lost for good; 48 drains, 9 removals and 9 joins | Passed; 625,415 commits, 17,923 unknown outcomes, 535 client deaths, 19 backups, 19 exports, 1,317 moves |

Both findings of `4c16bd2` came in the last 15 s, during three power losses of all nodes in a row.

- **`pinSnapshot` returned after 6 s, with a timeout of 3 s.** After a failure it waited for the removal of its pins, with a new
  timeout. It now fails at its own deadline (`PinnedSnapshotTest.failsAtItsDeadlineAlthoughTheRemovalGetsNoReply`).
- **A fault of the checker:** it parsed the half-written last line of a client that it had killed. It now drops an unterminated line.

The fixed code (`3a19c22`) passed 150 s with five power losses of all nodes, and then the 30 minutes as `8ee7d3b`.
With 8 s between two power losses only about 100 commits succeeded each time, so a restart of all nodes takes most of that on 2 cores.

**The finding of `0ab1cfc`.** After a step of all clocks, the shards adopt the new time at different moments, so one refuses a version
or an id that another has just issued. Read-write attempts already aborted and retried. Snapshot reads, enumerations, pins and outcome
queries passed the refusal on as a plain `DatabaseException`, and the simulator had an exemption for exactly that message. They now repeat
the request until their deadline (`ClockLagRetry`), and the exemption is gone. `TransientRefusalTest` runs seven kinds of call against
`FUTURE_VERSION`, `OVERLOADED` and `NOT_LEADER`. The retry is not in the router: a prepare should abort and release its other shards, and
the router would count the wait as silence of the shard. The price is that a token from the far future fails only at the timeout.

A jump of +45 s that is undone leaves the cluster time ahead for 48 minutes, so later jumps of that size change little. That is why
the run of `54c4fc1` also has permanent ones.

**Slow moves in the run of `df025ee`.** Both runs with moves limit a replica copy to 1 MiB/s, so that faults hit copies in progress.
In the second, the rebuild of shard 11 took 11 minutes and a move of shard 30 took 8.5. Three `node remove` commands exceeded their
`--max-wait 240`. A copy starts again after each leader change or silence of its receiver, and faults were about 5 s apart. Once they
stopped, the copies finished in 155 s and 87 s, under load. The probable cause of their size is the workload with values of up to 4 MiB,
which `verify` gained between the runs: nodes with these shards had over 100 MB of blob files, but sizes per shard were not measured.

**Why that run had fewer faults.** The next disk could be destroyed only after that rebuild, which cost 3 minutes. Then the script that
waited for the end of the load took a line of a stack trace for the elapsed time. The last burst of power losses thus came 6 minutes early and
cancelled the random faults, and one node kept its packet loss for over 4 minutes. Seven of the cancelled faults and the burst followed
at the end. Two faults hit the machine of the lost node, where no server ran. The run was not repeated.

The stack trace was Netty's report of a leaked read buffer in the process of `verify`. That buffer came from a pooled allocator and an NIO
channel, which points to the checker's gRPC channel to the gateway that it kills: the client uses epoll where it is available. It was not reproduced.

## Seeds 1 to 100,000 of the simulator

All pass on `05eab08`. On `0ab1cfc`, after the redesign of state storage, 11 failed: in nine a replica did not recover within
60 s, and in two the replicas reported no checksums for a common index. None gave a wrong answer.

In seed 41516 a snapshot chunk waited 7 s for the state writer, a later one 10 s, and the transfer then timed out. The write timer
sealed a batch in every turn, also while the writer was still busy with earlier ones. Backpressure counts bytes, and these batches
were tiny, so the queue grew to many seconds. That takes a writer that needs longer for a batch than a turn lasts: about 1 ms in this
seed, and by default 10 s divided by the replicas of the loop. A turn now waits until the previous turn's batch is written
(`StateStoreTest.accumulatesEntriesInOneBatchWhileTheWriterIsStalled`). With that change all 100,000 seeds pass.

## A token on an aborted attempt

The independent check **failed** on `ebd6afe` (1,830 s, 118 faults, 687,549 commits) with one `DEPENDENCY_CYCLE`, during the last power losses of all nodes.
Session 4 committed a write. Its token went to an attempt of session 3, and that session's token to one of session 6. Both aborted before any read.
Session 6 then ran a snapshot transaction without a token, at a version 8 ms below that write, and missed it in a later read. Only a snapshot's first read is fresh.

The client adopts a token for its session only once a shard has accepted it, so that a bad token cannot fail the whole session. The checker's graph
passed the order on regardless. `TransactionOptions` promised it for the one transaction, but three other sentences could be read as a promise for the
session, **which this run would violate**. Those sentences were narrowed, and the graph now skips attempts that neither read nor committed. A second reader
accepted that as equally strict for the per-transaction promise. The same record then passed; the run was not repeated. Keeping an unaccepted token
with the session until a shard accepts or refuses it would give the wider promise, and was not built then. Narrowing the promise was wrong:
the check had found a real defect. `real-time-order.md` has the fix, and the graph has those edges again.

The run on `df025ee` used `--snapshot-mib-per-second 1`. An interrupted copy starts again, so faults 5 s apart left one shard with two replicas for 11 minutes,
and only 96 faults ran. The run on `ebd6afe` used 8.

Seeds 400,001 to 500,000 had two failures on `df025ee` (`simulation.md`). Seeds 600,001 to 700,000 pass on `ebd6afe`.

## Runs with faults of disk identity and damage

9 servers of 2 cores, 36 shards, copies at 1 MiB/s. `docs/verification.md` lists the faults.

| Code | Duration | Result |
|---|---|---|
| `ba415d5` | 480 s | Passed; 135,212 commits. Five of 16 repairs of a single flipped bit lost all replicas of their loop, which led to `bb43261`. One shard then had one intact state, and was unavailable for 2 minutes during its copy |
| `b4bba61` | 1,230 s | Passed; 355,378 commits |

On one machine, `verify` failed on `d1fd299`: a replaced node with the highest id dials nobody, so it never learned of its replacement, and kept redirecting the
sessions that were connected to it. `disk-identity.md` has the design. A new run with the same seed passed on `5113f83`.

| Code | Seeds | Failures |
|---|---|---|
| `1008367` | 1,000,001 to 1,015,000 | 15: 12 without progress, and 3 pins that expired early (`admission-liveness.md`, `simulation.md`) |
| `cded414` | 1,100,001 to 1,130,000 | None |
| `b4bba61` | 1,200,001 to 1,300,000 | 1296141: the simulated operator withheld a true confirmation |
| `b515e2a` without `241592f` | 1,300,001 to 1,400,000 | 1300531: the placement does not converge. 1362603: **replicas differ** (`damaged-replicas.md`) |
| `dfd8cb6` | 1,400,001 to 1,410,000 | 1405357: a client never commits. It contacts only the three initial nodes, which are all lost or removed, while every shard has a leader on the later nodes (`map-refresh.md`) |
| `a547e42` | 1,500,001 to 1,600,000 | 1556447: after a short forward jump of two clocks, one node had logged the later time and another learned it 1 s later. Until then, each attempt that read from both aborted at once, and so did its retries. Such a read now waits, like a snapshot read |
| `3baa2f6` | 1,600,001 to 1,630,000 | None. The sweep was stopped to free the machine |
| `1c0a4ca` | 1,700,001 to 1,800,000 | None. Outside it, seed 8851059 of a nearby build lost two of three voters, an error of the injector (`7b3efd9`) |
| `1b2867f` | 1,800,001 to 1,900,000 | None |
| `4987da7` | 1,900,001 to 1,930,000 | 1905307, [since fixed](bugs/catch-up-abandoned-while-converging.md): a move does not finish within 60 s under load. Its target installs four snapshots, and falls behind the retained log after each of the first three. The seed allows 1,144 bytes in flight and retains 6,128. The shard keeps committing on three replicas |

`verify` passed again on `1b2867f`, with planned transfers, leadership by health and node admission; `docs/verification.md` has its counts. Netty reported one leaked
read buffer on the thread of the check's own gRPC client, which was not traced.
