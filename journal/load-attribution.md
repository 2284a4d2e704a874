# Attributing load, and probing gateways and proxies

## Problem

No metric said which shard, namespace or application caused a load. Gateways and proxies had no probe. `status` blamed the peers of a stalling node, because they are the ones that report its silence.

## Counting

A node counts a request just before it passes it to a replica, where the keys are still in the cache and the sender is known. The shard's leader was the alternative: it sees waits too, but not the sender. So a conflict here is
a request that a key has ended, and waits appear only among the contended keys. The three dimensions are separate metrics, because their product would have thousands of series on each node.
Counting a read and a prepare took 65, 41 and 37 ns in a loop with warm caches.

Each event loop keeps its first 64 names until it stops. Evicting idle names was rejected by reasoning: a node's series is the sum over its loops, and Prometheus takes any decrease for a restart.
So a client that uses many namespaces can push later ones into `intervalkv.other`.

## Readiness

A relay is ready if a node has just answered a request for the map. Requiring every shard would take all gateways out of service during one shard's outage. For the same reason an overloaded gateway reports `SERVING`.
The gateway has only `Check` of gRPC's health protocol: a `Watch` stream would hold a call for good, and delay each graceful stop.

## A stalling node

A node that two peers miss is now the subject of the finding, and of the two ends of a broken link, the one whose loop runs late counts as unhealthy. With one of three nodes stopped for 90% of the time, every finding about a node named that one.
