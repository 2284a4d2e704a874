# 150,000 reservations a second on 90 servers

**The rate is reached, and the latency limits are not.** No run had a violation, where its verification ran. Each run is listed.
The servers kept their data on the root disk of virtual machines, with `fdatasync`. Latencies are in ms.

## Rehearsal: 9 servers of 2 cores, 3 clients, 15,000/s, 6M keys

This is the load per server of 150,000/s on 90.

| Run | Commits/s | Commit p50 / p99 | Notes |
|---|---|---|---|
| Data on a loop device, new JVMs | 11,688 | 21 / 77 | The compiler still used half a core after 50 s |
| The same, warm | 14,676 | 22 / 65 | |
| The same, with a disk benchmark beside it | 10,042 | 28 / 111 | |
| Root disk, rounds of up to 2.5 ms, new JVMs | 13,849 | 17 / 60 | The last 20 s served the full rate, mostly with a p99 of 30 to 45 |

A server process used 0.7 cores, and its machine's network tunnel 0.6. Two cores are too few on these machines.

## 90 servers, 300 shards, 60M keys

Loading took under 30 s, and verifying a run 16 to 22 s. "Delay" is the standing delay at which a client throttled, 20 ms by default
at the time. "Pass" is the longest pause of a client's loop. Short runs give the range of their 2 s progress lines.

| Cores: servers, clients | Offered | Pass | Delay | Commits/s | Commit p50 / p99 | Result |
|---|---|---|---|---|---|---|
| 90 x 4, 25 x 6 | 150,000 | 3 | 20 | 91,297 | 24 / 57 | Admission control refused 39% |
| The same, twice; flags meant to change this were misspelled | 150,000 | 3 | 20 | 74,000 to 96,000 | 24 / 57 to 122 | The same |
| The same | 150,000 | 7 | off | 145,000, then 32,000 | 35 / 120, then seconds | Collapsed |
| The same | 130,000 | 6 | 60 | 118,000 to 130,000 | 27 to 31 / 73 to 98 | Up to 13% refused |
| 90 x 5, 25 x 5 | 150,000 | 6 | 60 | **148,039** | 27 / 81 | 24 s; 1.0% refused, 0.2% other aborts, 14 elections |
| 90 x 5, 20 x 5 | 150,000 | 7 | 60 | 100,000 to 152,000 | 29 to 37 / 85 to 213 | Client threads 60 to 70% busy |
| 90 x 5, 15 x 5 | 75,000 | 5 | 60 | 75,000 | 23 / 46 to 54 | End-to-end p99 92 to 109; 2 failures |

The run of 148,039/s cost 573 µs of server CPU and 121 µs of client CPU per commit: 103 cores. The machines used about 260.

## Where the time goes

- **The tunnel.** A machine's traffic passes three processes and kernel threads in series. They used about 1.2 cores for 15,000 packets/s
  on a server and 2 cores for 32,000 on a client. That is 60 to 80 µs per packet at each end, where the design assumed 20 µs for
  both. Bytes hardly matter.
- **Every client talks to every server.** Its packets per second are the server count over its pass, whatever its rate. A pass of
  3 ms saturated the tunnel. A pass of 6 ms adds 3 ms to a commit, and its burst of 90 packets takes about 4 ms to leave.
- **The hosts.** A third of the servers lost 8 to 25% of their CPU to steal, and one 46%. The share was about the same at half
  the load. Their collector pauses took 20 to 50 ms, against 4 to 7 elsewhere.
- **So the network alone takes most of the limit.** A UDP echo beside the load, p50 / p99: 2 to 6 / 5 to 21 between servers, and
  3 to 14 / 11 to 56 from a client. An idle client saw 3 / 12. The design assumed 2 / 4. A commit waits for the slowest of 7.5
  sums of both.

**Wrong guess: choosing machines helps.** The second cluster was the best 115 of 165 machines in an 8 s CPU test. Only two showed
much steal in that test, and it did not predict the steal a few minutes later.

## Designs that were considered and not built

| Design | Expected effect | Obstacle |
|---|---|---|
| One node of each three leads all 10 shards, and is chosen by its measured delay | A third of the client connections, half of all packets, and no leader on a slow host | It needs 3 loops behind one connection. A failover then touches 25% of the transactions, not 8%. |
| A client talks to one replica of each group, which forwards to the leader and replies once its own log has the entry | A third of the client connections with balanced leaders, and no extra hop | A new reply path to prove safe; 60% more bytes between servers; loses the faster of two followers |
| Stagger a client's connections within its pass | About 2.5 ms less per phase | More wake-ups in the tunnel |
| Fewer and larger client machines | Half of the servers' packets | One session's thread saturates near 8,000/s with 90 connections |
