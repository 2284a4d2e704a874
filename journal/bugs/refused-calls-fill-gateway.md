# Refused calls starved the admitted ones in the gateway

The fix below has since been [replaced](../gateway.md#overload).

**Found by** a developer who measured the goodput of an overloaded gateway, with callers that repeat a refused transaction at once.

**Cause.** There are two. A refused call counted toward `--max-calls` until its stream had closed, so refused calls could exclude all others. And a
refusal takes about 40 µs of CPU, against 85 µs for a transaction, so the callers beyond the limit took most of the CPU.

**Fix.** Only admitted calls count. `RefusalPacer` delays the answers above 1,000 refusals per second and loop, by at most 5 s and half of the timeout.

Commits per second in periods of 5 s, one run per column and limit. The gateway had one core and 2 GiB of heap, on a shared machine. Each transaction read and wrote one key.

| `--max-calls` | Callers | Only admitted calls count | With the pacer |
|---|---|---|---|
| 1,000 | 500 | 11,300 | 12,500 |
| 1,000 | 2,000 | 4,700 to 6,300 | 8,100 to 8,200 |
| 1,000 | 5,000 | 2,100 to 3,300 | 8,900 to 10,800 |
| 1,000 | 17,000 | Not run | 7,300 to 9,100 |
| 1,000 | 20,000 | 630 to 940 | 2,200 to 3,700: more than the 16,384 that may wait |
| 10,000 | 9,000 | 2,800 to 4,600 | 1,700 to 5,200 |
| 10,000 | 20,000 | 180 to 380 | 2,600 to 3,400 |

In each run, the goodput was back at its peak in the second period after the overload.

**Cost.** During such an overload, a refusal arrives up to 5 s later.

**At first open.** No delay slows arrivals at a fixed rate, so their refusals still take the CPU. A limit on the streams of an HTTP/2 connection would queue them in the caller,
but could not report `OVERLOADED`, and would not bound many connections. And 9,000 admitted calls halve the goodput without any refusal; collector pauses
of 100 to 200 ms every 0.7 s explain a part of that. Both are ratios of CPU time, which no deterministic test shows: the simulator has no gateway.
A test that counts the refused streams, or their tasks on a loop, would prescribe one remedy, and could pass while the goodput still falls.

**The limit of streams** was built later. A gateway on one core, with 4 connections that offered 14,000 updates of 6 keys a second for 8 s, one run each on a busy machine. Its peak was about 9,000/s.

| Streams per connection | Commits/s during the overload |
|---|---|
| No limit | 821 to 4,049, beside up to 15,600 refusals |
| 2,048 | 2,526 to 7,300 |
| 256 | 7,205 to 9,025, and two seconds with 4,470 and 5,814 |
| 512, with 16,000 offered | 2,907 to 5,389, and then 9,606 to 10,021 while its backlog drained at the same concurrency. The caller, with up to 120,000 waiting calls, is the suspect |

The limit is 512, of which calls for an unavailable shard may take half. The backlog stays in the caller, and took over 8 s to drain, since that caller set no deadline.
The pacer and the tracking of outages remain: the first covers many connections, and without the second an outage would fill the streams of each connection.

**Tests.** `CallBudgetTest.admitsACallWhileRefusedOnesAreOpen` fails if all open calls count. `RefusalPacerTest.delaysTheSameAnswersAfterManyRefusals` fails without the delay.
