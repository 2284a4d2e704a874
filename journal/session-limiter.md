# One limiter in the session

This replaces the two detectors of backlog growth, the backoff groups and the session's threshold of [node-admission.md](node-admission.md). All figures are simulated, unless stated.

## Problem

Each waiting attempt had its own timer and drew a priority again and again, two detectors guessed whether a backlog was growing, and each counted only a part of the calls. Retries and slow reads
left that count and returned, so a fixed concurrency was refused after an outage. With many sessions on one CPU, each saw too few admissions to raise its threshold.

## Decisions

- **The limiter counts whole calls on the calling thread,** from the call to its result. A fixed concurrency then has a constant count, whatever its attempts do.
- **Bounds are shares of the heap.** The values that a body has captured are invisible, so they are learned for each class of bodies from what it writes. A mean of all calls was rejected: one large commit
  would have refused a following burst of reads. A fixed bound on running transactions was rejected too, because bodies that wait for other transactions could deadlock on it.
- **One queue for each shard and cause,** of which only the oldest attempts draw. The weights by age are gone, and a backlog resumes in batches that at most double.
- **A window of pending requests replaces the session's threshold.** With the threshold, 40 sessions on one CPU reached loop iterations of 1.3 s and committed nothing in the second after next of a burst. With the window, they are within 100 ms by then.
- **One rule for shedding remains.** No fixed bound can replace it: `OverloadTest` needs 160 waiting calls per session refused within 4 s, and `AdmissionTest` needs 1,000 to wait for 3 s without a refusal.
  The rule only asks whether the count of open calls has risen in three periods in a row.

## What failed

| Variant | Effect | Correction |
|---|---|---|
| One probe of the loop's lateness, started by an admission | It ran between two batches of replies and measured 0, while the window grew to 695 requests | The highest lateness of several timers |
| Expired waiters did not count as a rise | With timeouts of 150 ms, 3 of 8 seeds never shed, and admitted attempts with too little time: 1,173 to 1,331 commits/s against 1,471 to 1,542 | They count |
| Only thresholds for timeouts of 100 ms | 5,000 requests were pending before the first threshold arrived: 10,385 refusals after the reads beside 6,182 commits | A slow start from 384 requests. With 512, a quarter as many were still refused after their reads as committed |
| The window shrank from the peak of one sample | A sample without attempts set it to 1 | It shrinks from its own value |

## Not built

- The gateway keeps its own bound on calls and its pacing of refusals, in front of the sessions' limiters. It sets no HTTP/2 stream limit.
- Scans that wait in a node for over half of their timeout still do not run in the order of their age.

## Cost

A concurrency that rises for more than about a second during an overload is shed, as before. Calls with short timeouts now overtake others in the start queue.
