# More loops on an existing data directory

## Problem

A 4-core server of release 0.1 has one loop, and the count was fixed at the first start. A node that leads all shards of its group needs more than one
core. Each loop has its own log and RocksDB, and its endpoint is the member id in every log, state and map of the shard.

## Options

Only the last one was built.

| Option | Assessment |
|---|---|
| Many endpoints on few threads from the start | Does nothing for existing directories |
| Several threads behind one endpoint and one log | Locks in the log, the store and the peers, and a second routing table in clients |
| Split the files at startup | The node is down while it copies its data, which lowers the tolerated failures. The member id must then be separated from the loop. It needs a crash-safe copy of logs, votes and witnessed positions, and new rules for a partial rollback |
| Delete a replica, and rebuild it on another loop | The shard has two copies meanwhile, and a single node none |
| An ordinary replica move whose source and target are on one node | Chosen. No stored format changes, and the node serves throughout |

## Why it is safe

A joint membership needs a majority without the source and a majority without the target. The node therefore has one vote in each, so its crash, rollback or
clone is a minority of both, as before the move. Each loop already had its own disk id. These places did assume one replica per node and shard:

- The cluster clock would have counted the node's own clock twice in its median.
- `status` and the metrics identify a replica by node and shard. A node now reports the better of the two.
- A disk from before the growth, or an empty one on a smaller machine, can run fewer loops than the map lists. The node then restarts itself with the map's count,
  or exits if `--loops` is explicit. A new log counts each replica that has moved to its loop as lost.
- A second process with the node's id could stop the first by raising the count. A node reports its count only once the replicas of loop 0 are admitted.

The moves need space, and all members of a shard start them after an upgrade, so full disks would stop the shard. The default count therefore rises only with room for a copy of all data.
That is more than two concurrent moves need, but a deleted replica returns its space only with a compaction.

Shard `s` goes to loop `(s - 1) mod n`, as in a new cluster. From 2 to 3 loops that moves two thirds of the replicas where one third would do, but each loop keeps two peers.
Lowering the count is not built.

`LoopGrowthTest` cuts the power of 1, 2 and 3 nodes at each step, and loses each of three nodes at each step. Of the simulator's seeds 8600000 to 8602999, 499 raised a loop count, 29 adopted one
from the map, and none failed.

Three nodes of `5712d50` with 1.5 million keys were killed, and restarted with two loops on one 8-core virtual machine. The first and the last move ended 11 s apart. A load of 1,000/s that began meanwhile, on cold JVMs,
had 27% aborts and about 870 failures in its first 4 s, then none, and no violation. In another run, 4-core nodes without `--loops` grew to two loops, and 12 of 12 status samples tolerated one failure.

## The default

One loop per 2 cores. Each further loop adds its own syncs and replication packets, and a count that is too low can be raised. On separate servers, a node that led all shards had loops that were about 50% busy
at 7,500/s on 4 cores, and 55% at 15,000/s on 8. Higher counts were not compared.
