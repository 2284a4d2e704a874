# Observability

An operator had `status`, which printed a line for each node and each degraded shard (about 400 lines after the loss of a zone at
full scale), and counters without latencies. Nothing told which transaction blocked another.

## Counting on the event loops

A reservation makes about 15 reads and prepares on the nodes. Two designs were considered; only the second was built.

- A metrics library's counters and histograms in the request path. They are thread-safe, which nothing here needs, and they read
  clocks of their own, which the simulator cannot replace.
- Plain `long` arrays on each loop. A scrape sends one task through the loops, the same that serves `GetStatus`, and converts the
  copy on an HTTP thread. The Prometheus client only formats. It is a dependency of `cli`, so the client and the testkit stay without it.

A request costs one more clock read at its arrival, and a read another at its barrier; the reply shares the read that it already had.
Only a wait for a key allocates. An absent tag is one byte on the wire and a shared object.

Measured on a quiet 32-core machine, three alternating runs of `bench reservation --nodes 3 --shards 12 --loops 2 --keys 500000
--skew 0 --rate 12000 --warmup-seconds 12 --seconds 10 --seed 5`, in µs of CPU per commit:

| Change | Server before | Server after | Client before | Client after |
|---|---|---|---|---|
| Tags, histograms and the nodes' slow log (8262f80) | 471, 435, 443 | 440, 444, 430 | 110, 112, 115 | 109, 109, 106 |

The difference is below the noise between runs. These runs had no scrapes, and preceded the client's slow log, which
adds one clock read for each read call and two for each commit.

The JVM's thread metrics are left out, because their search for deadlocks is a safepoint. The registry is created by the first
scrape, which took 330 ms on a loaded machine; later ones took 40 to 60 ms for 16 KB.

## The slow-transaction log

Only a leader knows the blocker, and only a client notices a leader that is paused, so both log, in one format. Tracing whole
transactions would need their steps to be joined across processes. Instead each step is logged where it ends, with its longest wait:
a component calls `endPhase` when a wait is over, and the request keeps the maximum.

- Tags travel with reads, scans and prepares, since a read has no id yet. They are not in the Raft log, where they would cost three
  copies and a sync for every vote. A new leader therefore lists inherited votes without a tag.
- The first version had one rate limit per loop. With 20,000 keys at Zipf 0.9, 110 of 166 lines were `intent_wait`, and up to 368
  entries were suppressed between two lines, so a slow disk would have been invisible. Each phase now has its own limit.
- A static logger in `SlowLog` silenced the whole server: the flag's default loaded the class, and with it SLF4J, before the command
  had lowered the log level. The test with real processes found that.

## Readiness

"All replicas vote" was the obvious condition, and is too weak. After a kill and a restart under load, the replicas of a node voted
after 0.1 s or so, through the restart check, and then needed 14 more polls of 0.1 s to catch up. Stopping a second node in that
time would stall every commit until the catch-up ends. A follower now samples its leader's commit index, and is `LAGGING` until it
has applied a sample that is less than 2 s old. A bound on entries would not do, since an entry has from a few bytes to 16 MiB.

## Samples that are not simultaneous

During a drain, `status` reported "not serving" for three shards whose leaders were moving: the successors had answered before
the transfer, and the predecessors after. It then sampled again until the same shard was unsettled twice in a row. On a saturated machine, a healthy cluster still failed that once in CI: two samples 200 ms apart can meet one
slow election, or a late ping and then a transfer. It now samples for up to 2 s while any shard is unsettled, which delays the report of a real outage by that much. Prometheus scrapes
nodes seconds apart, so the rules about shards take the maximum of each series over a minute. That delays the alert by a minute.

## Keys as labels

A label for each contended key has no bound over time, even with five at once: the hot set of `reservation` moves every 10 s, which
would create up to 1,800 series an hour on each node. A token bucket admits one new key a minute, the hottest first. `status` has no
such limit, and `intervalkv_max_key_conflicts` has no label.

## The listener's default

Off by default would leave a rolling restart without its gate, and a fixed port collides among local nodes. The default is the
node's port plus 1000, on loopback. If that is in use the node only warns; an explicit address that is in use stops it.
