# The cost of an almost idle blocking session

## Problem

A reservation cost the client 85 µs in a busy asynchronous session, and 700 µs with one blocking session per 75 transactions/s.
`bench reservation --sessions N --blocking` reproduces the second case, with all checks.

All figures below are single runs of 12 s on a 32-core machine with a load average of 60 to 140 from other work: 3 nodes with 2 loops, 12 shards,
200,000 keys, `--skew 0`, and 20 or 40 sessions in one process. Only counts and shares are given, and even those vary with that load. **No change was timed.**

## Where the time goes

| Share of the client's CPU, before the changes | |
|---|---|
| Waiting in `epoll`, and waking from it | 23% |
| Socket writes | 22% |
| Socket reads and replies | 19% |
| Carriers of virtual threads | 21%, of which 8% ran a virtual thread |
| All system calls, which overlap with the above | 63% |

A commit took 13 context switches. I had expected handoffs for `begin` and for buffered writes, and a timer per blocking call. There were none: a transaction
passes to the loop once for its reads and once for its commit.

## Changes

| Change | Own gain |
|---|---|
| The router's timer expires when a route is due, and is cancelled with the last reply. It ran every 5 ms | A request that takes 15 ms runs no timer instead of 4 (`ShardRouterTest`) |
| A load generator has one carrier thread | 3.5 instead of 12 `futex` calls per commit. This makes the benchmark cheaper, not the client |
| Sorted arrays instead of maps group keys by shard; a blocking call waits for the internal future; lists are encoded without an iterator | Not isolated. The removed sites had about 7% of 22.7 KB; with the new transport, the total was 22.3 KB |

| Per commit, in the process of the sessions | Before | After, with one socket per node | After, through the proxy |
|---|---|---|---|
| Context switches | 13.4 | 9.8 | 6.7 |
| System calls | 31 | 28 | 16 |

No method of the client or the router has over 2% of the remaining profile of such sessions.

## Not done

- **The calling thread runs its operation under a lock of the loop, and writes the socket itself.** That removes at most two wake-ups, an estimated 10% of
  the profile with or without the proxy. Every Netty callback would need the lock, arming the router's timer would still wake the loop, and callbacks of
  other transactions could run on application threads. It is the largest remaining candidate.
- **Decisions wait for the session's next packet.** That packet is 13 ms away on average, and the keys stay held until then. The proxy merges decisions with
  the requests of other sessions instead.
- **Sessions share a loop thread.** The benchmark would gain, but a process with one session would not.
- **One timer per search round while a leader is silent**, instead of one per 5 ms. It moved the rounds, and one case of `FailoverTest` went from 158 to 265 ms,
  over its limit of 250. The change was dropped.

## Open: slow replies add load

Once a reply is overdue, a session sweeps every 5 ms, and sends one request per shard and round to the other replicas. That is negligible for a busy session, but
an almost idle one has only one request per shard, so the searches multiply its traffic. With 400 sessions and 6,000/s offered on the overloaded machine, 2,158/s
committed, and sessions and proxy wrote 15 packets per commit instead of 6. The searches were not counted apart from retries.
