# The latency budget

## Problem

On 90 servers the commit p99 was 190 ms, and nothing told where that time went. The slow log has the longest wait of one step in one
process. It misses what happens between the processes: four socket writes that wait for other frames, and hosts that do not run the reader.

## Where a trace travels

| Option | Why not, or why |
|---|---|
| A field in the request and reply frames | A frame is encoded before it waits for its socket write, so it cannot carry that wait. The proxy would have to parse every frame to find the field. Not built |
| Spans that each process logs, joined by transaction id | It needs comparable clocks and a collector, and a read has no id. Not built |
| **A chunk of its own, ahead of the frame** | Frames that are not sampled stay unchanged and cost nothing. The chunk has a fixed layout, so the thread that writes or reads the socket stores its time in the encoded bytes |

The simulated network drops traces, so simulations do not change.

## No compared clocks

A trace has the time at which its last stage ended, on the clock of the process that had it. The next process subtracts that from its own
clock, which gives the link's delay plus an arbitrary offset. The way back adds the negated offset to the same stage. So a link is exact as
a round trip, and cannot be split by direction. A stalled node appears as `network`, because a stopped process does not read its socket.
The share of each node among the slow samples tells the two apart.

A trace has no state in the proxy: the node returns the trace that it received.

## From requests to a transaction

A transaction waits for the last of its concurrent requests, so only that one counts. A request that began in an earlier stage counts in
proportion to its remainder. The stages therefore always add up to the latency, and a lost trace appears as `untraced`.

The node does not know which log entry a request waits for. All leaders of a loop propose together, so `round` ends with the loop's next proposal.

Means of stages over all samples say nothing about the tail, and percentiles of single stages do not add up. The benchmark sums the stages in
buckets of the total latency, 5% wide, which can be merged over processes. It reports the buckets from p45 to p55, and those above p99.
The metrics have only two such buckets, divided at the latency limits, which keeps them at 84 series.

## The first measured second

The first status request deoptimized the request path of the nodes, and the recorder's first branch into the measured period deoptimized the
clients (from the design documents: that second was the worst in 5 of 6 short runs). The status is now polled during the warm-up too. The recorder
has no such branch: it records the warm-up in windows of its own, and discards them.

## Cost

One sample in 32 is below the noise of a run, so a patched client sampled every transaction or none. The runs alternated on one cluster,
at 5,000/s on 8 cores of a busy machine, in µs of CPU per commit:

| Sampled | Servers | Clients |
|---|---|---|
| None | 361, 408, 423 | 170, 239, 202 |
| All | 392, 403, 422 | 216, 215, 231 |

The means differ by 8 and 17 µs, and the worst pair by 31 and 46. A 32nd of the worst pair is 0.3% and 0.8%. That is an estimate:
code that runs rarely also runs colder.

## Lost traces

The first version sent a trace at once, while its frame could still wait for the connection's credit. A node keeps 64 traces per
connection, so on a saturated one, 98% of the median commit was `untraced`. A trace now waits in the queue with its frame.
