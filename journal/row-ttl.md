# Rows that expire

## Problem

A hold had to store its own expiry time, every reader had to interpret it, and some process had to delete it. A TTL must never delete early, must delete within 10 s at normal load,
and must cost nothing where it is unused. Options without figures were compared by reasoning.

## Who removes the row

Filtering in reads or compactions would change a value inside its promised interval, unseen by validation and by feeds. So the leader deletes with an ordinary transaction that validates the row's version, as it does for
idempotency keys; both now share `RowDeleter`. A transaction has up to 1,000 rows. After a conflict it is halved, because one key under an undecided vote would otherwise block its whole page for as long as a participant is down.

## Finding the rows

| Option | Verdict |
|---|---|
| Pass over all rows, as for idempotency keys | 2 TB in 10 s is impossible |
| A heap in the leader's memory | Unbounded, and a new leader would have to scan all rows |
| Index rows that the client writes | Each language would need the logic, and restores and imports too |
| **Hidden index rows that each replica writes when it applies the row** | Chosen. They share the form of feed records, so repairs, moves and checksums need no change |

Applying reads nothing, so an overwrite cannot remove the old entry. It stays until it is due, and the leader then finds another version. A key that is refreshed each second with a TTL of a day has 86,400 entries.

A scan makes the replica write its buffer. So the leader remembers the lowest due time, reads nothing before it, and passes at most once a second. A shard that never had a TTL has no timer, header section or read.
It pays one test of the tag per written value and one comparison per entry, both only on the leader.

## Which clock

| Option | Verdict |
|---|---|
| The client computes the expiry time | Its estimate can be seconds low after a pause |
| Commit version plus TTL | A version can be as old as the transaction's first read |
| Require a version at or after the put | TTL writers could no longer commit below an overwrite, or defer their reads |
| The cluster time alone | Two wrong wall clocks step it by a year, and all such rows are gone |
| The vote's time plus the TTL, and the version plus the TTL as the reported time | Built first, because a row then needs no rewrite. It was wrong twice; see below |
| **The time of the shard's decision plus the TTL, on both the cluster time and the shard's elapsed time** | Chosen. Time without a leader extends a TTL |

A tester broke the first version with real processes. After a body of 5 s, a TTL of 8 s was reported as 2.8 s, and `putUntil(expiryTime)` then deleted the row after 4.1 s. And while another participant was paused, the TTL ran
although the row was invisible, and ended 4.1 s after the acknowledgement. The leader now logs its time with the decision, and each replica stores the resulting expiry time in the row.

A decision is visible before its entry commits. If a failover lost that entry, the next leader logged a later time, so one version of a row had two expiry times: 128 ms apart in `reportsOneExpiryTimeAcrossAFailover`.
A read of such a row now waits for the entry and uses the store, as scans always did. Returning to the vote's time would have needed no wait, but `putUntil` would again shorten a TTL.

The elapsed time counted the lower of two clocks in each interval, and so lost the jitter of the cluster time at each measurement. That was harmless for a retention, but a TTL of days would have ended late by the sum.
A lead of up to 20 ms now carries over.

## Tests

In the simulator, rows get TTLs of up to 3 s, and are overwritten and read around their expiry under all faults. By the simulator's own clock, none may be absent early, and each must be gone at the end.
160 seeds ran with the first version and 135 with the final one. Three of the former failed, because the checker of feeds omitted the expiry time. With the version check of the deletion removed, 6 of 6 seeds failed.

On three local nodes of a busy machine, 200,000 rows with one expiry time were deleted 0.3 to 2.5 s after it, in one run.
