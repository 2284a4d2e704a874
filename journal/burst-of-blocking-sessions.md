# 800 blocking sessions never recovered from a burst

**Found by** the benchmark of [a burst](earlier-measurements.md#a-burst).

**Symptom.** After 5 s at 100,000 requests per second, the cluster did not return to its 20,000 within 35 s, and about 15,000 outcomes were unknown.

**Causes.** The machine of the sessions was saturated, and its backlog kept it so.

- The load generator waited for monitors behind its virtual threads, and a proxy had no admission threshold.
- Each waiting attempt woke its session's thread four times per second.
- Retries bypassed admission, and about half of the admitted attempts aborted.
- Sessions did not shed. Pauses of the collector interrupted the five periods of growth, and a pause of 400 ms ended the shedding. After the burst, at most 31 of 800 sessions
  were shedding, and 40,000 to 85,000 attempts waited. The collectors paused for up to 700 ms per second.

**Fix.** The backoffs of a long overload end in groups. A retry is admitted like a first attempt. After two conflicts it is exempt as before, so that a contended transaction
does not have to win a draw for each attempt. Five large steps of the backlog within 15 periods count as growth, and an overload ends only after 1 s without a deferral.

**Result.** Each row includes the changes above it. The first three and the last five have runs of 60 s, and the others of 30 s.

| Change | Unknown outcomes | Recovery |
|---|---|---|
| None (`61f29af4`) | 27,563, 13,370, 12,407 | None |
| A load generator without monitors | About 12,000 | None |
| The proxy's threshold | 118, 5,915, 1,677 | None |
| Slow start, and backoffs in groups | 2, 0, 149 | The rate after 6 to 13 s |
| Admission of all retries | 26, 0, 0 | The rate after 2 to 3 s in two runs, and none in the third |
| But not after two conflicts; the fix for [finite bursts](bugs/finite-burst-refused.md) | 357, 199, 14 | None |
| Steps count as growth; 2 s without a deferral end an overload | 0, 0 | The limits after 5 and 4 s |
| 1 s instead of 2 s | 0, 0, 0 | The rate after 5, 4 and 4 s; the limits after 5, 6 and 4 s |
| The 1 s rule for a saturated loop; a quieter host | 0, 0, 0 | The rate after 3 s; the limits after 3, 4 and 3 s |
| Only sustained calls count as growth | 0, 0, 0 | 95% of the rate after 3, 4 and 3 s; the limits after 3, 7 and 4 s |
| `4b38d1d6` on an otherwise idle machine, alternating with the next row | 0, 0, 0 | 95% of the rate after 4, 3 and 1 s; the limits after 5, 5 and 3 s |
| `d943f1e7`, with the start queue | 0, 1, 0 | 95% of the rate after 3, 6 and 3 s; the limits after 5, 9 and 4 s |

Not kept, because two runs each showed no clear gain: a refusal without any backoff (the limits after 3 and 5 s), which would let a caller that repeats at once spin;
and that with half the proxy's target delay (4 and 3 s).

**Tests.** `SessionLoadTest`: `shedsBacklogThatGrowsInLargeStepsBetweenPauses`, `shedsUntilNoAttemptWasDeferredForASecond`. `AdmissionTest.exemptsRetryFromAdmissionAfterTwoConflicts`.
`AdmissionBackoffTest.endsTheBackoffsOfLongWaitsInGroups`.

**Cost.** Under overload, a retry can be refused with `DatabaseOverloadedException`. A concurrency that rises in five steps within 3 s is shed.

**Limit.** During the burst, only 700 to 6,200 transactions commit per second. No test shows that, because the simulator has no collector and no blocking threads,
and its refusals take no CPU. `SharedClientCpuTest` shows the slow recovery, as an expected failure: in the second second after a burst, 40 sessions that
share one CPU have latencies above 1 s, and a single session stays under 100 ms.

## The question at full size

One machine has neither 30 groups nor 2,000 sessions. With 90 servers, 25 client machines and the customer's profile:

1. While one group is down for 60 s, do under 1% of the requests on healthy shards fail, apart from those for keys that were held at its start?
2. Does the load recover within 2 s after a burst of three times the peak, a pause of a proxy, a zone's return and a cold start?

One cluster with `fe8b5736`, and every run on it. **Its hosts withheld 100 to 114 of 560 cores,** and up to 60% of a client machine, so no run kept the limits even before its fault. The floor was not measured.
No process exited by itself. The history of each run with a fault was checked on 5 to 10% of the keys, without a violation.

### One group is down

A sixth of the requests need its 10 shards. The counts are of the whole run, and the load generator shed nothing.

| Run | Outage | Requests on healthy shards | Of these: failed; overloaded; for a key held since the start | All failures a second before the outage |
|---|---|---|---|---|
| 150,000/s for 140 s, killed | 78 s | 17.4 million | 374,865; 341,679; 14,411 | 2,600 |
| 100,000/s for 100 s, paused | 65 s | 8.3 million | 164,742; 154,536; 6,920 | 2,500 |
| 150,000/s for 95 s, killed | 70 s | 12.0 million | 433,357; 402,517; 13,496 | 2,800 |

The goodput stayed near five sixths of the rate, where `a048fa77` had failed up to 98% of all requests. Held keys failed about 0.1% of the healthy ones.
But **2.0 to 3.6% failed in all, against an aim of 1%,** nearly all for overload, and 1.8 to 2.5% of all requests already failed before the outage. Those two causes are not separated.
The runs without `--outage-shards`, below, failed fewer without a fault. That flag adds little work, so it may be the hosts; it was not traced.

The group's return costs more than its absence: for about 10 s, the failures rose by up to 90%, and the killed runs had about 2,900 unknown outcomes from the outage's last 10 s and the return.

### Bursts

One run at 100,000/s, with a commit p99 of 110 to 200 ms and 0.03% of failures between the events. Each recovery is to that level, and **each misses the aim of 2 s.**

| Event | Meanwhile | Recovery |
|---|---|---|
| All proxies pause for 3 s | 120,000 to 142,000 commits/s afterward, and 79,000 failures | 14 s |
| 450,000/s for 5 s | 190,000 commits/s; the sessions refuse the rest | 12 s |
| A zone is killed, and restarts after 3 s | The goodput stays, with 0.1% of failures, and about 0.8% after its return | Not within the run's last 43 s: commit p50 65 to 105 ms instead of 35 |

The run had 583 unknown outcomes. A cold start was not run.

### The bound for a machine without CPU time

Six alternating runs of 25 s at 150,000/s, without a fault or a history. Only the clients differ, by `71e7baed`.

| Clients | Commit p99, ms | End-to-end p99, ms | Failures, % | Unknown outcomes |
|---|---|---|---|---|
| Without it | 1,196; 174; 215 | 9,503; 1,024; 2,310 | 1.39; 0.07; 0.12 | 2,854; 30; 16 |
| With it | 147; 183; 220 | 672; 1,204; 2,089 | 0.06; 0.07; 0.85 | 2; 8; 7 |

Each side had one run in which sessions refused 29,000 calls. Only the one without the bound also collapsed. The bound stays.
