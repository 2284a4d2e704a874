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
