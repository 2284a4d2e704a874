# The customer's peak with gathered leaders

The customer's profile is 150,000 reservations a second from 2,000 blocking sessions with plain reads, through one proxy on each of 25 client machines.
By the design documents, `678d0f45` commits 137,000 a second with it on 90 servers, with a commit p99 of 190 ms, 8.6% conflict aborts and 8.3% failures.

## The question

One machine has neither the hosts' stalls nor the cost of a packet between machines. With gathered leaders, the new overload signal and the latency budget:
does the profile keep the limits on 90 servers, and if not, in which stage is the time of the slowest 1%? Nine servers rehearse the commands at the same load per server.

## Runs

One run each, on different machines, with default settings and without a violation. Servers have 4 cores, and clients 8. The floor is the commit p99 of the design documents' probe
with the best leader of each three, a client pass of 4 ms and rounds of 2 ms, before and after the run. Its median was 13 to 15 ms on 90 servers.

| Build | Servers, clients, offered | Commits/s | Commit p50 / p99, ms | End-to-end p99, ms | Aborts | Failures | Server / client CPU, µs | Leading nodes | Floor, ms |
|---|---|---|---|---|---|---|---|---|---|
| `d76b7933` | 9, 3, 15,000/s for 40 s | 14,999 | 13 / 25 | 53 | 0.06% | 0 | 455 / 295 | 3 to 4 | 12, 13, 13 |
| `0dd8c2c9` | 90, 25, 150,000/s for 180 s | 144,900 | 66 / **377** | **3,326** | **10.4%** | **3.5%** | 662 / 685 | 53 to 81 | 53, 52, 58; 54, 54, 60 |
| `519d0725` | The same | 142,981 | 44 / **299** | **2,916** | **7.2%** | **4.6%** | 581 / 552 | 29 to 43 | 38, 40, 41; 77, 90, 76 |
| `519d0725` | 30 s more, with `top` on each machine | 142,109 | 52 / **358** | **2,703** | **6.9%** | **5.2%** | 569 / 557 | 30 to 40 | |

Aborts include refusals. **The limits are missed, also as multiples of the floor.** The release was not run on these machines.

| Stages of the median commit, ms | Session and proxy | Network | Node queue | Round | Replication | Reply pass |
|---|---|---|---|---|---|---|
| 9 servers | 1.9 | 3.0 | 0.9 | 1.6 | 5.4 | 0.4 |
| `0dd8c2c9` | 14.9 | 25.0 | 1.7 | 3.1 | 17.7 | 2.4 |
| `519d0725` | 9.5 | 13.2 | 1.7 | 3.4 | 13.7 | 2.5 |

**Wrong guess: nine servers predict ninety.** They have the commits per leader, but an eighth of its packets to clients.

**The first run fed on itself.** Leaders spread for a false saturation 2,159 times, and moved 22 times a second. Client machines then handled up to 43,000 packets/s.
`gathered-leaders-overload.md` has the fix.

**The second run stayed gathered, and shows what is left.** These are readings of its records; none has been tested by a change.

1. **Packets.** Leaders handled about 20,000 a second and client machines 24,000, against the probe's estimated 15,000 and measured 16,000. On a leader, two tunnel processes were each
   half busy beside two loops at 50 to 60%, on 4 cores. Replication shares that queue with the replies. On the busiest sockets of one leader, data flowed in one direction only, with a
   bare TCP acknowledgement for every two or three segments. So one socket for both directions of a pair of nodes should save packets.
2. **Collapses.** The best seconds had a commit p99 of 76 to 100 ms. In between, refusals reached 60% of the requests for seconds, first when the warm-up approached the full rate.
   1.09 million transactions were not admitted. The metrics of most servers showed throttling, at under 3 of 4 cores. One throttled leader of 30 refuses a fifth of all transactions.
3. **The search for a leader** took 353 of the 720 ms of the slowest 1%, with 7 changes of leadership a second. Of the logged transfers, 858 were for health and 232 for saturation.
4. **Client machines** lost up to 2 of 8 cores to steal, and two counted as saturated. The worst had a commit p99 of 655 ms, and the median one 191 ms.
5. The kernel's counters show almost no TCP timeout during the runs, so lost packets are not the cause.

## The second question

Which of packets, searches, transfers, throttling, TCP's congestion control and the load generator's two carrier threads cause the distance to the floor?
A smaller cluster has either a leader's packets or a client machine's, but not both. So one run at full scale switches a patched build between variants every 10 s.
