# How routers learn a new cluster map

## Problem

Once replicas move, the router's old reload was not enough. Reading it showed four defects, none of which had been measured:

- A redirect opened new connections to a random node and took its map, however old, and then blocked further reloads for 250 ms.
  One stale answer would stall a moved shard for five times the commit limit.
- Only redirects and client probes caused a reload. A resolver whose known replicas were all gone never recovered, nor did an idle
  client that had outlived all its nodes.
- When the presumed leader left the shard, the latest one-way decisions were not always repeated at its successor.
- Channels kept the address that they were created with, and were never closed.

## Options

| Option | Verdict |
|---|---|
| Nodes push each map to all sessions | Rejected: a rebalancing makes many epochs a second, times 2,000 sessions, times a map that grows with the cluster |
| Poll the metadata shard | Rejected: a central component on the path of recovery, which may be down |
| The redirect carries the map | Rejected: each of hundreds of pending requests would get a copy |
| Each reply carries its node's epoch, and the router fetches from a node that is ahead | Chosen: 1 or 2 bytes per reply, no new connection, and every fetch gains an epoch |

A Raft group changes before the map does, so the router also follows a hint to an endpoint that its map does not list for the shard,
unless the node that gave it has an older map. A stale map is never a safety problem: only a serving leader answers.

## Figures

From `ClusterMapRefreshTest`, in simulated time with a round trip of 1 ms:

| Case | Result |
|---|---|
| 100 pending requests, all replicas moved to unknown nodes | All answered within 4 ms, with 1 fetch |
| 999 epochs in 10 s that do not affect the requests | At most 30 fetches |
| The new replicas' nodes are behind | No fetch |
| All replicas refuse connections | Answered within 30 ms |
| A shard has no leader for 30 s | At most 30 searches |

The search for a silent shard starts after 400 ms, above a failover, so that the death of one node does not make every client open a
connection. An idle client searches every 30 to 60 s, which ends the earlier property that it sent nothing.

## A client that outlived all nodes of its map

In seed 1405357 on `dfd8cb6`, a client's replies announced a later map for 0.9 s, and its fetch was still waiting for its random delay when the last node that
it knew was lost. It never found the two nodes that had joined. A shorter delay would only make that rarer, and no delay would make every session
fetch every epoch of a rebalancing. Replies now also carry the highest node id, so a join, which is rare, is fetched at once. A client that receives
no reply between a join and the loss of all earlier nodes still depends on its connect string.

## An idle client and a quick replacement

That remaining case was an expected failure of `MemberLocatorTest`: a node joins, and all others die before the next search. A shorter interval only narrows the window, and
2,000 sessions would fetch a map of 90 nodes each time. Now the periodic request leaves its connection open, and the node answers it again after each join (`MemberWatch`).
A proxy always watches, and a session from its first 5 s without a reply. The traffic is as before, plus one map per watcher and join. A watcher whose node hangs silently
misses joins until it moves on, after 30 to 60 s.
