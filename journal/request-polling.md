# Polling for requests between rounds

## Problem

With shared request sockets, busy sessions cost the servers 16% more than the release, and an idle commit was slower (`multiplexing.md`). In a profile of `b3cc265`
at 55,000/s, waking other loops took 5%, and epoll 4%. By arithmetic, a loop got about 80 handoffs per round of 4 ms, although nothing that it does leaves before the round.

## Method

8-core virtual machines whose speed drifts. Most comparisons switch a variant every 4 s within one run, three times each, and give the median without the compiler threads. Samples of one variant differ by
5 to 20%, so smaller gains are only hints. Runs with over 100 s of steal were discarded.

| Load | Nodes x loops | Rate | Sessions |
|---|---|---|---|
| A | 1 x 5 | 15,000/s | 3 |
| B | 3 x 1 | 5,800/s | 78, blocking |
| C | 1 x 3 | 9,000/s | 120, blocking |

## Changes

| Change | Load | Server CPU, µs | Other effects |
|---|---|---|---|
| A loop polls every 1 ms until its round (`23550dbc`) | A; B | 171 to 150; 437 to 400 | Commit p50 4.5 to 4.3 ms; 4.9 to 5.5 ms |
| Of that, the second epoll instance, which has only the peers' sockets | B; C | 430 to 414; 293 to 288 | In B, context switches 2.5 to 1.6, client CPU 400 to 378 µs, p50 5.2 to 6.5 ms |
| Rounds follow the request rate (`23550dbc`) | B | 439 to 400 | p50 3.9 to 5.5 ms |
| A busy client's pass lasts about 1.5 ms at least (`8644e012`) | A | 153 to 135 | Client CPU 76 to 64 µs, packets 0.76 to 0.30, same p50 |
| Replies wait for the other loops for up to 6 ms instead of 3 | C | 298 to 288 | Client CPU 343 to 326 µs, packets 5.5 to 5.0 |

With 3 nodes of one loop at 9,000/s, one run each, the release used 229 µs, `b3cc265` 238, and `23550dbc` 217.

- **Half of the regression was in the client.** Its pass lasts 90 µs per socket write, so a fifth of the sockets gave five times the passes.
- The old interval of rounds added 25 µs per request of the last round. Its fixed point is 0.6 ms at 27,000 requests/s per loop, and 4 ms only from 38,000.
  The measured rule was linear in the rate. The chosen one is quadratic, with about the same interval at that load, so that one client's rounds stay at 0.2 ms.
- A node used to sleep between iterations while many sessions were active. That delayed each replication hop too. Only the proxy still does it.
- Replies waited for the connections of one socket read. A busy connection left that group only with its next chunk, which polling delays. `ReplyBarrier` waits for one reply of each loop instead.
  It was not timed by itself, and neither was the queue per pair of loops.

## No gain

| Variant | Result |
|---|---|
| One poll, just before the round | In A, 153 against 150 µs, and p50 8.7 against 4.3 ms: the round waits for 4 ms of accumulated work. In B, 379 against 400 µs for 2.5 ms more |
| Polls every 0.5 or 1.5 ms | 163 against 150 µs in A; 408 against 414 in B, and 303 against 288 in C |
| A loop also queues the requests that it has read for itself | 150 against 148 µs |
| Client passes of 2.5 ms | 139 against 135 µs, and 0.7 ms more |

A socket per endpoint was not built again, because sharing was no longer dearer.

## One idle client

3 nodes with 4 loops. Both clusters run at once, and their clients alternate every 100 ms. Median commit in µs, on `407cc3d4`, where a blocking call already writes its own requests:

| Variant | 1 key | 7 keys |
|---|---|---|
| Release | 849 | 1,503 |
| Shared sockets | 910 | 1,533 |
| The reading loop runs the requests of an idle loop | 816 | 1,573 |
| **The log thread runs a sync's completion for an idle loop** | 826 | 1,464 |
| Both | 803 | 1,523 |

On a slower host, the final code had 1,368 and 2,356 µs against the release's 1,335 and 2,231. So the two are equal within about 5%.

The handoff costs one wake-up, and the chosen variant saves another one, on the followers. Under load it had 0.72 instead of 0.88 context switches per commit, but no visible gain in a run whose
CPU time drifted from 165 to 282 µs. So a loop that polls runs its own completions. With TLS only the loop writes its sockets, and the wake-up remains.
`shared-threads.md` has since replaced this path and `ReplyBarrier`. Spinning before each wait was rejected on paper: it would use whole cores at low rates.

## What remains

With a session per 75/s, the kernel dominates: in B, socket writes take 22% (17 µs each), reads 8% and epoll 4%. Only the proxy removes those. With busy sessions (A), epoll takes 8%,
socket calls 4%, decoding 2.4%, and copies into and out of the socket's buffers about 1%. Clock reads take 1.5 to 2.4% in all.

Requests are still objects. Smaller frames and responders (`d8794bfd`) took those classes from 3.2 to 2.7 KB per reservation, and were not timed. Merging the two would save
0.3 KB more by arithmetic. The decoded bodies take 4 KB, and only a leader that validates encoded requests could avoid them.
