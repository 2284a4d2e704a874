# Costs that follow the load

## Problem

At 6,000 reservations/s on 3 nodes with 2 loops and a round trip of 1.5 ms, `678d0f45` used 605 µs of server CPU per commit, three times its cost at 50,000/s.
A loop had about 700 rounds per second, and synced separately for each of the three leading nodes: 0.98 syncs, 2.5 socket writes and 5.7 context switches per commit.

## Changes

| Change | Before | After |
|---|---|---|
| The load counts more on a slower network, so this case has aligned rounds of 4 ms. Loops and log threads, in µs | 498 | 441 |
| Polls begin only as early as the previous round's work suggests | 441 | 428 |
| `SyncPacer` counts leading endpoints instead of groups, and its deadline includes the transit time. Syncs per commit, with both changes above | 0.98 | 0.27 |
