# The load generator at scale

## Problem

`bench reservation` ran on one machine. The full workload has 60 million keys, 300 shards and 27 to 54 million requests,
from 15 to 40 client machines. One process read every log, held a counter for every resource, read the store through one
session, and checked the history only if all of it fit in memory. The generator's CPU also counts towards the cores of a run.

"Shared" below means a 32-core virtual machine with a load average of 30 to 65 from other work; those are single runs.
"Quiet" means such a machine with nothing else on it. None of these figures comes from separate machines.

## Many machines

Every machine runs the same program, and they meet in collective operations: gather, broadcast, and an exchange that the
coordinator relays. A run from one machine is a group of one, so there is one code path. The alternative, a coordinator that
sends commands to agents, needs a second protocol and leaves a server that executes requests. It was not built.

The machines cannot use their wall clocks as they are. `failover_ms` is the gap between the commits of all machines, so a skew
of 30 ms would hide up to 30 ms of a failover. Each machine therefore takes the best of 16 round trips to the coordinator
(71 to 127 us of error on loopback), and repeats that after the run to bound the drift for the stale-read check. A run with
the monotonic clocks of three machines one and two days apart, in time namespaces, gave aligned windows and no violation.

## Verification

| Step | What travels | Measured |
|---|---|---|
| Shipments | Nothing: each machine reads the ids of its own clients | |
| Capacities | 4 bytes per unit that a live shipment holds | |
| `failover_ms` | Two bits per shard and millisecond, deflated | 6 MB per machine for 300 shards, 180 s and 2.7 million requests. Merging 20 took 2.3 s (shared). |
| History | The requests that touch a checked key | 351,000 requests in 1.0 to 1.9 s; a whole history of 1.5 million took 16 s (shared) |
| Replicas | Checksums | 2 to 3 s for 6 million keys, 300 shards and 6 nodes on 16 cores (shared), while the logs are read |

Reading a synthetic log of 2.7 million requests took 9.8 s, and 2.7 s after two changes that were not timed apart: the shard of a
resource comes from its hash without building a key, and the stalls are in a list instead of a map (shared).

Reading the resources dominated, and was tried both ways:

| | Point reads, 500 per batch | Enumeration of a pinned snapshot |
|---|---|---|
| Server CPU per resource (shared) | 19 us, 70% of it in RocksDB seeks | 3 to 5 us |
| 6 million keys, servers on 16 cores (shared) | 19.6 s | 7.4 s |
| 2 million keys, servers on 26 cores, client on 4 (quiet, median of 3 at 8,000/s) | 2.0 s | 1.6 s |

Enumeration won. Its cost follows the namespace and not the run, so shipments moved to their own namespace; a small run on a
large load still enumerates all of it. It does not report absent rows. The machines compare the sum of their counts with
`--keys`, and search for the missing index only if that differs.

The history is sampled by key, not by request. Leaving out a request would make the readers of its writes look wrong. Leaving
out a key removes only constraints, so each violation in a part is real.

## Client CPU

One process, 3 nodes with 8 loops each on 26 cores, 48 shards, 2 million keys, `--skew 0`, 7 s after a warm-up of 10 s; quiet, three runs
each, alternating. The CPU is that of the whole process, with socket calls and compilation.

| Rate | Before | After | End-to-end p99 after |
|---|---|---|---|
| 8,000/s | 84 to 95 us | 81 to 90 us | 15 to 16 ms |
| 14,000/s | 68 to 71 us | 63 to 65 us | 18 to 34 ms |
| 14,000/s, serial collector | 64 to 78 us | 58 to 64 us | 29 to 38 ms |
| 20,000/s | 17,700 to 20,000 committed | 18,300 to 18,900 committed | over 1 s |

"After" has three changes, which were not timed apart: no leak detection in Netty (1.1% of the profile), `findShard` by
interpolation, and no key for a resource that is only drawn. Only the gain at 14,000/s with G1 is outside the noise. One
session saturates near 19,000/s, so the default became one process per 8,000/s instead of 4,000/s. A cluster with more nodes
needs more socket writes per request, for which this leaves room.

A profile at 8,000/s (shared), in us per request: kernel 24, transport 17, client library 16, benchmark code 7, compiler 7,
codec 6, collector 6. No method of the client library exceeds 1.2 us, so it was left as it is.

Rejected:

- **Waking the generator once per millisecond.** Its thread fell from 23 to 9 us per request at 6,000/s (15 us at half a
  millisecond; shared, before the client paced its writes). But the bunched arrivals also cut the client's packets from 4.7 to 1.4
  per request. The benchmark would have done the store's batching. Exact arrivals cost about 2 cores at 150,000/s.
- **The serial collector.** Its CPU is within the noise of G1's, and the generator's delay was higher: a p99 of 0.5 to
  2.2 ms against 0.3 to 0.4 ms.
